package gallery

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/photo"
)

const (
	// Questions about an event go out in waves, each wider than the last, when that one
	// is mostly answered or waveWait has passed. The first about a past event's photos goes to firstWave.
	firstWave = 12
	waveWait  = 1500 * time.Millisecond
	// stockWait is how long after a ranking, or the last lists for it, a holder's lists may still be on their way.
	stockWait = time.Second
	// A holder that has maxAsks to answer is asked nothing. Only a question about
	// photos goes to one that has any, so the others travel together in the next.
	maxAsks = 4
	// A search that has nobody to ask rests for one part in idleShare of its ranking's age.
	idleShare   = 16
	longestIdle = 4 * time.Second
	// In an epoch, an event asks up to textHolders for new texts, and records up to maxNewTexts.
	textHolders = 13
	maxNewTexts = 2 * photo.PerEvent
)

// ask is questions that travel together to one holder.
type ask struct {
	holder  *holder
	request photo.Ask
	// bases gives, by the index of a question, the ranking whose basis goes with it.
	bases map[int]*counted
	// open has an entry for each question without an answer, in order.
	open []question
}

type question struct {
	search    *search
	of        *counted
	cut       uint64
	shown     []uint64
	rulings   uint64
	withBasis bool
	// photos and texts are nil unless they were asked for.
	photos, texts *visit
	waveAt        time.Time
}

func (p *plan) askAround(now time.Time, searches []*search) {
	var idle []*search
	for _, s := range searches {
		if now.Before(s.idleUntil) || s.awaited > 0 && now.Sub(s.waveAt) < waveWait {
			continue
		}
		var forTexts []*holder
		if len(s.shown.texts) == 0 {
			forTexts = p.textWave(s, func(h *holder) bool { return p.askable(now, h, 1) })
		}
		if !p.wave(now, s, p.photoWave(now, s), forTexts) {
			idle = append(idle, s)
		}
	}
	// Keeping up with new reports takes only the links that no photo needs.
	spare := func(h *holder) bool {
		_, aboutPhotos := h.questions()
		return p.askable(now, h, 1) && h.queued == 0 && aboutPhotos == 0
	}
	for _, s := range idle {
		if !p.wave(now, s, nil, p.textWave(s, spare)) {
			s.idleUntil = now.Add(min(max(tick/2, now.Sub(s.since)/idleShare), longestIdle))
		}
	}
}

// wave puts one question to each of the holders, and reports whether there were any.
func (p *plan) wave(now time.Time, s *search, forPhotos, forTexts []*holder) bool {
	all := slices.Concat(forPhotos, forTexts)
	if len(all) == 0 {
		return false
	}
	s.awaited, s.waveAt = 0, now
	for i, h := range all {
		if slices.Index(all, h) == i {
			p.question(s, h, slices.Contains(forPhotos, h), slices.Contains(forTexts, h))
		}
	}
	s.awaited -= s.awaited / 4 // a wide wave always has a straggler
	return true
}

// photoWave chooses among the holders whose stock does not tell of the event's photos.
func (p *plan) photoWave(now time.Time, s *search) (wave []*holder) {
	if !s.lacking {
		return nil
	}
	for _, h := range s.holders {
		switch {
		case !h.stocked || !s.due(s.photoVisits[h], h):
		case s.lists(h):
			s.photoVisits[h] = &visit{counted: s.counted}
		case p.awaitsLists(now, s, h):
		case p.askable(now, h, maxAsks):
			wave = append(wave, h)
		}
	}
	if s.current {
		return wave
	}
	return quickest(wave, firstWave+3*s.photosAsked)
}

// textWave chooses one holder, then three, then nine, until new texts have come.
// Those that were asked longest ago go first, so a light holder gets its turn.
func (p *plan) textWave(s *search, usable func(*holder) bool) []*holder {
	if s.photosOnly || s.textsGained >= photo.PerEvent || s.textsAsked >= textHolders && len(s.shown.texts) > 0 {
		return nil
	}
	// Only an event's last ranking shows texts.
	if !s.current && !s.late && slices.ContainsFunc(p.current, func(other *search) bool { return other.event == s.event }) {
		return nil
	}
	candidates := slices.DeleteFunc(slices.Clone(s.holders), func(h *holder) bool {
		v := s.textVisits[h]
		// Another scheme alone brings no newer text.
		unchanged := v != nil && !v.again && len(s.shown.texts) == photo.PerEvent && v.cuts(h.id).Cut == s.cuts(h.id).Cut
		return unchanged || !s.due(v, h) || !usable(h)
	})
	age := func(h *holder) int64 {
		if v := s.textVisits[h]; v != nil {
			return s.epoch - v.epoch
		}
		return 1 << 62
	}
	slices.SortStableFunc(candidates, func(a, b *holder) int { return cmp.Compare(age(b), age(a)) })
	return quickest(candidates, 1+2*s.textsAsked)
}

