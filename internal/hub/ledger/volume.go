package ledger

import (
	"cmp"
	"encoding/binary"
	"io"
	"iter"
	"slices"

	"crest/internal/base/sealed"
)

// A volume ends after so many steps or facts, whichever come first: an hour of a quiet
// night, or about 12 MB under load. Only facts decide that, so every hub seals the same files.
const (
	volumeSteps = 24
	volumeFacts = 2048
)

// Point is a place in a ledger's history.
type Point struct {
	// Facts and Digest are the ledger's Lineage there. Decisions and Entries count its decisions and its entries of calls.
	Facts     uint64 `json:"facts"`
	Digest    uint64 `json:"digest"`
	Decisions uint64 `json:"decisions"`
	Entries   uint64 `json:"entries"`
	// Steps and Calls count those that a hub could do without by then: the steps before
	// the last ranking that is stored whole, and the entries of calls before the last that has the cursors.
	Steps uint64 `json:"steps"`
	Calls uint64 `json:"calls"`
}

// last returns the highest number in a bucket that lies before the point.
func (p Point) last(bucket string) uint64 {
	switch {
	case bucket == factsBucket:
		return p.Facts
	case bucket == callsBucket:
		return p.Calls
	case isOfAStep(bucket):
		return p.Steps
	}
	return 0
}

func isOfAStep(bucket string) bool {
	return slices.Contains([]string{stepsBucket, rankingsBucket, snapshotsBucket, catalogsBucket, checkpointsBucket}, bucket)
}

// isOptional reports whether only some steps have a value in the bucket.
func isOptional(bucket string) bool {
	return bucket == checkpointsBucket || bucket == snapshotsBucket || bucket == catalogsBucket
}

// Volume is a sealed file with the ledger's values, from the End of the volume before it.
// It holds them as they were stored, one after another, and then its packed contents.
type Volume struct {
	sealed.File
	End        Point `json:"end"`
	ContentsAt int64 `json:"contents_at"`
	// Lost counts its tombstones.
	Lost int `json:"lost,omitempty"`
}

func endOf(volumes []Volume) Point {
	if len(volumes) == 0 {
		return Point{}
	}
	return volumes[len(volumes)-1].End
}

type contents struct {
	// Values gives those of each bucket, by rising number.
	Values map[string][]extent `json:"values"`
	// Digests has that of the Lineage after each fact.
	Digests []uint64 `json:"digests"`
}

type extent struct {
	N      uint64 `json:"n"`
	Offset int64  `json:"at"`
	Length int64  `json:"size"`
}

func (c *contents) find(bucket string, n uint64) (extent, bool) {
	i, found := slices.BinarySearchFunc(c.Values[bucket], n, func(e extent, n uint64) int { return cmp.Compare(e.N, n) })
	if !found {
		return extent{}, false
	}
	return c.Values[bucket][i], true
}

// noteEnd ends a volume after the last fact, if one is due.
func (m *memory) noteEnd() {
	var last Point
	if len(m.ends) > 0 {
		last = m.ends[len(m.ends)-1]
	}
	here := Point{m.facts, m.lineage(m.facts).Digest, m.decisions.count, m.callEntries, max(m.wholeStep, 1) - 1, max(m.callsStart, 1) - 1}
	if here.Facts-last.Facts >= volumeFacts || here.Steps-last.Steps >= volumeSteps {
		m.ends = append(m.ends, here)
	}
}

// places yields the bucket and number of each value that may lie between two points.
func places(steps []stepNote, from, to Point) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for n := from.Steps + 1; n <= to.Steps; n++ {
			buckets := []string{stepsBucket, rankingsBucket, snapshotsBucket, catalogsBucket, checkpointsBucket}
			if isALearn := steps[n-1].Revision == 0; isALearn {
				buckets = []string{stepsBucket, catalogsBucket, checkpointsBucket}
			}
			for _, bucket := range buckets {
				if !yield(bucket, n) {
					return
				}
			}
		}
		for _, bucket := range []string{callsBucket, factsBucket} {
			for n := from.last(bucket) + 1; n <= to.last(bucket); n++ {
				if !yield(bucket, n) {
					return
				}
			}
		}
	}
}

// writeVolume seals the values that read gives for the volume at an index. read returns nil for an optional one that is absent.
func writeVolume(into sealed.Folder, m *memory, i int, digests []uint64, read func(bucket string, n uint64) ([]byte, error)) (v Volume, err error) {
	var from Point
	if v.End = m.ends[i]; i > 0 {
		from = m.ends[i-1]
	}
	listed := contents{map[string][]extent{}, digests}
	v.File, err = into.Write(func(w io.Writer) error {
		for bucket, n := range places(m.published, from, v.End) {
			value, err := read(bucket, n)
			if err == nil {
				_, err = w.Write(value)
			}
			if err != nil {
				return err
			}
			if value != nil {
				listed.Values[bucket] = append(listed.Values[bucket], extent{n, v.ContentsAt, int64(len(value))})
			}
			if v.ContentsAt += int64(len(value)); isTombstone(value) {
				v.Lost++
			}
		}
		packed, err := pack(listed)
		if err == nil {
			_, err = w.Write(packed)
		}
		return err
	})
	return v, err
}

// numberIn returns the number that a key holds, or 0.
func numberIn(key string) uint64 {
	if len(key) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64([]byte(key))
}
