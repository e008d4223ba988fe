package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"crest/internal/base/sealed"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/rules"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var rows = bytes.Repeat([]byte("a row of calls "), 2000)

type hub struct {
	testing.TB
	*ledger.Ledger
	epoch int64
}

func open(t testing.TB, dir string) *ledger.Ledger {
	l := must(ledger.Open(dir, &rules.Rules{Settings: rules.Default().Settings}))
	t.Cleanup(func() { l.Close() })
	return l
}

func (h *hub) run(epochs int) *hub {
	for range epochs {
		h.epoch++
		lt.Commit(h, h.Ledger, lt.Next(h.Ledger, h.epoch, "a"))
	}
	must(0, h.Seal(h.Context()))
	return h
}

// backUp returns a backup, and how much of it the hub sent.
func (h *hub) backUp(earlier []byte) (_ []byte, sent int) {
	var archive *Archive
	var has []sealed.Hash
	if earlier != nil {
		archive = must(Open(bytes.NewReader(earlier)))
		has = archive.Sound()
	}
	dir := h.TempDir()
	must(0, errors.Join(os.WriteFile(dir+"/1.sst", rows, 0o600), os.WriteFile(dir+"/marker", nil, 0o600)))
	var line, file bytes.Buffer
	must(0, must(New(h.Ledger, config.Roster{}, dir, must(new(sealed.Lister).List(dir)), has)).Write(&line))
	sent = line.Len()
	must(Complete(&file, &line, archive))
	return file.Bytes(), sent
}

// restore fails the test if a backup is taken, and gives anything but what the hub has.
func (h *hub) restore(backup []byte) error {
	dir := h.TempDir()
	archive, err := Open(bytes.NewReader(backup))
	if err == nil {
		err = archive.Unpack(dir+"/copy", filepath.Join(dir, ledger.SealedDir), dir+"/calls")
	}
	if err != nil {
		return err
	}
	l := open(h, dir)
	defer l.Close()
	if err := l.Load(bytes.NewReader(must(os.ReadFile(dir + "/copy")))); err != nil {
		return err
	}
	if !reflect.DeepEqual(must(l.Steps()).Steps, must(h.Steps()).Steps) || !bytes.Equal(must(os.ReadFile(dir+"/calls/1.sst")), rows) {
		h.Fatal("the backup gives another ledger")
	}
	return nil
}

func newHub(t testing.TB) *hub { return &hub{TB: t, Ledger: open(t, t.TempDir())} }

func (h *hub) Failed() bool { return h.TB.Failed() }

func TestALaterBackupFetchesWhatIsNewOrDamaged(t *testing.T) {
	h := newHub(t).run(300)
	first, all := h.backUp(nil)
	second, some := h.run(24).backUp(first)
	if err := h.restore(second); err != nil || some > all/3 {
		t.Errorf("the first took %d bytes, and the second %d: %v", all, some, err)
	}
	second[len(second)/2] ^= 1
	if h.restore(second) == nil {
		t.Fatal("the damage goes unnoticed")
	}
	if third, few := h.backUp(second); h.restore(third) != nil || few > some {
		t.Errorf("mending it took %d bytes, and gives %v", few, h.restore(third))
	}
}

func TestABackupThatIsChangedOrCutShortIsRefusedOrReadRight(t *testing.T) {
	h := newHub(t).run(50)
	whole, _ := h.backUp(nil)
	for at := 0; at < len(whole); at += 499 {
		damaged := bytes.Clone(whole)
		damaged[at] ^= 2
		_ = h.restore(damaged) // Padding may change.
		const trailer = 1024
		if _, err := Complete(io.Discard, bytes.NewReader(whole[:at]), nil); at < len(whole)-trailer && (err == nil || h.restore(whole[:at]) == nil) {
			t.Errorf("%d of its %d bytes pass", at, len(whole))
		}
	}
}

func FuzzArchive(f *testing.F) {
	whole, _ := newHub(f).run(1).backUp(nil)
	f.Add(whole)
	f.Fuzz(func(t *testing.T, data []byte) {
		var out bytes.Buffer
		earlier, _ := Open(bytes.NewReader(data))
		if _, err := Complete(&out, bytes.NewReader(data), earlier); err == nil && ledger.CheckCopy(must(Open(bytes.NewReader(out.Bytes()))).Copy()) != nil {
			t.Error("a backup that was completed cannot be read")
		}
	})
}
