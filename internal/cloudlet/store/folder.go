package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	logFile     = "reports.db"
	damagedFile = "reports.db.damaged"
	indexDir    = "index"
	witnessFile = "reports.witness"
	ballastFile = "ballast"
	photoDir    = "photos"
	incomingDir = "incoming"

	lockPatience = 500 * time.Millisecond
	// readersPatience is how long a cloudlet that starts waits for an export or an audit of its folder.
	readersPatience = time.Minute
)

// prepareFolder gives a locked folder its layout, and a new log if it has none.
// It needs no free space where the layout exists.
func prepareFolder(dir string, blank bool) error {
	incoming := filepath.Join(dir, incomingDir)
	if err := errors.Join(os.MkdirAll(incoming, 0o700), os.MkdirAll(filepath.Join(dir, photoDir), 0o700)); err != nil {
		return err
	}
	leftovers, err := os.ReadDir(incoming)
	for _, file := range leftovers {
		err = errors.Join(err, os.RemoveAll(filepath.Join(incoming, file.Name())))
	}
	if err != nil {
		return err
	}
	_, err = os.Stat(filepath.Join(dir, logFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = createLog(dir, newState(blank))
	}
	return err
}

// lockDir holds dir until the returned file is closed or the process dies.
func lockDir(dir string, shared bool) (*os.File, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	mode := unix.LOCK_EX
	if shared {
		mode = unix.LOCK_SH
	}
	// A process that was just killed holds its lock until its last write returns.
	for deadline := time.Now().Add(lockPatience); ; time.Sleep(lockPatience / 50) {
		err = unix.Flock(int(f.Fd()), mode|unix.LOCK_NB)
		if err == nil {
			return f, nil
		}
		if !errors.Is(err, unix.EWOULDBLOCK) {
			return nil, errors.Join(err, f.Close())
		}
		if late := time.Since(deadline); late > 0 && (shared || late > readersPatience || !hasOnlyReaders(f)) {
			return nil, errors.Join(ErrInUse, f.Close())
		}
	}
}

func hasOnlyReaders(dir *os.File) bool {
	fd := int(dir.Fd())
	return unix.Flock(fd, unix.LOCK_SH|unix.LOCK_NB) == nil && unix.Flock(fd, unix.LOCK_UN) == nil
}
