package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"crest/internal/hub/api/apitest"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
)

func read[T any](h *hub, path string, args ...any) (reply T) {
	h.t.Helper()
	if err := json.Unmarshal([]byte(h.getAs(apitest.CommanderToken, fmt.Sprintf(path, args...))), &reply); err != nil {
		h.t.Fatal(err)
	}
	return reply
}

type listedEvents struct {
	Total  int
	Events []struct {
		ID, Title, District string
		Score               uint64
		BestRank            int    `json:"best_rank"`
		MostReporters       uint64 `json:"most_reporters"`
	}
}

// Each short list must be the start of the whole one, which is checked against the rankings themselves.
func TestTheShortListsOfARegionAgreeWithItsRankings(t *testing.T) {
	r := apitest.NewRegion(t, 300)
	r.Advance(6)
	r.Dark = 30
	r.Advance(2)
	r.Revise(4)
	h, latest := serveHub(t, r.Hub), r.Ledger.Latest()

	for _, district := range []string{"", "d8"} {
		best, left := map[string]int{}, 0
		for epoch := int64(lt.Epoch + 2); epoch <= latest.Epoch; epoch++ {
			then, _ := r.Ledger.Ranking(epoch)
			if district != "" {
				then = then.OfDistrict(district)
			}
			for _, e := range then.Events {
				if was, known := best[e.ID]; !known || e.Rank < was {
					best[e.ID] = e.Rank
				}
			}
			left = len(best) - len(then.Events)
		}
		whole := read[listedEvents](h, "/v1/events?since=%d&district=%s", lt.Epoch+2, district)
		for _, e := range whole.Events {
			if e.BestRank != best[e.ID] {
				t.Errorf("in %q, %s was at best number %d, and not %d", district, e.ID, best[e.ID], e.BestRank)
			}
		}
		gone := read[listedEvents](h, "/v1/events?since=%d&district=%s&left&limit=1", lt.Epoch+2, district)
		if len(whole.Events) != len(best) || gone.Total != left || len(gone.Events) != 1 || !slices.Contains(whole.Events, gone.Events[0]) {
			t.Errorf("in %q, of %d events %d have left; got %d and %+v", district, len(best), left, len(whole.Events), gone)
		}
	}

	late, first, own := read[listedEvents](h, "/v1/late"), read[listedEvents](h, "/v1/late?limit=4"), read[listedEvents](h, "/v1/late?district=d299")
	if len(late.Events) != 30 || first.Total != 30 || !slices.Equal(first.Events, late.Events[:4]) || own.Total != 1 || own.Events[0].District != "d299" {
		t.Errorf("%d are late; the first are %+v, and d299's %+v", len(late.Events), first, own)
	}

	seqs := func(query string) (seqs []uint64) {
		for _, c := range read[struct{ Changes []ranking.Change }](h, "/v1/changes?%s", query).Changes {
			seqs = append(seqs, c.Seq)
		}
		return seqs
	}
	var wanted []uint64
	for _, c := range r.Ledger.Changes(0) {
		if c.Type != ranking.Belated && (c.Epoch == lt.Epoch+3 || c.Epoch == lt.Epoch+4) {
			wanted = append(wanted, c.Seq)
		}
	}
	if got := seqs(fmt.Sprintf("since=%d&until=%d", lt.Epoch+3, lt.Epoch+4)); len(got) == 0 || !slices.Equal(got, wanted) {
		t.Errorf("two epochs have the announcements %v, and not %v", wanted, got)
	}
	if got := seqs(fmt.Sprint("since=", latest.Epoch)); len(got) != len(latest.Changes)+1 {
		t.Errorf("the last epoch's announcements and the revision's after them are not %v", got)
	}
}

func TestTurnoverCountsWhatBeganAndEndedSince(t *testing.T) {
	h := serveHub(t, apitest.New(t, 1))
	h.Publish(h.Next(0, 0))
	old, other, fresh := apitest.Attic(1), apitest.Attic(2), apitest.Attic(3)
	fresh.Received = lt.During(lt.Epoch + 5)
	h.Call("p0", old, other, fresh)
	set := func(id, state string) {
		if w := h.as(apitest.CommanderToken, http.MethodPost, "/v1/calls/"+id, `{"state": "`+state+`"}`); w.Code != http.StatusOK {
			t.Fatal(w.Code, w.Body)
		}
	}
	want := func(epoch int64, opened, closed int) {
		t.Helper()
		if got := read[struct{ Opened, Closed int }](h, "/v1/turnover?since=%s", lt.During(epoch).Format(time.RFC3339)); got.Opened != opened || got.Closed != closed {
			t.Errorf("got %+v, want %d opened and %d closed", got, opened, closed)
		}
	}
	set("C-p0-1", "closed")
	h.Publish(h.Next(6, 0))
	set("C-p0-2", "closed")
	want(lt.Epoch, 3, 2)
	want(lt.Epoch+3, 1, 1)
	set("C-p0-2", "open")
	want(lt.Epoch+3, 1, 0)
}
