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
	// Pages, by rising bucket, ask for the heaviest guards in buckets.
	Pages []Page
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

// EventSum is a cloudlet's exact share of an event.
type EventSum struct {
	Index int
	tally.Sum
	Members tally.ByKind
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
		reply.Summary = request.Push.summarize(sums)
		eventFloor = request.Push.Events.floor(sums.All.Mass)
	}
	for i, sum := range sums.Events {
		_, wanted := slices.BinarySearch(request.Events, i)
		switch {
		case sum == tally.Sum{}:
		case sum.Score > eventFloor || wanted:
			reply.Events = append(reply.Events, EventSum{i, sum, sums.Members[i]})
		case reply.Summary != nil:
			// A floor of zero would say that nobody here disputes the event.
			reply.Summary.EventFloor = max(reply.Summary.EventFloor, sum.Score, 1)
		}
	}
	for _, key := range request.Guards {
		reply.Guards = append(reply.Guards, sums.Guards[key])
	}
	reply.Pages = turnPages(sums, request.Pages)
	return reply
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
