package ledger_test

import (
	"slices"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/model/operation"
	"crest/internal/model/rules"
)

// switched begins an operation as this release does, and opens the ledger again.
func switched(t *testing.T, l *ledger.Ledger, dir string, b ledger.Beginning) *ledger.Ledger {
	b.Operation.By, b.Calls, b.CallsSeen = "Ana", []*call.Entry{{Carried: &call.Carried{}}}, l.CallEntries()
	orFail(t, l.Begin(b))
	orFail(t, l.Close())
	return lt.Open(t, dir)
}

func TestTheSettingMakesNoDrillOfRealCalls(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	_, err := l.AddCalls(saying("real plea", lt.During(lt.Epoch)))
	orFail(t, err)
	if orFail(t, l.MarkDrill(lt.During(lt.Epoch))); l.Operation().Drill {
		t.Error("the call has become an actor's")
	}
}

func TestACloudletThatHasNeverLinkedHasWarnedNobodyOfALaterDrill(t *testing.T) {
	dir := t.TempDir()
	l := lt.Open(t, dir)
	orFail(t, l.MarkDrill(lt.During(lt.Epoch)))
	orFail(t, l.Adopt([]config.Enrolled{{ID: "p0"}}))
	l = switched(t, l, dir, ledger.Beginning{Operation: operation.Operation{ID: storm.ID - 2000, Name: "standby"}})
	l = switched(t, l, dir, ledger.Beginning{Operation: operation.Operation{ID: storm.ID - 1000, Name: "spring", Drill: true}})
	plea := &saying("real plea", storm.ID.Time().Add(-time.Millisecond)).Deliveries[0].Calls[0]
	if !l.RealInTheDrill()("p0", plea) {
		t.Error("the drill takes it for an actor's")
	}
	if l = switched(t, l, dir, ledger.Beginning{Operation: storm}); l.Operations().WasPlayed(operation.OfCall("p0", plea)) {
		t.Error("the storm takes it for an actor's")
	}
}

func TestAClosedCallComesAgainOnlyIfItsCloudletHasRecalledIt(t *testing.T) {
	dir := t.TempDir()
	l := switched(t, lt.Open(t, dir), dir, ledger.Beginning{Operation: storm, Closed: []uint64{0}})
	for _, recalled := range [][]uint64{nil, {1}} {
		orFail(t, l.NoteProgress(map[string]operation.Progress{operation.CloudletNode("p0"): {Running: storm.ID, Recalled: recalled}}))
		n, err := l.AddCalls(saying("closed plea", lt.During(lt.Epoch)))
		orFail(t, err)
		if entry, err := l.CallEntry(n); err != nil || len(entry.Deliveries[0].Calls) != len(recalled) {
			t.Errorf("with %v recalled, the journal has %+v, %v", recalled, entry, err)
		}
	}
}

func TestTheNextOperationKnowsTheGazetteersThatCloudletsMayHold(t *testing.T) {
	dir := t.TempDir()
	l, held := lt.Open(t, dir), []string{}
	load := func(name string) {
		_, err := l.SetRules(ledger.RulesChange{By: "Ana", At: lt.During(lt.Epoch), Places: &[]rules.Place{{Name: name, At: geo.FromDegrees(29, -90)}}})
		orFail(t, err)
		newest, _ := l.NewestRules()
		held = append(held, newest.Vocabulary().Version)
	}
	load("Heron Market")
	_, _, err := l.Rule(rules.Ruling{Action: rules.AddPlace, Name: "Ibis School", Lat: new(29.1), Lon: new(-90.1), By: "Ana"}, "", lt.During(lt.Epoch))
	orFail(t, err)
	load("Pelican Bridge")
	load("Egret Pier")
	l = switched(t, l, dir, ledger.Beginning{Operation: storm})
	versions := l.RulesVersions()
	if l.RulesFor(lt.Epoch) != versions[len(versions)-1] {
		t.Error("a former version is in force")
	}
	for i, version := range held {
		if !slices.ContainsFunc(versions, func(r *rules.Rules) bool { return r.Vocabulary().Version == version }) {
			t.Errorf("gazetteer %d is forgotten", i+1)
		}
	}
}
