package feature

import (
	"slices"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/position"
	"crest/internal/model/report"
)

func pinAt(p geo.Point, accuracyM float64) *report.Location {
	return pinned(&report.Report{}, p, accuracyM).Location
}

func landmarkAt(name string, p geo.Point) *report.Landmark {
	lat, lon := p.Degrees()
	return &report.Landmark{Name: name, Lat: lat, Lon: lon}
}

func TestWhereAReportIs(t *testing.T) {
	type rep = report.Report
	var (
		house, street, city = geo.FromDegrees(29.45123, -89.60456), shelter.Move(1234, -567), shelter.Move(0, 70_000)
		outpost             = shelter.Move(-500_000, 0)
		mill                = shelter.Move(-4000, 300)

		good, atShelter, relative = pinAt(street, 20), pinAt(shelter.Move(20, 20), 10), pinAt(city, 15)
		dubai, swapped            = &report.Location{Lat: 25.204801, Lon: 55.270783}, &report.Location{Lat: -89.60456, Lon: 29.45123}
		nearMill                  = landmarkAt("Mill Bridge", mill)
	)
	e, where := NewExtractor(gulfRules()), Where{&shelter, map[string]geo.Point{"a": shelter, "b": outpost}}
	for name, c := range map[string]struct {
		report rep
		source Source
		at     geo.Point
		doubt  position.Doubt
	}{
		"in the text":                  {rep{Text: "trapped at 29.45123, -89.60456"}, Pin, house, 0},
		"in the box":                   {rep{Text: "trapped", Place: "29,45123 -89,60456"}, Pin, house, 0},
		"in other digits":              {rep{Text: "trapped ２９．４５１２３，－８９．６０４５６"}, Pin, house, 0},
		"in a tag":                     {rep{Text: "trapped", Tags: []string{"geo:29.45123,-89.60456"}}, Pin, house, 0},
		"written by a relative":        {rep{Text: "my mother is at 29.45123, -89.60456", Location: dubai}, Pin, house, position.Far},
		"written, with a good pin":     {rep{Text: "fire at 29.45123, -89.60456", Location: good}, Pin, house, 0},
		"written coarsely":             {rep{Text: "fire at 29.45, -89.60", Location: pinAt(house, 10)}, Pin, house, 0},
		"written without the minus":    {rep{Text: "fire at 29.45123, 89.60456"}, Pin, house, position.Swapped},
		"written, of another land":     {rep{Text: "fire at 25.2048N 55.2707E", Location: good}, Pin, street, position.Far},
		"a corner in the box":          {rep{Text: "fuego", Place: "5 y 7"}, Nowhere, geo.Point{}, 0},
		"named in the box":             {rep{Text: "I am at Pier 12, my aunt is trapped", Place: "pelican bridge"}, Gazetteer, pelicanBridge, 0},
		"a far pin":                    {rep{Text: "fire", Location: dubai}, Nowhere, geo.Point{}, position.Far},
		"a far pin and a name":         {rep{Text: "fire at Pelican Bridge", Location: dubai}, Gazetteer, pelicanBridge, position.Far},
		"a relative in the city":       {rep{Text: "my parents are at Pelican Bridge", Location: relative}, Gazetteer, pelicanBridge, position.Far},
		"a relative, an unlisted name": {rep{Text: "my old aunt is trapped at Tarpon Market", Location: relative}, Nowhere, geo.Point{}, position.Far},
		"a name in the city":           {rep{Text: "fire at Tarpon Market", Location: relative}, Pin, city, 0},
		"a landmark and an address":    {rep{Text: "fire at 12 Elm St", Landmark: nearMill}, Gazetteer, mill, 0},
		"trouble in the city":          {rep{Text: "fire", Location: relative}, Pin, city, 0},
		"by another cloudlet":          {rep{Text: "fire at Pelican Bridge", Location: pinAt(outpost, 20)}, Pin, outpost, 0},
		"swapped":                      {rep{Text: "fire", Location: swapped}, Pin, house, position.Swapped},
		"swapped, with a name":         {rep{Text: "Pelican Bridge is down", Location: swapped}, Gazetteer, pelicanBridge, position.Swapped},
		"off the earth, with a name":   {rep{Text: "Pelican Bridge is down", Location: &report.Location{Lat: 999, Lon: 999}}, Gazetteer, pelicanBridge, position.OffEarth},
		"a photo":                      {rep{Text: "fire", Location: atShelter, PhotoLocation: pinAt(house, 0)}, Pin, house, 0},
		"a photo and a good pin":       {rep{Text: "fire", Location: good, PhotoLocation: pinAt(house, 0)}, Pin, street, 0},
		"a photo and a coarse pin":     {rep{Text: "fire", Location: pinAt(house.Move(900, 0), 2000), PhotoLocation: pinAt(house, 0)}, Pin, house, 0},
		"a photo from elsewhere":       {rep{Text: "Pelican Bridge is down", PhotoLocation: pinAt(house, 0)}, Gazetteer, pelicanBridge, 0},
		"a holiday photo":              {rep{Text: "my uncle is missing", PhotoLocation: dubai}, Nowhere, geo.Point{}, 0},
		"a landmark":                   {rep{Text: "house on fire", Landmark: nearMill, Location: atShelter}, Pin, mill, 0},
		"a listed landmark":            {rep{Text: "house on fire", Landmark: landmarkAt("Pelican Bridge", pelicanBridge)}, Gazetteer, pelicanBridge, 0},
		"a landmark and a good pin":    {rep{Text: "house on fire", Landmark: nearMill, Location: good}, Pin, street, 0},
		"a landmark and a name":        {rep{Text: "Pelican Bridge is down", Landmark: nearMill}, Gazetteer, pelicanBridge, 0},
		"and its own unlisted name":    {rep{Text: "Mill Bridge is down", Landmark: nearMill}, Pin, mill, 0},
		"and an unlisted name":         {rep{Text: "Tarpon Bridge is down", Landmark: nearMill}, Pin, mill, 0},
		"here, chosen":                 {rep{Text: "fire", Here: true}, Pin, shelter, 0},
		"here, in the box":             {rep{Text: "fuego", Place: "Aquí"}, Pin, shelter, 0},
		"right here":                   {rep{Text: "A man collapsed right here, his name is Tom Orr", Location: atShelter}, Pin, shelter, 0},
		"aquí mismo":                   {rep{Text: "hay un incendio aquí mismo"}, Pin, shelter, 0},
		"plain here":                   {rep{Text: "we have no water here"}, Site, shelter, 0},
		"plain here, and a pin":        {rep{Text: "we have no water here", Location: atShelter}, Pin, shelter, 0},
		"this shelter":                 {rep{Text: "no hay agua en este refugio"}, Pin, shelter, 0},
		"here, with a good pin":        {rep{Text: "fire right here", Location: good}, Pin, street, 0},
		"here in a named place":        {rep{Text: "no water here in Dunlow"}, Nowhere, geo.Point{}, 0},
		"far from here":                {rep{Text: "there is a fire not far from here"}, Nowhere, geo.Point{}, 0},
		"here is":                      {rep{Text: "Here is a photo of the fire"}, Nowhere, geo.Point{}, 0},
		"came here":                    {rep{Text: "our house flooded so we came here", Location: atShelter}, Site, shelter, 0},
	} {
		f, placing := e.ExtractAt(&c.report, where), e.Placing(&c.report, where)
		if f.Source != c.source || f.Place != c.at || placing.Doubt != c.doubt || c.source == Pin && !placing.Placed {
			t.Errorf("%s: source %v at %v, %+v; want %v at %v, %q", name, f.Source, f.Place, placing, c.source, c.at, c.doubt)
		}
	}
}

