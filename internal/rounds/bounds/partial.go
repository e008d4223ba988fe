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
// known exactly, or lies between zero and a bound. Replies only tighten it.
type Partial struct {
	// Replies counts the replies absorbed. Nothing is known before the first.
	Replies        int
	all, unmatched tally.Load

	events     []tally.Sum
	knownEvent []bool
	eventFloor uint64

	guards map[guard.Key]uint64
	// buckets bounds the guards that are not known exactly, and guardFloor
	// does so for the buckets that are not listed.
	buckets    map[guard.Bucket]bucket
	guardFloor uint64
}

type bucket struct {
	ceiling uint64
	// paged is how many of the bucket's heaviest guards have been listed.
	paged int
}

// NewPartial knows nothing yet of a scheme with the given number of events.
func NewPartial(events int) *Partial {
	return &Partial{
		events: make([]tally.Sum, events), knownEvent: make([]bool, events), eventFloor: MaxValue,
		guards: map[guard.Key]uint64{}, buckets: map[guard.Bucket]bucket{}, guardFloor: MaxValue,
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
	return 0, p.bucket(key.Bucket()).ceiling
}

func (p *Partial) bucket(b guard.Bucket) bucket {
	if listed, ok := p.buckets[b]; ok {
		return listed
	}
	return bucket{ceiling: p.guardFloor}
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
		if e.Index >= len(p.events) || e.Reporters == 0 || e.Reporters > e.Score {
			return false
		}
		if lower, upper := p.Event(e.Index); e.Score < lower || e.Score > upper {
			return false
		}
		p.events[e.Index], p.knownEvent[e.Index] = e.Sum, true
	}
	for _, index := range asked {
		p.knownEvent[index] = true
	}
	return true
}

func (p *Partial) absorbSummary(push *Push, s *Summary) bool {
	if p.Replies > 0 && (s.All != p.all || s.Unmatched != p.unmatched) || s.GuardFloor > push.Guards.floor(s.All.Mass) {
		return false
	}
	p.all, p.unmatched = s.All, s.Unmatched
	p.eventFloor = min(p.eventFloor, s.EventFloor)

	tightened := make(map[guard.Bucket]bucket, len(s.Ceilings))
	for b, listed := range p.buckets {
		tightened[b] = bucket{min(listed.ceiling, s.GuardFloor), listed.paged}
	}
	for _, c := range s.Ceilings {
		before := p.bucket(c.Bucket)
		tightened[c.Bucket] = bucket{min(before.ceiling, c.Level.Value()), before.paged}
	}
	p.buckets, p.guardFloor = tightened, min(p.guardFloor, s.GuardFloor)
	return true
}

func (p *Partial) absorbPage(page Page, reply PageReply) bool {
	// A short page is the last one, and nothing has more pages than keys. So no
	// cloudlet can keep the hub turning pages for ever.
	if reply.Rest > 0 && (len(reply.Guards) < page.Take || page.Skip+page.Take >= guard.BucketSize) {
		return false
	}
	for _, g := range reply.Guards {
		if g.Key.Bucket() != page.Bucket || g.Score < reply.Rest || !p.learnGuard(g) {
			return false
		}
	}
	p.buckets[page.Bucket] = bucket{min(p.bucket(page.Bucket).ceiling, reply.Rest), page.Skip + len(reply.Guards)}
	return true
}

func (p *Partial) learnGuard(g guard.Sum) bool {
	lower, upper := p.Guard(g.Key)
	p.guards[g.Key] = g.Score
	return lower <= g.Score && g.Score <= upper
}

// Unmatched returns the load of the cloudlet's votes that count under guards.
func (p *Partial) Unmatched() tally.Load { return p.unmatched }

// Slack adds up the bounds that still stand in for exact values.
func (p *Partial) Slack() uint64 {
	slack := p.eventFloor + p.guardFloor
	for _, listed := range p.buckets {
		slack += listed.ceiling
	}
	return slack
}
