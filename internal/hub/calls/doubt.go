package calls

import (
	"slices"

	"crest/internal/base/wire"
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
		s.restate(last, filedIn, producer, c)
		return
	}
	if known := s.households(c); !positioned(c) && !c.Aside && onOneSpot(known, c) {
		c = new(*c)
		c.At, c.PrecisionM, c.AtSite, c.Indirect, c.Listed = known[0].At, known[0].PrecisionM+call.SpotM, false, false, ""
	}
	sc := s.found(producer, c)
	s.follow(sc, filedIn.number)
	s.quote(sc, producer, c)
	if c.Sender() != "" {
		s.name(doubtName(c.Reporter), sc)
	}
}

// restate has a row without a call stand for one more word that gives the same. If it had been taken back, it is news again.
func (s sorter) restate(sc, filedIn *scene, producer string, c *call.Call) {
	if sc.number == filedIn.number {
		return
	}
	s.noteFollower(filedIn.number, sc)
	if sc.Cleared > 0 {
		s.quote(sc, producer, c)
		return
	}
	sc.Restated = true
	s.save(sc)
}

// quote shows a later word in a row without a call.
func (s sorter) quote(sc *scene, producer string, c *call.Call) {
	s.change(sc, func() {
		s.file(sc, producer, c)
		s.hearSenders(sc, c, false)
		s.alarm(sc)
	})
}

// follow ties a row without a call to that of the call.
func (s sorter) follow(sc *scene, called uint64) {
	sc.Quotes = called
	s.noteFollower(called, sc)
}

func (s sorter) noteFollower(called uint64, sc *scene) {
	const mostFollowers = 100 // a flood may have thousands, which one decision closes
	known := s.followers(called)
	if slices.Contains(known, sc.number) {
		return
	}
	var w wire.Writer
	for _, number := range append(known[max(len(known)+1-mostFollowers, 0):], sc.number) {
		w.Uint(number)
	}
	s.put(key(followersTable, called), w)
}

// followers returns the scenes that show later words of a scene's, the oldest first.
func (x index) followers(called uint64) (numbers []uint64) {
	r := wire.NewReader(x.get(key(followersTable, called)))
	for r.More() {
		numbers = append(numbers, r.Uint())
	}
	must(r.End())
	return numbers
}

// onOneSpot reports whether a message has the same position whichever of its sender's households it is about.
func onOneSpot(known []*household, c *call.Call) bool {
	return len(known) > 0 && !slices.ContainsFunc(known, func(h *household) bool {
		return h.elsewhere(c) || h.Indirect || h.scene.shared() || !h.Sharp() || h.At.Distance(known[0].At) > call.SpotM
	})
}

// showReplacement adds a message to each row that has the later word which it replaces, but for the one that it is to be filed in. It fills none of them, and leaves none marked.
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
			if sc.Cleared > 0 {
				s.hear(sc, sc.voiceOf(c), c, false)
			}
			s.alarm(sc)
		})
	}
}
