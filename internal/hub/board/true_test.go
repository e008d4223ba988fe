package board_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func rule(t *testing.T, h *apitest.Hub, r rules.Ruling) {
	t.Helper()
	r.By = "ops"
	if _, _, err := h.Ledger.Rule(r, "", h.Now()); err != nil {
		t.Fatal(err)
	}
}

func TestTheBriefingCountsTheCalls(t *testing.T) {
	h, b := openCalls(t, 2)
	b.click("nav a", "Briefing")
	b.sees(".briefing", "Life-safety calls: 2 open calls")
	h.Call("p0", apitest.Attic(3))
	b.sees(".briefing", "Life-safety calls: 3 open calls")
	must(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Media: "print"}))
	b.until("matchMedia('print').matches")
	b.sees(".briefing", "Life-safety calls: 3 open calls")
}

func TestTheBriefingMarksAnUndoThatHasYetToTakeEffect(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	rule(t, h, rules.Ruling{Action: rules.Mute, Reporter: "prankster"})
	next := h.Next(1, 0)
	next.Ranking.Changes = []ranking.Change{{Seq: 1, Epoch: next.Ranking.Epoch, Type: "ruling", Ruling: 1, Action: "mute", By: "ops"}}
	h.Publish(next)
	rule(t, h, rules.Ruling{Action: rules.Undo, Undoes: 1})
	b := open(t, h, apitest.CommanderToken)
	b.click("nav a", "Briefing")
	b.sees(".briefing", "muted a sender, by ops · undone from")
}

func TestASearchIsRenewedAndOutlastsAFailure(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	var searches atomic.Int32
	hub := api.New(h.Options)
	server := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/search" && searches.Add(1) <= 3 {
			http.Error(w, "", http.StatusBadGateway)
			return
		}
		hub.ServeHTTP(w, r)
	}))
	b := openAt(t, server.URL, apitest.CommanderToken)
	b.sees(".event", "Pelican")
	b.visit("#/find/q=E-1")
	b.sees("#view", "As of", "number 2")
	h.Publish(h.Next(1, 0))
	b.sees("#view", "number 1")
}

func TestFindSavesTheRankingThatItShows(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	h.Publish(h.Next(1, 0))
	var asked atomic.Int32
	h.Ask = func(_ context.Context, q ranking.Query) (*ranking.Ranking, error) {
		answer, n := *h.Ledger.Latest(), asked.Add(1)
		answer.Query, answer.Events, answer.PublishedAt = &q, []ranking.Event{answer.Events[0]}, answer.PublishedAt.Add(time.Duration(n))
		answer.Events[0].Title = fmt.Sprint("Answer ", n)
		return &answer, nil
	}
	b := open(t, h, apitest.CommanderToken)
	b.click("nav a", "Find")
	b.click("#find button", "Rank")
	b.sees("#view", "Answer 1")
	h.Publish(h.Next(2, 12))
	b.until("(URL.createObjectURL = (file) => (file.text().then((text) => (window.saved = text)), 'blob:none'), HTMLAnchorElement.prototype.click = () => {})")
	b.click("#downloads button", "CSV")
	b.until("window.saved")
	if saved := b.value("window.saved"); !strings.Contains(saved, "Answer 1") {
		t.Errorf("the file has %s", saved)
	}
	b.sees("header", "Partial")
	b.sees("#view", "Complete: 400 of 400", "older than the live ranking")
}

func TestFetchedReportsGoWhenASenderIsMuted(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	b := open(t, h, apitest.CommanderToken)
	b.visit("#/event/E-1")
	b.click("#view button", "Fetch the reports")
	b.sees("#view", "Water at the door")
	rule(t, h, rules.Ruling{Action: rules.Mute, Reporter: "prankster"})
	b.until("!$('#view').innerText.includes('12 Oak Street')")
}

func TestAnEventThatLeftWithARetiredCloudletSaysSo(t *testing.T) {
	t.Parallel()
	h := apitest.New(t, 2)
	h.Publish(h.Next(0, 0))
	if _, err := h.Ledger.Retire(ledger.Retirement{Cloudlet: "p1", Act: access.Act{By: "ops", At: h.Now()}}); err != nil {
		t.Fatal(err)
	}
	next := h.Next(1, 0)
	next.Ranking.Producers, next.Ranking.Events = next.Ranking.Producers[:1], nil
	h.Publish(next)
	b := open(t, h, apitest.CommanderToken)
	b.visit("#/event/E-1")
	b.sees("#view", "p1 left the fleet")
}

func (b *tab) value(expression string) string {
	b.t.Helper()
	return run(b, chromedp.Evaluate[string](expression))
}
