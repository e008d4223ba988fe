package bounds

import (
	"errors"

	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// ErrContradiction means that a reply does not fit its request, or breaks a
// bound that the same cloudlet gave before.
var ErrContradiction = errors.New("the reply contradicts the request or an earlier reply")

// Partial is what the hub knows of one cloudlet's sums, for one epoch and one
// scheme. For every event and every guard, the cloudlet's true value is either
// known exactly, or lies between zero and a bound.
type Partial struct {
	// Replies counts the replies absorbed. Nothing is known before the first.
	Replies int
	// summary is that of the latest push.
	summary *Summary

	events     []EventSum
	knownEvent []bool
	eventFloor uint64

	guards map[guard.Key]uint64
	paged  map[guard.Bucket]paging
}

// paging says how many of a bucket's heaviest guards have been listed, and
// bounds the rest.
type paging struct {
	listed int
	rest   uint64
}

// NewPartial knows nothing yet of a scheme with the given number of events.
func NewPartial(events int) *Partial {
	return &Partial{
		summary: &Summary{GuardFloor: MaxValue}, events: make([]EventSum, events), knownEvent: make([]bool, events), eventFloor: MaxValue,
		guards: map[guard.Key]uint64{}, paged: map[guard.Bucket]paging{},
	}
}

// Event returns the range of the cloudlet's score for an event.
func (p *Partial) Event(index int) (lower, upper uint64) {
	if p.knownEvent[index] {
		return p.events[index].Score, p.events[index].Score
	}
	return 0, p.eventFloor
}

// Guard returns the range of the cloudlet's sum for a guard.
func (p *Partial) Guard(key guard.Key) (lower, upper uint64) {
	if score, ok := p.guards[key]; ok {
		return score, score
	}
	return 0, p.unnamed(key.Bucket())
}

// unnamed bounds the guards of a bucket that are not known exactly.
func (p *Partial) unnamed(b guard.Bucket) uint64 {
	if page, ok := p.paged[b]; ok {
		return min(page.rest, p.summary.ceiling(b))
	}
	return p.summary.ceiling(b)
}

// Absorb takes in the reply to a request. After an error, p must be thrown away.
func (p *Partial) Absorb(request *Request, reply *Reply) error {
	fits := (request.Push != nil) == (reply.Summary != nil) &&
		len(request.Guards) == len(reply.Guards) && len(request.Pages) == len(reply.Pages)
	if !fits || !p.absorbEvents(request.Events, reply.Events) {
		return ErrContradiction
	}
	if reply.Summary != nil && !p.absorbSummary(request.Push, reply.Summary) {
		return ErrContradiction
	}
	for i, key := range request.Guards {
		if !p.learnGuard(guard.Sum{Key: key, Score: reply.Guards[i]}) {
			return ErrContradiction
		}
	}
	for i, page := range request.Pages {
		if !p.absorbPage(page, reply.Pages[i]) {
			return ErrContradiction
		}
	}
	p.Replies++
	return nil
}

func (p *Partial) absorbEvents(asked []int, given []EventSum) bool {
	for _, e := range given {
		if e.Index >= len(p.events) || e.Reporters > e.Score || e.Reporters == 0 && e.Score > 0 || e.Members.Total() < e.Reporters {
			return false
		}
		if lower, upper := p.Event(e.Index); e.Score < lower || e.Score > upper {
			return false
		}
		p.events[e.Index], p.knownEvent[e.Index] = e, true
	}
	for _, index := range asked {
		p.knownEvent[index] = true
	}
	return true
}

// absorbSummary holds a push to the floors that were asked for, as far as the hub
// can work them out, so that lowering them always has an effect.
func (p *Partial) absorbSummary(push *Push, s *Summary) bool {
	if p.Replies > 0 && (s.All != p.summary.All || s.Unmatched != p.summary.Unmatched) {
		return false
	}
	if s.Totals.Total() > s.All.Reports {
		return false
	}
	if s.GuardFloor > min(push.Names, push.Windows).floor(s.All.Mass) || push.Local == 0 && push.Names == push.Windows && len(s.Districts) > 0 {
		return false
	}
	for i, c := range s.Buckets {
		if c.Level.Value() < s.Floor(c.Of.District()) || i > 0 && c.Of <= s.Buckets[i-1].Of {
			return false
		}
	}
	p.summary, p.eventFloor = s, min(p.eventFloor, s.EventFloor)
	return true
}

func (p *Partial) absorbPage(page Page, reply PageReply) bool {
	// A short page is the last one, and nothing has more pages than keys. So no
	// cloudlet can keep the hub turning pages for ever.
	if reply.Rest > 0 && (len(reply.Guards) < page.Take || page.Skip+page.Take >= page.Bucket.Size()) {
		return false
	}
	// A bucket's own ceiling is its heaviest guard, rounded up.
	level, hasCeiling := Find(p.summary.Buckets, page.Bucket)
	if hasCeiling && page.Skip == 0 && (len(reply.Guards) == 0 || LevelOf(reply.Guards[0].Score) != level) {
		return false
	}
	for _, g := range reply.Guards {
		if g.Key.Bucket() != page.Bucket || g.Score < reply.Rest || !p.learnGuard(g) {
			return false
		}
	}
	p.paged[page.Bucket] = paging{page.Skip + len(reply.Guards), min(p.unnamed(page.Bucket), reply.Rest)}
	return true
}

func (p *Partial) learnGuard(g guard.Sum) bool {
	lower, upper := p.Guard(g.Key)
	p.guards[g.Key] = g.Score
	return lower <= g.Score && g.Score <= upper
}

// Unmatched returns the load of the cloudlet's votes that count under guards.
func (p *Partial) Unmatched() tally.Load { return p.summary.Unmatched }

func (p *Partial) highestFloor() uint64 {
	floor := p.summary.GuardFloor
	for _, c := range p.summary.Districts {
		floor = max(floor, c.Level.Value())
	}
	return floor
}

// Slack adds up the bounds that still stand in for exact values.
func (p *Partial) Slack() uint64 {
	slack := p.eventFloor + p.highestFloor()
	for _, c := range p.summary.Buckets {
		slack += p.unnamed(c.Of)
	}
	return slack
}
