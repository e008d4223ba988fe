package catalog

import (
	"slices"
	"testing"
)

// An epoch that was missed while a gazetteer came reads its reports by that, under a catalog from before it.
func TestAFadedEventAlsoGoesByItsLaterNames(t *testing.T) {
	then := Event{ID: 1, Kind: "fire", Names: []Name{{Key: "zorblat"}}, FadedAt: 5, LingersUntil: 9, Published: true}
	now := then
	now.Names = []Name{{Key: "zorblat"}, {Key: "hall zorblat"}}
	later := &Catalog{Faded: []Event{now}, LastID: 1}
	past := later.Rewind((&Catalog{Faded: []Event{then}, LastID: 1}).Shown()).WithHindsight(later)
	if got := past.Find(1).Names; !slices.Equal(got, now.Names) {
		t.Errorf("it goes by %v", got)
	}
}
