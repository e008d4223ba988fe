package rounds

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/step"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// plant has each part of the computation fail in some epochs, by turns with an error and with a panic in a helper.
func (f *idleFleet) plant(learn, rank, count func(n int64) bool) (effects map[string]bool) {
	effects = map[string]bool{}
	f.config.Failed = func(_ int64, effect string, _ error) { effects[effect] = true }
	fault := func(in step.Input, fails func(int64) bool) error {
		if !fails(in.Epoch - f.epoch(0)) {
			return nil
		}
		if in.Epoch%2 == 0 {
			parallel.Each(64, func(int) { panic("planted") })
		}
		return errors.New("planted")
	}
	type ranker = func(step.Input, step.Source) (*step.Result, error)
	spoil := func(sound ranker, fails func(int64) bool) ranker {
		return func(in step.Input, source step.Source) (*step.Result, error) {
			if err := fault(in, fails); err != nil {
				return nil, err
			}
			return sound(in, source)
		}
	}
	f.computation = computation{rank: spoil(step.Rank, rank), count: spoil(step.Count, count)}
	f.computation.learn = func(in step.Input, source step.Source) (*step.State, error) {
		if err := fault(in, learn); err != nil {
			return nil, err
		}
		return step.Learn(in, source)
	}
	return effects
}

// tell gives a cloudlet so many more reports of a trouble, from as many people.
func (f *idleFleet) tell(id, text string, lat float64, people int) {
	if f.votes == nil {
		f.votes = map[string][]tally.Vote{}
	}
	for range people {
		vote, _ := tally.NewReader(f.rules).Vote(id, nil, uint64(len(f.votes[id])+1), &report.Report{Text: text, Location: &report.Location{Lat: lat, Lon: -89.9}})
		f.votes[id] = append(f.votes[id], vote)
	}
}

func (f *idleFleet) newest(n int64) (newest ranking.Ranking) {
	for _, r := range f.published {
		if r.Epoch == f.epoch(n) {
			newest = r
		}
	}
	return newest
}

func only(epochs ...int64) func(int64) bool {
	return func(n int64) bool { return slices.Contains(epochs, n) }
}

func TestAFailedStepCostsOnlyThatStep(t *testing.T) {
	f := newIdleFleet(t, 2)
	effects := f.plant(only(1, 2, 3), only(1, 2), only())
	f.tell("p0", "Pelican Bridge is down", 29.3, 5)
	f.runUntil(11 * time.Second)
	f.tell("p0", "Pelican Bridge is down", 29.3, 2)
	f.tell("p1", "Fire at Egret School", 29.6, 9)
	f.runUntil(51 * time.Second)
	for n := int64(1); n <= 2; n++ {
		r := f.newest(n)
		bound := []ranking.Unresolved{{Guard: "unexamined", Score: 9 * 6 * f.rules.MaxWeight()}}
		if !r.Complete || len(r.Events) != 1 || r.Events[0].Reporters != 7 || !slices.Equal(r.Unresolved, bound) || !f.steps[n].CountsOnly {
			t.Errorf("epoch %d, which could only count, has %+v", n, r)
		}
	}
	for n := int64(3); n <= 4; n++ {
		if r := f.newest(n); len(r.Events) != 2 || r.Events[0].Reporters != 9 || r.Unresolved != nil || f.steps[n].CountsOnly {
			t.Errorf("epoch %d, which could be ranked, has %+v", n, r)
		}
	}
	if len(effects) != 2 || !effects[learnsNothing] || !effects[onlyCounts] {
		t.Errorf("the hub was told %v", effects)
	}
}

func TestAnEpochThatCannotBeCountedIsPublishedOnceItCanBe(t *testing.T) {
	f, broken := newIdleFleet(t, 2), true
	fails := func(n int64) bool { return n == 1 && broken }
	effects := f.plant(fails, fails, fails)
	f.runUntil(81 * time.Second)
	if len(f.sizes(1)) > 0 || len(f.published) != 7 || !effects[setAside] {
		t.Fatalf("%d rankings are out, the broken epoch has %v, and the hub was told %v", len(f.published), f.sizes(1), effects)
	}
	broken = false
	if f.runUntil(125 * time.Second); !f.newest(1).Complete {
		t.Error("the epoch that was set aside was never published")
	}
}

func TestAStepThatTheLedgerRefusesCostsOnlyThatStep(t *testing.T) {
	f := newIdleFleet(t, 1)
	f.runUntil(9900 * time.Millisecond)
	f.clock = f.clock.Add(time.Second)
	for _, task := range f.tasks["p0"] {
		f.answer("p0", task)
	}
	p, err := f.Advance(f.clock)
	f.must(err)
	f.Refused(p, errors.New("planted"))
	if f.runUntil(21 * time.Second); len(f.steps) != 2 || !f.steps[0].CountsOnly || f.steps[1].CountsOnly {
		t.Errorf("the steps are %+v", f.steps)
	}
}

func TestEveryEpochThatCanBeCountedIsPublishedOnTime(t *testing.T) {
	const epochs = 8
	rapid.Check(t, func(rt *rapid.T) {
		some := rapid.SliceOf(rapid.Int64Range(0, epochs-1))
		learn, rank, count := only(some.Draw(rt, "learn")...), only(some.Draw(rt, "rank")...), only(some.Draw(rt, "count")...)
		f := newIdleFleet(t, 2)
		f.plant(learn, rank, count)
		f.tell("p0", "Pelican Bridge is down", 29.3, 5)
		f.runUntil((10*epochs + 2) * time.Second)
		for n := range int64(epochs) {
			r, countable := f.newest(n), !rank(n) || !count(n)
			accountsForAll := len(r.Events) == 1 && r.Events[0].Reporters == 5 || len(r.Unresolved) == 1
			if countable != r.Complete || countable && (!accountsForAll || r.PublishedAt.Sub(r.EndsAt) > time.Second) {
				rt.Fatalf("epoch %d has %+v", n, r)
			}
		}
	})
}
