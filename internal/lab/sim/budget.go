package sim

import (
	"time"

	"crest/internal/link/budget"
	"crest/internal/rounds"
)

// meter is the budget of one direction of a cloudlet's link. It outlasts connections.
type meter struct {
	charges []charge
	total   int64
}

type charge struct {
	expires time.Time
	bytes   int64
}

func (m *meter) spend(w *world, bytes int) {
	m.charges = append(m.charges, charge{w.now.Add(budget.Window(w.settings.Epoch())), int64(bytes)})
	m.total += int64(bytes)
}

func (m *meter) used(now time.Time) int64 {
	for ; len(m.charges) > 0 && !m.charges[0].expires.After(now); m.charges = m.charges[1:] {
		m.total -= m.charges[0].bytes
	}
	return m.total
}

// sendCalls charges the uplink for a backlog of calls, until the last report's epoch has ended.
func (c *cloudlet) sendCalls() {
	const packets = 10
	w, size := c.world, c.world.CallBytes/packets
	if c.up.used(w.now)+int64(size) <= c.uplink().BudgetBytes*2/3 {
		c.up.spend(w, size)
	}
	if w.now.Before(w.calmFrom) {
		w.after(w.settings.Epoch()/packets, c.sendCalls)
	}
}

// room returns the size of the largest packet that the budget allows now.
func (e *end) room() int {
	c := e.link.cloudlet
	return int(max(c.uplink().BudgetBytes-e.meter.used(c.world.now)-packetOverhead, 0))
}

// held reports whether the budget is holding back a message.
func (e *end) held() bool { return e.lane.Backlog() > e.room() }

func (h *hub) linkState(id string) rounds.LinkState {
	c, now := h.world.cloudlets[id], h.world.now
	state := rounds.LinkState{Sent: c.down.used(now), Received: c.up.used(now)}
	if l := h.links[id]; l != nil {
		state.WasHeard, state.SilentFor, state.OverBudget = true, now.Sub(l.atHub.heard), l.atHub.held() || l.atCloudlet.held()
	}
	return state
}
