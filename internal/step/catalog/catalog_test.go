package catalog

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

var origin = geo.FromDegrees(29.31234, -89.92345)

func disc(east int64) []Disc { return []Disc{{origin.Move(east, 0), 160}} }

func example() *Catalog {
	pelican := []Name{{Key: "bridge pelican", Text: "Pelican Bridge"}, {Key: "rusty swing", Text: "RUSTY SWING"}}
	return &Catalog{LastID: 9, Merged: map[ID]ID{8: 7, 7: 1}, Placeholders: []geo.Point{origin.Move(2030, 0)}, Events: []Event{
		{ID: 1, Kind: "bridge", Shape: disc(0), Names: pelican, Reach: Reach{Km: 8}, Called: "Pelican Bridge"},
		{ID: 2, Kind: "gas", Shape: disc(0), Names: pelican[:1], Reach: Reach{Km: 8}, Called: "Pelican Bridge"},
		{ID: 3, Kind: "bridge", Shape: disc(30_000), Names: []Name{{Key: "bridge pelican", Text: "Pelican Bridge", Recurs: true}}, Reach: Reach{Km: 8}},
		{ID: 4, Kind: "fire", Shape: disc(2000)},
		{ID: 5, Kind: "fire", Shape: disc(2300), Names: []Name{{Key: "heron market"}, {Key: "alford school"}}},
		{ID: 6, Kind: "flood", Also: []string{Other}, Names: []Name{{Key: "18 route"}}, Reach: Reach{Km: 6, From: &origin}},
	}}
}

func TestMatch(t *testing.T) {
	const none = -1 << 40
	r := rules.Default()
	view, extractor := example().View(r), feature.NewExtractor(r)
	matcher := NewMatcher(view, r)
	for _, c := range []struct {
		text                        string
		pinEast, accuracy, siteEast int64
		want                        ID
	}{
		{"the bridge collapsed", 50, 10, -3000, 1},
		{"the bridge collapsed", 500, 10, -3000, 0},
		{"the bridge collapsed", 500, 1000, -3000, 1},
		{"gas leak at Pelican Bridge", 50, 10, -3000, 2},
		{"fire at Pelican Bridge", 50, 10, -3000, 0},
		{"road closed", 50, 10, -3000, 1},
		{"thank you all", 50, 10, -3000, 0},
		{"puente Pelícano caído", none, 0, -3000, 1},
		{"Pelicn Bridge is down", none, 0, -3000, 1},
		{"Pelican Bridge is down", -3000, 10, -3000, 1},
		{"Pelican Bridge is down", 4000, 10, -3000, 1},
		{"Pelican Bridge is down", none, 0, 27_000, 3},
		{"Pelican Bridge is down", 30_000, 10, -3000, 3},
		{"Pelican Bridge is down", none, 0, 15_000, 0},
		{"the bridge collapsed", none, 0, -3000, 0},
		{"fire", 2120, 10, -3000, 4},
		{"fire", 2030, 10, -3000, 0},
		{"fire at Heron Market", 2030, 10, -3000, 5},
		{"fire at Alfrod School", none, 0, -3000, 5},
		{"fire at Alfrod School", 6000, 10, -3000, 0},
		{"fire", 2180, 10, -3000, 5},
		{"fire at Heron Market", 2120, 10, -3000, 5},
		{"fire", 2100, 1000, -3000, 0},
		{"fire at Heron School", none, 0, -3000, 0},
		{"Route 18 is flooded", none, 0, -3000, 6},
		{"Route 19 is flooded", none, 0, -3000, 0},
	} {
		sent, site := report.Report{Text: c.text}, origin.Move(c.siteEast, 0)
		if c.pinEast != none {
			lat, lon := origin.Move(c.pinEast, 0).Degrees()
			sent.Location = &report.Location{Lat: lat, Lon: lon, AccuracyM: float64(c.accuracy)}
		}
		var got ID
		if i := matcher.Match(new(extractor.Extract(&sent, &site)), &site); i >= 0 {
			got = view.Events[i].ID
		}
		if got != c.want {
			t.Errorf("%+v matches %v", c, got)
		}
	}
}

func TestSpellings(t *testing.T) {
	spellings := Spellings{}
	for _, name := range []string{"bridge pelican", "oak street", "route 1820", "marsh", "kessler"} {
		spellings.Add(name)
	}
	for written, want := range map[string]string{
		"bridge pelicano": "bridge pelican", "bridge pleican": "bridge pelican", "ridge pelican": "bridge pelican",
		"bridgepelican": "bridge pelican", "kesller": "kessler", "mrash": "marsh", "mars": "marsh",
		"harsh": "", "oat street": "", "route 1821": "", "bridge pelicans2": "", "kessler1": "", "kessler": "", "": "",
	} {
		if got := strings.Join(spellings.Near(nil, written), ","); got != want {
			t.Errorf("%q is near %q, want %q", written, got, want)
		}
	}
}

