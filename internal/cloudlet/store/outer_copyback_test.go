//go:build linux

package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/base/durable"
	"crest/internal/base/durable/durabletest"
	"crest/internal/cloudlet/store/storetest"
	"crest/internal/model/fork"
	"crest/internal/model/report"
)

func TestFilesThatAreCopiedBackInPlaceAreLackingExactlyIfAReportIsLost(t *testing.T) {
	for name, c := range map[string]struct {
		folder, odometer, whileRunning bool
		later                          int
		lacking                        bool
	}{
		"everything":                     {folder: true, odometer: true, later: 2, lacking: true},
		"a backup of a running cloudlet": {folder: true, odometer: true, whileRunning: true, later: 1, lacking: true},
		"the folder and the witness":     {folder: true, later: 1, lacking: true},
		"with no report since":           {folder: true, odometer: true},
		"only the settings":              {odometer: true, later: 2},
	} {
		dir, witness := t.TempDir(), filepath.Join(t.TempDir(), "witness")
		roots := []string{witness}
		if c.folder {
			roots = append(roots, dir)
		}
		if c.odometer {
			roots = append(roots, durable.OdometerDir(witness))
		}
		was, _ := runOn(t, dir, witness, named("a")...)
		copyBack := durabletest.Backup(t, roots...)
		s, err := Open(dir, WithWitness(witness, "p0"))
		if must(t, err); c.whileRunning {
			copyBack = durabletest.Backup(t, roots...)
		}
		for n := range c.later {
			saveText(t, s, fmt.Sprint(n), uint64(n+2))
		}
		must(t, s.Close())
		copyBack()
		for start := range 2 {
			if id, lacking := runOn(t, dir, witness, named("x", "y", "z")...); lacking != c.lacking || (id != was) != c.lacking {
				t.Errorf("%s, start %d: lacking is %t, and the identity is new: %t", name, start, lacking, id != was)
			}
		}
	}
}

// No file can tell an image of the disk's blocks from the disk. Only one who heard the start that it lacks can.
func TestAnImageForgetsALaterStartUnlessTheWitnessAnswersForIt(t *testing.T) {
	for _, witnessToo := range []bool{false, true} {
		dir, witness := t.TempDir(), filepath.Join(t.TempDir(), "witness")
		run := func() fork.Chain {
			s, err := Open(dir, WithWitness(witness, "p0"))
			must(t, err)
			defer s.Close()
			if _, lacking := s.Identity(); lacking {
				t.Error("the log knows of a loss")
			}
			return s.Starts()
		}
		run()
		copyBack, putBack := durabletest.Backup(t, dir), durabletest.Image(t, witness)
		heard := run().Last()
		if copyBack(); witnessToo {
			putBack()
		}
		if starts := run(); starts.Forgot(heard) != witnessToo {
			t.Errorf("the hub heard %v, and the starts are %v", heard, starts)
		}
	}
}

func TestPleasAreSavedWhileAnotherProgramTakesEveryFreeByte(t *testing.T) {
	volume, ok := storetest.SmallVolume(t)
	if !ok {
		return
	}
	s, err := Open(filepath.Join(volume, "store"), WithPleas(func(r *report.Report) bool { return r.Danger }))
	must(t, err)
	defer s.Close()
	for n := range 10 {
		if err := os.WriteFile(filepath.Join(volume, fmt.Sprint(n)), make([]byte, 17<<20), 0o600); !isFull(err) {
			t.Fatalf("filling the volume: %v", err)
		}
		if _, _, err := s.Save(t.Context(), &report.Report{Text: "a tree is down"}, nil); !errors.Is(err, ErrDiskFull) {
			t.Errorf("saving text: %v", err)
		}
		if seq, _, err := s.Save(t.Context(), &report.Report{Text: strings.Repeat("help ", 400), Danger: true}, nil); err != nil || seq != uint64(n+1) {
			t.Fatalf("plea %d got seq %d, %v", n+1, seq, err)
		}
	}
	must(t, os.Remove(filepath.Join(volume, "0")))
	saveText(t, s, "after", 11)
	if info, err := os.Stat(filepath.Join(s.dir, reserveFile)); err != nil || info.Size() != reserveBytes {
		t.Errorf("the reserve is not back: %v", err)
	}
}
