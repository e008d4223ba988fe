package tally

import (
	"cmp"
	"iter"
)

// replacements returns the seqs of the votes that were corrected, and the reporters who have forwarded something.
// Of an original, its corrections and the corrections of those, only the newest stands.
func (w *Window) replacements() (corrected, forwarders map[uint64]bool) {
	replaced := map[member]bool{}
	corrected, forwarders = map[uint64]bool{}, map[uint64]bool{}
	w.skim(Final, func(vote *Vote, _ uint64) {
		first := member{vote.Reporter, cmp.Or(vote.Corrects, vote.Seq)}
		if replaced[first] {
			corrected[vote.Seq] = true
		}
		if vote.Corrects != 0 {
			replaced[first] = true
		}
		if vote.Forward != 0 {
			forwarders[vote.Reporter] = true
		}
	})
	return corrected, forwarders
}

// forward is the same for the forwards that count as one: those of one text, about one event.
type forward struct {
	text  uint64
	event int32
	// lot tells apart the districts of a text that matches no event and names no place.
	lot uint32
}

func forwardOf(vote *Vote, event int32) forward {
	f := forward{text: vote.Forward, event: event}
	if event < 0 && len(vote.Phrases) == 0 {
		f.lot = vote.lot()
	}
	return f
}

// mergeForwards returns, by seq, the worth of each forward that counts. It takes ballots on which each sender's own say
// is settled. Of the copies that stand, the oldest counts, with the value of the newest. So no message lowers what
// other senders add, or brings back what they have ended.
func mergeForwards(reporters iter.Seq[[]ballot]) map[uint64]uint32 {
	type copies struct {
		oldest uint64
		worth  uint32
		// stands is false while there are only copies that were ended or closed. One of those is still in the totals.
		stands, named bool
	}
	merged, ranked := map[forward]copies{}, map[uint64]bool{}
	for ballots := range reporters {
		for i := range ballots {
			b := &ballots[i]
			// No filter changes what a ruling closed.
			if b.forward.text == 0 || b.corrected || b.outside && !b.closed {
				continue
			}
			stands := b.event < 0 || b.role == scoring || b.role == backing
			switch kept, seen := merged[b.forward]; {
			case !seen || stands && !kept.stands:
				merged[b.forward] = copies{b.seq, b.value, stands, b.named}
			case stands == kept.stands:
				merged[b.forward] = copies{min(kept.oldest, b.seq), max(kept.worth, b.value), stands, b.named || kept.named}
			}
			if stands && b.event >= 0 {
				ranked[b.forward.text] = true
			}
		}
	}
	worths := make(map[uint64]uint32, len(merged))
	for f, c := range merged {
		// A text that names its place is of that event, whatever a forwarder's own pin says.
		if stray := f.event < 0 && c.named && ranked[f.text]; !stray {
			worths[c.oldest] = c.worth
		}
	}
	return worths
}
