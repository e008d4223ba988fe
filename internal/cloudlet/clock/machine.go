// Package clock tells a cloudlet the hub's time, and gives each saved report a
// stamp in it, without ever reading the machine's wall clock.
//
// An Anchor ties the machine's uptime to the hub's clock. A Timeline turns
// uptimes into stamps that never decrease along the log, so that the cut for
// any moment is the last report stamped before it. Neither does any I/O: the
// store saves the Timeline in the same commit as the reports that it stamps.
package clock

import (
	"crypto/rand"
	"time"
)

// Machine is a clock that cannot be set. Its readings are comparable for as
// long as Boot stays the same.
type Machine struct {
	Boot   string
	Uptime func() time.Duration
	// Battery reads the clock that runs while the machine is off, or gives 0. Synchronized
	// reports whether a time service may have set that clock in this boot.
	Battery      func() Stamp
	Synchronized func() bool
}

// Process returns a clock that starts now and ends with this process.
func Process() Machine {
	start := time.Now()
	return Machine{
		Boot: rand.Text(), Uptime: func() time.Duration { return time.Since(start) },
		Battery: func() Stamp { return 0 }, Synchronized: func() bool { return false },
	}
}
