package board_test

import (
	"fmt"
	"net/http"

	"crest/internal/ops/netem"
)

func districts(r *rig) {
	const band = `{"type": "Feature", "properties": {"id": %q, "name": %q}, "geometry": {"type": "Polygon", "coordinates": [[[-91, %[3]g], [-89, %[3]g], [-89, %[4]g], [-91, %[4]g], [-91, %[3]g]]]}}`
	b := r.open(0, "ana", "commander")
	r.call(http.MethodPut, "/v1/rules/districts?by=ops", fmt.Sprintf(`{"type": "FeatureCollection", "features": [%s, %s]}`,
		fmt.Sprintf(band, "up", "Upper Bayou", 29.3, 29.6), fmt.Sprintf(band, "low", "Lower <Bayou>", 29.0, 29.3)), new(any))
	r.tell(north, 30, "Pelican Bridge is down", 29.41, -90.02, nil)
	r.tell(south, 20, "Gas leak at Heron School", 29.21, -90.01, nil)
	r.tell(north, 1, "We are trapped at 12 Elm Street", 29.25, -90.2, nil)
	r.says("oak", "We are trapped at 40 Oak Avenue", true)
	b.click("nav a", "Districts")
	b.sees("#view", "2 districts", "Pelican Bridge", "Heron School")

	b.click("#view a", "Lower <Bayou>")
	b.sees(".event", "Heron School")
	b.until("!$('#view').innerText.includes('Pelican') && $('#past').hidden")
	b.screenshot("district.png")
	b.click("#view a", "Its calls")
	b.sees("#view", "in district low", "12 Elm Street")
	b.until("!$('#view').innerText.includes('Oak Avenue')")
	b.visit("#/district/low")
	b.click(".event a", "Heron School")
	b.sees("#view", "Why it is number 1 in district low")
	b.click("#view button", "Update")
	b.until("$('#question [name=owner]').value = 'Engine 4'")
	b.click("#question button", "Update")
	b.sees("#toast", "is assigned")
	b.click("#view a", "its district")
	b.sees(".event", "Engine 4")
	b.click("#view a", "Its briefing")
	b.sees(".briefing", "Briefing for Lower <Bayou>", "Heron School", "Engine 4")
	b.until("!$('.briefing').innerText.includes('Pelican')")

	r.links[south].Set(netem.Shape{Cut: true})
	b.click("nav a", "Districts")
	b.sees("tbody tr:first-child", "Lower <Bayou>", "Silent")
	b.screenshot("districts.png")
}
