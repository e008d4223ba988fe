package rounds

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

func TestReportsThatNeverCountedGoBeforeOtherRevisionsOnAFullLink(t *testing.T) {
	// play cuts p1 off with a report, and brings it back on a full link for 60 epochs.
	play := func(missesRankings bool) error {
		f := newIdleFleet(t, 3)
		f.reportAt("p1", 25*time.Second)
		f.runUntil(15 * time.Second)
		f.hangUp("p1")
		f.runUntil(204 * time.Second)
		used := map[string]int64{"p1": 60_000 - jobBytes}
		f.config.Link = func(id string) LinkState { return LinkState{Received: used[id]} }
		f.call("p1")
		for end := 230 * time.Second; end <= 800*time.Second; end += 30 * time.Second {
			if f.runUntil(end - time.Second); missesRankings {
				f.hangUp("p1")
				f.runUntil(end + 12*time.Second)
				f.call("p1")
			}
		}
		if !counts(f.newest(2), "p1") {
			return fmt.Errorf("the report of epoch 2 has not counted, while epochs %v were revised", f.revised())
		}
		return nil
	}
	if err := errors.Join(play(false), play(true)); err != nil {
		t.Error(err)
	}
}

func TestARevisionAsksALinkedCloudletForItsMoves(t *testing.T) {
	// play has epoch 1 revised for p1, after epoch 2 has counted p0 again.
	play := func(owesAnswer bool) error {
		f := newIdleFleet(t, 3)
		f.keepBooks()
		f.deaf = func(id string, epoch int64) bool { return owesAnswer && id == "p0" && epoch == f.epoch(3) }
		f.runUntil(11 * time.Second)
		f.hangUp("p1")
		f.runUntil(46 * time.Second)
		f.call("p1")
		f.runUntil(47 * time.Second)
		owesAnswer = false
		f.runUntil(65 * time.Second)
		revision := f.newest(1)
		if !revision.Complete {
			t.Fatalf("the revisions have %v producers and missing", f.sizes(1))
		}
		if len(revision.MovedWithout) > 0 {
			return fmt.Errorf("the revision lacks the moves of %v", revision.MovedWithout)
		}
		return nil
	}
	if err := errors.Join(play(false), play(true)); err != nil {
		t.Error(err)
	}
}

// votesLog is as much of a Log as it takes to keep a book.
type votesLog struct {
	Log
	votes []tally.Vote
}

func (votesLog) Holds(message.Check) (bool, error) { return true, nil }

func (votesLog) KeepBook(*tally.Book, uint64) {}

func (l votesLog) Window(_ *Task, _ *tally.Reader, cuts ranking.Cuts) (*tally.Window, error) {
	return &tally.Window{Cuts: cuts, Votes: l.votes}, nil
}

// afterLostBook has a ranking read by these places. Then p0 returns with neither its book nor those words. It returns the next two rankings.
func afterLostBook(t *testing.T, places []rules.Place) (first, next ranking.Ranking) {
	f := newIdleFleet(t, 2)
	f.keepBooks()
	f.amend(func(r *rules.Rules) { r.Places = places })
	f.runUntil(21 * time.Second)
	f.hangUp("p0")
	f.amend(func(r *rules.Rules) { r.Places = []rules.Place{{Name: "Finch Wharf"}} })
	f.runUntil(25 * time.Second)
	f.call("p0")
	f.runUntil(41 * time.Second)
	return f.newest(2), f.newest(3)
}

func TestARankingNamesACloudletWhoseBookCannotBeMadeAgain(t *testing.T) {
	var tooManyToLend []rules.Place
	for n := range 1500 {
		tooManyToLend = append(tooManyToLend, rules.Place{Name: fmt.Sprintf("Q%.10x Wharf", sha256.Sum256(fmt.Append(nil, n)))})
	}
	if first, next := afterLostBook(t, tooManyToLend); !slices.Equal(first.MovedWithout, []string{"p0"}) || !next.Complete || len(next.MovedWithout) > 0 {
		t.Errorf("the ranking lacks the moves of %v, and the next those of %v", first.MovedWithout, next.MovedWithout)
	}
}

func TestABookIsMadeAgainByLentWords(t *testing.T) {
	first, next := afterLostBook(t, []rules.Place{{Name: "Tarrow Wharf"}})
	if !first.Complete || !next.Complete || len(first.MovedWithout)+len(next.MovedWithout) > 0 {
		t.Errorf("the ranking lacks the moves of %v, and the next those of %v", first.MovedWithout, next.MovedWithout)
	}
}

// keepBooks gives p0 a stream of reports, and has the cloudlets take in their notes.
func (f *idleFleet) keepBooks() {
	f.reportAt("p0", 0)
	f.votes["p0"] = slices.Repeat(f.votes["p0"], 5000) // too many for the hub to count by itself
	for i := range f.votes["p0"] {
		f.votes["p0"][i].Seq = uint64(i + 1)
	}
	f.cutAt = func(id string, at time.Time) uint64 {
		return uint64(min(len(f.votes[id]), max(0, int(at.Sub(benchStart)/(6*time.Millisecond)))))
	}
	answer := f.reply
	f.reply = func(id string, task *Task, window *tally.Window) []byte {
		f.must(f.responders[id].TakeNotes(votesLog{votes: f.votes[id]}))
		return answer(id, task, window)
	}
}
