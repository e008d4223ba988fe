package tally

import (
	"slices"
	"testing"

	"crest/internal/base/entries"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// Event n lies n times 10 km north of the site, and the heaviest are the furthest, but for one at 90 km.
func TestAnExcerptHasTheEventsThatConcernItsCloudlet(t *testing.T) {
	const events, heavy, merged, closed, reported = 100, 9, 40, 50, 60
	site, reader := geo.FromDegrees(29, -90), NewReader(rules.Default())
	lat, lon := site.Move(0, reported*10_000).Degrees()
	vote, _ := reader.Vote("p0", nil, 1, &report.Report{Text: "A house is on fire", Location: &report.Location{Lat: lat, Lon: lon, AccuracyM: 10}})
	view, want := &catalog.View{Closings: []catalog.Closing{{Event: closed, Ruling: 1}}}, []catalog.ID{1, 2, heavy, merged, closed, reported}
	for n := range int64(events) {
		id := catalog.ID(n + 1)
		event := catalog.ViewEvent{ID: id, Weight: 1, Kind: vote.Kind, Kinds: vote.Kinds, Shape: []catalog.Disc{{Centre: site.Move(0, int64(id)*10_000+50), RadiusM: 200}}}
		if id > events-topEvents+1 || id == heavy {
			event.LogScore = 9
		} else if id == merged {
			event.Parts = []catalog.ViewEvent{{ID: events + 1, Weight: 1}}
		}
		view.Events = append(view.Events, event)
	}
	var set entries.Set
	for _, entry := range view.Entries() {
		set = append(set, catalogEntry+entry)
	}
	whole, err := ParseScheme(reader.Rules, set)
	if err != nil {
		t.Fatal(err)
	}
	window := &Window{Site: &site, Cuts: ranking.Cuts{Cut: 1}, Votes: []Vote{vote}}
	cut := whole.Excerpt(window).Entries
	if extended := whole.Extend(whole.Extend(whole.Excerpt(&Window{Site: &site}), window), window); !slices.Equal(extended.Entries, cut) {
		t.Errorf("an excerpt from before the report gains it as %q", extended.Entries)
	}
	excerpt, err := ParseScheme(reader.Rules, cut)
	if err != nil {
		t.Fatal(err)
	}
	var got []catalog.ID
	for _, e := range excerpt.Events {
		got = append(got, e.ID)
	}
	if !slices.Equal(got, want) || len(excerpt.Closings()) != 1 {
		t.Errorf("it has the events %v, and the closings %v; want %v", got, excerpt.Closings(), want)
	}
}
