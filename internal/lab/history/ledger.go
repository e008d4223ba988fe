package history

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"
)

// entry is a published ranking with its step.
type entry struct {
	*Ranking
	step Step
	// seen is when a client first read it.
	seen time.Time
	// before is the epoch's previous revision, if it has one.
	before *Ranking
	// regular is true of the first ranking of a new highest epoch, and past of one
	// that follows a higher epoch's, even if a restore took that back.
	regular, past bool
	// provisional is true of one by a node that worked by itself. That follows all of its rulings, whatever epoch they name.
	provisional bool
}

// agreed returns the earliest reading of each key, and checks that every other is the same.
func agreed[K comparable, T any](j *judge, what string, readings []Reading[T], key func(T) K) map[K]Reading[T] {
	first := map[K]Reading[T]{}
	for _, r := range slices.SortedStableFunc(slices.Values(readings), func(a, b Reading[T]) int { return a.At.Compare(b.At) }) {
		k := key(r.Value)
		if before, ok := first[k]; !ok {
			first[k] = r
		} else if !reflect.DeepEqual(before.Value, r.Value) {
			j.fail(Fixed, "%s %v, read from %s at %s, differs from what %s gave at %s", what, k, r.Hub, clock(r.At), before.Hub, clock(before.At))
		}
	}
	return first
}

// rebuildLedger joins every hub's answers into one history.
func (j *judge) rebuildLedger() {
	rankings := agreed(j, "the ranking of", j.Rankings, func(r Ranking) Edition { return r.Edition })
	steps := agreed(j, "step", j.Steps, func(s Step) int { return s.Index })
	previous, highest := map[int64]*Ranking{}, int64(0)
	lost := j.lostRankings()
	for i, index := range slices.Sorted(maps.Keys(steps)) {
		step := steps[index].Value
		if !step.Ranks() && index == i+1 {
			continue
		}
		r, ok := rankings[step.Edition]
		if !ok || index != i+1 {
			j.fail(Fixed, "step %d, of %v, has no ranking of its own or follows a gap", index, step.Edition)
			continue
		}
		delete(rankings, step.Edition)
		for _, shown := range lost {
			if shown.Value.PublishedAt.Before(r.Value.PublishedAt) {
				highest = max(highest, shown.Value.Epoch)
			}
		}
		e := entry{Ranking: &r.Value, step: step, seen: r.At, before: previous[step.Epoch], regular: step.Epoch > highest, past: step.Epoch < highest}
		j.checkEdition(e)
		j.ledger, previous[e.Epoch], highest = append(j.ledger, e), e.Ranking, max(highest, e.Epoch)
	}
	for _, edition := range slices.SortedFunc(maps.Keys(rankings), Edition.compare) {
		j.fail(Fixed, "%s gave %v, which is in no step", rankings[edition].Hub, edition)
	}
	j.checkAnnouncements()
	j.checkLatest()
}

// OnlyLoses ends the violation by a revision whose one change is a shorter copy of a log.
const OnlyLoses = "adds nothing to the revision before, and lacks reports that a rolled-back cloudlet lost"

