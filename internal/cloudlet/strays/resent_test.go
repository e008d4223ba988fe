package strays

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/model/rules"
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
	f.want(0)
}

// Two corrections of one report are sent to two cloudlets, and either is carried to the other without its time.
func TestTheNewerCorrectionWinsThoughACopyLacksItsTime(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		f := newFleet(t, dir, t.Cleanup, 3)
		f.send(f.sites[rapid.IntRange(0, 2).Draw(t, "first")], version("a", ""))
		sent := []report.Report{version("b", "a"), version("c", "a")}
		for i := range sent {
			sent[i].Origin.ID = f.send(f.sites[i], sent[i])
		}
		f.churn(t)
		carried := rapid.IntRange(0, 1).Draw(t, "carried")
		f.send(f.sites[1-carried], sent[carried])
		f.churn(t)
		f.want(0, "c")
	})
}

// spread has every cloudlet hear of the reports that one has seen replaced.
func (f *fleet) spread(from *site) {
	found, err := from.desk.endingsAfter(0)
	f.must(err)
	for _, s := range f.sites {
		if len(found.List) > 0 && s != from {
			_, err := s.desk.Endings(rules.Settings{})(context.Background(), found.Encode())
			f.must(err)
		}
	}
}

func TestACorrectionEndsItsReportWhereverThatWasSentOrCarried(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 4)
	f.send(f.sites[0], version("a", ""))
	original := f.send(f.sites[1], version("a", ""))
	f.carry(f.sites[1], f.sites[2])
	f.send(f.sites[3], report.Report{ID: "a", Reporter: "ann", Text: "another device's flood"})
	f.send(f.sites[1], version("b", "a"))
	f.spread(f.sites[1])
	f.want(0, "a", "b")
	if copies, err := f.sites[2].desk.familyOf(original); err != nil || !copies.standing.Withdraws || f.sites[3].desk.log.Head() != 1 {
		t.Errorf("the copy stands, or the flood does not: %v", err)
	}
}
