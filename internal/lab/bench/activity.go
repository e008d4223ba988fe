package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/ops/netem"
	"crest/internal/ops/rehearsal"
)

// What the machines of a run on several measure, so that phases.go can say where the time went.

const (
	activityPeriod = 5 * time.Millisecond
	// sampledOneIn cloudlets has its activity sampled.
	sampledOneIn = 20
	// Cloudlets are watched from so long before each cut until so long after it.
	watchedBefore, watchedAfter = 2 * time.Second, 20 * time.Second
)

// activity is what a process did between two looks at it. Times are in Unix milliseconds. Idle spans are left out.
type activity struct {
	From, To int64
	// CPU is in microseconds, over all threads.
	CPU int64
	// At the second look, some thread was running or queued for a core, or waited for the disk, or a hub's line had a queue.
	Running, Disk, LineIn, LineOut bool `json:",omitempty"`
}

// sampleActivity follows the child that runs the command, across restarts, until stop is called. Without a line, it looks only around the cuts.
func (s schedule) sampleActivity(command []string, line *netem.Line) (stop func() []activity) {
	ctx, cancel := context.WithCancel(context.Background())
	var all []activity
	var sampling sync.WaitGroup
	sampling.Go(func() {
		for pause := time.Duration(0); sleep.For(ctx, pause); pause = searchPeriod {
			process, alive := findChild(command)
			for last, before := time.Now(), time.Duration(-1); alive && sleep.For(ctx, activityPeriod); {
				if line == nil && !s.nearCut(time.Now()) {
					before = -1
					continue
				}
				var used time.Duration
				now := time.Now()
				used, alive = cpuTime(process.PID)
				a := activity{From: last.UnixMilli(), To: now.UnixMilli(), CPU: (used - before).Microseconds()}
				if a.Running, a.Disk = threadStates(process.PID); line != nil {
					a.LineIn, a.LineOut = line.Busy(netem.Up), line.Busy(netem.Down)
				}
				if alive && before >= 0 && a != (activity{From: a.From, To: a.To}) {
					all = append(all, a)
				}
				last, before = now, used
			}
		}
	})
	return func() []activity {
		cancel()
		sampling.Wait()
		return all
	}
}

func (s schedule) nearCut(t time.Time) bool {
	return s.epoch <= watchedBefore+watchedAfter || s.epochOf(t.Add(watchedBefore)) != s.epochOf(t.Add(-watchedAfter))
}

func threadStates(pid int) (running, disk bool) {
	tasks := fmt.Sprintf("/proc/%d/task", pid)
	threads, _ := os.ReadDir(tasks) // The process may have ended.
	for _, thread := range threads {
		stat, _ := os.ReadFile(filepath.Join(tasks, thread.Name(), "stat"))
		running, disk = running || bytes.Contains(stat, []byte(") R ")), disk || bytes.Contains(stat, []byte(") D "))
	}
	return running, disk
}

// passage is one packet's way between a cloudlet and the edge of a hub's site, in Unix milliseconds. Arrived is 0 if it was lost.
type passage struct {
	Hub, Bytes    int
	Down          bool `json:",omitempty"`
	Sent, Arrived int64
}

// tapCuts notes a cloudlet's packets around the cuts. Call the result once its links have stopped.
func (s schedule) tapCuts(station *rehearsal.Station) (read func() []passage) {
	var mu sync.Mutex
	var all []passage
	station.Tap(func(hub int, d netem.Direction, ipBytes int, sent time.Time) func(time.Time) {
		if !s.nearCut(sent) {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		i := len(all)
		all = append(all, passage{Hub: hub, Bytes: ipBytes, Down: d == netem.Down, Sent: sent.UnixMilli()})
		return func(at time.Time) {
			mu.Lock()
			defer mu.Unlock()
			all[i].Arrived = at.UnixMilli()
		}
	})
	return func() []passage {
		mu.Lock()
		defer mu.Unlock()
		return append([]passage(nil), all...)
	}
}
