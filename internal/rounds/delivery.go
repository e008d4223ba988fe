package rounds

import (
	"maps"
	"time"

	"crest/internal/rounds/message"
)

// A new vocabulary goes down each link in parcels, between the rounds. No step waits
// for it: the cloudlet reads by its old one until the new one is whole. Parcels share
// the lane with questions, so only as many are in flight as the link carries without a queue.
const (
	parcelBytes = 1000
	// Neighbours can hand round only equal parcels, so theirs end at multiples of handedBytes. That needs a budget of handedBudget.
	handedBytes, handedBudget = 8000, 64_000
	// The window shrinks when a receipt takes this much longer than the quickest.
	queueFor = 400 * time.Millisecond
	// Epochs of at least quietEpoch get no parcels from their learning cut to their
	// ranking. Shorter ones get one at a time.
	quietEpoch = 5 * time.Second
)

// delivery is a vocabulary on its way down a link.
type delivery struct {
	to *vocabulary
	// from is the slot that the update starts from. The other one takes the result.
	from int
	base base
	// ofSetUp means that the base is in no slot, but in the cloudlet's settings.
	ofSetUp bool
	// sent counts the update's bytes so far, and done is true once that is all of them.
	sent int
	done bool

	inFlight []parcel
	window   int
	quickest time.Duration
	lastAt   time.Time
}

type parcel struct {
	bytes int
	at    time.Time
}

func (c *Coordinator) parcels(now time.Time) (messages []Message) {
	if c.delivers = false; c.regular == nil {
		return nil
	}
	racing := c.racing(c.settings.Lead() + notice)
	for _, p := range c.peers {
		for p.link != nil && !p.lost {
			c.delivers = c.delivers || !p.link.keeps(c.vocabularies.target)
			next := c.nextParcel(p, now, racing)
			if next == nil {
				break
			}
			m := Message{To: p.ID, Data: next.Encode()}
			if len(next.Data) == handedBytes && next.Offset%handedBytes == 0 {
				m.Common = next.Data
			}
			messages = append(messages, m)
		}
	}
	return messages
}

func (c *Coordinator) nextParcel(p *peer, now time.Time, racing bool) *message.Parcel {
	link, d, target := p.link, &p.link.delivery, c.vocabularies.target
	if len(d.inFlight) == 0 && d.takenBack(target) {
		*d = delivery{lastAt: d.lastAt}
	}
	if d.to == nil {
		if link.keeps(target) || !target.ready() {
			return nil
		}
		link.startDelivery(target, c.vocabularies.named)
	}
	flying := 0
	for _, parcel := range d.inFlight {
		flying += parcel.bytes
	}
	size, usage := max(d.window/4, parcelBytes), c.config.Link(p.ID)
	if usage.HandsRound && p.Budget >= handedBudget {
		size = handedBytes - d.sent%handedBytes
	}
	if racing && p.linked() {
		if size = parcelBytes; flying > 0 || c.settings.Epoch() >= quietEpoch && now.Sub(d.lastAt) < 2*c.settings.Epoch() && !d.lastAt.IsZero() {
			return nil
		}
	}
	if d.done || flying > 0 && flying+size > d.window {
		return nil
	}
	update := c.vocabularies.update(d.base, d.to)
	// A ruling's update is one parcel, which costs no more than a question.
	if usage.DayHalfSpent && len(update) > parcelBytes {
		link.forgot = false // It may wait for hours, so its reports count by the first rules meanwhile.
		return nil
	}
	d.sent = min(d.sent, len(update))
	size = min(size, len(update)-d.sent)
	// Half of the budget is left to the rankings, but the update always moves.
	if update == nil || usage.Sent+int64(flying+size) > p.Budget/2 && (flying > 0 || now.Sub(d.lastAt) < c.settings.Epoch()) {
		return nil
	}
	// The last parcel takes the other vocabulary away.
	if d.sent+size == len(update) && !c.mayTakeAway(p, link.vocabularies[1-d.from]) {
		return nil
	}
	next := message.Parcel{Version: d.to.version, From: d.from, Whole: d.base.of == nil, Unruled: d.base.unruled, OfSetUp: d.ofSetUp, Offset: d.sent, Data: update[d.sent:][:size]}
	d.sent, d.lastAt, d.inFlight = d.sent+size, now, append(d.inFlight, parcel{size, now})
	if next.Last = d.sent == len(update); next.Last {
		// Neither end could label the reports behind its sums any more.
		maps.DeleteFunc(p.epochs, func(_ int64, k *knowledge) bool { return k.vocabulary == link.vocabularies[1-d.from] && k.whole == nil })
		d.done, link.vocabularies[1-d.from], link.unruled[1-d.from] = true, nil, 0
	}
	return &next
}

// takenBack reports whether the rules have gone back to the gazetteer that the delivery would replace.
func (d *delivery) takenBack(target *vocabulary) bool {
	return d.base.of.ready() && d.to.ready() && target.ready() && d.base.of.unruled == target.unruled && d.to.unruled != target.unruled
}

// startDelivery starts from the link's best vocabulary, and where an earlier link left off.
func (s *session) startDelivery(to *vocabulary, named func(version string) *vocabulary) {
	from := s.bestSlot()
	start := base{of: s.vocabularies[from]}
	// One that the hubs do not know, as after a restore, may differ from the target only in rulings.
	for slot, v := range s.vocabularies {
		if v == nil && s.unruled[slot] == to.unruled {
			from, start = slot, base{of: to, unruled: true}
		}
	}
	// If they know neither, as after a restore or an operation's start, nothing that the cloudlet says could be read until the
	// whole target had come. So it first goes back to the vocabulary in its settings, which takes one parcel.
	ofSetUp := start.of == nil && named(s.hello.SetUpWith) != nil
	if ofSetUp {
		to = named(s.hello.SetUpWith)
		start = base{of: to}
	}
	s.delivery = delivery{to: to, from: from, base: start, ofSetUp: ofSetUp, window: 2 * parcelBytes, lastAt: s.delivery.lastAt}
	if partial := s.partial; partial.Version == to.version && partial.From == from && partial.Whole == (start.of == nil) && partial.Unruled == start.unruled {
		s.delivery.sent = partial.Offset
	}
	s.partial = message.Parcel{}
}

// receipt takes the answer to the oldest parcel in flight. That to the last one comes
// once the cloudlet can read by the vocabulary.
func (s *session) receipt(now time.Time) error {
	d := &s.delivery
	if len(d.inFlight) == 0 {
		return errContradiction
	}
	oldest, took := d.inFlight[0], now.Sub(d.inFlight[0].at)
	if d.inFlight = d.inFlight[1:]; d.quickest == 0 || took < d.quickest {
		d.quickest = took
	}
	const mostBytes = 256 << 10
	if took > d.quickest+queueFor {
		d.window = max(d.window*3/4, parcelBytes)
	} else {
		d.window = min(d.window+oldest.bytes/2, mostBytes)
	}
	if d.done && len(d.inFlight) == 0 {
		s.vocabularies[1-d.from] = d.to
		*d = delivery{lastAt: d.lastAt}
	}
	return nil
}
