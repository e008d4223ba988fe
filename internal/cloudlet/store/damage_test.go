package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"crest/internal/base/boltfile"
	"crest/internal/model/report"
)

func rootOf(t *testing.T, image []byte) *boltfile.Root {
	root, _, err := boltfile.NewestRoot(bytes.NewReader(image))
	must(t, err)
	return &root
}

func pageAt(image []byte, number uint64) []byte {
	return image[int(number)*os.Getpagesize():][:os.Getpagesize()]
}

// topOf returns the first page of a table that has pages of its own, or for "", the page of the tables.
func topOf(t *testing.T, image []byte, name table) []byte {
	tables := pageAt(image, binary.NativeEndian.Uint64(rootOf(t, image)[32:]))
	for at := 16; name != ""; at += 16 {
		key := tables[at+int(binary.NativeEndian.Uint32(tables[at+4:])):]
		if value, ok := bytes.CutPrefix(key, []byte(name)); ok {
			return pageAt(image, binary.NativeEndian.Uint64(value))
		}
	}
	return tables
}

// folder is a closed log, with its reports.
type folder struct {
	dir     string
	logID   uint64
	reports []Saved
}

func newFolder(t *testing.T, reports int) folder {
	dir := t.TempDir()
	s := openStore(t, dir)
	fill(t, s, reports/2)
	// A commit that is cut off before its root leaves other reports with the next seqs in free pages.
	roots := slices.Clip(readLog(t, dir)[:2*os.Getpagesize()])
	witness, err := os.ReadFile(filepath.Join(dir, witnessFile))
	fill(t, s, reports)
	must(t, errors.Join(err, s.Close(), os.WriteFile(filepath.Join(dir, witnessFile), witness, 0o600)))
	writeLog(t, dir, append(roots, readLog(t, dir)[2*os.Getpagesize():]...))
	s = openStore(t, dir)
	for range 5 {
		fill(t, s, reports/10)
	}
	all, err := scanAll(s)
	must(t, errors.Join(err, s.Close()))
	return folder{dir, s.LogID(), all}
}

func (f folder) damaged(t *testing.T, damage func(image []byte)) string {
	dir, image := t.TempDir(), readLog(t, f.dir)
	must(t, os.CopyFS(dir, os.DirFS(f.dir)))
	damage(image)
	writeLog(t, dir, image)
	return dir
}

// lostBy repairs a damaged copy of the folder, and returns how many reports that gives up.
// The others must be unchanged, and known to their retries.
func (f folder) lostBy(t *testing.T, damage func(image []byte)) int {
	t.Helper()
	s := openStore(t, f.damaged(t, damage))
	defer s.Close()
	retry := func(all []Saved) error {
		var retries []Submission
		for _, saved := range all {
			retries = append(retries, retryOf(saved))
		}
		for i, got := range s.SaveAll(t.Context(), retries) {
			if got.Err != nil {
				return got.Err
			} else if got != (Result{Seq: all[i].Seq, Origin: all[i].Report.Origin.ID, Repeated: true}) {
				t.Fatalf("a retry of report %d gets %+v", all[i].Seq, got)
			}
		}
		return nil
	}
	all, err := scanAll(s)
	_, absent := s.Find("", "next")
	if err != nil || !errors.Is(absent, ErrNotFound) || retry(all) != nil {
		repairIfAsked(t, s)
		all, err = scanAll(s)
		must(t, errors.Join(err, retry(all)))
	}
	for _, saved := range all {
		if !reflect.DeepEqual(saved, f.reports[saved.Seq-1]) {
			t.Fatalf("report %d has become %+v", saved.Seq, saved)
		}
	}
	saveText(t, s, "next", uint64(len(f.reports)+1))
	lost := len(f.reports) - len(all)
	if position, _ := s.Position(); position.Voids != uint64(lost) || (position.LogID == f.logID) != (lost == 0) {
		t.Fatalf("%d reports are lost, and the log is at %+v", lost, position)
	}
	return lost
}

