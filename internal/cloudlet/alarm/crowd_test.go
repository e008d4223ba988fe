package alarm

import (
	"fmt"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/step/catalog"
)

// The household's call comes amid the crowd's, where folding would leave only a count of it.
func TestACrowdDoesNotSwallowTheHouseNextDoor(t *testing.T) {
	withContact := at("household", "people are trapped inside", 60)
	withContact.Contact = "555-0100"
	ticked := at("household", "people are trapped inside", 0)
	ticked.Danger = true
	for _, household := range []report.Report{
		at("household", "grandma stuck in the attic, the flood water is rising", 60),
		at("household", "my father is not breathing", 60),
		withContact, ticked,
		at("household", "we are trapped upstairs", 60),
		at("household", "my father is not breathing", 0),
		at("household", "I am trapped in the basement", 0),
		at("household", "people are trapped in apartment 4B", 0),
		at("household", "people are trapped inside, call 504 555 0101", 0),
	} {
		b := newBench(t, catalog.Event{ID: 7, Kind: "rescue", LogScore: 12, Shape: []catalog.Disc{{Centre: geo.FromDegrees(29.30007, -89.90003), RadiusM: 300}}})
		var reports []report.Report
		for n := range 70 {
			if reports = append(reports, at(fmt.Sprint("onlooker-", n), "people are trapped inside", float64(n%35))); n == 30 {
				reports = append(reports, household)
			}
		}
		b.save(reports...)
		var own []string
		for _, c := range b.drain() {
			if !c.Crowd {
				own = append(own, c.Text)
			}
		}
		if len(own) != 1 || own[0] != household.Text {
			t.Errorf("the calls apart from the crowd's are %q, want %q", own, household.Text)
		}
	}
}
