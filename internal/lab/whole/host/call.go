//go:build linux

package host

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type errno = unix.Errno

// call is one system call.
//
// An argument may point into the caller's stack, which moves when it grows. So nothing that pointer
// or bytes returns may be stored anywhere but in local variables.
type call struct {
	*Process
	args [6]uintptr
	// lo and hi were the bounds of the stack.
	lo, hi uintptr
}

func (c call) int(i int) int { return int(int32(c.args[i])) }

func pointer[T any](c call, i int) *T {
	address := c.args[i]
	if c.lo <= address && address < c.hi {
		address += c.world.Runtime.StackTop() - c.hi
	}
	return *(**T)(unsafe.Pointer(&address))
}

// bytes returns the buffer whose address and length are the arguments from i on.
func (c call) bytes(i int) []byte { return unsafe.Slice(pointer[byte](c, i), c.args[i+1]) }

func (c call) string(i int) string { return unix.BytePtrToString(pointer[byte](c, i)) }

// Call answers a system call of the current process. It panics at one that it does not know.
func (w *World) Call(trap uintptr, args [6]uintptr, lo, hi uintptr) (uintptr, errno) {
	c := call{w.Runtime.Current(), args, lo, hi}
	answer := answers[trap]
	if answer == nil {
		panic(fmt.Sprintf("the simulator has no system call %d; add it to internal/lab/whole/host", trap))
	}
	result, err := answer(c)
	return uintptr(result), err
}

type answer = func(call) (int, errno)

var answers = map[uintptr]answer{
	unix.SYS_READ: on(read), unix.SYS_WRITE: on(write), unix.SYS_WRITEV: on(writev), unix.SYS_CLOSE: call.close, unix.SYS_FCNTL: call.fcntl,

	unix.SYS_OPENAT: call.openat, unix.SYS_MKDIRAT: call.mkdirat, unix.SYS_UNLINKAT: call.unlinkat, unix.SYS_LINKAT: call.linkat,
	unix.SYS_RENAMEAT: call.renameat, unix.SYS_READLINKAT: call.readlinkat, unix.SYS_GETCWD: call.getcwd,
	unix.SYS_NEWFSTATAT: at(fstatat), unix.SYS_STATX: at(statx), unix.SYS_FCHMODAT: at(fchmodat), unix.SYS_UTIMENSAT: at(utimensat),
	unix.SYS_FACCESSAT: at(exists), unix.SYS_FACCESSAT2: at(exists), unix.SYS_FCHOWNAT: at(exists),
	unix.SYS_TRUNCATE: call.truncate, unix.SYS_STATFS: call.statfs, unix.SYS_FSTAT: on(fstat),

	unix.SYS_PREAD64: on(pread), unix.SYS_PWRITE64: on(pwrite), unix.SYS_LSEEK: on(lseek), unix.SYS_GETDENTS64: on(getdents),
	unix.SYS_FSYNC: on(fsync), unix.SYS_FDATASYNC: on(fsync), unix.SYS_FTRUNCATE: on(ftruncate), unix.SYS_FALLOCATE: on(fallocate),
	unix.SYS_FLOCK: on(flock), unix.SYS_FCHMOD: on(fchmod), unix.SYS_FSTATFS: call.fstatfs, unix.SYS_MMAP: call.mmap, unix.SYS_MUNMAP: call.munmap,

	unix.SYS_SOCKET: call.socket, unix.SYS_PIPE2: call.pipe, unix.SYS_BIND: on(bind), unix.SYS_LISTEN: on(listen), unix.SYS_ACCEPT4: on(accept),
	unix.SYS_CONNECT: on(connect), unix.SYS_SHUTDOWN: on(shutdown), unix.SYS_GETSOCKNAME: on(getsockname), unix.SYS_GETPEERNAME: on(getpeername),
	unix.SYS_GETSOCKOPT: on(getsockopt), unix.SYS_SENDTO: on(sendto), unix.SYS_SENDMSG: on(sendmsg), unix.SYS_RECVFROM: on(recvfrom),
	unix.SYS_RECVMSG: on(recvmsg), unix.SYS_RECVMMSG: on(recvmmsg),

	unix.SYS_KILL: call.kill, unix.SYS_WAITID: call.waitid, unix.SYS_WAIT4: call.wait4, unix.SYS_CLOCK_GETTIME: call.clockGettime,
	unix.SYS_ADJTIMEX: call.adjtimex, unix.SYS_SCHED_YIELD: call.computeStep,

	// These only tune what the simulation does not have.
	unix.SYS_SETSOCKOPT: ignored, unix.SYS_MADVISE: ignored, unix.SYS_FADVISE64: ignored, unix.SYS_READAHEAD: ignored,
	unix.SYS_SYNC_FILE_RANGE: ignored, unix.SYS_FCHOWN: ignored, unix.SYS_UNAME: ignored,
	// Their callers have another way, or do without.
	unix.SYS_PIDFD_OPEN: lacking, unix.SYS_COPY_FILE_RANGE: lacking, unix.SYS_SENDFILE: lacking, unix.SYS_PRLIMIT64: lacking,
	unix.SYS_IOCTL: lacking, unix.SYS_EXECVE: lacking, unix.SYS_SPLICE: func(call) (int, errno) { return 0, unix.EINVAL },
}

func ignored(call) (int, errno) { return 0, 0 }
func lacking(call) (int, errno) { return 0, unix.ENOSYS }

// on answers a call whose first argument is a descriptor of a T.
func on[T any](f func(call, T) (int, errno)) answer {
	return func(c call) (int, errno) {
		d := c.open[c.int(0)]
		if d == nil {
			return 0, unix.EBADF
		}
		object, suits := d.object.(T)
		if !suits {
			return 0, unix.EINVAL
		}
		return f(c, object)
	}
}

// clockGettime gives the uptime, for every clock but the wall clock.
func (c call) clockGettime() (int, errno) {
	now := int64(c.machine.uptime())
	if c.int(0) == unix.CLOCK_REALTIME {
		now = time.Now().UnixNano()
	}
	*pointer[unix.Timespec](c, 1) = unix.NsecToTimespec(now)
	return 0, 0
}

// adjtimex says that no time server sets the clock.
func (c call) adjtimex() (int, errno) {
	pointer[unix.Timex](c, 0).Status = unix.STA_UNSYNC
	return unix.TIME_ERROR, 0
}

// computeStep takes the time of one step on the machine's one core. Only the hub's rounds make this call.
func (c call) computeStep() (int, errno) {
	if m := c.machine; m.stepTime > 0 {
		m.busyFor = max(m.busyFor-time.Since(m.busySince), 0) + m.stepTime
		m.busySince = time.Now()
		time.Sleep(m.busyFor)
	}
	return 0, 0
}
