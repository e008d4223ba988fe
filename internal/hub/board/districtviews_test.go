package board_test

import (
	"fmt"
	"net/http"
	"strings"

	"crest/internal/model/ranking"
)

// fourEvents returns their IDs, by a word of their titles. With k = 2 the region ranks Pelican, of the upper
// district, and Heron. Only the lower district ranks Oyster, and only the upper one Cypress.
func (r *rig) fourEvents() map[string]string {
	r.twoDistricts()
	r.tell(south, 10, "Fire at Oyster Market", 29.11, -90.3, nil)
	r.tell(north, 6, "Power is out at Cypress Hospital", 29.5, -90.4, nil)
	ids := map[string]string{}
	r.await("four events", func(*ranking.Ranking) bool {
		var reply struct{ Incidents []struct{ ID, Title string } }
		r.call(http.MethodGet, "/v1/incidents", "", &reply)
		for _, in := range reply.Incidents {
			for _, word := range []string{"Pelican", "Heron", "Oyster", "Cypress"} {
				if strings.Contains(in.Title, word) {
					ids[word] = in.ID
				}
			}
		}
		return len(ids) == 4
	})
	return ids
}

func ranksOfADistrict(r *rig) {
	r.fourEvents()
	b := r.open(0, "Lower EOC", "commander", "low")
	b.sees(".event", "Oyster")
	b.click(".event a", "Heron")
	b.sees("#view", "Why it is number 1 in Lower <Bayou>", "ahead of number 2", "2 in the region")
	b.until("!$('#view').innerText.includes('behind number') && !$('#view').innerText.includes('Level with')")
	b.click("nav a", "Incidents")
	b.sees("#view li:first-child", "Heron", "number 1 in Lower <Bayou>")

	r.Hubs[0].Kill()
	b.sees("#alarm", "no contact")
	b.click("nav a", "Live")
	b.sees(".event", "Heron", "Oyster")
}

func mergesAcrossLists(r *rig) {
	ids := r.fourEvents()
	for i, b := range []*tab{r.open(0, "ana", "commander"), r.open(0, "ben", "commander", "low", "up")} {
		b.ask("Heron", "Merge")
		b.until("['Pelican', 'Oyster', 'Cypress'].every((word) => $('#question select').innerText.includes(word))")
		if i == 1 {
			b.until("$('#question select').value = %q", ids["Cypress"])
			b.click("#question button", "Merge")
			b.sees("#toast", "Ruling 1 is recorded")
		}
	}
}

func announcementsOfADistrict(r *rig) {
	ids := r.fourEvents()
	rule := func(format string, args ...any) {
		r.call(http.MethodPost, "/v1/rulings", fmt.Sprintf(format, args...), new(any))
	}
	region, parish := r.open(0, "ana", "commander"), r.open(0, "Lower EOC", "commander", "low")
	rule(`{"by": "Upstream", "action": "resolve", "events": [%q]}`, ids["Cypress"])
	region.sees("#changes", "Upstream")
	rule(`{"by": "Upstream", "action": "undo", "undoes": 1}`)
	rule(`{"by": "Downstream", "action": "mark-false", "events": [%q]}`, ids["Oyster"])
	region.visit("#/district/low")
	for _, b := range []*tab{region, parish} {
		b.sees("#heading", "Its briefing")
		b.until("!$('#view').innerText.includes('Oyster') && $('#changes').innerText.includes('Downstream') && !$('#changes').innerText.includes('Upstream')")
	}
}

func closedButRanked(r *rig) {
	r.fourEvents()
	b := r.open(0, "ana", "commander")
	b.click(".event a", "Heron")
	b.click("#view button", "Close incident")
	b.click("#question button", "Close incident")
	b.sees("#toast", "is closed")
	for _, page := range [][2]string{{"#/live", ".event"}, {"#/district/low", ".event"}, {"#/briefing", "tr"}, {"#/briefing/=low", "tr"}} {
		b.visit(page[0])
		b.until("$('#view').dataset.hash === %q && [...document.querySelectorAll(%q)].some((n) => /Heron[^]*closed/.test(n.innerText))", page[0], page[1])
	}
}

func filesOfADistrict(r *rig) {
	r.fourEvents()
	b := r.open(0, "ana", "commander")
	b.sees(".event", "Heron")
	b.visit("#/briefing/=low")
	b.sees(".briefing", "Briefing for Lower")
	b.until("URL.createObjectURL = (file) => (file.text().then((text) => (window.saved = text)), 'data:,')")
	b.click("#downloads button", "CSV")
	b.until("saved.includes('Oyster') && !saved.includes('Pelican')")

	const marsh = `{"type": "FeatureCollection", "features": [{"type": "Feature", "properties": {"id": "marsh", "name": "Marsh"},
		"geometry": {"type": "Polygon", "coordinates": [[[-95, 29], [-94, 29], [-94, 30], [-95, 30], [-95, 29]]]}}, {"type": "Feature", "properties": {"id": "bayou", "name": "Bayou"},
		"geometry": {"type": "Polygon", "coordinates": [[[-91, 29], [-89, 29], [-89, 30], [-91, 30], [-91, 29]]]}}]}`
	r.call(http.MethodPut, "/v1/rules/districts?by=ops", marsh, new(any))
	b.click("nav a", "Districts")
	b.click("#view .tabs a", "Silent")
	b.sees("tbody tr:first-child", "Marsh", "it has none", "unknown")
}

func aNoteLeavesTheStatus(r *rig) {
	r.twoEvents()
	b := r.open(0, "ana", "commander")
	b.ask("Heron", "Resolve")
	b.click("#question button", "Resolve")
	b.sees("#view", "Not in the latest ranking")
	b.sees("#view .mark", "closed")
	b.click("#view button", "Update")
	b.until("$('#question [name=note]').value = 'Boat 3 went back'")
	b.click("#question button", "Update")
	b.sees("#view", "Boat 3 went back")
	b.click("#view button", "Undo")
	b.sees("#view", "Why it is number 2", "Open, and nobody has it.")
}
