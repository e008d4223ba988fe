package ledger_test

import (
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/geo"
)

func TestAMovedCloudletsReportsKeepTheirSiteUntilItsLogIsGivenUp(t *testing.T) {
	dir := t.TempDir()
	l := founded(t, dir)
	old, now := geo.FromDegrees(29, -90), geo.FromDegrees(30, -90)
	must(l.Enrol(ledger.Enrolment{Enrolled: enrolled("p0", 1), Act: actIn(10), Site: &old, Replace: true}))
	counted := naming(l, 10, []string{"p0"})
	counted.Marks = map[string]ledger.Mark{"p0": {Log: 1, Cut: 8}}
	lt.Commit(t, l, counted)
	must(l.Enrol(ledger.Enrolment{Enrolled: enrolled("p0", 2), Act: actIn(11), Site: &now, Replace: true}))
	lt.Commit(t, l, naming(l, 11, []string{"p0"}))
	must(l.AcceptLoss(ledger.Loss{Cloudlet: "p0", By: "ops", At: lt.During(11)}))
	for range 2 {
		moved := l.RulesFor(11)
		if at := moved.FormerSiteOf("p0", 8); at == nil || *at != old || moved.FormerSiteOf("p0", 9) != nil {
			t.Errorf("after the move, the former sites are %v", moved.FormerSites)
		}
		if former := l.RulesFor(12).FormerSites; len(former) > 0 {
			t.Errorf("after the loss, the former sites are %v", former)
		}
		l.Close()
		l = lt.Open(t, dir)
	}
}
