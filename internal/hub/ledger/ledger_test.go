package ledger_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"
	bolt "go.etcd.io/bbolt"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got error %v, want one with %q", err, words)
	}
}

func TestRevisionsAndLateEpochs(t *testing.T) {
	dir := t.TempDir()
	l := lt.Open(t, dir)
	if _, ok := l.FirstEpoch(); ok || l.Latest() != nil {
		t.Fatal("a new ledger has a ranking")
	}
	lt.Commit(t, l, lt.Partial(lt.Next(l, 10, "first"), 1))
	lt.Commit(t, l, lt.Next(l, 10, "second"))
	lt.Commit(t, l, lt.Partial(lt.Next(l, 8, "late", "only late"), 2))
	l.Close()
	l = must(ledger.OpenReadOnly(dir))
	defer l.Close()

	for want, r := range map[string]*ranking.Ranking{
		"first": must(l.Revision(10, 1)), "second": must(l.Ranking(10)), "late": must(l.LastRanking("E-2")),
	} {
		if got := r.Events[0].Title; got != want {
			t.Errorf("got the ranking with %q, want %q", got, want)
		}
	}
	if r := l.Latest(); r.Epoch != 10 || r.Revision != 2 || must(l.LastRanking("E-1")) != r {
		t.Errorf("the latest is epoch %d, revision %d", r.Epoch, r.Revision)
	}
	if e := l.Epochs(0); len(e) != 2 || e[0].Epoch != 8 || e[0].Complete || e[1].Revision != 2 || !e[1].Complete || len(l.Epochs(9)) != 1 {
		t.Errorf("epochs: %+v", e)
	}
	if first, _ := l.FirstEpoch(); first != 8 {
		t.Errorf("the first epoch is %d", first)
	}
	for _, absent := range [][2]int{{9, 1}, {10, 0}, {10, 3}} {
		if _, err := l.Revision(int64(absent[0]), absent[1]); !errors.Is(err, ledger.ErrNotFound) {
			t.Errorf("revision %v: %v", absent, err)
		}
	}
}

func TestARevisionNamesTheEventsOfTheNewestCatalog(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	lt.Commit(t, l, lt.Partial(lt.Next(l, 10), 1))
	for _, epoch := range []int64{12, 10, 11, 13} {
		lt.Commit(t, l, lt.Next(l, epoch))
	}
	for _, c := range [][3]int64{{10, 1, 10}, {12, 1, 12}, {10, 2, 12}, {11, 1, 12}, {13, 1, 13}} {
		if got := l.CatalogEpoch(must(l.Revision(c[0], int(c[1])))); got != c[2] {
			t.Errorf("epoch %d revision %d names the events of epoch %d, want %d", c[0], c[1], got, c[2])
		}
	}
}

func TestCommitRefuses(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	lt.Commit(t, l, lt.Next(l, 10))
	other := rules.Default()
	other.Settings.SceneM++
	for name, c := range map[string]struct {
		spoil func(*ledger.Entry)
		stale bool
	}{
		"an old index":       {func(e *ledger.Entry) { e.Step.Index-- }, true},
		"a skipped index":    {func(e *ledger.Entry) { e.Step.Index++ }, true},
		"a skipped revision": {func(e *ledger.Entry) { e.Step.Revision, e.Ranking.Revision = 2, 2 }, true},
		"a repeat":           {func(e *ledger.Entry) { e.Step.Epoch, e.Ranking.Epoch = 10, 10 }, true},
		"other rules":        {func(e *ledger.Entry) { e.Rules = other }, true},
		"unknown late rules": {func(e *ledger.Entry) { e.Step.Epoch, e.Ranking.Epoch, e.Rules = 9, 9, other }, false},
		"a false complete":   {func(e *ledger.Entry) { *e = lt.Partial(*e, 1); e.Ranking.Complete = true }, false},
		"a gap in changes":   {func(e *ledger.Entry) { e.Ranking.Changes = []ranking.Change{{Seq: 2}} }, false},
		"two epochs":         {func(e *ledger.Entry) { e.Ranking.Epoch++ }, false},
		"no state":           {func(e *ledger.Entry) { e.State = nil }, false},
	} {
		e := lt.Next(l, 11)
		c.spoil(&e)
		if err := l.Commit(e); err == nil || errors.Is(err, ledger.ErrStale) != c.stale {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if index, _, _ := l.Head(); index != 1 {
		t.Errorf("the head moved to %d", index)
	}
}

func TestAFailedWriteIsNeverVisible(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	e, changed := lt.Next(l, 10, "lost"), l.Changed()
	l.Close()
	wantError(t, l.Commit(e), "disk")
	select {
	case <-changed:
		t.Error("readers were woken")
	default:
	}
	if l.Latest() != nil || len(l.Marks()) > 0 || len(l.Epochs(0)) > 0 || l.Err() == nil {
		t.Error("the failed step left a trace, or the failure did not")
	}
}

// The failed step is on the disk. A command that took its number would leave its state there without it.
func TestNothingIsWrittenOverAFailedWrite(t *testing.T) {
	dir := t.TempDir()
	l := lt.Open(t, dir)
	lt.Commit(t, l, lt.Next(l, 10, "a"))
	var failure error
	must(0, l.Witness(func(ledger.Reach) error { return failure }))
	failure = errors.New("the witness's disk is full")
	wantError(t, l.Commit(lt.Next(l, 11, "a")), "full")
	failure = nil
	_, _ = l.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"})
	l.Close()

	l = lt.Open(t, dir)
	if _, state, _ := l.Head(); state.Epoch != l.Latest().Epoch {
		t.Errorf("the ledger ends with epoch %d, and its state with %d", l.Latest().Epoch, state.Epoch)
	}
}

func TestReadersSeeWholeSteps(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	const last = 20
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for {
				changed := l.Changed()
				if r := l.Latest(); r != nil {
					if steps := must(l.Steps()); int64(len(steps.Steps)) < r.Epoch || l.Marks()["p0"].Cut < r.Producers[0].Cut {
						t.Errorf("epoch %d is visible before its step or marks", r.Epoch)
					}
					if r.Epoch == last {
						return
					}
				}
				<-changed
			}
		})
	}
	for epoch := range int64(last) {
		lt.Commit(t, l, lt.Next(l, epoch+1, "event"))
	}
	readers.Wait()
}

