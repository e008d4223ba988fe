package rounds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// The rules of a ranked epoch change, as with custody, and by the new ones each cloudlet has a vote less.
func TestARequestCountsByTheRulesOfTheRevisionThatItNames(t *testing.T) {
	for _, revises := range []bool{false, true} {
		f := newIdleFleet(t, 2)
		f.tell("p0", "Fire at Tern Bakery", 29.1, 5)
		f.tell("p1", "Fire at Tern Bakery", 29.1, 3)
		answer := f.reply
		f.reply = func(id string, t *Task, window *tally.Window) []byte {
			window.Votes = window.Votes[len(t.Rules.Muted()):]
			return answer(id, t, window)
		}
		f.hangUp("p1")
		f.runUntil(13 * time.Second)
		changed := *f.ledger.Newest()
		changed.Rulings = []rules.Ruling{{Seq: 1, Action: rules.Mute, Reporter: "a"}}
		f.ledger.SetRules(&changed, 0)
		wantRevision, wantReporters := 1, uint64(5)
		if revises {
			f.call("p1")
			f.deaf = func(id string, _ int64) bool { return id == "p0" && f.clock.Before(benchStart.Add(14*time.Second)) }
			f.runUntil(13700 * time.Millisecond)
			wantRevision, wantReporters = 2, 6
		}
		var got *ranking.Ranking
		f.Ask(ranking.Query{Kind: "fire", K: 3}, func(r *ranking.Ranking, err error) { got = r; f.must(err) })
		if f.runUntil(17 * time.Second); got == nil || got.Revision != wantRevision || len(got.Events) != 1 || got.Events[0].Reporters != wantReporters {
			t.Errorf("want revision %d with %d reporters, got %+v", wantRevision, wantReporters, got)
		}
	}
}

func TestARequestIsAnsweredAfterAnyNumberOfNewPlaces(t *testing.T) {
	for places := range 5 {
		f := newIdleFleet(t, 2)
		f.tell("p0", "Fire at Tern Bakery", 29.1, 5)
		f.runUntil(12 * time.Second)
		for n := range places {
			f.amend(addPlace(fmt.Sprint("Pier ", n)))
			f.runUntil(12*time.Second + time.Duration(n+1)*500*time.Millisecond)
		}
		var got *ranking.Ranking
		f.Ask(ranking.Query{Kind: "fire", K: 3}, func(r *ranking.Ranking, err error) { got = r; f.must(err) })
		if f.runUntil(17 * time.Second); got == nil || !got.Complete || len(got.Events) != 1 {
			t.Errorf("after %d places, the answer is %+v", places, got)
		}
	}
}

// p1 is slow to answer a request, while two new places come and the next epoch is ranked.
func TestARequestKeepsToItsRankingsWords(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.tell("p0", "Fire at Tern Bakery", 29.1, 5)
	f.tell("p1", "Fire at Tern Bakery", 29.1, 5000)
	f.runUntil(12 * time.Second)
	ranked, honest := f.ledger.Newest().Vocabulary().Version, f.reply
	f.reply = func(id string, task *Task, window *tally.Window) []byte {
		if task.Track != 0 && task.Words.Version != ranked {
			t.Errorf("%s is asked by the vocabulary %s", id, task.Words.Version)
		}
		return honest(id, task, window)
	}
	f.amend(addPlace("Pier 1"))
	f.runUntil(14 * time.Second)
	f.deaf = func(id string, epoch int64) bool {
		return id == "p1" && epoch == f.epoch(0) && f.clock.Before(benchStart.Add(21*time.Second))
	}
	f.runUntil(18500 * time.Millisecond)
	var got *ranking.Ranking
	f.Ask(ranking.Query{Kind: "fire", K: 3}, func(r *ranking.Ranking, err error) { got = r; f.must(err) })
	f.runUntil(19 * time.Second)
	f.amend(addPlace("Pier 2"))
	if f.runUntil(28 * time.Second); got == nil || got.Epoch != f.epoch(0) || !got.Complete {
		t.Errorf("the answer is %+v", got)
	}
	f.runUntil(41 * time.Second)
	f.wantNewestRules()
}

