package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"crest/internal/base/sleep"
	"crest/internal/ops/cluster"
)

// A search for a process reads all of /proc, so it is rarer than a sample.
const samplePeriod, searchPeriod = 250 * time.Millisecond, time.Second

// hubUsage is what the kernel charged to one hub, over all of its processes.
type hubUsage struct {
	// CPU holds the processor time, in seconds, used in each Unix second.
	CPU       map[int64]float64
	PeakBytes uint64
	// Published holds the hub's own lines about each epoch.
	Published map[int64][]hubLine
	// Traced holds its lines about each step's messages, and Led the times at which it took the lead.
	Traced []hubLine   `json:",omitempty"`
	Led    []time.Time `json:",omitempty"`
}

// sampleHubs watches the hubs that run on this machine, until stop is called.
func sampleHubs(hubs []cluster.Node, logDir string) (stop func() []hubUsage) {
	ctx, cancel := context.WithCancel(context.Background())
	usage := make([]hubUsage, len(hubs))
	var sampling sync.WaitGroup
	for i, hub := range hubs {
		sampling.Go(func() {
			usage[i] = hubUsage{CPU: map[int64]float64{}, Published: map[int64][]hubLine{}}
			usage[i].sample(ctx, hub.Command)
			log, _ := os.ReadFile(filepath.Join(logDir, "hubs", hub.ID+".log")) // the lines are optional
			for line := range strings.Lines(string(log)) {
				var entry hubLine
				_ = json.Unmarshal([]byte(line), &entry) // A line that is no JSON has no Msg.
				switch entry.Msg {
				case "published":
					usage[i].Published[entry.Epoch] = append(usage[i].Published[entry.Epoch], entry)
				case "traced":
					usage[i].Traced = append(usage[i].Traced, entry)
				case "this hub leads":
					usage[i].Led = append(usage[i].Led, entry.Time)
				}
			}
		})
	}
	return func() []hubUsage {
		cancel()
		sampling.Wait()
		return usage
	}
}

// sample follows the child that runs the command, across restarts.
func (u *hubUsage) sample(ctx context.Context, command []string) {
	for sleep.For(ctx, samplePeriod) {
		process, found := findChild(command)
		if !found {
			sleep.For(ctx, searchPeriod)
		}
		for used := 0.0; found; found = sleep.For(ctx, samplePeriod) {
			stat, err := process.Stat()
			if err != nil {
				break
			}
			u.CPU[time.Now().Unix()] += stat.CPUTime() - used
			used = stat.CPUTime()
			if status, err := process.NewStatus(); err == nil {
				u.PeakBytes = max(u.PeakBytes, status.VmHWM)
			}
		}
	}
}

// children yields this process's children, each with its arguments. Those leave out the program, since a script may stand in for it.
func children(yield func(procfs.Proc, []string) bool) {
	all, _ := procfs.AllProcs() // without /proc, the figures are NaN
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && stat.PPID == os.Getpid() {
			if args, _ := p.CmdLine(); len(args) > 1 && !yield(p, args[1:]) {
				return
			}
		}
	}
}

// findChild ignores the hubs that a cloudlet dials, since links take their place.
func findChild(command []string) (procfs.Proc, bool) {
	if i := slices.Index(command, cluster.HubsFlag); i > 0 {
		command = command[:i]
	}
	for p, args := range children {
		if slices.Equal(args[:min(len(args), len(command)-1)], command[1:]) {
			return p, true
		}
	}
	return procfs.Proc{}, false
}

// addHubs gives the cost of the busiest hub in each timed epoch, which is the one that led.
func (r *record) addHubs(m *metrics) {
	var perEpoch []time.Duration
	for _, e := range r.timed() {
		var used []float64
		for _, hub := range r.hubs {
			if len(hub.CPU) > 0 {
				used = append(used, hub.cpuBetween(r.end(e.Number-1), r.end(e.Number)))
			}
		}
		if len(used) > 0 {
			perEpoch = append(perEpoch, time.Duration(slices.Max(used)*float64(time.Second)))
		}
	}
	m.spread("hub_cpu", perEpoch, time.Second, "s")
	var peak uint64
	for _, hub := range r.hubs {
		peak = max(peak, hub.PeakBytes)
	}
	m.add("hub_memory_peak_mb", cmp.Or(float64(peak)/1e6, math.NaN()), 0)

	from, to := r.timedSpan()
	up, _ := r.timedBytes(func(t epochTraffic) int64 { return t.up })
	down, _ := r.timedBytes(func(t epochTraffic) int64 { return t.down })
	const kilobits = 8.0 / 1000
	m.add("hub_in_mean_kbps", float64(up)*kilobits/to.Sub(from).Seconds(), 0)
	m.add("hub_in_peak_kbps", float64(r.peakUp)*kilobits, 0)
	m.add("hub_out_mean_kbps", float64(down)*kilobits/to.Sub(from).Seconds(), 0)
	m.add("hub_out_peak_kbps", float64(r.peakDown)*kilobits, 0)
}

func (u *hubUsage) cpuBetween(from, to time.Time) (seconds float64) {
	for second := from.Unix(); second < to.Unix(); second++ {
		seconds += u.CPU[second]
	}
	return seconds
}
