package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/plight"
)

type shownScene struct {
	ID, Title, Owner, Report string
	Urgency                  int
	News                     bool
	Calls, Teams, Unplaced   []string
	Households               []calls.Row
}

type scenePage struct {
	Scenes []shownScene
	Counts calls.SceneCounts
	Next   string
}

func (h *hub) scene(token, id string) shownScene {
	h.t.Helper()
	return decode[shownScene](h.t, h.getAs(token, "/v1/scenes/"+id))
}

// scenes gives a line for each.
func (h *hub) scenes(token, query string) string {
	h.t.Helper()
	var lines []string
	for _, s := range decode[scenePage](h.t, h.getAs(token, "/v1/scenes"+query)).Scenes {
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprint(s.Title, " ", s.Calls, " ", s.Owner, " ", s.Report, map[bool]string{true: " news"}[s.News])), " "))
	}
	return strings.ReplaceAll(strings.Join(lines, "; "), "C-p0-", "")
}

func (h *hub) wantScenes(token, query, want string) {
	h.t.Helper()
	if got := h.scenes(token, query); got != want {
		h.t.Fatalf("the scenes%s are %q, and should be %q", query, got, want)
	}
}

// decideOn sends some fields of a decision on a scene as it was read.
func (h *hub) decideOn(token string, seen shownScene, fields string, headers ...string) *httptest.ResponseRecorder {
	var sights []call.Sight
	for _, row := range seen.Households {
		sights = append(sights, call.Sight{ID: row.ID, Seen: row.Version})
	}
	named, _ := json.Marshal(sights)
	return h.do(http.MethodPost, "/v1/scenes/"+seen.ID, fmt.Sprintf(`{%s, "calls": %s}`, fields, named), append(headers, "Authorization", "Bearer "+token)...)
}

func (h *hub) mustDecide(token, id, fields string) {
	h.t.Helper()
	if w := h.decideOn(token, h.scene(token, id), fields); w.Code != http.StatusOK {
		h.t.Fatalf("%s: %d %s", fields, w.Code, w.Body)
	}
}

const sendBoat3 = `"owner": "Boat 3", "state": "acknowledged"`

// elmStreet has two phones that plead for number 12, and one for number 20.
func elmStreet(t *testing.T) *hub {
	h := newHub(t)
	h.Call("p0", apitest.AtElm(1, 12), apitest.AtElm(2, 12), apitest.AtElm(3, 20))
	return h
}

func TestScenesAreListedByTheirGravestCall(t *testing.T) {
	h := elmStreet(t)
	h.wantScenes(token, "", "12 Elm Street [1 2]; 20 Elm Street [3]")
	dying := apitest.AtElm(4, 20)
	dying.Plight.Signs |= plight.Dying
	h.Call("p0", dying)
	h.wantScenes(token, "", "20 Elm Street [4 3]; 12 Elm Street [1 2]")
	first := decode[scenePage](t, h.get("/v1/scenes?limit=1"))
	h.wantScenes(token, "?after="+first.Next, "12 Elm Street [1 2]")
	if gravest := decode[calls.Row](t, h.get("/v1/calls/C-p0-4")); first.Scenes[0].Urgency != gravest.Urgency || first.Counts.Gravest != "S-p0-3" || first.Counts.Calls != 4 {
		t.Errorf("the page is %+v, and its gravest call has the urgency %d", first, gravest.Urgency)
	}
	h.do(http.MethodPost, "/v1/calls/C-p0-3", `{"state": "closed"}`)
	if rest := h.scene(token, "S-p0-3"); rest.ID != "S-p0-4" {
		t.Errorf("the ID of a closed call leads to %+v", rest)
	}
	for _, query := range []string{"show=mine", "after=7", "households=x", "limit=0", "district=none"} {
		wantRefusal(t, h.do(http.MethodGet, "/v1/scenes?"+query, ""), http.StatusBadRequest, "")
	}
}

func TestADecisionOnASceneCoversOnlyWhatItsAuthorSaw(t *testing.T) {
	h := elmStreet(t)
	seen := h.scene(token, "S-p0-1")
	h.Call("p0", apitest.AtElm(4, 12), apitest.Hurry(5, apitest.AtElm(2, 12), "the water is at the roof"))
	if got := decode[calls.Coverage](t, h.decideOn(token, seen, `"state": "closed"`).Body.String()); fmt.Sprint(got.Covered, got.Spared) != "[C-p0-1] [C-p0-2]" {
		t.Errorf("the closing did %+v", got)
	}
	h.wantScenes(token, "", "12 Elm Street [2 4]; 20 Elm Street [3]")
}

