package strays

import (
	"errors"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

func version(id, corrects string) report.Report {
	return report.Report{ID: id, Reporter: "ann", CorrectsID: corrects, Text: "fire " + id}
}

// A chain of corrections is sent to any cloudlets. Whichever of them is sent again anywhere, the last one counts.
func TestAVersionThatIsSentAgainUndoesNoLaterOne(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		f := newFleet(t, dir, t.Cleanup, 3)
		chain := []report.Report{version("a", ""), version("b", "a"), version("c", "b"), version("d", "c")}
		for _, r := range chain {
			f.send(f.sites[rapid.IntRange(0, 2).Draw(t, "site")], r)
			f.churn(t)
		}
		f.send(f.sites[rapid.IntRange(0, 2).Draw(t, "site")], chain[rapid.IntRange(1, 2).Draw(t, "resent")])
		f.want(0, "d")
	})
}

func TestACorrectionWithItsTargetsIDIsRefusedAtAnyCloudlet(t *testing.T) {
	log := newFleet(t, t.TempDir(), t.Cleanup, 1).sites[0].desk.log
	for _, mode := range []store.Mode{store.Numbering, store.Holding} {
		err := log.Suspend(t.Context(), mode)
		if err == nil {
			_, _, err = log.Save(t.Context(), new(version("a", "a")), nil)
		}
		if !errors.Is(err, store.ErrConflict) {
			t.Errorf("mode %d: got %v", mode, err)
		}
	}
}

func TestACorrectionOutlastsTheLossOfItsNote(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 2)
	f.send(f.sites[0], version("a", ""))
	backup := newFleet(t, t.TempDir(), t.Cleanup, 1).sites[0]
	f.carry(f.sites[0], backup)
	f.send(f.sites[1], version("b", "a"))
	f.want(0, "b")
	f.sites[0].desk = backup.desk
	f.restart(f.sites[0])
	f.board.SetLosses(1)
	f.want(0, "b")
}

func TestTwoCorrectionsMeetAfterTheirReportsCloudletHasGone(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 3)
	f.send(f.sites[0], version("a", ""))
	f.send(f.sites[1], version("b", "a"))
	f.want(0, "b")
	f.sites = f.sites[1:]
	f.send(f.sites[1], version("c", "a"))
	if f.settle(); fmt.Sprint(f.counted()) != "[c]" {
		t.Errorf("%v count", f.counted())
	}
}

func TestACarriedCorrectionWithoutATimeUndoesNoLaterWithdrawal(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 2)
	old := version("b", "a")
	f.send(f.sites[0], version("a", ""))
	old.Origin.ID = f.send(f.sites[0], old)
	f.send(f.sites[1], report.Report{ID: "w", Reporter: "ann", CorrectsID: "a", Withdraws: true})
	f.send(f.sites[1], old) // as exported before its cloudlet had heard the time
	var wrong error
	if f.settle(); len(f.counted()) > 0 {
		wrong = fmt.Errorf("%v count", f.counted())
	}
	knownbug.Always(t, "carried-old-correction-beats-withdrawal", wrong)
}
