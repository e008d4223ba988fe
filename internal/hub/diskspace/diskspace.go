// Package diskspace keeps a hub within its disk.
//
// A hub's folder holds its record, which is never deleted, and copies: the photos, and the votes of partial rankings. The copies
// give way, so that the folder keeps to its declared size and the disk keeps room for calls. No call or ranking is ever refused.
package diskspace

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/hub/votestore"
	"crest/internal/model/config"
	"crest/internal/model/health"
)

const (
	checkGap = 5 * time.Second
	// The copies leave so much free, or a tenth of a small disk, for what the record may gain before they are next measured.
	copiesMargin = 256 << 20
	// The newest previews stay on a full disk, up to so many bytes or a hundredth of it. They would free little, and their cloudlets may lose the originals.
	sparedPreviews = 8 << 20
	// ReserveBytes holds some 50,000 calls. It is let go once the disk has less than a quarter of that left.
	ReserveBytes = 32 << 20
	// BallastFile outlasts the process, unlike the reserve, and gives a start the room that it needs.
	BallastFile, ballastBytes = "ballast", 4 << 20
	// GalleryDir has the photos, in a hub's folder.
	GalleryDir = "gallery"
)

// Keeper fits one hub's copies to its disk.
type Keeper struct {
	Config  *config.Hub
	Ledger  *ledger.Ledger
	Gallery *gallery.Gallery
	Votes   *votestore.Store

	// trouble is nil while the disk has enough room.
	trouble atomic.Pointer[health.Trouble]
}

// Troubles says whether the disk is filling up.
func (k *Keeper) Troubles() []health.Trouble {
	if short := k.trouble.Load(); short != nil {
		return []health.Trouble{*short}
	}
	return nil
}

// Free returns the room on a folder's volume, which is ample if it cannot be measured.
func Free(dir string) int64 {
	free, total := durable.Space(dir)
	return roomOn(disk{free, total}, 0, 0, 0).free
}

// disk is the room that a hub has.
type disk struct {
	// free and total are of the volume, or of the declared size if that leaves less. free counts the copies' bytes too.
	free, total int64
}

// roomOn returns that of a hub with a declared size, which may be zero, given the bytes of its record and of its copies.
func roomOn(volume disk, declared, record, copies int64) disk {
	if volume.total == 0 { // It cannot be measured.
		volume = disk{1 << 60, 1 << 60}
	}
	if volume.free += copies; declared > 0 && declared-record < volume.free {
		return disk{max(declared-record, 0), declared}
	}
	return volume
}

func (d disk) forCopies() int64 { return max(d.free-min(copiesMargin, d.total/10), 0) }

// spared returns the bytes of previews that stay in any case. A declared size that leaves the least room is kept to.
func (d disk) spared(declared int64) int64 {
	if d.total == declared {
		return 0
	}
	return min(sparedPreviews, d.total/100)
}

// Run fits the copies to the disk, and keeps the reserve, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var reserve *os.File
	defer func() { _ = reserve.Close() }()
	epoch := k.Ledger.FirstRules().Settings.Epoch()
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		began := time.Now()
		var volume disk
		var record int64
		if volume.free, volume.total = durable.Space(k.Config.Dir); k.Config.Disk > 0 {
			record = bytesUnder(k.Config.Dir, GalleryDir, votestore.Dir)
		}
		room := roomOn(volume, k.Config.Disk.Bytes(), record, k.Gallery.Bytes()+k.Votes.Bytes())
		k.Votes.Fit(room.forCopies() / 2)
		// A photo that has just been fetched is on a board.
		k.Gallery.Fit(room.forCopies()-k.Votes.Bytes(), room.spared(k.Config.Disk.Bytes()), time.Now().Add(-min(epoch, time.Hour)))

		size := min(ReserveBytes, volume.total/50)
		if volume.free < size/4 {
			_, reserve = reserve.Close(), nil
		} else if reserve == nil && volume.free > 4*size {
			reserve = occupy(k.Config.Dir, size)
			takeBallast(k.Config.Dir, min(ballastBytes, size))
		}
		k.trouble.Store(k.troubleWith(room, reserve == nil && volume.free < size))
		pause = max(min(checkGap, epoch), 100*time.Since(began))
	}
}

// occupy takes room on a disk, in a file that has no name. So it is in no copy of the folder, and a hub that stops frees it.
func occupy(dir string, size int64) *os.File {
	file := NamelessFile(dir)
	if file != nil {
		_ = durable.Allocate(file, size) // Some file systems cannot.
	}
	return file
}

func takeBallast(dir string, size int64) {
	if file, err := os.OpenFile(filepath.Join(dir, BallastFile), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = errors.Join(durable.Allocate(file, size), file.Close()) // Some file systems cannot.
	}
}

// ShedBallast frees half of it on a full disk. Whatever filled the disk may take that too, so the rest is for the next start.
func ShedBallast(dir string) {
	path := filepath.Join(dir, BallastFile)
	free, total := durable.Space(dir)
	if info, err := os.Stat(path); err == nil && total > 0 && free < info.Size()/4 {
		_ = os.Truncate(path, info.Size()/2) // The start then says what it cannot write.
	}
}

// troubleWith returns nil while the disk has room.
func (k *Keeper) troubleWith(room disk, onReserve bool) *health.Trouble {
	const remedy = `Free space there, such as its "replaced-" folders, or raise "disk_gb".`
	switch {
	case onReserve:
		return new(health.DiskFull.At(k.Config.ID, "Its disk is full, and it saves calls and rankings only while its reserve lasts. "+remedy))
	case room.forCopies() == 0:
		return new(health.DiskLow.At(k.Config.ID, "It has no room left for photos, and keeps only the newest. It goes on saving calls and rankings. "+remedy))
	case store.SpaceState(room.free, room.total) != "ok":
		return new(health.DiskLow.At(k.Config.ID, fmt.Sprintf("Its disk is filling up: %s are left for calls and rankings. %s", status.Bytes(room.free), remedy)))
	}
	return nil
}

// bytesUnder adds up the files in a folder, but for those in some of its own folders.
func bytesUnder(dir string, but ...string) (total int64) {
	// A file that goes meanwhile takes no room.
	_ = filepath.WalkDir(dir+"/", func(path string, entry fs.DirEntry, _ error) error {
		for _, name := range but {
			if path == filepath.Join(dir, name) {
				return fs.SkipDir
			}
		}
		if entry != nil {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}

// NamelessFile returns nil if it cannot make one.
func NamelessFile(dir string) *os.File {
	file, err := os.CreateTemp(dir, ".crest-")
	if err == nil {
		_ = os.Remove(file.Name()) // An empty file does no harm.
	}
	return file
}
