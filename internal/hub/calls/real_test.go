package calls

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

func hasRealSign(_ string, c *call.Call) bool { return c.Plight.Signs&plight.NoDrill != 0 }

func TestEachRowThatShowsAsRealHasItsPointsAndHasChanged(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		x, wasReal, keys := newDraftIndex(db), map[string]bool{}, map[string]uint64{}
		for seq := range rapid.Uint64Range(1, 12).Draw(t, "messages") {
			c := call.Call{Seq: seq + 1, Origin: report.OriginID{Producer: "p1", Boot: 1, Counter: seq + 1}, Received: noon.Add(time.Duration(seq) * time.Second), Text: "help"}
			c.Key, c.Reporter = call.KeyOf(c.Origin), fmt.Sprint("phone", rapid.IntRange(0, 2).Draw(t, "sender"))
			c.Plight.Signs = rapid.SampledFrom([]plight.Signs{0, plight.Dying, plight.Fire, plight.Trapped | plight.NoDrill}).Draw(t, "signs")
			switch house := rapid.IntRange(0, 4).Draw(t, "house"); house {
			case 0:
				c.Crowd, c.Event = true, 7
			case 1:
				c.Corrects = keys[c.Reporter]
			default:
				c.House, c.Place = fmt.Sprintf("#%d oak", house), fmt.Sprint(house, " Oak")
			}
			keys[c.Reporter] = c.Key
			before := x.head.Counts.Version
			x.take(&call.Entry{Format: call.Format, Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: []call.Call{c}}}}})
			for _, r := range x.rows() {
				isReal := newReader(x.index, hasRealSign).hasRealSender(r)
				if comesFirst := r.listing.Points > 255; comesFirst != isReal || isReal != wasReal[r.ID] && r.Changed <= before {
					t.Fatalf("real: %v, before: %v, and the row is %+v", isReal, wasReal[r.ID], r)
				}
				wasReal[r.ID] = isReal
			}
		}
	})
}

func TestACallerFromBeforeADrillComesFirstInItAndNotAfterIt(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	x.plead(1, 1, "dee", "#16 ash")
	left, drill := x.unfinished(Choice{ForADrill: true}), newDraftIndex(db)
	left.EnterDrill(nil)
	for _, e := range left.Journal(noon) {
		e.Format = call.Format
		drill.take(e)
	}
	if hers, actors := drill.plead(2, 1, "dee", "#40 elm"), drill.plead(3, 1, "actor", "#2 oak"); hers.listing.Points <= 255 || actors.listing.Points > 255 {
		t.Errorf("she has %d points, and an actor %d", hers.listing.Points, actors.listing.Points)
	}
	left, storm := drill.unfinished(Choice{IsReal: hasRealSign}), newDraftIndex(db)
	left.LeaveDrills()
	for _, e := range left.Journal(noon) {
		e.Format = call.Format
		storm.take(e)
	}
	if rows := storm.rows(); len(rows) != 2 || rows[0].listing.Points+rows[1].listing.Points > 0 {
		t.Errorf("the storm has %+v", storm.asRead())
	}
}
