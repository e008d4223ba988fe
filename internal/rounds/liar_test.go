package rounds

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// liar is the one cloudlet of an idleFleet whose answers may be refused.
const liar = "p0"

// newLyingFleet has three cloudlets with enough reports for guards to be weighed.
// The liar's answers pass through lie. It counts the questions put to another.
// The first epoch learns from every report, so guards begin with the second.
func newLyingFleet(t *testing.T, lie func(*Task, *message.Answer)) (f *idleFleet, asked *int) {
	f, asked = newIdleFleet(t, 3, func(r *rules.Rules) { r.Settings.K = 1 }), new(int)
	f.votes = map[string][]tally.Vote{}
	reader := tally.NewReader(f.rules)
	for n, p := range f.peers {
		for i := range 600 {
			r := report.Report{Text: "Pelican Bridge is down", Location: &report.Location{Lat: 29.31, Lon: -89.92}}
			if i%2 == 1 {
				r = report.Report{Text: "our roof collapsed", Location: &report.Location{Lat: 30 + float64(i)/10, Lon: float64(n)}}
			}
			vote, _ := reader.Vote(p.ID, nil, uint64(i+1), &r)
			f.votes[p.ID] = append(f.votes[p.ID], vote)
		}
	}
	f.reply = func(id string, t *Task, window *tally.Window) []byte {
		r, answer := f.responders[id], &message.Answer{Cuts: window.Cuts}
		if t.Sample != nil {
			answer.Sample = r.sample(t, window)
		} else {
			answer.Sums = bounds.Answer(r.count(t, window), t.Sums)
		}
		switch id {
		case liar:
			lie(t, answer)
		case "p1":
			*asked++
		}
		return r.finish(t, answer)
	}
	return f, asked
}

// claimHeavyBuckets gives thousands of buckets a high ceiling.
func claimHeavyBuckets(_ *Task, a *message.Answer) {
	if a.Sample != nil {
		a.Sample.Whole = false
	} else if s := a.Sums.Summary; s != nil {
		s.Buckets = nil
		for b := range guard.Bucket(claimedBuckets) {
			s.Buckets = append(s.Buckets, bounds.Ceiling[guard.Bucket]{Of: b, Level: bounds.LevelOf(claimed)})
		}
	}
}

const claimedBuckets, claimed = 6000, 8000

func TestACeilingOverNothingIsCaughtByTheFirstPull(t *testing.T) {
	f, asked := newLyingFleet(t, claimHeavyBuckets)
	f.runUntil(25 * time.Second)
	if got := f.sizes(1); !slices.Equal(got, [][2]int{{2, 1}}) || *asked > 12 {
		t.Errorf("the revisions have %v producers and missing, after %d questions to an honest cloudlet", got, *asked)
	}
}

// Cloudlets are trusted to count their own reports, so one whose claims fit together stays in.
func TestWildBoundsTakeOnePull(t *testing.T) {
	questions := map[int64]int{}
	f, _ := newLyingFleet(t, func(t *Task, a *message.Answer) {
		if claimHeavyBuckets(t, a); a.Sums != nil {
			questions[t.Epoch]++
			a.Sums.Guards = nil
			for _, b := range t.Sums.Buckets {
				if b < claimedBuckets {
					a.Sums.Guards = append(a.Sums.Guards, guard.Sum{Key: b.First() + 1, Score: claimed})
				}
			}
		}
	})
	f.runUntil(29 * time.Second)
	if got := f.sizes(1); !slices.Equal(got, [][2]int{{3, 0}}) || questions[f.epoch(1)] > 2 {
		t.Errorf("the revisions have %v producers and missing, after %d questions about sums", got, questions[f.epoch(1)])
	}
}

func TestNoLieKeepsTheOthersOutOfARanking(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		bend := func(numbers ...*uint64) {
			for _, n := range numbers {
				if lies := []uint64{0, 1, *n / 2, *n + 1, 2 * *n, 1 << 32, bounds.MaxValue}; random.IntN(12) == 0 {
					*n = lies[random.IntN(len(lies))]
				}
			}
		}
		f, _ := newLyingFleet(t, func(_ *Task, a *message.Answer) {
			if seed%2 == 0 {
				a.Cuts.Cut, a.Cuts.LearnCut = bounds.MaxValue, bounds.MaxValue // room for any lie
			}
			if e := a.Sample; e != nil {
				e.Whole = e.Whole && seed%3 == 0
				bend(&e.Load.Mass, &e.Load.Reports, &e.Floor)
				return
			}
			if s := a.Sums.Summary; s != nil {
				bend(&s.All.Mass, &s.All.Reports, &s.Unmatched.Mass, &s.Unmatched.Reports, &s.EventFloor)
			}
			for i := range a.Sums.Events {
				bend(&a.Sums.Events[i].Score, &a.Sums.Events[i].Reporters)
			}
		})
		for n := range int64(4) {
			f.runUntil(time.Duration(n+1)*f.settings.Epoch() + 5*time.Second)
			if got := f.sizes(n); len(got) == 0 || got[0][0] < 2 {
				t.Errorf("seed %d: epoch %d has %v producers and missing", seed, n, got)
			}
			f.call(liar)
		}
	}
}
