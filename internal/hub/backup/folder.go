package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"crest/internal/base/durable"
	"crest/internal/base/sealed"
	"crest/internal/hub/ledger"
)

// ManifestFile names the newest backup in a folder. Any other file whose name begins so names an earlier one that is kept.
// The members are files under sealed/. They never change, so a later backup writes only those that are new, and
// so does any tool that copies the folder off site.
const ManifestFile = "manifest"

// OpenFile is Open for a file that may also be a backup's folder, or a manifest in one.
func OpenFile(file *os.File) (*Archive, error) {
	path := file.Name()
	if info, err := file.Stat(); err == nil && info.IsDir() {
		path = filepath.Join(path, ManifestFile)
	} else if first := make([]byte, 2); !readsAt(file, first) || string(first) != `{"` {
		return Open(file)
	}
	m, err := manifestAt(path)
	return &Archive{manifest: m, folder: membersBeside(path)}, err
}

// Hold opens a folder's members now, for a process that is about to lose the right to. Whoever reads a member meets its error.
func (a *Archive) Hold() (release func()) {
	a.held = map[sealed.File]*os.File{}
	for _, f := range a.members() {
		if a.file == nil && a.held[f] == nil {
			a.held[f], _ = os.Open(a.folder.Path(f))
		}
	}
	return func() {
		for _, file := range a.held {
			file.Close()
		}
	}
}

func readsAt(file io.ReaderAt, start []byte) bool {
	_, err := file.ReadAt(start, 0)
	return err == nil
}

func membersBeside(manifest string) sealed.Folder {
	return sealed.At(filepath.Join(filepath.Dir(manifest), ledger.SealedDir))
}

// savedManifest names its own content, as each member's file does.
type savedManifest struct {
	Text json.RawMessage `json:"backup"`
	Name sealed.File     `json:"checksum"`
}

func manifestAt(path string) (m manifest, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return m, fmt.Errorf("that folder holds no backup: %w", err)
	}
	var saved savedManifest
	if err = json.Unmarshal(data, &saved); err == nil {
		err = errors.Join(saved.Name.Copy(io.Discard, strings.NewReader(string(saved.Text))), json.Unmarshal(saved.Text, &m), m.Calls.Check())
	}
	if err != nil {
		return m, damaged(err)
	}
	return m, nil
}

// CompleteFolder is Complete for a folder, which holds the earlier backup. It calls beforeReplacing once all of the new one is there.
func CompleteFolder(dir string, from io.Reader, beforeReplacing func(ledger.Summary) error) (found ledger.Summary, _ error) {
	path := filepath.Join(dir, ManifestFile)
	m, archive, err := readFromHub(from)
	if err == nil {
		err = durable.MakeDir(dir)
	}
	if err != nil {
		return found, err
	}
	members := membersBeside(path)
	for _, f := range m.members() {
		header, err := archive.Next()
		if err != nil {
			return found, errors.Join(io.ErrUnexpectedEOF, err)
		}
		if header.Size > 0 || !members.Has(f) {
			if _, err := members.Write(func(w io.Writer) error { return f.Copy(w, archive) }); err != nil {
				return found, err
			}
		}
	}
	if found, err = ledger.Survey((&Archive{manifest: m, folder: members}).Copy()); err == nil {
		err = beforeReplacing(found)
	}
	if err == nil {
		err = m.save(path)
	}
	if err == nil {
		sweep(dir)
	}
	return found, err
}

func (m manifest) save(path string) error {
	text, name := m.named()
	data, err := json.Marshal(savedManifest{text, name})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data)
}

// sweep deletes the members that no manifest names. If one cannot be read, it deletes nothing.
func sweep(dir string) {
	names, _ := fs.Glob(os.DirFS(dir), ManifestFile+"*") // The pattern is sound.
	named := map[sealed.Hash]bool{}
	for _, name := range names {
		m, err := manifestAt(filepath.Join(dir, name))
		if err != nil {
			return
		}
		for _, f := range m.members() {
			named[f.Hash] = true
		}
	}
	files, _ := os.ReadDir(filepath.Join(dir, ledger.SealedDir)) // What is left does no harm.
	for _, file := range files {
		if hash := new(sealed.Hash); hash.UnmarshalText([]byte(file.Name())) == nil && !named[*hash] {
			_ = os.Remove(filepath.Join(dir, ledger.SealedDir, file.Name()))
		}
	}
}

// memberFile reads a member in a folder, and keeps no file open between reads.
type memberFile string

func (path memberFile) ReadAt(p []byte, offset int64) (int, error) {
	file, err := os.Open(string(path))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(p, offset)
}
