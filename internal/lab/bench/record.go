package bench

import (
	"slices"
	"time"

	"crest/internal/lab/recount"
	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
	"crest/internal/ops/netem"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
)

// record is all that a run observed. Checks and figures derive from it alone.
type record struct {
	schedule
	receiptSet

	// epochs holds each replayed epoch in order, the warm-up first.
	epochs []*epochRecord
	warmup int
	settle time.Duration
	// previews are the photos that rankings named, by URL.
	previews map[string]preview
	// traffic holds every epoch in which the cluster ran, for each cloudlet.
	traffic map[string][]epochTraffic
	// peakUp and peakDown are the most bytes of any timed second, over all links.
	peakUp, peakDown int64
	overflow         overflow
	hubs             []hubUsage
	pressure         []pressure
	costs
	// skewed is the number of cloudlets whose wall clock was wrong.
	skewed int
	// failovers are the epochs at whose end the leading hub was made to fail.
	failovers []int64
	// served holds every revision in each hub's ledger, where crest verify cannot be run.
	served []*ranking.Ranking

	// calls are those that were timed, by their contact.
	calls map[string]*timedCall
	asked

	// central is what crest rank gave for each step.
	central          map[revisionKey]*ranking.Ranking
	centralDistricts map[districtKey]*ranking.Ranking
	// recounted is the verdict of the independent count, where districts are ranked.
	recounted recount.Verdict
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
	// districts holds the IDs of those that are ranked.
	districts []string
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
	Number int64
	// Revisions holds the first sight of each revision, in order.
	Revisions []sighting
	// Districts is by revision.
	Districts map[int]districtSighting `json:",omitempty"`
	// PhotosAt holds, for each event, when it first had one photo, two, and so on.
	PhotosAt map[string][]time.Time
	// WatchedUntil is the time of the last poll.
	WatchedUntil time.Time
	Failures     []string
}

type sighting struct {
	*ranking.Ranking
	At time.Time
}

type preview struct {
	Bytes, LongSidePx int
}

type epochTraffic struct {
	epoch    int64
	up, down int64
}

func (r *record) timed() []*epochRecord { return r.epochs[r.warmup:] }

// newRecord returns the empty record of a run on the given timeline.
func newRecord(o Options, in *input) *record {
	rec := &record{
		schedule: schedule{fleet: in.fleet, epoch: o.Epoch, outages: map[string][]rehearsal.Outage{}, districts: in.districts},
		warmup:   o.Warmup,
		settle:   o.Settle,
	}
	for _, outage := range in.outages() {
		rec.outages[outage.Producer] = append(rec.outages[outage.Producer], outage)
	}
	for i := range in.timeline.Epochs {
		number := rec.epochOf(in.timeline.Start) + int64(i)
		rec.epochs = append(rec.epochs, &epochRecord{Number: number, PhotosAt: map[string][]time.Time{}, Districts: map[int]districtSighting{}})
		if timed := i - o.Warmup + 1; o.FailLeader != "" && timed > 0 && timed%max(o.FailEvery, 1) == 0 {
			rec.failovers = append(rec.failovers, number)
		}
	}
	if o.FailLeader == rehearsal.Lose {
		rec.failovers = rec.failovers[:min(len(rec.failovers), 1)]
	}
	return rec
}

// offered gives the IP bytes sent into a cloudlet's link, one way, between two times.
type offered func(cloudlet string, d netem.Direction, from, to time.Time) int64

// readMeters notes the traffic of every epoch between two times.
func (r *record) readMeters(bytes offered, from, to time.Time) {
	r.traffic = make(map[string][]epochTraffic, len(r.fleet.Producers))
	for _, p := range r.fleet.Producers {
		for epoch := r.epochOf(from); epoch <= r.epochOf(to); epoch++ {
			start, end := r.end(epoch-1), r.end(epoch)
			r.traffic[p.ID] = append(r.traffic[p.ID], epochTraffic{
				epoch: epoch, up: bytes(p.ID, netem.Up, start, end), down: bytes(p.ID, netem.Down, start, end),
			})
		}
	}
	for at, end := r.timedSpan(); at.Before(end); at = at.Add(time.Second) {
		var up, down int64
		for _, p := range r.fleet.Producers {
			up += bytes(p.ID, netem.Up, at, at.Add(time.Second))
			down += bytes(p.ID, netem.Down, at, at.Add(time.Second))
		}
		r.peakUp, r.peakDown = max(r.peakUp, up), max(r.peakDown, down)
	}
}

// timedSpan returns when the timed epochs begin and end.
func (r *record) timedSpan() (from, to time.Time) {
	return r.end(r.timed()[0].Number - 1), r.end(r.epochs[len(r.epochs)-1].Number)
}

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
		if !listed[p.ID] && s.healthy(p.ID, s.end(seen.Epoch), seen.At) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// covering returns the first revision that covered every healthy cloudlet.
func (s schedule) covering(e *epochRecord) (sighting, bool) {
	for _, seen := range e.Revisions {
		if len(s.uncovered(seen)) == 0 {
			return seen, true
		}
	}
	return sighting{}, false
}

// newest returns the last revision seen, or nil.
func (e *epochRecord) newest() *ranking.Ranking {
	if len(e.Revisions) == 0 {
		return nil
	}
	return e.Revisions[len(e.Revisions)-1].Ranking
}