func TestDamageThatTouchesNoReportLosesNone(t *testing.T) {
	f, random := newFolder(t, 1000), rand.New(rand.NewPCG(3, 3))
	for name, part := range map[string]func(image []byte) []byte{
		"the log's top page":   func(image []byte) []byte { return topOf(t, image, logTable) },
		"the page of tables":   func(image []byte) []byte { return topOf(t, image, "") },
		"the free list":        func(image []byte) []byte { return pageAt(image, rootOf(t, image).FreeList()) },
		"the two roots":        func(image []byte) []byte { return image[:2*os.Getpagesize()] },
		"the header of a leaf": func(image []byte) []byte { return lastLeafOf(t, image, logTable)[:16] },
	} {
		if lost := f.lostBy(t, func(image []byte) { clear(part(image)) }); lost > 0 {
			t.Errorf("without %s, %d reports are lost", name, lost)
		}
		for at := range 32 {
			if lost := f.lostBy(t, func(image []byte) { p := part(image); p[at%len(p)] ^= 1 << random.IntN(8) }); lost > 0 {
				t.Errorf("a bit in byte %d of %s loses %d reports", at, name, lost)
			}
		}
	}
}

func lastLeafOf(t *testing.T, image []byte, name table) []byte {
	p := topOf(t, image, name)
	for p[8] == 1 {
		p = pageAt(image, binary.NativeEndian.Uint64(p[16*binary.NativeEndian.Uint16(p[10:])+8:]))
	}
	return p
}

func TestAnyDamagedPageCostsAtMostItsOwnReports(t *testing.T) {
	f, random := newFolder(t, 300), rand.New(rand.NewPCG(4, 4))
	perPage := os.Getpagesize() / len(encodeContent(typical(), nil))
	for number := range uint64(len(readLog(t, f.dir)) / os.Getpagesize()) {
		if lost := f.lostBy(t, func(image []byte) { clear(pageAt(image, number)) }); lost > perPage {
			t.Errorf("page %d costs %d reports", number, lost)
		}
		if lost := f.lostBy(t, func(image []byte) { pageAt(image, number)[random.IntN(512)] ^= 1 << random.IntN(8) }); lost > 1 {
			t.Errorf("a bit in page %d costs %d reports", number, lost)
		}
	}
}

func TestALostStateIsOwnedUpToIfNoWitnessHasIt(t *testing.T) {
	f := newFolder(t, 300)
	dir := f.damaged(t, func(image []byte) { clear(topOf(t, image, "")) })
	must(t, os.Remove(filepath.Join(dir, witnessFile)))
	s := openStore(t, dir)
	repairIfAsked(t, s)
	// Reports that were never acknowledged may follow.
	if all, err := scanAll(s); len(all) < len(f.reports) || !reflect.DeepEqual(all[:len(f.reports)], f.reports) || s.LogID() == f.logID {
		t.Errorf("%d reports are left in log %x: %v", len(all), s.LogID(), err)
	}
}

// overwrite damages the file of a running store.
func overwrite(t *testing.T, s *Store, damage func(image []byte)) {
	image := readLog(t, s.dir)
	damage(image)
	f, err := os.OpenFile(s.disk.path, os.O_WRONLY, 0)
	must(t, err)
	_, err = f.Write(image)
	must(t, errors.Join(err, f.Close()))
}

func TestAnIndexThatHidesKeysCannotSaveAReportTwice(t *testing.T) {
	s := openStore(t, t.TempDir())
	fill(t, s, 10_000)
	all, err := scanAll(s)
	must(t, err)
	var retries []Submission
	for _, saved := range all {
		retries = append(retries, retryOf(saved))
	}
	for _, page := range []func(*testing.T, []byte, table) []byte{lastLeafOf, topOf} {
		overwrite(t, s, func(image []byte) { binary.NativeEndian.PutUint16(page(t, image, retryTable)[10:], 1) })
		s.SaveAll(t.Context(), retries)
		repairIfAsked(t, s)
		if slices.ContainsFunc(s.SaveAll(t.Context(), retries), func(r Result) bool { return !r.Repeated }) || s.Head() != 10_000 {
			t.Fatalf("10000 reports have become %d", s.Head())
		}
	}
}

