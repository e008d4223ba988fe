package homeward

import (
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/plight"
)

var (
	inTheDrill    = time.Date(2027, 1, 5, 11, 0, 0, 0, time.UTC)
	drillAndStorm = operation.List{{Drill: true}, {ID: operation.ID(inTheDrill.Add(time.Hour).UnixMilli())}}
)

func TestASitesDecisionOnAnActorAndAVictimOutlastsTheDrill(t *testing.T) {
	actor, victim := call.Call{Seq: 1, Key: 1, Received: inTheDrill}, call.Call{Seq: 2, Key: 2, Received: inTheDrill, Plight: plight.Plight{Signs: plight.NoDrill}}
	outlasts := func(first call.Call, goesOn uint64) bool {
		d := &call.Decision{Effect: call.Effect{Key: 9, At: inTheDrill, Site: "p1"}}
		d.Head = call.QuoteOf("p1", first)
		d.Add(call.Cover{State: call.Acknowledged}, call.Ref{Key: actor.Key})
		d.Add(call.Cover{State: call.Acknowledged}, call.Ref{Key: victim.Key})
		it, isKept := SieveFor(drillAndStorm, 0).Sparing(func(key uint64) bool { return key == goesOn })(Item{Decision: d})
		atTheHubs := WithoutEndedDrills(&call.Entry{Decision: it.Decision}, drillAndStorm, func(string) bool { return true }).Decision
		if isKept && atTheHubs != nil && atTheHubs.Head != nil && atTheHubs.Head.Key == actor.Key {
			t.Error("it brings the actor's call along")
		}
		return isKept && atTheHubs != nil
	}
	if !outlasts(victim, 0) {
		t.Fatal("it is dropped although it quotes the victim")
	}
	if !outlasts(actor, victim.Key) {
		t.Fatal("the victim's row loses its team")
	}
	if outlasts(actor, 0) {
		t.Fatal("it outlasts the drill although none of its messages does")
	}
}

func TestAnActorsCallThatIsHeldForTheMirrorEndsWithTheDrill(t *testing.T) {
	reachesTheStorm := func(seq uint64, saidExercise bool) bool {
		e := &call.Entry{Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: []call.Call{{Seq: seq, Received: inTheDrill, Facts: call.Facts{HeldInADrill: saidExercise}}}}}}}
		return len(WithoutEndedDrills(e, drillAndStorm, func(string) bool { return false }).Deliveries[0].Calls) > 0
	}
	if reachesTheStorm(1, false) {
		t.Fatal("one that has its seq reaches the storm")
	}
	if reachesTheStorm(0, true) {
		t.Fatal("the storm takes it for real")
	}
	if !reachesTheStorm(0, false) {
		t.Fatal("one whose form did not say \"exercise\" is dropped")
	}
}
