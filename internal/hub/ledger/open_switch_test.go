package ledger_test

import (
	"testing"
	"time"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/operation"
	"crest/internal/step"
)

func TestASitesOwnBoardMarksAPleaFromBeforeTheDrillAsReal(t *testing.T) {
	dir, drill := t.TempDir(), operation.Operation{ID: storm.ID, Name: "spring", Drill: true}
	l := switched(t, lt.Open(t, dir), dir, ledger.Beginning{Operation: drill})
	plea := &saying("real plea", lt.During(lt.Epoch)).Deliveries[0].Calls[0]
	if !l.RealInTheDrill()("p0", plea) {
		t.Fatal("the hubs take it for an actor's")
	}
	r, _ := l.NewestRules()
	site, err := ledger.Branch(t.TempDir(), ledger.Seed{Rules: r, State: step.Start(), Operations: l.Operations()})
	orFail(t, err)
	defer site.Close()
	played := *plea
	if played.Received = drill.ID.Time().Add(time.Minute); !site.RealInTheDrill()("p0", plea) || site.RealInTheDrill()("p0", &played) {
		t.Fatal("the site does not tell the plea from an actor's")
	}
}
