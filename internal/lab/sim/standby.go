package sim

import "crest/internal/rounds"

// The successor of a Scenario with Standby. What it misses leaves an earlier briefing or copy in place, as on a real hub.

func (w *world) reachesSuccessor() bool { return w.Standby && w.random.Float64() >= w.StandbyLoss }

// standBy gives a new leader the briefings so far, and keeps its own for the next.
func (h *hub) standBy(setup *rounds.Config) {
	if !h.world.Standby {
		return
	}
	setup.Briefings, h.briefings = h.briefings, map[string]map[string][]byte{}
	for _, p := range h.world.Fleet.Producers {
		h.briefings[p.ID] = map[string][]byte{}
	}
	setup.StandsBy = func(string) bool { return false } // The model has no knocks.
	setup.Brief = func(id, key string, data []byte) {
		if h.world.reachesSuccessor() {
			h.briefings[id][key] = data
		}
	}
}

func (c *cloudlet) copyToSuccessor(data []byte) {
	if h := c.world.hub; data != nil && c.world.reachesSuccessor() {
		if h.copies == nil {
			h.copies = map[string][]byte{}
		}
		h.copies[c.ID] = data
	}
}

func (h *hub) takeCopies() {
	for _, p := range h.world.Fleet.Producers {
		if data := h.copies[p.ID]; data != nil {
			h.coordinator.TakeCopy(p.ID, data, h.world.now)
		}
	}
}
