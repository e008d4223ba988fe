package rounds

import (
	"slices"
	"weak"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/step/tally"
)

// A revision needs every earlier producer, and one may be gone by the time that a missing cloudlet returns.
// The hub need not wait for one whose votes it has kept or stored, or whose window the ledger shows to be empty.
// Votes from before an accepted loss are of no use: a log that was rolled back gives their seqs to other reports.

// mostKept bounds the votes that are kept, over all epochs. Each producer weighs keptOverhead more.
const mostKept, keptOverhead = 100_000, 25

// keptVotes lists the epochs whose votes are kept, in the order of their rankings.
type keptVotes struct {
	kept []keptEpoch
	// encoded has what was stored of the votes that the hub still holds.
	encoded map[weak.Pointer[whole]]encodedVotes
}

type keptEpoch struct {
	epoch  int64
	weight int
}

// keepVotes follows each ranking. The newest partial ones are kept.
func (c *Coordinator) keepVotes(epoch int64, partial bool) {
	c.kept = slices.DeleteFunc(c.kept, func(e keptEpoch) bool { return e.epoch == epoch })
	newest := keptEpoch{epoch: epoch}
	for _, p := range c.peers {
		if k := p.epochs[epoch]; k != nil && k.hasVotes() {
			newest.weight += len(k.whole.window.Votes) + keptOverhead
		}
	}
	if !partial || newest.weight == 0 {
		return
	}
	c.kept = append(c.kept, newest)
	total := 0
	for i, e := range slices.Backward(c.kept) {
		if total += e.weight; total > mostKept {
			c.kept = slices.Delete(c.kept, 0, i+1)
			break
		}
	}
}

func (k *knowledge) hasVotes() bool { return k.whole != nil && len(k.whole.window.Votes) > 0 }

// answerForAway answers for the producers of a job's epoch that are away, where the hub has what they would say.
// It reports false while it waits for a vocabulary to read that by.
func (c *Coordinator) answerForAway(j *job) (ready bool, _ error) {
	ready, r := true, c.config.Ledger.RulesFor(j.epoch)
	for p := range j.counted {
		if p.linked() || p.mark == nil || p.pushed(j.epoch) {
			continue
		}
		was, err := c.formerly(j, p)
		if err != nil {
			return false, err
		}
		k, votes := newKnowledge(j.epoch, c.outbox.frameOf(r), c.vocabularies.of(r)), (*storedVotes)(nil)
		if was.Cut > tally.Start(was.Cuts) {
			if j.stored == nil {
				j.stored = c.stored(j.epoch)
			}
			s, found := j.stored[p.ID]
			if !found || s.frame != k.frame.digest || !p.stillHas(s.log, was.Cuts) || c.config.Ledger.LostSince(p.ID, j.formerStep) {
				continue
			}
			k.vocabulary, votes = c.vocabularies.named(s.vocabulary), &s
		}
		if k.vocabulary == nil {
			continue
		}
		if c.vocabularies.want(k.vocabulary); !k.vocabulary.ready() {
			ready = false
			continue
		}
		k.reader = k.vocabulary.readerUnder(r)
		if k.recall(p, was, votes) {
			p.epochs[j.epoch] = k
		}
	}
	return ready, nil
}

// stillHas reports whether the peer's mark is of the log that a ranking counted by these cuts. One that took its place is owed that stretch.
func (p *peer) stillHas(log uint64, counted ranking.Cuts) bool {
	owed := slices.ContainsFunc(p.mark.Gaps, func(gap ranking.Gap) bool { return gap.After < counted.Cut && gap.Through > counted.Weak() })
	return !p.lost && !p.mark.Forfeit && p.mark.Log == log && p.mark.Cut >= counted.Cut && !owed
}

// recall takes in a producer as a step had it, with its votes, or nil if its window was empty.
// It reports whether those are of the same log and cut.
func (k *knowledge) recall(p *peer, was ranking.StepProducer, votes *storedVotes) bool {
	window := &tally.Window{Site: k.reader.Rules.Site(was.ID), Cuts: was.Cuts}
	if votes != nil {
		a := votes.decode(codec(k.reader, was.ID, nil, nil))
		if a == nil || a.Cuts.Cut != was.Cut || a.Hash != was.Hash {
			return false
		}
		window.Votes = a.Sample.New
		p.takeCensuses(a.Censuses)
	}
	k.cuts, k.hash, k.doubts, k.hasEarlier, k.hasCut = was.Cuts, was.Hash, was.Doubts, true, true
	k.whole = &whole{window, map[entries.Digest]*tally.Sums{}}
	return true
}

// keeps reports whether to keep what a cloudlet has said of an epoch that has no job. If so, it frees all that follows from the votes.
func (c *Coordinator) keeps(k *knowledge) bool {
	if !k.hasVotes() || !slices.ContainsFunc(c.kept, func(e keptEpoch) bool { return e.epoch == k.epoch }) {
		return false
	}
	clear(k.samples)
	clear(k.partials)
	clear(k.whole.sums)
	return true
}
