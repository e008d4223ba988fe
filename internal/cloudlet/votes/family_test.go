package votes

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

func TestOnlyAFamilysNewestStandsInAnyWindow(t *testing.T) {
	const size = 60
	reader := tally.NewReader(rules.Default())
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var reports []*report.Report
		var family []int
		for i := range size {
			r, own := &report.Report{ID: strconv.Itoa(i), Reporter: strconv.Itoa(random.IntN(2)), Text: "fire"}, i
			if i > 0 && random.IntN(5) > 0 {
				target := random.IntN(i)
				r.Reporter, r.CorrectsID, own = reports[target].Reporter, reports[target].ID, family[target]
			} else if random.IntN(2) == 0 {
				r.CorrectsID = "elsewhere-" + r.ID
			}
			reports, family = append(reports, r), append(family, own)
		}
		cache, start := New(logOf(t, reports...), "p", nil), 0
		for range 40 {
			start = (start + size - 4 + random.IntN(12)) % size
			cut := min(start+1+random.IntN(10), size)
			window, err := cache.Window(reader, ranking.Cuts{Cut: uint64(cut), Earlier: []uint64{uint64(start)}}, tally.Final)
			if err != nil {
				t.Fatal(err)
			}
			for vote := range window.Newest(tally.Final) {
				if beganElsewhere := reports[family[vote.Seq-1]].CorrectsID != ""; beganElsewhere != (vote.Roaming == tally.CorrectsElsewhere) {
					t.Fatalf("seed %d, after %d: the family of vote %d began elsewhere (%t), and it has %v", seed, start, vote.Seq, beganElsewhere, vote.Roaming)
				}
			}
			want, later := map[uint64]bool{}, map[int]bool{}
			for i := cut - 1; i >= start; i-- {
				if later[family[i]] {
					want[uint64(i+1)] = true
				}
				later[family[i]] = true
			}
			if got := tally.Corrected(window.SampleFrom(tally.Query{At: tally.Final, Stride: 1}, 1)); !maps.Equal(got, want) {
				t.Fatalf("seed %d, after %d through %d: %v are corrected, want %v", seed, start, cut, got, want)
			}
		}
	}
}
