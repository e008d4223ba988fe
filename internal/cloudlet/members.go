package cloudlet

import (
	"slices"
	"sync"

	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// recentCounts remembers the last few windows that were summed, so that the
// album can tell which reports a ranked event has here.
type recentCounts struct {
	mu     sync.Mutex
	counts []count // newest last
}

type count struct {
	epoch  int64
	scheme *tally.Scheme
	window *tally.Window
}

const keptCounts = 3

func (r *recentCounts) add(epoch int64, scheme *tally.Scheme, window *tally.Window) {
	r.mu.Lock()
	defer r.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(r.counts), func(c count) bool { return c.epoch == epoch })
	r.counts = append(others[max(len(others)-keptCounts+1, 0):], count{epoch, scheme, window})
}

// members returns the reports of an event, newest first: those that the epoch
// counted, or failing that, those of the last count that knew the event.
func (r *recentCounts) members(epoch int64, event uint64) (seqs []uint64) {
	r.mu.Lock()
	counts := r.counts
	r.mu.Unlock()

	var best count
	index := -1
	for _, c := range counts {
		i := slices.IndexFunc(c.scheme.Events, func(e catalog.ViewEvent) bool { return e.ID == catalog.ID(event) })
		if i >= 0 && (index < 0 || best.epoch != epoch) {
			best, index = c, i
		}
	}
	if index < 0 {
		return nil
	}
	for vote := range best.window.Newest(tally.Final) {
		if best.scheme.Match(&vote.Features, best.window.Site) == index {
			seqs = append(seqs, vote.Seq)
		}
	}
	return seqs
}
