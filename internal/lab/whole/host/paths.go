//go:build linux

package host

import (
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	ownProgram   = "/proc/self/exe"
	bootID       = "/proc/sys/kernel/random/boot_id"
	batteryClock = "/sys/class/rtc/rtc0/since_epoch"
	nullDevice   = "/dev/null"
	folderMode   = unix.S_IFDIR | 0o755
)

func (w *World) installFiles() {
	w.root = w.newInode(folderMode)
	w.root.setEntry("tmp", w.newInode(folderMode))
	for _, program := range slices.Sorted(maps.Keys(w.Programs)) {
		folder, names := w.root, strings.Split(program[1:], "/")
		for _, name := range names[:len(names)-1] {
			if folder.entries[name] == nil {
				folder.setEntry(name, w.newInode(folderMode))
			}
			folder = folder.entries[name]
		}
		folder.setEntry(path.Base(program), w.newFile(program))
	}
}

func (w *World) newFile(content string) *inode {
	n := w.newInode(unix.S_IFREG | 0o755)
	n.writeAt([]byte(content), 0)
	return n
}

// find follows the path whose folder and text are the arguments from i on. Only its last name may be unused.
// Every process works in the root, and there are no symbolic links.
func (c call) find(i int) (e entry, _ errno) {
	text := c.string(i + 1)
	switch e.file = c.world.root; {
	case text == "":
		return entry{}, unix.ENOENT
	case text == ownProgram:
		text = c.program
	case text == bootID:
		return entry{file: c.world.newFile(c.machine.bootID())}, 0
	case text == batteryClock && c.machine.hasBattery:
		return entry{file: c.world.newFile(strconv.FormatInt(time.Now().Unix(), 10))}, 0
	case text == nullDevice:
		return entry{file: c.world.newFile("")}, 0
	case !path.IsAbs(text) && c.int(i) != unix.AT_FDCWD:
		e.file = c.open[c.int(i)].object.(*file).inode
	}
	for name := range strings.SplitSeq(path.Clean("/"+text), "/") {
		switch {
		case name == "":
		case e.file == nil:
			return entry{}, unix.ENOENT
		case !e.file.isFolder():
			return entry{}, unix.ENOTDIR
		default:
			e = entry{e.file, name, e.file.entries[name]}
		}
	}
	return e, 0
}

// findExisting follows the call's first path.
func (c call) findExisting() (entry, errno) {
	e, err := c.find(0)
	if err == 0 && e.file == nil {
		err = unix.ENOENT
	}
	return e, err
}

func (c call) findUnused(i int) (entry, errno) {
	e, err := c.find(i)
	if err == 0 && e.file != nil {
		err = unix.EEXIST
	}
	return e, err
}

// at answers a call whose first arguments name a file that must exist.
func at(f func(call, *inode)) answer {
	return func(c call) (int, errno) {
		e, err := c.findExisting()
		if err == 0 {
			f(c, e.file)
		}
		return 0, err
	}
}

func exists(call, *inode) {}

func (c call) create(e entry, mode uint32) *inode {
	e.file = c.world.newInode(mode &^ 0o022)
	c.machine.setEntries(e.file, e)
	return e.file
}

func (c call) openat() (int, errno) {
	e, err := c.find(0)
	flags := c.int(2)
	switch {
	case err != 0:
		return 0, err
	case e.file == nil && flags&unix.O_CREAT == 0:
		return 0, unix.ENOENT
	case e.file == nil:
		e.file = c.create(e, unix.S_IFREG|uint32(c.args[3]))
	case flags&unix.O_CREAT != 0 && flags&unix.O_EXCL != 0:
		return 0, unix.EEXIST
	case e.file.isFolder() && flags&unix.O_ACCMODE != unix.O_RDONLY:
		return 0, unix.EISDIR
	case !e.file.isFolder() && flags&unix.O_DIRECTORY != 0:
		return 0, unix.ENOTDIR
	case flags&unix.O_TRUNC != 0:
		c.machine.truncate(e.file, 0)
	}
	return c.add(&shared{object: &file{inode: e.file, machine: c.machine, flags: flags}, flags: flags}), 0
}

func (c call) mkdirat() (int, errno) {
	e, err := c.findUnused(0)
	if err == 0 {
		c.create(e, unix.S_IFDIR|uint32(c.args[2]))
	}
	return 0, err
}

