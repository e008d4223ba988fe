// Package contain turns a panic into an error, for work that changes nothing
// which its caller goes on to rely on. It counts and logs each, so none passes unnoticed.
package contain

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

// Panic is a panic that has been caught.
type Panic struct {
	Value any
	// Stack is that of the goroutine in which it began.
	Stack []byte
}

func (p *Panic) Error() string { return fmt.Sprintf("panic: %v\n%s", p.Value, p.Stack) }

var (
	first  atomic.Pointer[Panic]
	caught atomic.Uint64
	// One bad catalog can make every report panic.
	logging = rate.Sometimes{First: 3, Interval: time.Minute}
)

// Caught returns how many panics this process has contained, and the first of them, or nil.
func Caught() (uint64, *Panic) { return caught.Load(), first.Load() }

// Run returns the error of work, or a *Panic. One that work passes on keeps its first stack.
func Run(work func() error) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *Panic:
			err = value
		default:
			err = note(&Panic{value, debug.Stack()})
		}
	}()
	return work()
}

func note(p *Panic) *Panic {
	first.CompareAndSwap(nil, p)
	count := caught.Add(1)
	logging.Do(func() { slog.Error("a bug in crest was contained; report this line", "count", count, "error", p) })
	return p
}

// Group is an errgroup.Group whose goroutines are contained too, which those that Run's work starts are not.
type Group struct{ group errgroup.Group }

// Go runs work on a goroutine of its own.
func (g *Group) Go(work func() error) { g.group.Go(func() error { return Run(work) }) }

// Wait returns the first error or *Panic, once all the work has ended.
func (g *Group) Wait() error { return g.group.Wait() }
