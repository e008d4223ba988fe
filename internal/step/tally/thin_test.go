package tally

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

func weighted(sample []Drawn) []Drawn {
	return slices.DeleteFunc(slices.Clone(sample), func(d Drawn) bool { return d.Weight == 0 })
}

func TestThinningKeepsItsCapAndSparesTheSmallSamples(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q := Query{At: Final, Stride: 1}
		samples := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) []Drawn { return drawWindow(t).SampleFrom(q, 1) }), 1, 4).Draw(t, "samples")
		most := rapid.IntRange(0, 200).Draw(t, "most")
		thinned, drawn := Thin(samples, make([]*geo.Point, len(samples)), q, most), 0
		for i, sample := range thinned {
			own, floor := weighted(sample), FloorOf(sample)
			if drawn += len(own); len(samples[i]) <= most/len(samples) && len(own) != len(samples[i]) {
				t.Fatalf("sample %d has kept %d of its %d votes", i, len(own), len(samples[i]))
			}
			corrected, wasCorrected := Corrected(sample), Corrected(samples[i])
			for _, d := range own {
				if d.Weight != max(d.Value, floor) || floor > 1 && (d.Stance != feature.Happening || !wins(d.lot(), d.Value, floor)) {
					t.Fatalf("a stride of %d would not draw %+v", floor, d)
				}
				if corrected[d.Seq] != wasCorrected[d.Seq] {
					t.Fatalf("vote %d has lost its correction", d.Seq)
				}
			}
		}
		if drawn > most {
			t.Fatalf("%d votes are drawn", drawn)
		}
	})
}
