package feature

import (
	"math"
	"slices"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestNamesakesByTranslationKeepTheirSpelling(t *testing.T) {
	r := rules.Default()
	chapel, church := shelter.Move(3000, 0), shelter.Move(-2000, 0)
	r.Places = []rules.Place{{Name: "Oak Chapel", At: chapel}, {Name: "Oak Church", At: church}}
	e := NewExtractor(r)
	for line, want := range map[string]geo.Point{"fire at oak chapel": chapel, "fire at Oak Church": church, "fuego en iglesia Roble": church} {
		if got := e.Extract(say(line), &shelter).Place; got != want {
			t.Errorf("%q: at %v, want %v", line, got, want)
		}
	}
}

func TestPlace(t *testing.T) {
	r := gulfRules()
	e := NewExtractor(r)
	away, nearBridge, farTown := shelter.Move(1234, -567), pelicanBridge.Move(700, 700), shelter.Move(39_000, 123)
	otherSide := shelter.Move(-15_000, 123)
	raw := func(lat, lon, accuracy float64) *report.Report {
		return &report.Report{Text: "fire", Location: &report.Location{Lat: lat, Lon: lon, AccuracyM: accuracy}}
	}
	type place struct {
		source    Source
		at        geo.Point
		precision int32
	}
	for name, c := range map[string]struct {
		report *report.Report
		want   place
	}{
		"no pin":                      {say("fire"), place{}},
		"null island":                 {raw(0, 0, 5), place{}},
		"off the earth":               {raw(91, 10, 5), place{}},
		"not a number":                {raw(math.NaN(), 10, 5), place{}},
		"a pin":                       {pinned(say("fire"), away, 28), place{Pin, away, 30}},
		"no accuracy":                 {pinned(say("fire"), away, 0), place{Pin, away, 50}},
		"nonsense accuracy":           {pinned(say("fire"), away, math.NaN()), place{Pin, away, 50}},
		"endless accuracy":            {pinned(say("fire"), away, math.Inf(1)), place{Pin, away, 20_000_000}},
		"two decimals":                {raw(29.31, -89.92, 0), place{Pin, geo.FromDegrees(29.31, -89.92), 500}},
		"two decimals, said to be ok": {raw(29.31, -89.92, 30), place{Pin, geo.FromDegrees(29.31, -89.92), 30}},
		"at the shelter":              {pinned(say("fire"), shelter.Move(60, 60), 10), place{Site, shelter, 10}},
		"roughly at the shelter":      {pinned(say("fire"), shelter.Move(130, 0), 100), place{Site, shelter, 100}},
		"exactly not at the shelter":  {pinned(say("fire"), shelter.Move(130, 0), 5), place{Pin, shelter.Move(130, 0), 5}},

		"named":                    {say("Pelican Bridge is down"), place{Gazetteer, pelicanBridge, 100}},
		"named from the shelter":   {pinned(say("the old swing is gone"), shelter, 10), place{Gazetteer, pelicanBridge, 100}},
		"named, with a good pin":   {pinned(say("Pelican Bridge"), away, 30), place{Pin, away, 30}},
		"named, with a coarse pin": {pinned(say("Pelican Bridge"), nearBridge, 2000), place{Gazetteer, pelicanBridge, 100}},
		"a coarse pin elsewhere":   {pinned(say("Pelican Bridge"), otherSide, 2000), place{Pin, otherSide, 2000}},
		"a town":                   {say("flooding in Marisol"), place{Gazetteer, r.Places[1].At, 1000}},
		"a landmark beats a town":  {say("Marisol, Pelican Bridge"), place{Gazetteer, pelicanBridge, 100}},
		"the longest name":         {say("oak street bridge is out"), place{Gazetteer, r.Places[9].At, 100}},
		"the namesake by the site": {say("fire at Lincoln Elementary"), place{Gazetteer, r.Places[5].At, 100}},
		"the namesake by the pin":  {pinned(say("escuela Lincoln"), farTown, 1500), place{Gazetteer, r.Places[6].At, 100}},
	} {
		f := e.Extract(c.report, &shelter)
		if got := (place{f.Source, f.Place, f.PrecisionM}); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
	if f := e.Extract(say("fire at Lincoln Elementary"), nil); f.Source != Nowhere || !f.Phrases[0].Listed {
		t.Errorf("with nothing to choose between namesakes, got %+v, want the name and no place", f)
	}
}

func firstListed(f Features) string {
	if i := slices.IndexFunc(f.Phrases, func(p *Phrase) bool { return p.Listed }); i >= 0 {
		return f.Phrases[i].Text
	}
	return ""
}

func TestListedNames(t *testing.T) {
	e := NewExtractor(gulfRules())
	for line, want := range map[string]string{
		"puente del Pelícano caído":       "Pelican Bridge",
		"pelcian bridge":                  "Pelican Bridge",
		"at Pelican Brodge":               "Pelican Bridge",
		"|#pelicanbridgedown":             "Pelican Bridge",
		"#TheOldSwing":                    "Pelican Bridge",
		"hospital saint marys":            "St. Mary's Hospital",
		"muelle 12":                       "Pier 12",
		"flooding in marisol":             "Marisol",
		"flooding in Marisl":              "Marisol",
		"all of Hope is flooded":          "Hope",
		"FIRE ISLAND HAS NO POWER|":       "Fire Island",
		"no power on fire island":         "Fire Island",
		"Pier 13":                         "",
		"by the pier 12 people are stuck": "",
		"I hope all is well":              "",
		"Hope you are well":               "",
		"island fire spreading":           "",
		"fire on Marisol Street":          "",
		"a pelican on the bridge":         "",
	} {
		if got := firstListed(e.Extract(say(line), &shelter)); got != want {
			t.Errorf("%q: listed %q, want %q", line, got, want)
		}
	}
}

func TestAListedNameHidesItsKindWords(t *testing.T) {
	r := gulfRules()
	if got := kindNames(r, NewExtractor(r).Extract(say("no power on fire island"), nil)); !slices.Equal(got, []string{"power"}) {
		t.Errorf("kinds %v, want power alone", got)
	}
}

func TestASimilarNameFarAwayIsAnotherPlace(t *testing.T) {
	e := NewExtractor(gulfRules())
	f := e.Extract(pinned(say("Peligan Bridge is down"), pelicanBridge.Move(20_000, 0), 10), &shelter)
	if firstListed(f) != "" || texts(f) != "Peligan Bridge" {
		t.Errorf("phrases %q, want the name as written", texts(f))
	}
}

func TestRulingsExtendTheGazetteer(t *testing.T) {
	r := gulfRules()
	lat, lon := 29.5, -89.5
	r.Rulings = []rules.Ruling{
		{Seq: 1, Action: rules.AddAlias, Name: "pelican bridge", Aliases: []string{"Big Rusty"}},
		{Seq: 2, Action: rules.AddPlace, Name: "Tent City", Lat: &lat, Lon: &lon},
	}
	e := NewExtractor(r)
	for line, want := range map[string]geo.Point{"#bigrusty fell": pelicanBridge, "fire in Tent City": geo.FromDegrees(lat, lon)} {
		if got := e.Extract(say(line), nil).Place; got != want {
			t.Errorf("%q: at %v, want %v", line, got, want)
		}
	}
}
