package bounds

import (
	"cmp"
	"errors"
	"slices"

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

	// events holds, by rising index, the known events that have a sum.
	events     []EventSum
	knownEvent eventSet
	eventFloor uint64

	// opened lists the buckets that are known exactly, and guards all that they hold. Both rise.
	opened []guard.Bucket
	guards []guard.Sum

	latest map[Draw]*Sample
}

// eventSet has a bit for each event of a scheme. A hub holds one for each cloudlet and count.
type eventSet struct {
	among int
	bits  []uint64
}

func (s eventSet) has(index int) bool { return s.bits[index/64]>>(index%64)&1 != 0 }
func (s eventSet) add(index int)      { s.bits[index/64] |= 1 << (index % 64) }

// NewPartial knows nothing yet of a scheme with the given number of events.
func NewPartial(events int) *Partial {
	return &Partial{
		summary: &Summary{GuardFloor: MaxValue}, knownEvent: eventSet{events, make([]uint64, (events+63)/64)}, eventFloor: MaxValue,
		latest: map[Draw]*Sample{},
	}
}

// Event returns the range of the cloudlet's score for an event.
func (p *Partial) Event(index int) (lower, upper uint64) {
	if p.knownEvent.has(index) {
		score := p.share(index).Score
		return score, score
	}
	return 0, p.eventFloor
}

// share returns the sum of an event, or zero if none is known.
func (p *Partial) share(index int) EventSum {
	if i, found := slices.BinarySearchFunc(p.events, index, func(e EventSum, index int) int { return e.Index - index }); found {
		return p.events[i]
	}
	return EventSum{}
}

// Guard returns the range of the cloudlet's sum for a guard.
func (p *Partial) Guard(key guard.Key) (lower, upper uint64) {
	if i, found := slices.BinarySearchFunc(p.guards, guard.Sum{Key: key}, byKey); found {
		return p.guards[i].Score, p.guards[i].Score
	}
	return 0, p.unknown(key.Bucket())
}

func byKey(a, b guard.Sum) int { return cmp.Compare(a.Key, b.Key) }

// unknown bounds the guards of a bucket that are not known exactly.
func (p *Partial) unknown(b guard.Bucket) uint64 {
	if _, opened := slices.BinarySearch(p.opened, b); opened {
		return 0
	}
	return p.summary.ceiling(b)
}

// Latest returns the sample that the cloudlet has given for a Draw, or nil.
func (p *Partial) Latest(d Draw) *Sample { return p.latest[d] }

// Absorb takes in the reply to a request. After an error, p must be thrown away.
func (p *Partial) Absorb(request *Request, reply *Reply) error {
	fits := (request.Push != nil) == (reply.Summary != nil) && (request.Latest != nil) == (reply.Latest != nil) &&
		p.absorbEvents(request.Events, reply.Events) &&
		(reply.Summary == nil || p.absorbSummary(request.Push, reply.Summary)) &&
		p.absorbGuards(request.Buckets, reply.Guards)
	if !fits {
		return ErrContradiction
	}
	if request.Latest != nil {
		p.latest[*request.Latest] = reply.Latest
	}
	p.Replies++
	return nil
}

func (p *Partial) absorbEvents(asked []int, given []EventSum) bool {
	for i, e := range given {
		if e.Index >= p.knownEvent.among || i > 0 && e.Index <= given[i-1].Index || e.Reporters > e.Score || e.Reporters == 0 && e.Score > 0 || e.Members.Total() < e.Reporters {
			return false
		}
		if lower, upper := p.Event(e.Index); e.Score < lower || e.Score > upper {
			return false
		}
		p.knownEvent.add(e.Index)
	}
	p.events = slices.Concat(given, p.events)
	slices.SortStableFunc(p.events, func(a, b EventSum) int { return a.Index - b.Index })
	p.events = slices.CompactFunc(p.events, func(a, b EventSum) bool { return a.Index == b.Index })
	for _, index := range asked {
		p.knownEvent.add(index)
	}
	return true
}

// absorbSummary holds a push to the floors that were asked for, as far as the hub
// can work them out, so that lowering them always has an effect.
func (p *Partial) absorbSummary(push *Push, s *Summary) bool {
	if p.Replies > 0 && (s.All != p.summary.All || s.Unmatched != p.summary.Unmatched) {
		return false
	}
	if s.Totals.Total() > s.All.Reports || s.Closed.Total() > s.Totals.Total() {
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

// absorbGuards holds each bucket to its ceiling: its heaviest guard, rounded up.
func (p *Partial) absorbGuards(buckets []guard.Bucket, given []guard.Sum) bool {
	var fresh []guard.Sum
	for _, b := range buckets {
		var heaviest uint64
		for ; len(given) > 0 && given[0].Key.Bucket() == b; given = given[1:] {
			lower, upper := p.Guard(given[0].Key)
			if given[0].Score < lower || given[0].Score > upper {
				return false
			}
			if heaviest = max(heaviest, given[0].Score); lower < upper {
				fresh = append(fresh, given[0])
			}
		}
		if level, hasCeiling := Find(p.summary.Buckets, b); hasCeiling && LevelOf(heaviest) != level {
			return false
		}
	}
	p.opened, p.guards = append(p.opened, buckets...), append(p.guards, fresh...)
	slices.Sort(p.opened)
	p.opened = slices.Compact(p.opened)
	slices.SortFunc(p.guards, byKey)
	return len(given) == 0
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
