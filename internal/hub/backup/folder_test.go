package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"crest/internal/base/sealed"
	"crest/internal/hub/ledger"
	"crest/internal/model/config"
)

func openFolder(path string) (*Archive, error) {
	file := must(os.Open(path))
	defer file.Close()
	return OpenFile(file)
}

// backUpInto returns how many bytes it wrote. The line breaks after a share of the backup, if that is under 1.
func (h *hub) backUpInto(dir string, share float64) (written int64, _ error) {
	var has []sealed.Hash
	if earlier, err := openFolder(dir); err == nil {
		has = earlier.Sound()
	}
	var line bytes.Buffer
	must(0, must(New(h.Ledger, config.Roster{}, "", nil, has)).Write(&line))
	line.Truncate(int(share * float64(line.Len())))
	members := func() (all []os.FileInfo) {
		files, _ := os.ReadDir(filepath.Join(dir, ledger.SealedDir))
		for _, file := range files {
			all = append(all, must(file.Info()))
		}
		return all
	}
	before := map[string]os.FileInfo{}
	for _, info := range members() {
		before[info.Name()] = info
	}
	_, err := CompleteFolder(dir, &line, func(ledger.Summary) error { return nil })
	for _, info := range members() {
		if was := before[info.Name()]; was == nil || !os.SameFile(was, info) {
			written += info.Size()
		}
	}
	return written, err
}

func (h *hub) stepsIn(folder string) (int, error) {
	dir := h.TempDir()
	archive, err := openFolder(folder)
	if err == nil {
		err = archive.Unpack(dir+"/copy", filepath.Join(dir, ledger.SealedDir), dir+"/calls")
	}
	if err != nil {
		return 0, err
	}
	l := open(h, dir)
	if err := l.Load(bytes.NewReader(must(os.ReadFile(dir + "/copy")))); err != nil {
		return 0, err
	}
	steps := must(l.Steps()).Steps
	if !reflect.DeepEqual(steps, must(h.Steps()).Steps[:len(steps)]) {
		h.Fatal("the backup gives another ledger")
	}
	return len(steps), nil
}

func TestAFolderGainsOnlyWhatIsNewAndIsWholeAtEveryMoment(t *testing.T) {
	h, dir := newHub(t).run(300), t.TempDir()
	all := must(h.backUpInto(dir, 1))
	h.run(24)
	if _, err := h.backUpInto(dir, 0.7); err == nil || must(h.stepsIn(dir)) != 300 {
		t.Errorf("a backup that broke off gives %v", err)
	}
	if some := must(h.backUpInto(dir, 1)); some > all/3 || must(h.stepsIn(dir)) != 324 {
		t.Errorf("the first wrote %d bytes, and the second %d", all, some)
	}
	archive := must(openFolder(filepath.Join(dir, ManifestFile)))
	if files := must(os.ReadDir(archive.folder.Dir)); len(files) != len(archive.members()) {
		t.Errorf("it has %d files for %d members", len(files), len(archive.members()))
	}
	for _, path := range []string{archive.folder.Path(archive.Volumes[1]), archive.folder.Path(archive.Ledger), filepath.Join(dir, ManifestFile)} {
		damaged := must(os.ReadFile(path))
		damaged[len(damaged)/2] ^= 1
		must(0, os.WriteFile(path, damaged, 0o600))
		if _, err := h.stepsIn(dir); err == nil {
			t.Errorf("damage to %s goes unnoticed", path)
		}
		_, err := h.backUpInto(dir, 1)
		if _, failure := h.stepsIn(dir); errors.Join(err, failure) != nil {
			t.Errorf("mending %s gives %v and %v", path, err, failure)
		}
	}
}