func TestARequestSamplesByItsRankingsBudgets(t *testing.T) {
	limits := func(budget int64) (limits []int) {
		f := newIdleFleet(t, 1)
		for n := range 500 {
			f.tell("p0", "the house is on fire", 29+float64(n)/100, 1+n%7)
		}
		f.runUntil(12 * time.Second)
		honest := f.reply
		f.reply = func(id string, task *Task, window *tally.Window) []byte {
			if task.Track != 0 && task.Sample != nil && task.Sample.Unmatched {
				limits = append(limits, task.Sample.Limit)
			}
			return honest(id, task, window)
		}
		f.SetFleet([]Member{{ID: "p0", Kbps: 64, Budget: budget}})
		f.Ask(ranking.Query{K: 100}, func(_ *ranking.Ranking, err error) { f.must(err) })
		f.runUntil(17 * time.Second)
		return limits
	}
	if usual, raised := limits(60_000), limits(600_000); len(usual) == 0 || !slices.Equal(usual, raised) {
		t.Errorf("the samples may have %v votes, and %v after the budget is raised", usual, raised)
	}
}

func TestRequestsLeaveHalfOfADailyCap(t *testing.T) {
	const dayCap = 2_000_000
	for spent, wantMissing := range map[int64]int{0: 0, dayCap/2 - 1: 1} {
		f := newIdleFleet(t, 2)
		f.config.Link = func(id string) LinkState { return map[string]LinkState{"p1": {DayCap: dayCap, DaySpent: spent}}[id] }
		f.tell("p0", "Fire at Tern Bakery", 29.1, 5)
		f.tell("p1", "Fire at Tern Bakery", 29.1, 5000) // so many that a request needs the link
		f.runUntil(12 * time.Second)
		var got *ranking.Ranking
		f.Ask(ranking.Query{Kind: "fire", K: 3}, func(r *ranking.Ranking, err error) { got = r; f.must(err) })
		if f.runUntil(17 * time.Second); got == nil || len(got.Missing) != wantMissing || wantMissing > 0 && got.Missing[0].Reason != ranking.Budget {
			t.Errorf("with %d bytes spent, the answer is %+v", spent, got)
		}
		if f.runUntil(22 * time.Second); !f.ledger.Latest().Complete {
			t.Errorf("the next ranking lacks %v", f.ledger.Latest().Missing)
		}
	}
}

func TestARequestKeepsOutAFalseEventThatIsReportedAgain(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.tell("p0", "Fire at Tern Bakery", 29.1, 5)
	f.runUntil(12 * time.Second)
	ruledAt := f.clock
	f.amend(rule(rules.Ruling{Action: rules.MarkFalse, Events: []string{"E-1"}, At: ruledAt}))
	f.tell("p1", "Fire at Tern Bakery", 29.1, 2)
	f.cutAt = func(id string, at time.Time) uint64 {
		if !at.After(benchStart) || id == "p1" && !at.After(ruledAt) {
			return 0
		}
		return uint64(len(f.votes[id]))
	}
	f.runUntil(32 * time.Second)
	var got *ranking.Ranking
	f.Ask(ranking.Query{Kind: "fire", K: 3}, func(r *ranking.Ranking, err error) { got = r; f.must(err) })
	if f.runUntil(37 * time.Second); got == nil || len(got.Events) > 0 || got.Totals["fire"] != (ranking.Total{Reports: 7, Closed: 5}) {
		t.Errorf("it gives %+v", got)
	}
}

func TestRequestsThatTakeTurnsWaitTogetherForABudget(t *testing.T) {
	f := newIdleFleet(t, 2, epochsOf(refills))
	f.tell("p0", "Fire at Tern Bakery", 29.1, 5)
	f.tell("p1", "Fire at Tern Bakery", 29.1, 1000) // so many that a request needs the link
	f.runUntil(12 * time.Second)
	f.config.Link = func(id string) LinkState { return map[string]LinkState{"p1": {Received: 59_000}}[id] }
	const asked = 6
	answered := 0
	for k := range asked {
		f.Ask(ranking.Query{Kind: "fire", K: 1 + k}, func(r *ranking.Ranking, err error) {
			if f.must(err); len(r.Missing) != 1 || r.Missing[0].Reason != ranking.Budget {
				t.Errorf("an answer lacks %v", r.Missing)
			}
			answered++
		})
	}
	if f.runUntil(11*time.Second + refills); answered > 0 {
		t.Errorf("%d did not wait for the budget", answered)
	}
	if f.runUntil(12*time.Second + 2*refills); answered < asked {
		t.Errorf("only %d of %d are answered", answered, asked)
	}
}
