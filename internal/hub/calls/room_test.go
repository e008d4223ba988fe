package calls

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func fillable(full *atomic.Bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestAStoreOnAFullDiskTakesWritesAndCloses(t *testing.T) {
	const megabytes = 60 // several of Pebble's tables in memory
	for _, roomReturns := range []bool{false, true} {
		var full atomic.Bool
		dir, done := t.TempDir(), make(chan error, 1)
		db := check(openStoreOn(fillable(&full), dir))
		full.Store(true)
		go func() {
			var err error
			for i := range uint64(megabytes) {
				err = errors.Join(err, update(db, func(x index) { x.put(key(headTable, i), make([]byte, 1<<20)) }))
			}
			if roomReturns {
				full.Store(false)
				err = errors.Join(err, db.Flush())
			}
			done <- errors.Join(err, db.Close())
		}()
		select {
		case err := <-done:
			must(err)
		case <-time.After(time.Minute):
			t.Fatal("the store hangs")
		}
		db = check(openStore(dir))
		_, value, err := db.Get(key(headTable, megabytes-1))
		if err == nil {
			must(value.Close())
		}
		if must(db.Close()); roomReturns != (err == nil) {
			t.Errorf("room returned: %v, and reading the last value gives %v", roomReturns, err)
		}
	}
}

func TestAFullDiskIsNotTakenForDamageOfTheIndex(t *testing.T) {
	dir := t.TempDir()
	must(check(openStore(dir)).Close())
	var full atomic.Bool
	full.Store(true)
	if _, err := openStoreOn(fillable(&full), dir); !errors.Is(err, errStuck) {
		t.Errorf("the index would be deleted for %v", err)
	}
}
