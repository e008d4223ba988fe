package clock

import (
	"os"
	"strconv"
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
	return Machine{Boot: strings.TrimSpace(string(id)), Uptime: bootTime, Battery: batteryTime, Synchronized: synchronized}
}

func bootTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Local has checked that this clock exists.
	return time.Duration(now.Nano())
}

func batteryTime() Stamp {
	text, _ := os.ReadFile("/sys/class/rtc/rtc0/since_epoch") // Without such a clock, the reading is 0.
	seconds, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return StampOf(time.Unix(seconds, 0))
}

func synchronized() bool {
	var kernel unix.Timex
	_, err := unix.Adjtimex(&kernel)
	return err != nil || kernel.Status&unix.STA_UNSYNC == 0
}
