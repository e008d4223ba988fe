package photo

import (
	"bufio"
	"io"
	"maps"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
)

// A list has an event's newest MaxListedPhotos photos, and a cloudlet's lists have MaxStock together.
const (
	MaxListedPhotos = 16
	MaxStock        = 4096
)

// Original names a saved photo. Listing one takes no decoding.
type Original struct {
	Seq   uint64
	Index int // among the report's photos
	// Digest is the start of the file's hash, so it is the same wherever the file was sent.
	Digest uint32
}

// Stock tells which photos a cloudlet has of each event, as the changes since its last Stock.
type Stock struct {
	// Scheme is the one that the reports were counted under, or zero if the lists leave photos out that an event may need.
	Scheme entries.Digest
	// Through is the last report that was counted.
	Through uint64
	Changes []Change
}

// Change makes an event's list the Fresh photos, and then the first Kept of those that it had.
type Change struct {
	Event uint64
	Fresh []Original
	Kept  int
}

// Changes gives those that turn some lists, by event, into others.
func Changes(from, to map[uint64][]Original) (changes []Change) {
	events := slices.AppendSeq(slices.Collect(maps.Keys(from)), maps.Keys(to))
	slices.Sort(events)
	for _, event := range slices.Compact(events) {
		old, list := from[event], to[event]
		kept := min(len(old), len(list))
		for !slices.Equal(old[:kept], list[len(list)-kept:]) {
			kept--
		}
		if kept < max(len(old), len(list)) {
			changes = append(changes, Change{event, list[:len(list)-kept], kept})
		}
	}
	return changes
}

// Apply gives an event's list after the change.
func (c Change) Apply(old []Original) []Original {
	return slices.Concat(c.Fresh, old[:min(c.Kept, len(old))])
}

// WriteStock sends a stock.
func WriteStock(to io.Writer, s Stock) error {
	var w wire.Writer
	w.Fixed64(uint64(s.Scheme))
	w.Uint(s.Through)
	writeList(&w, s.Changes, func(w *wire.Writer, c Change) {
		w.Uint(c.Event)
		writeList(w, c.Fresh, writeOriginal)
		w.Len(c.Kept)
	})
	return writeFrame(to, w)
}

// ReadStock receives a stock.
func ReadStock(from *bufio.Reader) (Stock, error) {
	r, err := readFrame(from)
	if err != nil {
		return Stock{}, err
	}
	return Stock{entries.Digest(r.Fixed64()), r.Uint(), readList(r, 2*MaxStock, func(r *wire.Reader) Change {
		c := Change{Event: r.Uint(), Fresh: readList(r, MaxListedPhotos, readOriginal)}
		c.Kept = upTo(r, uint64(MaxListedPhotos-len(c.Fresh)))
		return c
	})}, r.End()
}

func writeOriginal(w *wire.Writer, o Original) {
	w.Uint(o.Seq)
	w.Len(o.Index)
	w.Fixed32(o.Digest)
}

func readOriginal(r *wire.Reader) Original { return Original{r.Uint(), upTo(r, maxIndex), r.Fixed32()} }
