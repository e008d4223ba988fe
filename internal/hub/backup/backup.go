// Package backup writes and reads the file of `crest backup`.
//
// It is a tar archive of sealed files, each under sealed/HASH: a manifest, a copy of the
// ledger, that copy's volumes, and the files of a checkpoint of the calls. A hub leaves empty each
// member that the asker has in an earlier backup, and Complete fills those in.
// A backup with no other member is the copy alone, as in earlier releases.
package backup

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/base/sealed"
	"crest/internal/hub/ledger"
	"crest/internal/model/config"
)

// maxManifest is room for a year's files.
const maxManifest = 64 << 20

type manifest struct {
	Ledger  sealed.File    `json:"ledger"`
	Volumes []sealed.File  `json:"volumes"`
	Calls   sealed.Listing `json:"calls,omitempty"`
}

// members returns the files that follow the manifest, in order.
func (m manifest) members() []sealed.File {
	files := append([]sealed.File{m.Ledger}, m.Volumes...)
	for _, name := range slices.Sorted(maps.Keys(m.Calls)) {
		files = append(files, m.Calls[name])
	}
	return files
}

// named returns the manifest as text, and that text's name.
func (m manifest) named() ([]byte, sealed.File) {
	text, _ := json.Marshal(m) // It always encodes.
	return text, sealed.File{Hash: sha256.Sum256(text), Size: int64(len(text))}
}

func nameOf(f sealed.File) string { return ledger.SealedDir + "/" + f.Hash.String() }

// write writes an archive. contentOf gives what writes a member, or nil to leave it empty.
func (m manifest) write(w io.Writer, contentOf func(sealed.File) (func(io.Writer) error, error)) error {
	archive := tar.NewWriter(w)
	add := func(f sealed.File, content func(io.Writer) error) error {
		header := &tar.Header{Name: nameOf(f), Mode: 0o644}
		if content == nil {
			return archive.WriteHeader(header)
		}
		header.Size = f.Size
		if err := archive.WriteHeader(header); err != nil {
			return err
		}
		return content(archive)
	}
	text, own := m.named()
	if err := add(own, func(w io.Writer) error { _, err := w.Write(text); return err }); err != nil {
		return err
	}
	for _, f := range m.members() {
		content, err := contentOf(f)
		if err == nil {
			err = add(f, content)
		}
		if err != nil {
			return err
		}
	}
	return archive.Close()
}

func readManifest(archive *tar.Reader) (m manifest, _ error) {
	header, err := archive.Next()
	if err != nil {
		return m, err
	}
	var text bytes.Buffer
	found, err := sealed.Measure(&text, func(w io.Writer) error { _, err := io.Copy(w, io.LimitReader(archive, maxManifest)); return err })
	if err != nil {
		return m, err
	}
	if header.Name != nameOf(found) {
		return m, sealed.ErrDamaged
	}
	if err := json.Unmarshal(text.Bytes(), &m); err != nil {
		return m, err
	}
	return m, m.Calls.Check()
}

// Request asks a hub for a backup.
type Request struct {
	// Has names the members to leave empty.
	Has []sealed.Hash `json:"has,omitempty"`
	// Rows adds a checkpoint of the calls, so that a restored hub need not sort them again. It is off because that is ten times
	// the journal's size, and much of it changes each day. Turn it on over a fast line. See journal/sealed-history.md.
	Rows bool `json:"rows,omitempty"`
	// After is where an earlier backup ends.
	After ledger.Lineage `json:"after,omitzero"`
}

// ContinuesHeader is "true" in a hub's reply if its ledger has passed through the request's After.
const ContinuesHeader = "Crest-Continues"

// Draft is a backup that a hub is ready to send.
type Draft struct {
	manifest
	hubLedger *ledger.Ledger
	copied    *ledger.Copy
	paths     map[sealed.File]string
	// has names the members that the reader has.
	has []sealed.Hash
}

// New prepares a backup of a ledger, with the files of an earlier checkpoint of its calls, if there are any. has is the Request's.
func New(hubLedger *ledger.Ledger, hubs config.Roster, callsDir string, calls sealed.Listing, has []sealed.Hash) (_ *Draft, err error) {
	d := &Draft{manifest: manifest{Calls: calls}, hubLedger: hubLedger, paths: map[sealed.File]string{}, has: has}
	if d.copied, err = hubLedger.Backup(has); err != nil {
		return nil, err
	}
	if err := d.copied.NameHubs(hubs); err != nil {
		return nil, err
	}
	for _, v := range d.copied.Volumes() {
		d.Volumes, d.paths[v.File] = append(d.Volumes, v.File), hubLedger.Sealed().Path(v.File)
	}
	for name, f := range calls {
		d.paths[f] = filepath.Join(callsDir, name)
	}
	d.Ledger, err = sealed.Measure(io.Discard, d.copied.Write)
	return d, err
}

// Write sends the backup, without the content of the files that the reader has.
func (d *Draft) Write(w io.Writer) error {
	known := map[sealed.Hash]bool{}
	for _, hash := range d.has {
		known[hash] = true
	}
	return d.write(w, func(f sealed.File) (func(io.Writer) error, error) {
		switch {
		case known[f.Hash]:
			return nil, nil
		case f == d.Ledger:
			return d.copied.Write, nil
		}
		return func(w io.Writer) error { return d.send(w, f) }, nil
	})
}

func (d *Draft) send(w io.Writer, f sealed.File) error {
	file, err := os.Open(d.paths[f])
	if err == nil {
		defer file.Close()
		err = f.Copy(w, file)
	}
	if i := slices.Index(d.Volumes, f); err != nil && i >= 0 {
		_, _ = d.hubLedger.Lend(d.copied.Volumes()[i].End) // That has the ledger note any damage, for the next backup.
	}
	return err
}

func readFromHub(from io.Reader) (manifest, *tar.Reader, error) {
	archive := tar.NewReader(from)
	m, err := readManifest(archive)
	if err != nil {
		err = fmt.Errorf("the hub sent no backup that this crest can read: %w; use the hub's version of crest", err)
	}
	return m, archive, err
}

// Complete copies a backup from a hub, takes the members that it left empty from an earlier one, and checks them all.
func Complete(w io.Writer, from io.Reader, earlier *Archive) (found ledger.Summary, _ error) {
	m, archive, err := readFromHub(from)
	if err != nil {
		return found, err
	}
	contentOf := func(f sealed.File) (func(io.Writer) error, error) {
		header, err := archive.Next()
		if err != nil {
			return nil, errors.Join(io.ErrUnexpectedEOF, err)
		}
		content := io.Reader(archive)
		if header.Size == 0 && earlier != nil {
			content = earlier.open(f)
		}
		return func(w io.Writer) error {
			if f != m.Ledger {
				return f.Copy(w, content)
			}
			found, err = ledger.Survey(io.TeeReader(content, w))
			return err
		}, nil
	}
	if len(m.members()) > 1 {
		err = m.write(w, contentOf)
	} else if content, failure := contentOf(m.Ledger); failure != nil {
		err = failure
	} else {
		err = content(w)
	}
	return found, err
}
