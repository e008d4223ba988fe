package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

func TestAnIncidentWithoutAPositionFollowsItsCloudletsOutOfADistrictThatShrinks(t *testing.T) {
	// All the cloudlets of "ours" come to lie in "shore". The strip that is left gets the given ID.
	follows := func(strip string) bool {
		h := twoDistricts(t)
		e := lt.Next(h.ledger, lt.Epoch+3, "Fire at ours School")
		e.Ranking.Events[0].District, e.Ranking.Events[0].Location = "ours", nil
		h.Publish(e)
		w := h.do(http.MethodPut, "/v1/rules/districts", fmt.Sprintf(`{"type": "FeatureCollection", "features": [
			{"type": "Feature", "id": %q, "geometry": {"type": "Polygon", "coordinates": [[[-91, 29.9], [-89, 29.9], [-89, 30], [-91, 30]]]}},
			{"type": "Feature", "id": "shore", "geometry": {"type": "Polygon", "coordinates": [[[-91, 29], [-89, 29], [-89, 29.9], [-91, 29.9]]]}}]}`, strip))
		if w.Code >= http.StatusMultipleChoices {
			t.Fatalf("the borders get %s", w.Body)
		}
		h.Publish(lt.Next(h.ledger, lt.Epoch+9))
		return strings.Contains(h.get("/v1/incidents?district=shore"), `"E-1"`)
	}
	if !follows("inland") {
		t.Fatal("the incident stays in a district that is gone")
	}
	if !follows("ours") {
		t.Error("the district that has all its cloudlets lacks the incident")
	}
}

func TestAnIncidentWithoutAPositionGoesWithTheCloudletThatHadMostOfIt(t *testing.T) {
	for most, home := range []string{"shore", "ours"} {
		h := twoDistricts(t)
		e, scores := lt.Next(h.ledger, lt.Epoch+3, "Fire at ours School"), []uint64{1, 1}
		e.Ranking.Events[0].District, e.Ranking.Events[0].Location, scores[most] = "ours", nil, 9
		e.Snapshot = &step.Snapshot{Epoch: e.Step.Epoch, Producers: []string{"p0", "p1"}, Events: []step.Shares{{ID: 1, Holders: []int{0, 1}, Scores: scores}}}
		h.Publish(e)
		drawBordersAroundEachCloudlet(h)
		h.Publish(lt.Next(h.ledger, lt.Epoch+9))
		if got := decode[struct{ District string }](t, h.get("/v1/incidents/E-1")).District; got != home {
			t.Errorf("that of p%d is in %q", most, got)
		}
	}
}

// drawBordersAroundEachCloudlet puts p0 in "shore", and p1 in "ours".
func drawBordersAroundEachCloudlet(h *hub) {
	around := func(id, cloudlet string) string {
		lat, lon := h.ledger.FirstRules().Sites[cloudlet].Degrees()
		return fmt.Sprintf(`{"type": "Feature", "id": %q, "geometry": {"type": "Polygon", "coordinates": [[[%[2]f, %[4]f], [%[3]f, %[4]f], [%[3]f, %[5]f], [%[2]f, %[5]f]]]}}`,
			id, lon-0.002, lon+0.002, lat-0.002, lat+0.002)
	}
	h.do(http.MethodPut, "/v1/rules/districts", `{"type": "FeatureCollection", "features": [`+around("shore", "p0")+","+around("ours", "p1")+"]}")
}

func TestOldIncidentsWithoutAPositionAllLeaveADistrictThatHasShrunk(t *testing.T) {
	const old = 80
	h := twoDistricts(t)
	for n := range old {
		e := lt.Next(h.ledger, lt.Epoch+3+int64(n), make([]string, 10+n)...)
		e.Ranking.Events = e.Ranking.Events[9+n:]
		e.Ranking.Events[0].District, e.Ranking.Events[0].Location = "ours", nil
		e.Snapshot = &step.Snapshot{Epoch: e.Step.Epoch, Producers: []string{"p0"}, Events: []step.Shares{{ID: catalog.ID(10 + n), Holders: []int{0}, Scores: []uint64{1}}}}
		h.Publish(e)
	}
	h.Publish(lt.Next(h.ledger, lt.Epoch+200))
	drawBordersAroundEachCloudlet(h)
	var moved []int
	for step := range int64(3) {
		h.Publish(lt.Next(h.ledger, lt.Epoch+209+step))
		moved = append(moved, decode[struct{ Total int }](t, h.get("/v1/incidents?district=shore")).Total)
	}
	if moved[0] >= old || moved[2] != old {
		t.Errorf("after each step, so many of %d have moved: %v", old, moved)
	}
}
