package api_test

import (
	"encoding/csv"
	"encoding/xml"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/peterstace/simplefeatures/geom"
	"github.com/santhosh-tekuri/jsonschema/v6"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
)

var awkwardTitles = []string{"Inundación en Peñón", "a, \"b\"\n<c> & ]]> \x00\x1b", "الجسر مغلق Route 9?", "no location"}

func (h *hub) publishAwkward() {
	e := lt.Partial(lt.Next(h.ledger, lt.Epoch, awkwardTitles...), 2)
	e.Ranking.Events[3].Location = nil
	e.Ranking.Unresolved = []ranking.Unresolved{{Guard: "G-1", Score: 70, Name: "old pier"}}
	e.Ranking.Totals = map[string]ranking.Total{"flood": {Reports: 90, Ranked: 60}, "fire": {Reports: 5}}
	wide := &e.Ranking.Events[1]
	wide.Kind, wide.Kinds, wide.Disputed = "flood", []string{"flood", "rescue"}, 37
	for _, lon := range []float64{-89.92, -89.91, -89.8} {
		wide.Area = append(wide.Area, ranking.Circle{Location: ranking.Location{Lat: 29.3, Lon: lon}, RadiusM: 1000})
	}
	lt.Commit(h.t, h.ledger, e)
}

// rows returns the latest CSV's rows by column name.
func (h *hub) rows() (rows []map[string]string) {
	records, err := csv.NewReader(strings.NewReader(h.get("/v1/rankings/latest.csv"))).ReadAll()
	if err != nil {
		h.t.Fatal(err)
	}
	for _, record := range records[1:] {
		row := map[string]string{}
		for i, name := range records[0] {
			row[name] = record[i]
		}
		rows = append(rows, row)
	}
	return rows
}

func TestCSV(t *testing.T) {
	h := newHub(t)
	h.publishAwkward()
	rows := h.rows()
	for i, title := range awkwardTitles {
		if r := rows[i]; r["title"] != title || r["epoch"] != "5997144" || r["complete"] != "false" || r["missing"] != "2" || r["missing_ids"] != "m0 m1" {
			t.Errorf("row %d: %q", i, r)
		}
	}
	if rows[0]["longitude"] != "-89.92" || rows[3]["longitude"] != "" {
		t.Errorf("longitudes %q and %q", rows[0]["longitude"], rows[3]["longitude"])
	}
	if feed := h.get("/v1/rankings/latest.csv"); !strings.HasPrefix(feed, "rank,") || h.get("/v1/rankings/latest.csv?download") != "\ufeff"+feed {
		t.Error("only the download must have a byte-order mark")
	}

	formulas := []string{"=1+1", "+1", "-1", "@SUM(A1)", "\t=1", " =1", "\u200b=1", "＝1", "07700900123", "12/3", "1e5"}
	h.publish(1, 0, formulas...)
	for i, r := range h.rows() {
		if r["title"] != "'"+formulas[i] {
			t.Errorf("%q became %q", formulas[i], r["title"])
		}
	}
	h.publish(2, 1)
	if rows := h.rows(); len(rows) != 1 || rows[0]["id"] != "" || rows[0]["epoch"] != "5997146" || rows[0]["complete"] != "false" {
		t.Errorf("an empty ranking: %q", rows)
	}
}

func TestGeoJSON(t *testing.T) {
	type collection struct {
		Epoch    int
		Coverage string
		Features []struct {
			Geometry   *geom.Geometry
			Properties map[string]any
		}
	}
	h := newHub(t)
	h.publishAwkward()
	c := decode[collection](t, h.get("/v1/rankings/latest.geojson"))
	for i, title := range awkwardTitles {
		if p := c.Features[i].Properties; p["title"] != title || p["epoch"] != float64(lt.Epoch) || p["complete"] != false {
			t.Errorf("feature %d: %v", i, p)
		}
	}
	if c.Features[0].Geometry.AsText() != "POINT(-89.92 29.31)" || c.Features[3].Geometry != nil {
		t.Errorf("geometries %v and %v", c.Features[0].Geometry, c.Features[3].Geometry)
	}
	area := *c.Features[1].Geometry
	for lon, inside := range map[float64]bool{-89.93: true, -89.915: true, -89.85: false, -89.8: true} {
		if geom.Intersects(area, geom.XY{X: lon, Y: 29.3}.AsPoint().AsGeometry()) != inside || len(area.Dump()) != 2 {
			t.Errorf("at %v, the area is %s", lon, area.AsText())
		}
	}
	h.publish(1, 1)
	if c := decode[collection](t, h.get("/v1/rankings/latest.geojson")); c.Epoch != lt.Epoch+1 || c.Coverage != "partial: 1 of 2 cloudlets" {
		t.Errorf("an empty ranking: %+v", c)
	}
}

