package inquiry

import (
	"context"
	"net"
	"slices"
	"testing"

	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/model/incident"
	"crest/internal/photo"
	"crest/internal/step"
)

func TestAnIncidentReopensForANewReporterOrInDoubt(t *testing.T) {
	const window, never, silence = 3, 99, photo.Canvassed(9)
	for name, c := range map[string]struct {
		// answers are by epoch, from the closing's on.
		answers []photo.Canvassed
		opensIn int64
	}{
		"nobody is new":                          {[]photo.Canvassed{photo.NobodyNew}, never},
		"someone is, by a scheme that it lacked": {[]photo.Canvassed{photo.SchemeUnknown}, window},
		"someone is later":                       {[]photo.Canvassed{photo.NobodyNew, photo.NobodyNew, photo.NobodyNew, photo.NobodyNew, photo.SomeoneNew}, window + 2},
		"it then loses its disk":                 {append([]photo.Canvassed{photo.SomeoneNew}, slices.Repeat([]photo.Canvassed{photo.NobodyNew}, 20)...), window},
		"it never answers":                       {[]photo.Canvassed{silence}, window + 2},
		"it answers now and again":               {[]photo.Canvassed{silence, silence, photo.NobodyNew}, never},
	} {
		l := lt.Open(t, t.TempDir())
		if err := l.Adopt([]config.Enrolled{{ID: "p0", Uplink: config.Uplink{Kbps: 64, BudgetBytes: 1 << 20}}}); err != nil {
			t.Fatal(err)
		}
		canvasser := New(l, func(_ context.Context, _ string, _ dispatch.Topic, question []byte) ([]byte, error) {
			q, _ := photo.DecodeCanvass(question)
			answer := c.answers[int(q.Epoch-lt.Epoch)%len(c.answers)]
			if q.Basis != nil {
				answer = photo.SomeoneNew
			}
			if answer == silence {
				return nil, net.ErrClosed
			}
			return []byte{byte(answer)}, nil
		}).Canvasser()
		var found []incident.Finding
		for since := int64(-1); since < 12; since++ {
			e := lt.Next(l, lt.Epoch+since, "Fire")
			e.Found, e.Snapshot = found, &step.Snapshot{Epoch: e.Step.Epoch, Producers: []string{"p0"}, Events: []step.Shares{{ID: 1, Holders: []int{0}, Scores: []uint64{1}}}}
			if lt.Commit(t, l, e); since < 0 {
				closing := incident.Handling{Events: []string{"E-1"}, Status: incident.Closed, By: "Ana", At: lt.During(lt.Epoch)}
				closing.Review = incident.NewReview(e.Ranking.Events[0].Reporters, lt.Epoch, window)
				if err := l.Handle(closing, nil); err != nil {
					t.Fatal(err)
				}
			}
			if in, _ := l.Incident("E-1"); (in.Status == incident.Open) != (since >= c.opensIn) {
				t.Errorf("%s: after %d epochs it is %s", name, since, in.Status)
			}
			canvasser.Taken(found)
			canvasser.Note(&e.Ranking, e.Snapshot)
			canvasser.canvassNoted(t.Context())
			found = canvasser.Found()
		}
	}
}
