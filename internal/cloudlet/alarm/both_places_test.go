package alarm

import (
	"math/rand/v2"
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// However a plea's words are read, a row that is far from its sender's good pin shows that pin too.
func TestNoWordsMoveACallFromItsPinUnseen(t *testing.T) {
	site, town := geo.FromDegrees(29.3, -90), geo.FromDegrees(29.7, -90)
	pleas := []string{"My parents are trapped", "We are trapped", "My dad is not breathing", "People are trapped on a roof", "Send a boat, she is trapped"}
	wordings := []string{"% in Garza", "%, Garza", "Garza: %", "% at 12 Oak Street, Garza", "Send help to Garza. %", "%, we came from Garza", "% at Heron Market"}
	dice, moved := rand.New(rand.NewPCG(7, 8)), 0
	b := newBench(t)
	b.Rules().Sites = map[string]geo.Point{"p1": site}
	b.Rules().Places = []rules.Place{{Name: "Garza", At: town}, {Name: "Heron Market", At: town.Move(900, 0)}}
	b.restart()
	d, pins := newBoard(b), map[string]geo.Point{}
	for n := range 120 {
		r := report.Report{Reporter: string(rune('A'+n/26)) + string(rune('a'+n%26)), Danger: true, Here: dice.IntN(4) == 0}
		r.Text = strings.Replace(wordings[dice.IntN(len(wordings))], "%", pleas[dice.IntN(len(pleas))], 1)
		if pins[r.Reporter] = site; !r.Here {
			pins[r.Reporter] = site.Move(1000+dice.Int64N(8000), dice.Int64N(8000))
			lat, lon := pins[r.Reporter].Degrees()
			r.Location = &report.Location{Lat: lat, Lon: lon, AccuracyM: 15}
		}
		d.save(r)
	}
	for _, row := range d.settle() {
		shown := row.Location
		if row.SenderAt != nil {
			shown, moved = row.SenderAt, moved+1
		}
		if shown == nil || geo.FromDegrees(shown.Lat, shown.Lon).Distance(pins[row.Reporter]) > 100 {
			t.Errorf("%q is at %v, and its sender's position is not shown", row.Text, row.Location)
		}
	}
	if moved == 0 {
		t.Error("no call was placed by its words")
	}
}

func TestAHouseNumberWithAStrokeIsNearItsNeighbour(t *testing.T) {
	for _, house := range []string{"12/B Elm Street", "12-4 Elm Street", "12/3 Elm Street"} {
		_, scenes := newSceneBoard(t).plead(pleasFor[0]("12 Elm Street"), pleasFor[0](house))
		if len(scenes) != 2 || scenes[0].ID() == scenes[1].ID() || len(scenes[1].Nearby) == 0 {
			t.Errorf("%s has no scene of its own near that of 12 Elm Street", house)
		}
	}
}
