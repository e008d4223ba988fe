// Package bounds proves sums over many cloudlets from a small part of each
// cloudlet's sums.
//
// A cloudlet turns a Request into a Reply with Answer. The hub absorbs the
// replies into one Partial for each cloudlet, which holds exact values for a
// few keys and an upper bound for every other key, named or not. ProveTop and
// ProveGuards either prove their result from the Partials, or return the
// Requests that could still change it. One pull settles both, unless the push's
// floors were too high for the threshold and have to be lowered first.
package bounds

import (
	"maps"
	"slices"

	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// Request asks a cloudlet about its sums for one epoch and one scheme.
type Request struct {
	// Push, if set, asks for everything above the cloudlet's floors.
	Push *Push
	// Events, by rising index, asks for exact values.
	Events []int
	// Buckets, in rising order, asks for every guard in them.
	Buckets []guard.Bucket
	// Latest, if set, asks for a sample of the unmatched votes since the learning cut.
	Latest *Draw
}

// Draw is the stride of a sample, and the most votes that it may hold.
type Draw struct {
	Stride    uint64
	Districts tally.Strides
	Limit     int
}

// MaxValue is the most that one cloudlet may claim for any sum. Under the longest window and the highest
// weight, that takes 139 million reporters of one event at one cloudlet. The sum of 65,000 such claims does not overflow.
const MaxValue = 1 << 48

// Reply answers a Request.
type Reply struct {
	// Summary answers Push.
	Summary *Summary
	// Events holds, by rising index, each event that was asked for or is above
	// the floor. One that was asked for and is absent has no votes and no disputes.
	Events []EventSum
	// Guards holds, by rising key, the guards of the buckets that were asked for.
	Guards []guard.Sum
	Latest *Sample
}

// Sample answers a Draw.
type Sample struct {
	// Floor is the shortest stride that kept it within its limit.
	Floor uint64
	Votes []tally.Vote
}

// EventSum is a cloudlet's exact share of an event.
type EventSum struct {
	Index int
	tally.Sum
	Members tally.ByKind
}

// Answer is a cloudlet's reply to a request about its sums.
func Answer(sums *tally.Sums, request *Request) *Reply {
	reply := &Reply{}
	eventFloor := uint64(MaxValue)
	if request.Push != nil {
		reply.Summary = request.Push.summarize(sums)
		eventFloor = request.Push.Events.floor(sums.All.Mass)
	}
	for _, i := range slices.Sorted(maps.Keys(sums.Events)) {
		sum := sums.Events[i]
		_, wanted := slices.BinarySearch(request.Events, i)
		switch {
		case sum == tally.Sum{}:
		case sum.Score > eventFloor || wanted || eventFloor == 0:
			reply.Events = append(reply.Events, EventSum{i, sum, sums.Members[i]})
		case reply.Summary != nil:
			// A floor of zero would say that nobody here disputes the event.
			reply.Summary.EventFloor = max(reply.Summary.EventFloor, sum.Score, 1)
		}
	}
	if len(request.Buckets) > 0 {
		for key, score := range sums.Guards {
			if _, wanted := slices.BinarySearch(request.Buckets, key.Bucket()); wanted {
				reply.Guards = append(reply.Guards, guard.Sum{Key: key, Score: score})
			}
		}
		slices.SortFunc(reply.Guards, byKey)
	}
	if request.Latest != nil {
		reply.Latest = &Sample{}
	}
	if d := request.Latest; d != nil && sums.Unmatched.Reports > 0 {
		var drawn []tally.Drawn
		drawn, reply.Latest.Floor = sums.Latest(d.Stride, d.Districts, d.Limit)
		for _, vote := range drawn {
			reply.Latest.Votes = append(reply.Latest.Votes, *vote.Vote)
		}
	}
	return reply
}
