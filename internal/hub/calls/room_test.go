package calls

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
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

func TestAStoreThatCannotWriteItsTablesDoesNotSpin(t *testing.T) {
	var tries atomic.Int64
	db := check(openStoreOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			tries.Add(1)
			return syscall.EIO
		}
		return nil
	})), "index"))
	must(update(db, func(x index) { x.put(key(headTable), []byte("any")) }))
	began := time.Now()
	for check(db.AsyncFlush()); tries.Load() < 5; {
		time.Sleep(time.Millisecond)
	}
	if took := time.Since(began); took < 3*roomCheck {
		t.Error("it has tried five times in", took)
	}
	_ = db.Close() // It has failed.
}

// A flush of nothing writes no table, but only the manifest.
func TestAStoreThatCannotSyncItsManifestDoesNotSpin(t *testing.T) {
	var full atomic.Bool
	var tries atomic.Int64
	db := check(openStoreOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST") && full.Load() {
			tries.Add(1)
			return syscall.ENOSPC
		}
		return nil
	})), "index"))
	full.Store(true)
	began := time.Now()
	for check(db.AsyncFlush()); tries.Load() < 5; {
		time.Sleep(time.Millisecond)
	}
	if took := time.Since(began); took < 3*roomCheck {
		t.Error("it has tried five times in", took)
	}
	_ = db.Close() // It has failed.
}

func TestAWriterThatOutrunsItsDiskDoesNotFillTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := check(openStoreOn(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		})), t.TempDir()))
		for i := range uint64(16 * memTableBytes >> 20) {
			must(update(db, func(x index) { x.put(key(headTable, i), make([]byte, 1<<20)) }))
		}
		if tables := db.Metrics().MemTable.Count; tables > mostMemTables+1 {
			t.Error(tables, "tables are in memory")
		}
		must(db.Close())
	})
}
