package store

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"crest/internal/cloudlet/store/storetest"
	"crest/internal/model/report"
)

func TestReportsAreHeldUntilThereIsRoomToRepairAnyPage(t *testing.T) {
	volume, ok := storetest.SmallVolume(t)
	if !ok {
		return
	}
	for name, damage := range map[string]func(image []byte){
		"the free list": func(image []byte) { clear(pageAt(image, rootOf(t, image).FreeList())) },
		"a branch":      func(image []byte) { topOf(t, image, logTable)[10] ^= 1 },
		"a child":       func(image []byte) { copy(topOf(t, image, logTable)[24:32], topOf(t, image, logTable)) },
		"a length": func(image []byte) {
			pageAt(image, binary.NativeEndian.Uint64(topOf(t, image, logTable)[24:]))[14] ^= 1
		},
	} {
		dir, filler := crowded(t, volume, damage)
		witness := WithWitness(filepath.Join(t.TempDir(), "witness"), "p0")
		retry := &report.Report{ID: "7", Text: "<7>" + strings.Repeat("x", 900)}
		var s *Store
		for start, r := range []*report.Report{{ID: "a", Text: "a"}, retry, {ID: "b", Text: "b"}} {
			var err error
			s, err = Open(dir, witness)
			must(t, err)
			if got := s.SaveAll(t.Context(), []Submission{{Report: r}})[0]; !got.Held || got.Err != nil {
				t.Fatalf("%s: a report gets %+v", name, got)
			}
			if start < 2 {
				must(t, s.Close())
				if _, err := OpenReadOnly(dir); !errors.Is(err, errParked) {
					t.Fatalf("%s: an export, which would lack reports, gets %v", name, err)
				}
			}
		}
		must(t, os.Remove(filler))
		for mode, ended := s.Mode(); mode != Numbering; mode, ended = s.Mode() {
			select {
			case <-ended:
			case <-time.After(time.Minute):
				t.Fatalf("%s: it still holds reports", name)
			}
		}
		saveText(t, s, "new", 203)
		all, err := scanAll(s)
		if _, lacking := s.Identity(); len(all) != 203 || err != nil || lacking || all[200].Report.ID != "a" {
			t.Errorf("%s: the repair leaves %d reports, lacking=%t: %v", name, len(all), lacking, err)
		}
		must(t, errors.Join(s.Close(), os.RemoveAll(dir)))
	}
}

func TestAParkedFileThatIsDeletedIsALoss(t *testing.T) {
	volume, ok := storetest.SmallVolume(t)
	if !ok {
		return
	}
	dir, _ := crowded(t, volume, func(image []byte) { clear(pageAt(image, rootOf(t, image).FreeList())) })
	s := openStore(t, dir)
	must(t, s.SaveAll(t.Context(), []Submission{{Report: typical()}})[0].Err)
	must(t, errors.Join(s.Close(), os.Remove(filepath.Join(dir, parkedFile))))
	s = openStore(t, dir)
	saveText(t, s, "new", 202)
	if _, lacking := s.Identity(); !lacking {
		t.Error("the log passes as complete")
	}
}

func TestAMirroredLogThatIsParkedTakesNothingFromItsTwin(t *testing.T) {
	volume, ok := storetest.SmallVolume(t)
	if !ok {
		return
	}
	dir, filler := crowded(t, volume, func(image []byte) { clear(pageAt(image, rootOf(t, image).FreeList())) })
	s, err := OpenMirrored(dir)
	must(t, err)
	if position, _ := s.Position(); position.Whole() || s.Expect(t.Context(), 0, 200) == nil || s.Resume(t.Context()) == nil {
		t.Errorf("it goes on from %+v", position)
	}
	must(t, errors.Join(s.Close(), os.Remove(filler)))
	s, err = OpenMirrored(dir)
	must(t, err)
	defer s.Close()
	must(t, s.Resume(t.Context()))
	saveText(t, s, "new", 201)
}
