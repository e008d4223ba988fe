package ledger_test

import (
	"maps"
	"testing"
	"time"

	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

var resolve = rules.Ruling{By: "ops", Action: rules.Resolve, Events: []string{"E-1"}}

func TestASecondClosingClosesTheReportsSinceTheFirst(t *testing.T) {
	l, at := lt.Open(t, t.TempDir()), lt.During(11)
	lt.Commit(t, l, lt.Next(l, 10, "a"))
	rule(t, l, resolve, "first", at)
	if r := rule(t, l, resolve, "first", at.Add(time.Second)); r.Seq != 1 {
		t.Errorf("a retry gave ruling %d", r.Seq)
	}
	if r := rule(t, l, resolve, "second", at.Add(time.Second)); r.Seq != 2 {
		t.Errorf("a later closing gave ruling %d", r.Seq)
	}
}

func TestLateReportsThatARulingClosedAreNoOpenLateEvent(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	lt.Commit(t, l, lt.Next(l, 20, "a"))
	rule(t, l, resolve, "", lt.During(21))
	lt.Commit(t, l, lt.Next(l, 24))
	for i, c := range []struct {
		epoch int64
		open  int
	}{{19, 0}, {22, 1}} {
		e := lt.Next(l, c.epoch, "a")
		e.Ranking.Changes = []ranking.Change{{Seq: uint64(i + 1), Epoch: c.epoch, Type: ranking.Belated, To: []string{"E-1"}}}
		lt.Commit(t, l, e)
		if open := l.OpenLate(); len(open) != c.open {
			t.Errorf("late in epoch %d, and closed in 21: %+v", c.epoch, open)
		}
	}
}

func TestAClosingJustBeforeACutClearsTheLateReportsOfItsOwnEpoch(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	lt.Commit(t, l, lt.Next(l, 20, "a"))
	lt.Commit(t, l, lt.Next(l, 21))
	rule(t, l, resolve, "", lt.During(21))
	lt.Commit(t, l, lt.Next(l, 24))
	for open, epoch := range []int64{21, 22} {
		e := lt.Next(l, epoch, "a")
		e.Ranking.Changes = []ranking.Change{{Seq: uint64(open + 1), Epoch: epoch, Type: ranking.Belated, To: []string{"E-1"}}}
		if lt.Commit(t, l, e); len(l.OpenLate()) != open {
			t.Errorf("late in epoch %d, and closed from 22: %+v", epoch, l.OpenLate())
		}
	}
}

func TestASplitThatWaitsIsNotLapsed(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	lt.Commit(t, l, lt.Next(l, 10, "a", "b"))
	rule(t, l, rules.Ruling{By: "ops", Action: rules.Split, Events: []string{"E-1"}, Name: "Heron Market"}, "", lt.During(11))
	for i, c := range []struct {
		state   string
		waiting []uint64
		orders  []catalog.Order
		lapsed  map[uint64]bool
	}{
		{state: "waiting", waiting: []uint64{1}},
		{state: "carried out", orders: []catalog.Order{{Seq: 1, Action: rules.Split, Events: []catalog.ID{1, 2}}}},
		{state: "given up", lapsed: map[uint64]bool{1: true}},
	} {
		e := lt.Next(l, int64(11+i), "a", "b")
		if i == 0 {
			e.Ranking.Changes = []ranking.Change{{Seq: 1, Type: ranking.Ruling, Ruling: 1, Note: "not carried out yet"}}
		}
		e.State.Catalog.Heard, e.State.Catalog.Waiting, e.State.Catalog.Orders = []uint64{1}, c.waiting, c.orders
		lt.Commit(t, l, e)
		if got := l.Force().Lapsed; !maps.Equal(got, c.lapsed) {
			t.Errorf("%s: lapsed %v", c.state, got)
		}
	}
}

func TestAClosingClearsNoLateReportsOfAnEventMergedInLater(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	lt.Commit(t, l, lt.Next(l, 20, "a", "b"))
	rule(t, l, resolve, "", lt.During(21))
	lt.Commit(t, l, lt.Next(l, 24, "a", "b"))
	e := lt.Next(l, 19, "a", "b")
	e.State.Catalog.Orders = []catalog.Order{
		{Seq: 1, Action: rules.Resolve, Events: []catalog.ID{1}}, {Seq: 2, Action: rules.Merge, Events: []catalog.ID{2, 1}},
	}
	e.Ranking.Changes = []ranking.Change{{Seq: 1, Epoch: 19, Type: ranking.Belated, To: []string{"E-1", "E-2"}}}
	lt.Commit(t, l, e)
	if open := l.OpenLate(); len(open) != 1 || len(open[0].Changes) != 1 || open[0].Changes[0].To[0] != "E-2" {
		t.Errorf("want only the open part's late reports, got %+v", open)
	}
}
