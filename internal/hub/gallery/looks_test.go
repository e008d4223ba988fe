package gallery

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// withTexts is byTag, whose texts count for every event.
type withTexts struct {
	byTag
	texts func() []*ledger.Item
}

func (w withTexts) Texts(uint64) []*ledger.Item { return w.texts() }

// publishRegion commits a ranking in which the region ranks event 1, and the districts d2 and d3 rank events 2 and 3. Cloudlet a holds them all.
func publishRegion(t *testing.T, h *hub, epoch int64) *ranking.Ranking {
	e := ledgertest.Next(h.ledger, epoch, "a", "b", "c")
	e.Snapshot = &step.Snapshot{Producers: []string{"a"}}
	var events []Wanted
	for i, row := range e.Ranking.Events {
		e.Ranking.Districts = append(e.Ranking.Districts, ranking.District{ID: fmt.Sprint("d", i+1), Events: []ranking.Event{row}})
		e.Snapshot.Events = append(e.Snapshot.Events, step.Shares{ID: catalog.ID(i + 1), Holders: []int{0}, Scores: []uint64{1}})
		events = append(events, Wanted{uint64(i + 1), []string{"a"}})
	}
	e.Ranking.Events = e.Ranking.Events[:1]
	ledgertest.Commit(t, h.ledger, e)
	h.Want(&e.Ranking, 0, events)
	return h.ledger.Latest()
}

// sought describes the searches of a ranking, once the gallery has come to rest.
func (h *hub) sought(epoch int64) (searches string) {
	synctest.Wait()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range h.plan.searches() {
		if s.epoch == epoch {
			searches += fmt.Sprint(s.event, map[bool]string{true: " photos;", false: " both;"}[s.photosOnly])
		}
	}
	return searches
}

func TestADistrictsRowsAreFetchedOnlyWhileSomeoneLooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := loneHub(t)
		defer func() { h.stop() }()
		check := func(when string, epoch int64, want string) {
			t.Helper()
			if got := h.sought(epoch); got != want {
				t.Errorf("%s, epoch %d has the searches %q, want %q", when, epoch, got, want)
			}
		}
		first := publishRegion(t, h, 10)
		check("unread", 10, "1 both;")
		h.PhotosIn(first.OfDistrict("d2"), 2)
		check("once a district's ranking is read", 10, "1 both;2 photos;")
		publishRegion(t, h, 11)
		check("an epoch later", 11, "1 both;2 photos;")
		h.Samples(2)
		check("once its event is opened", 11, "1 both;2 both;")
		h.PhotosIn(first.OfDistrict("d3"), 3)
		check("once a past ranking is read", 10, "3 photos;")
		time.Sleep(lookEpochs * 5 * time.Minute)
		publishRegion(t, h, 23)
		check("an hour after the last look", 23, "1 both;")
		_, _ = h.hearLooks([]look{{District: "d3", Texts: true}})
		check("once another hub's reader has looked", 23, "1 both;3 both;")
	})
}

func TestTheFirstReaderOfADistrictsSamplesIsAnsweredAtOnceAndGetsThemLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := follower(t, t.TempDir(), ledgertest.Open(t, t.TempDir()), fakeFleet)
		defer func() { h.stop() }()
		arrived := make(chan []*ledger.Item, 1)
		arrived <- nil
		h.members = func(r *ranking.Ranking) (members, error) {
			return withTexts{byTag{h.ledger, r.Epoch}, func() []*ledger.Item { texts := <-arrived; arrived <- texts; return texts }}, nil
		}
		publishRegion(t, h, 10)
		asked := time.Now()
		if got := h.Samples(2); len(got) != 0 || time.Since(asked) > 0 || !h.looks.holds(look{District: "d2", Texts: true}) {
			t.Errorf("the reader gets %v after %v", got, time.Since(asked))
		}
		<-arrived
		texts := []*ledger.Item{{Cloudlet: "a", Report: fakeReport, CountsAt: 1010}}
		arrived <- texts
		_ = h.ledger.AddItems(texts)
		if got := h.Samples(2); len(got) != 1 {
			t.Errorf("once a text has come, the reader gets %v", got)
		}
	})
}
