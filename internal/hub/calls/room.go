package calls

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
)

const (
	// tableRoom, or a tenth of a small disk, must be free for the index to write a table. It is more than the
	// hub's reserve, which is for the ledger: the index can be derived from that.
	tableRoom = 64 << 20
	// roomCheck spaces the looks at a full disk, and fullPause follows a write that did not fit.
	roomCheck, fullPause = 50 * time.Millisecond, time.Second
)

var errNoRoom = errors.New("the disk has no room for the index of calls; free some")

// patientDisk holds back the store's tables while the disk is full. The store keeps their content in memory meanwhile.
type patientDisk struct {
	vfs.FS
	dir string
	// open ends when the store closes.
	open context.Context
	// serving is set once the store has opened. Until then nothing waits.
	serving atomic.Bool
	// refusedAt is when a write last found the disk full.
	refusedAt atomic.Pointer[time.Time]
	// waiting counts the tables that are held back.
	waiting atomic.Int32
	warning rate.Sometimes
}

func (d *patientDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	isTable := strings.HasSuffix(name, ".sst")
	if isTable && d.serving.Load() && !d.awaitRoom() {
		return nil, errNoRoom
	}
	file, err := d.FS.Create(name, category)
	if err != nil || isTable { // Pebble deletes a table that does not fit, and tries again.
		return file, err
	}
	return patientFile{file, d}, nil
}

// patientFile is a file such as the manifest, whose failed write would end the store.
type patientFile struct {
	vfs.File
	disk *patientDisk
}

func (f patientFile) Write(p []byte) (written int, _ error) {
	for {
		n, err := f.File.Write(p[written:])
		if written += n; !f.disk.waitsOut(err) || !f.disk.awaitRoom() {
			return written, err
		}
	}
}

// waitsOut reports whether an error only means that the store must wait for room.
func (d *patientDisk) waitsOut(err error) bool {
	if !durable.IsFull(err) || !d.serving.Load() {
		return false
	}
	d.refusedAt.Store(new(time.Now()))
	return true
}

// awaitRoom returns false if the store closes first.
func (d *patientDisk) awaitRoom() bool {
	if d.hasRoom() {
		return true
	}
	d.warning.Do(func() {
		slog.Warn("the disk is full, so the index of calls grows in memory until there is room", "path", d.dir)
	})
	d.waiting.Add(1)
	defer d.waiting.Add(-1)
	for sleep.For(d.open, roomCheck) {
		if d.hasRoom() {
			return true
		}
	}
	return false
}

func (d *patientDisk) hasRoom() bool {
	if at := d.refusedAt.Load(); at != nil && time.Since(*at) < fullPause {
		return false
	}
	usage, err := d.GetDiskUsage(d.dir)
	return err != nil || usage.AvailBytes >= min(tableRoom, usage.TotalBytes/10)
}
