package board_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/health"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// printsOnTwoPages has Chromium print on Letter, which is the shorter, and on A4, which is the narrower.
func (b *tab) printsOnTwoPages(name string) {
	b.t.Helper()
	for size, paper := range map[string]chromedp.PaperSize{"letter": chromedp.PaperLetter, "a4": chromedp.PaperA4} {
		pdf := run(b, chromedp.PrintToPDF(chromedp.PDFPaper(paper)))
		b.keep(name+"-"+size+".pdf", pdf)
		if pages := len(regexp.MustCompile(`/Type\s*/Page\b`).FindAll(pdf, -1)); pages < 1 || pages > 2 {
			b.t.Errorf("on %s the briefing has %d pages", size, pages)
		}
	}
}

// countsWhatItCuts checks that the rows of a section and those that it says are not shown add up.
func (b *tab) countsWhatItCuts(title string, total int) {
	b.t.Helper()
	b.until(`((s) => s.querySelectorAll("tbody tr").length + Number(s.querySelector("h3 .hint")?.innerText.replace(/\D/g, "") ?? 0) === %d)(
		[...document.querySelectorAll(".briefing section")].find((s) => s.innerText.startsWith(%q)))`, total, title)
}

func TestARegionsBriefingHasTwoPagesAndCountsTheRest(t *testing.T) {
	t.Parallel()
	r := smallRegion(t)
	r.Cluster = func() api.Identity { return api.Identity{ID: "1", Drill: true} }
	r.Troubles = func() []health.Trouble { return fullDisks(5) }
	links := r.Links()
	for n := range 20 {
		links[fmt.Sprint("p", 20+n)] = api.LinkState{Up: true, Limited: 300_000}
	}
	r.Links = func() map[string]api.LinkState { return links }
	for mile := range 20 {
		r.post(t, "/v1/incidents", fmt.Sprintf(`{"id": "%d", "text": "Breach at mile %d. %s"}`, mile, mile, strings.Repeat("The levee is giving way. ", 10)))
	}
	b := open(t, r.Hub, apitest.CommanderToken)
	b.click("#gravest button", "Assign")
	b.until("$('#question [name=owner]').value = 'Boat 3'")
	b.click("#question button", "Assign")
	b.sees("#gravest", "499 scenes that nobody has")
	b.sees("#idle-panel", "p7")
	b.click("nav a", "Briefing")
	b.sees(".briefing", "The gravest of 500 scenes, of which 499 have no team", "Boat 3", "Longest wait without a team: 11 h", "calls opened, and 0 closed",
		"60 districts silent", "and 54 more", "1 site linked, but without reports: p7", "unknown for 60 silent districts", "Safety and security", "Water systems", r.Ledger.Latest().Events[0].Title)
	for title, total := range map[string]int{"The gravest": 500, "The ranking": 25, "Districts": 300, "Reported late": 60, "Open incidents": 20} {
		b.countsWhatItCuts(title, total)
	}
	b.printsOnTwoPages("region")
	b.visit("#/briefing/=d7")
	b.sees(".briefing", "Exercise: briefing for "+apitest.DistrictName(7), "Lifelines")
	b.printsOnTwoPages("district")
}

func TestABriefingSaysWhatHasChanged(t *testing.T) {
	t.Parallel()
	t.Run("commander", func(t *testing.T) { checkBriefing(t, apitest.CommanderToken, "Came and went") })
	t.Run("viewer", func(t *testing.T) { checkBriefing(t, apitest.ViewerToken, "came and went") })
}

func checkBriefing(t *testing.T, token, goneTitle string) {
	t.Parallel()
	h := apitest.New(t, 400)
	for after, missing := range []int{0, 0, 300} {
		e := h.Next(int64(after), missing)
		for i := range e.Ranking.Events {
			event := &e.Ranking.Events[i]
			event.Title += strings.Repeat(" and beyond", i%8)
			if after == 1 && i >= 12 {
				event.ID, event.Title = fmt.Sprint("E-", 100+i), goneTitle
			}
			if after == 2 {
				e.Ranking.Changes = append(e.Ranking.Changes, ranking.Change{
					Seq: uint64(i + 1), Epoch: e.Ranking.Epoch, Type: ranking.Merge, From: []string{event.ID, fmt.Sprint("E-", 200+i)}, To: []string{event.ID},
				})
			}
		}
		e.State.Catalog.LastID, e.State.Catalog.Merged = 300, map[catalog.ID]catalog.ID{112: 13}
		e.Ranking.Unresolved = []ranking.Unresolved{{Guard: "more", Score: 9}}
		apitest.Enrich(&e.Ranking)
		h.Publish(e)
	}
	b := open(t, h, token)
	b.visit("#/briefing")
	b.sees(".briefing", "Partial: 100 of 400", "300 cloudlets missing", "and 294 more", "No longer ranked (13)", "E-124 "+goneTitle, "Merged into E-13",
		"Announcements (25)", "E-224 merged", "was 1,200", "other groups, at most (score 9)", "flood 9,400 (3,300)", "37 dispute it")
	b.countsWhatItCuts("Announcements", 25)
	b.printsOnTwoPages("briefing")

	// The next one goes on from the one that was printed, also in a tab that stays on the page.
	b.click(".if-printed button", "Yes")
	h.Publish(h.Next(3, 0))
	b.sees("#coverage", "Complete")
	b.sees(".briefing", "since the last briefing printed here, of 10:15", "No longer ranked (0)")
}

func TestAPrintThatWasCancelledKeepsItsChangesForTheNextBriefing(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	b := open(t, h, apitest.CommanderToken)
	b.visit("#/briefing")
	for i, answer := range []string{"No", ""} {
		b.sees(".briefing", "Changes are since 10:05")
		b.until("dispatchEvent(new Event('beforeprint')) && dispatchEvent(new Event('afterprint'))")
		if answer != "" {
			b.click(".if-printed button", answer)
		}
		h.Publish(h.Next(2+int64(i), 0))
		b.click("nav a", "Live")
		b.click("nav a", "Briefing")
		b.sees(".briefing h2", fmt.Sprint("10:", 15+5*i))
	}
	b.sees(".briefing", "Changes are since 10:05")
	b.screenshot("if-printed.png")
}
