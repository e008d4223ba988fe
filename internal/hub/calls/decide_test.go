package calls

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/call"
)

func (d *desk) rule(id int, decision call.Decision) (Outcome, error) {
	decision.ID, decision.By = fmt.Sprint("C-p1-", id), "ops"
	return d.Rule(d.db.health, decision, noon)
}

func TestADecisionConflictsWithWhatItsAuthorHasNotSeen(t *testing.T) {
	const open, acknowledged, closed = call.Open, call.Acknowledged, call.Closed
	for _, c := range []struct {
		meanwhile []call.State
		words     bool
		state     call.State
		conflicts bool
	}{
		{words: true, state: closed, conflicts: true},
		{words: true, state: acknowledged, conflicts: true},
		{meanwhile: []call.State{closed}, state: acknowledged, conflicts: true},
		{meanwhile: []call.State{closed}, state: open, conflicts: true},
		{meanwhile: []call.State{closed, open}, state: closed, conflicts: true},
		{meanwhile: []call.State{acknowledged}, state: acknowledged},
		{meanwhile: []call.State{acknowledged}, state: closed},
		{meanwhile: []call.State{closed}, state: closed},
	} {
		d := openDesk(t, t.TempDir(), t.TempDir())
		d.deliver(d.from("a", 0))
		for _, state := range c.meanwhile {
			check(d.rule(1, call.Decision{State: state}))
		}
		if c.words {
			d.deliver(d.from("a", 0, func(c *call.Call) { c.Says = call.FollowUp }))
		}
		_, err := d.rule(1, call.Decision{State: c.state, Seen: 1, Note: "boat 7"})
		made := d.rows()[0].Decision
		if errors.Is(err, ErrMissed) != c.conflicts || (made != nil && made.Note == "boat 7") == c.conflicts {
			t.Errorf("%+v gave %v, and the row's decision is %+v", c, err, made)
		}
		d.stop()
	}
}

func TestClosingAllOfASendersCountsSparesNewsAndIsUndone(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	d.deliver(d.from("x", 0), d.from("x", 900), d.from("x", 1800), d.from("x", 2700), d.from("y", 0))
	check(d.rule(2, call.Decision{State: call.Closed, Note: "rescued"}))
	check(d.rule(3, call.Decision{State: call.Acknowledged}))
	seen := check(d.Row("C-p1-1", 9, 9))
	d.deliver(d.from("x", 2700), d.from("x", 3600))
	o := check(d.rule(1, call.Decision{State: call.Closed, Seen: seen.Version, Sender: true, SeenAll: seen.SenderCalls.SeenAll}))
	if got := d.board(); seen.SenderCalls.NotClosed != 3 || o.Changed != 2 || o.Left != 2 || got != "7 ope 1/1, 5 ope 1/1, 4 ope 1/2, 3 clo 1/1, 2 clo 1/1, 1 clo 1/1" {
		t.Errorf("of %+v, closing did %+v and left %s", seen.SenderCalls, o, got)
	}
	if _, err := d.rule(5, call.Decision{Undo: o.Undo}); !errors.Is(err, ErrNoUndo) {
		t.Error("another call's undo gave", err)
	}
	undone := check(d.rule(1, call.Decision{Undo: o.Undo}))
	if got := d.board(); undone.Changed != 2 || got != "7 ope 1/1, 5 ope 1/1, 4 ope 1/2, 1 ope 1/1, 3 ack 1/1, 2 clo 1/1" {
		t.Errorf("the undo did %+v and left %s", undone, got)
	}
	if _, err := d.rule(1, call.Decision{Undo: o.Undo}); !errors.Is(err, ErrMissed) {
		t.Error("a second undo gave", err)
	}

	// One who gives only the row's version has seen nothing newer than that row.
	if o = check(d.rule(4, call.Decision{State: call.Closed, Seen: 2, Sender: true})); o.Left != 2 {
		t.Errorf("closing did %+v and left %s", o, d.board())
	}
}

func TestAnOpenRowKeepsItsPlaceInTheWait(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	d.deliver(d.from("a", 0), d.from("b", 900), d.from("a", 0))
	check(d.rule(1, call.Decision{Undo: check(d.rule(1, call.Decision{State: call.Acknowledged})).Undo}))
	if got := d.board(); got != "2 ope 1/1, 1 ope 1/2" {
		t.Error("got", got)
	}
}

func TestLatestTextIsTheNewestMessage(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	d.deliver(d.from("a", 0), d.from("a", 0, func(c *call.Call) { c.Says, c.Text = call.AllClear, "rescued" }))
	for range 9 {
		check(d.rule(1, call.Decision{State: call.Acknowledged}))
	}
	was := d.rows()[0].LatestText
	d.deliver(d.from("a", 0))
	if now := d.rows()[0].LatestText; was != "rescued" || now != "" {
		t.Errorf("it was %q, and is %q", was, now)
	}
}

