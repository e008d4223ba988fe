package outage

import "testing"

func TestAReportThatPanicsTheReaderBecomesACall(t *testing.T) {
	r := start(t, plan{})
	r.lost = true // a sound reader would give other rankings
	r.plant("reading", r.layout.Cloudlets[far])
	r.call(household(1, "poison"))
	r.tell(far, market, 3)
	r.ranked(market)
	r.callsUntil("it is on the board", func(p callsPage) bool { return len(p.Calls) == 1 && p.Calls[0].Text == "poison" })
}
