package clock

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Local returns the kernel's clock, which outlives this process and counts time
// spent suspended. In a sandbox that hides it, each process is its own boot.
func Local() Machine {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, new(unix.Timespec)) != nil {
		return Process()
	}
	return Machine{Boot: strings.TrimSpace(string(id)), Uptime: bootTime}
}

func bootTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Local has checked that this clock exists.
	return time.Duration(now.Nano())
}