func TestMarksAndLosses(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	commit := func(epoch int64, m ledger.Mark) {
		e := lt.Next(l, epoch)
		e.Marks = map[string]ledger.Mark{"p0": m}
		lt.Commit(t, l, e)
	}
	high := ledger.Mark{Log: 1<<64 - 1, Cut: 50, Hash: 1<<63 + 1}
	commit(10, high)
	commit(9, ledger.Mark{Log: high.Log, Cut: 40})
	if got := l.Marks()["p0"]; !cmp.Equal(got, high) {
		t.Errorf("a late epoch moved the mark to %+v", got)
	}
	_, err := l.AcceptLoss(ledger.Loss{Cloudlet: "p0"})
	wantError(t, err, `"by"`)
	_, err = l.AcceptLoss(ledger.Loss{Cloudlet: "p9", By: "ops"})
	wantError(t, err, "p9")
	was := l.Marks()["p0"]
	for range 2 {
		must(l.AcceptLoss(ledger.Loss{Cloudlet: "p0", By: "ops"}))
	}
	if diff := cmp.Diff([]ledger.Loss{{Cloudlet: "p0", By: "ops", Cut: 50, Step: 2}}, l.Losses()); diff != "" || !cmp.Equal(l.Marks(), map[string]ledger.Mark{"p0": {Log: was.Log, Accepted: true}}) {
		t.Errorf("marks %v, losses: %s", l.Marks(), diff)
	}
	commit(11, ledger.Mark{Log: 2, Cut: 3})
	if got := l.Marks()["p0"]; got.Log != 2 {
		t.Errorf("the new log's mark is %+v", got)
	}
}

func TestOpenRefuses(t *testing.T) {
	dir := t.TempDir()
	_, err := ledger.OpenReadOnly(dir)
	wantError(t, err, "no ledger")

	l := lt.Open(t, dir)
	_, err = ledger.OpenReadOnly(dir)
	wantError(t, err, "stop that hub or cluster")
	_, err = ledger.Open(dir, rules.Default())
	wantError(t, err, "stop that hub or cluster")
	l.Close()

	shorter := rules.Default()
	shorter.Settings.EpochMs = 1000
	_, err = ledger.Open(dir, shorter)
	wantError(t, err, "cannot change")
}

func TestDamageIsNamed(t *testing.T) {
	first := []byte{0, 0, 0, 0, 0, 0, 0, 1}
	for words, harm := range map[string]func(*bolt.Tx) error{
		`format "99"`:    func(tx *bolt.Tx) error { return tx.Bucket([]byte("meta")).Put([]byte("format"), []byte("99")) },
		"fact 1 is gone": func(tx *bolt.Tx) error { return tx.Bucket([]byte("facts")).Delete(first) },
		"damaged in its state": func(tx *bolt.Tx) error {
			b := tx.Bucket([]byte("state"))
			value := append([]byte(nil), b.Get([]byte("now"))...)
			value[len(value)/2] ^= 1
			return b.Put([]byte("now"), value)
		},
	} {
		dir := t.TempDir()
		l := lt.Open(t, dir)
		lt.Commit(t, l, lt.Next(l, 1))
		lt.Commit(t, l, lt.Next(l, 2))
		l.Close()
		db := must(bolt.Open(filepath.Join(dir, "ledger.db"), 0o600, nil))
		if err := errors.Join(db.Update(harm), db.Close()); err != nil {
			t.Fatal(err)
		}
		_, err := ledger.Open(dir, rules.Default())
		wantError(t, err, words)
	}
}

func TestADamagedFileIsRefusedOrReadRight(t *testing.T) {
	dir := t.TempDir()
	l := lt.Open(t, dir)
	for epoch := range int64(8) {
		lt.Commit(t, l, lt.Next(l, 1+epoch, "a", "b"))
	}
	want := must(l.Steps()).Steps
	l.Close()
	whole, page := must(os.ReadFile(filepath.Join(dir, "ledger.db"))), os.Getpagesize()
	refused := 0
	// The first two pages are bbolt's own, and it falls back from one to the other.
	for at := 2 * page; at < len(whole); at += page {
		overwritten := bytes.Clone(whole)
		copy(overwritten[at:], bytes.Repeat([]byte{0xa5}, page))
		for _, content := range [][]byte{whole[:at], overwritten} {
			for _, open := range []func(string) (*ledger.Ledger, error){
				ledger.OpenReadOnly, func(dir string) (*ledger.Ledger, error) { return ledger.Open(dir, rules.Default()) },
			} {
				dir := t.TempDir()
				must(0, os.WriteFile(filepath.Join(dir, "ledger.db"), content, 0o600))
				var got *ranking.Steps
				l, err := open(dir)
				if err == nil {
					got, err = l.Steps()
					l.Close()
				}
				if err != nil {
					refused++
					wantError(t, err, "crest restore")
				} else if diff := cmp.Diff(want, got.Steps); diff != "" {
					t.Errorf("with damage at %d the steps differ:\n%s", at, diff)
				}
			}
		}
	}
	if refused == 0 {
		t.Error("no damage was noticed")
	}
}
