//go:build linux

package host

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const stderr = 2

// object is what a descriptor leads to.
type object interface {
	read(into []byte) (int, errno)
	write(data []byte) (int, errno)
	close()
}

// shared is an object with all of its descriptors.
type shared struct {
	object
	flags, users int
}

// descriptor is a process's number for an object. No number is used twice.
type descriptor struct {
	*shared
	// deadlines are for reading and for writing.
	deadlines [2]time.Time
	closing   bool
}

func (p *Process) add(s *shared) (fd int) {
	s.users++
	p.world.lastFD++
	p.open[p.world.lastFD] = &descriptor{shared: s}
	return p.world.lastFD
}

func (p *Process) remove(fd int) {
	d := p.open[fd]
	delete(p.open, fd)
	if d.users--; d.users == 0 {
		d.close()
	}
}

func (c call) close() (int, errno) {
	if c.open[c.int(0)] == nil {
		return 0, unix.EBADF
	}
	c.remove(c.int(0))
	return 0, 0
}

func (c call) fcntl() (int, errno) {
	d := c.open[c.int(0)]
	if d == nil {
		return 0, unix.EBADF
	}
	switch c.int(1) {
	case unix.F_DUPFD_CLOEXEC:
		return c.add(d.shared), 0
	case unix.F_GETFL:
		return d.flags, 0
	case unix.F_SETFL:
		d.flags = d.flags&^unix.O_NONBLOCK | c.int(2)&unix.O_NONBLOCK
	}
	return 0, 0
}

func read(c call, o object) (int, errno)  { return o.read(c.bytes(1)) }
func write(c call, o object) (int, errno) { return o.write(c.bytes(1)) }

func writev(c call, o object) (int, errno) {
	return o.write(gather(pointer[unix.Iovec](c, 1), c.int(2)))
}

func gather(first *unix.Iovec, count int) (data []byte) {
	for _, part := range unsafe.Slice(first, count) {
		data = append(data, unsafe.Slice(part.Base, part.Len)...)
	}
	return data
}

// The outcomes of a poll, as package internal/poll numbers them.
const (
	pollReady = iota
	pollClosing
	pollTimedOut
)

// way is 0 for the mode 'r', and 1 for 'w'.
func way(mode int) int {
	if mode == 'r' {
		return 0
	}
	return 1
}

// CanPoll reports whether a descriptor is one of a socket or a pipe.
func (w *World) CanPoll(fd int) bool {
	_, can := w.Runtime.Current().open[fd].object.(*socket)
	return can
}

// CheckPoll says whether a descriptor is being closed, or is past its deadline.
func (w *World) CheckPoll(fd, mode int) int {
	d := w.Runtime.Current().open[fd]
	if d == nil || d.closing {
		return pollClosing
	}
	if deadline := d.deadlines[way(mode)]; !deadline.IsZero() && time.Until(deadline) <= 0 {
		return pollTimedOut
	}
	return pollReady
}

// AwaitPoll returns once it may be worth trying again to read or write.
func (w *World) AwaitPoll(fd, mode int) int {
	if outcome := w.CheckPoll(fd, mode); outcome != pollReady {
		return outcome
	}
	d := w.Runtime.Current().open[fd]
	d.object.(*socket).changed[way(mode)].wait(d.deadlines[way(mode)])
	return w.CheckPoll(fd, mode)
}

// SetDeadline takes the time that is left, or 0 for no deadline. The mode is 'r', 'w' or their sum.
func (w *World) SetDeadline(fd int, ns int64, mode int) {
	var deadline time.Time
	if ns != 0 {
		deadline = time.Now().Add(time.Duration(ns))
	}
	d := w.Runtime.Current().open[fd]
	for _, one := range []int{'r', 'w'} {
		if d != nil && (mode == one || mode == 'r'+'w') {
			d.deadlines[way(one)] = deadline
			d.object.(*socket).changed[way(one)].announce()
		}
	}
}

// EndPolls ends the waits for a descriptor that is being closed.
func (w *World) EndPolls(fd int) {
	if d := w.Runtime.Current().open[fd]; d != nil {
		d.closing = true
		d.object.(*socket).wake()
	}
}

// news wakes those who wait for a change.
type news struct{ came chan struct{} }

func (n *news) announce() {
	if n.came != nil {
		close(n.came)
		n.came = nil
	}
}

// wait returns at the next announcement, or at the deadline if there is one.
func (n *news) wait(deadline time.Time) {
	if n.came == nil {
		n.came = make(chan struct{})
	}
	if deadline.IsZero() {
		<-n.came
		return
	}
	select {
	case <-n.came:
	case <-time.After(time.Until(deadline)):
	}
}
