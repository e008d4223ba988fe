package board_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	devtools "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/gallery"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestEveryPageFitsEveryScreen(t *testing.T) {
	t.Parallel()
	h := storm(t, 14)
	e := h.Next(14, 12)
	e.Ranking.Changes = []ranking.Change{
		{Seq: 1, Epoch: e.Ranking.Epoch, Type: ranking.Split, From: []string{"E-1"}, To: []string{"E-1", "E-9"}},
		{Seq: 2, Epoch: e.Ranking.Epoch, Type: ranking.Ruling, From: []string{"E-4"}, Ruling: 1, Action: "rename", By: "sector-4"},
	}
	if _, _, err := h.Ledger.Rule(rules.Ruling{By: "sector-4", Action: rules.Rename, Events: []string{"E-4"}, Name: "Gas leak"}, "", h.Now()); err != nil {
		t.Fatal(err)
	}
	e.Rules = h.Ledger.RulesFor(e.Step.Epoch)
	apitest.Enrich(&e.Ranking)
	h.Publish(e)
	for i := range uint64(75) {
		h.Shelf.Add(1+i%25, fmt.Sprint(i))
	}
	neighbour := apitest.Attic(9)
	neighbour.At = apitest.Attic(1).At
	h.Call("p20", apitest.Attic(1), apitest.Attic(5), neighbour)
	b := open(t, h, apitest.CommanderToken)
	b.until("document.querySelectorAll('.photo:not([hidden])').length === 75")
	for _, page := range []struct{ hash, selector, text string }{
		{"", ".moved", "▲1"}, {"event/E-1", "#view", "Lineage"}, {"epoch", "#past", "past ranking"}, {"find/k=20", "#view", "Top 20"}, {"calls", "#view", "trapped in the attic"},
		{"briefing", ".briefing", "No longer ranked"}, {"rulings", "#view", "Add a place"}, {"status", "#view", "400 cloudlets, 12 needing attention"},
	} {
		b.visit("#/" + page.hash)
		b.sees(page.selector, page.text)
		for name, size := range map[string][2]int64{"wall": {1920, 1080}, "laptop": {1366, 768}, "phone": {390, 844}} {
			b.do(chromedp.EmulateViewport(size[0], size[1]))
			b.until("innerWidth === %d && document.documentElement.scrollWidth <= innerWidth && !$('.photo[hidden]')", size[0])
			if page.hash == "briefing" {
				b.until("[...document.querySelectorAll('.scroller')].every((n) => n.scrollWidth <= n.clientWidth)")
			}
			if name == "wall" && page.hash == "" {
				b.until("$('.event:nth-child(25)') && document.documentElement.scrollHeight <= innerHeight")
			}
			b.screenshot(name + "-" + strings.Split(page.hash, "/")[0] + ".png")
		}
	}
}

func TestTheLiveBoardSaysWhatItLacks(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	b := open(t, h, apitest.ViewerToken)
	b.sees("header", "Partial: 388 of 400 cloudlets", "As of 10:10", "2 min ago")
	b.sees("#missing li", "unreachable")
	b.sees("#map .silence span", "2 h 2 min")
	b.sees("#map span", "°N", "°W", "Marina")
	b.sees(".leaflet-control-scale", "km")
	b.until("document.querySelectorAll('#map .pin').length === 25 && document.querySelectorAll('#map .silent').length === 12 && !location.hash")

	h.Publish(h.Next(2, 0))
	b.sees("header", "Complete: 400 of 400 cloudlets")
	b.sees(".event:nth-child(2) .moved", "▲1")
	b.until("!$('#map .silent') && $('#missing-panel').hidden")

	b.click("nav a", "Past")
	b.sees("header", "past ranking", "Partial: 388 of 400")
	b.click("button", "Earlier")
	b.sees("header", "As of 10:05", "Complete")
	b.until("($('#moment').value = '2027-01-05T10:17'), $('#moment').dispatchEvent(new Event('change'))")
	b.sees("header", "As of 10:15")
}

