package bench

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"crest/internal/base/sleep"
	"crest/internal/ops/cluster"
)

const (
	starvePeriod = 5 * time.Millisecond
	// A hub can save up the CPU of this much time, as under a Linux quota.
	quotaPeriod = 100 * time.Millisecond
)

func (o Options) starvesHubs() bool { return o.HubCores != math.Ceil(o.HubCores) }

// starve holds each hub to a share of a core that is not whole, until stop is called. Whole cores are set by GOMAXPROCS alone.
func (o Options) starve(hubs []cluster.Node) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var starving sync.WaitGroup
	for i := 0; i < len(hubs) && o.starvesHubs(); i++ {
		starving.Go(func() {
			for pause := time.Duration(0); sleep.For(ctx, pause); pause = searchPeriod {
				if process, found := findChild(hubs[i].Command); found {
					limitCPU(ctx, process.PID, o.HubCores)
				}
			}
		})
	}
	return func() {
		cancel()
		starving.Wait()
	}
}

// limitCPU pauses a process whenever it has used more than its cores, until it ends or ctx does.
func limitCPU(ctx context.Context, pid int, cores float64) {
	// paidUntil is when the process will have earned all that it has used.
	paidUntil := time.Now()
	for before, alive := cpuTime(pid); alive && sleep.For(ctx, starvePeriod); {
		var used time.Duration
		used, alive = cpuTime(pid)
		if earliest := time.Now().Add(-quotaPeriod); paidUntil.Before(earliest) {
			paidUntil = earliest
		}
		paidUntil, before = paidUntil.Add(time.Duration(float64(used-before)/cores)), used
		if alive && time.Now().Before(paidUntil) && unix.Kill(pid, unix.SIGSTOP) == nil {
			sleep.Until(ctx, paidUntil)
			_ = unix.Kill(pid, unix.SIGCONT) // It fails only if the process has just ended.
		}
	}
}

// cpuTime reads the process's own clock, which is finer than /proc.
func cpuTime(pid int) (used time.Duration, alive bool) {
	const schedulerClock = 2
	var t unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &t)
	return time.Duration(t.Nano()), err == nil
}
