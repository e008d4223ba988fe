package ledger_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// drillEpochs is enough for a few volumes.
const drillEpochs = 60

var storm = operation.Operation{ID: operation.ID(lt.During(lt.Epoch + drillEpochs).UnixMilli()), Name: "storm", By: "Ana"}

func orFail(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func saying(text string, at time.Time) *call.Entry {
	return &call.Entry{At: at, Deliveries: []call.Delivery{{Producer: "p0", Batch: call.Batch{Calls: []call.Call{{Seq: 1, Text: text, Received: at}}}}}}
}

// playedDrill returns the ledger of a drill with rankings, a call, a token and two rulings.
func playedDrill(t *testing.T, dir string) *ledger.Ledger {
	l := lt.Open(t, dir)
	orFail(t, l.MarkDrill(lt.During(lt.Epoch)))
	orFail(t, l.CreateToken(access.Holder{Name: "Sector 4", Role: access.Viewer}, access.Hash("secret"), access.Act{By: "Ana"}))
	for epoch := range int64(drillEpochs) {
		lt.Commit(t, l, lt.Next(l, lt.Epoch+epoch, "Played bridge"))
		if epoch == drillEpochs/2 {
			orFail(t, l.Seal(t.Context()))
		}
	}
	_, err := l.AddCalls(saying("played plea", lt.During(lt.Epoch)))
	orFail(t, err)
	return l
}

func beginStorm(t *testing.T, l *ledger.Ledger, dir string) *ledger.Ledger {
	t.Helper()
	orFail(t, l.Begin(ledger.Beginning{Operation: storm}))
	return reopenInStorm(t, l, dir)
}

func reopenInStorm(t *testing.T, l *ledger.Ledger, dir string) *ledger.Ledger {
	t.Helper()
	if !errors.Is(l.Err(), ledger.ErrNextOperation) {
		t.Fatalf("the ledger goes on, with %v", l.Err())
	}
	orFail(t, l.Close())
	l = lt.Open(t, dir)
	if now, _ := l.NewestRules(); l.Operation().Name != "storm" || now.Settings.Drill || l.Latest() != nil || l.CallEntries() > 0 || len(l.Tokens()) != 1 {
		t.Fatalf("the storm begins as %+v, with %v, %d entries of calls and the tokens %v", l.Operation(), l.Latest(), l.CallEntries(), l.Tokens())
	}
	return l
}

func wantDrillReadable(t *testing.T, l *ledger.Ledger) {
	t.Helper()
	drill, err := l.OpenEnded(0, t.TempDir())
	orFail(t, err)
	defer drill.Close()
	for epoch := range int64(drillEpochs) {
		if r, err := drill.Ranking(lt.Epoch + epoch); err != nil || r.Events[0].Title != "Played bridge" {
			t.Fatalf("the drill's epoch %d is %v, %v", epoch, r, err)
		}
	}
	if now, _ := drill.NewestRules(); !now.Settings.Drill || drill.CallEntries() != 1 {
		t.Fatal("the drill has lost its mark or its call")
	}
}

func TestANewOperationIsCleanAndTheLastStaysReadable(t *testing.T) {
	dir := t.TempDir()
	l := playedDrill(t, dir)
	reach, tip, lineage := l.Reach(), l.Tip(), l.Lineage(l.Facts())
	l = beginStorm(t, l, dir)
	if !l.Reach().Covers(reach) || !l.AccountsFor(tip, tip.Epoch+1) || l.Contradicts(lineage) {
		t.Fatalf("the storm's ledger, at %+v, looks like a loss of %+v", l.Reach(), reach)
	}
	for epoch := range int64(drillEpochs) {
		lt.Commit(t, l, lt.Next(l, lt.Epoch+drillEpochs+epoch, "Real bridge"))
	}
	orFail(t, errors.Join(l.Seal(t.Context()), l.Close()))
	l = lt.Open(t, dir)
	if first, err := l.Step(1); err != nil || first.After == nil || first.After.LastID != reach.LastID {
		t.Fatalf("the storm's first step is %+v, %v", first, err)
	}
	if _, err := l.Ranking(lt.Epoch); !errors.Is(err, ledger.ErrNotFound) {
		t.Fatalf("the storm has a ranking of the drill: %v", err)
	}
	wantDrillReadable(t, l)
}

func TestAnnouncementsGoOnCountingInANewOperation(t *testing.T) {
	dir := t.TempDir()
	announce := func(l *ledger.Ledger, epoch int64, seq uint64) {
		e := lt.Next(l, epoch)
		e.Ranking.Changes, e.State.LastChange = []ranking.Change{{Seq: seq, Type: ranking.Rules}}, seq
		lt.Commit(t, l, e)
	}
	l := playedDrill(t, dir)
	announce(l, lt.Epoch+drillEpochs, 1)
	announce(beginStorm(t, l, dir), lt.Epoch+drillEpochs+1, 2)
}

func TestAHubThatMissedTheSwitchFollowsBySnapshot(t *testing.T) {
	dir, lagging := t.TempDir(), t.TempDir()
	behind := lt.Open(t, lagging)
	orFail(t, behind.MarkDrill(lt.During(lt.Epoch)))
	l := beginStorm(t, playedDrill(t, dir), dir)
	var snapshot bytes.Buffer
	c, err := l.Copy()
	orFail(t, err)
	orFail(t, errors.Join(c.Write(&snapshot), behind.Load(&snapshot)))
	behind = reopenInStorm(t, behind, lagging)
	if behind.History().LackingFiles == 0 {
		t.Fatal("it does not know that it lacks the drill")
	}
	orFail(t, os.CopyFS(behind.Sealed().Dir, os.DirFS(l.Sealed().Dir)))
	wantDrillReadable(t, behind)
}

// replay is a Log that keeps its entries.
type replay struct {
	l       *ledger.Ledger
	entries [][]byte
}

func (r *replay) Append(entry []byte, _ bool) error {
	if r.entries = append(r.entries, entry); r.l == nil {
		return errors.New("it is still on its way")
	}
	return r.l.Apply(uint64(len(r.entries)), entry)
}

func TestNothingOfADrillEntersTheStorm(t *testing.T) {
	dir := t.TempDir()
	l, late := playedDrill(t, dir), new(replay)
	l.Replicate(late)
	_, _ = l.AddCalls(saying("on its way at the switch", storm.ID.Time()))
	l.Replicate(&replay{l: l})
	l = beginStorm(t, l, dir)
	if orFail(t, l.Apply(2, late.entries[0])); l.CallEntries() > 0 {
		t.Fatal("the storm took a command that was made in the drill")
	}
	for at, isReal := range map[time.Time]bool{storm.ID.Time().Add(-time.Second): false, storm.ID.Time(): true} {
		n, err := l.AddCalls(saying("carried by hand", at))
		orFail(t, err)
		if entry, err := l.CallEntry(n); err != nil || (len(entry.Deliveries[0].Calls) == 1) != isReal {
			t.Fatalf("a call of %v is kept as %+v, %v", at, entry, err)
		}
	}
}

func TestACallThatComesDuringTheEndOfARealOperationIsCarried(t *testing.T) {
	dir := t.TempDir()
	l := lt.Open(t, dir)
	_, err := l.AddCalls(saying("real plea", storm.ID.Time()))
	orFail(t, err)
	drill := storm
	if drill.Drill = true; !errors.Is(l.Begin(ledger.Beginning{Operation: drill}), ledger.ErrCallsCame) {
		t.Fatal("a drill took its place")
	}
	orFail(t, errors.Join(l.Begin(ledger.Beginning{Operation: storm}), l.Close()))
	if entry, err := lt.Open(t, dir).CallEntry(1); err != nil || entry.Deliveries[0].Calls[0].Text != "real plea" {
		t.Fatalf("the next journal begins with %+v, %v", entry, err)
	}
}

func TestARestoreNeverBringsADrillBack(t *testing.T) {
	dir := t.TempDir()
	witnessed := beginStorm(t, playedDrill(t, dir), dir).Reach()
	dir = t.TempDir()
	l := playedDrill(t, dir)
	if orFail(t, l.Reincarnate(witnessed, storm.ID.Time())); !l.HoldsEndedOperation() {
		t.Fatal("the restored drill passes for the running operation")
	}
	wantDrillReadable(t, beginStorm(t, l, dir))
}

func TestARestoredDrillGetsNoEventOfTheStorm(t *testing.T) {
	dir := t.TempDir()
	witnessed := beginStorm(t, playedDrill(t, dir), dir).Reach()
	trace := &ledger.Trace{Facts: witnessed.Facts, Remembered: step.Remembered{Events: []catalog.Event{{ID: 900}}}}
	l := playedDrill(t, t.TempDir())
	orFail(t, l.Resume(witnessed, trace, storm.ID.Time()))
	if _, state, _ := l.Head(); state.Catalog.Find(900) != nil {
		t.Fatal("the drill's record has it, so a purge of the storm would leave it there")
	}
}

func TestANewOperationKeepsPlacesAndNoOtherRuling(t *testing.T) {
	dir := t.TempDir()
	l := playedDrill(t, dir)
	for _, r := range []rules.Ruling{{Action: rules.Mute, Reporter: "actor"}, {Action: rules.AddPlace, Name: "Pier", Lat: new(29.0), Lon: new(-90.0)}} {
		r.By, r.At = "Ana", storm.ID.Time()
		_, _, err := l.Rule(r, "", r.At)
		orFail(t, err)
	}
	if now, _ := beginStorm(t, l, dir).NewestRules(); len(now.Rulings) != 1 || now.Rulings[0].Name != "Pier" || now.Rulings[0].Seq != 1 {
		t.Fatalf("the storm has the rulings %+v", now.Rulings)
	}
}
