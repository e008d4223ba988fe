package history

import (
	"slices"
	"time"
)

const (
	// due is how long after its epoch's end a ranking may come.
	due = 5 * time.Second
	// Failover takes its place while a minority of the hubs has a fault.
	Failover = 10 * time.Second
	// Reconnect is added to the one epoch in which a healed cloudlet must be back,
	// since shortened epochs do not shorten timers and handshakes.
	Reconnect = 10 * time.Second
)

// Rejoin returns how long a node may take to play its part again after a fault.
func (r *Record) Rejoin() time.Duration { return r.Settings.Epoch() + Reconnect + r.Slack }

// RevisionWindow returns the time for which a cluster must be free of faults
// before a partial ranking is owed a revision.
func (r *Record) RevisionWindow(published time.Time) (from, to time.Time) {
	return published.Add(due), published.Add(due + r.Rejoin())
}

// checkRecovery checks the state in which the run left the cluster.
func (j *judge) checkRecovery() {
	if len(j.ledger) == 0 {
		j.fail(Recovers, "no ranking was read")
		return
	}
	newest := j.newestRevisions()
	latest := slices.MaxFunc(j.ledger, func(a, b entry) int { return a.compare(b.Edition) })
	for epoch := j.ledger[0].Epoch; epoch < latest.Epoch; epoch++ {
		if j.Lost(epoch) {
			continue
		}
		j.verdict.Epochs++
		if _, ok := newest[epoch]; !ok {
			j.fail(Recovers, "epoch %d was never published", epoch)
			break
		}
	}
	if !slices.ContainsFunc(j.ledger, func(e entry) bool { return e.Complete && e.EndsAt.After(j.Calm) }) {
		j.fail(Recovers, "no ranking is complete %v after the faults stopped; the latest is %v, which lacks %v",
			j.Ended.Sub(j.Calm).Round(time.Second), latest.Edition, latest.Missing)
	}
	for _, f := range j.Faults {
		if f.Unhealed {
			j.fail(Recovers, "%v had not recovered by %s from the %s at %s", f.Nodes, clock(f.To), f.Kind, clock(f.From))
		}
		if f.Failure != "" {
			j.fail(Recovers, "the %s at %v, from %s, failed: %s", f.Kind, f.Nodes, clock(f.From), f.Failure)
		}
	}
	for _, hub := range j.Hubs {
		j.checkHolding(hub)
	}
}

// checkHolding checks that a hub ended with all that was read while the faults lasted.
func (j *judge) checkHolding(hub string) {
	var want Holding
	for _, e := range j.ledger {
		if e.seen.Before(j.Calm) {
			want = Holding{e.step.Index, want.Changes + len(e.Changes)}
		}
	}
	i := slices.IndexFunc(j.Holdings, func(r Reading[Holding]) bool { return r.Hub == hub })
	if i < 0 {
		j.fail(Recovers, "%s did not answer at the end", hub)
	} else if got := j.Holdings[i].Value; got.Steps < want.Steps || got.Changes < want.Changes {
		j.fail(Fixed, "%s ended with %+v, and clients had read %+v", hub, got, want)
	}
}

func (j *judge) newestRevisions() map[int64]entry {
	newest := map[int64]entry{}
	for _, e := range j.ledger {
		newest[e.Epoch] = e
	}
	return newest
}

