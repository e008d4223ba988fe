package step

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// The model keeps every ranking, and looks back from each event to each that had it.
func TestSilencedEventsAreThoseThatALookBackFinds(t *testing.T) {
	const events, k = 6, 3
	rapid.Check(t, func(t *rapid.T) {
		window := rapid.IntRange(0, 4).Draw(t, "window")
		in := Input{Rules: &rules.Rules{Settings: rules.Settings{Window: window}}, State: Start()}
		var past []*Snapshot
		var bars []uint64
		for ; in.Epoch < 12; in.Epoch++ {
			now := &Snapshot{Epoch: in.Epoch, Catalog: &catalog.Catalog{LastID: events}, Plan: Plan{Scores: map[catalog.ID]uint64{}}}
			in.Absent = nil
			for i := range 3 {
				if id := fmt.Sprint("p", i); rapid.IntRange(0, 3).Draw(t, "luck") <= i {
					in.Absent = append(in.Absent, id)
				} else {
					now.Producers = append(now.Producers, id)
				}
			}
			for id := catalog.ID(1); id <= events; id++ {
				e := Shares{ID: id}
				for i := range now.Producers {
					if rapid.Bool().Draw(t, "holds") {
						e.Holders, e.Scores = append(e.Holders, i), append(e.Scores, rapid.Uint64Range(1, 60).Draw(t, "share"))
					}
				}
				if e.total() > 0 {
					now.Events = append(now.Events, e)
				}
			}
			slices.SortStableFunc(now.Events, func(a, b Shares) int { return cmp.Compare(b.total(), a.total()) })
			now.Events = now.Events[:min(k, len(now.Events))]
			r := &run{Input: in, k: k, catalog: now.Catalog}
			for _, e := range now.Events {
				r.top.Events, now.Plan.Scores[e.ID] = append(r.top.Events, Scored{Sum: tally.Sum{Score: e.total()}}), e.total()
			}
			now.Silenced = r.silenced(now)
			past, bars, in.Before = append(past, now), append(bars, r.threshold()), now

			listed := map[string]int{}
			for id := catalog.ID(1); id <= events; id++ {
				for since := range past {
					var got map[string]uint64
					if i := slices.IndexFunc(now.Silenced, func(e Silenced) bool { return e.ID == id && e.Epoch == int64(since) }); i >= 0 {
						got = now.Silenced[i].Silent
					}
					if want := silentShares(id, since, past, bars, window); !maps.Equal(got, want) {
						t.Fatalf("in epoch %d, %v has the silent shares %v of epoch %d, want %v", in.Epoch, id, got, since, want)
					}
					if got != nil && !now.ranks(id) {
						listed[id.String()] = 1
					}
				}
			}
			for _, e := range r.lastKnown(now.Silenced, "") {
				listed[e.ID]--
			}
			if maps.DeleteFunc(listed, func(_ string, n int) bool { return n == 0 }); len(listed) > 0 {
				t.Fatalf("in epoch %d, these are listed too seldom or too often: %v", in.Epoch, listed)
			}
		}
	})
}

func silentShares(id catalog.ID, last int, past []*Snapshot, bars []uint64, window int) (silent map[string]uint64) {
	for epoch := last + 1; past[last].ranks(id) && epoch < len(past); epoch++ {
		e := past[last].Events[slices.IndexFunc(past[last].Events, func(e Shares) bool { return e.ID == id })]
		var frozen, heard uint64
		silent = map[string]uint64{}
		for i, holder := range e.Holders {
			name := past[last].Producers[holder]
			if slices.ContainsFunc(past[last+1:epoch+1], func(s *Snapshot) bool { return slices.Contains(s.Producers, name) }) {
				heard += e.Scores[i]
			} else {
				silent[name], frozen = e.Scores[i], frozen+e.Scores[i]
			}
		}
		if window > 0 {
			heard = heard * uint64(max(window-(epoch-last), 0)) / uint64(window)
		}
		if frozen == 0 || frozen+min(heard, bars[epoch]) <= slices.Min(bars[last+1:epoch+1]) {
			return nil
		}
	}
	return silent
}
