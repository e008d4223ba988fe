package score

import (
	"cmp"
	"fmt"
	"slices"

	"crest/internal/model/ranking"
)

// Thresholds, in percent of votes.
const (
	// A true event within tiePercent of the k-th may be ranked or not.
	tiePercent = 3
	// A ranked event is a phantom unless one true event gives it realPercent of
	// its votes, and is fused unless that one gives it purePercent.
	realPercent = 20
	purePercent = 75
	// A ranked event holds a true event if it has wholePercent of that one's votes.
	wholePercent = 50
)

// fewestPhones is how many senders make an event one that even a quiet night must show.
const fewestPhones = 5

// maxSamples is how many reports an explanation quotes from each group.
const maxSamples = 4

// share is a group of reports: how many, what they score, and the newest few.
type share struct {
	reports int
	phones  int
	votes   int64
	samples [maxSamples]int32
}

func (s *share) add(report int32, vote int64) {
	s.samples[s.reports%maxSamples] = report
	s.reports++
	s.votes += vote
	if vote > 0 { // only a sender's newest report votes
		s.phones++
	}
}

func (s *share) atLeast(percent int64, whole *share) bool { return 100*s.votes >= percent*whole.votes }

// trueEvent is a real event in one epoch's window.
type trueEvent struct {
	share
	index int32
	rank  int // from 1
	// unranked are its reports in no ranked event.
	unranked share
	// fragments are the ranked events that show it, the one with most of it first.
	fragments []*rankedEvent
}

// rankedEvent is a line of the ranking, divided by true event.
type rankedEvent struct {
	*ranking.Event
	share
	parts map[int32]*share
	// shows is the true event with the largest part, or nil for a phantom.
	shows *trueEvent
	fused bool
}

// comparison sets one epoch's ranking against the truth.
type comparison struct {
	*truth
	output *output
	// shown follows the output's, and ranked its Events.
	shown, ranked []*rankedEvent
	events        []*trueEvent // by index; nil for those not in the window
	// top holds the true top k in order, and any events tied with the last. The
	// ranking must show the first sure of them, and fill places from the others.
	top          []*trueEvent
	sure, places int
}

func compare(t *truth, out *output) (*comparison, error) {
	c := &comparison{truth: t, output: out, events: make([]*trueEvent, len(t.names))}
	for i := range out.shown {
		c.ranked = append(c.ranked, &rankedEvent{Event: &out.shown[i], parts: map[int32]*share{}})
	}
	if err := c.divideReports(); err != nil {
		return nil, err
	}
	c.shown, c.ranked = c.ranked, c.ranked[:len(out.Events)]
	c.rankTruth(slices.DeleteFunc(slices.Clone(c.events[noEvent+1:]), func(e *trueEvent) bool { return e == nil }), c.K)
	for _, r := range c.ranked {
		c.identify(r)
	}
	return c, nil
}

func (c *comparison) divideReports() error {
	rankOf := make([]int32, len(c.reports)) // from 1
	for _, l := range c.output.labels {
		if rankOf[l.report] != 0 && rankOf[l.report] != l.ranked+1 {
			return fmt.Errorf("epoch %d puts a report in both %s and %s, but a report belongs to one event at most",
				c.output.Epoch, c.ranked[rankOf[l.report]-1].ID, c.ranked[l.ranked].ID)
		}
		rankOf[l.report] = l.ranked + 1
	}
	for _, report := range c.window(c.output.epoch) {
		index, vote := c.reports[report].event, c.vote(report, c.output.epoch)
		if c.events[index] == nil {
			c.events[index] = &trueEvent{index: index}
		}
		c.events[index].add(report, vote)
		if rankOf[report] == 0 {
			c.events[index].unranked.add(report, vote)
			continue
		}
		r := c.ranked[rankOf[report]-1]
		if r.parts[index] == nil {
			r.parts[index] = new(share)
		}
		r.parts[index].add(report, vote)
		r.add(report, vote)
	}
	return nil
}

func (c *comparison) rankTruth(order []*trueEvent, k int) {
	slices.SortFunc(order, func(a, b *trueEvent) int { return cmp.Or(cmp.Compare(b.votes, a.votes), cmp.Compare(a.index, b.index)) })
	c.places = min(k, len(order))
	for i, e := range order {
		e.rank = i + 1
		last := order[c.places-1].votes
		if 100*e.votes >= (100-tiePercent)*last {
			c.top = append(c.top, e)
		}
		if 100*e.votes > (100+tiePercent)*last {
			c.sure++
		}
	}
	if len(c.top) == c.places { // no event outside could take a place
		c.sure = c.places
	}
}

