package store

import "golang.org/x/sys/unix"

// trimMapping stops a file's mapped pages from counting as this process's
// memory, which would otherwise grow to the size of the log. They stay in the
// kernel's cache.
func trimMapping(start uintptr, size int64) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(size), unix.MADV_DONTNEED)
}
