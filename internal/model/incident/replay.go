package incident

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// replay goes once through a Record, in the order of time. It only ever adds to a history.
type replay struct {
	record *Record
	parts  map[string]*part
	merges mergeTree
	// histories has one for each event that is not merged into another.
	histories map[string]history
	agenda    []happening
}

type happening struct {
	at    time.Time
	apply func()
}

// history is a set of steps, by their IDs.
type history map[string]*Step

// include keeps a step as it was made, where it meets the form that a split handed down.
func (h history) include(other history) {
	for id, step := range other {
		if h[id] == nil || h[id].inherited {
			h[id] = step
		}
	}
}

func (r *Record) replay() *replay {
	p := &replay{record: r, parts: map[string]*part{}, merges: mergeTree{}, histories: map[string]history{}}
	p.planChanges()
	p.planSightings()
	p.planHandlings()
	p.planClosings()
	slices.SortStableFunc(p.agenda, func(a, b happening) int { return a.at.Compare(b.at) })
	for _, next := range p.agenda {
		next.apply()
	}
	return p
}

func (p *replay) plan(at time.Time, apply func()) { p.agenda = append(p.agenda, happening{at, apply}) }

func (p *replay) part(event string) *part {
	if p.parts[event] == nil {
		p.parts[event] = &part{given: Open, closings: map[uint64]hold{}}
	}
	return p.parts[event]
}

func (p *replay) historyOf(event string) history {
	whole := p.merges.whole(event)
	if p.histories[whole] == nil {
		p.histories[whole] = history{}
	}
	return p.histories[whole]
}

func (p *replay) note(id, what string, h Handling) *Step {
	step := &Step{ID: id, What: what, Handling: h}
	for _, event := range h.Events {
		p.historyOf(event)[id] = step
	}
	return step
}

func (p *replay) planSightings() {
	for _, event := range slices.SortedFunc(maps.Keys(p.record.Sightings), compareIDs) {
		seen := p.record.Sightings[event]
		first := timeOf(seen.first)
		p.plan(first, func() {
			p.part(event).begin(p.note(Ranked+"-"+event, Ranked, Handling{Events: []string{event}, At: first}))
		})
		for _, back := range seen.returns {
			p.plan(timeOf(back.At), func() {
				parts := p.merges.partsOf(event)
				if isClosedForGood := p.sumOf(parts).given == Closed && p.reviewOf(parts) == nil; !back.Unwatched || isClosedForGood {
					p.comeBack(event, back.Epoch, timeOf(back.At))
				}
			})
		}
	}
}

func (p *replay) planHandlings() {
	counts := map[string]int{}
	for _, h := range p.record.Handlings {
		counts[h.Events[0]]++
		id := fmt.Sprintf("%s-%s-%d", Handled, h.Events[0], counts[h.Events[0]])
		p.plan(h.At, func() {
			step := p.note(id, Handled, h)
			for _, event := range h.Events {
				p.part(event).handle(step)
			}
		})
	}
}

func (p *replay) planClosings() {
	for _, c := range p.record.Closings {
		events := p.record.closedBy(c.Ruling)
		for _, turn := range slices.Concat([]Turn{{c.Ruling, true}}, c.Undos) {
			h := Handling{Events: events, Note: turn.Note, By: turn.By, At: turn.At}
			if turn.Action.Closes() {
				h.Status = Closed
			}
			p.plan(turn.At, func() {
				step := p.note(fmt.Sprint("ruling-", turn.Seq), string(turn.Action), h)
				for _, event := range events {
					p.part(event).obey(c.Ruling, turn)
				}
				for event, offshoot := range p.parts {
					if _, bears := offshoot.closings[c.Seq]; bears && !slices.Contains(events, event) {
						offshoot.obey(c.Ruling, turn)
						p.historyOf(event)[step.ID] = step
					}
				}
			})
		}
	}
}

// closedBy returns the parts of a closing's event. The step that carries it out decides those: they are what is one event at
// its announcement, once it has taken back the merges that its author had not seen. Until then they are as its author saw them.
func (r *Record) closedBy(closing rules.Ruling) []string {
	through, known := closing.LastChange, mergeTree{}
	if i := slices.IndexFunc(r.Changes, func(c Announcement) bool { return c.Ruling == closing.Seq }); i >= 0 {
		through = r.Changes[i].Seq
	}
	for _, c := range r.Changes {
		if c.Seq <= through || c.Ruling == closing.Seq {
			known.follow(c.Change)
		}
	}
	return known.partsOf(closing.Events[0])
}

func (p *replay) planChanges() {
	for _, c := range p.record.Changes {
		switch {
		case c.Type == ranking.Merge:
			p.plan(c.At, func() { p.merge(c) })
		case divides(c.Change):
			p.plan(c.At, func() { p.split(c) })
		case !isOfClosing(c.Change):
		case c.Outcome() == ranking.CarriedOut:
			p.plan(c.At, func() {
				for _, offshoot := range c.To {
					p.shareClosing(c.Ruling, c.From[0], offshoot)
				}
			})
		case c.Outcome() == ranking.Lapses: // That it holds again closes nothing: only a person does.
			p.plan(c.At, func() { p.comeBack(c.From[0], c.Epoch, c.At) })
		case c.Outcome() == ranking.NotCarriedOut:
			p.plan(c.At, func() { p.dropClosing(c) })
		}
	}
}

// divides is false for a split that only tells of reports that have moved between two events.
func divides(c ranking.Change) bool {
	isMove := c.Note != "" && c.Ruling == 0
	return c.Type == ranking.Split && !isMove
}

