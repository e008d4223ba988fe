package sim

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"crest/internal/model/ranking"
	"crest/internal/rounds"
	"crest/internal/workload"
)

// Rehearsals run beside the rounds, as at a hub, so -race covers what they share.
func TestARehearsalIsTheRankingIfNoReportFollowsIt(t *testing.T) {
	t.Parallel()
	const epochs = 4
	s := thin(t, epochs)
	settings := s.Rules.Settings
	s.Reports = slices.DeleteFunc(s.Reports, func(r workload.Line) bool {
		return settings.End(settings.EpochOf(r.Received)).Sub(r.Received) < 2*time.Minute
	})
	var rehearsing sync.WaitGroup
	var guesses sync.Map
	s.Rehearsed = func(rehearse func() (*rounds.Proposal, error)) {
		rehearsing.Go(func() {
			if p, err := rehearse(); err != nil {
				t.Error(err)
			} else if _, isSecond := guesses.Swap(p.Step.Epoch, p); isSecond {
				t.Errorf("epoch %d is rehearsed twice", p.Step.Epoch)
			}
		})
	}
	result := mustRun(t, s)
	rehearsing.Wait()
	followsMoves := cmpopts.IgnoreFields(ranking.Event{}, "Trend")
	rows := func(r ranking.Ranking, districts []ranking.District) []ranking.Event {
		r.Districts = districts
		return r.Listed()
	}
	for n := int64(1); n < epochs; n++ {
		published := inEpoch(s, result, n)[0]
		guess, _ := guesses.Load(published.Epoch)
		p, found := guess.(*rounds.Proposal)
		if !found {
			t.Fatalf("epoch %d has no rehearsal", n)
		}
		at := slices.IndexFunc(result.Steps, func(s ranking.Step) bool { return s.Epoch == published.Epoch && s.Revision == 1 })
		foreseen := 0
		for i, producer := range result.Steps[at].Producers {
			if p.Step.Producers[i].Hash == producer.Hash {
				foreseen++
			}
		}
		if foreseen < published.Quiet {
			t.Errorf("epoch %d is rehearsed with the hashes of %d logs, and %d are quiet", n, foreseen, published.Quiet)
		}
		if diff := cmp.Diff(rows(published.Ranking, published.Districts), rows(p.Ranking, p.Districts), followsMoves); diff != "" {
			t.Errorf("epoch %d, with %d quiet (-published +rehearsed):\n%.2000s", n, published.Quiet, diff)
		}
	}
}
