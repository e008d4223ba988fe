package board_test

import (
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
)

// No ranking comes during this test, as with epochs of five minutes.
func TestADistrictThatFallsSilentBetweenTwoRankingsIsSilentOnEveryPage(t *testing.T) {
	t.Parallel()
	r := apitest.NewRegion(t, 600)
	r.Advance(2)
	var isDead atomic.Bool
	options, name := r.Options, apitest.DistrictName(250)
	options.Links = func() map[string]api.LinkState {
		links := r.Links()
		if isDead.Load() { // Both of d250's, and one of d260's.
			hung := api.LinkState{Up: true, SilentFor: 105 * time.Second}
			links["p250"], links["p550"], links["p260"] = hung, api.LinkState{SilentFor: hung.SilentFor}, hung
		}
		return links
	}
	b := openAt(t, serve(t, api.New(options)).URL, apitest.CommanderToken)
	b.visit("#/briefing")
	b.sees(".briefing", "Districts (300)", "No open calls")

	isDead.Store(true)
	b.sees(".briefing", "1 district silent, from which no call can come: "+name, "3 cloudlets fell silent since this ranking", "unknown for 1 silent district")
	b.until(`/%s \(\d+ min\)/.test($('.briefing').innerText)`, name)
	b.screenshot("silent-briefing.png")
	b.visit("#/districts/order=silent")
	b.sees("#view", "300 districts, 1 silent", "no call can come: "+name)
	b.sees("tbody tr:first-child", name, "unknown", "Silent: 0 of 2")
	b.sees("tbody tr:nth-child(2)", apitest.DistrictName(260), "1 of 2 missing")
	b.screenshot("silent-districts.png")
	b.visit("#/district/d250")
	b.sees("#heading", "Silent: 0 of 2")
	b.sees("#gravest", "No known scene")
	b.visit("#/briefing/=d250")
	b.sees(".briefing", "unknown in "+name, "1 district silent", "2 cloudlets fell silent", "No call is known")
	b.visit("#/status")
	b.sees("#view", "600 cloudlets, 3 needing attention")
	b.sees("tbody tr:nth-child(-n+3) .error", "silent for 1 min", "down")
	b.screenshot("silent-status.png")

	isDead.Store(false)
	b.sees("#view", "0 needing attention")
}
