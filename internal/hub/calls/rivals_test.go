package calls

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestTwoTeamsThatWereSentAcrossACutShowUntilACommanderHasSeenThem(t *testing.T) {
	centre, shelter := openDesk(t, t.TempDir(), t.TempDir()), openDesk(t, t.TempDir(), t.TempDir())
	defer centre.stop()
	defer shelter.stop()
	none := &rules.Rules{}
	centre.KeepScenes(func() (*rules.Rules, func(string) *geo.Point) { return none, func(string) *geo.Point { return nil } })
	shelter.Site = "p1"
	plea := centre.from("ana", 0, func(c *call.Call) {
		c.Origin = report.OriginID{Producer: "p1", Boot: 1, Counter: c.Seq}
		c.Key = call.KeyOf(c.Origin)
	})
	shelter.deliver(plea)
	centre.deliver(plea)
	id := centre.rows()[0].ID
	apart := check(shelter.Rule(t.Context(), call.Decision{ID: id, State: call.Acknowledged, Owner: new("Truck 1"), By: "staff"}, noon.Add(-time.Minute)))
	decide := func(d call.Decision, crew string) {
		check(centre.RuleOnScene(t.Context(), d, []call.Sight{{ID: id, Seen: centre.rows()[0].Version, SeenOf: new(uint64)}}, SceneRules{Crew: crew}, noon))
	}
	want := func(after, teams string) {
		t.Helper()
		must(centre.CatchUp(t.Context(), 20*Patience))
		if s, err := centre.Scene(id); err != nil {
			t.Fatalf("after %s: %v", after, err)
		} else if got := fmt.Sprint(s.Teams, s.News); got != teams {
			t.Errorf("after %s the scene's teams and news are %s, and should be %s", after, got, teams)
		}
	}
	decide(call.Decision{State: call.Acknowledged, Owner: new("Boat 3"), By: "ops"}, "")
	must(centre.Adopt(t.Context(), []call.Decision{*check(shelter.book.CallEntry(apart.Undo)).Decision}))
	want("the cut", "[Boat 3 Truck 1] true")
	for _, said := range []call.Report{call.Arrived, call.Rescued} {
		decide(call.Decision{By: "Boat 3"}.Reporting(said), "Boat 3")
		want(string(said), "[Boat 3 Truck 1] true")
	}
	decide(call.Decision{Note: "Truck 1 is called back", By: "ops"}, "")
	want("a note", "[Boat 3] false")
}
