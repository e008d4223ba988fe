package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/durable/durabletest"
	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/clock"
	"crest/internal/model/report"
)

func TestALogIsLackingUntilTheReportsOfItsStandInAreImported(t *testing.T) {
	for _, name := range []string{"empty", "older", "holding", "accepted", "renamed"} {
		witness := WithWitness(filepath.Join(t.TempDir(), "witness"), "p0")
		start := func(dir string) *Store {
			s, err := map[bool]func(string, ...Option) (*Store, error){false: Open, true: OpenMirrored}[name == "holding"](dir, witness)
			must(t, err)
			t.Cleanup(func() { _ = s.Close() })
			return s
		}
		s := start(t.TempDir())
		must(t, s.Resume(t.Context()))
		fill(t, s, 5)
		other := t.TempDir()
		if name != "empty" {
			other = copyOf(t, s.dir)
		}
		fill(t, s, 5)
		must(t, s.Close())
		original, _ := s.Identity()

		standIn := start(other)
		if name == "holding" {
			must(t, standIn.Suspend(t.Context(), Holding))
		}
		for _, r := range []*report.Report{{Text: "no id"}, {ID: "b", Text: "b"}, {ID: "c", Reporter: "ann", Text: "c"}} {
			_, _, err := standIn.Save(t.Context(), r, nil)
			must(t, err)
		}
		all, err := scanAll(standIn)
		must(t, errors.Join(err, standIn.EachHeld(func(held Saved, _ []Digest) error { all = append(all, held); return nil }), standIn.Close()))

		must(t, start(s.dir).Close())
		s = start(s.dir)
		must(t, s.Resume(t.Context()))
		want := original
		if name == "accepted" {
			want, _ = s.Identity()
		}
		for _, i := range []int{2, 1, 0} { // A phone may retry the last by itself.
			if id, lacking := s.Identity(); id == original || !lacking && name != "accepted" {
				t.Fatalf("%s: the log passes as complete without %d reports", name, i+1)
			}
			if name == "accepted" {
				s.Counted(10)
			}
			saved := all[len(all)-3+i]
			if hash := "~" + strings.Repeat("0a", 12); name == "renamed" && i > 0 {
				if saved.Report.ID += hash; saved.Report.Reporter != "" {
					saved.Report.Reporter += hash
				}
				must(t, s.Close())
				s = start(s.dir)
			}
			_, _, err := s.Save(t.Context(), &saved.Report, nil)
			must(t, err)
		}
		must(t, s.Close())
		if id, lacking := start(s.dir).Identity(); id != want || lacking {
			t.Errorf("%s: after the import the log is %x, lacking=%t; want %x", name, id, lacking, want)
		}
	}
}

func TestAWitnessThatCannotBeWrittenIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "witness")
	s, err := Open(t.TempDir(), WithWitness(path, "p0"))
	must(t, err)
	fill(t, s, 3)
	must(t, s.Close())
	readOnly := func(string) (*note, []byte, error) { return nil, nil, syscall.EROFS }
	for _, mirrored := range []bool{false, true} {
		w := openOuterWitness(path, s.owner, mirrored, readOnly)
		empty := newState(mirrored)
		w.correct(&empty)
		must(t, w.file.Close())
		if empty.Voids+empty.Reach != 3 || w.accountsFor(3, empty) {
			t.Errorf("mirrored=%t: an empty log is at %+v, and the witness vouches: %t", mirrored, empty.Extent, w.accountsFor(3, empty))
		}
	}
}

func TestTheWitnessAccountsForAReportThatWasOnItsWayToTheMirror(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s, err := OpenMirrored(t.TempDir(), WithWitness(filepath.Join(dir, "witness"), "p0"))
		must(t, err)
		defer s.Close()
		must(t, s.Resume(t.Context()))
		fill(t, s, 2)
		s.TwinHolds(0)
		receipt := make(chan []Result)
		go func() { receipt <- s.SaveAll(t.Context(), []Submission{{Report: typical()}}) }()
		synctest.Wait()
		path, emptied := filepath.Join(dir, "witness"), t.TempDir()
		backToTheCrash := durabletest.Image(t, path)
		<-receipt
		must(t, s.Close())
		backToTheCrash()
		witness := WithWitness(path, "p0")
		for range 2 {
			after, err := OpenMirrored(emptied, witness)
			must(t, err)
			if position, _ := after.Position(); position.Reach != 2 || !after.AccountsFor(3) || after.AccountsFor(4) {
				t.Errorf("the log is at %+v, and accounts for 3: %t, and 4: %t", position, after.AccountsFor(3), after.AccountsFor(4))
			}
			must(t, after.Close())
		}
	})
}

// rulingAfterAnUnheardBoot returns the cut of a ruling that follows two reports, at a machine that is up or off then.
func rulingAfterAnUnheardBoot(s *site, off bool) uint64 {
	s.hear(0)
	s.saveAfter(time.Second)
	time.Sleep(time.Minute)
	s.reboot()
	s.saveAfter(time.Minute)
	if off {
		must(s.t, s.Close())
	}
	time.Sleep(time.Minute)
	ruling := hubNow()
	time.Sleep(time.Minute)
	s.reboot()
	rebooted := hubNow()
	time.Sleep(time.Minute)
	s.hear(0)
	if saved, _ := s.Get(2); !saved.Received.Equal(rebooted) {
		s.t.Errorf("the report counts from %v, and the last boot began at %v", saved.Received, rebooted)
	}
	cut, err := s.AgeCutAt(s.t.Context(), ruling, time.Minute)
	must(s.t, err)
	return cut
}

func TestARulingsCutCoversTheReportsOfABootThatHeardNoHub(t *testing.T) {
	onSite(t, func(s *site) {
		if cut := rulingAfterAnUnheardBoot(s, false); cut != 2 {
			s.t.Errorf("2 reports came before the ruling, and its cut is %d", cut)
		}
	})
}

func TestARulingsCutCoversTheReportsOfAMachineWhoseBatteryClockRanOn(t *testing.T) {
	onSite(t, func(s *site) {
		s.battery = func() clock.Stamp { return clock.StampOf(time.Now()) }
		s.reboot()
		if cut := rulingAfterAnUnheardBoot(s, true); cut != 2 {
			s.t.Errorf("2 reports came before the ruling, and its cut is %d", cut)
		}
	})
}

func TestARulingsCutCoversTheReportsOfAMachineThatWasThenOff(t *testing.T) {
	onSite(t, func(s *site) {
		var wrong error
		if cut := rulingAfterAnUnheardBoot(s, true); cut != 2 {
			wrong = fmt.Errorf("2 reports came before the ruling, and its cut is %d", cut)
		}
		knownbug.Always(s.t, "reboots-reopen-resolved", wrong)
	})
}
