//go:build linux

package host

import (
	"context"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	startTime = 20 * time.Millisecond
	// killed is the status of a process after SIGKILL, as wait4 gives it.
	killed = int32(unix.SIGKILL)
)

// Process is a running program.
type Process struct {
	world   *World
	machine *Machine
	program string
	id      int
	group   Group
	open    map[int]*descriptor
	// mappings are by their addresses.
	mappings  map[uintptr]*mapping
	terminate context.CancelFunc

	stopped, ended bool
	status         int32
	changed        news
}

func (w *World) newProcess(m *Machine, program string) *Process {
	w.lastPID++
	p := &Process{world: w, machine: m, program: program, id: w.lastPID, open: map[int]*descriptor{}, mappings: map[uintptr]*mapping{}}
	p.group = w.Runtime.NewGroup(p, &m.clockAhead)
	w.processes[p.id] = p
	return p
}

// Start runs a program as a child of the current process, with some of that one's descriptors.
func (w *World) Start(args []string, files []uintptr) (pid int, err error) {
	program := w.Programs[args[0]]
	if program == nil {
		return 0, unix.ENOEXEC
	}
	parent, p := w.Runtime.Current(), w.newProcess(w.Machine(w.MachineOf(args)), args[0])
	for fd, parents := range files {
		p.open[fd] = &descriptor{shared: parent.open[int(parents)].shared}
		p.open[fd].users++
	}
	ctx, terminate := context.WithCancel(context.Background())
	p.terminate = terminate
	go func() {
		p.group.Join()
		w.takeAbout(startTime)
		w.Exit(program(ctx, args[1:]))
	}()
	return p.id, nil
}

// Exit ends the current process.
func (w *World) Exit(code int) { w.Runtime.Current().end(int32(code) << 8) }

// Panic ends the current process as Go does after a panic.
func (w *World) Panic(value any) {
	p := w.Runtime.Current()
	_, _ = p.open[stderr].write(fmt.Appendf(nil, "panic: %v\n\n%s", value, debug.Stack())) // its disk may be full
	w.Exit(2)
}

func (p *Process) end(status int32) {
	if p.ended {
		return
	}
	p.ended, p.status = true, status
	for _, fd := range slices.Sorted(maps.Keys(p.open)) {
		p.remove(fd)
	}
	for address := range p.mappings {
		p.unmap(address)
	}
	p.changed.announce()
	p.group.Kill()
}

func (c call) kill() (int, errno) {
	p := c.world.processes[c.int(0)]
	if p == nil {
		return 0, unix.ESRCH
	}
	switch unix.Signal(c.int(1)) {
	case unix.SIGKILL:
		p.end(killed)
	case unix.SIGTERM, unix.SIGINT:
		p.terminate()
	case unix.SIGSTOP:
		p.stopped = true
		p.group.Stop()
		p.changed.announce()
	case unix.SIGCONT:
		p.stopped = false
		p.group.Resume()
	}
	return 0, 0
}

// await returns a process once it has ended, or has stopped if the options ask for that.
func (w *World) await(pid, options int) (*Process, errno) {
	p := w.processes[pid]
	if p == nil {
		return nil, unix.ECHILD
	}
	for !p.ended && (!p.stopped || options&unix.WSTOPPED == 0) {
		p.changed.wait(time.Time{})
	}
	return p, 0
}

// waitid only waits, as with WNOWAIT.
func (c call) waitid() (int, errno) {
	_, err := c.world.await(c.int(1), c.int(3))
	return 0, err
}

func (c call) wait4() (int, errno) {
	p, err := c.world.await(c.int(0), 0)
	if err != 0 {
		return 0, err
	}
	delete(c.world.processes, p.id)
	*pointer[int32](c, 1) = p.status
	return p.id, 0
}
