package store

import (
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"crest/internal/base/durable"
	"crest/internal/model/report"
)

// ballastBytes is room for the few pages that a cut writes.
const ballastBytes = 64 << 10

// fullness is how much a filling disk has made the store give up.
type fullness int32

const (
	roomy    fullness = iota
	low               // everything is still saved, with a warning
	textOnly          // photos are refused
	cutsOnly          // reports are refused, and what is left is kept for cuts and pleas
)

// fullnessOf grades free space. Each limit is a number of bytes, or on a small
// volume a share of it.
func fullnessOf(free, total int64) fullness {
	switch {
	case free < min(8<<20, total/50):
		return cutsOnly
	case free < min(256<<20, total/10):
		return textOnly
	case free < min(2<<30, total/4):
		return low
	}
	return roomy
}

// space watches the volume that holds the store, and logs when it fills or clears.
type space struct {
	dir     string
	measure func() (free, total int64)
	logged  atomic.Int32
	// lastFailed means that the last commit failed, and failedAt is when one last did.
	lastFailed atomic.Bool
	failedAt   atomic.Pointer[time.Time]
	// isPlea is that of WithPleas, or nil.
	isPlea func(*report.Report) bool
	// unladen means that the ballast, or part of the reserve, is missing.
	unladen atomic.Bool
	photos  photoTally
}

func newSpace(dir string) *space {
	// A volume of unknown size counts as roomy until a write fails.
	return &space{dir: dir, measure: func() (free, total int64) { return durable.Space(dir) }}
}

// after returns how full the disk would be with size more bytes on it.
func (s *space) after(size int) fullness {
	free, total := s.measure()
	if now := fullnessOf(free, total); s.logged.Swap(int32(now)) != int32(now) {
		s.log(now, free)
	}
	if fullnessOf(free, total) < cutsOnly && s.unladen.CompareAndSwap(true, false) {
		s.layBallast()
	}
	return fullnessOf(max(free-int64(size), 0), total)
}

func (s *space) log(now fullness, free int64) {
	log := slog.With("dir", s.dir, "free_bytes", free)
	switch now {
	case roomy:
		log.Info("the disk has room again")
	case low:
		log.Warn("the disk is filling up; free space before photos are refused")
	case textOnly:
		log.Warn("the disk is nearly full, so photos are refused; free space")
	case cutsOnly:
		log.Error("the disk is full, so all but pleas for help are refused; free space")
	}
}

// layBallast takes some space now, so that cuts and pleas can have it when another program
// has filled the disk.
func (s *space) layBallast() {
	err := s.occupy(ballastFile, ballastBytes)
	if err == nil && s.isPlea != nil {
		err = s.occupy(reserveFile, reserveBytes)
	}
	s.unladen.Store(err != nil)
}

// occupy makes a file up to a size, and gives up none of the space that it has.
func (s *space) occupy(name string, size int64) error {
	file, err := os.OpenFile(filepath.Join(s.dir, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	end, err := file.Seek(0, io.SeekEnd)
	if err == nil && end < size {
		_, err = io.CopyN(file, rand.Reader, size-end) // A file system may store zeros in no space.
	}
	return errors.Join(err, file.Close())
}

func (s *space) dropBallast() {
	_ = os.Remove(filepath.Join(s.dir, ballastFile)) // It may be gone already.
	s.unladen.Store(true)
}

// Space returns the disk's free bytes, and a word for what they still allow.
func (s *Store) Space() (free int64, state string) {
	free, total := s.space.measure()
	return free, SpaceState(free, total)
}

// SpaceState is the word for a volume with that many bytes.
func SpaceState(free, total int64) string {
	return [...]string{"ok", "low", "text-only", "full"}[fullnessOf(free, total)]
}