// checkEdition checks an entry's place among the others.
func (j *judge) checkEdition(e entry) {
	j.verdict.Rankings++
	next := 1
	if before := e.before; before != nil {
		j.verdict.Revisions++
		next = before.Revision + 1
		dropped := slices.ContainsFunc(before.Producers, func(p Producer) bool { return !e.Counts(p.ID) })
		added := slices.ContainsFunc(e.Producers, func(p Producer) bool { return j.adds(e, p) })
		brings := func(p Producer) bool { return j.bringsUncounted(e, p) }
		lost := slices.ContainsFunc(before.Producers, func(p Producer) bool { return !e.Counts(p.ID) && !j.givenUp(p.ID, e) })
		cutBack := slices.ContainsFunc(before.Producers, func(was Producer) bool {
			return j.acceptedSinceEnd(was.ID, e) && slices.ContainsFunc(e.Producers, func(p Producer) bool { return p.ID == was.ID && p.Cut < was.Cut })
		})
		// Reports that no ranking has counted need not wait for a cloudlet that an operator has given up.
		if !added && !dropped && cutBack {
			j.fail(Fixed, "%v %s", e.Edition, OnlyLoses)
		} else if !added || lost || dropped && (!e.past || !slices.ContainsFunc(e.step.Producers, brings)) {
			j.fail(Fixed, "%v does not count all the cloudlets of the revision before, and more", e.Edition)
		}
	} else if !e.regular {
		j.verdict.Late++
	}
	if e.Revision != next && (e.Revision < next || !j.restoredBetween(e.EndsAt.Add(-j.Settings.Epoch()), e.PublishedAt)) {
		j.fail(Fixed, "%v is published where revision %d is next", e.Edition, next)
	}
	if e.EndsAt.UnixMilli() != (e.Epoch+1)*j.Settings.EpochMs || e.seen.Before(e.EndsAt.Add(-j.epsilon())) {
		j.fail(Moment, "%v ends at %s, and was read at %s", e.Edition, clock(e.EndsAt), clock(e.seen))
	}
	if !slices.EqualFunc(e.Producers, e.step.Producers, func(a, b Producer) bool { return a.ID == b.ID && a.Cut == b.Cut }) {
		j.fail(Fixed, "%v and its step name different producers or cuts", e.Edition)
	}
}

// adds reports whether a revision's producer may bring reports that the revision before lacks. It must be new
// to the epoch, or have another log: one with a higher cut, or one whose loss was accepted between the two.
func (j *judge) adds(e entry, p Producer) bool {
	i := slices.IndexFunc(e.before.Producers, func(was Producer) bool { return was.ID == p.ID })
	if i < 0 {
		return true
	}
	acceptedBetween := j.lastAccepted(p.ID, e.seen).After(e.before.PublishedAt)
	return (p.Cut > e.before.Producers[i].Cut || acceptedBetween) && j.mayBeAnother(p.ID, p.Cut, entry{Ranking: e.before}, e)
}

// acceptedSinceEnd reports whether a cloudlet's loss was accepted between the end of a ranking's epoch and
// its reading. An earlier acceptance says nothing of the log that the epoch counted.
func (j *judge) acceptedSinceEnd(id string, e entry) bool {
	return j.lastAccepted(id, e.seen).After(e.EndsAt.Add(-j.epsilon()))
}

// givenUp reports whether a cloudlet may have been retired when a ranking was published, or has lost the epoch's log.
func (j *judge) givenUp(id string, e entry) bool {
	_, retired := j.banned(Retired, id, e.PublishedAt.Add(-j.Rejoin()), e.PublishedAt)
	return retired || j.acceptedSinceEnd(id, e)
}

// checkAnnouncements checks that /v1/changes is the rankings' changes, in order, and
// without a gap but at a restore.
func (j *judge) checkAnnouncements() {
	listed := agreed(j, "announcement", j.Changes, func(c Change) uint64 { return c.Seq })
	var next uint64
	var last time.Time
	for _, e := range j.ledger {
		for _, change := range e.Changes {
			if next++; change.Seq > next && j.restoredBetween(last, e.PublishedAt) {
				next = change.Seq
			}
			if j.announced, last = append(j.announced, change), e.PublishedAt; !reflect.DeepEqual(change, listed[next].Value) {
				j.fail(IDs, "%v announces %+v, which is not number %d of /v1/changes", e.Edition, change, next)
			}
		}
	}
	j.verdict.Announcements = len(j.announced)
}

// checkLatest checks that no hub goes back, and that none answers with what it
// cannot know while it is cut off from the others.
func (j *judge) checkLatest() {
	j.checkOrder(j.Latest)
	for _, r := range slices.Concat(j.Rankings, j.Streamed) {
		for _, f := range j.Faults {
			if strings.HasSuffix(f.Kind, Isolate) && slices.Contains(f.Nodes, r.Hub) && r.Value.EndsAt.After(f.From) && r.At.Before(f.To) {
				j.fail(Fixed, "%s gave %v while it was cut off from the other hubs", r.Hub, r.Value.Edition)
			}
		}
	}
}

