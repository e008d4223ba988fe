package api_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
)

func TestPagesHoldEveryIncidentWhateverComesBetweenThem(t *testing.T) {
	const events = 12
	for seed := range uint64(8) {
		h, dice, after := newHub(t), rand.New(rand.NewPCG(seed, 0)), int64(0)
		h.publish(0, 0, make([]string, events)...)
		rank := func(isOut func(ranking.Event) bool) {
			after++
			e := lt.Next(h.ledger, lt.Epoch+after, make([]string, events)...)
			e.Ranking.Events = slices.DeleteFunc(e.Ranking.Events, isOut)
			h.Publish(e)
		}
		everyOther := func(e ranking.Event) bool { return e.Rank%2 == 0 }
		rank(everyOther)
		listed, isSteady := map[string]int{}, seed == 0
		for next, first := "", true; first || next != ""; first = false {
			page := decode[struct {
				Incidents []struct{ ID string }
				Next      string
			}](t, h.get("/v1/incidents?limit=2&after="+next))
			for _, in := range page.Incidents {
				if listed[in.ID]++; isSteady && listed[in.ID] > 1 {
					t.Errorf("%s came twice", in.ID)
				}
			}
			if next = page.Next; isSteady {
				rank(everyOther)
				continue
			}
			rank(func(ranking.Event) bool { return dice.IntN(3) > 0 })
			h.do(http.MethodPost, fmt.Sprint("/v1/incidents/E-", 1+dice.IntN(events)), fmt.Sprintf(`{"pinned": %t}`, dice.IntN(2) == 0))
		}
		if len(listed) != events {
			t.Errorf("with seed %d the pages hold %v", seed, listed)
		}
	}
}

func TestAClosedIncidentReopensOnceLaterReportsAloneRankIt(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "goes on", "fades")
	for _, id := range []string{"E-1", "E-2"} {
		h.do(http.MethodPost, "/v1/incidents/"+id, `{"status": "closed"}`) // in the next epoch
	}
	window := int64(h.ledger.FirstRules().Settings.Window)
	for after := int64(1); after <= window+2; after++ {
		titles, want := []string{"goes on", "fades"}, `"total":0`
		if after > window {
			titles, want = titles[:1], `"total":1`
		}
		if h.publish(after, 0, titles...); !strings.Contains(h.get("/v1/incidents"), want) {
			t.Errorf("after %d epochs the open incidents are %s", after, h.get("/v1/incidents"))
		}
	}
	if page := h.get("/v1/incidents/E-1"); strings.Count(page, `"what":"returned"`) != 1 || strings.Contains(page, "review") {
		t.Errorf("it is %s", page)
	}
}

func TestAnOutageOfTheHubsIsNoAbsenceOfAnEvent(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "goes on", "leaves")
	h.publish(1, 0, "goes on")
	h.publish(100, 0, "goes on", "leaves")
	for id, want := range map[string]bool{"E-1": false, "E-2": true} {
		if page := h.get("/v1/incidents/" + id); strings.Contains(page, "returned") != want {
			t.Errorf("%s is %s", id, page)
		}
	}
}
