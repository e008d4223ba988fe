package tally

import (
	"cmp"
	"math"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/step/feature"
)

// A sample must show which of its votes still count, or events that are over would
// weigh in learning as much as live ones. So it brings their senders' later word.

// laterWords returns the votes, newest first, that may have ended some of a sample, which is newest first
// too: the newest correction of each, and its sender's newest few disputes. It leaves out those in the sample.
// Senders are told by Device, which is all that a hub knows of them.
func (w *Window) laterWords(at Moment, sample []Drawn) (words []Drawn) {
	if len(sample) == 0 {
		return nil
	}
	oldest, drawn, uncorrected := map[uint32]uint64{}, map[uint64]bool{}, map[said]bool{}
	for _, d := range sample {
		oldest[d.Device()], drawn[d.Seq], uncorrected[d.family()] = d.Seq, true, true
	}
	later := func(h head, _ uint64) bool {
		first, sampled := oldest[h.Device()]
		return sampled && h.Seq > first
	}
	disputes := map[uint32]int{}
	for vote, value := range w.newest(at, sample[len(sample)-1].Seq, later) {
		wanted := uncorrected[vote.family()]
		delete(uncorrected, vote.family())
		if vote.Stance == feature.Disputing {
			disputes[vote.Device()]++
			wanted = wanted || disputes[vote.Device()] <= maxRepeats
		}
		if wanted && !drawn[vote.Seq] {
			words = append(words, Drawn{Vote: w.keep(vote), Value: value})
		}
	}
	return words
}

// said is a vote, by its sender's Device and its Seq.
type said struct {
	device uint32
	seq    uint64
}

// family returns the first vote of v's family.
func (v *Vote) family() said { return said{v.Device(), cmp.Or(v.Corrects, v.Seq)} }

// Corrected returns the seqs of the votes in a sample that their senders have corrected or withdrawn.
func Corrected(sample []Drawn) map[uint64]bool {
	targets, corrected := map[said]bool{}, map[uint64]bool{}
	for _, d := range slices.Backward(sample) {
		if targets[d.family()] {
			corrected[d.Seq] = true
		}
		if d.Corrects != 0 {
			targets[d.family()] = true
		}
	}
	return corrected
}

// Ended returns the seqs of the votes in a sample that their senders' disputes keep from counting for their events.
func (s *Scheme) Ended(sample []Drawn, site *geo.Point) map[uint64]bool {
	disputers := map[uint32]bool{}
	for _, d := range sample {
		if d.Stance == feature.Disputing {
			disputers[d.Device()] = true
		}
	}
	if len(disputers) == 0 {
		return nil
	}
	theirs, ended := Window{Site: site, Cuts: ranking.Cuts{Cut: math.MaxUint64 - 1}}, map[uint64]bool{}
	for _, d := range sample {
		if !disputers[d.Device()] {
			continue
		}
		vote := *d.Vote
		vote.Reporter = uint64(d.Device())
		theirs.Votes = append(theirs.Votes, vote)
		ended[d.Seq] = d.Stance == feature.Happening && s.Match(&d.Features, site) >= 0
	}
	for member := range theirs.EachMember(s) {
		delete(ended, member.Seq)
	}
	return ended
}

func bySeq(a, b Drawn) int { return cmp.Compare(a.Seq, b.Seq) }
