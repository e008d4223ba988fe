package api_test

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/peterstace/simplefeatures/geom"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
)

// later returns another message from the sender of apitest.Attic(1).
func (h *hub) later(seq uint64, says call.Word) call.Call {
	c := apitest.Attic(1)
	c.Seq, c.Key, c.Says, c.Received = seq, seq, says, h.Now().Add(time.Duration(seq)*time.Second)
	return c
}

func TestEveryFeedOfADrillIsMarked(t *testing.T) {
	for _, isDrill := range []bool{false, true} {
		made := apitest.New(t, 1)
		made.Cluster = func() api.Identity { return api.Identity{ID: "bay", Drill: isDrill} }
		h := serveHub(t, made)
		h.publish(0, 0, "a")
		h.Call("p0", apitest.Attic(1))
		for _, path := range strings.Fields(`rankings/latest.csv rankings/latest.geojson rankings/latest.kml rankings/latest.cot rankings/latest.cap
			calls.csv calls.geojson calls.kml calls.cot timeline.csv alerts.atom`) {
			w := h.do(http.MethodGet, "/v1/"+path, "")
			file := strings.ToLower(w.Body.String())
			if isMarked := strings.Contains(file, "exercise") || strings.Contains(file, "opex="); isMarked != isDrill || (w.Header().Get("Crest-Exercise") != "") != isDrill {
				t.Errorf("%s, in a drill (%t), gives %s", path, isDrill, file)
			}
		}
	}
}

func TestAnAreaIsCutAtTheDateLine(t *testing.T) {
	var areas []float64
	for _, lon := range []float64{10, 179.995, -179.995, 180} {
		h := newHub(t)
		e := lt.Next(h.ledger, lt.Epoch, "Flooding")
		e.Ranking.Events[0].Area = []ranking.Circle{{Location: ranking.Location{Lat: -16, Lon: lon}, RadiusM: 2000}}
		for n := range 20 {
			e.Ranking.Events[0].Area = append(e.Ranking.Events[0].Area, ranking.Circle{Location: ranking.Location{Lat: -16 + float64(n)/7, Lon: lon}, RadiusM: 900 + 37*int64(n)})
		}
		h.Publish(e)
		drawn := decode[geom.GeoJSONFeatureCollection](t, h.get("/v1/rankings/latest.geojson"))[0].Geometry
		west, east, _ := drawn.Envelope().MinMaxXYs()
		if areas = append(areas, drawn.Area()); west.X < -180 || east.X > 180 || math.Abs(drawn.Area()/areas[0]-1) > 0.01 {
			t.Errorf("at %v it is %s", lon, drawn.AsText())
		}
	}
}

func TestAMapLosesAnEventThatHasLeftAndShowsAnAllClear(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "a", "b")
	for after := range int64(5) {
		h.publish(after+1, 0, "a")
		if feed := h.get("/v1/rankings/latest.cot"); strings.Contains(feed, "E-2 is no longer ranked") != (after < 3) {
			t.Errorf("%d epochs later the feed is %s", after+1, feed)
		}
	}
	safe := h.later(2, call.AllClear)
	safe.Ends = []uint64{1}
	h.Call("p0", apitest.Attic(1), safe)
	for _, ending := range []string{"kml", "cot"} {
		if feed := h.get("/v1/calls." + ending); !strings.Contains(feed, "open, sender says it is over") {
			t.Errorf("the feed is %s", feed)
		}
	}
}

func TestARedactedRevisionIsTheSameAfterAPlaceIsAdded(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "Fire at Dorado Wharf")
	const path = "/v1/rankings/5997144.cap?revision=1"
	before := h.getAs(apitest.ViewerToken, path)
	h.do(http.MethodPost, "/v1/rulings", `{"action": "add-place", "name": "Dorado Wharf", "lat": 29.3, "lon": -89.9}`)
	h.publish(1, 0, "Fire at Dorado Wharf")
	other := serveHub(t, h.Hub)
	if after := other.getAs(apitest.ViewerToken, path); after != before || !strings.Contains(other.getAs(apitest.ViewerToken, "/v1/rankings/latest.cap"), "Dorado") {
		t.Errorf("%s became %s", before, after)
	}
}