func TestAVersionFromBeforeARestoreClosesNoNewWords(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	later := func(c *call.Call) { c.Says, c.Text = call.FollowUp, "my mother is still upstairs" }
	since := func(c *call.Call) { c.Received = noon.Add(2 * time.Hour) }
	d.deliver(d.from("a", 0), d.from("b", 500))
	// The lost history had an acknowledgement of the first as its version 2.
	must(d.book.Reincarnate(ledger.Reach{}, noon.Add(time.Hour)))
	d.deliver(d.from("a", 0, later), d.from("c", 900, since), d.from("c", 900, since, later))
	closes := func(id, by string, seen int) error {
		return d.Decide(t.Context(), call.Decision{ID: id, State: call.Closed, By: by, Seen: seen}, noon)
	}
	for _, by := range []string{"ana", "ben"} {
		if err := closes("C-p1-1", by, 2); !errors.Is(err, ErrMissed) {
			t.Errorf("%s closes it unread: %v", by, err)
		}
	}
	if err := errors.Join(closes("C-p1-1", "ana", 2), closes("C-p1-2", "ana", 1), closes("C-p1-4", "ana", 2)); err != nil {
		t.Errorf("a row that was read again, has no news or is new stays open: %v", err)
	}
}

func TestAVersionFromBeforeARestoreClosesNoNewRowOfItsSender(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	d.deliver(d.from("a", 0))
	// The lost history had two decisions on other rows, so the commander saw version 3 of the list.
	must(d.book.Reincarnate(ledger.Reach{}, noon.Add(time.Hour)))
	d.deliver(d.from("a", 900, func(c *call.Call) { c.Received, c.Text = noon.Add(2*time.Hour), "a man is under a tree" }))
	_ = d.Decide(t.Context(), call.Decision{ID: "C-p1-1", State: call.Closed, By: "ana", Sender: true, Seen: 1, SeenAll: 3}, noon) // A conflict would do.
	if !slices.ContainsFunc(d.rows(), func(row Row) bool { return row.ID == "C-p1-2" && row.State == call.Open }) {
		t.Error("the board is", d.board())
	}
	seenAll := check(d.Row("C-p1-1", 1, 1)).SenderCalls.SeenAll
	must(d.Decide(t.Context(), call.Decision{ID: "C-p1-1", State: call.Closed, By: "ana", Sender: true, Seen: 2, SeenAll: seenAll}, noon))
	if counts, _ := d.Counts(); counts.Open != 0 || seenAll >= 1<<53 {
		t.Errorf("after a fresh look at version %d the board is %s", seenAll, d.board())
	}
}

func TestARowThatComesAgainAfterARestoreClosesNoNewerOneOfItsSender(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	lost := d.from("a", 0)
	must(d.book.Reincarnate(ledger.Reach{}, noon.Add(time.Hour)))
	d.deliver(d.from("a", 900, func(c *call.Call) { c.Received, c.Text = noon.Add(2*time.Hour), "a man is under a tree" }), lost)
	if outcome := check(d.Rule(t.Context(), call.Decision{ID: "C-p1-1", State: call.Closed, By: "ana", Sender: true, Seen: 1}, noon)); outcome.Left != 1 {
		t.Error("the board is", d.board())
	}
}

// The centre reopens a call while its shelter is cut off. The shelter acknowledges it, and then closes it.
func TestNoDecisionOverrulesAFirmerOneFromAcrossACut(t *testing.T) {
	centre, shelter := openDesk(t, t.TempDir(), t.TempDir()), openDesk(t, t.TempDir(), t.TempDir())
	defer centre.stop()
	defer shelter.stop()
	shelter.Site = "p1"
	plea, minute := centre.from("ana", 0), 0
	centre.deliver(plea)
	shelter.deliver(plea)
	decide := func(d *desk, state call.State) *call.Entry {
		minute++
		outcome := check(d.Rule(t.Context(), call.Decision{ID: "C-p1-1", State: state, By: "ops"}, noon.Add(time.Duration(minute)*time.Minute)))
		return &call.Entry{Decision: check(d.book.CallEntry(outcome.Undo)).Decision, Again: true}
	}
	decide(centre, call.Open)
	for _, state := range []call.State{call.Acknowledged, call.Closed} {
		check(centre.book.AddCalls(decide(shelter, state)))
	}
	if row := centre.rows()[0]; row.State != call.Open || row.History[0].Decision.Site != "p1" {
		t.Errorf("the shelter has closed what it never saw reopened: %+v", row)
	}
	unseen := decide(shelter, call.Open)
	if decide(centre, call.Closed); centre.rows()[0].State != call.Closed {
		t.Error("the centre cannot close what it has seen")
	}
	if check(centre.book.AddCalls(unseen)); centre.rows()[0].State != call.Open {
		t.Error("the centre has closed what it never saw reopened")
	}
}
