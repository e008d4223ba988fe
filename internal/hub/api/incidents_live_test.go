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
	"crest/internal/model/rules"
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

// closedWhileRanked gives the status after a ranking in each of some epochs, the last of which has so many reporters in place of 20.
func closedWhileRanked(t *testing.T, reporters uint64, epochs ...int64) string {
	h := newHub(t)
	for i, after := range append([]int64{0}, epochs...) {
		e := lt.Next(h.ledger, lt.Epoch+after, "Fire")
		if e.Ranking.Events[0].Reporters = 20; i == len(epochs) {
			e.Ranking.Events[0].Reporters = reporters
		}
		if h.Publish(e); i == 0 {
			h.do(http.MethodPost, "/v1/incidents/E-1", `{"status": "closed"}`)
		}
	}
	return decode[struct{ Status string }](t, h.get("/v1/incidents/E-1")).Status
}

func TestOnlyNewReportersReopenAnIncidentThatStaysRanked(t *testing.T) {
	window := int64(rules.Default().Settings.Window)
	for _, c := range []struct {
		reporters uint64
		epochs    []int64
		want      string
	}{
		{40, []int64{1}, "closed"}, {41, []int64{1}, "open"}, {21, []int64{2, window}, "closed"}, {21, []int64{2, window + 1}, "open"},
		{20, []int64{2, window + 1}, "closed"}, {20, []int64{100}, "closed"}, {21, []int64{100}, "open"},
	} {
		if got := closedWhileRanked(t, c.reporters, c.epochs...); got != c.want {
			t.Errorf("%+v is %s", c, got)
		}
	}
}

func TestAnOutageOfTheHubsIsNoAbsenceOfAnEvent(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "goes on", "left meanwhile", "leaves")
	h.do(http.MethodPost, "/v1/incidents/E-2", `{"status": "closed"}`)
	h.publish(1, 0, "goes on", "left meanwhile")
	h.publish(20, 0, "goes on", "left meanwhile", "leaves")
	for missed := int64(19); missed > 1; missed-- {
		e := lt.Next(h.ledger, lt.Epoch+missed, "goes on")
		e.Ranking.PublishedAt = h.Now()
		h.Publish(e)
	}
	for id, want := range map[string]int{"E-1": 0, "E-2": 1, "E-3": 1} {
		if page := h.get("/v1/incidents/" + id); strings.Count(page, `"what":"returned"`) != want || decode[struct{ Status string }](t, page).Status != "open" {
			t.Errorf("%s is %s", id, page)
		}
	}
}

func TestAPartOfWorkInHandIsAnIncidentThoughItIsNotRanked(t *testing.T) {
	for handling, want := range map[string]bool{`{"owner": "Boat 3", "pinned": true}`: true, `{"owner": "Boat 3", "status": "closed"}`: false, "": false} {
		h := newHub(t)
		h.publish(0, 0, "Fire")
		h.do(http.MethodPost, "/v1/incidents/E-1", handling)
		e := lt.Next(h.ledger, lt.Epoch+1, "Fire")
		e.Ranking.Changes = []ranking.Change{{Seq: 1, Epoch: lt.Epoch + 1, Type: ranking.Split, From: []string{"E-1"}, To: []string{"E-1", "E-2"}}}
		h.Publish(e)
		if list := h.get("/v1/incidents"); strings.Contains(list, "E-2") != want || want && !strings.Contains(list, `"id":"E-2","status":"open","owner":"Boat 3","ticket":"","pinned":true`) {
			t.Errorf("after %q the list is %s", handling, list)
		}
	}
}

func TestAPastEpochThatRevealsACrowdReopensAnIncident(t *testing.T) {
	for _, c := range []struct {
		epoch     int64
		reporters uint64
		want      string
	}{
		{-4, 101, "closed"}, {-3, 101, "closed"}, {-4, 201, "open"}, {-1, 6, "closed"}, {-1, 7, "open"},
		{2, 6, "closed"}, {2, 7, "open"}, {3, 6, "closed"}, {3, 7, "open"},
	} {
		h := newHub(t)
		publish := func(epoch int64, reporters uint64) {
			e := lt.Next(h.ledger, lt.Epoch+4+epoch, "Fire")
			if e.Ranking.Events[0].Reporters = reporters; e.Ranking.PublishedAt.Before(h.Now()) {
				e.Ranking.PublishedAt = h.Now()
			}
			h.Publish(e)
		}
		publish(-4, 100)
		publish(-1, 3)
		publish(0, 3)
		h.do(http.MethodPost, "/v1/incidents/E-1", `{"status": "closed"}`)
		publish(2, 3)
		publish(4, 3)
		publish(c.epoch, c.reporters)
		if got := decode[struct{ Status string }](t, h.get("/v1/incidents/E-1")).Status; got != c.want {
			t.Errorf("%+v is %s", c, got)
		}
	}
}

func TestAnIncidentWithoutAPositionFollowsItsCloudletsOutOfADistrictThatIsGone(t *testing.T) {
	h := twoDistricts(t)
	e := lt.Next(h.ledger, lt.Epoch+3, "Fire at ours School")
	e.Ranking.Events[0].District, e.Ranking.Events[0].Location = "ours", nil
	h.Publish(e)
	h.do(http.MethodPut, "/v1/rules/districts", `{"type": "FeatureCollection", "features": [
		{"type": "Feature", "id": "inland", "geometry": {"type": "Polygon", "coordinates": [[[-91, 30], [-89, 30], [-89, 31], [-91, 31]]]}},
		{"type": "Feature", "id": "shore", "geometry": {"type": "Polygon", "coordinates": [[[-91, 28], [-89, 28], [-89, 30], [-91, 30]]]}}]}`)
	h.Publish(lt.Next(h.ledger, lt.Epoch+9))
	if list := h.get("/v1/incidents?district=shore"); !strings.Contains(list, `"E-1"`) {
		t.Errorf("the new district has %s", list)
	}
}
