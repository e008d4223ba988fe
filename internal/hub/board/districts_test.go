package board_test

import (
	"fmt"
	"net/http"
	"strings"

	"crest/internal/ops/netem"
)

func (r *rig) twoDistricts() {
	const band = `{"type": "Feature", "properties": {"id": %q, "name": %q}, "geometry": {"type": "Polygon", "coordinates": [[[-91, %[3]g], [-89, %[3]g], [-89, %[4]g], [-91, %[4]g], [-91, %[3]g]]]}}`
	r.call(http.MethodPut, "/v1/rules/districts?by=ops", fmt.Sprintf(`{"type": "FeatureCollection", "features": [%s, %s]}`,
		fmt.Sprintf(band, "up", "Upper Bayou", 29.3, 29.6), fmt.Sprintf(band, "low", "Lower <Bayou>", 29.0, 29.3)), new(any))
	r.tell(north, 30, "Pelican Bridge is down", 29.41, -90.02, nil)
	r.tell(south, 20, "Gas leak at Heron School", 29.21, -90.01, nil)
	r.tell(north, 1, "We are trapped at 12 Elm Street", 29.25, -90.2, nil)
	r.says("oak", "We are trapped at 40 Oak Avenue", true)
}

func districts(r *rig) {
	b := r.open(0, "ana", "commander")
	r.twoDistricts()
	b.click("nav a", "Districts")
	b.sees("#view", "2 districts", "Pelican Bridge", "Heron School")

	b.click("#view a", "Lower <Bayou>")
	b.sees(".event", "Heron School")
	b.until("!$('#view').innerText.includes('Pelican') && $('#past').hidden")
	b.screenshot("district.png")
	b.click("#heading a", "Its calls")
	b.sees("#view", "in Lower <Bayou>", "12 Elm Street")
	b.until("!$('#view').innerText.includes('Oak Avenue')")
	b.visit("#/district/low")
	b.click(".event a", "Heron School")
	b.sees("#view", "Why it is number 1 in Lower <Bayou>")
	b.click("#view button", "Update")
	b.until("$('#question [name=owner]').value = 'Engine 4'")
	b.click("#question button", "Update")
	b.sees("#toast", "is assigned")
	b.click("#view a", "its district")
	b.sees(".event", "Engine 4")
	b.click("#heading a", "Its briefing")
	b.sees(".briefing", "Briefing for Lower <Bayou>", "1 open in Lower <Bayou>", "Heron School", "Engine 4")
	b.until("!$('.briefing').innerText.includes('Pelican')")

	r.links[south].Set(netem.Shape{Cut: true})
	b.click("nav a", "Districts")
	b.sees("#view .warning", "no call can come: Lower <Bayou>")
	b.sees("tbody tr:first-child", "Lower <Bayou>", "Silent", "last known")
	b.screenshot("districts.png")
	b.click("nav a", "Briefing")
	b.sees(".briefing", "Districts (2)", "1 district silent, from which no call can come: Lower <Bayou>")
}

// A token that is limited to one district has a whole board of it, through a failover and a cut link.
func parish(r *rig) {
	r.twoDistricts()
	leader := r.leader()
	b := r.open(leader, "Lower EOC", "commander", "low")
	b.sees(".event", "Heron School")
	b.sees("#calls-count", "1 open call")
	b.screenshot("parish.png")
	for page, shows := range map[string]string{"Districts": "1 district", "Calls": "12 Elm Street", "Incidents": "Heron", "Past": "", "Briefing": "Briefing for Lower", "Rulings": "No rulings", "Live": "Heron"} {
		b.click("nav a", page)
		b.until("$('#view').dataset.hash === location.hash")
		b.sees("#view", shows)
		if seen := b.text("body"); strings.Contains(seen, "Pelican") || strings.Contains(seen, "Oak Avenue") || strings.Contains(seen, "limited") {
			r.Errorf("%s shows %s", page, seen)
		}
	}
	b.visit("#/district/up")
	b.sees("#view", "the token is limited")

	r.Hubs[leader].Kill()
	b.until("$('#alarm').hidden && !$('#source').innerText.includes('hub %s')", r.Hubs[leader].ID)
	b.click("nav a", "Calls")
	b.click(".call button", "Acknowledge")
	b.sees("#calls-count", "No open calls · 1 acknowledged")
	r.links[south].Set(netem.Shape{Cut: true})
	b.click("nav a", "Live")
	b.sees("#heading", "Silent")
	b.sees("#missing", "The <south> school")
	b.click(".last-known a", "Heron School")
	b.click(".heading button", "Resolve")
	b.click("#question button", "Resolve")
	b.sees("#toast", "Ruling 1 is recorded")
}
