package ledger_test

import (
	"bytes"
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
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

func TestReportsThatNoRankingHadCountedAtAMoveKeepTheirSite(t *testing.T) {
	l := founded(t, t.TempDir())
	old, now := geo.FromDegrees(29, -90), geo.FromDegrees(30, -90)
	must(l.Enrol(ledger.Enrolment{Enrolled: enrolled("p0", 1), Act: actIn(10), Site: &old, Replace: true}))
	count := func(epoch int64, cuts ranking.Cuts) {
		e := naming(l, epoch, []string{"p0"})
		e.Step.Producers[0].Cuts, e.Ranking.Producers[0].Cut = cuts, cuts.Cut
		e.Marks = map[string]ledger.Mark{"p0": {Log: 1, Cut: cuts.Cut}}
		lt.Commit(t, l, e)
	}
	count(10, ranking.Cuts{Cut: 8})
	// It takes four more in epoch 11, is switched off, and is moved in epoch 12.
	must(l.Enrol(ledger.Enrolment{Enrolled: enrolled("p0", 2), Act: actIn(12), Site: &now, Replace: true}))
	count(12, ranking.Cuts{Cut: 12, Earlier: []uint64{12, 8}})
	var wrong error
	if at := l.RulesFor(13).FormerSiteOf("p0", 12); at == nil || *at != old {
		wrong = fmt.Errorf("its last report from the old site is at %v", at)
	}
	knownbug.Always(t, "moved-before-counted", wrong)
}

func TestARestoreKeepsAMovedCloudletsFormerSite(t *testing.T) {
	lost, restored := founded(t, t.TempDir()), lt.Open(t, t.TempDir())
	old, now := geo.FromDegrees(29, -90), geo.FromDegrees(30, -90)
	must(lost.Enrol(ledger.Enrolment{Enrolled: enrolled("p0", 1), Act: actIn(10), Site: &old, Replace: true}))
	counted := naming(lost, 10, []string{"p0"})
	counted.Marks = map[string]ledger.Mark{"p0": {Log: 1, Cut: 8}}
	lt.Commit(t, lost, counted)
	var backup bytes.Buffer
	must(0, must(lost.Copy()).Write(&backup))
	must(lost.Enrol(ledger.Enrolment{Enrolled: enrolled("p0", 2), Act: actIn(11), Site: &now, Replace: true}))
	must(0, restored.Load(&backup))
	must(0, restored.Reincarnate(lost.Reach(), lt.During(12)))
	if at := restored.RulesFor(14).FormerSiteOf("p0", 8); at == nil || *at != old {
		t.Errorf("a report from the old site is at %v", at)
	}
}
