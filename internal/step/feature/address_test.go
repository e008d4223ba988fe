package feature

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/rules"
)

func addressIn(e *Extractor, text string) *Phrase {
	for _, p := range e.Extract(say(text), nil).Phrases {
		if p.Address {
			return p
		}
	}
	return nil
}

// Each line is one place, and the first way to write it has all its parts.
var addresses = [][]string{
	{
		"Family trapped at 120 N Magnolia St", "trapped at 120 North Magnolia Street", "people trapped 120 n. magnolia st. apt 2", "120 N. MAGNOLIA ST #4B NEED BOAT",
		"help 120 Magnolia St N", "fire at 120 Magnolia", "120 magnolia street, 3 people on the roof", "we are at 120 magnolia please hurry", "120 N Magnolia, unit C",
		"atrapados en calle Magnolia 120", "calle Magnolia Norte #120, depto 3", "en el 120 de la calle Magnolia", "Calle Magnolia No. 120", "calle magnolia num 120 se quema",
		"120 Magnolia Stret", "fire|120 Magnolia St", "en Magnolia #120",
	},
	{"120 S Magnolia St", "120 South Magnolia Street is on fire"},
	{"120 N Magnolia Ave", "at 120 north magnolia avenue"},
	{"4875 Magnolia Street", "trapped 4875 magnolia st."},
	{"120B Magnolia Street"},
	{"120 5th Ave", "fire at 120 Fifth Avenue", "Avenida 5 #120", "avenida quinta 120"},
	{"at 5 120th Ave"},
	{"88 Willow Way", "fire at 88 willow way", "88 willow way"},
	{"530 Old Shell Rd", "chest pain 530 old shell road"},
	{"1500 St. Charles Ave", "1500 Saint Charles Avenue", "at 1500 st charles"},
	{"9 West Street", "at 9 west st"},
	{"4500 Highway 23", "at 4500 hwy 23"},
	{"Av. 5 de Mayo 45", "avenida 5 de mayo #45", "Avenida 5 de Mayo número 45"},
	{"Carrera 7 # 12-34", "cra 7 no 12-34", "Cra. 7 #12-34"},
	{"Carrera 7 #12-80"},
	{"calle de la Cruz 8", "Calle La Cruz #8"},
	{
		"Gas leak at Oak St and 5th Ave", "5th & Oak", "corner of fifth and oak", "Oak/5th gas leak", "5th Ave at Oak St", "gas leak oak st & 5th", "OAK AND 5TH",
		"fuga en calle Roble con avenida 5", "calle Roble esquina con la Quinta", "the intersection of N Oak Street and 5th Avenue", "at Oak St. and 5th Ave.", "Oak St @ 5th",
	},
	{"Oak St and 41st Ave"},
	{"sinkhole at Cypress and Lamar", "hoyo en Lamar y Cypress", "Cypress & Lamar", "Lamar St and Cypress Ave", "Cypress and Lamar streets"},
	{"77 W. 3rd St.", "at 77 west third street", "77 W 3 St"},
	{"12 O'Connor Ct", "at 12 oconnor court"},
	{"at 9 rue capois", "rue Capois no 9", "#9, rue Capois"},
	{"C/ Olmo 14", "calle Olmo, 14", "calle Olmo nº 14"},
	{"8814 County Road 12", "8814 county rd 12"},
	{"8814 County Road 15"},
	{"10205 S LA SALLE ST", "at 10205 la salle st"},
	{"815 E Street", "at 815 e street"},
	{"1320 W 25th St", "at 1320 W 25TH"},
	{"2207 Harbor View Dr", "2207 Harborview Dr"},
	{"at 6 Mill Lane", "at 6 mill ln", "at 6-A Mill Lane"},
	{"corner Rizal St and Mabini St", "Rizal cor. Mabini"},
	{"400 E Pass Rd", "400 east pass road"},
	{"Insurgentes esq. Reforma", "esquina de Reforma e Insurgentes"},
	{"5th St and 7th Ave", "7th Avenue & Fifth Street", "at 5th and 7th"},
	{"7th St and 5th Ave"},
	{"4410 Live Oak St", "trapped at 4410 live oak street", "4410 LIVE OAK ST"},
	{"4410 Oak St"},
	{"4410 US Highway 12", "at 4410 U.S. Hwy 12", "at 4410 us highway 12", "4410 Highway 12"},
	{"4410 NE Main St", "4410 N.E. Main St", "at 4410 n.e. main st", "4410 Main St N.E.", "4410 North East Main Street", "4410 Main St"},
	{"4410 N.W. Main St"},
	{"4410 N E St", "4410 North E Street"},
}

