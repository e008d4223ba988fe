package generate

import (
	"cmp"
	"fmt"
	"iter"
	"runtime"
	"slices"

	"crest/internal/model/fleet"
	"crest/internal/workload"
)

// Report is a line of reports.jsonl.
type Report struct {
	workload.Line
	// Truth names the real event, and is empty for chatter, spam, and talk that reports nothing.
	Truth string `json:"truth"`
	// Facts are nil but for the reports of real events in the region case.
	Facts *workload.Facts `json:"-"`
}

// Workload is a planned workload. Its reports are made as they are asked for.
type Workload struct {
	Fleet  *fleet.Fleet
	Faults []workload.Fault
	land   *land
}

// New plans a workload.
func New(o Options) (*Workload, error) {
	o = o.withDefaults()
	if err := o.check(); err != nil {
		return nil, err
	}
	world, err := loadWorld(o.World)
	if err == nil && o.Phase != "" {
		err = world.addSpeech("region")
	}
	if err != nil {
		return nil, err
	}
	if most := len(world.townNames()); o.Districts > most && o.Phase == "" {
		return nil, fmt.Errorf("%d districts: the world %s has names for %d", o.Districts, o.World, most)
	}
	r, d := buildLand(o, world), newDice(keyFleet, o.Seed)
	w := &Workload{Fleet: r.fleet(d), Faults: r.faults(d), land: r}
	w.Faults = append(append(w.Faults, r.lines(w.Fleet)...), r.darkness()...)
	slices.SortStableFunc(w.Faults, func(a, b workload.Fault) int { return cmp.Compare(a.AtS, b.AtS) })
	return w, nil
}

// Reports returns the reports in order of arrival, the same ones each time.
func (w *Workload) Reports() iter.Seq[Report] {
	return func(yield func(Report) bool) {
		for i := range w.land.sliceCount() {
			for _, r := range w.land.slice(i) {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// inOrder yields work(0) to work(n-1), computing a few ahead on other cores.
func inOrder[T any](n int, work func(int) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		var pending []chan T
		for next := 0; next < n || len(pending) > 0; pending = pending[1:] {
			for ; next < n && len(pending) < runtime.GOMAXPROCS(0); next++ {
				result := make(chan T, 1)
				go func(i int) { result <- work(i) }(next)
				pending = append(pending, result)
			}
			if !yield(<-pending[0]) {
				return
			}
		}
	}
}
