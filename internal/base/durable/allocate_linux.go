package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// Allocate gives a file so many bytes of its disk, without writing them.
func Allocate(file *os.File, size int64) error { return unix.Fallocate(int(file.Fd()), 0, 0, size) }
