package bench

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

// costs is what the nodes took of disks, memory and the way between hubs.
type costs struct {
	// hubDisks has the bytes in each hub's folder, when the timed epochs began and when they ended.
	hubDisks [2][]int64
	// cloudletMemory has each cloudlet's anonymous memory when they ended.
	cloudletMemory []int64
	// betweenHubs has the IP bytes of each timed epoch, if the hubs were at sites.
	betweenHubs []int64
	// replacements has how long each new hub took from its start until it was ready.
	replacements []time.Duration
}

// weighNodes fills in the disks and the memory. It looks a little before each cut, so that it delays no ranking.
func (r *record) weighNodes(ctx context.Context, c *cluster.Cluster) {
	from, to := r.timedSpan()
	for i, at := range []time.Time{from, to} {
		sleep.Until(ctx, at.Add(-2*r.epsilon()))
		for _, hub := range c.Hubs {
			r.hubDisks[i] = append(r.hubDisks[i], diskBytes(hub.Dir))
		}
	}
	for p, args := range children {
		if status, err := p.NewStatus(); err == nil && args[0] == "cloudlet" {
			r.cloudletMemory = append(r.cloudletMemory, int64(status.RssAnon))
		}
	}
}

func diskBytes(dir string) (bytes int64) {
	const blockBytes = 512
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // A running hub's files come and go.
		if stat := new(syscall.Stat_t); syscall.Stat(path, stat) == nil {
			bytes += stat.Blocks * blockBytes
		}
		return nil
	})
	return bytes
}

// timeReplacement waits for a hub that has just started empty. It must be ready before the next failover is due.
func (r *record) timeReplacement(ctx context.Context, hub cluster.Node, deadline time.Time) error {
	began, api := time.Now(), client.New(hub.URL, "")
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for sleep.For(ctx, photoPoll) {
		if _, err := api.Get(ctx, "/readyz"); err == nil {
			r.replacements = append(r.replacements, time.Since(began))
			return nil
		}
	}
	return fmt.Errorf("the hub that replaces %s was not ready after %v; give it longer with --fail-every", hub.ID, time.Since(began).Round(time.Second))
}

func (r *record) addCosts(m *metrics) {
	const megabyte = 1e6
	if before, after := r.hubDisks[0], r.hubDisks[1]; len(after) > 0 {
		var growth int64
		for i := range after {
			growth = max(growth, after[i]-before[i])
		}
		m.add("hub_disk_mb", float64(slices.Max(after))/megabyte, 1)
		m.add("hub_disk_growth_mb", float64(growth)/float64(len(r.timed()))/megabyte, 2)
	}
	addMedianAndWorst(m, "cloudlet_memory_%s_mb", r.cloudletMemory, megabyte)
	addMedianAndWorst(m, "between_hubs_%s_kb", r.betweenHubs, 1000)
	if len(r.replacements) > 0 {
		m.spread("replacement_ready", r.replacements, time.Second, "s")
	}
}

// addMedianAndWorst adds nothing without samples.
func addMedianAndWorst(m *metrics, name string, samples []int64, unit float64) {
	if slices.Sort(samples); len(samples) > 0 {
		m.add(fmt.Sprintf(name, "median"), float64(samples[(len(samples)-1)/2])/unit, 1)
		m.add(fmt.Sprintf(name, "worst"), float64(samples[len(samples)-1])/unit, 1)
	}
}
