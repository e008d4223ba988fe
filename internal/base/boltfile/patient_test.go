package boltfile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	bolt "go.etcd.io/bbolt"
)

// ailing fails every read beyond the roots until it heals.
type ailing struct {
	*bytes.Reader
	heals time.Time
}

func (a ailing) ReadAt(p []byte, at int64) (int, error) {
	if at >= 2*int64(os.Getpagesize()) && time.Now().Before(a.heals) {
		return 0, syscall.EIO
	}
	return a.Reader.ReadAt(p, at)
}

func withOneKey(t *testing.T) (db DB, image []byte) {
	db, err := Create(filepath.Join(t.TempDir(), "db"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	err = db.Update(func(tx *bolt.Tx) error { _, err := tx.CreateBucket([]byte("key")); return err })
	image, readErr := os.ReadFile(db.Path())
	if err != nil || readErr != nil {
		t.Fatal(err, readErr)
	}
	return db, image
}

func TestOnlyALastingReadErrorIsDamage(t *testing.T) {
	_, image := withOneKey(t)
	synctest.Test(t, func(t *testing.T) {
		for lasts, passes := range map[time.Duration]bool{time.Millisecond: true, 20 * time.Second: true, time.Hour: false} {
			file := func() ailing { return ailing{bytes.NewReader(image), time.Now().Add(lasts)} }
			if err := check(file(), int64(len(image))); (err == nil) != passes || errors.Is(err, ErrDamaged) == passes {
				t.Errorf("with errors for %v, the check gives %v", lasts, err)
			}
		}
	})
}

func TestACommitRefusesAFreeListThatRunsPastTheFile(t *testing.T) {
	db, image := withOneKey(t)
	root, _, _ := NewestRoot(bytes.NewReader(image))
	native.PutUint32(image[int64(root.FreeList())*root.PageSize()+12:], 1<<16)
	if _, err := db.roots.file.WriteAt(image, 0); err != nil {
		t.Fatal(err)
	}
	commits := db.roots.committed.Load()
	err := db.Update(func(*bolt.Tx) error { return nil })
	if !errors.Is(err, ErrDamaged) || db.roots.committed.Load() != commits || !strings.Contains(err.Error(), "list of free pages") {
		t.Errorf("got %v", err)
	}
}
