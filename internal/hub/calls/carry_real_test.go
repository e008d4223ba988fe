package calls

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/report"
)

func isSeq(seq uint64) func(string, *call.Call) bool {
	return func(_ string, c *call.Call) bool { return c.Seq == seq }
}

func TestARealCallerStaysRealThroughAnyNumberOfDrills(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	x.close(x.plead(1, 1, "ana", "#1 oak"))
	x.plead(2, 1, "actor", "#2 oak")
	open := x.plead(3, 1, "ana", "#40 elm")
	for _, forADrill := range []bool{true, true, false} {
		next, left := x.switched(db, Choice{IsReal: isSeq(1), ForADrill: forADrill})
		if rows := next.asRead(); len(rows) != 1 || rows[open.ID].ID == "" || left.changedIn(next.index) != nil {
			t.Fatalf("the next operation has %+v", rows)
		}
		if x = next; forADrill && !slices.Equal(left.RealCallers, []uint64{call.SenderKey("ana")}) {
			t.Errorf("the cloudlets are told of %v", left.RealCallers)
		}
	}
	if len(x.rows()) != 1 {
		t.Errorf("the storm has her closed row too: %+v", x.rows())
	}
}

func TestOneRealCallerMakesNoStagedCrowdReal(t *testing.T) {
	t.Run("at an event", func(t *testing.T) { stageACrowd(t, call.Call{Event: 7, Crowd: true}) })
	t.Run("before there is one", func(t *testing.T) {
		stageACrowd(t, call.Call{Where: call.Where{Name: "pelican bridge", At: geo.FromDegrees(29.4, -89.9), PrecisionM: 10}})
	})
}

func stageACrowd(t *testing.T, c call.Call) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	for seq := uint64(1); seq <= 3; seq++ {
		c.Seq, c.Origin, c.Received = seq, report.OriginID{Producer: "p1", Boot: 1, Counter: seq}, noon.Add(time.Duration(seq)*time.Second)
		c.Key, c.Reporter, c.Text = call.KeyOf(c.Origin), fmt.Sprint("actor", seq), "the bridge is down"
		x.take(&call.Entry{Format: call.Format, Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: []call.Call{c}, Through: call.Mark{Seq: seq}}}}})
	}
	own := x.plead(4, 1, "actor2", "#77 yew")
	if len(x.rows()) != 2 {
		t.Fatalf("the drill has %+v", x.rows())
	}
	if next, _ := x.switched(db, Choice{IsReal: isSeq(4)}); len(next.rows()) != 1 || next.rows()[0].ID != own.ID {
		t.Errorf("the storm has %+v", next.asRead())
	}
	if next, _ := x.switched(db, Choice{IsReal: isSeq(2)}); len(next.rows()) != 2 {
		t.Errorf("if it is the crowd's call that is real, the storm has %+v", next.asRead())
	}
}
