package durable

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Birth returns what tells a file from a copy of it, or "" if nothing does.
func Birth(path string) string {
	var stat unix.Statx_t
	switch err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &stat); {
	case err != nil:
		return ""
	case stat.Mask&unix.STATX_BTIME != 0:
		return fmt.Sprintf("born %d.%09d", stat.Btime.Sec, stat.Btime.Nsec)
	}
	return fmt.Sprint("inode ", stat.Ino)
}

// subvolume tells a btrfs snapshot, whose files keep their births, from its original.
// On other file systems that ID may follow the device's number, and change at a boot.
func subvolume(path string) string {
	var fs unix.Statfs_t
	if unix.Statfs(path, &fs) != nil || uint32(fs.Type) != unix.BTRFS_SUPER_MAGIC {
		return ""
	}
	return fmt.Sprint(" in ", fs.Fsid.Val)
}
