//go:build linux

package inside

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"time"
)

const (
	// Memory is watched in a run of at least leastWatched, and weighed so many times.
	leastWatched = 24 * time.Hour
	weighings    = 56
	sampleBytes  = 16 << 10
	// Level memory may grow by a tenth and by mostGrowth, from the run's second quarter to its last.
	mostGrowth = 5 << 20
)

// memory holds the bytes in the nodes' heaps, at even steps through a run.
type memory struct{ bytes []int64 }

// watchMemory saves the latest profile of the heap in the real folder keep, unless that is empty.
func watchMemory(rt Runtime, length time.Duration, keep string) *memory {
	m := new(memory)
	if length < leastWatched {
		return m
	}
	runtime.MemProfileRate = sampleBytes
	go func() {
		for began := time.Now(); len(m.bytes) < weighings; {
			time.Sleep(length / weighings)
			rt.Collect()
			rt.Collect() // The second one empties the pools.
			var bytes int64
			rt.Outside(func() {
				if bytes = nodesHeap(); keep != "" {
					var profile strings.Builder
					check(errors.Join(pprof.WriteHeapProfile(&profile), os.MkdirAll(keep, 0o700), os.WriteFile(filepath.Join(keep, "heap.pprof"), []byte(profile.String()), 0o600)))
				}
			})
			m.bytes = append(m.bytes, bytes)
			fmt.Fprintf(os.Stderr, "after %.2f days the nodes hold %.1f MB, and there are %d goroutines\n", time.Since(began).Hours()/24, float64(bytes)/1e6, runtime.NumGoroutine())
		}
	}()
	return m
}

func (m *memory) checkLevel() error {
	if len(m.bytes) < weighings {
		return nil
	}
	median := func(quarter int) int64 {
		return slices.Sorted(slices.Values(m.bytes[quarter*weighings/4:][:weighings/4]))[weighings/8]
	}
	if early, late := median(1), median(3); late > early+early/10+mostGrowth {
		return fmt.Errorf("the nodes' memory grew from %.1f MB in the run's second quarter to %.1f MB in its last", float64(early)/1e6, float64(late)/1e6)
	}
	return nil
}

// nodesHeap estimates the live heap from its profile, less the simulated disks, links and clients.
func nodesHeap() (bytes int64) {
	n, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*n)
	n, _ = runtime.MemProfile(records, false)
	for _, r := range records[:n] {
		if r.InUseObjects() > 0 && !slices.ContainsFunc(r.Stack(), isSimulators) {
			size := float64(r.InUseBytes()) / float64(r.InUseObjects())
			bytes += int64(float64(r.InUseBytes()) / (1 - math.Exp(-size/sampleBytes)))
		}
	}
	return bytes
}

// notNodes names the functions whose allocations are the simulator's. The last is for goroutines, which Go never frees.
var notNodes = []string{"lab/torture.", "lab/history.", "ops/netem.", "host.(*World).Call", "inside.watchMemory", "runtime.malg"}

func isSimulators(pc uintptr) bool {
	name := runtime.FuncForPC(pc).Name()
	return slices.ContainsFunc(notNodes, func(part string) bool { return strings.Contains(name, part) })
}
