// Package sealed keeps files that never change, each under the hash of its content.
//
// A file gets its name only once all of it is durable, so a crash leaves it whole or absent.
// Anyone who has the name can check a copy, wherever that came from.
package sealed

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged means that a file's content does not fit its name.
var ErrDamaged = errors.New("it fails its checksum")

// Hash is a SHA-256.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText gives the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText is the reverse of MarshalText.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("a hash has %d hexadecimal digits", hex.EncodedLen(len(h)))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// File names some content.
type File struct {
	Hash Hash  `json:"hash"`
	Size int64 `json:"size"`
}

// Measure passes on what write writes, and names it.
func Measure(to io.Writer, write func(io.Writer) error) (File, error) {
	var size byteCount
	sum := sha256.New()
	w := bufio.NewWriterSize(io.MultiWriter(to, sum, &size), 64<<10)
	err := write(w)
	if err == nil {
		err = w.Flush()
	}
	return File{Hash(sum.Sum(nil)), int64(size)}, err
}

type byteCount int64

func (n *byteCount) Write(p []byte) (int, error) {
	*n += byteCount(len(p))
	return len(p), nil
}

// Copy copies all that from holds, and fails unless that is the file.
func (f File) Copy(to io.Writer, from io.Reader) error {
	found, err := Measure(to, copying(from))
	if err == nil && found != f {
		return fmt.Errorf("the file %s is damaged: %w", f.Hash, ErrDamaged)
	}
	return err
}

func copying(from io.Reader) func(io.Writer) error {
	return func(to io.Writer) error {
		_, err := io.Copy(to, from)
		return err
	}
}

// Folder holds sealed files. One Write and one Pull may run at a time.
type Folder struct {
	FS  vfs.FS
	Dir string
}

// At returns the folder at a path. It is made with its first file.
func At(dir string) Folder { return Folder{vfs.Default, dir} }

// Path returns where a file belongs.
func (d Folder) Path(f File) string { return d.FS.PathJoin(d.Dir, f.Hash.String()) }

// Open opens a file, without checking it.
func (d Folder) Open(f File) (vfs.File, error) { return d.FS.Open(d.Path(f)) }

// Has reports whether a file of that name and size is there.
func (d Folder) Has(f File) bool {
	info, err := d.FS.Stat(d.Path(f))
	return err == nil && info.Size() == f.Size
}

// Check reads all of a file, and returns nil if it is sound.
func (d Folder) Check(f File) error {
	file, err := d.Open(f)
	if err != nil {
		return err
	}
	defer file.Close()
	return f.Copy(io.Discard, file)
}

// Write adds a file, durably.
func (d Folder) Write(write func(io.Writer) error) (f File, _ error) {
	draft := d.FS.PathJoin(d.Dir, "draft")
	if err := d.make(); err != nil {
		return f, err
	}
	file, err := d.FS.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return f, err
	}
	defer file.Close()
	if f, err = Measure(file, write); err == nil {
		err = d.name(file, draft, f)
	}
	if err != nil {
		_ = d.FS.Remove(draft) // The next one replaces it.
	}
	return f, err
}

func (d Folder) make() error {
	if err := d.FS.MkdirAll(d.Dir, 0o700); err != nil {
		return err
	}
	return d.sync(d.FS.PathDir(d.Dir))
}

func (d Folder) name(file vfs.File, draft string, f File) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if err := d.FS.Rename(draft, d.Path(f)); err != nil {
		return err
	}
	return d.sync(d.Dir)
}

func (d Folder) sync(path string) error {
	dir, err := d.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Listing gives the content of each file in an ordinary folder, by the file's name.
type Listing map[string]File

// Check refuses a name that would lead out of the folder.
func (l Listing) Check() error {
	for name := range l {
		if !fs.ValidPath(name) || name == "." || name != vfs.Default.PathBase(name) {
			return fmt.Errorf("%q is not the name of a file", name)
		}
	}
	return nil
}

// Lister makes Listings. It does not read a file again that has the name, size and time of one in the last.
type Lister struct{ known map[stamp]File }

type stamp struct {
	name       string
	size, time int64
}

// List describes a folder.
func (l *Lister) List(dir string) (Listing, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	listing, known := Listing{}, map[stamp]File{}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		at := stamp{entry.Name(), info.Size(), info.ModTime().UnixNano()}
		f, found := l.known[at]
		if !found {
			if f, err = MeasureFile(vfs.Default.PathJoin(dir, at.name)); err != nil {
				return nil, err
			}
		}
		listing[at.name], known[at] = f, f
	}
	l.known = known
	return listing, nil
}

// MeasureFile names the content of a file.
func MeasureFile(path string) (File, error) {
	file, err := os.Open(path)
	if err != nil {
		return File{}, err
	}
	defer file.Close()
	return Measure(io.Discard, copying(file))
}
