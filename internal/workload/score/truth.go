package score

import (
	"errors"
	"hash/maphash"
	"io"
	"maps"
	"math"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/workload"
)

const (
	// noEvent is the true event of chatter and spam.
	noEvent = 0
	// ambiguous stands for a producer and id that several reports bear.
	ambiguous = -1
)

// truth is what scoring needs of a workload. Reports are numbered in file
// order, and true events in order of their first report.
type truth struct {
	Options
	reports []trueReport
	names   []string // of the true events
	byEpoch map[int64][]int32
	// byID finds a report by a hash of its producer and id. Two of 20 million
	// keys share a 64-bit hash in about one run of 100,000.
	byID map[uint64]int32
	seed maphash.Seed
	// pins holds each true event's first pins, or its scene by the facts, until sites is made of them.
	pins  map[int32][]geo.Point
	sites map[int32]site
	// links holds each report's links by the facts.
	links map[int32][]string
}

type trueReport struct {
	epoch int64
	// outvoted is the epoch of the same sender's next report of the same event.
	outvoted int64
	// sender is a hash of the cloudlet and reporter, or 0 for a report that is its own reporter.
	sender uint64
	event  int32
}

func (t *truth) hash(producer, name string) uint64 {
	return maphash.Comparable(t.seed, [2]string{producer, name})
}

// vote returns what a report adds to its true event's score in an epoch.
func (t *truth) vote(report int32, epoch int64) int64 {
	if r := &t.reports[report]; r.outvoted > epoch {
		return t.value(epoch - r.epoch)
	}
	return 0
}

func readTruth(reports io.Reader, o Options) (*truth, error) {
	t := &truth{Options: o, names: []string{noEvent: "no event"}, byEpoch: map[int64][]int32{}, byID: map[uint64]int32{}, seed: maphash.MakeSeed()}
	t.pins, t.links = map[int32][]geo.Point{}, map[int32][]string{}
	events := map[string]int32{"": noEvent}
	err := workload.ReadTruth(reports, func(l workload.Line, name string) error {
		event, known := events[name]
		if !known {
			event = int32(len(t.names))
			events[name], t.names = event, append(t.names, name)
		}
		t.add(&l, event)
		t.notePin(event, l.Location)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(t.names) == 1 {
		return nil, errors.New(`no report has a "truth": scoring needs the real event of each`)
	}
	t.markOutvoted()
	return t, nil
}

func (t *truth) add(l *workload.Line, event int32) {
	r := trueReport{epoch: t.epochOf(l.Received), outvoted: math.MaxInt64, event: event}
	if l.Reporter != "" {
		r.sender = t.hash(l.Producer, l.Reporter)
	}
	index, key := int32(len(t.reports)), t.hash(l.Producer, l.ID)
	t.reports = append(t.reports, r)
	switch earlier, taken := t.byID[key]; {
	case !taken:
		t.byID[key] = index
	case earlier != ambiguous && l.ID != "" && r.sender != 0 && t.reports[earlier].sender == r.sender:
		return // a retry, which a cloudlet saves once
	default:
		t.byID[key] = ambiguous
	}
	t.byEpoch[r.epoch] = append(t.byEpoch[r.epoch], index)
}

func (t *truth) markOutvoted() {
	type voter struct {
		sender uint64
		event  int32
	}
	latest := make(map[voter]int32, len(t.reports))
	for _, epoch := range slices.Sorted(maps.Keys(t.byEpoch)) {
		for _, index := range t.byEpoch[epoch] {
			r := &t.reports[index]
			if r.sender == 0 {
				continue
			}
			if earlier, found := latest[voter{r.sender, r.event}]; found {
				t.reports[earlier].outvoted = epoch
			}
			latest[voter{r.sender, r.event}] = index
		}
	}
}

// window returns the reports that count in an epoch, oldest first.
func (t *truth) window(epoch int64) (reports []int32) {
	for _, e := range slices.Sorted(maps.Keys(t.byEpoch)) {
		if t.value(epoch-e) > 0 {
			reports = append(reports, t.byEpoch[e]...)
		}
	}
	return reports
}
