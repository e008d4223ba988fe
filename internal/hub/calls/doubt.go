package calls

import (
	"slices"

	"crest/internal/model/call"
)

// A later word may give a place or a contact that no row can take, since it may be another household's. It stays
// in the history of its sender's row, and also heads a row without a call, so that lists, maps and feeds show it.

// doubtName stands for a device's newest row without a call.
func doubtName(reporter string) uint64 { return hashOf("doubt", reporter) }

// lacks reports whether a message has an address, a position or a contact that the household does not show.
func (h *household) lacks(c *call.Call) bool {
	contact := c.Contact != "" && !sameContact(h.Contact, c.Contact)
	address := c.House != "" && c.House != h.House
	building := c.Name != "" && c.Name != h.Name && h.House == "" && !positioned(&h.Call)
	position := positioned(c) && (!positioned(&h.Call) || c.Exact() && !h.Exact() || h.At.Distance(c.At) > call.SpotM+int64(h.PrecisionM)+int64(c.PrecisionM))
	return contact || address || building || position
}

// showInDoubt gives a later word a row of its own if the scene that has it in its history does not show all that it gives.
func (s sorter) showInDoubt(filedIn *scene, producer string, c *call.Call) {
	if !s.household(filedIn).lacks(c) {
		return
	}
	if last := s.named(doubtName(c.Reporter)); last != nil && last.State != call.Closed && !s.household(last).lacks(c) {
		return
	}
	if known := s.households(c); !positioned(c) && !c.Aside && onOneSpot(known, c) {
		c = new(*c)
		c.At, c.PrecisionM, c.AtSite, c.Indirect, c.Listed = known[0].At, known[0].PrecisionM+call.SpotM, false, false, ""
	}
	sc := s.found(producer, c)
	sc.Quotes = filedIn.number
	s.change(sc, func() {
		s.file(sc, producer, c)
		s.hearSenders(sc, c, false)
		s.alarm(sc)
	})
	if c.Sender() != "" {
		s.name(doubtName(c.Reporter), sc)
	}
}

// onOneSpot reports whether a message has the same position whichever of its sender's households it is about.
func onOneSpot(known []*household, c *call.Call) bool {
	return len(known) > 0 && !slices.ContainsFunc(known, func(h *household) bool {
		return h.elsewhere(c) || h.Indirect || h.scene.shared() || !h.Sharp() || h.At.Distance(known[0].At) > call.SpotM
	})
}

// showReplacement adds a message to each row that has the later word which it replaces, but for the one that it is to be filed in. It fills and marks none of them.
func (s sorter) showReplacement(word *filed, filedIn *scene, producer string, c *call.Call) {
	quoted := *c
	if c.Says != call.TakenBack {
		quoted.Says, quoted.More = call.FollowUp, 0
	}
	for _, number := range word.scene.holders() {
		if number == filedIn.number {
			continue
		}
		sc := s.scene(number)
		s.change(sc, func() {
			s.file(sc, producer, &quoted)
			s.alarm(sc)
		})
	}
}