// checkTimeliness holds each epoch to what the faults around it allow.
func (j *judge) checkTimeliness() {
	newest := j.newestRevisions()
	for _, first := range j.ledger {
		if first.Revision == 1 && first.EndsAt.After(j.Began) {
			j.checkDelay(first)
			j.checkCounted(first, newest[first.Epoch])
			j.checkRevised(first, newest[first.Epoch])
		}
	}
	slices.Sort(j.verdict.Delays)
	for _, r := range j.Refusals {
		from := r.Value.Sent.Add(-j.Rejoin())
		upgrades := func(f Fault) bool { return f.Kind == Upgrade && f.From.Before(r.At) && f.To.After(from) }
		hasRanked := len(j.ledger) > 0 && j.ledger[0].seen.Before(from)
		// In virtual time, a query ends at the very moment at which its hub is killed.
		if hasRanked && j.faulty(j.Hubs, from, r.At.Add(time.Nanosecond)) == 0 && !slices.ContainsFunc(j.Faults, upgrades) {
			j.fail(OnDemand, "%s gave no answer to %+v from %s to %s, though no hub had a fault: %s", r.Hub, r.Value.Asked, clock(r.Value.Sent), clock(r.At), r.Value.Cause)
		}
	}
}

// Refusal is a query that failed, or took too long.
type Refusal struct {
	Asked Query
	Sent  time.Time
	Cause string
}

func (j *judge) checkDelay(first entry) {
	limit := due
	switch from, to := first.EndsAt.Add(-j.Rejoin()), first.EndsAt.Add(Failover); {
	case j.lackedMajority(from, to):
		return
	case j.faulty(j.Hubs, from, to) > 0:
		limit = Failover
	}
	delay := first.seen.Sub(first.EndsAt)
	if !j.Watched.IsZero() && first.seen.After(j.Watched) {
		// No client was asking, so it is only known not to have been out by then.
		delay = max(j.Watched.Sub(first.EndsAt), first.PublishedAt.Sub(first.EndsAt))
	}
	j.verdict.Delays = append(j.verdict.Delays, delay)
	if first.EndsAt.Add(limit + j.Slack).Before(j.Ended) {
		j.verdict.Timed++
	}
	if delay > limit+j.Slack {
		j.fail(OnTime, "epoch %d, which ended at %s, was first read %v later", first.Epoch, clock(first.EndsAt), delay.Round(time.Millisecond))
	}
}

func (j *judge) checkCounted(first, last entry) {
	from, to := first.EndsAt.Add(-j.Rejoin()), first.seen.Add(due+j.Slack)
	if from.Before(j.Began) || to.After(j.Ended) || j.leadWasShaken(from, to) {
		return
	}
	j.verdict.Present += len(j.Cloudlets) - j.faulty(j.Cloudlets, from, to)
	for _, m := range last.Missing {
		counted := slices.ContainsFunc(j.ledger, func(e entry) bool { return e.Epoch == last.Epoch && e.Counts(m.ID) })
		givenUpSince := counted && j.givenUp(m.ID, last)
		if !givenUpSince && j.faulty([]string{m.ID}, from, to) == 0 {
			j.fail(Rejoins, "%v, which ended at %s, lacks %s (%s), which had had no fault for %v", last.Edition, clock(last.EndsAt), m.ID, m.Reason, j.Rejoin())
		}
	}
}

// checkRevised expects a revision only while the leader and all cloudlets are well, since
// it needs every cloudlet that was counted before. A cloudlet whose loss has been
// accepted since can no longer answer for the epoch.
func (j *judge) checkRevised(first, last entry) {
	from, to := j.RevisionWindow(first.seen)
	givenUp := slices.ContainsFunc(j.Accepts, func(a Accept) bool {
		return a.At.After(first.EndsAt) && a.At.Before(to) && last.Reason(a.Cloudlet) != DataLost
	})
	if !first.Revisable() && !last.Revisable() || givenUp || j.faulty(j.Cloudlets, from, to) > 0 || j.leadWasShaken(first.seen, to) {
		return
	}
	// The run waits for a revision that is owed, unless the slack outlasts it.
	if from.Add(j.Slack).Before(j.Ended) || j.Slack == 0 {
		j.verdict.Stragglers++
	}
	if last.Revisable() && to.Before(j.Ended) {
		j.fail(Revised, "%v, first read at %s, still lacks %v, with no fault from %s to %s", last.Edition, clock(first.seen), last.Missing, clock(from), clock(to))
	}
}
