package tally

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/step/feature"
)

// timed is a report, and the age in epochs that it has when it is counted.
type timed struct {
	report.Report
	age int
}

const timedWindow = 4

func countTimed(s *Scheme, log []timed) *Sums {
	w := &Window{Cuts: ranking.Cuts{Cut: uint64(len(log)), Earlier: make([]uint64, timedWindow)}}
	for i := range log {
		vote, _ := reader.Vote("p", nil, uint64(i+1), &log[i].Report)
		w.Votes = append(w.Votes, vote)
		for newer := range log[i].age {
			w.Cuts.Earlier[newer] = vote.Seq
		}
	}
	return w.Count(s)
}

// troubles are all that two people can say of one spot.
func troubles(place int) (all []report.Report) {
	for _, by := range []string{"ana", "ben"} {
		for _, mark := range []string{"", "Fwd: ", "Fwd: big "} {
			r := spot(place)
			r.Reporter, r.Text = by, mark+r.Text
			all = append(all, r)
		}
	}
	return all
}

func TestOneMoreReportOfTroubleLowersNoScore(t *testing.T) {
	scheme := twoEvents(t)
	rapid.Check(t, func(t *rapid.T) {
		said := troubles(rapid.SampledFrom([]int{0, 2}).Draw(t, "a known fire, or one under guards"))
		var log []timed
		for age := range slices.Backward(make([]int, timedWindow)) {
			for _, r := range rapid.SliceOfN(rapid.SampledFrom(said), 1, 3).Draw(t, "an epoch") {
				if rapid.IntRange(0, 9).Draw(t, "is an all-clear") == 5 {
					r.Text = fireOut
				}
				log = append(log, timed{r, age})
			}
		}
		before := countTimed(scheme, log)
		for _, more := range said {
			for at := 1; at <= len(log); at++ {
				// A forward counts for its first sender, so one that is put before other copies takes their place. A log never does that.
				if _, isForward := feature.Forward(more.Text); isForward && at < len(log) {
					continue
				}
				after := countTimed(scheme, slices.Insert(slices.Clone(log), at, timed{more, log[at-1].age}))
				for i, was := range before.Events {
					if now := after.Events[i]; now.Score < was.Score || now.Reporters < was.Reporters {
						t.Fatalf("%+v at %d takes event %d from %+v to %+v", more, at, i, was, now)
					}
				}
				for key, was := range before.Guards {
					if after.Guards[key] < was {
						t.Fatalf("%+v at %d takes guard %v from %d to %d", more, at, key, was, after.Guards[key])
					}
				}
			}
		}
	})
}

func TestAFreshCopyCountsThoughTheFirstForwarderHasWrittenSince(t *testing.T) {
	scheme := twoEvents(t)
	for name, place := range map[string]int{"an event": 0, "the guards": 2} {
		say := func(by, mark string, age int) timed {
			r := spot(place)
			r.Reporter, r.Text = by, mark+r.Text
			return timed{r, age}
		}
		sums := countTimed(scheme, []timed{say("ana", "Fwd: ", 2), say("ana", "", 2), say("ben", "Fwd: ", 0)})
		most := max(sums.Events[0].Score, sums.Events[1].Score)
		for _, score := range sums.Guards {
			most = max(most, score)
		}
		if most != timedWindow {
			t.Errorf("%s: the score is %d, and the fresh copy alone is worth %d", name, most, timedWindow)
		}
	}
}