func TestASecondTeamIsSentOnlyAfterAWarning(t *testing.T) {
	h := elmStreet(t)
	before := h.scene(token, "S-p0-1")
	h.mustDecide(apitest.CommanderToken, "S-p0-1", sendBoat3)
	wantRefusal(t, h.decideOn(token, before, `"owner": "Boat 5"`), http.StatusConflict, "has been given to Boat 3")

	lookingOn := apitest.AtElm(5, 12)
	lookingOn.Text = "People are trapped in the house behind 12 Elm Street"
	h.Call("p0", apitest.AtElm(4, 12), lookingOn)
	h.wantScenes(token, "?show=news", "12 Elm Street [1 2 4] Boat 3 news")
	onlyTheNew := h.scene(token, "S-p0-1")
	onlyTheNew.Households = onlyTheNew.Households[2:]
	for _, seen := range []shownScene{onlyTheNew, h.scene(token, "S-p0-5")} {
		if w := h.decideOn(token, seen, `"owner": "Boat 5"`); w.Code != http.StatusConflict || !strings.Contains(w.Body.String(), `"teams":["Boat 3"]`) {
			t.Errorf("%s: %d %s", seen.ID, w.Code, w.Body)
		}
	}
	h.mustDecide(token, "S-p0-3", `"owner": "Boat 5"`)
	h.mustDecide(token, "S-p0-5", `"owner": "Boat 7", "despite": ["boat3"]`)
	h.decideOn(token, onlyTheNew, `"owner": "Boat 9", "state": "acknowledged", "despite": ["Boat 3", "Boat 7"]`)
	if s := h.scene(token, "S-p0-1"); fmt.Sprint(s.Teams) != "[Boat 3 Boat 9]" || !s.News {
		t.Errorf("a scene with two teams is %+v", s)
	}
}

func TestACrewSeesAndReportsOnOnlyItsOwnScenes(t *testing.T) {
	h := elmStreet(t)
	crew, other := h.Crew("Boat 3"), h.Crew("Boat 5")
	h.mustDecide(token, "S-p0-1", `"owner": "boat 3"`)
	h.wantScenes(crew, "", "12 Elm Street [1 2] boat 3")
	if seen := h.getAs(other, "/v1/scenes?districts&households=9"); strings.Contains(seen, "Elm") || strings.Contains(seen, "S-p0") {
		t.Errorf("another crew gets %s", seen)
	}
	wantRefusal(t, h.as(crew, http.MethodGet, "/v1/scenes/S-p0-3", ""), http.StatusNotFound, "no such scene")
	wantRefusal(t, h.as(crew, http.MethodGet, "/v1/scenes?owner=Boat+5", ""), http.StatusForbidden, "")
	own, theirs := h.scene(crew, "S-p0-1"), h.scene(token, "S-p0-3")
	mixed := own
	mixed.Households = append(theirs.Households, own.Households...)
	for _, w := range []*httptest.ResponseRecorder{
		h.decideOn(other, own, `"report": "rescued"`), h.decideOn(crew, theirs, `"report": "rescued"`), h.decideOn(crew, mixed, `"report": "rescued"`),
		h.decideOn(crew, own, `"state": "closed"`), h.decideOn(crew, own, `"report": "arrived", "owner": "Boat 5"`), h.decideOn(token, own, `"report": "rescued"`),
	} {
		wantRefusal(t, w, http.StatusForbidden, "crew")
	}
	for route := range api.LeastRoles() {
		if method, path, _ := strings.Cut(route, " "); !strings.HasPrefix(path, "/v1/scenes") {
			wantRefusal(t, h.as(crew, method, path, "{}"), http.StatusForbidden, "the role crew")
		}
	}

	h.mustDecide(crew, "S-p0-1", `"report": "arrived"`)
	h.wantScenes(token, "?owner=BOAT3", "12 Elm Street [1 2] boat 3 arrived")
	there := h.scene(crew, "S-p0-1")
	for range 2 { // The first reply may be lost.
		if w := h.decideOn(crew, there, `"report": "rescued"`, "Idempotency-Key", "once"); w.Code != http.StatusOK {
			t.Errorf("%d %s", w.Code, w.Body)
		}
	}
	h.wantScenes(token, "", "20 Elm Street [3]")
	if timeline := h.get("/v1/timeline.csv"); strings.Count(timeline, ",rescued,closed,,,Boat 3,") != 2 {
		t.Errorf("the timeline is %s", timeline)
	}
}

