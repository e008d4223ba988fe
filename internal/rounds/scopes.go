package rounds

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// A cloudlet needs a closing's scope once, to take its census. The hub sends a new scope unasked, with the first
// question under it. A cloudlet that was away, or has lost a census, answers that it lacks the scope, and is asked again.

// One question's scopes take up to one part in scopeShare of the budget, unless a single one is larger.
// One answer's whole censuses take up to one part in censusShare, before they are compressed.
const scopeShare, censusShare = 4, 12

// withScopes adds to a question under a scheme the scopes that the cloudlet will need. The newest go first,
// since each differs least from the one after it. One that cannot be read just now is left for the cloudlet to ask for.
func (o *outbox) withScopes(p *peer, q *question) {
	link, bytes := p.link, 0
	if link.standIn != nil { // It finds those that it needs.
		return
	}
	own, ownDigest := q.schemeAsSent(link, q.under.Entries, q.under.Digest)
	sets, digests := []entries.Set{own}, []entries.Digest{ownDigest}
	position := func(set entries.Set, digest entries.Digest) int {
		set, digest = q.schemeAsSent(link, set, digest)
		if last := len(sets) - 1; !slices.Contains(digests, digest) {
			update := o.change(digests[last], sets[last], digest, set).update()
			sets, digests = append(sets, set), append(digests, digest)
			q.Scopes.Updates, bytes = append(q.Scopes.Updates, update), bytes+update.Size()
		}
		return slices.Index(digests, digest)
	}
	for _, closing := range slices.Backward(q.under.Closings()) {
		id := closing.Scope
		lacks, known := link.lacks[id.Digest]
		if isNew := !known && id.Epoch == q.Epoch && p.censuses[id.Digest] == nil; !isNew && !lacks {
			continue
		}
		if int64(bytes) > p.Budget/scopeShare || len(q.Scopes.Updates)+2 > message.MostUpdates {
			return
		}
		whole, err := o.findScope(id)
		if err != nil {
			continue
		}
		scope := whole.For(p.ID)
		if !o.vocabularies.lendSeenWords(link, q, scope.SeenBy) {
			continue
		}
		after := position(scope.After, whole.AfterDigest)
		q.Scopes.Scopes = append(q.Scopes.Scopes, message.Scope{
			Digest: id.Digest, Closes: scope.Closes, After: after, Before: position(scope.Before, whole.BeforeDigest), Seen: scope.Seen, SeenBy: scope.SeenBy,
		})
		link.noteLack(id.Digest, false)
	}
}

func (s *session) noteLack(scope entries.Digest, lacks bool) {
	if s.lacks == nil {
		s.lacks = map[entries.Digest]bool{}
	}
	s.lacks[scope] = lacks
}

// takeLacks notes the scopes that a cloudlet needs before it can answer a question.
func (s *session) takeLacks(q *question, lacks []entries.Digest) error {
	for _, digest := range lacks {
		isOfScheme := func(c tally.Closing) bool { return c.Scope.Digest == digest }
		if !q.Counts() || q.Scopes.Has(digest) || !slices.ContainsFunc(q.under.Closings(), isOfScheme) {
			return errContradiction
		}
		s.noteLack(digest, true)
	}
	return nil
}

func (p *peer) takeCensuses(told tally.Censuses) {
	if p.censuses == nil {
		p.censuses = tally.Censuses{}
	}
	maps.Copy(p.censuses, told)
}

// canCount reports whether the hub has the censuses to count a peer's votes by itself, as far as it has those votes.
func (p *peer) canCount(s *tally.Scheme, k *knowledge) bool {
	needs := s.Needs(k.cuts)
	var late uint64
	if held := cmp.Or(k.whole, k.fetched); held != nil && len(needs) > 0 {
		late = held.window.LastLate()
	}
	return !slices.ContainsFunc(needs, func(c tally.Closing) bool {
		census := p.censuses[c.Scope.Digest]
		return !census.Whole() || census.Late.Through < late
	})
}

// unrecorded returns the censuses that a step has counted a peer by, and that this hub has not put in the ledger yet.
func (p *peer) unrecorded(schemes []*tally.Scheme, cuts ranking.Cuts) (censuses []ranking.Census) {
	for _, s := range schemes {
		for _, closing := range s.Needs(cuts) {
			if census := p.censuses[closing.Scope.Digest]; census != nil && p.recorded[closing.Ruling] != census.Census {
				censuses = append(censuses, census.Census)
			}
		}
	}
	slices.SortFunc(censuses, func(a, b ranking.Census) int { return cmp.Compare(a.Ruling, b.Ruling) })
	return slices.Compact(censuses)
}

func (p *peer) noteRecorded(censuses []ranking.Census) {
	if p.recorded == nil {
		p.recorded = map[uint64]ranking.Census{}
	}
	for _, census := range censuses {
		p.recorded[census.Ruling] = census
	}
}

// Earlier implements step.Source.
func (a *attempt) Earlier(s *tally.Scheme) map[uint64]uint64 {
	counts := map[uint64]uint64{}
	for i, p := range a.peers {
		p.censuses.AddEarlier(counts, s, a.known[i].cuts)
	}
	return counts
}