func TestAnAddressIsComparedByItsParts(t *testing.T) {
	e := NewExtractor(gulfRules())
	var full []*Phrase
	for _, ways := range addresses {
		first := addressIn(e, ways[0])
		for _, text := range ways {
			if p := addressIn(e, text); p == nil || first == nil || !slices.Contains(first.Names, p.Names[0]) {
				t.Errorf("%q gives %+v, and %q gives %+v", text, p, ways[0], first)
			} else if p.OtherHouse(first.Names[0]) {
				t.Errorf("%q is another house than %q", text, ways[0])
			} else if n := len(e.Extract(say(text), nil).Phrases); n > 1 {
				t.Errorf("%q leaves %d phrases", text, n)
			}
		}
		for _, other := range full {
			if first != nil && other != nil && (first.Names[0][0] == '#' && other.Names[0][0] == '#' && !first.OtherHouse(other.Names[0]) ||
				slices.Contains(other.Names, first.Names[0]) || slices.Contains(first.Names, other.Names[0])) {
				t.Errorf("%+v is taken for %+v", first, other)
			}
		}
		full = append(full, first)
	}
}

func TestCountsAndListsAreNoAddress(t *testing.T) {
	e := NewExtractor(gulfRules())
	for _, text := range []string{
		"3 people on Oak Street", "12 injured Elm St", "4 ft Main St", "need 20 gallons main st", "2 flooded streets", "a 4 lane road is closed", "2 way street",
		"at 5 pm Main St flooded", "500 Haitians need food", "water at 3 feet", "call 504 555 0100 Oak St", "Route 9 Pelican Bridge", "I-10 West Street exit",
		"200 block Laurel St", "3 of the Elm St houses", "calle Olmo 3 personas atrapadas", "calle Olmo, 2 heridos", "food and water", "agua y comida",
		"Tom and Maria are missing", "flooding in Marisol and Hope", "Pelican Bridge and Cypress School", "the road and bridge are out", "1st and 2nd floor flooded",
		"Oak Street and we need help", "between 5 and 7", "food & water", "at 10 tonight", "en 2 horas", "w/ baby", "rain at 458 mm", "USAID/OFDA sent tents", "Red Cross and Red Crescent", "on March 24th and 25th",
		"sent milk, 960 tons", "lost 253 segments of road", "at 200 homes are flooded on Oak St", "125 people, please help",
	} {
		if p := addressIn(e, text); p != nil {
			t.Errorf("%q gives %+v", text, p)
		}
	}
}

func TestAListedStreetPlacesItsHouses(t *testing.T) {
	r := gulfRules()
	if f := NewExtractor(r).Extract(say("fire at 12 Oak St"), &shelter); f.Place != r.Places[8].At || len(f.Phrases) != 1 || f.Phrases[0].Text != "12 Oak St" {
		t.Errorf("got %+v", f)
	}
}

func TestAListedAddressIsFoundHoweverItIsWritten(t *testing.T) {
	r := rules.Default()
	r.Places = []rules.Place{{Name: "120 North Magnolia Street", At: pelicanBridge}, {Name: "Oak St & 5th Ave", At: shelter}}
	e := NewExtractor(r)
	for text, want := range map[string]int{"fire at 120 N Magnolia St": 0, "fuego en calle Magnolia 120": 0, "corner of fifth and oak": 1, "120 S Magnolia St": -1} {
		if f := e.Extract(say(text), nil); f.Phrases[0].Listed != (want >= 0) || want >= 0 && (f.Place != r.Places[want].At || f.PrecisionM != compactM) {
			t.Errorf("%q gives %+v", text, f)
		}
	}
}

func TestAHouseGoesByItsStreetUnlessALifeIsInDanger(t *testing.T) {
	e := NewExtractor(gulfRules())
	for text, want := range map[string]bool{"power is out at 120 Magnolia St": true, "family trapped at 120 Magnolia St": false} {
		if p := addressIn(e, text); slices.Contains(p.Names, "magnolia street") != want {
			t.Errorf("%q gives %+v", text, p)
		}
	}
}

func TestAnyJumbleOfAddressWordsCrossesALink(t *testing.T) {
	words := strings.Fields("& / @ # , . - | at en and y de la the no N S St St. Ave calle C/ Oak oak Pass County Road Hwy 5 120 5th 12-34 1/2 A Jr apt esq. corner here ـ 南 trapped")
	random := rand.New(rand.NewPCG(1, 2))
	sender, receiver := NewExtractor(gulfRules()), NewExtractor(gulfRules())
	for range 20_000 {
		var text []string
		for range 1 + random.IntN(7) {
			text = append(text, words[random.IntN(len(words))])
		}
		rep := say(strings.Join(text, " "))
		if random.IntN(3) == 0 {
			rep.Text, rep.Place = text[0], strings.Join(text[1:], " ")
		}
		checkRoundTrip(t, sender, receiver, rep, &shelter)
	}
}
