package calls

import (
	"errors"
	"fmt"
	"testing"

	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/rules"
)

// A hub's desk has passed on Ben's call, and Cleo's was held for a mirror. Their cloudlet sends them two operations later.
func TestAClosedCallDoesNotComeBackInALaterOperation(t *testing.T) {
	dir := t.TempDir()
	d := openDesk(t, dir, t.TempDir())
	sent, passedOn, numbered, later := d.from("ana", 0), d.from("ben", 5000), d.from("cleo", 10_000), d.from("dee", 15_000)
	held := numbered
	held.Seq = 0
	check(d.book.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: []call.Call{sent, held}, Through: call.Mark{Seq: sent.Seq}}}}}))
	must(d.Hold([]*call.Quote{call.QuoteOf("p1", passedOn)}, noon))
	for _, row := range d.rows() {
		check(d.Rule(t.Context(), call.Decision{ID: row.ID, State: call.Closed, By: "lee"}, noon))
	}
	for n := range operation.ID(2) {
		left := check(d.Unfinished(t.Context(), Choice{}))
		d.stop()
		book := check(ledger.Open(dir, rules.Default()))
		next := operation.Operation{ID: operation.ID(noon.UnixMilli()) + n, Name: fmt.Sprint("storm ", n), By: "lee"}
		if err := book.Begin(ledger.Beginning{Operation: next, Calls: left.Journal(noon), CallsSeen: left.Entries, Closed: left.Closed}); !errors.Is(err, ledger.ErrNextOperation) {
			must(err)
		}
		must(book.Close())
		d = openDesk(t, dir, t.TempDir())
	}
	defer d.stop()
	d.deliver(passedOn, numbered, later)
	if rows := d.rows(); len(rows) != 1 || rows[0].Seq != later.Seq {
		t.Errorf("the last operation has %+v, and not only Dee's call", rows)
	}
}

func TestASwitchIsRefusedIfACallIsReopenedBehindIt(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	d.deliver(d.from("ana", 0), d.from("ben", 5000))
	must(d.Decide(t.Context(), call.Decision{ID: "C-p1-1", State: call.Closed, By: "lee"}, noon))
	beginAfter := func(late call.Decision) error {
		left := check(d.Unfinished(t.Context(), Choice{}))
		must(d.Decide(t.Context(), late, noon))
		next := operation.Operation{ID: operation.ID(noon.UnixMilli()), Name: "storm", By: "lee"}
		return d.book.Begin(ledger.Beginning{Operation: next, Calls: left.Journal(noon), CallsSeen: left.Entries})
	}
	if err := beginAfter(call.Decision{ID: "C-p1-1", State: call.Acknowledged, By: "lee"}); !errors.Is(err, ledger.ErrCallsCame) {
		t.Fatalf("after a reopening: %v", err)
	}
	must(d.Decide(t.Context(), call.Decision{ID: "C-p1-1", State: call.Closed, By: "lee"}, noon))
	d.Site = "p1"
	if err := beginAfter(call.Decision{ID: "C-p1-1", State: call.Open, By: "staff"}); !errors.Is(err, ledger.ErrCallsCame) {
		t.Fatalf("after a site's reopening, which quotes the call: %v", err)
	}
	d.Site = ""
	if err := beginAfter(call.Decision{ID: "C-p1-2", State: call.Acknowledged, By: "lee"}); err != nil && !errors.Is(err, ledger.ErrNextOperation) {
		t.Fatalf("after a decision on a call that goes along: %v", err)
	}
}

// Two commanders give one call a boat at once, while the switch is worked out.
func TestADecisionThatWasRefusedDuringASwitchDoesNotHoldAfterIt(t *testing.T) {
	dir := t.TempDir()
	d := openDesk(t, dir, t.TempDir())
	d.deliver(d.from("ana", 0))
	left := check(d.Unfinished(t.Context(), Choice{}))
	boats := []*call.Decision{{Owner: new("Boat A")}, {Owner: new("Boat B")}}
	for _, boat := range boats {
		boat.ID, boat.By, boat.Seen, boat.Key = "C-p1-1", "lee", 1, keyOf(boat)
		check(d.prepare(t.Context(), boat, noon, allowAny))
	}
	for _, boat := range boats {
		must(d.commit(t.Context(), &call.Entry{At: noon, Decision: boat, Basis: left.Entries}))
	}
	next := operation.Operation{ID: operation.ID(noon.UnixMilli()), Name: "storm", By: "lee"}
	b := ledger.Beginning{Operation: next, Calls: left.Journal(noon), CallsSeen: left.Entries}
	if err := d.book.Begin(b); !errors.Is(err, ledger.ErrDecisionInDoubt) {
		t.Fatalf("before the decisions are judged: %v", err)
	}
	var err error
	b.Refused, b.Judged, err = d.RefusedAfter(t.Context(), left.Entries)
	must(err)
	if err := d.book.Begin(b); !errors.Is(err, ledger.ErrNextOperation) {
		must(err)
	}
	d.stop()
	d = openDesk(t, dir, t.TempDir())
	defer d.stop()
	if rows := d.rows(); len(rows) != 1 || rows[0].Owner != "Boat A" {
		t.Errorf("the next operation has %+v", rows)
	}
}