// isOfClosing is true of what a step says has become of a resolve or mark-false.
func isOfClosing(c ranking.Change) bool {
	return c.Type == ranking.Ruling && rules.Action(c.Action).Closes() && len(c.From) > 0
}

func (p *replay) noteChange(c Announcement, what string, events []string) *Step {
	return p.note(fmt.Sprint("change-", c.Seq), what, Handling{Events: events, By: c.By, At: c.At})
}

func (p *replay) merge(c Announcement) {
	joined, wholes := history{}, map[string]bool{}
	for _, event := range slices.Concat(c.From, c.To) {
		if own := p.historyOf(event); len(own) > 0 {
			joined.include(own)
			wholes[p.merges.whole(event)] = true
		}
	}
	for _, event := range c.From {
		for _, own := range p.merges.partsOf(event) {
			if !p.isBackInItsWhole(own) {
				p.part(own).origin.isUndone = rules.Action(c.Action) == rules.Undo
			}
		}
	}
	p.merges.follow(c.Change)
	for whole := range wholes {
		if p.merges.whole(whole) != whole {
			delete(p.histories, whole)
		}
	}
	if p.histories[c.To[0]] = joined; len(wholes) > 1 {
		p.noteChange(c, Merged, c.From)
	}
}

func (p *replay) isBackInItsWhole(event string) bool {
	return slices.ContainsFunc(p.part(event).origin.events, func(other string) bool { return p.merges.whole(other) == p.merges.whole(event) })
}

// split leaves alone a part that was an incident of its own already.
func (p *replay) split(c Announcement) {
	events, steps := p.merges.partsOf(c.From[0]), p.historyOf(c.From[0])
	whole, former := p.sumOf(events), []string{c.From[0]}
	for _, event := range c.To {
		switch {
		case event == c.From[0]:
		case slices.Contains(events, event):
			former = append(former, event)
		case p.merges.whole(event) != event:
			p.histories[event] = maps.Clone(p.historyOf(event))
		case len(p.historyOf(event)) == 0:
			p.part(event).inherit(whole, origin{events: events, wasClosed: c.Ruling != 0 && whole.given == Closed})
			for seq, closing := range p.part(c.From[0]).closings {
				if willCloseIt := c.Ruling == 0 && closing.fromEpoch > c.Epoch; willCloseIt {
					p.shareClosing(seq, c.From[0], event)
				}
			}
			handed := handedDown(steps)
			if p.historyOf(event).include(handed); len(handed) > 0 && whole.given != Closed { // work in hand stays in sight, ranked or not
				p.part(event).begin(p.noteChange(c, Parted, []string{event}))
			}
		}
	}
	p.merges.follow(c.Change)
	for _, event := range former {
		p.histories[event] = maps.Clone(steps)
	}
	if len(former) > 1 && len(steps) > 0 {
		p.noteChange(c, Parted, former)
	}
}

// shareClosing has a closing of an event bear on an offshoot that its author had not seen, unless it does already.
func (p *replay) shareClosing(seq uint64, event, offshoot string) {
	closing, bears := p.part(event).closings[seq]
	if _, known := p.part(offshoot).closings[seq]; !bears || known {
		return
	}
	p.part(offshoot).closings[seq] = closing
	if step := p.historyOf(event)[fmt.Sprint("ruling-", seq)]; step != nil {
		p.historyOf(offshoot)[step.ID] = step
	}
}

// handedDown returns what people said of a whole, but for its status and its verification.
func handedDown(whole history) history {
	handed := history{}
	for id, step := range whole {
		if step.What == Handled {
			copied := *step
			copied.Status, copied.Verified, copied.inherited = "", nil, true
			handed[id] = &copied
		}
	}
	return handed
}

func (p *replay) dropClosing(c Announcement) {
	events := p.merges.partsOf(c.From[0])
	for _, event := range events {
		delete(p.part(event).closings, c.Ruling)
	}
	p.noteChange(c, Lapsed, events)
}

// comeBack makes one step of a return, however many closings it ends.
func (p *replay) comeBack(event string, epoch int64, at time.Time) {
	id := fmt.Sprintf("%s-%s-%d", Returned, event, at.UnixMilli())
	step := p.historyOf(event)[id]
	if step == nil {
		step = p.note(id, Returned, Handling{Events: []string{event}, At: at})
	}
	events := p.merges.partsOf(event)
	before := p.sumOf(events).given
	for _, own := range events {
		p.part(own).comeBack(epoch, before)
	}
	if before == Closed && p.sumOf(events).given != Closed {
		step.Status = Open
	}
}

// sumOf gives an incident the status of its least advanced part, and every owner and ticket that any has. It is pinned or verified if any part is.
func (p *replay) sumOf(events []string) part {
	sum := part{given: Closed}
	isThere := func(event string) bool { return slices.Contains(events, event) && p.part(event).first != nil }
	for _, event := range slices.SortedFunc(slices.Values(events), compareIDs) {
		own := p.part(event)
		sum.charges, sum.pin = sum.charges.and(own.charges...), later(sum.pin, own.pin)
		sum.verified, sum.about = sum.verified || own.verified, cmp.Or(sum.about, own.about)
		if own.first == nil {
			continue
		}
		if sum.begin(own.first); !own.origin.isUndone || !slices.ContainsFunc(own.origin.events, isThere) {
			sum.given = lessAdvanced(sum.given, own.status())
		}
	}
	for _, event := range events { // A part whose split was undone has the whole's status, but is never closed by that.
		if own := p.part(event); sum.given == Closed && own.first != nil && !own.origin.wasClosed {
			sum.given = own.status()
		}
	}
	return sum
}