// largestParts returns the true events in r, noEvent included, by falling votes.
func (r *rankedEvent) largestParts() (indexes []int32) {
	for index := range r.parts {
		indexes = append(indexes, index)
	}
	slices.SortFunc(indexes, func(a, b int32) int {
		return cmp.Or(cmp.Compare(r.parts[b].votes, r.parts[a].votes), cmp.Compare(b, a))
	})
	return indexes
}

func (c *comparison) identify(r *rankedEvent) {
	parts := r.largestParts()
	if len(parts) == 0 || parts[0] == noEvent || !r.parts[parts[0]].atLeast(realPercent, &r.share) {
		return
	}
	e := c.events[parts[0]]
	r.shows = e
	r.fused = !r.parts[e.index].atLeast(purePercent, &r.share) ||
		slices.ContainsFunc(c.top, func(other *trueEvent) bool { return other != e && r.holds(other) })
	e.fragments = append(e.fragments, r)
	slices.SortStableFunc(e.fragments, func(a, b *rankedEvent) int { return cmp.Compare(b.parts[e.index].votes, a.parts[e.index].votes) })
}

func (r *rankedEvent) holds(e *trueEvent) bool {
	part := r.parts[e.index]
	return part != nil && part.atLeast(wholePercent, &e.share)
}

// verdict says how a true event was shown.
type verdict string

const (
	once    verdict = "shown once"
	absent  verdict = "absent"
	split   verdict = "split"
	fused   verdict = "fused"
	partial verdict = "mostly unranked"
)

func (c *comparison) verdict(e *trueEvent) verdict {
	switch {
	case slices.ContainsFunc(c.ranked, func(r *rankedEvent) bool { return r.fused && (r.shows == e || r.holds(e)) }):
		return fused
	case len(e.fragments) == 0:
		return absent
	case len(e.fragments) > 1:
		return split
	case !e.fragments[0].holds(e):
		return partial
	}
	return once
}

// wanted returns the true top k, with ties settled in the ranking's favour.
func (c *comparison) wanted() []*trueEvent {
	merit := func(e *trueEvent) int {
		if c.verdict(e) == once {
			return 2
		}
		return min(len(e.fragments), 1)
	}
	top := slices.Clone(c.top)
	slices.SortStableFunc(top[c.sure:], func(a, b *trueEvent) int { return merit(b) - merit(a) })
	return top[:c.places]
}

func (r *Result) add(c *comparison) {
	shownOnce := 0
	for _, e := range c.wanted() {
		v := c.verdict(e)
		if v == once {
			shownOnce++
		}
		if e.phones >= fewestPhones {
			if r.Witnessed++; v == once {
				r.WitnessedOnce++
			}
		}
		if len(e.fragments) > 0 {
			r.Found++
			r.Fragments += len(e.fragments)
		} else {
			r.Relevant += e.reports
			if e.rank <= 3 {
				r.Top3Absent++
			}
		}
		r.noteEvent(c, e, v)
	}
	for _, ranked := range c.ranked {
		r.addRanked(c, ranked)
	}
	if misses := c.places - shownOnce; r.Epochs == 0 || misses > r.worstMisses || misses == r.worstMisses && shownOnce > r.WorstShownOnce {
		r.worstMisses, r.WorstShownOnce = misses, shownOnce
	}
	r.Epochs++
	r.Wanted += c.places
	r.ShownOnce += shownOnce
}

func (r *Result) addRanked(c *comparison, ranked *rankedEvent) {
	r.Rows++
	r.Labelled += ranked.reports
	if chatter := ranked.parts[noEvent]; chatter != nil && chatter.atLeast(purePercent, &ranked.share) {
		r.ChatterRows++
	}
	if c.joinsFarScenes(ranked) {
		r.FarRows++
		r.noteRanked(c, ranked, "joins far scenes")
	}
	switch e := ranked.shows; {
	case e == nil:
		r.Phantoms++
		r.noteRanked(c, ranked, "phantom")
	case e.fragments[0] == ranked:
		r.Right += ranked.parts[e.index].reports
		r.Relevant += e.reports
		if e.rank > len(c.top) {
			r.noteRanked(c, ranked, "too light")
		}
	}
	if ranked.fused {
		r.Fused++
	}
}
