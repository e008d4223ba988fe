package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// Sync leaves out the file's times.
func (d Data) Sync() error {
	if err := unix.Fdatasync(int(d.Fd())); err != nil {
		return &os.PathError{Op: "sync", Path: d.Name(), Err: err}
	}
	return nil
}
