package rounds

import (
	"slices"

	"crest/internal/base/entries"
	"crest/internal/step/tally"
)

// A revision needs every earlier producer, and one may be gone by the time that a missing cloudlet returns.
// The hub need not wait for one whose votes it has kept, or whose window the ledger shows to be empty.

// mostKept bounds the votes that are kept, over all epochs. Each producer weighs keptOverhead more.
const mostKept, keptOverhead = 100_000, 25

// keptVotes lists the epochs whose votes are kept, in the order of their rankings.
type keptVotes struct{ kept []keptEpoch }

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

// answerForIdle answers from the ledger for the producers of a job's epoch that are away, and had no report in its window.
func (c *Coordinator) answerForIdle(j *job) error {
	for p := range j.counted {
		if p.linked() || p.mark == nil || p.pushed(j.epoch) {
			continue
		}
		was, err := c.formerly(j, p)
		if err != nil {
			return err
		}
		if was.Cut > tally.Start(was.Cuts) {
			continue
		}
		r := c.config.Ledger.RulesFor(j.epoch)
		k := c.about(p, j.epoch, r)
		if c.vocabularies.want(k.vocabulary); k.reader != nil {
			k.cuts, k.hash, k.doubts, k.hasEarlier, k.hasCut = was.Cuts, was.Hash, was.Doubts, true, true
			k.whole = &whole{&tally.Window{Site: r.Site(p.ID), Cuts: was.Cuts}, map[entries.Digest]*tally.Sums{}}
		}
	}
	return nil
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
