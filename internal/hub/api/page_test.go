package api_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"
	"weak"

	"crest/internal/hub/api/apitest"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
)

func districtRequest(district int, of *ranking.Ranking, coding string) *http.Request {
	r := httptest.NewRequest(http.MethodGet, fmt.Sprintf("/v1/districts/d%d/rankings/%d?revision=%d", district, of.Epoch, of.Revision), nil)
	r.Header = http.Header{"Authorization": {"Bearer " + apitest.CommanderToken}, "Accept-Encoding": {coding}}
	return r
}

func TestARankingThatIsSentInSharedPiecesIsItsPlainJSON(t *testing.T) {
	r := apitest.NewRegion(t, 900)
	r.Advance(1)
	r.Dark = 100
	r.Advance(2)
	h := serveHub(t, r.Hub)
	for epoch := range int64(3) {
		revision, _ := r.Ledger.Ranking(lt.Epoch + epoch)
		for district := 0; district < apitest.Districts; district += 23 {
			own := revision.OfDistrict(fmt.Sprint("d", district))
			own.Events = slices.Clone(own.Events)
			for i := range own.Events {
				own.Events[i].Photos = []ranking.Photo{}
			}
			want, _ := json.Marshal(own)

			plain, zipped := httptest.NewRecorder(), httptest.NewRecorder()
			h.ServeHTTP(plain, districtRequest(district, revision, "identity"))
			h.ServeHTTP(zipped, districtRequest(district, revision, "gzip"))
			z, err := gzip.NewReader(zipped.Body)
			if err != nil {
				t.Fatal(err)
			}
			unzipped, err := io.ReadAll(z)
			if want = append(want, '\n'); err != nil || !bytes.Equal(plain.Body.Bytes(), want) || !bytes.Equal(unzipped, want) {
				t.Fatalf("epoch %d, district %d: %v\nplain %s\nunzipped %s\nwant %s", epoch, district, err, plain.Body, unzipped, want)
			}
		}
	}
}

func TestAReaderOfEachRankingLeavesTheHubOnlyTheLastFew(t *testing.T) {
	made := apitest.New(t, 3)
	h := serveHub(t, made)
	var read []weak.Pointer[ranking.Ranking]
	for after := range int64(40) {
		made.Publish(made.Next(after, 3))
		h.getAs(apitest.CommanderToken, "/v1/rankings/latest")
		read = append(read, weak.Make(made.Ledger.Latest()))
	}
	runtime.GC()
	held := slices.DeleteFunc(read, func(r weak.Pointer[ranking.Ranking]) bool { return r.Value() == nil })
	if len(held) > 10 {
		t.Errorf("the hub still holds %d of 40 rankings", len(held))
	}
	runtime.KeepAlive(h)
}

// BenchmarkEveryDistrict times a client that reads all 300 districts of a revision, while two fifths of them are dark.
// It has a region's fleet, and ten times that.
func BenchmarkEveryDistrict(b *testing.B) {
	for _, cloudlets := range []int{2000, 20_000} {
		r := apitest.NewRegion(b, cloudlets)
		r.Dark = 120
		r.Advance(1)
		h := serveHub(b, r.Hub)
		readAll := func(of *ranking.Ranking) {
			for district := range apitest.Districts {
				h.ServeHTTP(discard{io.Discard, http.Header{}}, districtRequest(district, of, "gzip"))
			}
		}
		for _, way := range []string{"first", "again", "superseded"} {
			b.Run(fmt.Sprint(cloudlets, "/", way), func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					of := r.Ledger.Latest()
					if way != "again" {
						r.Advance(1)
					}
					if way == "first" {
						of = r.Ledger.Latest()
					}
					b.StartTimer()
					readAll(of)
				}
			})
		}
	}
}
