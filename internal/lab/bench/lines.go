package bench

import (
	"fmt"
	"slices"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/ops/netem"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
)

// overflow counts the IP bytes that found a shared line's queue full, both ways.
type overflow struct{ Terminals, Hubs int64 }

func overflowOf(lines *rehearsal.SharedLines) (o overflow) {
	for _, l := range lines.Terminals {
		o.Terminals += l.Overflowed(netem.Up) + l.Overflowed(netem.Down)
	}
	for _, l := range lines.Hubs {
		o.Hubs += l.Overflowed(netem.Up) + l.Overflowed(netem.Down)
	}
	return o
}

// terminalTraffic adds up that of the terminal's cloudlets, for each epoch.
func (r *record) terminalTraffic(t fleet.Terminal) (sums []epochTraffic) {
	for _, p := range r.fleet.Producers {
		if p.UplinkID != t.ID {
			continue
		}
		for i, own := range r.traffic[p.ID] {
			if i == len(sums) {
				sums = append(sums, epochTraffic{epoch: own.epoch})
			}
			sums[i].up += own.up
			sums[i].down += own.down
		}
	}
	return sums
}

func (r *record) checkTerminalBudgets() (found []string) {
	for _, t := range r.fleet.Uplinks {
		found = append(found, overspent("the uplink "+t.ID, t.Budget(r.epoch), r.terminalTraffic(t))...)
	}
	return found
}

func overspent(line string, budget int64, traffic []epochTraffic) (found []string) {
	for _, t := range traffic {
		if max(t.up, t.down) > budget {
			found = append(found, fmt.Sprintf("epoch %d: %s was offered %d bytes up and %d down, over its budget of %d each way", t.epoch, line, t.up, t.down, budget))
		}
	}
	return found
}

func (r *record) addSharedLines(m *metrics) {
	if !r.fleet.SharesLines() {
		return
	}
	share := 0.0
	for _, terminal := range r.fleet.Uplinks {
		for _, t := range r.terminalTraffic(terminal) {
			share = max(share, float64(max(t.up, t.down))/float64(terminal.Budget(r.epoch)))
		}
	}
	m.add("uplink_budget_share_max", share, 4)
	m.add("uplink_overflow_bytes", float64(r.overflow.Terminals), 0)
	m.add("hub_line_overflow_bytes", float64(r.overflow.Hubs), 0)
}

// addBriskDelay gives the ranking's delay for the fleet without its slow links, if it has any.
func (r *record) addBriskDelay(m *metrics) {
	if !slices.ContainsFunc(r.fleet.Producers, workload.HasSlowLink) {
		return
	}
	m.spread("brisk_delay", r.brisk().rankingDelays(), time.Second, "s")
}

func (r *record) brisk() *record {
	brisk := *r
	brisk.fleet = &fleet.Fleet{Producers: slices.DeleteFunc(slices.Clone(r.fleet.Producers), workload.HasSlowLink)}
	return &brisk
}

// needsEmulator reports whether the workload has what a machine's own traffic shaping does not give.
func (in *input) needsEmulator() bool {
	return in.fleet.SharesLines() || slices.ContainsFunc(in.faults, func(f workload.Fault) bool { return f.Fault == workload.Stall })
}
