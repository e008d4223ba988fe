package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// The words are few and one typo apart, so that names often meet.
var touchWords = []string{"pelican", "pelikan", "pelcan", "heron", "herons", "oak", "bridge", "school", "street", "18", "90"}

func drawName(t *rapid.T) string {
	words := rapid.SliceOfNDistinct(rapid.SampledFrom(touchWords), 1, 2, rapid.ID).Draw(t, "words")
	slices.Sort(words)
	return strings.Join(words, " ")
}

// drawPoint is near one of three towns. Some have round coordinates, and one town lies on the date line.
func drawPoint(t *rapid.T) geo.Point {
	town := rapid.SampledFrom([]geo.Point{geo.FromDegrees(29.3, -89.9), geo.FromDegrees(29.7, -89.9), geo.FromDegrees(-68, 180)}).Draw(t, "town")
	metres := rapid.SampledFrom([]int64{0, 0, 150, -150, 900, -1700, 3100, 6000, -14_000})
	return town.Move(metres.Draw(t, "east"), metres.Draw(t, "north"))
}

func drawEvent(t *rapid.T, id ID) ViewEvent {
	kind := feature.Kind(rapid.IntRange(0, 2).Draw(t, "kind"))
	e := ViewEvent{ID: id, Weight: 1, Kind: kind, Kinds: 1 << kind, LogScore: rapid.Int64Range(0, 3).Draw(t, "score")}
	e.Reach = Reach{Km: rapid.SampledFrom([]int64{0, 8, 60}).Draw(t, "reach"), NearKm: rapid.SampledFrom([]int64{0, 0, 5}).Draw(t, "near")}
	for range rapid.IntRange(0, 2).Draw(t, "discs") {
		e.Shape = append(e.Shape, Disc{drawPoint(t), rapid.SampledFrom([]int64{160, 1000, 5000}).Draw(t, "radius")})
	}
	for range rapid.IntRange(0, 2).Draw(t, "names") {
		flags := rapid.IntRange(0, 7).Draw(t, "flags")
		e.Names = append(e.Names, Name{Key: drawName(t), Recurs: flags == 1, Around: flags == 2, Shared: flags == 3})
	}
	e.sort()
	return e
}

func drawView(t *rapid.T) *View {
	v, events := &View{Placeholders: []geo.Point{drawPoint(t)}}, rapid.IntRange(5, 30).Draw(t, "events")
	for id := ID(1); id <= ID(events); id++ {
		e := drawEvent(t, id)
		switch rapid.IntRange(0, 7).Draw(t, "ruling") {
		case 1:
			e.Parts = []ViewEvent{drawEvent(t, id+100)}
		case 2:
			lastID := max(id, ID(rapid.IntRange(1, events).Draw(t, "last")))
			v.Closings = append(v.Closings, Closing{Event: id, Ruling: rapid.Uint64Range(1, 3).Draw(t, "seq"), LastID: lastID, Stands: true})
		case 3:
			v.Borders = append(v.Borders, Border{Sides: [2]Side{{Event: id, Names: []string{drawName(t)}}, {Event: max(id-1, 1)}}})
		}
		v.Events = append(v.Events, e)
	}
	return v
}

func drawFeatures(t *rapid.T) *feature.Features {
	kind := feature.Kind(rapid.IntRange(0, 2).Draw(t, "kind"))
	f := &feature.Features{Kind: kind, Kinds: 1 << kind, Place: drawPoint(t), PrecisionM: rapid.SampledFrom([]int32{10, 10, 500, 1200, 5000}).Draw(t, "precision")}
	f.Source = rapid.SampledFrom([]feature.Source{feature.Pin, feature.Pin, feature.Site, feature.Gazetteer, feature.Nowhere}).Draw(t, "source")
	if f.Source == feature.Nowhere && rapid.Bool().Draw(t, "distant") {
		f.Distant = &feature.DistantPin{At: f.Place, PrecisionM: f.PrecisionM}
	}
	for range rapid.IntRange(0, 2).Draw(t, "phrases") {
		name := drawName(t)
		p := &feature.Phrase{Text: rapid.SampledFrom([]string{name, strings.ToUpper(name)}).Draw(t, "text"), Names: []string{name}}
		if strings.Contains(name, " ") {
			p.Names = append(p.Names, strings.Fields(name)...)
		}
		f.Phrases = append(f.Phrases, p)
	}
	return f
}

