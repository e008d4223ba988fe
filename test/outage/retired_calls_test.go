package outage

import (
	"crypto/rand"
	"fmt"
	"testing"

	"crest/internal/model/report"
)

func TestARetiredCloudletStillSendsTheCallsAndPossiblePleasThatWaitThere(t *testing.T) {
	const pleas, possible = 400, 80
	r := start(t, plan{slowKbps: 32})
	r.settled()
	var unwell []report.Report
	for n := range possible {
		unwell = append(unwell, report.Report{Reporter: fmt.Sprint("unwell-", n), Text: "I feel dizzy"})
	}
	saveAtOnce(r, far, unwell) // Ten texts an epoch would all travel.
	type counts struct{ Calls, Doubtful, Unfetched int }
	count := func() counts { return get[struct{ Counts counts }](r, "/v1/calls?limit=1").Counts }
	r.until("some texts stay at the cloudlet", func() bool { c := count(); return c.Doubtful == possible && c.Unfetched > 0 })
	for n := range pleas {
		r.call(household(n, attic+" "+rand.Text()+rand.Text()+rand.Text()))
	}
	r.crest("retire", r.layout.Cloudlets[far].ID)
	r.await("it has left the fleet", func(p published) bool { return p.Complete && len(p.Producers) == 2 })
	// Each end then forgets how many wait.
	restart := kill(r, far)
	killHub(r)()
	r.settled()
	restart()
	r.until("all have come", func() bool { return count() == counts{Calls: pleas, Doubtful: possible} })
	r.until("its link has ended", func() bool { return !linked(t, r.layout.Cloudlets[far].URL) })
}
