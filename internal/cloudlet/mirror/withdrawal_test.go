package mirror

import (
	"context"
	"testing"

	"crest/internal/cloudlet/store"
	"crest/internal/cloudlet/strays"
	"crest/internal/model/report"
)

func (n *node) send(r report.Report) store.Result {
	result := n.SaveAll(context.Background(), []store.Submission{{Report: &r}})[0]
	must(n.t, result.Err)
	return result
}

func TestTheOriginOfAHeldRetryNamesItsReport(t *testing.T) {
	checkHeldRetry(t, func(s *site) { s.cloudlet.stop() })
}

func TestTheOriginOfAHeldRetryOutlastsAnotherDisk(t *testing.T) {
	checkHeldRetry(t, func(s *site) { s.loseDisk("") })
}

func checkHeldRetry(t *testing.T, stop func(*site)) {
	s, fire := newSite(t), report.Report{ID: "a", Reporter: "ann", Text: "fire"}
	c := s.cloudlet
	c.send(fire)
	s.awaitStep()
	s.loseDisk("")
	s.stopMirror()
	s.startAlone()
	retry := c.send(fire)
	s.startMirror()
	s.awaitStep()
	stop(s)
	s.startCloudlet()
	s.awaitStep()
	saved, err := c.Get(c.send(report.Report{Reporter: "ann", CorrectsOrigin: retry.Origin, Withdraws: true}).Seq)
	if !retry.Held || saved.Report.Corrects != 1 {
		t.Errorf("the retry was held: %t, and the withdrawal replaces report %d, %v", retry.Held, saved.Report.Corrects, err)
	}
}

func TestAWithdrawalReachesAReportThatARepairBringsBack(t *testing.T) {
	s := newSite(t)
	c := s.cloudlet
	c.send(report.Report{ID: "a", Reporter: "ann", Text: "the barn is burning"})
	for range 60 {
		c.send(report.Report{Text: string(make([]byte, 2000))})
	}
	s.awaitStep()
	c.spoil("the barn is burning")
	s.stopMirror()
	s.startAlone()
	c.send(report.Report{Reporter: "ann", CorrectsID: "a", Withdraws: true})
	s.startMirror()
	eventually(t, "the report is back", func() bool { _, err := c.Get(1); return err == nil })
	s.awaitStep()
	c.send(report.Report{Reporter: "bob", CorrectsID: "elsewhere", Withdraws: true}) // The desk answers once it has come this far.
	_, err := strays.New(c.Store).Claims(t.Context(), nil)
	must(t, err)
	replaced := false
	must(t, c.Scan(0, c.Head(), func(saved store.Saved) error {
		replaced = replaced || saved.Report.Corrects == 1
		return nil
	}))
	if !replaced {
		t.Error("the withdrawn report counts")
	}
}
