package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"crest/internal/base/durable/durabletest"
	"crest/internal/cloudlet/store/index"
	"crest/internal/cloudlet/store/tape"
	"crest/internal/model/report"
)

// rootsOf returns the slots of an image's two roots, by the commit numbers in them.
func rootsOf(image []byte) (older, newest []byte) {
	older, newest = image[tape.PrefaceBytes:][:2*tape.PageBytes], image[tape.PrefaceBytes+tape.SlotBytes:]
	newest = newest[:min(len(newest), len(older))]
	if bytes.Compare(older[16:24], newest[16:24]) > 0 {
		return newest, older
	}
	return older, newest
}

// roots are the parts of a file that a spare makes good.
var roots = map[string]func(image []byte) []byte{
	"the older root":  func(image []byte) []byte { older, _ := rootsOf(image); return older },
	"the newest root": newestRoot,
	"both roots":      func(image []byte) []byte { return image[tape.PrefaceBytes:min(tape.BodyAt, len(image))] },
}

func newestRoot(image []byte) []byte { _, newest := rootsOf(image); return newest }

func bodyPage(image []byte, number int) []byte {
	return image[tape.BodyAt+number*tape.PageBytes:][:tape.PageBytes]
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
	// A commit that is cut off before its root leaves other reports with the next seqs in the file.
	roots := slices.Clip(readLog(t, dir)[:tape.BodyAt])
	witness, err := os.ReadFile(filepath.Join(dir, witnessFile))
	fill(t, s, reports)
	must(t, errors.Join(err, s.Close(), os.WriteFile(filepath.Join(dir, witnessFile), witness, 0o600)))
	writeLog(t, dir, append(roots, readLog(t, dir)[tape.BodyAt:]...))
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

func TestADamagedRootLosesNoReport(t *testing.T) {
	t.Parallel()
	f, random := newFolder(t, 1000), rand.New(rand.NewPCG(3, 3))
	for name, part := range roots {
		if lost := f.lostBy(t, func(image []byte) { clear(part(image)) }); lost > 0 {
			t.Errorf("without %s, %d reports are lost", name, lost)
		}
		for i := range 48 {
			at := max(i, (i-39)*300)
			if lost := f.lostBy(t, func(image []byte) { part(image)[at] ^= 1 << random.IntN(8) }); lost > 0 {
				t.Errorf("a bit in byte %d of %s loses %d reports", at, name, lost)
			}
		}
	}
}

func TestAnyDamagedPageCostsAtMostItsOwnReports(t *testing.T) {
	f, random := newFolder(t, 300), rand.New(rand.NewPCG(4, 4))
	perPage := tape.PageBytes / len(encodeContent(typical(), nil))
	for number := range (len(readLog(t, f.dir)) - tape.BodyAt) / tape.PageBytes {
		if lost := f.lostBy(t, func(image []byte) { clear(bodyPage(image, number)) }); lost > perPage {
			t.Errorf("page %d costs %d reports", number, lost)
		}
		if lost := f.lostBy(t, func(image []byte) { bodyPage(image, number)[random.IntN(512)] ^= 1 << random.IntN(8) }); lost > 1 {
			t.Errorf("a bit in page %d costs %d reports", number, lost)
		}
	}
}

func TestALostRootIsOwnedUpToIfNoWitnessHasItAndCostsOnlyItsOwnReports(t *testing.T) {
	f := newFolder(t, 1000)
	var inBody []Saved
	dir := f.damaged(t, func(image []byte) {
		whole := openStore(t, copyOf(t, f.dir))
		for _, saved := range f.reports {
			r, _ := whole.record(saved.Seq)
			if bytes.Contains(image[:tape.BodyAt+whole.disk.tape.End()/tape.PageBytes*tape.PageBytes-4][tape.BodyAt:], r.content) {
				inBody = append(inBody, saved)
			}
		}
		clear(newestRoot(image))
	})
	must(t, os.Remove(filepath.Join(dir, witnessFile)))
	s := openStore(t, dir)
	if all, err := scanAll(s); len(all) < 980 || !reflect.DeepEqual(all, inBody) || s.LogID() == f.logID {
		t.Errorf("%d reports are left in log %x: %v", len(all), s.LogID(), err)
	}
}

// As in a cloudlet, the log has an outer witness, so a small commit is in no spare.
func TestABitInTheRootOfASmallCommitCostsOnlyTheReportThatItHits(t *testing.T) {
	t.Parallel()
	for _, together := range []int{1, 3} {
		witness, dir := filepath.Join(t.TempDir(), "witness"), t.TempDir()
		s, err := Open(dir, WithWitness(witness, "p0"))
		must(t, errors.Join(err, s.SetClock(time.Now(), time.Now(), 0)))
		fill(t, s, 2)
		newFrames := int(-s.disk.tape.End())
		fill(t, s, together)
		newFrames += int(s.disk.tape.End())
		last, _ := s.record(s.Head())
		want, err := scanAll(s)
		must(t, errors.Join(err, s.Close()))
		folderBack, witnessBack := durabletest.Backup(t, dir), durabletest.Image(t, witness)
		end := bytes.Index(newestRoot(readLog(t, dir)), last.content) + len(last.content) + 4
		for at := 0; at < end; at += 1 + at/20 {
			folderBack()
			witnessBack()
			overwrite(t, s, func(image []byte) { newestRoot(image)[at] ^= 1 << (at % 8) })
			after, err := Open(dir, WithWitness(witness, "p0"))
			must(t, err)
			if _, err := scanAll(after); err != nil {
				repairIfAsked(t, after)
			}
			got, err := scanAll(after)
			_, lacking := after.Identity()
			changed := slices.ContainsFunc(got, func(r Saved) bool { return !reflect.DeepEqual(r, want[r.Seq-1]) })
			if hit := at >= end-newFrames; err != nil || changed || lacking != hit || len(got) < len(want)-1 || len(got) < len(want) != hit {
				t.Fatalf("a bit in byte %d of %d leaves %d of %d reports, lacking=%t: %v", at, end, len(got), len(want), lacking, err)
			}
			saveText(t, after, "next", uint64(len(want)+1))
			must(t, after.Close())
			_ = os.Remove(filepath.Join(dir, damagedFile))
		}
	}
}

// Such a report is in no spare, so the outer witness must notice. Without that, nothing vouches for the log.
func TestALoneReportThatIsLostWithItsRootIsNoticed(t *testing.T) {
	for _, keepsWitness := range []bool{true, false} {
		witness, dir := filepath.Join(t.TempDir(), "witness"), t.TempDir()
		s, err := Open(dir, WithWitness(witness, "p0"))
		must(t, err)
		for seq := range uint64(5) {
			saveText(t, s, fmt.Sprint(seq), seq+1)
		}
		must(t, s.Close())
		overwrite(t, s, func(image []byte) { clear(newestRoot(image)) })
		if !keepsWitness {
			witness = filepath.Join(t.TempDir(), "witness")
		}
		for range 2 {
			s, err = Open(dir, WithWitness(witness, "p0"))
			must(t, err)
			all, err := scanAll(s)
			if _, lacking := s.Identity(); !lacking || len(all) != 4 {
				t.Errorf("keepsWitness=%t: %d reports are left, lacking=%t", keepsWitness, len(all), lacking)
			}
			must(t, errors.Join(err, s.Close()))
		}
	}
}

func TestARootThatAPowerCutGarblesRaisesNoAlarm(t *testing.T) {
	witness, dir := WithWitness(filepath.Join(t.TempDir(), "witness"), "p0"), t.TempDir()
	for saved := range 30 {
		s, err := Open(dir, witness)
		must(t, err)
		all, err := scanAll(s)
		if _, lacking := s.Identity(); lacking || len(all) != saved || err != nil {
			t.Fatalf("%d of %d reports are left, lacking=%t: %v", len(all), saved, lacking, err)
		}
		fill(t, s, 1)
		must(t, s.Close())
		overwrite(t, s, func(image []byte) { clear(roots["the older root"](image)) })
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

func TestADamagedIndexCannotSaveAReportTwice(t *testing.T) {
	t.Parallel()
	const reports = index.RunPairs / 2
	s := openStore(t, t.TempDir())
	fill(t, s, reports)
	all, err := scanAll(s)
	must(t, errors.Join(err, s.Close()))
	var retries []Submission
	for _, saved := range all {
		retries = append(retries, retryOf(saved))
	}
	for name, damage := range map[string]func(run []byte) []byte{
		"a bit of a key":    func(run []byte) []byte { run[16*5+1] ^= 0x80; return run },
		"a page":            func(run []byte) []byte { clear(run[4096:8192]); return run },
		"a misplaced block": func(run []byte) []byte { copy(run, run[2036:2*2036]); return run },
		"its count":         func(run []byte) []byte { run[len(run)-6] = 1; return run },
		"its end":           func(run []byte) []byte { return run[:len(run)/4] },
	} {
		for _, running := range []bool{false, true} {
			copied := openStore(t, copyOf(t, s.dir))
			runs, _ := filepath.Glob(filepath.Join(copied.dir, indexDir, "*"))
			run, err := os.ReadFile(runs[0])
			must(t, errors.Join(err, os.WriteFile(runs[0], damage(run), 0o600)))
			if !running {
				must(t, copied.Close())
				copied = openStore(t, copied.dir)
			}
			copied.SaveAll(t.Context(), retries) // Those that meet the damage may fail.
			if slices.ContainsFunc(copied.SaveAll(t.Context(), retries), func(r Result) bool { return !r.Repeated }) {
				t.Errorf("%s: a second retry fails too", name)
			}
			if copied.Head() != reports || copied.LogID() != s.LogID() {
				t.Errorf("%s: %d reports have become %d, or another log", name, reports, copied.Head())
			}
			must(t, copied.Close())
		}
	}
}

func TestRootsDamagedUnderARunningStoreNeitherHangNorDropAReport(t *testing.T) {
	for name, part := range roots {
		s := openStore(t, t.TempDir())
		fill(t, s, 100)
		id := s.LogID()
		overwrite(t, s, func(image []byte) { clear(part(image)) })
		saveText(t, s, "next", 101)
		must(t, s.Close())
		s = openStore(t, s.dir)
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
	overwrite(t, s, func(image []byte) { clear(image[:tape.BodyAt]) })
	must(t, errors.Join(s.Repair(t.Context(), nil), s.Close()))
	all, err := scanAll(openStore(t, dir))
	if len(all) != 200 || slices.ContainsFunc(all, func(r Saved) bool { return r.Report.ID != fmt.Sprint(r.Seq) }) {
		t.Errorf("the log is %v, %v", all, err)
	}
}

func FuzzDamage(f *testing.F) {
	f.Add(uint16(tape.PrefaceBytes/tape.PageBytes), uint16(15), []byte{0x40})
	f.Add(uint16(tape.BodyAt/tape.PageBytes), uint16(8), []byte{1, 0, 1, 0, 0, 0, 0, 0, 16, 0, 0, 0, 1, 0, 0, 0, 4})
	f.Fuzz(func(t *testing.T, page, at uint16, garbage []byte) {
		newFolder(t, 100).lostBy(t, func(image []byte) {
			copy(image[(int(page)*tape.PageBytes+int(at))%len(image):], garbage)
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
