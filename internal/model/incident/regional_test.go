package incident

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
)

func TestTheRegionsListHasJustWhatItsRankingHasHad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		book, led := new(Book), map[string]bool{}
		story := &Story{PresentID: func(event string) string { return event }}
		for step := range uint64(8) {
			var events []ranking.Event
			regional := rapid.IntRange(0, 2).Draw(t, "regional")
			for i, n := range rapid.SliceOfDistinct(rapid.IntRange(1, 12), rapid.ID).Draw(t, "events") {
				if events = append(events, ranking.Event{ID: fmt.Sprint("E-", n)}); i < regional {
					led[events[i].ID] = true
				}
			}
			book.Sight(step+1, rapid.Int64Range(1, 9).Draw(t, "epoch"), time.Unix(int64(step+1), 0), 2, book.ListingOf(events, regional))
			var got []string
			for _, in := range book.List(story, Query{Regional: true, Limit: 20}).Incidents {
				got = append(got, in.ID)
			}
			if slices.Sort(got); !slices.Equal(got, slices.Sorted(maps.Keys(led))) {
				t.Fatalf("got %v, want %v", got, led)
			}
		}
	})
}

func TestAnIncidentIsTheRegionsIfAnyOfItsEventsWas(t *testing.T) {
	var book Book
	book.Sight(1, 1, endOf(1), 6, book.ListingOf([]ranking.Event{{ID: "E-2"}, {ID: "E-1"}, {ID: "E-3"}}, 1))
	story := &Story{AnnouncedAt: func(int) time.Time { return endOf(2) }, PresentID: func(id string) string { return map[string]string{"E-1": "E-1", "E-2": "E-1", "E-3": "E-3"}[id] }}
	story.Changes = story.Changes.Append(ranking.Change{Seq: 1, Epoch: 2, Type: ranking.Merge, From: []string{"E-1", "E-2"}, To: []string{"E-1"}})
	book.Sight(2, 2, endOf(2), 6, book.ListingOf([]ranking.Event{{ID: "E-1"}, {ID: "E-3"}}, 0))
	if got := book.List(story, Query{Regional: true, Limit: 9}).Incidents; len(got) != 1 || got[0].ID != "E-1" {
		t.Errorf("got %+v", got)
	}
}
