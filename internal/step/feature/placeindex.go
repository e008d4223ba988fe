package feature

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/rules"
)

// placeIndex files the names of some places. A name is known by the sum of its words'
// hashes, so word order does not matter. There may be a million, so it holds few pointers.
type placeIndex struct {
	// extents are in the order in which the places were given.
	extents []int32
	names   []listedName // sorted by sum, then place
	// words holds the sorted hashes of the keys of every name's words.
	words    []uint64
	speller  speller
	variants variants
	unspaced unspacedWords
	// foreign is true if some name is not in plain Latin letters.
	foreign bool
}

type listedName struct {
	sum      uint64
	spelling uint32
	place    int32
}

// newPlaceIndex files so many places, whose numbers place gives.
func newPlaceIndex(places *rules.Gazetteer, count int, place func(int) int, v *vocabulary) *placeIndex {
	names := count
	for i := range count {
		names += len(places.Place(place(i)).Aliases)
	}
	x := &placeIndex{extents: make([]int32, count), names: make([]listedName, 0, names), speller: speller{}, unspaced: unspacedWords{}}
	strangers, seen := make(cache[*word], min(names+1, splitSlots)), map[uint64]struct{}{}
	r := reading{lookup: func(folded []byte) *word {
		if w := v.words[string(folded)]; w != nil {
			return w
		}
		return *strangers.get(folded, v.stranger)
	}}
	for i := range count {
		p, extent := places.Place(place(i)), int32(0)
		for _, name := range append([]string{p.Name}, p.Aliases...) {
			r.readName(name)
			extent = cmp.Or(extent, x.add(int32(place(i)), r.tokens, seen))
			// A house or a corner is also filed under its names, which no sum of words gives.
			if a, ok := r.wholeAddress(); ok {
				for _, name := range r.addressNames(a) {
					x.names = append(x.names, listedName{xxhash.Sum64String(name), 0, int32(place(i))})
				}
				extent = compactM
			}
		}
		x.extents[i] = quantise(cmp.Or(extent, unknownExtentM))
	}
	x.words = slices.AppendSeq(make([]uint64, 0, len(seen)), maps.Keys(seen))
	slices.Sort(x.words)
	slices.SortFunc(x.names, func(a, b listedName) int {
		return cmp.Or(cmp.Compare(a.sum, b.sum), cmp.Compare(a.place, b.place), cmp.Compare(a.spelling, b.spelling))
	})
	x.names, x.variants = slices.Compact(x.names), slices.Clone(x.variants.sorted())
	return x
}

// add files one name of a place, and those of its words that have not been seen. It returns
// the extent of its smallest facility, if it has one: "Oak Street Bridge" is a bridge.
func (x *placeIndex) add(place int32, tokens []token, seen map[uint64]struct{}) (extent int32) {
	var sum nameSum
	for i := range tokens {
		w := tokens[i].keyWord()
		if w.class == link {
			continue
		}
		sum.add(w.hash, w.class)
		_, known := seen[w.hash]
		if x.unspaced.add(w.text); !known || !isASCII(tokens[i].raw) {
			x.addVariant(&tokens[i])
		}
		if !known {
			seen[w.hash] = struct{}{}
			x.speller.add(w.key)
		}
		if own := cmp.Or(w.extentM, compactM); w.class == facility && (extent == 0 || own < extent) {
			extent = own
		}
	}
	if sum.words > 0 {
		x.names = append(x.names, listedName{sum.sum, spellingOf(tokens), place})
	}
	return extent
}

func (x *placeIndex) lists(hash uint64) bool {
	_, found := slices.BinarySearch(x.words, hash)
	return found
}

func (x *placeIndex) named(sum uint64) []listedName {
	from, _ := slices.BinarySearchFunc(x.names, sum, func(n listedName, sum uint64) int { return cmp.Compare(n.sum, sum) })
	to := from
	for to < len(x.names) && x.names[to].sum == sum {
		to++
	}
	return x.names[from:to:to]
}
