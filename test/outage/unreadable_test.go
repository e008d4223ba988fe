package outage

import "testing"

func TestAReportThatPanicsTheReaderBecomesACall(t *testing.T) {
	r := start(t, plan{})
	r.lost = true // a sound reader would give other rankings
	r.plant(r.layout.Cloudlets[far], "step/feature/extract.go", "func (r *reading) read(", `if rep.Text == "poison" { panic("planted") }`)
	r.call(household(1, "poison"))
	r.tell(far, market, 3)
	r.ranked(market)
	r.callsUntil("it is on the board", func(p callsPage) bool { return len(p.Calls) == 1 && p.Calls[0].Text == "poison" })
}
