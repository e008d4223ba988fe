package api_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
)

var openRows = flag.Int("open-rows", 46_000, "how many rows BenchmarkScenes has open")

// BenchmarkScenes times each request for scenes in a region of 300 districts, with ten new calls before each. A tenth of the rows have a team,
// and a fiftieth are of one building. Its worst figure includes a new order of the scenes, and a change of the gazetteer.
func BenchmarkScenes(b *testing.B) {
	made, dice := apitest.New(b, 10), rand.New(rand.NewPCG(1, 2))
	h, seq, squares := serveHub(b, made), uint64(0), []string{}
	for n := range 300 {
		lon, lat := -92+float64(n%20)*0.3, 28+float64(n/20)*0.3
		squares = append(squares, fmt.Sprintf(`{"type": "Feature", "id": "d%d", "geometry": {"type": "Polygon", "coordinates": [[[%[2]f, %[3]f], [%[4]f, %[3]f], [%[4]f, %[5]f], [%[2]f, %[5]f]]]}}`, n, lon, lat, lon+0.3, lat+0.3))
	}
	h.do(http.MethodPut, "/v1/rules/districts", `{"type": "FeatureCollection", "features": [`+strings.Join(squares, ",")+`]}`)
	deliver := func(n int) {
		var batch []call.Call
		for range n {
			seq++
			house := dice.IntN(*openRows * 2)
			if seq%50 == 1 {
				house = 1
			}
			c, at := apitest.AtElm(seq, house), rand.New(rand.NewPCG(uint64(house), 0))
			c.At, c.Received = geo.FromDegrees(28+4.5*at.Float64(), -92+6*at.Float64()), c.Received.Add(-time.Duration(dice.IntN(12*3600))*time.Second)
			c.Plight = plight.Plight{Signs: plight.Signs(dice.IntN(int(plight.AllSigns))), People: dice.Int32N(9)}
			batch = append(batch, c)
		}
		h.Call("p0", batch...)
		if err := h.Calls.CatchUp(b.Context(), time.Hour); err != nil {
			b.Fatal(err)
		}
	}
	for seq < uint64(*openRows) {
		deliver(500)
	}
	for team := range *openRows / 1000 {
		var rows []string
		for n := range 100 {
			rows = append(rows, fmt.Sprintf(`{"id": "C-p0-%d", "seen": 1}`, 2+10*(100*team+n)))
		}
		h.do(http.MethodPost, "/v1/calls", fmt.Sprintf(`{"owner": "Boat %d", "state": "acknowledged", "calls": [%s]}`, team, strings.Join(rows, ",")))
	}
	crew, waited := h.Crew("Boat 3"), time.Duration(0)
	made.Now = func(now func() time.Time) func() time.Time { return func() time.Time { return now().Add(waited) } }(made.Now)
	h.Handler = api.New(made.Options)
	for _, asked := range [][3]string{
		{"five unowned", token, "?show=unowned&limit=5&districts"}, {"five of a district", token, "?show=unowned&limit=5&district=d77"}, {"the board's page", token, "?limit=50"},
		{"200, as a viewer", apitest.ViewerToken, ""}, {"1000", token, "?limit=1000"}, {"1000, as a viewer", apitest.ViewerToken, "?limit=1000&households=2"},
		{"a crew's", crew, "?households=1000"}, {"one house", token, "/S-p0-3"}, {"the largest building", token, "/S-p0-1"},
	} {
		b.Run(asked[0], func(b *testing.B) {
			r := httptest.NewRequest(http.MethodGet, "/v1/scenes"+asked[2], nil)
			r.Header = http.Header{"Authorization": {"Bearer " + asked[1]}, "Accept-Encoding": {"gzip"}}
			h.getAs(asked[1], r.URL.String())
			var took []time.Duration
			for b.Loop() {
				if deliver(10); len(took) == 3 {
					h.do(http.MethodPost, "/v1/rulings", fmt.Sprintf(`{"action": "add-place", "name": "Pier %d", "lat": 29, "lon": -90}`, seq))
				}
				began := time.Now()
				h.ServeHTTP(discard{io.Discard, http.Header{}}, r)
				took, waited = append(took, time.Since(began)), waited+time.Second
			}
			slices.Sort(took)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(took[len(took)-1].Seconds()*1000, "worst-ms")
		})
	}
	var heap runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&heap)
	b.Logf("%+v in a heap of %d MB", decode[scenePage](b, h.get("/v1/scenes?limit=1")).Counts, heap.HeapAlloc>>20)
}
