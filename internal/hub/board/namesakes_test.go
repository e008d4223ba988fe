package board_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/plight"
)

func TestDistrictsOfOneNameAreToldApartAndADistrictsOwnSilenceComesFirst(t *testing.T) {
	t.Parallel()
	r := smallRegion(t)
	for seq := range uint64(12) {
		doubt := apitest.Attic(9000 + seq)
		doubt.Where, doubt.Kind, doubt.Says, doubt.PleaChance = call.Where{}, call.DoubtfulKind, call.FollowUp, 5
		r.Call("p1", doubt)
	}
	ask := func(method, path string, body []byte) []byte {
		request, reply := httptest.NewRequest(method, path, bytes.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+apitest.AdminToken)
		if api.New(r.Options).ServeHTTP(reply, request); reply.Code >= http.StatusMultipleChoices {
			t.Fatal(reply.Code, reply.Body)
		}
		return reply.Body.Bytes()
	}
	name := apitest.DistrictName(1)
	ask(http.MethodPut, "/v1/rules/districts?by=ops", bytes.ReplaceAll(ask(http.MethodGet, "/v1/rules/districts", nil), []byte(apitest.DistrictName(2)), []byte(name)))
	b := open(t, r.Hub, apitest.CommanderToken)
	b.visit("#/districts/order=name")
	b.sees("tbody", name+" (d1)", name+" (d2)")
	b.until("$('td[data-heading=\"Possible pleas\"] a')?.innerText === '12' && [...document.querySelectorAll('tbody tr')].every((row) => row.offsetHeight < 40) && $('thead').offsetHeight < 60")

	b.visit("#/calls/notices")
	b.click("#view button", "Post a notice")
	b.fill("#question [name=notice]", "Leave now")
	b.fill("#question [name=sites]", name)
	b.click("#question button", "Post")
	b.sees("#question .error", "2 districts have that name", "d1, d2")
	b.fill("#question [name=sites]", name+" (d2)")
	b.click("#question button", "Post")
	b.sees("#view li", "Leave now", "p2, p302")

	b.visit("#/scenes/district=d299")
	b.sees("#view .warning", "Calls cannot arrive from p299, p599,")
}

func TestLiveHasRoomForAScenesPeopleAndWordsAndACrewCanTellWhoseNewsItIs(t *testing.T) {
	t.Parallel()
	h, one, other := storm(t, 2), apitest.AtElm(1, 12), apitest.AtElm(2, 12)
	one.Plight, other.Plight = plight.Plight{Signs: plight.AllSigns, People: 9}, plight.Plight{People: 2}
	h.Call("p0", one, other)
	url := serve(t, api.New(h.Options)).URL
	b := openAt(t, url, apitest.CommanderToken)
	b.sees("#gravest .what", "9+ people · may be dying")
	b.until("$('#gravest q').getBoundingClientRect().left + 200 < $('#gravest .what').getBoundingClientRect().right")
	b.until("(import('./gravest.js').then(({ reasonsOf }) => window.inADrill = reasonsOf({ reasons: [%q, 'may be dying', 'trapped', '2 people'] }, true)), window.inADrill === 'REAL · 2 people · may be dying')", calls.NoExercise)
	b.click("#gravest button", "Assign")
	b.assign("Boat 3")
	b.sees("#toast", "given to Boat 3")

	worse := apitest.Hurry(3, other, "She is not breathing")
	worse.Says, worse.Plight.Signs = call.Danger, plight.Dying
	h.Call("p0", worse)
	phone := openAt(t, url, h.Crew("Boat 3"))
	phone.sees("h2 + p", "New", worse.Text)
	phone.sees("main", "The same device sent C-p0-2.")
}

func TestAnAssignmentOutlastsAChangeOfLeader(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	h.Call("p0", apitest.AtElm(1, 12))
	var posts atomic.Int32
	hub := api.New(h.Options)
	b := openAt(t, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost || posts.Add(1) > 1 {
			hub.ServeHTTP(w, r)
			return
		}
		hub.ServeHTTP(httptest.NewRecorder(), r)
		w.WriteHeader(http.StatusServiceUnavailable)
	})).URL, apitest.CommanderToken)
	b.click("#gravest button", "Assign")
	b.assign("Boat 3")
	b.sees("#toast", "C-p0-1 is given to Boat 3")
	if row := must(h.Calls.Row("C-p0-1", 0, 0)); len(row.Decisions) != 1 {
		t.Errorf("it has %d decisions", len(row.Decisions))
	}
}