// mayRemove says why a file cannot be removed or replaced by one who expects a folder, or a plain file.
func mayRemove(n *inode, expectsFolder bool) errno {
	switch {
	case n == nil:
	case n.isFolder() && !expectsFolder:
		return unix.EISDIR
	case !n.isFolder() && expectsFolder:
		return unix.ENOTDIR
	case len(n.entries) > 0:
		return unix.ENOTEMPTY
	}
	return 0
}

func (c call) unlinkat() (int, errno) {
	e, err := c.findExisting()
	if err == 0 {
		err = mayRemove(e.file, c.int(2)&unix.AT_REMOVEDIR != 0)
	}
	if err == 0 {
		c.machine.setEntries(nil, entry{e.folder, e.name, nil})
	}
	return 0, err
}

func (c call) renameat() (int, errno) {
	from, err := c.findExisting()
	if err != 0 {
		return 0, err
	}
	to, err := c.find(2)
	if err != 0 || to.file == from.file {
		return 0, err
	}
	if err = mayRemove(to.file, from.file.isFolder()); err == 0 {
		c.machine.setEntries(nil, entry{to.folder, to.name, from.file}, entry{from.folder, from.name, nil})
	}
	return 0, err
}

func (c call) linkat() (int, errno) {
	from, err := c.findExisting()
	if err != 0 {
		return 0, err
	}
	to, err := c.findUnused(2)
	if err == 0 {
		c.machine.setEntries(nil, entry{to.folder, to.name, from.file})
	}
	return 0, err
}

func (c call) readlinkat() (int, errno) {
	if c.string(1) == ownProgram {
		return copy(c.bytes(2), c.program), 0
	}
	if _, err := c.findExisting(); err != 0 {
		return 0, err
	}
	return 0, unix.EINVAL
}

func (c call) getcwd() (int, errno) { return copy(c.bytes(0), "/\x00"), 0 }

const user = 1000

func (n *inode) stat() unix.Stat_t {
	modified := unix.NsecToTimespec(n.modified.UnixNano())
	s := unix.Stat_t{Dev: 1, Ino: n.number, Mode: n.mode, Uid: user, Gid: user, Size: n.size, Blksize: pageBytes, Blocks: n.allocated() / sectorBytes, Atim: modified, Mtim: modified, Ctim: modified}
	for range n.links { // The field's type depends on the processor.
		s.Nlink++
	}
	return s
}

func fstatat(c call, n *inode) { *pointer[unix.Stat_t](c, 2) = n.stat() }

func fstat(c call, o object) (int, errno) {
	s := unix.Stat_t{Mode: unix.S_IFIFO}
	if f, isFile := o.(*file); isFile {
		s = f.stat()
	}
	*pointer[unix.Stat_t](c, 1) = s
	return 0, 0
}

func statx(c call, n *inode) {
	born := unix.StatxTimestamp{Sec: n.born.Unix(), Nsec: uint32(n.born.Nanosecond())}
	*pointer[unix.Statx_t](c, 4) = unix.Statx_t{Mask: unix.STATX_BTIME | unix.STATX_INO, Ino: n.number, Btime: born}
}

func (n *inode) chmod(mode uintptr) { n.mode = n.mode&unix.S_IFMT | uint32(mode) }

func fchmodat(c call, n *inode) { n.chmod(c.args[2]) }

func utimensat(c call, n *inode) {
	if modified := pointer[[2]unix.Timespec](c, 2)[1]; modified.Nsec != unix.UTIME_OMIT {
		n.modified = time.Unix(modified.Unix())
	}
}

// findFirst is findExisting for a call whose first argument is a path.
func (c call) findFirst() (entry, errno) {
	inRoot := unix.AT_FDCWD
	c.args[0], c.args[1] = uintptr(inRoot), c.args[0]
	return c.findExisting()
}

func (c call) truncate() (int, errno) {
	e, err := c.findFirst()
	if err == 0 {
		c.machine.truncate(e.file, int64(c.args[1]))
	}
	return 0, err
}

func (c call) statfs() (int, errno) {
	if _, err := c.findFirst(); err != 0 {
		return 0, err
	}
	return c.fstatfs()
}

func (c call) fstatfs() (int, errno) {
	free := uint64(c.machine.free / pageBytes)
	*pointer[unix.Statfs_t](c, 1) = unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC, Bsize: pageBytes, Frsize: pageBytes, Blocks: diskBytes / pageBytes, Bfree: free, Bavail: free}
	return 0, 0
}
