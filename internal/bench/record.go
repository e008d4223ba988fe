package bench

import (
	"slices"
	"time"

	"crest/internal/cluster/rehearsal"
	"crest/internal/fleet"
	"crest/internal/ranking"
	"crest/internal/workload"
)

// record is all that a run observed. Checks and figures derive from it alone.
type record struct {
	schedule
	receiptBook

	// epochs holds each replayed epoch in order, the warm-up first.
	epochs []*epochRecord
	warmup int
	settle time.Duration
	// previews are the photos that rankings named, by URL.
	previews map[string]preview
	// traffic holds every epoch in which the cluster ran, for each cloudlet.
	traffic map[string][]epochTraffic

	// central is what crest rank gave for each step.
	central map[revisionKey]*ranking.Ranking
	// available is how many different photos an event's counted reports carried
	// to healthy cloudlets.
	available map[eventKey]int
	// failures are violations that were plain as soon as they happened.
	failures []string
}

// schedule is what the harness planned, and so knows without asking.
type schedule struct {
	fleet   *fleet.Fleet
	epoch   time.Duration
	outages map[string][]rehearsal.Outage // by cloudlet
}

type revisionKey struct {
	epoch    int64
	revision int
}

type eventKey struct {
	epoch int64
	event string
}

// epochRecord is what a client polling one epoch saw.
type epochRecord struct {
	number int64
	// revisions holds the first sight of each revision, in order.
	revisions []sighting
	// photosAt holds, for each event, when it first had one photo, two, and so on.
	photosAt map[string][]time.Time
	// watchedUntil is the time of the last poll.
	watchedUntil time.Time
	failures     []string
}

type sighting struct {
	*ranking.Ranking
	at time.Time
}

type preview struct {
	bytes, longSidePx int
}

type epochTraffic struct {
	epoch    int64
	up, down int64
}

func (r *record) timed() []*epochRecord { return r.epochs[r.warmup:] }

func (s schedule) end(epoch int64) time.Time {
	return time.UnixMilli((epoch + 1) * s.epoch.Milliseconds())
}

func (s schedule) epochOf(t time.Time) int64 {
	return t.UnixMilli() / s.epoch.Milliseconds()
}

// epsilon is how far from an epoch's end a cut may fall.
func (s schedule) epsilon() time.Duration {
	return min(time.Second, s.epoch/10)
}

// healthy reports whether no fault touches the cloudlet between from and to. A
// healed cloudlet has one epoch to return.
func (s schedule) healthy(cloudlet string, from, to time.Time) bool {
	return !slices.ContainsFunc(s.outages[cloudlet], func(o rehearsal.Outage) bool { return s.touches(o, from, to) })
}

// takingReports is like healthy, but a fault of the link does not count.
func (s schedule) takingReports(cloudlet string, from, to time.Time) bool {
	return !slices.ContainsFunc(s.outages[cloudlet], func(o rehearsal.Outage) bool {
		return (o.Fault == workload.Kill || o.Fault == workload.Pause) && s.touches(o, from, to)
	})
}

func (s schedule) touches(o rehearsal.Outage, from, to time.Time) bool {
	return !o.From.After(to) && o.To.Add(s.epoch).After(from)
}

// uncovered lists the cloudlets that a ranking lacked, although they had been
// healthy from the epoch's end until it was seen.
func (s schedule) uncovered(seen sighting) (ids []string) {
	listed := make(map[string]bool, len(seen.Producers))
	for _, p := range seen.Producers {
		listed[p.ID] = true
	}
	for _, p := range s.fleet.Producers {
		if !listed[p.ID] && s.healthy(p.ID, s.end(seen.Epoch), seen.at) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// covering returns the first revision that covered every healthy cloudlet.
func (s schedule) covering(e *epochRecord) (sighting, bool) {
	for _, seen := range e.revisions {
		if len(s.uncovered(seen)) == 0 {
			return seen, true
		}
	}
	return sighting{}, false
}

// newest returns the last revision seen, or nil.
func (e *epochRecord) newest() *ranking.Ranking {
	if len(e.revisions) == 0 {
		return nil
	}
	return e.revisions[len(e.revisions)-1].Ranking
}
