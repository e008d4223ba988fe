package incident

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
)

func sight(book *Book, r *ranking.Ranking) {
	l := book.ListingOf(r.Events, len(r.Events))
	l.Heights = book.HeightsIn(r)
	book.Sight(uint64(r.Epoch), r.Epoch, endOf(r.Epoch), 6, l)
}

// The model keeps every count. The book knows a peak only to within a quarter, so 40% of it may pass for half.
func TestAnIncidentIsDescribedAsItLastWasNearItsPeak(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		book, story := &Book{}, &Story{PresentID: func(id string) string { return id }}
		counts := rapid.SliceOfN(rapid.Uint64Range(1, 1000), 1, 20).Draw(t, "reporters")
		var peak uint64
		lastAtHalf := 0
		for i, reporters := range counts {
			epoch, at := int64(i+1), &ranking.Location{Lat: float64(i)}
			r := &ranking.Ranking{Epoch: epoch, Events: []ranking.Event{{ID: "E-1", Reporters: reporters, Description: ranking.Description{Title: fmt.Sprint(i), Kind: fmt.Sprint(i), Location: at}}}}
			sight(book, r)
			if peak = max(peak, reporters); 2*reporters >= peak {
				lastAtHalf = i
			}
			if rapid.Bool().Draw(t, "restarts") {
				parts, _ := book.Save(story)
				book, _ = Load(parts)
			}
			in, _ := book.Find(story, "E-1")
			brief := in.Height.Brief
			if from := int(brief.Location.Lat); from < lastAtHalf || 5*counts[from] < 2*peak || brief.Title != fmt.Sprint(from) || brief.Kind != brief.Title {
				t.Fatalf("after %v it is %+v, at %v", counts[:i+1], brief, brief.Location)
			}
		}
	})
}

func TestASplitEndsAHeightOnlyIfItExplainsTheFall(t *testing.T) {
	row := func(id, title string, reporters uint64) ranking.Event {
		return ranking.Event{ID: id, Reporters: reporters, Description: ranking.Description{Title: title}}
	}
	for _, c := range []struct {
		ruling, other uint64
		want          string
	}{{0, 500, "part"}, {0, 10, "whole"}, {1, 10, "part"}} {
		book := &Book{}
		sight(book, &ranking.Ranking{Epoch: 1, Events: []ranking.Event{row("E-1", "whole", 900)}})
		sight(book, &ranking.Ranking{
			Epoch: 2, Events: []ranking.Event{row("E-1", "part", 20), row("E-2", "other", c.other)},
			Changes: []ranking.Change{{Type: ranking.Split, From: []string{"E-1"}, To: []string{"E-1", "E-2"}, Ruling: c.ruling}},
		})
		if got := book.greatestHeight([]string{"E-1"}).Brief.Title; got != c.want {
			t.Errorf("%+v: it is called %q", c, got)
		}
	}
}

// E-1's own reports have faded, so the merged event lies at E-2. Then a commander undoes the merge.
func TestAnUnrankedPartKeepsNoHeightOfTheWhole(t *testing.T) {
	book, there := &Book{}, ranking.Description{Title: "Fire at Birch Market"}
	sight(book, &ranking.Ranking{Epoch: 1, Events: []ranking.Event{{ID: "E-1", Reporters: 40, Description: there}}})
	sight(book, &ranking.Ranking{
		Epoch: 2, Events: []ranking.Event{{ID: "E-2", Reporters: 40, Description: there}},
		Changes: []ranking.Change{{Type: ranking.Split, From: []string{"E-1"}, To: []string{"E-1", "E-2"}, Ruling: 2}},
	})
	if got := book.greatestHeight([]string{"E-1"}); got != (Height{}) {
		t.Errorf("it is described as %+v", got.Brief)
	}
}
