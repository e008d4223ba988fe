// Package bounds proves sums over many cloudlets from a small part of each
// cloudlet's sums.
//
// A cloudlet turns a Request into a Reply with Answer. The hub absorbs the
// replies into one Partial for each cloudlet, which holds exact values for a
// few keys and an upper bound for every other key, named or not. ProveTop and
// ProveGuards either prove their result from the Partials, or return the
// Requests that could still change it.
package bounds

import (
	"cmp"
	"math/bits"
	"slices"

	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// Request asks a cloudlet about its sums for one epoch and one scheme.
type Request struct {
	// Push, if set, asks for everything above the cloudlet's floors.
	Push *Push
	// Events, by rising index, and Guards ask for exact values.
	Events []int
	Guards []guard.Key
	// Pages ask for the heaviest guards in buckets.
	Pages []Page
}

// Push sets a cloudlet's floors in proportion to its load, so that the floors
// of a fleet add up to a known part of the threshold however uneven it is.
type Push struct {
	Events, Guards Share
}

// Share is a floor as a part of a cloudlet's mass, in units of 2^-shareBits.
type Share uint64

const shareBits = 24

// Silent is a share so high that nothing is above the floor.
const Silent Share = 1 << 48

// ShareOf returns the share at which the floors of a fleet with the given mass
// add up to at most slack.
func ShareOf(slack, mass uint64) Share {
	return min(Share(slack<<shareBits/max(mass, 1)), Silent)
}

func (s Share) floor(mass uint64) uint64 {
	high, low := bits.Mul64(uint64(s), mass)
	if high > 0 {
		return MaxValue
	}
	return low >> shareBits
}

// MaxValue is the most that one cloudlet may claim for any sum. It keeps totals
// far from overflow.
const MaxValue = 1 << 39

// Page asks for Take guards of a bucket, after its Skip heaviest.
type Page struct {
	Bucket     guard.Bucket
	Skip, Take int
}

// Reply answers a Request.
type Reply struct {
	// Summary answers Push.
	Summary *Summary
	// Events holds, by rising index, each event that was asked for or is above
	// the floor. One that was asked for and is absent has a score of zero.
	Events []EventSum
	// Guards and Pages follow the order of the request.
	Guards []uint64
	Pages  []PageReply
}

// Summary bounds everything that a push leaves out.
type Summary struct {
	All, Unmatched tally.Load
	// EventFloor is the highest score of an event that the reply leaves out.
	EventFloor uint64
	// GuardFloor is the heaviest guard in any bucket without a ceiling.
	GuardFloor uint64
	// Ceilings are by rising bucket.
	Ceilings []Ceiling
}

// EventSum is a cloudlet's exact share of an event.
type EventSum struct {
	Index int
	tally.Sum
}

// Ceiling is at least the heaviest guard in a bucket.
type Ceiling struct {
	Bucket guard.Bucket
	Level  Level
}

// Level is a number rounded up to four significant bits, so that it fits a byte.
type Level uint16

// LevelOf returns the lowest level whose value is at least n.
func LevelOf(n uint64) Level {
	shift := max(bits.Len64(n)-4, 0)
	return Level(uint64(shift)*8 + (n+1<<shift-1)>>shift)
}

// Value returns the number that l stands for.
func (l Level) Value() uint64 {
	shift := max(int(l)/8-1, 0)
	return uint64(int(l)-shift*8) << shift
}

// PageReply lists a page's guards, heaviest first.
type PageReply struct {
	Guards []guard.Sum
	// Rest is the heaviest guard of the bucket after the page.
	Rest uint64
}

// Answer is a cloudlet's reply to a request about its sums.
func Answer(sums *tally.Sums, request *Request) *Reply {
	reply := &Reply{}
	eventFloor := uint64(MaxValue)
	if request.Push != nil {
		reply.Summary = summarizeGuards(sums, request.Push.Guards.floor(sums.All.Mass))
		eventFloor = request.Push.Events.floor(sums.All.Mass)
	}
	for i, sum := range sums.Events {
		_, wanted := slices.BinarySearch(request.Events, i)
		switch {
		case sum.Score > eventFloor || wanted && sum.Score > 0:
			reply.Events = append(reply.Events, EventSum{i, sum})
		case reply.Summary != nil:
			reply.Summary.EventFloor = max(reply.Summary.EventFloor, sum.Score)
		}
	}
	for _, key := range request.Guards {
		reply.Guards = append(reply.Guards, sums.Guards[key])
	}
	reply.Pages = turnPages(sums, request.Pages)
	return reply
}

func summarizeGuards(sums *tally.Sums, floor uint64) *Summary {
	summary := &Summary{All: sums.All, Unmatched: sums.Unmatched}
	heaviest := map[guard.Bucket]uint64{}
	for key, score := range sums.Guards {
		if score > floor {
			heaviest[key.Bucket()] = max(heaviest[key.Bucket()], score)
		} else {
			summary.GuardFloor = max(summary.GuardFloor, score)
		}
	}
	for bucket, score := range heaviest {
		summary.Ceilings = append(summary.Ceilings, Ceiling{bucket, LevelOf(score)})
	}
	slices.SortFunc(summary.Ceilings, func(a, b Ceiling) int { return cmp.Compare(a.Bucket, b.Bucket) })
	return summary
}

func turnPages(sums *tally.Sums, pages []Page) (replies []PageReply) {
	if len(pages) == 0 {
		return nil
	}
	inBucket := map[guard.Bucket][]guard.Sum{}
	for _, page := range pages {
		inBucket[page.Bucket] = nil
	}
	for key, score := range sums.Guards {
		if listed, ok := inBucket[key.Bucket()]; ok {
			inBucket[key.Bucket()] = append(listed, guard.Sum{Key: key, Score: score})
		}
	}
	for _, page := range pages {
		listed := inBucket[page.Bucket]
		slices.SortFunc(listed, heaviestFirst)
		listed = listed[min(page.Skip, len(listed)):]
		reply := PageReply{Guards: listed}
		if len(listed) > page.Take {
			reply = PageReply{listed[:page.Take], listed[page.Take].Score}
		}
		replies = append(replies, reply)
	}
	return replies
}

func heaviestFirst(a, b guard.Sum) int {
	return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.Key, b.Key))
}
