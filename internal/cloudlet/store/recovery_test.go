package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/cloudlet/store/storetest"
	"crest/internal/cloudlet/store/tape"
	"crest/internal/model/report"
)

func TestACorrectionBySeqKeepsItsTargetWhenAnIDIsUsedTwice(t *testing.T) {
	for _, held := range []bool{false, true} {
		s, elsewhere := openStore(t, t.TempDir()), openStore(t, t.TempDir())
		must(t, s.SaveAll(t.Context(), []Submission{{Report: &report.Report{ID: "1", Reporter: "ana", Text: "fire"}}})[0].Err)
		_, _, err := elsewhere.Save(t.Context(), &report.Report{ID: "1", Reporter: "ana", Text: "gas"}, nil)
		must(t, errors.Join(err, s.Shelter(t.Context())(exportAll(t, elsewhere, 0))))
		withdrawal := &report.Report{ID: "w", Reporter: "ana", Corrects: 1, CorrectsID: "1", Withdraws: true}
		if held {
			holdAll(t, s, withdrawal)
			must(t, errors.Join(s.Repair(t.Context(), nil), s.Resume(t.Context())))
		}
		seq, _, err := s.Save(t.Context(), withdrawal, nil)
		must(t, err)
		if got, err := s.Get(seq); got.Report.Corrects != 1 {
			t.Errorf("held=%t: it withdraws report %d, %v", held, got.Report.Corrects, err)
		}
	}
}

func TestAnEarlierLossHidesNoLaterOne(t *testing.T) {
	twin := openStore(t, t.TempDir())
	fill(t, twin, 2)
	must(t, errors.Join(twin.Expect(t.Context(), 2, 7), twin.Resume(t.Context())))
	witness := WithWitness(filepath.Join(t.TempDir(), "witness"), "p0")
	s, err := OpenMirrored(t.TempDir(), witness)
	must(t, err)
	holdAll(t, s, typical())
	must(t, s.Close())
	s, err = OpenMirrored(t.TempDir(), witness)
	must(t, err)
	defer s.Close()
	for range 2 {
		must(t, s.Adopt(t.Context(), exportAll(t, twin, s.Head())))
		if position, _ := s.Position(); position.LogID == twin.LogID() || position.Voids != 6 {
			t.Errorf("5 reports were lost and then 1, and the log is at %+v", position)
		}
	}
}

// crowded returns a damaged folder on a volume without room for a second copy of its log.
func crowded(t *testing.T, volume string, damage func(image []byte)) (dir, filler string) {
	dir, filler = filepath.Join(volume, "store"), filepath.Join(volume, "filler")
	s := openStore(t, dir)
	for i := range 200 {
		_, _, err := s.Save(t.Context(), &report.Report{ID: fmt.Sprint(i), Text: fmt.Sprintf("<%d>%s", i, strings.Repeat("x", 900))}, nil)
		must(t, err)
	}
	must(t, s.Close())
	image := readLog(t, dir)
	damage(image)
	writeLog(t, dir, image)
	free, total := s.space.measure()
	must(t, os.WriteFile(filler, make([]byte, free-total/50-int64(len(image)-tape.BodyAt)/2), 0o600))
	return dir, filler
}

func TestNoDamageStopsAStartThatLacksRoomForARepair(t *testing.T) {
	volume, ok := storetest.SmallVolume(t)
	if !ok {
		return
	}
	for name, c := range map[string]struct {
		damage func(image []byte)
		costs  int
	}{
		"the first page": {func(image []byte) { clear(bodyPage(image, 0)) }, 5},
		"the last page":  {func(image []byte) { clear(image[len(image)-tape.PageBytes:]) }, 6},
		"a length":       {func(image []byte) { bodyPage(image, 0)[2] ^= 1 }, 1},
		"both roots":     {func(image []byte) { clear(image[:tape.BodyAt]) }, 0},
	} {
		dir, filler := crowded(t, volume, c.damage)
		must(t, openStore(t, dir).Close())
		s := openStore(t, dir)
		saveText(t, s, "new", 201)
		if seq, _, err := s.Save(t.Context(), &report.Report{ID: "7", Text: "<7>" + strings.Repeat("x", 900)}, nil); seq != 8 || s.Repair(t.Context(), nil) == nil {
			t.Errorf("%s: a retry gets %d, %v, or there was room", name, seq, err)
		}
		if must(t, os.Remove(filler)); c.costs > 0 {
			repairIfAsked(t, s)
		}
		all, err := scanAll(s)
		if _, lacking := s.Identity(); len(all) < 201-c.costs || err != nil || lacking != (c.costs > 0) {
			t.Errorf("%s: the repair leaves %d reports, lacking=%t: %v", name, len(all), lacking, err)
		}
		must(t, errors.Join(s.Close(), os.RemoveAll(dir)))
	}
}

func TestAReportThatFormat2HeldIsKnownToItsRetry(t *testing.T) {
	s, err := OpenMirrored(released(t, "held-e62e221"))
	must(t, err)
	defer s.Close()
	retry := func(id, text, contact string) error {
		return s.SaveAll(t.Context(), []Submission{{Report: &report.Report{ID: id, Reporter: "ana", Text: text, Contact: contact}}})[0].Err
	}
	holdAll(t, s, &report.Report{ID: "new", Reporter: "ana", Text: "fire"})
	must(t, s.Repair(t.Context(), nil))
	for _, when := range []string{"held", "admitted"} {
		if err := retry("h3", "flood 3", "555"); err != nil {
			t.Errorf("%s: a retry with a field that was not kept gets %v", when, err)
		}
		if !errors.Is(retry("h3", "other", ""), ErrConflict) || !errors.Is(retry("new", "fire", "555"), ErrConflict) {
			t.Errorf("%s: a different report passes as a retry", when)
		}
		must(t, s.Resume(t.Context()))
	}
}