func TestNobodyFoundHandsASceneBackToTheCommanders(t *testing.T) {
	h := elmStreet(t)
	crew := h.Crew("Boat 3")
	h.mustDecide(token, "S-p0-1", sendBoat3)
	h.mustDecide(crew, "S-p0-1", `"report": "nobody-found", "note": "the house is empty"`)
	h.wantScenes(crew, "", "")
	h.wantScenes(token, "?show=unowned", "12 Elm Street [1 2] nobody-found; 20 Elm Street [3]")

	h.mustDecide(token, "S-p0-1", sendBoat3)
	h.wantScenes(crew, "", "12 Elm Street [1 2] Boat 3")
	oneFlat := h.scene(crew, "S-p0-1")
	oneFlat.Households = oneFlat.Households[:1]
	h.decideOn(crew, oneFlat, `"report": "nobody-found"`)
	h.mustDecide(crew, "S-p0-1", `"report": "arrived"`)
	h.wantScenes(token, "?show=news", "12 Elm Street [1 2] Boat 3 arrived news")
	h.mustDecide(crew, "S-p0-1", `"report": "rescued"`)
	h.wantScenes(token, "", "12 Elm Street [1] rescued; 20 Elm Street [3]")
}

func TestNoReportOfACrewsHidesAWordFromTheCommanders(t *testing.T) {
	h := elmStreet(t)
	crew := h.Crew("Boat 3")
	h.mustDecide(token, "S-p0-1", sendBoat3)
	h.Call("p0", apitest.Hurry(4, apitest.AtElm(2, 12), "my father is in the shed"), apitest.AtElm(5, 12))
	h.mustDecide(crew, "S-p0-1", `"report": "arrived"`)
	h.wantScenes(token, "?show=news", "12 Elm Street [1 2 5] Boat 3 arrived news")
	h.mustDecide(crew, "S-p0-1", `"report": "rescued"`)
	h.wantScenes(token, "?show=news", "12 Elm Street [2 5] Boat 3 rescued news")
	h.mustDecide(token, "S-p0-1", `"state": "closed"`)

	h.Call("p0", apitest.Hurry(6, apitest.AtElm(1, 12), "they left my aunt behind"))
	h.wantScenes(token, "?show=news", "12 Elm Street [1] Boat 3 news")
	if h.mustDecide(crew, "S-p0-1", `"report": "arrived"`); h.scene(token, "S-p0-1").Households[0].Conflict {
		t.Error("a report on a reopened call is taken for a conflict")
	}
}

func TestACallWithoutAPlaceGoesWithItsDevicesOther(t *testing.T) {
	h := elmStreet(t)
	father := apitest.Hurry(4, apitest.AtElm(3, 20), "My father is not breathing")
	father.Says = call.Danger
	h.Call("p0", father)
	if s := h.scene(token, "C-p0-4"); fmt.Sprint(s.Title, s.Calls, s.Unplaced) != "20 Elm Street[C-p0-3 C-p0-4] [C-p0-4]" {
		t.Errorf("the scene is %+v", s)
	}
}

func TestAViewerGetsScenesRedacted(t *testing.T) {
	h := newHub(t)
	h.Call("p0", apitest.AtElm(1, 4512), apitest.AtElm(2, 4512))
	h.mustDecide(token, "S-p0-1", `"owner": "Ana, 504-555-0199", "note": "Mrs Duval"`)
	for _, path := range []string{"/v1/scenes?households=5", "/v1/scenes/S-p0-1"} {
		full, seen := h.get(path), h.getAs(apitest.ViewerToken, path)
		for _, secret := range []string{"4512", "555-0001", "555-0199", "device-1", "29.31234", "Duval"} {
			if !strings.Contains(full, secret) || strings.Contains(seen, secret) || !strings.Contains(seen, "We are trapped") {
				t.Errorf("%s, %q: a commander gets %s and a viewer %s", path, secret, full, seen)
			}
		}
	}
	wantRefusal(t, h.as(apitest.ViewerToken, http.MethodGet, "/v1/scenes?owner=Ana", ""), http.StatusForbidden, "observer")
}

func TestAWarningNamesEveryTeamThatAnAssignmentMustKnowOf(t *testing.T) {
	h := newHub(t)
	for seq := uint64(1); seq <= 30; seq++ {
		pin := apitest.AtElm(seq, 12)
		pin.Place, pin.House = "", ""
		h.Call("p0", pin)
		var teams []string
		for _, near := range decode[struct{ Nearby []struct{ Owner string } }](t, h.get(fmt.Sprint("/v1/scenes/S-p0-", seq))).Nearby {
			teams = append(teams, near.Owner)
		}
		despite, _ := json.Marshal(teams)
		h.mustDecide(token, fmt.Sprint("S-p0-", seq), fmt.Sprintf(`"owner": "Boat %d", "despite": %s`, seq, despite))
	}
}

