package board_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestScenesAreSavedByTheirTabAndPrintedWhole(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	hub := api.New(h.Options)
	var pleas []call.Call
	for n := range 60 {
		pleas = append(pleas, apitest.AtElm(uint64(n+1), 10*(n+1)))
	}
	h.Call("p0", append(pleas, apitest.AtElm(61, 10))...)
	asAdmin(t, hub, http.MethodPost, "/v1/calls/C-p0-1", `{"state": "acknowledged", "owner": "Boat 3"}`)
	url := serve(t, hub).URL
	phone := openAt(t, url, h.Crew("Boat 3"))
	phone.report("S-p0-1", "Arrived")
	phone.sees("main", "You have arrived")
	b := openAt(t, url, apitest.CommanderToken)
	b.visit("#/scenes")
	b.sees("#view", "All 60", "More scenes")
	b.until("!addEventListener('beforeprint', () => (window.onPaper = document.querySelectorAll('#view .scene').length))")
	b.keep("scenes.pdf", run(b, chromedp.PrintToPDF(chromedp.PDFPaper(chromedp.PaperA4))))
	b.until("window.onPaper === 60")

	b.click("#view .tabs a", "1 with a team")
	b.sees("#view [aria-current]", "1 with a team")
	b.until("(HTMLAnchorElement.prototype.click = () => {}, URL.createObjectURL = (file) => (file.text().then((text) => (window.saved = text)), '#'))")
	b.click("#view .saving button", "CSV")
	b.until("window.saved")
	saved := b.value("window.saved")
	if strings.Count(saved, "\nC-") != 2 || !strings.Contains(saved, "\nC-p0-61,") || !strings.Contains(saved, "[arrived]") {
		t.Errorf("the scene has C-p0-1 and C-p0-61, and a crew has arrived, but its CSV is\n%s", saved)
	}
}

func TestTheKindFilterOffersAKindThatIsOnNoPage(t *testing.T) {
	t.Parallel()
	h := apitest.New(t, 2)
	e := h.Next(0, 0)
	e.Ranking.Events, e.Ranking.Totals = nil, nil
	h.Publish(e)
	h.Call("p0", apitest.AtElm(1, 12))
	b := open(t, h, apitest.CommanderToken)
	b.visit("#/calls")
	b.until("$('#sift-kind [value=medical]')")
}

func TestAPossiblePleaIsNoCallOnceItsAcknowledgeIsUndone(t *testing.T) {
	t.Parallel()
	h, plea := storm(t, 1), apitest.Attic(1)
	plea.Says, plea.Kind, plea.Text, plea.PleaChance = call.FollowUp, call.DoubtfulKind, "it is up to the second step", 8
	h.Call("p20", plea)
	b := open(t, h, apitest.CommanderToken)
	b.visit("#/calls/kind=doubtful")
	b.click(".call button", "Acknowledge")
	b.click("#toast button", "Undo")
	b.sees(".call.open", plea.Text, "Undone")
	if counts, _ := h.Calls.Counts(); counts.Doubtful != 1 || counts.Open != 0 {
		t.Errorf("there are %d open calls and %d possible pleas", counts.Open, counts.Doubtful)
	}
	b.sees("#calls-count", "1 possible plea")
}

func TestTheBriefingHasEachTeamAfterAMergeOrASplit(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	hub := api.New(h.Options)
	for event, owner := range map[string]string{"E-1": "Engine 4", "E-25": "Swiftwater 2", "E-2": "Truck 7", "E-3": "Line crew"} {
		asAdmin(t, hub, http.MethodPost, "/v1/incidents/"+event, fmt.Sprintf(`{"status": "assigned", "owner": %q, "ticket": "CAD-%s"}`, owner, event))
	}
	asAdmin(t, hub, http.MethodPost, "/v1/incidents/E-4", `{"note": "nobody is free"}`)
	e := h.Next(4, 0)
	e.Ranking.Events, e.State.Catalog.Events = e.Ranking.Events[:23], e.State.Catalog.Events[:23]
	for i, pair := range [][]catalog.ID{{1, 25}, {2, 24}} {
		seq, ids := uint64(i+1), []string{pair[0].String(), pair[1].String()}
		e.State.Catalog.Orders = append(e.State.Catalog.Orders, catalog.Order{Seq: seq, Action: rules.Merge, Events: pair})
		e.Ranking.Changes = append(e.Ranking.Changes, ranking.Change{Seq: seq, Epoch: e.Ranking.Epoch, Type: ranking.Merge, From: ids, To: ids[:1]})
	}
	e.Ranking.Changes = append(e.Ranking.Changes, ranking.Change{Seq: 3, Epoch: e.Ranking.Epoch, Type: ranking.Split, From: []string{"E-3"}, To: []string{"E-3", "E-26"}})
	h.Publish(e)
	b := openAt(t, serve(t, hub).URL, apitest.CommanderToken)
	b.visit("#/briefing")
	b.sees(".briefing section", "of which 4 pinned or taken up")
	b.until("[...document.querySelectorAll('.briefing section')].some((s) => /taken up[^]*Truck 7/.test(s.innerText))")

	b.do(chromedp.EmulateViewport(720, 1000))
	must(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Media: "print"}))
	b.until(`matchMedia('print').matches && ((teams) => teams.length === 2 && teams.every((n) => {
		const range = new Range();
		range.setStart(n.firstChild, 0), range.setEnd(n.firstChild, n.textContent.indexOf('Swiftwater 2') + 12);
		const cell = n.closest('td');
		return cell.scrollWidth <= cell.clientWidth || range.getBoundingClientRect().right < cell.getBoundingClientRect().right - 16;
	}))([...document.querySelectorAll('[data-heading="Who has it"] bdi')].filter((n) => /Engine 4.*Swiftwater 2/.test(n.textContent)))`)
	b.screenshot("briefing-teams.png")
}
