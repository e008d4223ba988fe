package board_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/calls"
)

// aShift returns a region of 2,000 cloudlets after twelve hours and 46,000 calls. 60 districts went dark an hour ago,
// and revisions have brought in 360 late events.
func aShift(t testing.TB) *apitest.Region {
	r := apitest.NewRegion(t, 2000)
	r.Advance(132)
	r.Dark, r.Idle["p7"], r.Idle["p412"] = 60, true, true
	r.Advance(13)
	for epochsAgo := range int64(6) {
		r.Revise(20 + epochsAgo)
	}
	r.Pleas(46_000)
	if err := r.Calls.CatchUp(t.Context(), 20*calls.Patience); err != nil {
		t.Fatal(err)
	}
	return r
}

// timedVisit gives the milliseconds from a click until the frame after the page is drawn, and its slowest request.
const timedVisit = `(async (hash) => {
	performance.clearResourceTimings();
	const began = performance.now();
	location.hash = hash;
	await new Promise((drawn) => new MutationObserver(drawn).observe(document.getElementById("view"), { attributeFilter: ["data-hash"] }));
	await new Promise((painted) => requestAnimationFrame(() => setTimeout(painted)));
	const requests = performance.getEntriesByType("resource"), slowest = requests.toSorted((a, b) => b.duration - a.duration)[0];
	return { ms: performance.now() - began, slowest: slowest?.name.replace(/.*\/v1/, ""), slowestMs: slowest?.duration, bytes: requests.reduce((sum, r) => sum + r.decodedBodySize, 0) };
})(%q)`

type visitTime struct {
	Ms, SlowestMs float64
	Slowest       string
	Bytes         int
}

// BenchmarkPagesOfARegion visits each page five times, after a new ranking each time. Run it with -benchtime 1x -v.
func BenchmarkPagesOfARegion(b *testing.B) {
	r := aShift(b)
	began := time.Now()
	board := openAt(b, serve(b, api.New(r.Options)).URL, apitest.CommanderToken)
	board.until("$('.event')")
	b.Log("the first ranking shows after", time.Since(began))
	board.sees("body", "reported late")
	b.Log("the late events show after", time.Since(began))
	pages := []string{"districts", "district/d7", "scenes", "calls", "incidents", "incidents/district=d7", "event/", "find/q=heron", "epoch", "briefing", "briefing/=d7", "rulings", "status", "live"}
	times := map[string][]visitTime{}
	for round := range 5 {
		time.Sleep(6 * time.Second) // A commander reads Live.
		for _, page := range pages {
			hash := "#/" + page
			if page == "event/" {
				hash += r.Ledger.Latest().Events[round].ID
			}
			times[page] = append(times[page], run(board, chromedp.Evaluate[visitTime](fmt.Sprintf(timedVisit, hash), chromedp.EvalAwaitPromise)))
			if round == 0 {
				board.screenshot(strings.NewReplacer("/", "-").Replace(page) + ".png")
			}
		}
		r.Advance(1)
	}
	for _, page := range pages {
		slices.SortFunc(times[page], func(x, y visitTime) int { return int(x.Ms - y.Ms) })
		median, worst := times[page][2], times[page][4]
		fmt.Printf("%-22s median %5.0f ms, worst %5.0f ms, %7d bytes; then %s took %.0f ms\n", page, median.Ms, worst.Ms, median.Bytes, worst.Slowest, worst.SlowestMs)
	}
}
