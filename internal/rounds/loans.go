package rounds

import (
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
)

// A cloudlet keeps only two vocabularies, but a catalog fits only the words that it was learnt by. So the hub lends
// any other that the past needs: a past epoch's own to its questions, and the one that a commander saw to a closing's scope.

// mostLent returns the size of the largest loan that a budget allows. A question with all its loans still fits in one message.
func mostLent(budget int64) int { return int(min(max(budget/4, parcelBytes), 2<<20)) }

// ofPast is of, and finds the vocabulary's edition, which a new leader may not have looked at.
func (all *vocabularies) ofPast(r *rules.Rules) *vocabulary { return all.named(all.of(r).version) }

// hasPassed reports whether a link has gone on from v to a later vocabulary, and no longer keeps v.
func (s *session) hasPassed(v *vocabulary) bool {
	best := s.vocabularies[s.bestSlot()]
	return v != nil && best != nil && !s.keeps(v) && best.edition > v.edition
}

// prepareLoan sees to the update from a link's best vocabulary to v. It reports false while that is being worked out.
func (all *vocabularies) prepareLoan(link *session, v *vocabulary) bool {
	return !link.hasPassed(v) || all.update(base{of: link.vocabularies[link.bestSlot()]}, v) != nil
}

// loanOf returns the prepared loan of v to a link, or nil.
func (s *session) loanOf(v *vocabulary) *message.Loan {
	if !s.hasPassed(v) {
		return nil
	}
	for slot, held := range s.vocabularies {
		update := v.updates[base{of: held}]
		if held == nil || update == nil {
			continue
		}
		if packed := update.Load(); packed != nil && len(*packed) <= s.mostLent {
			return &message.Loan{Version: v.version, From: slot, Packed: *packed}
		}
	}
	return nil
}

// name has a question name the vocabulary that it is read by, and bring it if the cloudlet lacks it.
func (s *session) name(q *question, v *vocabulary) {
	q.Vocabulary, q.Loan = 0, nil
	switch {
	case s.keeps(v):
		q.Vocabulary = slices.Index(s.vocabularies[:], v)
	case s.borrowed == v:
		q.Loan = &message.Loan{Version: v.version}
	default:
		q.Loan, s.borrowed = s.loanOf(v), v
	}
}

// lendOwnWords readies every link to read a queued job's epoch by that epoch's own vocabulary. It reports false until then.
func (c *Coordinator) lendOwnWords(j *job) (ready bool) {
	all := c.vocabularies
	own := all.ofPast(c.config.Ledger.RulesFor(j.epoch))
	if own == all.target {
		return true
	}
	ready = true
	for _, p := range c.peers {
		if p.linked() && (p.link.keeps(own) || p.link.hasPassed(own)) {
			all.want(own)
			ready = all.prepareLoan(p.link, own) && own.ready() && ready
		}
	}
	return ready
}

// queuedWords returns the vocabularies of the backlog's epochs.
func (c *Coordinator) queuedWords() map[*vocabulary]bool {
	words := map[*vocabulary]bool{}
	for _, j := range c.queue {
		words[c.vocabularies.of(c.config.Ledger.RulesFor(j.epoch))] = true
	}
	return words
}

// lendSeenWords adds to a question the vocabulary that a scope's reports were seen by, if its cloudlet lacks that.
// It reports false if the scope must wait for a later question.
func (all *vocabularies) lendSeenWords(link *session, q *question, version string) bool {
	seenBy := all.named(version)
	isLent := slices.ContainsFunc(q.Scopes.Loans, func(l *message.Loan) bool { return l.Version == version })
	if seenBy == nil || link.keeps(seenBy) || isLent {
		return true
	}
	if !all.prepareLoan(link, seenBy) || len(q.Scopes.Loans) == message.MostLoans {
		return false
	}
	if loan := link.loanOf(seenBy); loan != nil {
		q.Scopes.Loans = append(q.Scopes.Loans, loan)
	}
	return true
}

// mayTakeAway reports whether a delivery may take a vocabulary's slot now. The next ranking, a request or a note may still read by it.
// So may a closing that the next Learn carries out, if the vocabulary is too large to lend.
func (c *Coordinator) mayTakeAway(p *peer, v *vocabulary) bool {
	if v == nil {
		return true
	}
	k := p.epochs[c.regular.epoch]
	if ranksBy := !c.regular.learns && k != nil && k.vocabulary == v; ranksBy || c.isAskedBy(p, v) || c.owesNoteBy(p, v) || p.link.standIn.readsBy(v) {
		return false
	}
	if c.state.TaughtBy(p.ID, "") != v.version {
		return true
	}
	back := c.vocabularies.update(base{of: p.link.delivery.to}, v)
	return back != nil && len(back) <= p.link.mostLent
}

// borrow builds the vocabulary of a loan.
func (r *Responder) borrow(loan *message.Loan) (*Vocabulary, error) {
	if r.borrowed != nil && r.borrowed.Version == loan.Version {
		return r.borrowed, nil
	}
	from := r.vocabularies[loan.From]
	if from == nil || loan.Packed == nil {
		return nil, wire.ErrMalformed
	}
	return (&Download{version: loan.Version, from: from.shared, packed: loan.Packed}).Build()
}

// wordsOf returns the vocabulary that a question is read by.
func (r *Responder) wordsOf(q *message.Question) (_ *Vocabulary, err error) {
	if q.Loan != nil {
		r.borrowed, err = r.borrow(q.Loan)
		return r.borrowed, err
	}
	if r.vocabularies[q.Vocabulary] == nil {
		return nil, wire.ErrMalformed
	}
	return r.vocabularies[q.Vocabulary], nil
}

// keepSeenWords holds on to the vocabularies that a question's scopes were seen by, since a parcel may take one's slot before the census.
func (r *Responder) keepSeenWords(scopes message.Scopes) error {
	atHand := slices.Clone(r.vocabularies[:])
	for _, loan := range scopes.Loans {
		v, err := r.borrow(loan)
		if err != nil {
			return err
		}
		atHand = append(atHand, v)
	}
	for _, scope := range scopes.Scopes {
		for _, v := range atHand {
			if v != nil && v.Version == scope.SeenBy {
				r.closed.seenBy[scope.Digest] = v
			}
		}
	}
	return nil
}
