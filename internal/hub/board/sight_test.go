package board_test

import (
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/health"
	"crest/internal/model/plight"
	"crest/internal/model/ranking"
)

func TestTheHeaderAndTheMissingAgreeWhileAPageWaits(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	var hung atomic.Bool
	server := serve(t, hanging(api.New(h.Options), func(r *http.Request) bool { return hung.Load() && r.URL.Path != "/v1/rankings/stream" }))
	b := openAt(t, server.URL, apitest.CommanderToken)
	b.visit("#/event/E-1")
	b.sees("#view", "What people say")
	b.sees("#missing-panel", "12 cloudlets missing")
	hung.Store(true)
	h.Publish(h.Next(1, 0))
	b.sees("header", "Complete")
	if !run(b, chromedp.Evaluate[bool]("document.querySelector('#missing-panel').hidden")) {
		t.Errorf("beneath it stands %q", b.text("#missing-title"))
	}
}

func fullDisks(n int) []health.Trouble {
	troubles := health.Report{Kinds: []health.Kind{health.MirrorDown}}.Troubles("p9")
	for i := range n {
		troubles = append(troubles, health.Report{Kinds: []health.Kind{health.DiskFull}}.Troubles(fmt.Sprint("p", i))...)
	}
	return troubles
}

func TestNoPageSaysThatAllIsWellWhilePleasAreRefused(t *testing.T) {
	t.Parallel()
	h := apitest.New(t, 10)
	h.Publish(h.Next(0, 0))
	var full atomic.Int32
	h.Troubles = func() []health.Trouble { return fullDisks(int(full.Load())) }
	b := open(t, h, apitest.CommanderToken)
	b.sees("header", "No open calls")
	b.until("$('#troubles').hidden")
	full.Store(5)
	for _, page := range []string{"Live", "Calls", "Briefing", "Status"} {
		b.click("nav a", page)
		b.sees("nav [aria-current]", page)
		b.sees("#troubles", "CALLS MAY BE MISSING", "p0: Its disk is full", "2 more")
		b.until("!document.body.innerText.includes('No open calls')")
	}
	b.sees("#view", "p4", "Its mirror is down", "6 needing attention")
	b.screenshot("troubles.png")
	full.Store(0)
	b.until("$('#troubles').hidden")
}

func TestRankOneStartsOnAPhonesFirstScreen(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	h.Links = func() map[string]api.LinkState { return map[string]api.LinkState{"p20": {Up: true, Limited: 300}} }
	h.Troubles = func() []health.Trouble { return fullDisks(5) }
	e := h.Next(1, 12)
	e.Ranking.Unresolved = []ranking.Unresolved{{Guard: "more", Score: 9}}
	h.Publish(e)
	b := open(t, h, apitest.CommanderToken)
	b.do(chromedp.EmulateViewport(360, 640))
	b.sees("#limited-panel", "p20")
	const inSight = "innerHeight === 640 && $('.event h3').getBoundingClientRect().bottom + scrollY <= innerHeight"
	b.until(inSight)
	b.screenshot("phone.png")
	for id := range 3 {
		h.PublishLate(-9+int64(id), 26+id, "Heron School collapsed")
	}
	b.until("document.querySelectorAll('.card.late li').length === 3")
	b.until(inSight)
	b.screenshot("phone-late.png")
}

func TestTheMapKeepsNewEventsInView(t *testing.T) {
	t.Parallel()
	h := apitest.New(t, 3)
	h.Publish(h.Next(0, 0))
	publishFarOff := func(after int64) {
		e := h.Next(after, 0)
		e.Ranking.Events[0].ID, e.Ranking.Events[0].Location = fmt.Sprint("E-", 90+after), &ranking.Location{Lat: 29 + 2*float64(after*after), Lon: -90}
		h.Publish(e)
	}
	const allInView = `[...document.querySelectorAll('#map .pin')].filter((pin) => {
		const box = pin.getBoundingClientRect(), map = $('#map').getBoundingClientRect();
		return box.top >= map.top && box.top <= map.bottom;
	}).length === 25 && $('#fit').innerText === 'Show all'`
	b := open(t, h, apitest.ViewerToken)
	b.until(allInView)
	b.drag(0.98, 0.02, 0.98, 0.02) // a touch, which moves nothing
	publishFarOff(1)
	b.sees(".event", "E-91")
	b.until(allInView)

	b.click(".leaflet-control-zoom-in", "")
	b.sees("#fit", "out of view")
	b.until("!$('.leaflet-zoom-anim') && (performance.now = ((real) => () => real() + 61000)(performance.now.bind(performance)))")
	publishFarOff(2)
	b.sees(".event", "E-92")
	b.until(allInView)
}

func TestASplitIsPickedOnTheMap(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	b := open(t, h, apitest.CommanderToken)
	event := h.Ledger.Latest().Events[0]
	b.visit("#/event/" + event.ID)
	b.click(".heading button", "Split")
	b.until("$('#question [name=note]').value = 'the east bank'")
	b.click("#question button", "Pick on the map")
	b.click("#toast button", "Back to the question")
	b.click("#question button", "Pick on the map")
	b.do(chromedp.MouseClickXY(b.middleOf("#map")))
	b.until("$('#question').open && $('#question [name=lat]').value")
	b.screenshot("picked.png")
	b.click("#question button", "Split")
	b.sees("#toast", "Ruling 1 is recorded")
	b.until("!$('#question').open && !$('#toast').innerText.includes('cancel')")
	newest, _ := h.Ledger.NewestRules()
	if r := newest.Rulings[0]; r.Note != "the east bank" || math.Hypot(*r.Lat-event.Location.Lat, *r.Lon-event.Location.Lon) > 0.01 {
		t.Errorf("the ruling is %+v at %v, %v, and the event at %v", r, *r.Lat, *r.Lon, event.Location)
	}
}

func (b *tab) middleOf(selector string) (x, y float64) {
	box := run(b, chromedp.Evaluate[struct{ X, Y, Width, Height float64 }](fmt.Sprintf("document.querySelector(%q).getBoundingClientRect().toJSON()", selector)))
	return box.X + box.Width/2, box.Y + box.Height/2
}

func TestRankOneIsOnAPhonesFirstScreenBelowFiveScenes(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	for n := range 5 {
		h.Call("p20", house(1+n, h.Now(), plight.Plight{Signs: plight.Trapped}))
	}
	b := open(t, h, apitest.CommanderToken)
	b.do(chromedp.EmulateViewport(360, 640))
	b.sees("#gravest", "5 scenes that nobody has")
	b.screenshot("phone-five.png")
	b.until("innerHeight === 640 && [$('#gravest li:last-child'), $('.event h3')].every((n) => n.getBoundingClientRect().bottom + scrollY <= innerHeight)")
}
