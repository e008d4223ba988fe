package wire

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

const highest = 1<<40 - 1

func TestBitsSurviveEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.SampledFrom([]uint64{0, 3, 1000, highest}).Draw(t, "limit")
		column := rapid.SliceOf(rapid.Uint64Range(0, limit)).Draw(t, "column")
		rising := slices.Compact(slices.Sorted(slices.Values(column)))
		var w BitWriter
		w.Number(limit)
		w.Column(column)
		w.Rising(rising, 1)
		w.Bool(true)

		r := NewBitReader(w.Data)
		same := r.Number(limit) == limit && slices.Equal(r.Column(len(column), limit), column) &&
			slices.Equal(r.Rising(1, len(rising), limit+1), rising) && r.Bool()
		if !same || r.End() != nil {
			t.Fatalf("%v came back changed: %v", column, r.Err())
		}
	})
}

func FuzzBitReader(f *testing.F) {
	var w BitWriter
	w.Rising([]uint64{3, 70, 900}, 1)
	w.Column([]uint64{0, 0, 1000})
	f.Add(w.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		r := NewBitReader(data)
		rising := r.Rising(1, 50, 1000)
		if len(rising) > 50 || !slices.IsSorted(rising) || slices.Max(append(r.Column(3, 1000), rising...)) > 1000 {
			t.Fatalf("a limit was passed: %v", rising)
		}
	})
}
