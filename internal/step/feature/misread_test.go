package feature

import (
	"slices"
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

var market, school, town = shelter.Move(6000, 0), shelter.Move(-6000, 9000), shelter.Move(0, -8000)

func townRules() *rules.Rules {
	r := rules.Default()
	r.Places = []rules.Place{
		{Name: "Heron Market", At: market}, {Name: "Egret School", At: school},
		{Name: "Belle Rive", At: town}, {Name: "Lakeside", At: shelter.Move(15_000, 0)},
	}
	return r
}

func TestNamingOrListingATownSilencesNoCall(t *testing.T) {
	bare, listing := NewExtractor(rules.Default()), NewExtractor(townRules())
	for _, plea := range []string{
		"Trapped at 12 Elm St%s, please help", "Trapped at 40 Lafitte St%s", "trapped at 12 elm st%s", "Atrapados en calle Olmo 12%s", "Stuck on the roof at 5 Pine Rd%s",
		"Need rescue at Tern Market%s", "Man not breathing, 9 Oak Ave%s", "Kids trapped%s",
	} {
		for _, where := range []string{"", ", Belle Rive", " belle rive", ". Lakeside", " in Belle Rive", ", Belle Rive, Lakeside", ", Port Sulphur"} {
			text := strings.Replace(plea, "%s", where, 1)
			if without, with := bare.Extract(say(text), &shelter).Danger, listing.Extract(say(text), &shelter).Danger; !without || !with {
				t.Errorf("%q is a call: %t, and with the gazetteer: %t", text, without, with)
			}
		}
	}
}

func TestAllOfAReportIsRead(t *testing.T) {
	e := NewExtractor(townRules())
	const plea = "My son is not breathing. We are at Egret School"
	for _, calm := range []string{"We had coffee on the porch and talked about the garden. ", "The power is back and the road is open. ", "El puente está bien, gracias. "} {
		for _, size := range []int{5000, report.MaxTextBytes - len(plea)} {
			if f := e.Extract(&report.Report{Text: strings.Repeat(calm, size/len(calm)) + plea}, &shelter); !f.Danger || f.Place != school {
				t.Errorf("after %d bytes of %q: %+v", size, calm, f)
			}
		}
	}
	tags := append(slices.Repeat([]string{"x"}, report.MaxTags-1), "fire")
	if f := e.Extract(&report.Report{Tags: tags}, nil); f.Kind == 0 {
		t.Errorf("the last tag is not read: %+v", f)
	}
}

func TestAReportIsWhereItsTroubleIs(t *testing.T) {
	e := NewExtractor(townRules())
	for text, want := range map[string]geo.Point{
		"Heron Market is ok. Fire at Egret School, children trapped.":             school,
		"Not at Heron Market. The fire is at Egret School, children trapped.":     school,
		"We left Heron Market. There is a fire at Egret School, children trapped": school,
		"I am at Heron Market. Fire at Egret School":                              school,
		"Fire at Egret School. Heron Market is ok":                                school,
		"Heron Market is ok but Egret School is on fire":                          school,
		"Lakeside is fine. Flooding in Belle Rive":                                town,
		"Heron Market is fine. Flooding in Belle Rive":                            town,
		"Heron Market is ok. Fire at Tern Church":                                 {},
		"Fire at Tern Church, next to Heron Market":                               market,
		"Heron Market. Flooding in Lakeside":                                      market,
		"Fire! Heron Market, no injuries":                                         market,
		"Fire, kids inside. No way out of Egret School":                           school,
	} {
		if f := e.Extract(say(text), &shelter); f.Place != want {
			t.Errorf("%q is at %v, want %v", text, f.Place, want)
		}
	}
}

func TestTheFormsLandmarkIsNeverDropped(t *testing.T) {
	e, mill := NewExtractor(townRules()), town.Move(300, 200)
	for _, box := range []string{"Room 204", "apartment 3B", "dock 4", "Oak Street", "past the big oak tree", "Tern Church", "12 Elm St", "Belle Rive", "12 Elm St, Belle Rive"} {
		for _, pin := range []*report.Location{nil, pinAt(shelter, 10), pinAt(mill.Move(900, 0), 2000)} {
			rep := &report.Report{Text: "We are trapped", Place: box, Location: pin, Landmark: landmarkAt("Mill Bridge", mill)}
			if f := e.Extract(rep, &shelter); f.Place != mill {
				t.Errorf("%q with the pin %v is at %v", box, pin, f.Place)
			}
		}
	}
}

func TestALandmarkThatIsAHouseCrossesALink(t *testing.T) {
	rep := &report.Report{Text: "We are trapped", Landmark: landmarkAt("12 Elm Street", town)}
	checkRoundTrip(t, NewExtractor(townRules()), NewExtractor(townRules()), rep, &shelter)
}

func TestTheMiddleOfAMapYieldsToAPin(t *testing.T) {
	e, own, middle := NewExtractor(townRules()), shelter.Move(3000, 3000), geo.FromDegrees(29.4012, -89.7812)
	const link = " https://www.google.com/maps/@29.4012,-89.7812,"
	for name, c := range map[string]struct {
		report report.Report
		want   geo.Point
	}{
		"a pin":            {report.Report{Text: "trapped" + link + "17z", Location: pinAt(own, 50)}, own},
		"a listed place":   {report.Report{Text: "trapped at Egret School" + link + "12z"}, school},
		"a position after": {report.Report{Text: "trapped" + link + "17z we are at 29.45123, -89.60456"}, geo.FromDegrees(29.45123, -89.60456)},
		"nothing else":     {report.Report{Text: "trapped" + link + "17z"}, middle},
		"a whole region":   {report.Report{Text: "trapped" + link + "8z"}, geo.Point{}},
	} {
		if f := e.Extract(&c.report, &shelter); f.Place != c.want {
			t.Errorf("%s: at %v, want %v", name, f.Place, c.want)
		}
	}
}

func TestHousesDifferByCompassAndByNumberOnARoute(t *testing.T) {
	e := NewExtractor(rules.Default())
	houses := [][]string{
		{"Av. Juárez 120 Oriente", "Av. Juárez Oriente 120", "avenida juarez 120 oriente", "Av. Juárez #120 Ote., depto 3"},
		{"Av. Juárez 120 Poniente", "Av. Juárez Poniente 120", "Av. Juárez 120 Pte."},
		{"calle Magnolia 120 Norte", "120 N Magnolia St", "calle Magnolia No. 120 norte"},
		{"calle Magnolia 120 Sur"},
		{"120 LA-23", "120 LA 23", "120 la-23", "120 Hwy 23"},
		{"980 LA-23"}, {"4500 FM 1960"}, {"120 US-90"},
	}
	seen := map[string]string{}
	for _, ways := range houses {
		for _, way := range ways {
			rep := say("Fire at " + way)
			p := addressIn(e, rep.Text)
			if p == nil {
				t.Errorf("%q is no address", way)
				continue
			}
			if first, known := seen[p.Names[0]]; known && first != ways[0] || !known && way != ways[0] {
				t.Errorf("%q is %q, like %q", way, p.Names[0], first)
			}
			seen[p.Names[0]] = ways[0]
			checkRoundTrip(t, e, e, rep, nil)
		}
	}
	for _, text := range []string{"2 I-10 lanes are closed", "crash on LA-23", "3 US 90 bridges are out", "at 10 AM 3 people were hurt", "en 120 la 3 se cayó"} {
		if p := addressIn(e, text); p != nil {
			t.Errorf("%q gives %+v", text, p)
		}
	}
}

func TestARoomOrASortOfBuildingIsNoName(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, rep := range []report.Report{
		{Place: "Attic"}, {Place: "Apt 3"}, {Place: "Room 204"}, {Place: "apartment 3B"}, {Place: "Mom's house"}, {Place: "Second Floor"}, {Place: "///index.home.raft"},
		{Place: "Azotea"}, {Text: "Apartment building collapsed. "}, {Text: "Office building on fire. "},
	} {
		rep.Text += "We are trapped, water rising"
		if f := e.Extract(&rep, &shelter); len(f.Phrases) > 0 || e.Placing(&rep, Where{Site: &shelter}).Placed {
			t.Errorf("%+v names a place: %+v", rep, f.Phrases)
		}
	}
	for _, box := range []string{"Porch Street", "Tern Apartments", "Pier 4", "Attic Cafe", "Harbor Building"} {
		if !e.Placing(&report.Report{Text: "fire", Place: box}, Where{Site: &shelter}).Placed {
			t.Errorf("%q is no place", box)
		}
	}
}

func TestATroubleIsNoDenialForItsPlacesNameOrItsHearsay(t *testing.T) {
	cases := map[string]string{
		"Heard the Water Treatment Plant exploded": "happening explosion",
		"Heard the school exploded":                "happening explosion",
		"fire at safe harbor school":               "happening fire",
		"FIRE AT CLEAR LAKE SCHOOL":                "happening fire",
		"The water hasn't gone down":               "happening flood",
		"Ya llegó el agua hasta el cuello":         "happening flood",
		"it is 45 Elm Avenue":                      "-disputing -road",
		"The address is 45 Elm Avenue":             "-disputing -road",
	}
	for _, name := range []string{"Good Hope", "Clear Creek", "Safe Harbor", "Open Arms", "Fine Arts", "Standing Rock", "True Vine"} {
		cases["Fire at "+name+" School"] = "happening fire"
	}
	checkReadings(t, rules.Default(), cases)
}

func TestAListedPlaceBeyondEveryCloudletPlacesNothing(t *testing.T) {
	r := townRules()
	r.Places[0].At, r.Places[1].At = geo.Point{}, geo.Point{Lat: school.Lat, Lon: -school.Lon}
	e := NewExtractor(r)
	for text, want := range map[string]geo.Point{"Fire at Heron Market": {}, "Fire at Egret School": {}, "Fire at Egret School, Belle Rive": town} {
		if f := e.Extract(say(text), &shelter); f.Place != want || (f.Source == Nowhere) != (want == geo.Point{}) || !f.Phrases[0].Listed {
			t.Errorf("%q gives %+v", text, f)
		}
	}
}
