package tally

import (
	"cmp"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/feature"
)

// doubtsDepth is how many of the newest reports Doubts reads in full, so that a long window stays packed.
const doubtsDepth = 1 << 12

// retractions are what one sender has said after the vote in hand that can end a vote.
type retractions struct {
	newest   uint64
	disputes []*feature.Ending
	targets  map[uint64]bool
}

// mayEnd reports whether they may end an earlier vote of that sender. Of two corrections of one report, the older falls.
func (r *retractions) mayEnd(vote *Vote) bool {
	if r.targets[cmp.Or(vote.Corrects, vote.Seq)] || len(r.disputes) > maxDisputes {
		return true
	}
	trouble := vote.Trouble()
	return slices.ContainsFunc(r.disputes, func(over *feature.Ending) bool { return over.Ends(trouble) })
}

// mayRevive reports whether they may bring back an earlier forward, which then counts in place of another sender's copy.
func (r *retractions) mayRevive(vote *Vote) bool {
	return vote.Forward != 0 && len(r.disputes) > 0 && len(r.targets) > 0
}

// Doubts returns the votes that later ones may have ended, under any scheme. It names those that were put in doubt last.
func (w *Window) Doubts() (doubts ranking.Doubts) {
	unread := w.Cuts.Cut - min(w.Cuts.Cut, doubtsDepth)
	if unread > Start(w.Cuts) {
		doubts.Through = unread
	}
	type doubt struct{ seq, by uint64 }
	var named []doubt
	name := func(seq, by uint64) {
		named = append(named, doubt{seq, by})
		slices.SortStableFunc(named, func(a, b doubt) int { return cmp.Compare(b.by, a.by) })
		if len(named) > ranking.MaxDoubts {
			doubts.Through, named = max(doubts.Through, named[ranking.MaxDoubts].by), named[:ranking.MaxDoubts]
		}
	}
	shown := w.Shown(name)
	senders := map[uint64]*retractions{}
	worthReading := func(h head, _ uint64) bool { return h.Seq > unread || senders[h.Reporter] != nil }
	for vote := range w.newest(Final, 0, worthReading) {
		if later := senders[vote.Reporter]; later != nil {
			if later.mayRevive(vote) {
				doubts.Through = max(doubts.Through, later.newest)
			}
			if later.mayEnd(vote) {
				// A version that came after its vote had ended never counted.
				name(shown.For(vote.Seq), max(later.newest, shown.For(vote.Seq)))
			}
		}
		if vote.Stance != feature.Disputing && vote.Corrects == 0 {
			continue
		}
		later := cmp.Or(senders[vote.Reporter], &retractions{newest: vote.Seq, targets: map[uint64]bool{}})
		senders[vote.Reporter] = later
		if vote.Stance == feature.Disputing {
			later.disputes = append(later.disputes, vote.Over)
		}
		if vote.Corrects != 0 {
			later.targets[vote.Corrects] = true
		}
	}
	for _, d := range named {
		doubts.Seqs = append(doubts.Seqs, d.seq)
	}
	return doubts
}
