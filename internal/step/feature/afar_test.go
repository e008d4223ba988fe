package feature

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// Two towns 70 km apart, each with a cloudlet.
var (
	garza, belmar             = shelter.Move(1500, 0), shelter.Move(1500, 70_000)
	garzaChurch, belmarChurch = garza.Move(700, 0), belmar.Move(700, 0)
	garzaMarket, belmarSchool = garza.Move(0, 900), belmar.Move(0, 900)
	garzaSite, belmarSite     = shelter, belmar.Move(-1500, 0)
	twoTownFleet              = map[string]geo.Point{"g": garzaSite, "b": belmarSite}
)

func twoTownReader() *Extractor {
	r := rules.Default()
	r.Places = []rules.Place{
		{Name: "Garza", At: garza}, {Name: "Belmar", At: belmar}, {Name: "Heron Market", At: garzaMarket}, {Name: "Egret School", At: belmarSchool},
		{Name: "Zion Church", At: garzaChurch}, {Name: "Zion Church", At: belmarChurch}, {Name: "Walmart", At: garza.Move(-400, 0)}, {Name: "Route 23", At: garza.Move(0, -800)},
	}
	return NewExtractor(r)
}

func TestTheWordsOrAFarPin(t *testing.T) {
	type rep = report.Report
	e, pin := twoTownReader(), belmar.Move(2345, 1234)
	// The first place is for a sender at the pin's own cloudlet, and the second for an imported row.
	for _, c := range []struct {
		report          rep
		local, imported geo.Point
	}{
		{rep{Text: "Three people trapped in a house", Place: "Garza"}, garza, garza},
		{rep{Tags: []string{"TRAPPED"}, Place: "12 Oak Street, Garza"}, garza, garza},
		{rep{Text: "Flooding in Garza"}, garza, garza},
		{rep{Text: "Our street is flooded here in Garza"}, pin, pin},
		{rep{Text: "No hay agua potable aquí en Garza"}, pin, pin},
		{rep{Text: "We are in Garza and the neighbours are trapped"}, pin, pin},
		{rep{Text: "Garza: no drinking water"}, garza, garza},
		{rep{Text: "Hay gente atrapada en Garza"}, garza, garza},
		{rep{Text: "My parents are trapped at Heron Market"}, garzaMarket, garzaMarket},
		{rep{Text: "My wife is trapped at Heron Market"}, garzaMarket, garzaMarket},
		{rep{Text: "My nan is trapped at Heron Market, I can't reach her"}, garzaMarket, garzaMarket},
		{rep{Text: "I am in Belmar. My parents are trapped in Garza"}, garza, garza},
		{rep{Text: "Fire at Zion Church in Garza"}, garzaChurch, garzaChurch},
		{rep{Text: "We are trapped upstairs", Place: "Garza"}, pin, garza},
		{rep{Text: "People trapped at Heron Market"}, pin, garzaMarket},
		{rep{Text: "We are trapped at Heron Market"}, pin, pin},
		{rep{Text: "My mom and I are trapped at Heron Market"}, pin, pin},
		{rep{Text: "Fire at Walmart"}, pin, pin},
		{rep{Text: "PEOPLE TRAPPED IN GARZA SEND BOATS"}, garza, garza},
		{rep{Text: "Food needed", Place: "12 Oak St, Garza LA 70041"}, garza, garza},
		{rep{Text: "Food needed", Place: "Garza Moussignac"}, pin, pin},
		{rep{Text: "Food needed", Place: "Portail Garza"}, pin, pin},
		{rep{Text: "Crash", Place: "Route 23"}, pin, pin},
		{rep{Text: "A bus from Garza has crashed"}, pin, pin},
		{rep{Text: "Wildfire north of Garza"}, pin, pin},
		{rep{Text: "Car on fire on the way to Garza"}, pin, pin},
		{rep{Text: "Fire at Heron Market in Belmar"}, pin, pin},
	} {
		c.report.Location = pinAt(pin, 10)
		for relayed, want := range map[bool]geo.Point{false: c.local, true: c.imported} {
			c.report.Relayed = relayed
			if f := e.ExtractAt(&c.report, Where{&belmarSite, twoTownFleet}); f.Place != want {
				t.Errorf("%q, relayed %v, is %d m from where it should be", c.report.Typed(), relayed, f.Place.Distance(want))
			}
		}
	}
}