func (j *judge) checkOrder(latest []Reading[Edition]) {
	type answer struct {
		place string
		at    int64
	}
	servers, last := map[answer]string{}, map[string]Reading[Edition]{}
	for _, s := range j.Servers {
		servers[answer{s.Hub, s.At.UnixNano()}] = s.Value
	}
	for _, r := range latest {
		hub := cmp.Or(servers[answer{r.Hub, r.At.UnixNano()}], r.Hub)
		if before := last[hub]; r.Value.compare(before.Value) < 0 && !j.restoredBetween(before.At, r.At) {
			j.fail(Fixed, "%s went back from %v to %v at %s", hub, before.Value, r.Value, clock(r.At))
		}
		last[hub] = r
	}
}

// checkCoverage checks that each ranking accounts for the whole fleet.
func (j *judge) checkCoverage() {
	for _, e := range j.ledger {
		fleet := j.fleetOf(e)
		var listed []string
		for _, p := range e.Producers {
			listed = append(listed, p.ID)
		}
		var moving uint64
		for _, run := range e.step.Moving {
			moving += run.Count
			isCopy := func(l Line) bool { return run.has(l.Origin.ID) && !strings.HasPrefix(l.Origin.ID, l.Cloudlet+":") }
			if !j.Attached && !slices.ContainsFunc(j.Lines, isCopy) {
				j.fail(Partial, "%v has the reports from %s in transit, which nobody carried", e.Edition, run.First)
			}
		}
		if e.InTransit != moving {
			j.fail(Partial, "%v has %d reports in transit, and its rules %d", e.Edition, e.InTransit, moving)
		}
		if e.Complete != (len(listed) == len(fleet) && moving == 0) {
			j.fail(Partial, "%v counts %d of %d cloudlets, and says complete: %t", e.Edition, len(listed), len(fleet), e.Complete)
		}
		for _, m := range e.Missing {
			listed = append(listed, m.ID)
			j.checkReason(e, m)
		}
		if slices.Sort(listed); !slices.Equal(listed, fleet) {
			j.fail(Partial, "%v lists %v as producers or missing, and the fleet is %v", e.Edition, listed, fleet)
		}
		if !e.Complete {
			j.verdict.Partial++
		}
	}
}

func (j *judge) checkReason(e entry, m Missing) {
	if !slices.Contains([]string{"unreachable", "late", "budget", "clock", DataLost}, m.Reason) {
		j.fail(Partial, "%v gives the reason %q for %s", e.Edition, m.Reason, m.ID)
	}
	forked := slices.ContainsFunc(j.Forks, func(f Fork) bool { return f.Cloudlet == m.ID && f.At.Before(e.PublishedAt) })
	if m.Reason == DataLost && !forked {
		j.fail(Saved, "%v says that %s lost reports, and nobody had touched its folder", e.Edition, m.ID)
	}
}

func (j *judge) checkFormats() {
	for _, r := range j.Formats {
		f := r.Value
		i := slices.IndexFunc(j.ledger, func(e entry) bool { return e.Edition == f.Edition })
		if i < 0 {
			j.fail(Fixed, "%s gave the %s of %v, which is in no step", r.Hub, f.Name, f.Edition)
			continue
		}
		e := j.ledger[i]
		absent := slices.DeleteFunc(j.fleetOf(e), e.Counts)
		if f.Complete != (len(absent) == 0 && e.InTransit == 0) || !slices.Equal(slices.Sorted(slices.Values(f.Missing)), absent) {
			j.fail(Partial, "the %s of %v says complete: %t and names %v as missing, and it lacks %v", f.Name, f.Edition, f.Complete, f.Missing, absent)
		}
		if !slices.EqualFunc(f.Events, e.Events, func(listed string, e Event) bool { return listed == fmt.Sprint(e.ID, " ", e.Score) }) {
			j.fail(Fixed, "the %s of %v has other events than its JSON", f.Name, f.Edition)
		}
	}
}
