package message

import (
	"maps"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/rounds/replica"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// Results is what a stand-in has worked out under the catalog, for its cloudlet to keep. It has no answer.
type Results struct {
	// Restart comes first. It voids the link's unanswered questions, and all that later answers could build on, since the cloudlet has become quiet or busy.
	Restart bool
	// KeepsExcerpt puts the cloudlet's excerpt in its first slot for schemes, so that a part can build on it.
	KeepsExcerpt bool
	// Most, unless zero, is the standing fetch's from now on.
	Most uint64

	Censuses tally.Censuses
	// Book, unless nil, replaces the end of the cloudlet's.
	Book *tally.Book
	// Ranked has the reports that committed rankings have counted.
	Ranked []Ranked
	Counts []Count
	// Excerpt, unless nil, updates the part of the committed scheme that the cloudlet holds for its calls and its own board.
	Excerpt *Update
}

// Ranked is the reports after After, up to a ranking's cut.
type Ranked struct {
	After uint64
	Check
}

// Count says which event each report of a window counts for, under a committed ranking's scheme. A guess ahead of the ranking has no Scheme.
type Count struct {
	Epoch  int64
	Scheme entries.Digest
	replica.Span
	// Changed holds the events that differ from those of the link's last Count, by seq. Zero is no event.
	Changed Members
}

// Members gives the event of each report that counts for one, by its seq.
type Members map[uint64]catalog.ID

// ChangesFrom returns the Changed of a Count of a span.
func (m Members) ChangesFrom(last Members, span replica.Span) Members {
	changed := Members{}
	for _, either := range []Members{m, last} {
		for seq := range either {
			if span.Has(seq) && m[seq] != last[seq] {
				changed[seq] = m[seq]
			}
		}
	}
	return changed
}

// Members returns those of the count, given those of the link's last one.
func (c *Count) Members(last Members) Members {
	all := Members{}
	maps.Copy(all, last)
	maps.Copy(all, c.Changed)
	maps.DeleteFunc(all, func(seq uint64, event catalog.ID) bool { return event == 0 || !c.Has(seq) })
	return all
}

// IsEmpty reports whether there is nothing to send.
func (res *Results) IsEmpty() bool {
	return !res.Restart && len(res.Censuses)+len(res.Ranked)+len(res.Counts) == 0 && res.Book == nil && res.Excerpt == nil
}

// resultsByte begins Results.
const resultsByte = 0x82

// IsResults tells Results from a Question or a Parcel.
func IsResults(data []byte) bool { return len(data) > 0 && data[0] == resultsByte }

// Encode returns resultsByte and then, packed, a byte of flags and the fields in order.
func (res *Results) Encode() []byte {
	var w wire.Writer
	w.Byte(flags(res.Restart, res.Book != nil, res.Excerpt != nil, res.KeepsExcerpt))
	w.Uint(res.Most)
	if res.Censuses.Write(&w); res.Book != nil {
		res.Book.Write(&w)
	}
	writeList(&w, res.Ranked, func(w *wire.Writer, r Ranked) {
		writeCheck(w, r.Check)
		w.Uint(r.Cut - r.After)
	})
	if writeList(&w, res.Counts, writeCount); res.Excerpt != nil {
		res.Excerpt.encode(&w)
	}
	return append([]byte{resultsByte}, pack(w)...)
}

// DecodeResults reads a message of which IsResults is true.
func DecodeResults(data []byte) (*Results, error) {
	body, err := unpack(data[1:])
	if err != nil {
		return nil, err
	}
	r, res := wire.NewReader(body), &Results{}
	var book, excerpt bool
	readFlags(r, &res.Restart, &book, &excerpt, &res.KeepsExcerpt)
	res.Most = r.Uint()
	if res.Censuses = tally.ReadCensuses(r); book {
		res.Book = tally.ReadBook(r)
	}
	res.Ranked = readList(r, func(r *wire.Reader) Ranked {
		check := readCheck(r)
		return Ranked{check.Cut - r.UintUpTo(check.Cut), check}
	})
	if res.Counts = readList(r, readCount); excerpt {
		res.Excerpt = decodeUpdate(r)
	}
	return res, r.End()
}

func writeCount(w *wire.Writer, c Count) {
	w.Uint(uint64(c.Epoch))
	writeDigest(w, c.Scheme)
	writeSpan(w, c.Span)
	last := c.After
	writeList(w, slices.Sorted(maps.Keys(c.Changed)), func(w *wire.Writer, seq uint64) {
		w.Uint(seq - last)
		w.Uint(uint64(c.Changed[seq]))
		last = seq
	})
}

func readCount(r *wire.Reader) Count {
	c := Count{int64(readValue(r)), readDigest(r), readSpan(r), Members{}}
	seq := c.After
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		seq += r.UintUpTo(c.Through - seq)
		c.Changed[seq] = catalog.ID(r.Uint())
	}
	return c
}
