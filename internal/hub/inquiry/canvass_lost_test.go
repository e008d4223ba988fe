package inquiry

import (
	"context"
	"testing"

	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/model/incident"
	"crest/internal/photo"
	"crest/internal/step"
)

func TestANewReporterReopensAnIncidentThoughTheirReportIsLostLater(t *testing.T) {
	const window = 8
	statusIfLostIn := func(loss int64) incident.Status {
		l, answer := lt.Open(t, t.TempDir()), photo.SomeoneNew
		if err := l.Adopt([]config.Enrolled{{ID: "p0", Uplink: config.Uplink{Kbps: 64, BudgetBytes: 1 << 20}}}); err != nil {
			t.Fatal(err)
		}
		canvasser := New(l, func(context.Context, string, dispatch.Topic, []byte) ([]byte, error) {
			return []byte{byte(answer)}, nil
		}).Canvasser()
		for since := int64(-1); since < 2*window; since++ {
			if since == loss {
				answer = photo.NobodyNew
			}
			e := lt.Next(l, lt.Epoch+since, "Fire")
			e.Found, e.Snapshot = canvasser.Found(), &step.Snapshot{Epoch: e.Step.Epoch, Producers: []string{"p0"}, Events: []step.Shares{{ID: 1, Holders: []int{0}, Scores: []uint64{1}}}}
			if lt.Commit(t, l, e); since < 0 {
				closing := incident.Handling{Events: []string{"E-1"}, Status: incident.Closed, By: "Ana", At: lt.During(lt.Epoch)}
				closing.Review = incident.NewReview(e.Ranking.Events[0].Reporters, lt.Epoch, window)
				if err := l.Handle(closing, nil); err != nil {
					t.Fatal(err)
				}
			}
			canvasser.Taken(e.Found)
			canvasser.Note(&e.Ranking, e.Snapshot)
			canvasser.canvassNoted(t.Context())
		}
		in, _ := l.Incident("E-1")
		return in.Status
	}
	if statusIfLostIn(2*window) != incident.Open {
		t.Fatal("a new reporter does not reopen it")
	}
	if status := statusIfLostIn(window / 2); status != incident.Open {
		t.Errorf("it is %s", status)
	}
}
