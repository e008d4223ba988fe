package store

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/cloudlet/store/tape"
)

func writeLog(t *testing.T, dir string, image []byte) {
	must(t, os.WriteFile(filepath.Join(dir, logFile), image, 0o600))
}

// repairIfAsked does what Mend would.
func repairIfAsked(t *testing.T, s *Store) {
	t.Helper()
	select {
	case <-s.damage.log:
		must(t, s.Repair(t.Context(), nil))
	default:
		t.Fatal("no damage was noticed")
	}
}

func TestADamagedRootDropsNothing(t *testing.T) {
	dir := t.TempDir()
	s := openStore(t, dir)
	id := s.LogID()
	for seq := range uint64(8) {
		saveText(t, s, fmt.Sprint(seq), seq+1)
		must(t, s.Close())
		// Commits take the roots in turn, so this hits the newer and the older.
		image, root := readLog(t, dir), tape.PrefaceBytes+int(seq/2%2)*tape.SlotBytes
		if image[root+40] ^= 1; seq >= 4 {
			clear(image[root : root+tape.PageBytes])
		}
		writeLog(t, dir, image)
		s = openStore(t, dir)
		if all, err := scanAll(s); uint64(len(all)) != seq+1 || err != nil || s.LogID() != id {
			t.Fatalf("after report %d, %d are left in log %x: %v", seq+1, len(all), s.LogID(), err)
		}
	}
}

func TestALogThatForgetsReportsReusesNoSeq(t *testing.T) {
	onSite(t, func(s *site) {
		s.hear(0)
		s.saveAfter(time.Minute)
		older, id := readLog(s.t, s.dir), s.LogID()
		s.saveAfter(time.Minute)
		lost := s.saveAfter(time.Minute)
		must(s.t, s.Close())
		writeLog(s.t, s.dir, older)
		s.restart()
		s.hear(0)
		last := s.saveAfter(time.Minute)
		if all, err := scanAll(s.Store); len(all) != 2 || all[1].Seq != 4 || err != nil || s.LogID() == id {
			s.t.Errorf("log %x holds %v, %v", s.LogID(), all, err)
		}
		s.wantCut(lost, 3, nil)
		s.wantCut(last, 4, nil)
	})
}

func TestAReportThatCannotBeRepairedIsGivenUpOpenly(t *testing.T) {
	onSite(t, func(s *site) {
		s.hear(0)
		first := s.saveAfter(time.Minute)
		time.Sleep(time.Minute)
		saveText(s.t, s.Store, "two people on roof", 2)
		last, id := s.saveAfter(time.Minute), s.LogID()
		must(s.t, s.Close())
		spoil(s.t, s.dir, "two people", "ten people")
		s.restart()
		_, ended := s.Mode()
		repairIfAsked(s.t, s.Store)
		<-ended
		if all, err := scanAll(s.Store); len(all) != 2 || all[1].Seq != 3 || err != nil || s.LogID() == id {
			s.t.Errorf("log %x holds %v, %v", s.LogID(), all, err)
		}
		s.wantCut(first.Add(-time.Second), 0, nil)
		s.wantCut(last, 3, nil)
		saveText(s.t, s.Store, "two people on roof", 4)
	})
}

func TestATimeYearsAheadIsTakenBack(t *testing.T) {
	const years = 10 * 365 * 24 * time.Hour
	for _, reboot := range []bool{false, true} {
		onSite(t, func(s *site) {
			s.hear(0)
			before := s.saveAfter(time.Minute)
			s.wantCut(before, 1, nil)
			s.hear(years)
			during := s.saveAfter(time.Minute)
			s.wantCut(during.Add(years), 2, nil)
			if reboot {
				s.reboot()
			}
			s.hear(0)
			s.saveAfter(time.Minute)
			time.Sleep(time.Minute)
			s.wantCut(during, 1, ErrNoClock)
			s.wantCut(hubNow().Add(time.Second), 3, nil)
			after := s.saveAfter(time.Minute)
			s.restart()
			s.wantCut(after.Add(-time.Second), 3, nil)
			s.wantCut(after, 4, nil)
			if cut, _ := s.CutAt(s.t.Context(), before); cut != 1 {
				s.t.Errorf("an earlier cut moved to %d", cut)
			}
		})
	}
}

// No cut is asked for while the hub is wrong, so nothing is taken back.
func TestASampleFrom1970MovesNoCut(t *testing.T) {
	onSite(t, func(s *site) {
		s.hear(0)
		first, second := s.saveAfter(time.Minute), s.saveAfter(time.Minute)
		s.hear(time.Unix(0, 0).Sub(hubNow()))
		s.hear(0)
		s.wantCut(first, 1, nil)
		s.wantCut(second, 2, nil)
	})
}

// The machine's wall clock reads 2000 in virtual time, so these put it decades
// behind the hub's and decades ahead.
func TestTheMachinesOwnDateDecidesNothing(t *testing.T) {
	for _, year := range []int{1971, 2037, 2067} {
		onSite(t, func(s *site) {
			off := time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC).Sub(hubNow())
			first := s.saveAfter(time.Minute)
			s.hear(off)
			s.reboot()
			second := s.saveAfter(time.Hour)
			s.hear(off)
			s.wantCut(first.Add(off-time.Second), 0, nil)
			s.wantCut(first.Add(off), 1, nil)
			s.wantCut(second.Add(off-time.Second), 1, nil)
			s.wantCut(second.Add(off), 2, nil)
		})
	}
}

func TestScanGivesTheStampsThatCutsGoBy(t *testing.T) {
	onSite(t, func(s *site) {
		early := s.saveAfter(time.Minute)
		if all, err := scanAll(s.Store); err != nil || !all[0].Received.IsZero() {
			s.t.Errorf("before a hub is heard: %v, %v", all, err)
		}
		s.hear(0)
		late := s.saveAfter(time.Hour)
		all, err := scanAll(s.Store)
		must(s.t, err)
		for i, after := range []time.Time{early, late} {
			if want := after.Add(-time.Millisecond); !all[i].Received.Equal(want) {
				s.t.Errorf("report %d was received at %v, want %v", i+1, all[i].Received, want)
			}
		}
	})
}