func TestACloudletThatFallsSilentShowsBeforeTheNextRanking(t *testing.T) {
	t.Parallel()
	h := apitest.New(t, 3)
	h.Publish(h.Next(0, 1))
	var back atomic.Bool
	h.Links = func() map[string]api.LinkState {
		if back.Load() {
			return nil
		}
		return map[string]api.LinkState{"p0": {SilentFor: time.Hour}, "p1": {Up: true, SilentFor: 3 * time.Minute}}
	}
	b := open(t, h, apitest.ViewerToken)
	b.sees("#silent-panel", "1 cloudlet fell silent", "p1")
	b.sees("#map .silence span", "p1 · 3 min", "p0 · 1 h 0 min")
	b.screenshot("silent.png")
	back.Store(true)
	b.until("$('#silent-panel').hidden && document.querySelectorAll('#map .silent').length === 1")
}

func TestNoPinCoversAnother(t *testing.T) {
	t.Parallel()
	h := apitest.New(t, 3)
	e := h.Next(0, 0)
	for i := range 8 {
		e.Ranking.Events[i].Location = e.Ranking.Events[0].Location
	}
	h.Publish(e)
	b := open(t, h, apitest.ViewerToken)
	b.until(`[...document.querySelectorAll('#map .pin > span')].filter((pin) => {
		const box = pin.getBoundingClientRect();
		return document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2) === pin;
	}).length === 25`)
}

func TestTheSavedSpreadsheetHasTheByteOrderMark(t *testing.T) {
	t.Parallel()
	t.Run("commander", func(t *testing.T) { checkSavedSpreadsheet(t, apitest.CommanderToken, "Inundación en Peñón") })
	t.Run("viewer", func(t *testing.T) { checkSavedSpreadsheet(t, apitest.ViewerToken, "Fire at Escuela Peñón") })
}

func checkSavedSpreadsheet(t *testing.T, token, title string) {
	t.Parallel()
	h := apitest.New(t, 3)
	e := h.Next(0, 1)
	e.Ranking.Events[0].Title = title
	h.Publish(e)
	b := open(t, h, token)
	b.sees(".event", title)
	folder := t.TempDir()
	_, err := chromedp.CallBrowser(b.ctx, devtools.SetDownloadBehavior, devtools.SetDownloadBehaviorParams{
		Behavior: "allow", DownloadPath: folder, BrowserContextID: chromedp.FromContext(b.ctx).BrowserContextID,
	})
	if err != nil {
		t.Fatal(err)
	}
	b.click("nav button", "CSV")
	var saved []byte
	for deadline := time.Now().Add(patience); len(saved) == 0 && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		saved, _ = os.ReadFile(filepath.Join(folder, "crest-5997144-r1.csv"))
	}
	if text := string(saved); !strings.HasPrefix(text, "\ufeffrank,") || !strings.Contains(text, title) || !strings.Contains(text, ",false,2,1,p0,") {
		t.Errorf("saved %q", text)
	}
}

func TestPeoplesWordsStayText(t *testing.T) {
	t.Parallel()
	h := apitest.New(t, 3)
	e := h.Next(0, 0)
	const markup = `<img src=x onerror="alert(1)">`
	e.Ranking.Events[0].Title, e.Ranking.Events[1].Title = "الجسر مغلق Route 9?", markup
	e.Ranking.Events[0].Place = "\u2069\u202eالجسر"
	h.Publish(e)
	b := open(t, h, apitest.CommanderToken)
	b.sees(".event h3 bdi", "الجسر مغلق Route 9?", markup)
	// The ID after the place keeps its letter on the left of its number.
	b.until(`((facts) => {
		const left = (node, at) => { const r = new Range(); r.setStart(node, at); r.setEnd(node, at + 1); return r.getBoundingClientRect().left; };
		const count = facts.lastChild;
		return facts.lastElementChild.getBoundingClientRect().right <= left(count, 0) && left(count, 0) < left(count, count.length - 1);
	})($('.event .facts'))`)
	b.until("$('.rank').getBoundingClientRect().right <= $('.event h3').getBoundingClientRect().left && !$('#view img')")
}

func TestAViewerSeesNoPersonalDetailsAndNoControls(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	b := open(t, h, apitest.ViewerToken)
	b.visit("#/event/E-1")
	b.sees("#view", "Alone at [no.] Example Lane, call [phone]")
	b.until("!$('#view button') && !$('#rulings-link').checkVisibility() && !document.body.innerText.includes('555')")
}