func TestASceneSaysTheWorstOfAllItsHouseholds(t *testing.T) {
	h, couple, children := newHub(t), apitest.AtElm(1, 12), apitest.AtElm(2, 12)
	couple.Plight, children.Plight = plight.Plight{Signs: plight.Water | plight.Trapped, People: 2}, plight.Plight{Signs: plight.Frail, People: 3}
	worse := apitest.AtElm(1, 12)
	worse.Seq, worse.Key, worse.Text, worse.Plight.Signs, worse.Received = 3, 3, "Ana is not breathing", plight.Dying, worse.Received.Add(1e8)
	h.Call("p0", couple, children, worse, apitest.Hurry(4, couple, "please hurry"))
	type summary struct {
		Text    string
		People  int
		Reasons []string
	}
	got := decode[struct{ Scenes []summary }](t, h.get("/v1/scenes")).Scenes
	if want := "[{Ana is not breathing 3 [may be dying in water trapped young, old or frail 3 people or more]}]"; fmt.Sprint(got) != want {
		t.Errorf("the scenes are %v, and should be %s", got, want)
	}
	if seen := h.getAs(apitest.ViewerToken, "/v1/scenes"); strings.Contains(seen, "Ana") {
		t.Errorf("a viewer gets %s", seen)
	}
}

func TestNewsIsListedByItsOwnGravity(t *testing.T) {
	h, home := elmStreet(t), apitest.AtElm(4, 30)
	home.Plight.People = 64
	h.Call("p0", home)
	for _, id := range []string{"S-p0-1", "S-p0-3", "S-p0-4"} {
		h.mustDecide(token, id, sendBoat3)
	}
	worse := apitest.Hurry(5, apitest.AtElm(2, 12), "Ana is not breathing")
	worse.Plight.Signs = plight.Dying
	later := apitest.Hurry(8, worse, "hello?")
	h.Call("p0", worse, apitest.Hurry(6, home, "thank you"), apitest.Hurry(7, apitest.AtElm(3, 20), "still here"), later)
	h.Call("p0", apitest.Hurry(9, apitest.Hurry(0, apitest.AtElm(3, 20), ""), "we see the boat"))
	type page struct {
		Scenes []struct {
			Said struct {
				Text    string
				Reasons []string
			}
		}
		Next string
	}
	first := decode[page](t, h.get("/v1/scenes?show=news&limit=2"))
	got := fmt.Sprint(first.Scenes, decode[page](t, h.get("/v1/scenes?show=news&after="+first.Next)).Scenes)
	if want := "[{{Ana is not breathing [may be dying]}} {{we see the boat []}}] [{{thank you []}}]"; got != want {
		t.Errorf("the news is %s, and should be %s", got, want)
	}
	if seen := h.getAs(apitest.ViewerToken, "/v1/scenes?show=news"); strings.Contains(seen, "Ana") {
		t.Errorf("a viewer gets %s", seen)
	}
}

func TestASceneQuotesWhoeverMayBeDyingHoweverLongItsRow(t *testing.T) {
	h, home := newHub(t), apitest.AtElm(1, 12)
	home.Plight.People = 64
	h.Call("p0", home)
	for seq := range uint64(60) {
		h.Call("p0", apitest.Hurry(2+seq, home, fmt.Sprint("please hurry ", seq)))
	}
	worse := apitest.Hurry(62, home, "Ana is not breathing")
	worse.Plight.Signs = plight.Dying
	h.Call("p0", worse)
	if got := decode[struct{ Text string }](t, h.get("/v1/scenes/S-p0-1")).Text; got != worse.Text {
		t.Errorf("the scene quotes %q", got)
	}
}

func TestAListOfCallsGetsNoSecondTeamWithoutAWarning(t *testing.T) {
	h := elmStreet(t)
	for _, step := range []struct {
		fields, id   string
		seen, status int
	}{
		{`"owner": "Boat 3"`, "C-p0-1", 1, http.StatusOK},
		{`"owner": "Boat 4"`, "C-p0-1", 2, http.StatusOK},
		{`"owner": "Boat 5"`, "C-p0-2", 1, http.StatusConflict},
		{`"owner": "Boat 5", "despite": ["Boat 4"]`, "C-p0-2", 1, http.StatusOK},
	} {
		if w := h.do(http.MethodPost, "/v1/calls", fmt.Sprintf(`{%s, "calls": [{"id": %q, "seen": %d}]}`, step.fields, step.id, step.seen)); w.Code != step.status {
			t.Errorf("%s for %s: %d %s", step.fields, step.id, w.Code, w.Body)
		}
	}
}

func TestAStrayWordOrALandmarkIsNoTitleWhereThePleaFits(t *testing.T) {
	h, stray, behind, long := newHub(t), apitest.AtElm(1, 12), apitest.AtElm(2, 40), apitest.AtElm(3, 80)
	stray.Text, stray.Place, stray.House = "I cannot swim, help", "swim", ""
	behind.Text = "Trapped behind 40 Elm Street"
	long.Text, long.Place, long.House = strings.Repeat("Please hurry. ", 6)+"We are in Hogneck", "Hogneck", ""
	h.Call("p0", stray, behind, long)
	h.wantScenes(token, "", "I cannot swim, help [1]; Trapped behind 40 Elm Street [2]; Hogneck [3]")
}
