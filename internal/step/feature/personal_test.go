package feature

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// Each of these is a listed town, 25 to 125 km from the shelter, and what many people are called.
var namesakeTowns = []string{"Clinton", "Jackson", "Franklin", "Eunice", "Baldwin", "Gonzales"}

func namesakeReader() (*Extractor, map[string]geo.Point) {
	r, towns := rules.Default(), map[string]geo.Point{}
	for i, name := range namesakeTowns {
		towns[name] = shelter.Move(int64(25_000+20_000*i), 0)
		r.Places = append(r.Places, rules.Place{Name: name, At: towns[name]})
	}
	return NewExtractor(r), towns
}

//nolint:misspell // Spanish
var (
	waysToCall = []string{
		"Mr. ~", "Mrs. ~", "Ms. ~", "Mr ~", "Miss ~", "Dr. ~", "Pastor ~", "Mrs. Odile ~", "Mr. and Mrs. ~", "Mr. J. ~", "old Mr. ~", "my son ~", "my son, ~,",
		"my neighbor ~", "our little boy ~", "my cousin ~ Prejean", "the ~ family", "a man named ~", "~ Prejean", "Odile ~", "~", "my wife and ~",
	}
	pleasFor = []string{
		"~ is trapped in the attic", "Send a boat for ~, stuck on the roof", "~ is having a stroke", "Please get to ~, bleeding badly", "~ cannot breathe",
		"My mother is with ~ and they are trapped on the roof", "Help, ~ is unconscious", "~ is missing",
	}
	spanishWays  = []string{"la Sra. ~", "el Sr. ~", "la señora ~", "don ~", "doña ~", "mi hijo ~", "mi vecina ~", "la familia ~"}
	spanishPleas = []string{"~ está atrapada en el techo", "Manden ayuda para ~, no puede respirar", "Ayuda, ~ se está ahogando", "~ está desaparecido"}
)

func drawPlea(t *rapid.T, name string) string {
	ways, pleas := waysToCall, pleasFor
	if rapid.IntRange(0, 3).Draw(t, "language") == 0 {
		ways, pleas = spanishWays, spanishPleas
	}
	who := strings.Replace(rapid.SampledFrom(ways).Draw(t, "way"), "~", name, 1)
	text := strings.ReplaceAll(strings.Replace(rapid.SampledFrom(pleas).Draw(t, "plea"), "~", who, 1), ",,", ",")
	text = strings.ToUpper(text[:1]) + text[1:]
	return rapid.SampledFrom([]string{text, text, strings.ToLower(text), strings.ToUpper(text)}).Draw(t, "case")
}

func TestAPersonsNameNeverPlacesAPlea(t *testing.T) {
	e, _ := namesakeReader()
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			rep, pin := say(drawPlea(t, rapid.SampledFrom(namesakeTowns).Draw(t, "name"))), shelter.Move(-900, 1500)
			if f := e.Extract(rep, &shelter); f.Source != Nowhere {
				t.Fatalf("%q, with no pin, is put %d m from its cloudlet", rep.Text, f.Place.Distance(shelter))
			}
			if f := e.Extract(pinned(rep, pin, 15), &shelter); f.Place != pin || f.PrecisionM != 15 {
				t.Fatalf("%q is put within %d m of a point %d m from its pin", rep.Text, f.PrecisionM, f.Place.Distance(pin))
			}
		}
	})
}

func TestATitleIsNoName(t *testing.T) {
	e, _ := namesakeReader()
	rapid.Check(t, func(t *rapid.T) {
		text := drawPlea(t, rapid.SampledFrom([]string{"Guidry", "Okafor", "Clinton"}).Draw(t, "name"))
		for _, p := range e.Extract(say(text), &shelter).Phrases {
			if slices.ContainsFunc(strings.Fields(strings.ToLower(p.Text)), func(word string) bool { return slices.Contains(titles, word) }) {
				t.Fatalf("%q names %q", text, p.Text)
			}
		}
	})
}

func TestAPleaForSomebodyByNameStaysAtItsShelter(t *testing.T) {
	e, _ := namesakeReader()
	for _, text := range []string{
		"The Clinton girl is not breathing", "The Clinton kids are trapped on the roof", "Clinton's mother is having a heart attack",
		"Trapped in car Clinton is bleeding badly", "Water is in poor Clinton's room and he is trapped", "My son, Clinton, 5 years old, is not breathing",
	} {
		if f := e.Extract(pinned(say(text), shelter, 15), &shelter); f.Place != shelter {
			t.Errorf("%q is put %d m from its pin", text, f.Place.Distance(shelter))
		}
	}
}

//nolint:misspell // Spanish
func TestWhatMayBeATownOrAPersonPutsAPleaNeitherThereNorAtTheShelter(t *testing.T) {
	e, _ := namesakeReader()
	for _, text := range []string{
		"Need rescue for my mother, Eunice, 412 Oak Street", "Send a boat to Eunice, she is trapped on the roof", "Send help to Eunice, my mother, who is trapped",
		"Send help to Eunice, she is my mother and is trapped", "Ayuden a Eunice, mi madre está atrapada", "The Eunice man is trapped on his roof",
	} {
		if f := e.Extract(pinned(say(text), shelter, 15), &shelter); f.Source != Nowhere {
			t.Errorf("%q is put %d m from the shelter", text, f.Place.Distance(shelter))
		}
	}
}

func TestATownStillPlacesAPlea(t *testing.T) {
	e, towns := namesakeReader()
	for text, beatsAPin := range map[string]bool{
		"Mr. Clinton is trapped in Eunice":                             true,
		"My son in Eunice is trapped on his roof":                      true,
		"My aunt is trapped near Eunice":                               true,
		"My mother is trapped, Eunice":                                 true,
		"My mother is trapped at 12 Oak St Eunice":                     true,
		"Eunice is flooded and my dad is on the roof":                  true,
		"Mi tía de Eunice está atrapada en el techo":                   false,
		"Send boats to Eunice, people are on the roofs":                false,
		"My dad is trapped in downtown Eunice":                         false,
		"My dad is trapped in his Eunice home":                         false,
		"My dad is trapped on the roof, Eunice LA":                     false,
		"Eunice resident trapped in an attic":                          false,
		"Eunice families are trapped":                                  false,
		"Please send a boat to Eunice, my dad is trapped in his attic": true,
		"My parents are trapped, send a boat to Eunice":                true,
		"Manden un bote a Eunice, mi madre está atrapada":              true,
		"Please go to Eunice my grandma is trapped on her roof":        false,
		"Send a boat to East Eunice for my dad, who is trapped":        false,
		"My father lives in East Eunice and is trapped in his attic":   false,
		"Elderly man in downtown Eunice is trapped":                    false,
		"My dad is trapped at the Eunice Family Dollar":                false,
		"Tree down on Oak Dr. Eunice has no power":                     false,
	} {
		if f := e.Extract(say(text), &shelter); f.Place != towns["Eunice"] {
			t.Errorf("%q is not put in Eunice", text)
		}
		if f := e.Extract(pinned(say(text), shelter, 15), &shelter); f.Place != towns["Eunice"] {
			t.Errorf("%q stays at its sender's shelter", text)
		}
		if f := e.Extract(pinned(say(text), shelter.Move(-900, 1500), 15), &shelter); beatsAPin && f.Place != towns["Eunice"] {
			t.Errorf("%q stays at its sender's pin", text)
		}
	}
}
