package feature

import (
	"math/rand/v2"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/position"
	"crest/internal/model/report"
)

func TestDoubtIsThatOfAFullReading(t *testing.T) {
	r, dice := gulfRules(), rand.New(rand.NewPCG(3, 4))
	e, doubts := NewExtractor(r), map[position.Doubt]int{}
	for _, rep := range babble(r, 5000) {
		switch dice.IntN(8) {
		case 0:
			rep.Text += " at 48.85661, 2.35222"
		case 1:
			rep.Tags = append(rep.Tags, "48.85661,2.35222")
		case 2:
			rep.Place = "48.85661, 2.35222"
		case 3:
			pinned(rep, shelter.Move(dice.Int64N(400_000), 0), 10)
		case 5:
			rep.Text = "my mother is trapped at Fenguljom School"
			pinned(rep, shelter.Move(dice.Int64N(400_000), 0), 10)
		case 4:
			lat, lon := shelter.Degrees()
			rep.Location = &report.Location{Lat: lon, Lon: lat}
		}
		for _, site := range []*geo.Point{&shelter, nil} {
			want := e.Placing(rep, Where{Site: site}).Doubt
			if doubts[want]++; e.Doubt(rep, Where{Site: site}) != want {
				t.Fatalf("%+v at %v should have doubt %d", rep, site, want)
			}
		}
	}
	if len(doubts) < 3 {
		t.Errorf("the reports had only the doubts %v", doubts)
	}
}