func TestRootsDamagedUnderARunningStoreNeitherHangNorDropAReport(t *testing.T) {
	for name, roots := range map[string]func(image []byte) []byte{
		"the newest": func(image []byte) []byte { return pageAt(image, rootOf(t, image).Transaction()%2) },
		"both":       func(image []byte) []byte { return image[:2*os.Getpagesize()] },
	} {
		s := openStore(t, t.TempDir())
		fill(t, s, 100)
		id := s.LogID()
		overwrite(t, s, func(image []byte) { clear(roots(image)) })
		if _, _, err := s.Save(t.Context(), &report.Report{Text: "no id"}, nil); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: %v", name, err)
		}
		saveText(t, s, "next", 101)
		if all, err := scanAll(s); len(all) != 101 || s.LogID() != id {
			t.Errorf("%s: log %x has %d reports: %v", name, s.LogID(), len(all), err)
		}
	}
}

func TestARepairFetchesManyReportsAtOnce(t *testing.T) {
	f := newFolder(t, 2000)
	twin := openStore(t, f.damaged(t, func([]byte) {}))
	s := openStore(t, f.damaged(t, func(image []byte) {
		copy(image, bytes.ReplaceAll(image, []byte("Pelican"), []byte("Penguin")))
	}))
	fetches := 0
	must(t, s.Repair(t.Context(), func(after uint64) (*Extract, error) { fetches++; return twin.Export(after) }))
	if all, err := scanAll(s); !reflect.DeepEqual(all, f.reports) || s.LogID() != f.logID || fetches > 1 {
		t.Errorf("%d reports came back in %d fetches: %v", len(all), fetches, err)
	}
}

func TestHeldReportsKeepTheirOrderThroughARebuild(t *testing.T) {
	dir := t.TempDir()
	s := openStore(t, dir)
	for i := range 200 {
		holdAll(t, s, &report.Report{ID: fmt.Sprint(i + 1), Text: "two people on a roof"})
	}
	must(t, s.Close())
	image := readLog(t, dir)
	clear(topOf(t, image, waitingTable))
	writeLog(t, dir, image)
	all, err := scanAll(openStore(t, dir))
	if len(all) != 200 || slices.ContainsFunc(all, func(r Saved) bool { return r.Report.ID != fmt.Sprint(r.Seq) }) {
		t.Errorf("the log is %v, %v", all, err)
	}
}

func FuzzWreck(f *testing.F) {
	f.Add(uint16(2), uint16(15), []byte{0x40})
	f.Add(uint16(4), uint16(8), []byte{1, 0, 1, 0, 0, 0, 0, 0, 16, 0, 0, 0, 1, 0, 0, 0, 4})
	f.Fuzz(func(t *testing.T, page, at uint16, garbage []byte) {
		newFolder(t, 100).lostBy(t, func(image []byte) {
			copy(image[(int(page)*os.Getpagesize()+int(at))%len(image):], garbage)
		})
	})
}

func TestDamageThatNobodyReadsIsFoundWithinADay(t *testing.T) {
	onSite(t, func(s *site) {
		ctx, stop := context.WithCancel(s.t.Context())
		defer stop()
		fill(s.t, s.Store, 100)
		go s.Scrub(ctx)
		time.Sleep(time.Hour)
		overwrite(s.t, s.Store, func(image []byte) { copy(image, bytes.ReplaceAll(image, []byte("Pelican"), []byte("Penguin"))) })
		time.Sleep(24 * time.Hour)
		repairIfAsked(s.t, s.Store)
	})
}
