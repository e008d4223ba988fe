package feature

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestAFrenchHouseKeepsItsNumberOnEverySortOfStreet(t *testing.T) {
	e := NewExtractor(rules.Default())
	rapid.Check(t, func(t *rapid.T) {
		sort := rapid.SampledFrom(strings.Fields("rue avenue Avenue av. boulevard bd place route chemin impasse allée quai cours square")).Draw(t, "sort")
		name := rapid.SampledFrom([]string{"Foch", "Victor Hugo", "de Lyon", "des Lilas", "de la République", "du Moulin", "Jean Jaurès", "d'Italie"}).Draw(t, "name")
		number, after := rapid.IntRange(1, 400).Draw(t, "number"), rapid.SampledFrom([]string{" ", " ", " bis "}).Draw(t, "after")
		frame := rapid.SampledFrom([]string{"Il y a un incendie au %s", "Notre immeuble brûle, %s", "%s, nous sommes coincés", "Fire at %s", ""}).Draw(t, "frame")
		house := func(number int) *Phrase {
			address := fmt.Sprint(number, after, sort, " ", name)
			rep := &report.Report{Text: "Incendie", Place: address}
			if frame != "" {
				rep = say(fmt.Sprintf(frame, address))
			}
			f := e.Extract(rep, nil)
			if len(f.Phrases) == 0 || !f.Phrases[0].Address || !strings.HasPrefix(f.Phrases[0].Names[0], fmt.Sprint(houseMark, number, " ")) {
				t.Fatalf("%q %q names no house %d: %v", rep.Text, rep.Place, number, f.Phrases)
			}
			return f.Phrases[0]
		}
		if one, other := house(number), house(number+2); !one.OtherHouse(other.Names[0]) {
			t.Fatalf("%q and %q are one house", one.Text, other.Text)
		}
	})
}

func TestAFrenchHouseIsOneHoweverItIsWritten(t *testing.T) {
	e := NewExtractor(rules.Default())
	want := e.Extract(say("Fire at 48 Foch Avenue"), nil).Phrases[0].Names[0]
	for _, text := range []string{"Incendie au 48 avenue Foch", "Il y a le feu, 48, avenue Foch", "il y a un incendie au 48 avenue foch", "INCENDIE AU 48 AVENUE FOCH"} {
		if f := e.Extract(say(text), nil); len(f.Phrases) == 0 || f.Phrases[0].Names[0] != want {
			t.Errorf("%q names %v", text, f.Phrases)
		}
	}
}

func TestACountBeforeASortOfStreetIsNoHouse(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, text := range []string{"we need 1 place to sleep", "only 1 route out and it is flooded", "40 square miles are under water", "il reste 1 place pour dormir", "2 cours sont inondées"} {
		for _, p := range e.Extract(say(text), nil).Phrases {
			if p.Address {
				t.Errorf("%q names the house %q", text, p.Text)
			}
		}
	}
}

func TestHereInThePlaceBoxIsTheSiteInEveryLanguage(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, box := range []string{"Here", "aquí", "Ici", "ici même", "Juste ici", "Ici, à ce poste", "Isit la", "isit", "Isit la menm", "Ở đây", "o day", "Tại đây", "đây", "Ngay đây", "chỗ này"} {
		if f := e.Extract(&report.Report{Text: "Gas leak", Place: box}, &shelter); !f.Meant || f.Place != shelter || len(f.Phrases) > 0 {
			t.Errorf("%q gives %+v", box, f)
		}
	}
	for _, box := range []string{"Day", "Loin d'ici", "Pont Neuf"} {
		if f := e.Extract(&report.Report{Text: "Gas leak", Place: box}, &shelter); f.Meant {
			t.Errorf("%q is taken for the site", box)
		}
	}
}

func TestHereInATextIsTheSiteInEveryLanguage(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, text := range []string{
		"There is a gas leak here", "Fuite de gaz ici", "Ici ça sent le gaz", "Il y a le feu ici", "Ici il y a une fuite de gaz", "Il y a le feu dans ce refuge",
		"Gen dife isit la", "Isit la gen dife", "Gen dife nan abri sa a", "Ở đây có cháy", "Tại đây bị rò rỉ khí gas", "Ở đây đang bị ngập", "Có cháy ở chỗ này",
	} {
		if f := e.Extract(pinned(say(text), shelter, 20), &shelter); !f.Meant {
			_, english := e.Gloss(text)
			t.Errorf("%q, read as %q, is not put at the site", text, english)
		}
	}
}