func TestWithNoSiteTheNamedPlaceJudgesThePin(t *testing.T) {
	e := NewExtractor(gulfRules())
	lat, lon := pelicanBridge.Degrees()
	for _, rep := range []report.Report{
		{Text: "Pelican Bridge is down", Location: &report.Location{Lat: 25.2048, Lon: 55.2707}},
		{Text: "Pelican Bridge is down", Location: &report.Location{Lat: lon, Lon: lat}},
		{Text: "bridge down at 832V+22 Marisol"},
	} {
		if f := e.Extract(&rep, nil); f.Place.Distance(pelicanBridge) > 2000 {
			t.Errorf("%q %v is at %v", rep.Text, rep.Location, f.Place)
		}
	}
}

func TestNeitherTheLandmarkNorThePlaceBoxGivesAKind(t *testing.T) {
	e := NewExtractor(gulfRules())
	for _, text := range []string{"My grandmother is alone", "it collapsed", "house on fire", "hello", ""} {
		want := e.Extract(&report.Report{Text: text}, &shelter)
		for _, rep := range []report.Report{
			{Text: text, Landmark: landmarkAt("Pelican Bridge", pelicanBridge)}, {Text: text, Landmark: landmarkAt("Flood Levee", pelicanBridge)},
			{Text: text, Place: "by the fire station"}, {Text: text, Place: "Mill Bridge"},
		} {
			if got := e.Extract(&rep, &shelter); got.Kinds != want.Kinds || got.Stance != want.Stance || got.Tagged {
				t.Errorf("%+v gives %+v, want %+v", rep, got, want)
			} else if rep.Landmark != nil && (got.Place != pelicanBridge || got.Kind == 0 && slices.ContainsFunc(got.Phrases, func(p *Phrase) bool { return p.Listed })) {
				t.Errorf("%+v gives %+v", rep, got)
			}
		}
	}
}

func TestAReceiptSaysWhenNothingPlacesAReport(t *testing.T) {
	e := NewExtractor(gulfRules())
	for text, want := range map[string]bool{
		"my roof is gone": false, "help us please, Maria is hurt": false, "the road is flooded": false,
		"fire at Tarpon Market": true, "fuego en calle Olmo": true, "flooding in Marisol": true, "trapped at 120 Magnolia St": true,
	} {
		if got := e.Placing(pinned(say(text), shelter, 10), Where{Site: &shelter}); got.Placed != want {
			t.Errorf("%q gives %+v", text, got)
		}
	}
}
