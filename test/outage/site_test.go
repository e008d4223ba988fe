package outage

import (
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"crest/internal/hub/calls"
	"crest/internal/model/report"
)

const oldLat, newLat = 29.32, 29.9

func (r *rig) sayHere(text string, people int) {
	for i := range people {
		r.call(report.Report{Reporter: fmt.Sprint(text, i), Text: text, Here: true})
	}
}

// move enrols far at its new site, and leaves it switched off.
func (r *rig) move() (start func()) { return r.moveTo(newLat, -90.6) }

func (r *rig) moveTo(lat, lon float64) (start func()) {
	start = kill(r, far)
	r.crest("enrol", r.layout.Cloudlets[far].ID, "--replace", "--lat", fmt.Sprint(lat), "--lon", fmt.Sprint(lon))
	return start
}

func TestAMovedCloudletsReportsStayWhereTheyWereSaved(t *testing.T) {
	r := start(t, plan{})
	r.settled()
	restore := r.backUp()
	r.sayHere("The shelter is on fire", 6)
	unplaced := r.call(report.Report{Reporter: "son", Text: "Please come", Danger: true, Relayed: true})
	fire := r.settled().Events[0].ID
	r.until("the fire has a text", func() bool { return len(get[eventPage](r, "/v1/events/"+fire).Texts) > 0 })
	heal := cut(r, far)
	r.sayHere("No drinking water", 4) // No hub hears of these before the move.
	begin := r.move()
	heal()
	begin()
	r.awaitReady(r.layout.Cloudlets[far])
	r.sayHere("Gas leak", 3)
	want := map[uint64]float64{6: oldLat, 4: oldLat, 3: newLat}
	check := func(when string) {
		t.Helper()
		p := r.settled()
		for _, e := range p.Events {
			if e.Location == nil || math.Abs(e.Location.Lat-want[e.Reporters]) > 0.001 || len(p.Events) != len(want) {
				t.Errorf("%s, %q is at %+v in %v", when, e.Title, e.Location, p)
			}
		}
		if len(p.Events) == 0 {
			t.Errorf("%s, nothing is ranked", when)
		}
	}
	check("after the move")
	if page := get[eventPage](r, "/v1/events/"+fire); len(page.Texts) == 0 {
		t.Errorf("after the move, %s has no text", fire)
	}
	if page := get[callsPage](r, "/v1/calls?bbox=-90,29.3,-89.8,29.4"); !slices.ContainsFunc(page.Calls, func(row calls.Row) bool { return row.ID == unplaced }) {
		t.Errorf("the old area's calls lack %s: %+v", unplaced, page.Calls)
	}
	restore()
	r.awaitReady(r.layout.Hubs[0])
	check("after a restore")

	kill(r, far)
	export, err := exec.Command(program, "export", "--dir", r.layout.Dir, r.layout.Cloudlets[far].ID).Output()
	r.must(err)
	if old, now := strings.Count(string(export), `"here_at":"29.32000, `), strings.Count(string(export), `"here_at":"29.90000, `); old != 10 || now != 3 {
		t.Errorf("the export has %d reports at the old site, and %d at the new", old, now)
	}
}

func TestACallAtAMovedCloudletHasItsSiteBeforeAnyHubIsHeard(t *testing.T) {
	r := start(t, plan{epoch: "10s"})
	heal := cut(r, far)
	r.move()()
	r.awaitReady(r.layout.Cloudlets[far])
	revive := killHub(r)
	r.sayHere("A man here is not breathing", 1)
	heal()
	revive()
	page := r.callsUntil("the call has come", func(p callsPage) bool { return len(p.Calls) > 0 })
	if at := page.Calls[0].Location; at == nil || math.Abs(at.Lat-newLat) > 0.001 {
		t.Errorf("it is at %+v", at)
	}
	r.settled()
}

// The rig's closing verify reads the second stay's epochs from a log that stands at the first site again.
func TestACloudletThatReturnsToASiteLeavesEachReportWhereItWasSaved(t *testing.T) {
	r := start(t, plan{})
	r.settled()
	for i, lat := range []float64{newLat, oldLat, newLat} {
		r.moveTo(lat, -90.6)()
		r.awaitReady(r.layout.Cloudlets[far])
		r.sayHere("No drinking water"+strings.Repeat("!", i), 4)
		r.settled()
	}
	if p := r.settled(); len(p.Events) != 2 || p.Events[0].Reporters != 8 || math.Abs(p.Events[0].Location.Lat-newLat) > 0.001 {
		t.Errorf("want 8 reporters at one site and 4 at the other: %v", p)
	}
}