func TestACommanderRulesAndUndoes(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	b := open(t, h, apitest.CommanderToken)
	b.click(".event a", "Flooding around Pelican Bridge")
	b.sees("#view", apitest.Sample.Text, apitest.Sample.Reporter, "Why it is number 1", "Score 6,040 = 1,208 × 5 on average")
	b.click("#view button", "Merge")
	b.do(chromedp.SetValue(chromedp.CSS("#question select"), "E-2"))
	b.screenshot("question.png")
	b.click("#question button", "Merge")
	b.sees("#toast", "Ruling 1 is recorded")
	b.click("#view button", "Mute sender")
	b.click("#question button", "Mute sender")
	b.sees("#toast", "Ruling 2 is recorded")
	if newest, _ := h.Ledger.NewestRules(); fmt.Sprint(newest.Muted(), newest.Rulings[0].Events, newest.Rulings[0].By) != "[sms:5550100] [E-1 E-2]sector-4" {
		t.Errorf("the rulings are %+v", newest.Rulings)
	}
	b.click("#toast button", "Undo")
	b.sees("#view li", "undone")
	if newest, _ := h.Ledger.NewestRules(); len(newest.Muted()) > 0 {
		t.Error("the sender is still muted")
	}
	b.click("#view button", "Split")
	b.click("#question button", "Split")
	b.sees("#question .error", "split takes one event, and the lat and lon or the name")
	b.click("#question button", "Cancel")

	e := h.Next(2, 0)
	e.State.Catalog.Merged = map[catalog.ID]catalog.ID{2: 1}
	e.Ranking.Changes = []ranking.Change{{Seq: 1, Epoch: e.Ranking.Epoch, Type: ranking.Merge, From: []string{"E-1", "E-2"}, To: []string{"E-1"}}}
	h.Publish(e)
	b.visit("#/event/E-2")
	b.until("location.hash === '#/event/E-1'")
	b.sees("#view", "E-2 merged into E-1")
}

func TestALapsedRulingSaysSo(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	b := open(t, h, apitest.AdminToken)
	b.visit("#/event/E-1")
	b.click("#view button", "Resolve")
	b.do(chromedp.SendKeys(chromedp.CSS("#question [name=by]"), "night shift"))
	b.click("#question button", "Resolve")
	b.sees("#view li", "night shift resolved E-1 · takes effect at")
	e := h.Next(1, 0)
	e.Ranking.Changes = []ranking.Change{
		{Seq: 1, Epoch: e.Ranking.Epoch, Type: ranking.Ruling, From: []string{"E-1"}, Ruling: 1, Action: "resolve", Note: "no longer holds: it is reported again"},
	}
	h.Publish(e)
	b.sees("#changes", "Ruling 1 has lapsed")
	b.sees("#view li.ended", "lapsed")
}

func TestAPhotoIsFetchedInFullAndHidden(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	h.Shelf.Add(1, "graphic")
	wall, b := open(t, h, apitest.ViewerToken), open(t, h, apitest.CommanderToken)
	wall.until("$('.photo:not([hidden])')")
	wall.click(".photo", "")
	b.visit("#/event/E-1")
	b.click(".gallery .photo", "")
	b.click("#viewer button", "Request full size")
	b.sees("#viewer", "20 kB of 80 kB")
	h.Shelf.SetFull("graphic", gallery.Ready)
	b.until("$('#viewer img').naturalWidth === 640")
	b.click("#viewer button", "Hide")
	wall.until("!$('.photo') && !$('#viewer').open && !$('#viewer img')")
	b.click("#view button", "Show again")
	wall.until("$('.photo:not([hidden])')")
}

