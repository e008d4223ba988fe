package rounds

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// knowledge is what one cloudlet has said about one epoch, under one frame and one
// vocabulary. Cuts never change, so it stays true when the link is lost.
type knowledge struct {
	epoch      int64
	frame      *frame
	vocabulary *vocabulary
	reader     *tally.Reader

	// refusal holds until retryAt, if that is set, since its cause may pass.
	refusal ranking.Reason
	retryAt time.Time
	// otherCut means that the log which an earlier revision counted has been given up.
	otherCut bool
	// relinked means that the cloudlet has since come back on a new link. Nothing is added to it then.
	relinked bool

	cuts               ranking.Cuts
	hasEarlier, hasCut bool
	// lateCut is the second learning cut.
	lateCut uint64
	// hash and doubts are the log's at the cut.
	hash   uint64
	doubts ranking.Doubts

	loads    map[tally.Moment]tally.Load
	samples  map[sampleKey][]tally.Drawn
	partials map[entries.Digest]*bounds.Partial
	moved    map[entries.Digest]*message.Moved
	// requestsCost is about how many bytes the link has carried for rankings on demand.
	requestsCost int
	// whole is nil unless the hub holds all of the votes. fetched is the same, if only rankings on demand may use them.
	whole, fetched *whole
}

func newKnowledge(epoch int64, f *frame, v *vocabulary) *knowledge {
	return &knowledge{
		epoch: epoch, frame: f, vocabulary: v, moved: map[entries.Digest]*message.Moved{},
		loads: map[tally.Moment]tally.Load{}, samples: map[sampleKey][]tally.Drawn{}, partials: map[entries.Digest]*bounds.Partial{},
	}
}

type sampleKey struct {
	sample string
	under  entries.Digest
}

func keyOf(sample *message.Sample, under *tally.Scheme) sampleKey {
	key := sampleKey{sample: sample.Key()}
	if sample.Unmatched {
		key.under = under.Digest
	}
	return key
}

func (k *knowledge) absorbCuts(q *question, answer *message.Answer, window int) error {
	if q.WantEarlier {
		cut := k.cuts.Cut
		k.cuts, k.hasEarlier = answer.Cuts, true
		k.cuts.Cut = cut
	}
	switch q.At() {
	case tally.Early:
		return nil
	case tally.Late:
		k.lateCut = answer.Cuts.Cut
		return tally.CheckCuts(k.cutsAt(tally.Late), window)
	case tally.Final:
	}
	if k.hasCut && k.cuts.Cut != answer.Cuts.Cut {
		return errContradiction
	}
	k.cuts.Cut, k.hash, k.doubts, k.hasCut = answer.Cuts.Cut, answer.Hash, answer.Doubts, true
	return tally.CheckCuts(k.cuts, window)
}

// cutsAt returns those of the window at a moment.
func (k *knowledge) cutsAt(at tally.Moment) ranking.Cuts {
	cuts := k.cuts
	if at == tally.Late {
		cuts.Cut = k.lateCut
	}
	return cuts
}

func (k *knowledge) absorbSums(q *question, reply *bounds.Reply) error {
	if !k.fitsSums(reply) {
		return errContradiction
	}
	partial := k.partials[q.under.Digest]
	if partial == nil {
		if q.Sums.Push == nil { // the push has been forgotten
			return nil
		}
		partial = bounds.NewPartial(len(q.under.Events))
	}
	if err := partial.Absorb(q.Sums, reply); err != nil {
		return err
	}
	k.partials[q.under.Digest] = partial
	return nil
}

// fits reports whether the cuts leave room for a load.
func (k *knowledge) fits(load tally.Load, at tally.Moment) bool {
	room, highestValue := tally.Stop(k.cutsAt(at), at)-tally.Start(k.cuts), uint64(max(len(k.cuts.Earlier), 1))
	return load.Reports <= room && load.Reports <= load.Mass && load.Mass <= load.Reports*highestValue
}

// fitsSums reports whether the cuts leave room for a reply's loads and scores.
func (k *knowledge) fitsSums(reply *bounds.Reply) bool {
	if s := reply.Summary; s != nil && (!k.fits(s.All, tally.Final) || !k.fits(s.Unmatched, tally.Final)) {
		return false
	}
	weight := k.reader.Rules.MaxWeight()
	return !slices.ContainsFunc(reply.Events, func(e bounds.EventSum) bool {
		return !k.fits(tally.Load{Reports: e.Reporters, Mass: max(e.Score/weight, e.Reporters)}, tally.Final)
	})
}

func (k *knowledge) hasSample(key sampleKey, q tally.Query) bool {
	_, taken := k.samples[key]
	return taken || k.provesEmpty(q)
}

// provesEmpty reports whether the cloudlet's bounds show that it has no vote
// that the query covers.
func (k *knowledge) provesEmpty(q tally.Query) bool {
	if !q.Guarded() || k.partials[q.Unmatched.Digest] == nil {
		return false
	}
	partial := k.partials[q.Unmatched.Digest]
	if q.Guards == nil {
		return partial.Unmatched().Reports == 0
	}
	for key := range q.Guards {
		if _, upper := partial.Guard(key); upper > 0 {
			return false
		}
	}
	return true
}

// likelyVotes estimates the size of the cloudlet's sample.
func (k *knowledge) likelyVotes(q tally.Query) (votes uint64) {
	load := cmp.Or(k.loads[q.At], k.loads[tally.Early])
	if q.Guarded() && k.partials[q.Unmatched.Digest] != nil {
		partial := k.partials[q.Unmatched.Digest]
		load = partial.Unmatched()
		for key, stride := range q.Guards {
			_, upper := partial.Guard(key)
			votes += upper / stride
		}
	}
	if q.Guards == nil {
		votes = load.Mass / q.Stride
	}
	return min(votes, load.Reports)
}
