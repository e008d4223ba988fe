package tally

import (
	"iter"
	"sort"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
)

// Moment is one of an epoch's two cuts.
type Moment uint8

const (
	// Early is the learning cut, a few seconds before the epoch ends.
	Early Moment = iota
	// Final is the epoch's own cut.
	Final
)

// Window is one cloudlet's votes as one epoch sees them.
type Window struct {
	Site *geo.Point
	Cuts ranking.Cuts
	// Votes are by rising Seq. Those outside the cuts are ignored.
	Votes []Vote
}

// Start returns the last position in the log that has faded out of the window.
func Start(cuts ranking.Cuts) uint64 {
	if len(cuts.Earlier) == 0 {
		return 0
	}
	return cuts.Earlier[len(cuts.Earlier)-1]
}

// Stop returns the last position in the log that counts at the moment.
func Stop(cuts ranking.Cuts, at Moment) uint64 {
	if at == Early {
		return cuts.LearnCut
	}
	return cuts.Cut
}

// After returns the votes that come after seq.
func After(votes []Vote, seq uint64) []Vote {
	return votes[sort.Search(len(votes), func(i int) bool { return votes[i].Seq > seq }):]
}

// Newest yields each vote that counts at the moment, newest first, with its
// value: the window's length less the vote's age, or 1 if nothing fades.
func (w *Window) Newest(at Moment) iter.Seq2[*Vote, uint64] {
	return func(yield func(*Vote, uint64) bool) {
		votes := After(w.Votes, Start(w.Cuts))
		votes = votes[:len(votes)-len(After(votes, Stop(w.Cuts, at)))]
		earlier := w.Cuts.Earlier
		for i := len(votes) - 1; i >= 0; i-- {
			for len(earlier) > 0 && votes[i].Seq <= earlier[0] {
				earlier = earlier[1:]
			}
			if !yield(&votes[i], uint64(max(len(earlier), 1))) {
				return
			}
		}
	}
}

// Load is the number of some reports, and the sum of their values.
type Load struct {
	Reports, Mass uint64
}

// Add adds another load to l.
func (l *Load) Add(other Load) {
	l.Reports += other.Reports
	l.Mass += other.Mass
}

// Load weighs every vote that counts at the moment.
func (w *Window) Load(at Moment) (load Load) {
	for _, value := range w.Newest(at) {
		load.Add(Load{1, value})
	}
	return load
}
