package alarm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// pleasFor are ways to plead for an address, in a text or in the form's box.
var pleasFor = []func(address string) report.Report{
	func(a string) report.Report { return report.Report{Text: "We are trapped at " + a} },
	func(a string) report.Report {
		return report.Report{Text: "trapped at " + strings.ToLower(a) + " please hurry"}
	},
	func(a string) report.Report {
		return report.Report{Text: "My father is trapped at " + a + ", call 504-555-0142"}
	},
	func(a string) report.Report {
		return report.Report{Text: "We are at " + a + " and the water is rising", Danger: true}
	},
	func(a string) report.Report { return report.Report{Text: "We are trapped in the attic", Place: a} },
}

// sceneBoard is a board that also groups its rows.
type sceneBoard struct{ *board }

func newSceneBoard(t *testing.T) sceneBoard {
	d, none := newBoard(newBench(t)), &rules.Rules{}
	d.hub.KeepScenes(func() (*rules.Rules, func(string) *geo.Point) { return none, func(string) *geo.Point { return nil } })
	return sceneBoard{d}
}

// plead has each report sent by a device of its own, and returns their rows and scenes. It closes them afterwards.
func (d sceneBoard) plead(sent ...report.Report) (rows []calls.Row, scenes []calls.FoundScene) {
	for i := range sent {
		sent[i].Reporter = fmt.Sprint("phone-", d.Log.Head(), "-", i)
	}
	d.save(sent...)
	d.settle()
	rows, _, _ = d.hub.Page(calls.Query{States: []call.State{call.Open}, Limit: math.MaxInt})
	rows = slices.DeleteFunc(rows, func(row calls.Row) bool { return row.Reporter == "" })
	slices.SortFunc(rows, func(a, b calls.Row) int { return strings.Compare(a.Reporter, b.Reporter) })
	for _, row := range rows {
		scenes = append(scenes, must(d.hub.Scene(row.ID)))
	}
	for _, row := range rows {
		must(0, d.hub.Decide(d.Context(), call.Decision{ID: row.ID, State: call.Closed, By: "ops"}, time.Now()))
	}
	return rows, scenes
}

// The additions are drawn, so that no list of them could pass.
func TestWhateverIsTypedInAnAddressKeepsItApartAndStaysInItsName(t *testing.T) {
	d, dice := newSceneBoard(t), rand.New(rand.NewPCG(1, 2))
	pick := func(from ...string) string { return from[dice.IntN(len(from))] }
	for range 60 {
		number, street := fmt.Sprint(12+dice.IntN(900)), pick("Willow Lane", "Crane Road", "Walnut Street", "Poplar Avenue")
		coined := pick("Sp", "Gr", "Kl", "Tr") + pick("a", "o", "u") + pick("rn", "x", "mble", "vo")
		added := pick(coined, coined, "1/2", "B", "bis", fmt.Sprint(1+dice.IntN(9)), "North", "Extension")
		other := number + " " + street + " " + added
		switch {
		case added == "B" || len(added) == 1:
			other = number + pick("-", "/") + added + " " + street
		case added == "1/2" || added == "North":
			other = number + " " + added + " " + street
		}
		sent := []report.Report{pleasFor[dice.IntN(len(pleasFor))](number + " " + street), pleasFor[dice.IntN(len(pleasFor))](other)}
		rows, scenes := d.plead(sent...)
		if len(rows) != 2 || scenes[0].ID() == scenes[1].ID() {
			t.Errorf("%q %q and %q %q are one scene", sent[0].Text, sent[0].Place, sent[1].Text, sent[1].Place)
			continue
		}
		// The reader finds no house in "12/B" or "12-4", so nothing is known to be nearby.
		isHouse := !strings.Contains(other, number+"/") && scenes[1].Anchor().House != 0
		if !strings.EqualFold(rows[1].Name, other) || isHouse && len(scenes[1].Nearby) != 1 {
			t.Errorf("%q %q is at %q, with %d scenes nearby", sent[1].Text, sent[1].Place, rows[1].Name, len(scenes[1].Nearby))
		}
	}
}

func TestWhichAddressesShareAScene(t *testing.T) {
	d := newSceneBoard(t)
	for _, c := range []struct {
		one, other string
		isSame     bool
	}{
		{"12 Elm Street", "12 elm st apt 4", true}, {"12 Elm Street", "12 Elm St. #4B", true}, {"12 Elm Street", "12 Elm Street 3 people", true},
		{"12 Elm Street", "12 Elm Street 504-555-0142", true}, {"12 Elm Street", "12 Elm Street 70041", true}, {"12 Elm Street", "12 Elm Street We cannot get out", true},
		{"12 Elm Street", "12 Elm Street water is rising", true}, {"410 N Poplar St", "410 North Poplar Street", true}, {"24A Laurel Street", "24-A Laurel Street", true},
		{"19 1/2 Willow Lane", "19 1/2 willow ln", true}, {"413 Crane Road Spur", "413 Crane Rd spur", true}, {"calle Magnolia 120", "el 120 de la calle Magnolia", true},
		{"24-A Laurel Street", "24-B Laurel Street", false}, {"24 Laurel Street", "24A Laurel Street", false}, {"19 Willow Lane", "19½ Willow Lane", false},
		{"44 Spruce Street 70041", "44 Spruce Street, 70083", false}, {"12 rue Voltaire", "12 bis rue Voltaire", false}, {"5/1 Điện Biên Phủ", "300/9 Điện Biên Phủ", false},
		{"413 Crane Road", "413 Crane Road Cut Off", false}, {"calle Magnolia 120", "calle Magnolia 120 bis", false}, {"calle 5 #12-34", "calle 5 #12-43", false},
		{"12 Elm Street", "12 Elm St. Ext.", false}, {"12 Elm Street", "behind 12 Elm Street", false},
	} {
		for _, plea := range []func(string) report.Report{pleasFor[0], pleasFor[len(pleasFor)-1]} {
			if rows, scenes := d.plead(plea(c.one), plea(c.other)); len(rows) != 2 || c.isSame != (scenes[0].ID() == scenes[1].ID()) {
				t.Errorf("%q and %q, with the box %q: the rows are %s", c.one, c.other, plea(c.other).Place, summary(rows))
			}
		}
	}
}

func TestOneDevicesCallsForLikeAddressesHaveTwoRows(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(texts("We are trapped at 413 Crane Road"), texts("My father is trapped at 413 Crane Road Spur"))
	failIf(t, len(rows) != 2 || rows[1].Name != "413 Crane Road Spur", rows)
}

func TestACallerWhoAddsWhereInTheHouseKeepsHerRow(t *testing.T) {
	for _, where := range []string{"upstairs", "downstairs", "attic", "kitchen"} {
		rows := newBoard(newBench(t)).saveEach(texts("We are trapped at 12 Oak Street"), texts("Still trapped at 12 Oak Street "+where))
		failIf(t, len(rows) != 1, rows)
	}
}
