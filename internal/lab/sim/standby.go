package sim

import (
	"errors"
	"time"

	"crest/internal/rounds"
)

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

// studyBefore has the successor work on the ranking during an election, twice, with the copies that have come by then.
func (h *hub) studyBefore(election time.Duration) {
	w, studied := h.world, map[string]bool{}
	if !w.reachesSuccessor() {
		return
	}
	study := func() {
		latest := h.ledger.Latest()
		if latest == nil || latest.Epoch+1 >= w.settings.EpochOf(w.now) {
			return
		}
		if h.understudy == nil {
			w.fail(h.ledger.Reopen())
			h.understudy = rounds.NewUnderstudy(rounds.Config{Fleet: h.fleet, Ledger: h.ledger, Votes: h.ledger, Cores: 4, Briefings: h.briefings}, w.now)
		}
		copies := map[string][]byte{}
		for _, p := range w.Fleet.Producers {
			if data := h.copies[p.ID]; data != nil && !studied[p.ID] && w.reachesSuccessor() {
				copies[p.ID], studied[p.ID] = data, true
			}
		}
		for h.understudy.Study(copies) && w.reachesSuccessor() { // It may be elected between two turns.
			copies = nil
		}
	}
	w.after(election/2, study)
	w.after(election*9/10, study)
}

func (h *hub) takeOver(setup rounds.Config) *rounds.Coordinator {
	u := h.understudy
	if h.understudy = nil; u == nil {
		return rounds.NewCoordinator(setup, h.world.now)
	}
	c := u.TakeOver(setup, h.world.now)
	if c == nil {
		h.world.fail(errors.New("the understudy is of no use, though nothing has been committed since it began"))
		return rounds.NewCoordinator(setup, h.world.now)
	}
	return c
}

func (h *hub) takeCopies() {
	for _, p := range h.world.Fleet.Producers {
		if data := h.copies[p.ID]; data != nil {
			h.coordinator.TakeCopy(p.ID, data, h.world.now)
		}
	}
}

func (h *hub) putsOff(l *link, data []byte) bool {
	if h.putOff[l] == nil && !h.coordinator.PutsOff(l.cloudlet.ID, data, h.world.now) {
		return false
	}
	h.putOff[l] = append(h.putOff[l], data)
	return true
}

func (h *hub) takePutOff() {
	if len(h.putOff) == 0 {
		return
	}
	for _, p := range h.world.Fleet.Producers {
		if l := h.links[p.ID]; h.putOff[l] != nil && !h.coordinator.PutsOff(p.ID, h.putOff[l][0], h.world.now) {
			messages := h.putOff[l]
			delete(h.putOff, l)
			for _, data := range messages {
				h.receive(l, data)
			}
		}
	}
}
