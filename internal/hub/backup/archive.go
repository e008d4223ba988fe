package backup

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"crest/internal/base/durable"
	"crest/internal/base/sealed"
	"crest/internal/hub/ledger"
)

// Archive is a backup that is being read.
type Archive struct {
	manifest
	// file and offsets are nil if the members are in folder.
	file    io.ReaderAt
	offsets map[sealed.File]int64
	folder  sealed.Folder
	// held has the members that Hold has opened.
	held map[sealed.File]*os.File
}

// Open finds the members of a backup, without checking them.
func Open(file io.ReaderAt) (*Archive, error) {
	a := &Archive{file: file, offsets: map[sealed.File]int64{}}
	if isACopyAlone(file) {
		a.Ledger.Size = math.MaxInt64
		return a, nil
	}
	whole := io.NewSectionReader(file, 0, math.MaxInt64)
	archive := tar.NewReader(whole)
	var err error
	if a.manifest, err = readManifest(archive); err != nil {
		return nil, damaged(err)
	}
	for _, f := range a.members() {
		if _, err := archive.Next(); err != nil {
			return nil, damaged(errors.Join(io.ErrUnexpectedEOF, err))
		}
		a.offsets[f], _ = whole.Seek(0, io.SeekCurrent) // that cannot fail
	}
	return a, nil
}

func isACopyAlone(file io.ReaderAt) bool {
	start := make([]byte, len(ledger.SealedDir))
	_, _ = file.ReadAt(start, 0) // Reading the copy meets the same error.
	return string(start) != ledger.SealedDir
}

func damaged(cause error) error {
	return fmt.Errorf("the backup is damaged or cut short: %w; use another", cause)
}

func (a *Archive) open(f sealed.File) io.Reader {
	if held := a.held[f]; held != nil {
		return io.NewSectionReader(held, 0, f.Size)
	}
	if a.file == nil {
		return io.NewSectionReader(memberFile(a.folder.Path(f)), 0, f.Size)
	}
	return io.NewSectionReader(a.file, a.offsets[f], f.Size)
}

// Copy returns the copy of the ledger, which has a checksum of its own.
func (a *Archive) Copy() io.Reader { return a.open(a.Ledger) }

// Sound reads every member, and names those that are sound.
func (a *Archive) Sound() []sealed.Hash {
	hashes := []sealed.Hash{}
	for _, f := range a.members() {
		if f.Copy(io.Discard, a.open(f)) == nil {
			hashes = append(hashes, f.Hash)
		}
	}
	return hashes
}

// Unpack writes the copy of the ledger to a file, and its volumes and any checkpoint of the calls to two folders.
func (a *Archive) Unpack(copyPath, volumesDir, callsDir string) error {
	files := map[string]sealed.File{}
	for _, f := range a.Volumes {
		files[sealed.At(volumesDir).Path(f)] = f
	}
	for name, f := range a.Calls {
		files[filepath.Join(callsDir, name)] = f
	}
	for path, f := range files {
		err := durable.MakeDir(filepath.Dir(path))
		if err == nil {
			err = durable.Replace(path, func(w io.Writer) error { return f.Copy(w, a.open(f)) })
		}
		if errors.Is(err, sealed.ErrDamaged) {
			return damaged(err)
		} else if err != nil {
			return err
		}
	}
	return durable.Replace(copyPath, func(w io.Writer) error {
		_, err := io.Copy(w, a.Copy())
		return err
	})
}
