package homeward

import (
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/plight"
	"crest/internal/model/rules"
)

func TestWhatIsLeftOfASitesDecisionAfterASwitch(t *testing.T) {
	began := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	before, after := began.Add(-time.Hour), began.Add(time.Hour)
	drill, purged := operation.Operation{Drill: true}, operation.Operation{Purged: operation.Purge{At: 1}}
	for name, c := range map[string]struct {
		ended             operation.Operation
		at                time.Time
		state             call.State
		signs             plight.Signs
		names, stillNames int
		quotes            bool
	}{
		"on an actor's call":                  {ended: drill, at: after, state: call.Acknowledged, names: 1},
		"on an actor's call and another":      {ended: drill, at: after, state: call.Acknowledged, names: 2, stillNames: 1},
		"made in the drill":                   {ended: drill, at: before, state: call.Acknowledged, names: 2},
		"made in the drill, on a real call":   {ended: drill, at: before, state: call.Acknowledged, signs: plight.NoDrill, names: 1, stillNames: 1, quotes: true},
		"closing a call of a real operation":  {at: before, state: call.Closed, names: 1, stillNames: 1, quotes: true},
		"closing a call that has been purged": {ended: purged, at: before, state: call.Closed, names: 1, stillNames: 1},
		"sending help to such a call":         {ended: purged, at: before, state: call.Acknowledged, names: 1, stillNames: 1, quotes: true},
	} {
		d := &call.Decision{Effect: call.Effect{Key: 9, At: c.at, Site: "p1"}}
		d.Head = call.QuoteOf("p1", call.Call{Seq: 1, Key: 1, Received: before, Plight: plight.Plight{Signs: c.signs}})
		for key := range uint64(c.names) {
			d.Add(call.Cover{State: c.state}, call.Ref{Key: key + 1})
		}
		left, isWanted := SieveFor(operation.List{c.ended, {ID: operation.ID(began.UnixMilli())}}, 0)(Item{Decision: d})
		if isWanted != (c.stillNames > 0) || isWanted && (len(left.Decision.Covers[0].Seen) != c.stillNames || (left.Decision.Head != nil) != c.quotes) {
			t.Errorf("%s: %+v is wanted: %t", name, left.Decision, isWanted)
		}
	}
}

func TestANodeThatLeavesADrillLateKeepsNoneOfItsOwnEvents(t *testing.T) {
	settings, began := rules.Default().Settings, time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	event := Item{Event: &Event{ID: "P-1", Epoch: settings.EpochOf(began) + 1}}
	for _, wasDrill := range []bool{false, true} {
		if _, isKept := Leaving(0, operation.List{{Drill: wasDrill}, {ID: operation.ID(began.UnixMilli())}}, settings)(event); isKept == wasDrill {
			t.Errorf("after a drill (%t), it is kept: %t", wasDrill, isKept)
		}
	}
}

func TestWhatTheHubsTakeOfADrillFromAnEarlierRelease(t *testing.T) {
	began := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	repeated, real := call.Call{Seq: 30, More: 29, Received: began.Add(-time.Hour)}, call.Call{Seq: 31, Text: "This is not a drill", Received: began.Add(-time.Hour)}
	for format, want := range map[int]uint64{8: repeated.Seq, call.Format: real.Seq} { // An old entry keeps its verdict.
		e := &call.Entry{Format: format, Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: []call.Call{repeated, real}, Plain: true}}}}
		kept := WithoutEndedDrills(e, operation.List{{Drill: true}, {ID: operation.ID(began.UnixMilli())}}, func(string) bool { return false }).Deliveries[0].Calls
		if len(kept) != 1 || kept[0].Seq != want {
			t.Errorf("format %d keeps %+v", format, kept)
		}
	}
}
