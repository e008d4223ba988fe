package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/durable"
)

// ArchivePhotos moves the photos that were saved before some time out of a store's folder, which another process
// may have open. It deletes each only once its copy is durable and has been read back.
func ArchivePhotos(dir, archive string, before time.Time) (count int, size int64, err error) {
	photos := filepath.Join(dir, photoDir)
	if err := cmp.Or(durable.MakeDir(archive), checkOutside(dir, archive), checkOutside(photos, archive)); err != nil {
		return 0, 0, err
	}
	err = eachFile(photos, func(info fs.FileInfo) error {
		if !info.ModTime().Before(before) {
			return nil
		}
		if err := moveChecked(filepath.Join(photos, info.Name()), filepath.Join(archive, info.Name())); err != nil {
			return err
		}
		count, size = count+1, size+info.Size()
		return nil
	})
	return count, size, err
}

func checkOutside(dir, archive string) error {
	own, err := os.Stat(dir)
	for path, below := archive, fs.FileInfo(nil); err == nil; path += "/.." {
		var here fs.FileInfo
		switch here, err = os.Stat(path); {
		case os.SameFile(here, own):
			return fmt.Errorf("%s lies in the node's own folder; name one on another disk", archive)
		case os.SameFile(here, below):
			return nil
		}
		below = here
	}
	return err
}

func moveChecked(from, to string) error {
	photo, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if original, err := os.Stat(from); err == nil {
		if there, err := os.Stat(to); err == nil && os.SameFile(original, there) {
			return fmt.Errorf("%s is the photo itself, and no copy of it; name a folder on another disk", to)
		}
	}
	// The archive may have a sound copy of one that is damaged here, from the log's twin.
	if sum := sha256.Sum256(photo); hex.EncodeToString(sum[:]) != filepath.Base(from) {
		to += ".damaged"
	}
	if err := durable.WriteFile(to, photo); err != nil {
		return err
	}
	if err := durable.Uncache(to); err != nil {
		return err
	}
	if copied, err := os.ReadFile(to); err != nil || !bytes.Equal(copied, photo) {
		return errors.Join(fmt.Errorf("%s does not read back as it was written; check that disk", to), err)
	}
	return os.Remove(from)
}