func TestEveryFormatSaysWhatTheJSONSays(t *testing.T) {
	made := apitest.New(t, 0)
	made.Cluster = func() api.Identity { return api.Identity{ID: "5eed", Drill: true} }
	h := serveHub(t, made)
	h.publishAwkward()
	for ending, phrases := range map[string][]string{
		"csv":     {`,flood|rescue,37,150,"29.3,-89.92 1.000|29.3,-89.91`, ",1,old pier (score 70),fire=0/5|flood=60/90,,,,true\n"},
		"geojson": {`"kinds":["flood","rescue"]`, `"disputed":37`, `"unresolved_count":1`, `"name":"old pier"`, `"flood":{"reports":90,"ranked":60}`},
		"cap": {
			"<identifier>crest-5eed-5997144-r1<", "<sender>crest-5eed<", "<status>Exercise<", "<category>Met<", "<category>Rescue<", "<category>Transport<",
			"disputed by 37", "unresolved groups of reports: 1", "old pier (score 70)", "flood=60/90", "<circle>29.3,-89.8 1.000<",
		},
	} {
		for _, phrase := range phrases {
			if got := h.get("/v1/rankings/latest." + ending); !strings.Contains(got, phrase) {
				t.Errorf("no %q in %s", phrase, got)
			}
		}
	}
	e := lt.Next(h.ledger, lt.Epoch+1)
	e.Ranking.Unresolved = []ranking.Unresolved{{Guard: "unexamined", Score: 900}}
	lt.Commit(t, h.ledger, e)
	if a := h.alert("latest.cap"); a.MsgType == "Cancel" || h.rows()[0]["unresolved"] != "1" {
		t.Errorf("an empty ranking with a heavy group passes for calm: %+v", a)
	}
	for _, ending := range []string{"csv", "cap"} {
		if got := h.get("/v1/rankings/latest." + ending); !strings.Contains(got, "an event with a score under 900 may be missing") {
			t.Errorf("%s does not say what was not examined: %s", ending, got)
		}
	}
}

type alert struct {
	Identifier string   `xml:"identifier"`
	Sender     string   `xml:"sender"`
	Sent       string   `xml:"sent"`
	MsgType    string   `xml:"msgType"`
	Note       string   `xml:"note"`
	Expires    []string `xml:"info>expires"`
	References string   `xml:"references"`
	Infos      []string `xml:"info>description"`
}

func (h *hub) alert(name string) (a alert) {
	if err := xml.Unmarshal([]byte(h.get("/v1/rankings/"+name)), &a); err != nil {
		h.t.Fatal(err)
	}
	return a
}

func TestAReaderThatMissesACAPUpdateIsLeftWithNothingActive(t *testing.T) {
	h := newHub(t)
	active := map[string]bool{}
	var types []string
	receive := func() {
		a := h.alert("latest.cap")
		types = append(types, a.MsgType)
		for reference := range strings.FieldsSeq(a.References) {
			delete(active, reference)
		}
		if a.MsgType != "Cancel" {
			active[a.Sender+","+a.Identifier+","+a.Sent] = true
		}
	}
	h.publish(0, 1, "a")
	receive()
	first := h.get("/v1/rankings/latest.cap")
	h.publish(0, 0, "a", "b")
	receive()
	h.publish(1, 0, "missed")
	h.publish(2, 0)
	receive()
	if diff := cmp.Diff([]string{"Alert", "Update", "Cancel"}, types); diff != "" || len(active) > 0 {
		t.Errorf("still active: %q; %s", slices.Collect(maps.Keys(active)), diff)
	}
	h.shelf.Add(1, "abc")
	if h.get("/v1/rankings/5997144.cap?revision=1") != first {
		t.Error("a message changed after it was sent")
	}

	h.publish(3, 1)
	if a := h.alert("latest.cap"); a.MsgType != "Update" || !strings.Contains(a.Infos[0], "5997147, revision 1, partial: 1 of 2") || !strings.HasSuffix(a.Note, "Missing: m0 (unreachable)") {
		t.Errorf("an empty, partial ranking: %+v", a)
	}
	h.publish(9, 0, "after an outage")
	if a := h.alert("latest.cap"); a.MsgType != "Alert" || a.References != "" {
		t.Errorf("with nothing live before it: %+v", a)
	}
}

func TestALateCAPMessageIsNeverLive(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "a")
	h.publish(2, 0, "a")
	h.publish(1, 0, "late")
	h.publish(0, 0, "revised late")
	for _, name := range []string{"5997145.cap", "5997144.cap"} {
		if a := h.alert(name); a.References != "" || a.Expires[0] != a.Sent {
			t.Errorf("%s: %+v", name, a)
		}
	}
}

func schemaFile(t *testing.T, name string) string {
	path := "../../../../shared/data/schemas/" + name
	if _, err := os.Stat(path); err != nil {
		t.Skip("the schemas are not beside the checkout")
	}
	return path
}

func TestGeoJSONFitsTheSchemas(t *testing.T) {
	for _, name := range []string{"GeoJSON.json", "FeatureCollection.json"} {
		schema, err := jsonschema.NewCompiler().Compile(schemaFile(t, name))
		if err != nil {
			t.Fatal(err)
		}
		h := newHub(t)
		for _, publish := range []func(){h.publishAwkward, func() { h.publish(1, 1) }} {
			publish()
			if err := schema.Validate(decode[any](t, h.get("/v1/rankings/latest.geojson"))); err != nil {
				t.Error(err)
			}
		}
	}
}

func xmllint(t *testing.T, schema, document string) ([]byte, error) {
	if _, err := exec.LookPath("xmllint"); err != nil {
		t.Skip("xmllint is not installed")
	}
	check := exec.CommandContext(t.Context(), "xmllint", "--nonet", "--noout", "--schema", schema, "-")
	check.Stdin = strings.NewReader(document)
	return check.CombinedOutput()
}

func TestCAPFitsTheSchema(t *testing.T) {
	schema, h := schemaFile(t, "CAP-v1.2.xsd"), newHub(t)
	for _, publish := range []func(){h.publishAwkward, func() { h.publish(1, 1) }, func() { h.publish(2, 0) }} {
		publish()
		if out, err := xmllint(t, schema, h.get("/v1/rankings/latest.cap")); err != nil {
			t.Errorf("%v: %s", err, out)
		}
	}
}
