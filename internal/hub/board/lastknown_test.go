package board_test

import (
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/ranking"
)

func TestLastKnownEventsAreOnTheBoardTheMapAndTheBriefing(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	then, next := h.Ledger.Latest(), h.Next(1, 1)
	for _, e := range then.Events[:5] {
		next.Ranking.LastKnown = append(next.Ranking.LastKnown, ranking.LastKnown{Event: e, Epoch: then.Epoch, EndsAt: then.EndsAt, Missing: []string{next.Ranking.Missing[0].ID}})
	}
	next.Ranking.Events = nil
	h.Publish(next)
	b := open(t, h, apitest.CommanderToken)
	b.sees(".card.last-known", "5 events last known", then.Events[0].Title, "number 1 at", "2 more")
	b.until("document.querySelector('.pin.last-known') !== null")
	b.screenshot("last-known")
	b.click("nav a", "Briefing")
	b.sees(".briefing", "Last known at missing cloudlets (5)", then.Events[4].Title)
}