func TestTheBoardShowsLateEventsRestoresAndLimits(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	h.Links = func() map[string]api.LinkState { return map[string]api.LinkState{"p20": {Up: true, Limited: 300}} }
	h.Cluster = func() api.Identity { return api.Identity{ID: "1", Drill: true} }
	e := h.Next(1, 2)
	apitest.Enrich(&e.Ranking)
	e.Ranking.Events[1].Trend = ranking.Unknown
	e.Ranking.Changes = []ranking.Change{{Seq: 1, Epoch: e.Ranking.Epoch, Type: ranking.Restore, Note: "3 announcements are lost"}}
	h.Publish(e)
	b, wall := open(t, h, apitest.CommanderToken), open(t, h, apitest.ViewerToken)
	b.sees("#restore", "older record", "3 announcements are lost")
	b.sees("header", "EXERCISE")
	b.sees("#limited-panel", "p20", "300 reports")
	b.sees("#totals", "flood", "9,400", "(3,300)")
	b.sees(".event:nth-child(2)", "unknown", "rescue", "medical")
	b.sees(".event:nth-child(3)", "37 dispute it")
	b.until("!$('.event:nth-child(2) .moved')")

	h.Shelf.Add(26, "school")
	h.PublishLate(-9, 26, "Heron School collapsed")
	for _, tab := range []*tab{b, wall} {
		tab.sees(".card.late", "Heron School collapsed", "200 reporters", "number 1 at 09:20")
		tab.until("$('.card.late .photo:not([hidden])') && $('#map .pin.late')")
	}
	b.screenshot("late.png")
	wall.do(chromedp.EmulateViewport(1920, 1080))
	wall.click("#restore button", "read")
	wall.until("$('aside .card.late') && document.documentElement.scrollHeight <= innerHeight")
	wall.screenshot("late-wall.png")
	wall.do(chromedp.EmulateViewport(390, 844))
	wall.until("$('.card.late').getBoundingClientRect().bottom <= $('#map').getBoundingClientRect().top")
	wall.screenshot("late-phone.png")
	b.click("#restore button", "read")
	b.click(".card.late button", "Dismiss")
	b.click("#question button", "Dismiss")
	wall.until("!$('.card.late')")
	b.click("#toast button", "Undo")
	wall.sees(".card.late", "Heron School collapsed")
	b.until("$('#restore').hidden")
}

func TestAPhoneKeepsPinsInViewAndItsPlaceInTheList(t *testing.T) {
	t.Parallel()
	h := apitest.New(t, 3)
	e := h.Next(0, 1)
	lat, lon := h.Ledger.FirstRules().Sites["p0"].Degrees()
	for i := range e.Ranking.Events {
		e.Ranking.Events[i].Location = &ranking.Location{Lat: lat, Lon: lon}
		h.Shelf.Add(uint64(i+1), fmt.Sprint(i))
	}
	h.Publish(e)
	b := open(t, h, apitest.CommanderToken)
	b.do(chromedp.EmulateViewport(390, 844))
	b.until(`[...document.querySelectorAll('#map :is(.pin, .silent) > span')].filter((mark) => {
		const box = mark.getBoundingClientRect(), map = $('#map').getBoundingClientRect();
		return box.left >= map.left && box.right <= map.right && box.top >= map.top && box.bottom <= map.bottom &&
			document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2) === mark;
	}).length === 26`)
	b.screenshot("pins.png")
	// These are one step, since the browser moves scrollY if anything above the list is drawn in between.
	b.until("scrollTo(0, 1500), scrollY === 1500 && ((a) => a.checkVisibility() && (a.click(), true))($('.event:nth-child(12) a'))")
	b.sees("#view", "Why it is number 12")
	b.click(".gallery .photo", "")
	b.until("((d) => d.open && d.scrollWidth <= d.clientWidth && d.scrollHeight <= d.clientHeight)($('#viewer'))")
	b.screenshot("photo.png")
	b.until("history.back(), true")
	b.until("$('.event') && scrollY === 1500 && !$('#viewer').open")
}

func TestAPhotoComesAfterItsFetchFailed(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	b := open(t, h, apitest.ViewerToken)
	b.until("$('.event')")
	b.until(`window.failures = 0, window.fetch = ((real) => (url, options) =>
		url.includes("/v1/photos/") && failures++ < 2 ? Promise.reject(new TypeError()) : real(url, options))(window.fetch.bind(window))`)
	h.Shelf.Add(1, "flood")
	b.until("failures > 2 && $('.photo:not([hidden])')")
}
