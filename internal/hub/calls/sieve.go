package calls

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A key for each word of each row would cost more than all else that the index does. So the rows of sieveTurns
// turns share one Bloom filter of their words and kinds, and a search reads only the rows whose filter passes it.
const (
	sieveTurns  = 256
	sieveBytes  = 4 << 10
	sieveHashes = 3
)

type sieve []byte

func bitsOf(stem string) (bits [sieveHashes]uint64) {
	hash := xxhash.Sum64String(stem)
	for i := range bits {
		bits[i], hash = hash%(8*sieveBytes), hash/(8*sieveBytes)
	}
	return bits
}

func (s sieve) add(stem string) {
	for _, bit := range bitsOf(stem) {
		s[bit/8] |= 1 << (bit % 8)
	}
}

func (s sieve) lacks(stem string) bool {
	bits := bitsOf(stem)
	return slices.ContainsFunc(bits[:], func(bit uint64) bool { return s[bit/8]&(1<<(bit%8)) == 0 })
}

func stemOfKind(kind string) string { return "kind " + kind }

// addToSieves notes the words and kinds that some rows have gained.
func (x index) addToSieves(edits []*edit) {
	sieves := map[uint64]sieve{}
	for _, e := range edits {
		if e.Parts == 0 || e.was != nil && e.was.Turn == e.Turn && e.was.WordsSum == e.WordsSum && e.was.listing.Kind == e.listing.Kind {
			continue
		}
		n := e.Turn / sieveTurns
		if sieves[n] == nil {
			sieves[n] = make(sieve, sieveBytes)
			copy(sieves[n], x.get(key(sievesTable, n)))
		}
		s := sieves[n]
		s.add(stemOfKind(e.listing.Kind))
		for stem := range e.listing.Words.stems() {
			s.add(stem)
		}
	}
	for n, s := range sieves {
		x.put(key(sievesTable, n), s)
	}
}

// turnSpan holds both its ends.
type turnSpan struct{ first, last uint64 }

// spansOf returns, rising, the turns of the rows that may have a query's words and kind.
func (x index) spansOf(q *Query) []turnSpan {
	if q.spans == nil {
		q.spans = x.sift(q)
	}
	return q.spans
}

// fewTurns is a variable for the tests, which have no more.
var fewTurns uint64 = 60_000

// isFew reports whether it is cheaper to read and sort all rows of some turns than to go through all by their urgency.
func isFew(spans []turnSpan) bool {
	var turns uint64
	for _, span := range spans {
		turns += span.last - span.first
	}
	return turns <= fewTurns
}

func containsAll(stored []byte, needed [][]byte) bool {
	return !slices.ContainsFunc(needed, func(part []byte) bool { return !bytes.Contains(stored, part) })
}

func (x index) sift(q *Query) []turnSpan {
	spans, stems := []turnSpan{}, q.Search.stems()
	if q.Kind != "" {
		stems = append(stems, stemOfKind(q.Kind))
	}
	if len(stems) == 0 {
		return []turnSpan{{0, math.MaxUint64}}
	}
	for stored := range x.scan(key(sievesTable), nil, false) {
		switch first := lastNumber(stored.Key()) * sieveTurns; {
		case slices.ContainsFunc(stems, sieve(stored.Value()).lacks):
		case len(spans) > 0 && spans[len(spans)-1].last+1 == first:
			spans[len(spans)-1].last += sieveTurns
		default:
			spans = append(spans, turnSpan{first, first + sieveTurns - 1})
		}
	}
	return spans
}

// byTurn goes through a line from a key on, or from its beginning if that is nil. It leaves out most rows that lack the query's words or kind.
func (x index) byTurn(q *Query, line uint64, from []byte) iter.Seq[slot] {
	return func(yield func(slot) bool) {
		spans, oldestFirst := slices.All(x.spansOf(q)), q.Order == Oldest
		if !oldestFirst {
			spans = slices.Backward(x.spansOf(q))
		}
		needed := [][]byte{[]byte(q.Kind)}
		for _, sought := range q.Search {
			needed = append(needed, []byte(sought))
		}
		for _, span := range spans {
			start := key(linesTable, line, ^span.last, 0)
			if oldestFirst {
				start = key(linesTable, line, ^span.first, math.MaxUint64)
			}
			if from != nil && q.compare(start, from) < 0 {
				start = from
			}
			for stored := range x.scan(key(linesTable, line), start, oldestFirst) {
				if turn := ^binary.BigEndian.Uint64(stored.Key()[linePart:]); turn < span.first || turn > span.last {
					break
				}
				if containsAll(stored.Value(), needed) && !yield(slot{key: stored.Key(), listing: stored.Value()}) {
					return
				}
			}
		}
	}
}
