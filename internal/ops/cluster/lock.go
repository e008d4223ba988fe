package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// lock holds a folder against other processes.
type lock struct{ folder *os.File }

// lockRunning is held by whoever runs a cluster, or needs it to stay stopped.
func (c *Cluster) lockRunning() (lock, error) {
	folder, err := os.Open(c.Dir)
	if err != nil {
		return lock{}, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		folder.Close()
		return lock{}, fmt.Errorf("the cluster in %s is already running; stop the `crest up` that runs it first", c.Dir)
	}
	return lock{folder}, nil
}

// lockSettings makes commands take turns with cluster.json.
func lockSettings(dir string) (lock, error) {
	folder, err := os.Open(filepath.Join(dir, configDir))
	if err != nil {
		return lock{}, err
	}
	_ = syscall.Flock(int(folder.Fd()), syscall.LOCK_EX) // not every file system has locks
	return lock{folder}, nil
}

// release may be called again. Closing alone would not do: a child that is being
// started shares the file, and would keep the lock.
func (l lock) release() {
	_ = syscall.Flock(int(l.folder.Fd()), syscall.LOCK_UN)
	l.folder.Close()
}