func TestIDs(t *testing.T) {
	for _, text := range []string{"", "E-", "E-0", "7", "E-07", "e-7", "E--7", "E-+7", "E-99999999999999999999"} {
		if _, err := ParseID(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
	id, err := ParseID("E-8")
	if to, ok := example().Resolve(id); err != nil || !ok || to != 1 {
		t.Errorf("E-8 resolves to %v, %v, %v", to, ok, err)
	}
	if _, ok := example().Resolve(10); ok {
		t.Error("an ID that was never given resolves")
	}
}

func TestDescribe(t *testing.T) {
	r := rules.Default()
	r.Places = []rules.Place{{Name: "Cypress School", At: origin.Move(1900, 0)}}
	for id, want := range map[ID]string{
		1: "Pelican Bridge down", 2: "Gas leak at Pelican Bridge", 3: "Bridge down 28 km E of Cypress School", 4: "Fire near Cypress School", 6: "Flooding", 7: "",
	} {
		if d, ok := example().Describe(id, r); d.Title != want || ok != (want != "") {
			t.Errorf("%v is %q, want %q", id, d.Title, want)
		}
	}
	if d, _ := example().Describe(1, r); d.Kind != "bridge" || d.ExtentM != 160 || !slices.Equal(d.Names, []string{"Rusty Swing"}) {
		t.Errorf("the bridge is %+v", d)
	}
}

func TestViewSurvivesItsEntries(t *testing.T) {
	view := example().View(rules.Default())
	entries := view.Entries()
	if parsed, err := ParseView(entries); err != nil || !reflect.DeepEqual(parsed, view) {
		t.Fatalf("got %+v, %v\nwant %+v", parsed, err, view)
	}
	for name, bad := range map[string][]string{
		"no header":    entries[2:], // after the placeholder
		"repeated":     append(entries[:1:1], entries...),
		"out of order": append(slices.Clone(entries[1:]), entries[0]),
		"cut short":    {entries[0][:2]},
		"too long":     {entries[0] + "\x00"},
		"empty":        {""},
	} {
		if _, err := ParseView(bad); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

// closedAmongOthers has a closed fire, whose neighbours have since grown, faded and returned.
func closedAmongOthers() *Catalog {
	c := example()
	c.Faded = []Event{{ID: 9, Kind: "fire", Shape: disc(2600)}}
	c.Orders = []Order{{Seq: 3, Action: rules.Resolve, Events: []ID{4}, LastID: 9, Scope: ScopeID{Epoch: 7, Digest: 11}}}
	c.Events[4].LogScore, c.Events[4].Shape = 9, disc(2100)
	c.Events, c.Faded = append(c.Events[1:], c.Faded...), nil
	return c
}

func TestAClosingSurvivesItsEntries(t *testing.T) {
	view := closedAmongOthers().View(rules.Default())
	if parsed, err := ParseView(view.Entries()); err != nil || len(view.Closings) != 1 || !reflect.DeepEqual(parsed, view) {
		t.Fatalf("got %+v, %v\nwant %+v", parsed, err, view)
	}
}

func FuzzParseView(f *testing.F) {
	const separator = "\xff\xfe"
	r := rules.Default()
	f.Add(strings.Join(example().View(r).Entries(), separator))
	f.Add(strings.Join(closedAmongOthers().View(r).Entries(), separator))
	features := feature.NewExtractor(r).Extract(&report.Report{Text: "Pelican Bridge is down", Location: &report.Location{Lat: 29.3123, Lon: -89.9234}}, nil)
	f.Fuzz(func(t *testing.T, text string) {
		view, err := ParseView(strings.Split(text, separator))
		if err != nil {
			return
		}
		if again, err := ParseView(view.Entries()); err != nil || !reflect.DeepEqual(again, view) {
			t.Fatalf("%+v became %+v, %v", view, again, err)
		}
		if i := NewMatcher(view, r).Match(&features, &origin); i >= len(view.Events) {
			t.Fatalf("matched event %d of %d", i, len(view.Events))
		}
		if i := NewMatcher(view, r).Place(&features, &origin, 0, Held{Ruling: 3, Entry: 5}).Event; i >= len(view.Events) {
			t.Fatalf("placed at event %d of %d", i, len(view.Events))
		}
	})
}
