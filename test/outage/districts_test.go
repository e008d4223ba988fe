package outage

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

// halves returns two districts that meet at a latitude.
func halves(border float64) string {
	const half = `{"type": "Feature", "properties": {"id": %q, "name": "A parish"},
		"geometry": {"type": "Polygon", "coordinates": [[[-91, %[2]g], [-89, %[2]g], [-89, %[3]g], [-91, %[3]g], [-91, %[2]g]]]}}`
	return `{"type": "FeatureCollection", "features": [` + fmt.Sprintf(half, "south", 29.0, border) + "," + fmt.Sprintf(half, "north", border, 30.0) + "]}"
}

func TestEachDistrictHasARankingOfItsOwn(t *testing.T) {
	r := start(t, plan{hubs: 3, k: "2", districts: halves(29.575)})
	r.tell(near, market, 9)
	r.tell(third, depot, 8)
	r.tell(far, chapel, 5)
	r.tell(near, school, 4)
	r.tell(third, library, 3)
	ranks := func(district string, scenes ...scene) (p published) {
		t.Helper()
		r.until(fmt.Sprint(district, " ranks ", scenes), func() bool {
			p = get[published](r, "/v1/districts/"+district+"/rankings/latest")
			right := p.District == district && len(p.Events) == len(scenes)
			for i, s := range scenes {
				right = right && p.at(s).Rank == i+1 && p.at(s).District == district
			}
			return right
		})
		return p
	}
	r.ranked(market, depot)
	ranks("south", market, depot)
	first := ranks("north", chapel, school)
	id := first.at(chapel).ID
	for path, want := range map[string]string{
		"/v1/districts":                           `"id":"north","name":"A parish","cloudlets":0,"missing":[],"events":2,"reporters":9`,
		"/v1/events/" + id:                        `"rank_in":"north"`,
		"/v1/events/" + id + "?":                  `"texts":["` + chapel.text,
		"/v1/events/" + id + "/history":           `"reporters":5,"rank_in":"north"`,
		"/v1/events/" + id + "/reports":           chapel.text,
		"/v1/incidents":                           `"` + id + `"`,
		"/v1/districts/north/rankings/latest.csv": "\n1," + id + ",",
		"/v1/districts/north/rankings/latest.cap": "District north. Epoch",
		"/v1/districts/east/rankings/latest":      "there is no district",
	} {
		r.until(path+" has "+want, func() bool {
			_, answer := r.request(http.MethodGet, path, "")
			return strings.Contains(string(answer), want)
		})
	}
	for _, query := range []string{"", "?k=1", "?kind=fire"} {
		if p := get[published](r, "/v1/rankings/latest"+query); p.Districts != nil || p.at(market).District != "south" {
			t.Errorf("the whole region's ranking%s is %+v", query, p.Ranking)
		}
	}

	heal := cut(r, far)
	leader := r.nodes.Hubs[r.leader()]
	r.kill(leader)
	leader.Revive()
	r.without(far)
	if p := ranks("north", school, library); p.Complete || len(p.LastKnown) != 1 || p.LastKnown[0].ID != id {
		t.Errorf("without its cloudlet, the district's ranking is %+v", p.Ranking)
	}
	heal()
	r.rule("resolve", ranks("north", chapel, school).at(school).ID)
	ranks("north", chapel, library)

	r.crest("rule", "load", "--districts", r.write("moved.geojson", halves(29.625)), "--district-k", "3")
	if p := ranks("south", market, depot, chapel); p.at(chapel).ID != id {
		t.Errorf("%s has become %s in its new home", id, p.at(chapel).ID)
	}
	ranks("north", library)
	if then := get[published](r, fmt.Sprintf("/v1/districts/north/rankings/%d?revision=%d", first.Epoch, first.Revision)); then.String() != first.String() {
		t.Errorf("%v has become %v", first, then)
	}
}
