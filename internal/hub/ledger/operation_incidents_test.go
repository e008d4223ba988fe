package ledger_test

import (
	"fmt"
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/incident"
	"crest/internal/model/operation"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// mergedInHand returns a ledger where a ruling has merged E-2 into E-1, and crest itself E-3.
func mergedInHand(t *testing.T, dir string) *ledger.Ledger {
	l := lt.Open(t, dir)
	lt.Commit(t, l, lt.Next(l, lt.Epoch, "Market", "Depot", "Old market"))
	_, _, err := l.Rule(rules.Ruling{Action: rules.Merge, Events: []string{"E-1", "E-2"}, By: "Ana"}, "", lt.During(lt.Epoch+1))
	orFail(t, err)
	e := lt.Next(l, lt.Epoch+1, "Market")
	known := e.State.Catalog
	known.Events, known.Merged = known.Events[:2], map[catalog.ID]catalog.ID{3: 1}
	known.Heard, known.Orders = []uint64{1}, []catalog.Order{{Seq: 1, Action: rules.Merge, Events: []catalog.ID{1, 2}}}
	lt.Commit(t, l, e)
	orFail(t, l.Handle(incident.Handling{Events: []string{"E-1", "E-2", "E-3"}, Owner: new("Engine 5"), By: "Ana", At: lt.During(lt.Epoch + 2)}, nil))
	return l
}

func carriedOn(t *testing.T, l *ledger.Ledger, dir string, n int64) *ledger.Ledger {
	at := lt.During(lt.Epoch + 2 + n)
	next := operation.Operation{ID: operation.ID(at.UnixMilli()), Name: fmt.Sprint("storm ", n)}
	return switched(t, l, dir, ledger.Beginning{Operation: next, Incidents: l.IncidentsInHand(at)})
}

func TestEachIDOfACarriedIncidentLeadsToItAndItsMergeIsRuledAgain(t *testing.T) {
	dir := t.TempDir()
	l := mergedInHand(t, dir)
	for n := range int64(2) { // No step comes between the two.
		l = carriedOn(t, l, dir, n)
		if in, _ := l.Incident("E-3"); in.ID != "E-1" || in.Owner != "Engine 5" {
			t.Errorf("after %d more switches, E-3 leads to %+v", n, in)
		}
		newest, _ := l.NewestRules()
		if all := newest.InForce(); len(all) != 1 || fmt.Sprint(all[0].Action, all[0].Events) != "merge[E-1 E-2]" || all[0].Validate() != nil {
			t.Errorf("after %d more switches, the rulings are %+v", n, all)
		}
	}
}

func TestASwitchJoinsNothingThatACommanderHasJustParted(t *testing.T) {
	for _, parting := range []rules.Ruling{{Action: rules.Undo, Undoes: 1}, {Action: rules.Split, Events: []string{"E-1"}, Name: "Depot"}} {
		dir := t.TempDir()
		l := mergedInHand(t, dir)
		parting.By = "Ana"
		_, _, err := l.Rule(parting, "", lt.During(lt.Epoch+2))
		orFail(t, err)
		l = carriedOn(t, l, dir, 1)
		newest, _ := l.NewestRules()
		if in, _ := l.Incident("E-2"); len(newest.Rulings) > 0 || in.ID != "E-2" || in.Owner != "Engine 5" {
			t.Errorf("after a %s, the rulings are %+v, and E-2 is %+v", parting.Action, newest.Rulings, in)
		}
	}
}
