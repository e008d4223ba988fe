package votes

import (
	"log/slog"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// blocksInMemory is how many blocks a cache keeps before it puts further ones on disk, so
// that memory does not grow with a window that never fades. They hold a day of the mean load.
var blocksInMemory = 32

// diskLostVotes keeps all votes in memory from then on.
var diskLostVotes atomic.Bool

// spill writes a block's bytes to a file with no name, which the collector closes along with the
// block, and returns what reads them back. It returns nil if the disk does not take them.
func spill(dir string, data []byte, onLoss func()) (fetch func(room []byte) []byte) {
	if diskLostVotes.Load() {
		return nil
	}
	file, err := os.CreateTemp(dir, "votes-*.cache")
	if err == nil {
		err = os.Remove(file.Name())
	}
	if err == nil {
		_, err = file.Write(data)
	}
	if err != nil {
		_ = file.Close()
		slog.Warn("old votes stay in memory, since the disk does not take them", "error", err)
		return nil
	}
	size, sum := len(data), xxhash.Sum64(data)
	return func(room []byte) []byte {
		room = slices.Grow(room[:0], size)[:size]
		if _, err := file.ReadAt(room, 0); err != nil || xxhash.Sum64(room) != sum {
			if !diskLostVotes.Swap(true) {
				slog.Error("the disk has lost cached votes, which are read from the log again; check it", "dir", dir, "error", err)
			}
			onLoss()
			clear(room) // Zeros decode as votes of nothing.
		}
		return room
	}
}
