package board_test

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/ranking"
)

// drag draws across the map, between two points given as shares of its width and height.
func (b *tab) drag(fromX, fromY, toX, toY float64) {
	type box struct{ X, Y, Width, Height float64 }
	m := run(b, chromedp.Evaluate[box](`document.querySelector("#map").getBoundingClientRect().toJSON()`))
	press := []chromedp.MouseOption{chromedp.ButtonLeft, chromedp.ClickCount(1)}
	b.do(chromedp.MouseEvent("mousePressed", m.X+fromX*m.Width, m.Y+fromY*m.Height, press...),
		chromedp.MouseEvent("mouseMoved", m.X+toX*m.Width, m.Y+toY*m.Height, chromedp.ButtonLeft),
		chromedp.MouseEvent("mouseReleased", m.X+toX*m.Width, m.Y+toY*m.Height, press...))
}

// finding runs on a cluster that ranks one event.
func finding(r *rig) {
	r.tell(north, 40, "Pelican Bridge is down", 29.41, -90.02, nil)
	r.tell(north, 30, "Gas leak at Juniper Depot", 29.39, -90.03, nil)
	r.tell(south, 4, "Fire at Heron School", 29.21, -90.01, nil)
	b := r.open(0, "ana", "commander")
	b.sees(".event", "Pelican", "40")
	b.click("nav a", "Find")
	b.until("$('#find-kind').innerText.includes('fire')")

	b.click("#find button", "Rank")
	b.sees("#view", "Top 50", "Pelican", "Juniper", "Heron", "Q-")
	b.until("!$('.event:nth-child(3) a') && $('.event a') && $('#past').hidden")
	b.screenshot("find.png")

	b.click("#find button", "Draw on the map")
	b.drag(0.2, 0.55, 0.8, 0.99)
	b.sees("#view", "in this area", "Heron")
	b.until("document.querySelectorAll('.event').length === 1")
	b.screenshot("find-area.png")

	b.click("#find button", "Anywhere")
	b.until("$('#find-kind').value = 'gas'")
	b.click("#find button", "Rank")
	b.sees("#view", "of kind gas", "Juniper")
	b.until("document.querySelectorAll('.event').length === 1")

	b.do(chromedp.SendKeys(chromedp.CSS("#find-bbox"), "1,2,3\r"))
	b.sees("#view", "not four numbers")

	viewer := r.open(0, "wall", "viewer")
	viewer.click("nav a", "Find")
	viewer.sees("#view", "Search the known events")
	viewer.do(chromedp.SendKeys(chromedp.CSS("#find-q"), "juniper\r"))
	viewer.sees("#view", "1 known event", "not ranked")
	viewer.until("!$('#find-ranking').checkVisibility()")
	viewer.click("#view a", "Juniper")
	viewer.sees("#view", "Why it is not ranked")
}

func TestALongAnswerSaysWhatItMayLack(t *testing.T) {
	h := storm(t, 1)
	h.Ask = func(_ context.Context, q ranking.Query) (*ranking.Ranking, error) {
		answer := *h.Ledger.Latest()
		answer.Query, answer.Unresolved = &q, []ranking.Unresolved{{Guard: "unexamined", Score: 900}}
		return &answer, nil
	}
	b := open(t, h, apitest.CommanderToken)
	b.click("nav a", "Find")
	b.click("#find button", "Rank")
	b.sees("#view", "Top 50", "An event with a score under 900 may be missing")
	b.sees("#unresolved", "not examined")
}