func TestARelativesPinNeverPlacesAPleaForAListedTown(t *testing.T) {
	e := twoTownReader()
	rapid.Check(t, func(t *rapid.T) {
		pin := garza.Move(rapid.Int64Range(-2e5, 2e5).Draw(t, "east"), rapid.Int64Range(25_000, 2e6).Draw(t, "north"))
		rep := report.Report{
			Text:     rapid.SampledFrom([]string{"My aunt is trapped", "Family stuck on the roof", "Six people trapped", "Old man unconscious"}).Draw(t, "plea"),
			Relayed:  rapid.Bool().Draw(t, "relayed"),
			Location: pinAt(pin, rapid.Float64Range(0, 500).Draw(t, "accuracy")),
		}
		if joint := rapid.SampledFrom([]string{"", " in ", ", ", ". "}).Draw(t, "joint"); joint == "" {
			rep.Place = "Garza"
		} else {
			rep.Text += joint + "Garza"
		}
		fleet := map[string]geo.Point{"g": garzaSite, "b": pin.Move(3000, 0)}
		site := fleet[rapid.SampledFrom([]string{"g", "b"}).Draw(t, "cloudlet")]
		if f := e.ExtractAt(&rep, Where{&site, fleet}); f.Source != Gazetteer || f.Place != garza || f.PrecisionM != unknownExtentM {
			t.Fatalf("%q gives %+v", rep.Typed(), f)
		}
	})
}

func TestAPinInALargeTownStands(t *testing.T) {
	e := twoTownReader()
	for text, metres := range map[string]int64{"Flooding in Garza": 15_000, "Flooding at 17103 Quail Road, Garza": 40_000} {
		pin := garza.Move(metres, 0)
		if f := e.Extract(pinned(say(text), pin, 10), &garzaSite); f.Place != pin {
			t.Errorf("%q, pinned %d m from the middle, is at %v", text, metres, f.Place)
		}
	}
}

func TestARelativesPinBesideAnUnlistedTownIsNotExact(t *testing.T) {
	e := twoTownReader()
	for text, exact := range map[string]bool{"My parents are trapped in Tamarack": false, "We are trapped in Tamarack": true, "My dad is trapped at 12 Elm St": true} {
		if f := e.Extract(pinned(say(text), belmar, 10), &belmarSite); f.Place != belmar || (f.PrecisionM < townM) != exact {
			t.Errorf("%q is within %d m of %v", text, f.PrecisionM, f.Place)
		}
	}
}

func TestTheTownSaysWhichNamesake(t *testing.T) {
	type rep = report.Report
	e := twoTownReader()
	for _, c := range []struct {
		report rep
		want   geo.Point
	}{
		{rep{Text: "Fire at Zion Church"}, belmarChurch},
		{rep{Text: "Fire at Zion Church in Garza"}, garzaChurch},
		{rep{Text: "Fire at Zion Church, Garza"}, garzaChurch},
		{rep{Text: "fire at zion church garza"}, garzaChurch},
		{rep{Text: "Garza: Zion Church is on fire"}, garzaChurch},
		{rep{Text: "Incendio en la iglesia Zion de Garza"}, garzaChurch},
		{rep{Text: "Fire at Zion Church near Garza"}, garzaChurch},
		{rep{Text: "Fire at Zion Church", Place: "Garza"}, garzaChurch},
		{rep{Text: "Fire", Place: "Zion Church, Garza"}, garzaChurch},
		{rep{Text: "We are in Garza, trapped at Zion Church"}, garzaChurch},
		{rep{Text: "Fire at Egret School in Garza"}, garza},
		{rep{Text: "Fire", Place: "Egret School, Garza"}, garza},
		{rep{Text: "Fire at Walmart in Belmar"}, belmar},
		{rep{Text: "I am in Garza. Fire at Egret School"}, belmarSchool},
		{rep{Text: "Egret School is on fire and there is smoke in Garza"}, belmarSchool},
	} {
		if f := e.ExtractAt(&c.report, Where{&belmarSite, twoTownFleet}); f.Place != c.want {
			t.Errorf("%q is %d m from where it should be", c.report.Typed(), f.Place.Distance(c.want))
		}
	}
}

func TestAFixKeepsItsErrorOnTheLink(t *testing.T) {
	e := twoTownReader()
	rapid.Check(t, func(t *rapid.T) {
		errorM := rapid.Int32Range(1, 10_000_000).Draw(t, "error")
		pin := garzaSite.Move(0, rapid.Int64Range(0, 1e6).Draw(t, "north"))
		text := rapid.SampledFrom([]string{"We are trapped", "we have no water here", "Fire in Tamarack"}).Draw(t, "text")
		f := e.Extract(pinned(say(text), pin, float64(errorM)), &garzaSite)
		var w wire.Writer
		e.Encode(&w, &f, &garzaSite)
		got := e.Decode(wire.NewReader(w), &garzaSite)
		if !reflect.DeepEqual(got.Distant, f.Distant) {
			t.Fatalf("%+v arrives as %+v", f.Distant, got.Distant)
		}
		if got.Distant != nil {
			got = got.AtDistantPin()
		}
		if errorM > unknownExtentM && got.PrecisionM < errorM {
			t.Fatalf("an error of %d m arrives as %+v", errorM, got)
		}
	})
}