// finding is what a matcher makes of a report, by IDs.
type finding struct {
	entry, placed ID
	closing       uint64
	closed, rest  bool
}

func find(v *View, r *rules.Rules, f *feature.Features, site *geo.Point, held []Held) finding {
	m := NewMatcher(v, r)
	p := m.Place(f, site, 0, held...)
	found := finding{entry: m.Entry(f, site), closing: p.Closing, closed: p.Closed, rest: m.Unexplained(f, site)}
	if p.Event >= 0 {
		found.placed = v.Events[p.Event].ID
	}
	return found
}

// touched returns the view with only the events that a report's touches lead to, and some others.
func touched(v *View, r *rules.Rules, f *feature.Features, site *geo.Point, held []Held, others []int) *View {
	x, has, part := NewTouchIndex(NewMatcher(v, r)), map[int]bool{}, *v
	NewToucher(r).Each(f, site, func(touch []byte) { x.Add(has, string(touch)) })
	for _, h := range held {
		x.Add(has, TouchOf(h.Entry))
	}
	for _, event := range others {
		x.AddEvent(has, event)
	}
	part.Events = nil
	for i, e := range v.Events {
		if has[i] {
			part.Events = append(part.Events, e)
		}
	}
	return &part
}

func TestTheEventsThatAReportTouchesMatchItAsAllDo(t *testing.T) {
	r, all, kept, matched := rules.Default(), 0, 0, 0
	rapid.Check(t, func(t *rapid.T) {
		v := drawView(t)
		for range 40 {
			f, site := drawFeatures(t), new(drawPoint(t))
			var held []Held
			for ruling := range rapid.Uint64Range(0, 3).Draw(t, "closings") {
				held = append(held, Held{ruling + 1, ID(rapid.IntRange(0, 8).Draw(t, "holder")), rapid.IntRange(0, 3).Draw(t, "closed") == 3})
			}
			part := touched(v, r, f, site, held, rapid.SliceOfN(rapid.IntRange(0, len(v.Events)-1), 0, 3).Draw(t, "others"))
			got, want := find(part, r, f, site, held), find(v, r, f, site, held)
			if got != want {
				t.Fatalf("%d of %d events give %+v, and all give %+v", len(part.Events), len(v.Events), got, want)
			}
			all, kept, matched = all+len(v.Events), kept+len(part.Events), matched+int(min(want.entry, 1))
		}
	})
	if 4*kept > 3*all || matched == 0 {
		t.Errorf("the parts have %d of %d events, and %d reports match", kept, all, matched)
	}
}

func TestAPartHidesAMisspeltNameThatTheWholeHides(t *testing.T) {
	r, v := rules.Default(), &View{}
	for i := range maxAlike + 1 {
		key := fmt.Sprintf("abcdefg%c%c%[1]c%[2]cxyz", 'a'+i/8, 'a'+i%8)
		v.Events = append(v.Events, ViewEvent{ID: ID(i + 1), Kind: 1, Kinds: 2, Names: []Name{{Key: key}}})
	}
	for i, want := range map[int]ID{0: 1, maxAlike: 0} {
		typo := strings.Replace(v.Events[i].Names[0].Key, "xyz", "xqz", 1)
		f := &feature.Features{Kind: 1, Kinds: 2, Phrases: []*feature.Phrase{{Text: "X", Names: []string{typo}}}}
		if whole, part := find(v, r, f, nil, nil), find(touched(v, r, f, nil, nil, nil), r, f, nil, nil); whole.entry != want || part != whole {
			t.Errorf("%s matches %d, and in its part %d; want %d", typo, whole.entry, part.entry, want)
		}
	}
}
