package tally

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// A site's own board gives a provisional ID to whatever its excerpt does not match. Event n lies n times 10 km north of the site.
func TestASiteThatIsCutOffKnowsTheEventThatItIsThenToldOf(t *testing.T) {
	site, reader := geo.FromDegrees(29, -90), NewReader(rules.Default())
	fireAt := func(n int64) Vote {
		lat, lon := site.Move(0, n*10_000).Degrees()
		vote, _ := reader.Vote("p0", nil, 1, &report.Report{Text: "A house is on fire", Location: &report.Location{Lat: lat, Lon: lon, AccuracyM: 10}})
		return vote
	}
	view := &catalog.View{}
	for n := range int64(2 * smallScheme) {
		fire := fireAt(n + 1)
		view.Events = append(view.Events, catalog.ViewEvent{ID: catalog.ID(n + 1), Weight: 1, Kind: fire.Kind, Kinds: fire.Kinds, Shape: []catalog.Disc{{Centre: fire.Place, RadiusM: 200}}})
	}
	whole, err := ParseScheme(reader.Rules, entriesOf(view))
	if err != nil {
		t.Fatal(err)
	}
	excerpt, err := ParseScheme(reader.Rules, whole.Excerpt(&Window{Site: &site}).Entries)
	if err != nil {
		t.Fatal(err)
	}
	isUnknown := func(n int64) error {
		if fire := fireAt(n); whole.Match(&fire.Features, &site) >= 0 && excerpt.Match(&fire.Features, &site) < 0 {
			return fmt.Errorf("the site lacks the hubs' event %d km away", 10*n)
		}
		return nil
	}
	if err := isUnknown(2); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "cut-off-site-lacks-an-event", isUnknown(12))
}