func TestTheTimelineKeepsEachReturnOfACallAndHasUnreadRows(t *testing.T) {
	h, unread := newHub(t), apitest.Attic(9)
	unread.Kind, unread.Says, unread.PlacesNobody = call.UnreadKind, call.FollowUp, true
	h.Call("p0", apitest.Attic(1), unread)
	for seq := range uint64(3) {
		if h.do(http.MethodPost, "/v1/calls/C-p0-1", `{"state": "closed"}`); seq < 2 {
			h.Call("p0", h.later(seq+2, call.Danger))
		}
	}
	if strings.Contains(h.get("/v1/calls?state=all"), "C-p0-9") || !strings.Contains(h.get("/v1/calls?kind=unread"), "C-p0-9") {
		t.Fatal("the row is not among the unread")
	}
	if file := h.get("/v1/timeline.csv"); strings.Count(file, ",returned,") != 2 || strings.Count(file, "C-p0-9") != 1 {
		t.Errorf("the timeline is %s", file)
	}
}

func TestASpreadsheetTakesNoWordsForAValueOrAFormula(t *testing.T) {
	h := newHub(t)
	want := []string{"'TRUE", "'Jan 5", "'5 March 2027", "'$40", "'#N/A", "'4:30 pm", "x;'=1+1", "May Street", "12 Maple Lane", "true story; - ok"}
	var titles []string
	for _, cell := range want {
		titles = append(titles, strings.ReplaceAll(cell, "'", ""))
	}
	h.publish(0, 0, titles...)
	for i, row := range h.rows() {
		if row["title"] != want[i] {
			t.Errorf("%q became %q", titles[i], row["title"])
		}
	}
}

func TestRequestsAsProgramsWriteThem(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "a", "b")
	h.Call("p0", apitest.Attic(1))
	rows := make([]string, 1000)
	for i := range rows {
		rows[i] = fmt.Sprintf("\n        {\n            \"id\": \"C-p0-%d\",\n            \"seen\": 1\n        }", i+1)
	}
	for _, c := range []exchange{
		{200, "calls", `{"state": "closed", "calls": [` + strings.Join(rows, ",") + `]}`}, {200, "incidents/E-1", `{"pinned": true}`},
		{201, "rulings", `{"action": "mute", "reporter": "a", "expires": "2030-01-01T00:00:00+24:00"}`},
		{400, "rulings", `{"action": "add-place", "name": "Pier", "aliases": ["\u0000"], "lat": 29, "lon": -90}`},
	} {
		if w := h.do(http.MethodPost, "/v1/"+c.request, c.body); w.Code != c.status {
			t.Errorf("%s: %d %.200s", c.request, w.Code, w.Body)
		}
	}
	etag := h.do(http.MethodGet, "/v1/local/ranking", "").Header().Get("ETag")
	if w := h.do(http.MethodGet, "/v1/local/ranking", "", "If-None-Match", etag); w.Code != http.StatusNotModified {
		t.Errorf("an unchanged local ranking gives %d", w.Code)
	}
	if list := h.get("/v1/incidents?pinned=false"); strings.Contains(list, "E-1") || !strings.Contains(list, "E-2") {
		t.Errorf("the unpinned incidents are %s", list)
	}
}

func TestAViewerReadsNoFullNameInACall(t *testing.T) {
	h, plea := newHub(t), apitest.Attic(1)
	plea.Text = "Ines Varga is trapped upstairs"
	h.Call("p0", plea)
	for _, path := range strings.Fields("calls calls/C-p0-1 calls.csv calls.kml") {
		if seen := h.getAs(apitest.ViewerToken, "/v1/"+path); !strings.Contains(seen, "[name] is trapped upstairs") || strings.Contains(seen, "Varga") {
			t.Errorf("%s gives %s", path, seen)
		}
	}
}
