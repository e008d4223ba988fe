package district

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const (
	mainland = `[[[-91,30],[-90,30],[-90,31],[-91,31],[-91,30]]]`
	island   = `[[[-89,29],[-88,29],[-88,30],[-89,29]]]`
	square   = `{"type":"Polygon","coordinates":` + mainland + `}`
	triangle = `{"type":"Polygon","coordinates":` + island + `}`
	both     = `{"type":"MultiPolygon","coordinates":[` + mainland + `,` + island + `]}`
	named    = `{"id":"87","name":"St. Bernard"}`
)

// collection makes a file from pairs of properties and geometry.
func collection(pairs ...string) string {
	var features []string
	for pair := range slices.Chunk(pairs, 2) {
		features = append(features, fmt.Sprintf(`{"type":"Feature","id":%d,"properties":%s,"geometry":%s}`, len(features), pair[0], pair[1]))
	}
	return `{"type":"FeatureCollection","features":[` + strings.Join(features, ",\r\n") + `]}`
}

func parsed(t *testing.T, file string) *Map {
	t.Helper()
	m, err := Parse("d.geojson", []byte(file))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

var asSaved = map[string]string{
	"a byte-order mark":     "\ufeff" + collection(named, both),
	"a shapefile's columns": collection(`{"ID":87.0,"NAME":"St. Bernard   ","ALAND":1e9,"name":null}`, both),
	"a census's columns":    collection(`{"GEOID20":"87","NAME20":"St. Bernard","NAMELSAD20":"St. Bernard Parish"}`, both),
	"the UN's columns":      collection(`{"ADM1_PCODE":"8","ADM1_FR":"Sud","ADM2_PCODE":"87","ADM2_FR":"St. Bernard"}`, both),
	"a feature an island":   collection(named, square, named, triangle),
	"leftovers of clipping": collection(named, `{"type":"GeometryCollection","geometries":[{"type":"Point","coordinates":[0,0]},`+both+`]}`),
	"heights":               collection(named, strings.NewReplacer("30]", "30,0]", "31]", "31,0]", "29]", "29,0]").Replace(both)),
	"repeated points":       collection(named, strings.Replace(both, "[-90,30]", "[-90,30],[-90.000000001,30]", 1)),
	"an open ring":          collection(named, strings.Replace(both, ",[-91,30]]", "]", 1)),
	"one feature":           `{"type":"Feature","id":"87","properties":{"name":"St. Bernard"},"geometry":` + both + `}`,
	"a layer's name and datum": `{"name":"parishes","crs":{"type":"name","properties":{"name":"urn:ogc:def:crs:EPSG::4269"}},` +
		collection(named, both)[1:],
}

func TestAFileAsAGISSavesItReadsLikeACleanOne(t *testing.T) {
	want := parsed(t, collection(named, both)).All()
	if len(want) != 1 || want[0].ID != "87" || want[0].Name != "St. Bernard" || len(want[0].Polygons) != 2 {
		t.Fatalf("the clean file gives %v", want)
	}
	if saved, err := parsed(t, collection(named, both)).GeoJSON(); err != nil || !reflect.DeepEqual(parsed(t, string(saved)).All(), want) {
		t.Errorf("it is saved as %s, %v", saved, err)
	}
	for name, file := range asSaved {
		t.Run(name, func(t *testing.T) {
			if got := parsed(t, file).All(); !reflect.DeepEqual(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		})
	}
}

func TestANameServesAsAnID(t *testing.T) {
	m := parsed(t, collection(`{"NAME":"Río Grande"}`, square, `{"NAME":"Añasco"}`, triangle))
	if i, ok := m.Find("rio-grande"); !ok || m.All()[i].Name != "Río Grande" || m.All()[0].ID != "anasco" {
		t.Errorf("got %v", m.All())
	}
}

func TestABadFileIsRefusedWithItsCause(t *testing.T) {
	polygon := func(ring string) string { return collection(named, `{"type":"Polygon","coordinates":[`+ring+`]}`) }
	var many []string
	for i := range MaxDistricts + 1 {
		many = append(many, fmt.Sprintf(`{"id":%d}`, i), square)
	}
	for cause, file := range map[string]string{
		"it has no districts":       collection(),
		"the limit is 512":          collection(many...),
		"not UTF-8":                 collection("{\"name\":\"A\xf1asco\"}", square),
		"d.geojson:2:":              collection(named, square, named, square+","),
		`"Topology"`:                `{"type":"Topology","objects":{}}`,
		`rename one of ["PARISH"]`:  collection(`{"PARISH":"Orleans"}`, square),
		`both have the id "87"`:     collection(named, square, `{"id":87,"name":"Orleans"}`, triangle),
		`2: "Orleans" has no geome`: collection(named, square, `{"name":"Orleans"}`, "null"),
		"its Point encloses no":     collection(named, `{"type":"Point","coordinates":[-90,30]}`),
		`Bernard" encloses no`:      polygon(`[[-91,30],[-90,30],[-91,30]]`),
		`called "Jefferson" too`:    collection(`{"NAME":"Jefferson","STATE":22}`, square, `{"NAME":"Jefferson","STATE":28}`, triangle),
		"left out some features":    `{"properties":{"exceededTransferLimit":true},` + collection(named, square)[1:],
		"EPSG:4326":                 polygon(`[[782000,3318000],[783000,3318000],[783000,3319000]]`),
		"latitude first":            polygon(`[[30,-91],[30,-92],[31,-92]]`),
		"180th meridian":            polygon(`[[179,-17],[-179,-17],[-179,-16]]`),
	} {
		if _, err := Parse("d.geojson", []byte(file)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, file := range asSaved {
		f.Add([]byte(file))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := Parse("d.geojson", data)
		if err != nil && !strings.HasPrefix(err.Error(), "d.geojson:") {
			t.Fatalf("the refusal does not name the file: %v", err)
		}
		for i, d := range m.All() {
			for _, ring := range slices.Concat(d.Polygons...) {
				if len(ring) > 0 && !slices.Contains(m.Touching(ring[0], 100), i) {
					t.Fatalf("%s does not touch its own border at %v", d.ID, ring[0])
				}
			}
		}
	})
}
