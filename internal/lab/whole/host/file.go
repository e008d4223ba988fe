//go:build linux

package host

import (
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// file is an open file or folder.
type file struct {
	*inode
	// machine is that of the process that opened it, whose disk takes the writes.
	machine  *Machine
	flags    int
	position int64
	// unlisted are the names that getdents has yet to give.
	unlisted []string
	lock     int
}

func (f *file) read(into []byte) (int, errno) {
	if f.isFolder() {
		return 0, unix.EISDIR
	}
	n := f.readAt(into, f.position)
	f.position += int64(n)
	return n, 0
}

func (f *file) write(data []byte) (int, errno) {
	// A process's log is written under a lock that all processes of a simulation share, so that write must not wait.
	if p := f.machine.world.Runtime.Current(); p.open[stderr] == nil || p.open[stderr].object != f {
		f.machine.world.takeAbout(writeTime)
	}
	if f.flags&unix.O_APPEND != 0 {
		f.position = f.size
	}
	n, err := f.put(data, f.position)
	f.position += int64(n)
	return n, err
}

// put writes as much as the disk has room for.
func (f *file) put(data []byte, offset int64) (int, errno) {
	if f.flags&unix.O_ACCMODE == unix.O_RDONLY {
		return 0, unix.EBADF
	}
	m, end := f.machine, offset+int64(len(data))
	for f.holes(offset, end) > m.free {
		if end = (end - 1) / pageBytes * pageBytes; end <= offset {
			return 0, unix.ENOSPC
		}
	}
	m.free -= f.holes(offset, end)
	m.willChange(f.inode)
	f.writeAt(data[:end-offset], offset)
	if f.flags&unix.O_DSYNC != 0 {
		m.sync(f.inode)
	}
	return int(end - offset), 0
}

func (f *file) close() { f.unlock() }

func (f *file) unlock() {
	f.lockers = slices.DeleteFunc(f.lockers, func(other *file) bool { return other == f })
}

func pread(c call, f *file) (int, errno) { return f.readAt(c.bytes(1), int64(c.args[3])), 0 }

func pwrite(c call, f *file) (int, errno) {
	c.world.takeAbout(writeTime)
	return f.put(c.bytes(1), int64(c.args[3]))
}

func lseek(c call, f *file) (int, errno) {
	position := int64(c.args[1])
	switch c.int(2) {
	case io.SeekStart:
	case io.SeekCurrent:
		position += f.position
	case io.SeekEnd:
		position += f.size
	default:
		position = -1
	}
	if position < 0 {
		return 0, unix.EINVAL
	}
	f.position = position
	return int(position), 0
}

func fsync(c call, f *file) (int, errno) {
	c.machine.sync(f.inode)
	return 0, 0
}

func (m *Machine) truncate(n *inode, size int64) {
	m.willChange(n)
	before := n.allocated()
	n.resize(size)
	m.free += before - n.allocated()
}

func ftruncate(c call, f *file) (int, errno) {
	c.machine.truncate(f.inode, int64(c.args[1]))
	return 0, 0
}

func fallocate(c call, f *file) (int, errno) {
	from, to := int64(c.args[2]), int64(c.args[2]+c.args[3])
	switch needed := f.holes(from, to); {
	case c.int(1) != 0:
		return 0, unix.EOPNOTSUPP
	case needed > c.machine.free:
		return 0, unix.ENOSPC
	default:
		c.machine.free -= needed
	}
	c.machine.willChange(f.inode)
	f.reserve(from, to)
	return 0, 0
}

func fchmod(c call, f *file) (int, errno) {
	f.chmod(c.args[1])
	return 0, 0
}

func flock(c call, f *file) (int, errno) {
	f.unlock()
	if f.lock = c.int(1) &^ unix.LOCK_NB; f.lock == unix.LOCK_UN {
		return 0, 0
	}
	for len(f.lockers) > 0 && (f.lock == unix.LOCK_EX || f.lockers[0].lock == unix.LOCK_EX) {
		if c.int(1)&unix.LOCK_NB != 0 {
			return 0, unix.EWOULDBLOCK
		}
		time.Sleep(10 * time.Millisecond)
	}
	f.lockers = append(f.lockers, f)
	return 0, 0
}

func getdents(c call, f *file) (int, errno) {
	if !f.isFolder() {
		return 0, unix.ENOTDIR
	}
	if f.position == 0 {
		f.unlisted, f.position = slices.Sorted(maps.Keys(f.entries)), 1
	}
	const header = int(unsafe.Offsetof(unix.Dirent{}.Name))
	var list []byte
	for ; len(f.unlisted) > 0; f.unlisted = f.unlisted[1:] {
		name := f.unlisted[0]
		size := (header + len(name) + 8) &^ 7
		if len(list)+size > c.int(2) {
			break
		}
		if n := f.entries[name]; n != nil {
			list = binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(list, n.number), 0)
			list = append(binary.NativeEndian.AppendUint16(list, uint16(size)), byte(n.mode>>12))
			list = append(append(list, name...), make([]byte, size-header-len(name))...)
		}
	}
	return copy(c.bytes(1), list), 0
}

// mmap gives real memory. A file can only be mapped for reading.
func (c call) mmap() (int, errno) {
	m := &mapping{file: new(inode), offset: int64(c.args[5])}
	if c.int(3)&unix.MAP_ANON == 0 {
		if m.file = c.open[c.int(4)].object.(*file).inode; c.int(2) != unix.PROT_READ {
			return 0, unix.EACCES
		}
	}
	var address unsafe.Pointer
	var err error
	c.world.Runtime.Outside(func() {
		address, err = unix.MmapPtr(-1, 0, nil, c.args[1], unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	})
	if err != nil {
		return 0, unix.ENOMEM
	}
	m.memory = unsafe.Slice((*byte)(address), c.args[1])
	m.file.readAt(m.memory, m.offset)
	m.file.mappings, c.mappings[uintptr(address)] = append(m.file.mappings, m), m
	return int(uintptr(address)), 0
}

func (c call) munmap() (int, errno) {
	if c.mappings[c.args[0]] == nil {
		return 0, unix.EINVAL
	}
	c.unmap(c.args[0])
	return 0, 0
}

func (p *Process) unmap(address uintptr) {
	m := p.mappings[address]
	delete(p.mappings, address)
	m.file.mappings = slices.DeleteFunc(m.file.mappings, func(other *mapping) bool { return other == m })
	p.world.Runtime.Outside(func() { _ = unix.MunmapPtr(unsafe.Pointer(&m.memory[0]), uintptr(len(m.memory))) }) // it is mapped
}
