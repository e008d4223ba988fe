package calls

import (
	"slices"
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

func TestOnlyItsSenderEndsAPleaThatIsStillAtItsCloudlet(t *testing.T) {
	db, hers := newDesk(t).db, report.OriginID{Producer: "p1", Boot: 1, Counter: 1}
	for _, c := range []struct {
		sender, withdrawer string
		left               int
	}{{"ana", "ana", 0}, {"ana", "ben", 1}, {"ana", "", 1}, {"", "ben", 1}, {"", "", 0}} {
		back := call.Call{Origin: report.OriginID{Producer: "p2", Boot: 1, Counter: 1}, Key: 2, Says: call.TakenBack, Reporter: c.withdrawer, Corrects: call.KeyOf(hers), Stray: true}
		plea := call.Delivery{Producer: "p1", Batch: call.Batch{Stubs: call.Stubs{{Origin: hers, Sender: call.SenderKey(c.sender), PleaChance: 5}}}}
		asStub := call.Batch{Stubs: call.Stubs{{Origin: back.Origin, Sender: call.SenderKey(c.withdrawer), Corrects: back.Corrects}}}
		for _, batch := range []call.Batch{{Calls: []call.Call{back}}, asStub} {
			withdrawal := call.Delivery{Producer: "p2", Batch: batch}
			for _, order := range [][]call.Delivery{{plea, withdrawal}, {withdrawal, plea}, {plea, withdrawal, plea}} {
				x := newDraftIndex(db)
				for _, d := range order {
					x.take(&call.Entry{Format: call.Format, Deliveries: []call.Delivery{d}})
				}
				if st, _ := x.stub(call.KeyOf(hers)); oneIf(st.State != stubEnded) != c.left {
					t.Errorf("%+v, first from %s: the stub is %+v", c, order[0].Producer, st)
				}
			}
		}
	}
}

func TestTheFormsCrowdTakesBackNoCallWithoutAReporter(t *testing.T) {
	d := newDesk(t)
	plea, back := d.says("", call.Danger, "my baby is not breathing", "12 elm"), d.says(report.Crowd, call.TakenBack, "", "")
	back.Corrects, back.Stray = plea.Key, true
	x := newDraftIndex(d.db)
	x.take(entryOf(scene.Message{Producer: "p1", Call: plea}, scene.Message{Producer: "p2", Call: back}))
	if rows := x.rows(); len(rows) != 1 || slices.ContainsFunc(rows, (*row).allClear) {
		t.Errorf("the rows are %+v", rows)
	}
}
