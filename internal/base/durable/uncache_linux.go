package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// Uncache has the next read of a synced file come from its disk, and not from the kernel's memory.
func Uncache(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
