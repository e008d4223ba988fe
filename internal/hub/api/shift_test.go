package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func (h *hub) rule(body string) {
	h.t.Helper()
	if w := h.as(apitest.CommanderToken, http.MethodPost, "/v1/rulings", body); w.Code != http.StatusCreated {
		h.t.Fatalf("%s: %d %s", body, w.Code, w.Body)
	}
}

func TestALateEventIsListedWithItsEpochUntilItIsDismissed(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0)
	h.PublishLate(-9, 1, "School collapsed")
	h.shelf.Add(1, "school")
	late := h.getAs(apitest.CommanderToken, "/v1/late")
	for _, want := range []string{"School collapsed", `"score":1100`, `"epoch":5997135`, `"shown_live":false`, apitest.Sample.Text, "/v1/photos/school"} {
		if !strings.Contains(late, want) || !strings.Contains(h.get("/v1/events/E-1"), want) {
			t.Errorf("no %s in %s, or in %s", want, late, h.get("/v1/events/E-1"))
		}
	}
	h.publish(1, 0, "School collapsed")
	h.publish(2, 0)
	if late := h.get("/v1/late"); !strings.Contains(late, `"shown_live":true`) {
		t.Errorf("after a live ranking listed it: %s", late)
	}
	h.rule(`{"action": "dismiss", "events": ["E-1"]}`)
	if late := h.get("/v1/late"); late != `{"events":[],"total":0}`+"\n" {
		t.Errorf("after a dismissal: %s", late)
	}
}

func TestWhyAnEventIsNotRanked(t *testing.T) {
	closing := func(e *ledger.Entry) {
		e.State.Catalog.Orders = []catalog.Order{{Seq: 1, Action: rules.Resolve, Events: []catalog.ID{1}}}
	}
	const resolve = `{"action": "resolve", "events": ["E-1"]}`
	for want, c := range map[string]struct {
		before, after string
		epochs        int64
		change        func(*ledger.Entry)
	}{
		`"closed","ruling":1,"action":"resolve","by":"sector-4"`: {resolve, "", 1, closing},
		`"reopening","ruling":1`:                                 {resolve, `{"action": "undo", "undoes": 1}`, 1, closing},
		`"muted","ruling":1`:                                     {`{"action": "mute", "reporter": "x"}`, "", 1, nil},
		`"withdrawn"`:                                            {"", "", 1, nil},
		`"no-reports"`:                                           {"", "", 6, nil},
		`"missing","cloudlets":["p0"]`: {"", "", 1, func(e *ledger.Entry) {
			e.Ranking.Complete, e.Ranking.Missing = false, []ranking.Missing{{ID: "p0", Reason: ranking.Unreachable, Since: e.Ranking.EndsAt}}
			e.Ranking.LastKnown = []ranking.LastKnown{{Event: ranking.Event{ID: "E-1"}, Missing: []string{"p0"}}}
		}},
		`"outscored","last_score":7000`: {"", "", 1, func(e *ledger.Entry) {
			e.Ranking.Events = slices.Repeat([]ranking.Event{{ID: "E-2", Score: 7000}}, 25)
		}},
	} {
		h := newHub(t)
		h.publish(0, 0, "a", "b")
		if c.before != "" {
			h.rule(c.before)
		}
		e := lt.Next(h.ledger, lt.Epoch+c.epochs)
		if c.change != nil {
			c.change(&e)
		}
		h.Publish(e)
		if c.after != "" {
			h.rule(c.after)
		}
		for _, path := range []string{"/v1/events/E-1", "/v1/events"} {
			if got := h.get(path); !strings.Contains(got, `"why_not":{"reason":`+want) {
				t.Errorf("%s lacks %s: %s", path, want, got)
			}
		}
	}
}

func TestAShiftListsWhatCameAndWent(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "before", "before", "before")
	h.publish(1, 0, "stays")
	h.publish(2, 0, "stays", "came and went")
	h.publish(3, 0, "stays")
	got := decode[struct {
		Events []struct {
			Title string
			First int64 `json:"first_epoch"`
			Most  int   `json:"most_reporters"`
		}
	}](t, h.get("/v1/events?since=5997145"))
	if fmt.Sprint(got.Events) != "[{stays 5997145 1200} {came and went 5997146 600}]" {
		t.Errorf("got %v", got.Events)
	}
}

func TestTheStepsHoldEachGazetteerOnce(t *testing.T) {
	h := newHub(t)
	places := make([]rules.Place, 5000)
	for i := range places {
		places[i] = rules.Place{Name: fmt.Sprint("Place ", i), At: geo.FromDegrees(29+float64(i)/5000, -90)}
	}
	if _, err := h.ledger.SetRules(ledger.RulesChange{By: "ops", At: lt.During(lt.Epoch), Places: &places}); err != nil {
		t.Fatal(err)
	}
	for after := range int64(4) {
		h.Publish(lt.Next(h.ledger, lt.Epoch+after, "a"))
		h.rule(fmt.Sprintf(`{"action": "rename", "events": ["E-1"], "name": "title %d"}`, after))
	}
	text := h.get("/v1/steps")
	steps := decode[ranking.Steps](t, text)
	if n := strings.Count(text, `"Place 4999"`); n != 1 || len(steps.Rules) != 4 {
		t.Errorf("the gazetteer is there %d times, for %d versions", n, len(steps.Rules))
	}
	for version, r := range steps.Rules {
		if r.Version() != version {
			t.Errorf("the rules %s came back as %s", version, r.Version())
		}
	}
	if n := strings.Count(h.get("/v1/map"), `"Place `); n < 500 || n > 4000 {
		t.Errorf("the map has %d places", n)
	}
}
