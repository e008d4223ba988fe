package ledger_test

import (
	"fmt"
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// However far back and however often the hubs are restored, they tell actors from victims as they did.
func TestARestoreInADrillForgetsNoCloudletThatHadHeardOfIt(t *testing.T) {
	drill := operation.Operation{ID: operation.ID(lt.During(lt.Epoch).UnixMilli()), Name: "drill", Drill: true}
	next := operation.Operation{ID: operation.ID(lt.During(lt.Epoch + 3).UnixMilli()), Name: "storm"}
	founded := func(dir string) *ledger.Ledger {
		l := lt.Open(t, dir)
		orFail(t, l.Adopt([]config.Enrolled{{ID: "p0"}, {ID: "p1"}, {ID: "p2"}}))
		return l
	}
	copyOf := func(home string, counter uint64) *call.Call {
		return &call.Call{Seq: 9, Origin: report.OriginID{Producer: home, Counter: counter}, Received: lt.During(lt.Epoch + 1)}
	}
	for _, areOfTheDrill := range [][]bool{{true}, {false}, {true, false}, {false, true}} {
		t.Run(fmt.Sprint(areOfTheDrill), func(t *testing.T) {
			dir := t.TempDir()
			l := switched(t, founded(dir), dir, ledger.Beginning{Operation: drill})
			heard := operation.Progress{Running: drill.ID, Warning: operation.Warning{Unwarned: 4}}
			orFail(t, l.NoteProgress(map[string]operation.Progress{operation.CloudletNode("p0"): heard, operation.CloudletNode("p2"): {Running: drill.ID}}))
			for _, isOfTheDrill := range areOfTheDrill {
				reach, trace := l.Reach(), must(ledger.UnpackTrace(must(l.Trace().Pack())))
				dir = t.TempDir()
				if l = founded(dir); isOfTheDrill {
					l = switched(t, l, dir, ledger.Beginning{Operation: drill})
				}
				if orFail(t, l.Resume(reach, trace, lt.During(lt.Epoch+2))); !isOfTheDrill {
					l = switched(t, l, dir, ledger.Beginning{Operation: drill})
				}
			}
			if isReal := l.RealInTheDrill(); isReal("p2", copyOf("p0", 5)) || !isReal("p2", copyOf("p0", 4)) || !isReal("p2", copyOf("p1", 5)) {
				t.Error("in the drill, an actor is real, or someone whose form had not warned them is an actor")
			}
			list := switched(t, l, dir, ledger.Beginning{Operation: next}).Operations()
			if !list.WasPlayed(operation.OfCall("p2", copyOf("p0", 5))) || list.WasPlayed(operation.OfCall("p2", copyOf("p1", 5))) {
				t.Errorf("after the drill, the operations are %+v", list)
			}
		})
	}
}