// quickest chooses n holders from the front of the list. It counts a preview
// for each question that a holder has, which spreads the events over holders.
func quickest(holders []*holder, n int) []*holder {
	holders = holders[:min(len(holders), 4*n)]
	wait := func(h *holder) time.Duration {
		open, _ := h.questions()
		return h.wait(h.target * (1 + open))
	}
	slices.SortStableFunc(holders, func(a, b *holder) int { return cmp.Compare(wait(a), wait(b)) })
	return holders[:min(len(holders), n)]
}

// askable tells whether a question would leave the holder with at most so many asks.
func (p *plan) askable(now time.Time, h *holder, asks int) bool {
	return h.usable(now) && (len(h.asks) < asks || p.unsent(h) != nil)
}

// unsent gives the ask that this pass sends to a holder, if there is one with room.
func (p *plan) unsent(h *holder) *ask {
	if n := len(h.asks); n > 0 && len(h.asks[n-1].open) < photo.MaxQuestions && slices.Contains(p.orders.asks, h.asks[n-1]) {
		return h.asks[n-1]
	}
	return nil
}

// question adds to the ask that this pass sends to a holder.
func (p *plan) question(s *search, h *holder, photos, texts bool) {
	a, cuts := p.unsent(h), s.cuts(h.id)
	if a == nil {
		a = &ask{holder: h, bases: map[int]*counted{}}
		h.asks, p.orders.asks = append(h.asks, a), append(p.orders.asks, a)
	}
	shown, rulings := s.toConfirm(h)
	sent := photo.Question{Epoch: s.epoch, Scheme: s.scheme, Event: s.event, Through: cuts.Cut, Shown: shown}
	q := question{search: s, of: s.counted, cut: cuts.Cut, shown: shown, rulings: rulings, withBasis: s.uncounted[h], waveAt: s.waveAt}
	if sent.Photos = photos; photos {
		q.photos = s.visit(s.photoVisits, h)
		s.photosAsked++
	}
	if texts {
		sent.Texts = h.portion()
		for i, item := range s.shown.texts {
			if item.Cloudlet == h.id {
				sent.HaveTexts = append(sent.HaveTexts, item.Seq)
			}
			if i == photo.PerEvent-1 {
				sent.TextsAfter = item.Received
			}
		}
		q.texts = s.visit(s.textVisits, h)
		s.textsAsked++
	}
	if s.uncounted[h] && !a.sendsBasis(s.counted) {
		a.bases[len(a.open)] = s.counted
	}
	s.awaited++
	a.request.Questions, a.open = append(a.request.Questions, sent), append(a.open, q)
}

func (s *search) visit(visits map[*holder]*visit, h *holder) *visit {
	visits[h] = &visit{counted: s.counted, open: true}
	return visits[h]
}

func (a *ask) sendsBasis(c *counted) bool {
	for _, other := range a.bases {
		if other == c {
			return true
		}
	}
	return false
}

// answered takes in the answer to an ask's next question.
func (p *plan) answered(now time.Time, a *ask, answer photo.Answer) {
	if len(a.open) == 0 {
		return // abandoned
	}
	q, h := a.pop(), a.holder
	s := q.search
	// One that cannot count the epoch even with its basis is not pressed.
	again := answer.Uncounted && !s.uncounted[h]
	if isRevised := q.of.epoch == s.epoch && q.of.scheme != s.scheme; again && !isRevised { // It may well have the revision's count.
		s.uncounted[h] = true
	}
	if !answer.Uncounted {
		p.confirmed(now, h, q, answer.Withdrawn)
	} else if !q.withBasis {
		q.unask(h)
	}
	if q.photos != nil {
		q.photos.again, q.photos.photos, s.asleepUntil = again, answer.Photos, time.Time{}
	}
	if q.texts != nil {
		q.texts.again = again
		for _, saved := range answer.Texts {
			if s.textsGained++; s.textsGained > maxNewTexts {
				delete(s.textVisits, h) // it is the first to be asked in the next epoch
				break
			}
			p.record(now, &ledger.Item{Cloudlet: h.id, Report: saved, CountsAt: max(q.cut, saved.Seq)})
		}
	}
}

// unanswered takes in an ask that ended early.
func (p *plan) unanswered(now time.Time, a *ask) {
	if len(a.open) > 0 {
		a.holder.failed(now)
		a.abandon()
	}
}

// abandon leaves the open questions to be asked again.
func (a *ask) abandon() {
	for len(a.open) > 0 {
		q := a.pop()
		q.unask(a.holder)
		if q.photos != nil {
			delete(q.search.photoVisits, a.holder)
		}
		if q.texts != nil {
			delete(q.search.textVisits, a.holder)
		}
	}
}

func (a *ask) pop() question {
	q := a.open[0]
	if a.open = a.open[1:]; len(a.open) == 0 {
		a.holder.asks = slices.DeleteFunc(a.holder.asks, func(other *ask) bool { return other == a })
	}
	if q.photos != nil {
		q.photos.open = false
	}
	if q.search.waveAt.Equal(q.waveAt) {
		q.search.awaited--
	}
	return q
}
