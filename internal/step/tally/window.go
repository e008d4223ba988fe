package tally

import (
	"iter"
	"sort"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/step/feature"
)

// Moment is one of an epoch's cuts.
type Moment uint8

const (
	// Early is the learning cut, a few seconds before the epoch ends.
	Early Moment = iota
	// Final is the epoch's own cut.
	Final
	// Late is the second learning cut, which only a long lead has. A window at that moment has it as its Cut.
	Late
)

// Window is one cloudlet's votes as one epoch sees them.
type Window struct {
	Site *geo.Point
	Cuts ranking.Cuts
	// Votes are by rising Seq. Those outside the cuts are ignored.
	Votes []Vote
	// Older holds the votes before those, the oldest block first.
	Older []*Block
	// PhotoVersions are by rising Seq, and bear on no count.
	PhotoVersions []PhotoVersion
	// Censuses must hold those that a scheme Needs, for a count under it.
	Censuses Censuses
	// Book, unless it is nil, has a count find the Moves.
	Book *Book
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

// LightVotes is the EarlySize up to which a producer is light. In a fleet with districts such a cloudlet
// sends the hub its votes, so its samples cost no bytes, and neither do changes to the catalog.
const LightVotes = 160

// EarlySize returns how many reports a window has up to its learning cut.
func EarlySize(cuts ranking.Cuts) uint64 { return cuts.LearnCut - min(Start(cuts), cuts.LearnCut) }

// Before returns the Seq of the first resolve or mark-false that was made after a vote was saved, or zero.
func (w *Window) Before(seq uint64) (first uint64) {
	for ruling, cut := range w.Cuts.Closed {
		if seq <= cut && (first == 0 || ruling < first) {
			first = ruling
		}
	}
	return first
}

// After returns the votes that come after seq.
func After(votes []Vote, seq uint64) []Vote {
	return votes[sort.Search(len(votes), func(i int) bool { return votes[i].Seq > seq }):]
}

// Newest yields each vote that counts at the moment, newest first, with its
// value: the window's length less the vote's age, but at least 1, and 1 if nothing fades.
func (w *Window) Newest(at Moment) iter.Seq2[*Vote, uint64] {
	return func(yield func(*Vote, uint64) bool) {
		for vote, value := range w.newest(at, 0, func(head, uint64) bool { return true }) {
			if !yield(w.keep(vote), value) {
				return
			}
		}
	}
}

// keep returns a vote from newest in a form that lasts.
func (w *Window) keep(vote *Vote) *Vote {
	if len(w.Votes) > 0 && vote.Seq >= w.Votes[0].Seq {
		return vote
	}
	kept := *vote
	kept.Phrases = append([]*feature.Phrase(nil), vote.Phrases...)
	return &kept
}

// newest is Newest for the votes after a position that are wanted. Older votes are
// unpacked only then, so wanted must not look at a vote's features. Each may be overwritten by the next.
func (w *Window) newest(at Moment, after uint64, wanted func(head, uint64) bool) iter.Seq2[*Vote, uint64] {
	return func(yield func(*Vote, uint64) bool) {
		after, stop, earlier := max(after, Start(w.Cuts)), Stop(w.Cuts, at), w.Cuts.Earlier
		valueOf := func(vote *Vote) uint64 {
			for len(earlier) > 0 && vote.Seq <= earlier[0] {
				earlier = earlier[1:]
			}
			byPlace := uint64(max(len(earlier), 1))
			return byPlace - min(vote.Aged, byPlace-1)
		}
		votes := After(w.Votes, after)
		for i := len(votes) - len(After(votes, stop)) - 1; i >= 0; i-- {
			if value := valueOf(&votes[i]); wanted(head{Vote: &votes[i]}, value) && !yield(&votes[i], value) {
				return
			}
		}
		for i := len(w.Older) - 1; i >= 0 && w.Older[i].Last > after; i-- {
			for h := range w.Older[i].heads() {
				if h.Seq > stop || h.Seq <= after {
					continue
				}
				if value := valueOf(h.Vote); wanted(h, value) && !yield(w.Older[i].unpack(h, w.Site), value) {
					return
				}
			}
		}
	}
}

// skim calls f with every vote that counts at the moment, as newest calls wanted.
func (w *Window) skim(at Moment, f func(*Vote, uint64)) {
	w.newest(at, 0, func(h head, value uint64) bool { f(h.Vote, value); return false })(nil)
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
	w.skim(at, func(_ *Vote, value uint64) { load.Add(Load{1, value}) })
	return load
}
