package ledger

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/base/durable"
	"crest/internal/base/sealed"
)

// ErasePurged lists an empty file for each volume of a purged operation, and deletes every file of a volume that is not listed.
func (l *Ledger) ErasePurged() error {
	l.sealing.Lock()
	defer l.sealing.Unlock()
	if err := l.Err(); err != nil { // Its file may list other volumes by now.
		return err
	}
	empty, err := l.writeWhole(func(io.Writer) error { return nil })
	if err != nil {
		return err
	}
	volumes := slices.Clone(l.disk.shelf.list())
	for _, id := range l.Operations().Purged() {
		for first, end := l.volumesOf(id); first < end; first++ {
			empty.End = volumes[first].End
			volumes[first] = empty
		}
	}
	if !slices.Equal(volumes, l.disk.shelf.list()) {
		if err := l.shelve(volumes, nil); err != nil {
			return err
		}
	}
	listed, dir := map[sealed.Hash]bool{}, l.disk.shelf.folder.Dir
	for _, v := range volumes {
		listed[v.Hash] = true
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		var name sealed.Hash
		if name.UnmarshalText([]byte(file.Name())) != nil || !listed[name] {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, file.Name())))
		}
	}
	return errors.Join(err, durable.Sync(dir))
}
