package calls

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
	"crest/internal/model/geo"
)

const (
	// A cloudlet is told of the callers at so many others, or of the whole fleet's while a question has up to fewCallers.
	// All of a busy fleet's would fill its link.
	neighbours = 8
	fewCallers = 40
	// anywhere is the name under which all callers are listed as well.
	anywhere = ""
	// That takes at most one part in tellShare of its budget, in up to tellsPerEpoch questions that are worth their packets.
	tellShare      = 8
	tellsPerEpoch  = 10
	leastTellBytes = 400
	mostTellBytes  = 3000
	// tellOverhead is about what a question and its answer cost beside the callers.
	tellOverhead = 150
)

// Fleet is what a Collector needs to know of the cloudlets.
type Fleet struct {
	Epoch time.Duration
	// Sites has every cloudlet, with nil for one whose site is unknown.
	Sites   map[string]*geo.Point
	Budgets map[string]int64
}

// around returns the cloudlets that are nearest to one.
func (f *Fleet) around(cloudlet string) []string {
	distance := func(other string) int64 {
		if f.Sites[cloudlet] == nil || f.Sites[other] == nil {
			return math.MaxInt64
		}
		return f.Sites[cloudlet].Distance(*f.Sites[other])
	}
	distances := map[string]int64{}
	for other := range f.Sites {
		distances[other] = distance(other)
	}
	delete(distances, cloudlet)
	others := slices.SortedFunc(maps.Keys(distances), func(a, b string) int { return cmp.Or(cmp.Compare(distances[a], distances[b]), cmp.Compare(a, b)) })
	return others[:min(len(others), neighbours)]
}

// pace returns how often a cloudlet is told, and of how many callers at most.
func (f *Fleet) pace(cloudlet string) (gap time.Duration, most int) {
	share := f.Budgets[cloudlet] / tellShare
	tells := min(max(share/leastTellBytes, 1), tellsPerEpoch, max(int64(f.Epoch/time.Second), 1))
	return f.Epoch / time.Duration(tells), int(min(max(share/tells, leastTellBytes), mostTellBytes)-tellOverhead) / call.CallerBytes
}

func (s sorter) listCaller(producer string, c call.Caller) {
	s.head.Mark++
	for _, where := range []string{producer, anywhere} {
		s.put(key(callersTable, hashOf(where), s.head.Mark), (&call.Callers{List: []call.Caller{c}}).Encode())
	}
}

// callersAfter returns the first callers at some cloudlets after a mark.
func (x index) callersAfter(mark uint64, cloudlets []string, most int) *call.Callers {
	byMark := map[uint64]call.Caller{}
	for _, cloudlet := range cloudlets {
		n := 0
		for callers := range x.scan(key(callersTable, hashOf(cloudlet)), key(callersTable, hashOf(cloudlet), mark+1), false) {
			stored, err := call.DecodeCallers(callers.Value())
			must(err)
			byMark[lastNumber(callers.Key())] = stored.List[0]
			if n++; n == most {
				break
			}
		}
	}
	news := &call.Callers{}
	for _, mark := range slices.Sorted(maps.Keys(byMark))[:min(len(byMark), most)] {
		news.Through, news.List = mark, append(news.List, byMark[mark])
	}
	return news
}

// callersFor returns the next callers that a cloudlet is to be told of. It has no list if there are none.
func (x index) callersFor(fleet *Fleet, cloudlet string, mark uint64, most int) *call.Callers {
	all := x.callersAfter(mark, []string{anywhere}, fewCallers+1)
	if len(all.List) > min(fewCallers, most) {
		near := x.callersAfter(mark, fleet.around(cloudlet), most)
		if len(near.List) < most {
			var at head
			x.getJSON(key(headTable), &at)
			near.Through = at.Mark
		}
		return near
	}
	own := x.callersAfter(mark, []string{cloudlet}, fewCallers).List
	all.List = slices.DeleteFunc(all.List, func(c call.Caller) bool {
		i := slices.Index(own, c)
		if i >= 0 {
			own = slices.Delete(own, i, i+1) // the same device may have called elsewhere in that second
		}
		return i >= 0
	})
	return all
}

// tell keeps a cloudlet told of the callers around it, until its link or ctx ends. It asks nothing while there are none.
func (c *Collector) tell(ctx context.Context, cloudlet string, link *dispatch.Asker) {
	var mark uint64
	for asked := false; ; {
		fleet := c.Fleet()
		gap, most := fleet.pace(cloudlet)
		if !sleep.For(ctx, gap) || ended(link) {
			return
		}
		c.awaitRanking(ctx)
		news := &call.Callers{}
		err := c.register.viewWhole(ctx, func(x index) error {
			news = x.callersFor(fleet, cloudlet, mark, most)
			return nil
		})
		if err != nil || len(news.List) == 0 {
			mark = max(mark, news.Through)
			continue
		}
		if !asked { // the cloudlet says what it has from earlier links
			news = &call.Callers{}
		}
		answer, err := link.Ask(ctx, dispatch.Callers, news.Encode())
		if err == nil {
			news, err = call.DecodeCallers(answer)
		}
		if err == nil { // else it is told the same again
			mark, asked = news.Through, true
		}
	}
}

func ended(link *dispatch.Asker) bool {
	select {
	case <-link.Done():
		return true
	default:
		return false
	}
}
