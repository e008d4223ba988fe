//go:build linux

// Package host plays Linux for the programs of a simulation. It answers their system calls from
// memory, so that they need no change: it has processes, files, loopback sockets and clocks.
//
// All processes see one tree of files and one set of ports, as on the machine of a real torture.
// Each also runs on a Machine, whose clock, power and disk can fail by themselves.
//
// The package takes no locks. It relies on the changed runtime of package overlay, which runs one
// goroutine at a time until it waits.
package host

import (
	"context"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Runtime is what the changed runtime does for a World.
type Runtime interface {
	// NewGroup returns the goroutines of a process, whose wall clock is ahead by so many nanoseconds.
	NewGroup(p *Process, clockAhead *int64) Group
	// Current returns the caller's process.
	Current() *Process
	// StackTop returns the upper end of the caller's stack.
	StackTop() uintptr
	// Outside lets f deal with the real machine.
	Outside(f func())
}

// Group is the goroutines of one process.
type Group interface {
	Join()
	Stop()
	Resume()
	// Kill ends them without their deferred calls. It does not return to a caller that is one of them.
	Kill()
}

// Program is the main function of a process. Its context ends at SIGTERM.
type Program func(ctx context.Context, args []string) (exitCode int)

// Options describe a World.
type Options struct {
	Seed    uint64
	Runtime Runtime
	// Programs are installed at these paths. Each is also what /proc/self/exe leads to while it runs.
	Programs map[string]Program
	// MachineOf names the machine on which a command runs.
	MachineOf func(args []string) string
	// Console takes what the first process prints.
	Console io.Writer
}

// World is the machines of one simulation.
type World struct {
	Options
	dice     *rand.Rand
	machines map[string]*Machine
	// processes are by ID, until their parents have waited for them.
	processes map[int]*Process
	root      *inode
	udp, tcp  map[uint16]*socket

	lastPID, lastFD int
	lastInode       uint64
	lastPort        uint16
	traffic         *xxhash.Digest
}

// New returns a world with the programs and an empty /tmp. The caller becomes its first process.
func New(o Options) *World {
	w := &World{
		Options: o, dice: rand.New(rand.NewPCG(o.Seed, 0)), machines: map[string]*Machine{}, processes: map[int]*Process{},
		udp: map[uint16]*socket{}, tcp: map[uint16]*socket{}, lastFD: stderr, traffic: xxhash.New(),
	}
	w.installFiles()
	first := w.newProcess(w.Machine(""), "")
	for fd := range stderr + 1 {
		first.open[fd] = &descriptor{shared: &shared{object: console{w}, users: 1}}
	}
	first.group.Join()
	return w
}

// Traffic returns a hash of all that has been sent through sockets, and when. Two runs that agree in it have done the same.
func (w *World) Traffic() uint64 { return w.traffic.Sum64() }

// takeAbout lets a half to one and a half times d pass.
func (w *World) takeAbout(d time.Duration) { time.Sleep(d/2 + time.Duration(w.dice.Int64N(int64(d)))) }

// console is the real output of the simulation.
type console struct{ *World }

func (console) read([]byte) (int, errno) { return 0, 0 }
func (console) close()                   {}

func (c console) write(data []byte) (int, errno) {
	kept := string(data)
	c.Runtime.Outside(func() { _, _ = io.WriteString(c.Console, kept) }) // nobody could be told of a failure
	return len(data), 0
}
