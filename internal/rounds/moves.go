package rounds

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// The hub's side of moves. Each push says what its count would move, by the cloudlet's book. That holds only if the book
// has taken in the last ranking that counted the cloudlet. After a revision in between, the hub asks again. Where the hub
// counts a cloudlet's votes by itself, it keeps a copy of the book too.

// The hub's copy of a book starts with at most one label for bookShare bytes of the budget, and is dropped at mostLabels.
const bookShare, mostLabels = 6, 1 << 16

// Moves implements step.Source. A producer that cannot be asked again is still counted, and its moves are unknown.
func (a *attempt) Moves(s *tally.Scheme) (all step.Moved, _ error) {
	a.moved = make([]*message.Moved, len(a.peers))
	err := a.gatherMoves(s)
	for err == nil && a.awaitsMoves() {
		if !a.pause(struct{}{}) {
			return all, errStopped
		}
		err = a.gatherMoves(s)
	}
	for i, moved := range a.moved {
		if moved == nil {
			all.Without = append(all.Without, a.peers[i].ID)
		} else {
			all.Moves.Add(moved.Moves)
		}
	}
	return all, err
}

// askMovesAhead puts the question of Moves along with a count, to the producers whose votes the hub counts by itself
// and whose books it lacks. Where some of the fleet must push, that spares a late ranking an exchange.
func (a *attempt) askMovesAhead(s *tally.Scheme) {
	mustPush := func(k *knowledge) bool { return k.whole == nil && k.partials[s.Digest] == nil }
	if a.job != a.c.regular || !a.pastEnd() || !slices.ContainsFunc(a.known, mustPush) {
		return
	}
	for i, p := range a.peers {
		k := a.known[i]
		if k.whole != nil && p.available(k.epoch, a.c.now) && p.canTellMoves(k) && p.canCount(s, k) && p.asking(k.epoch, message.OfCut) == nil && p.movesUnder(k, s) == nil {
			a.c.outbox.post(p, k, sumsQuestion(s, &bounds.Request{}), a.c.now)
		}
	}
}

func (a *attempt) gatherMoves(s *tally.Scheme) error {
	return a.gather(forMoves,
		func(i int) bool {
			p, k := a.peers[i], a.known[i]
			a.moved[i] = p.movesUnder(k, s)
			return a.moved[i] != nil || !p.available(k.epoch, a.c.now) || !p.canTellMoves(k)
		},
		func(int) *question { return sumsQuestion(s, &bounds.Request{}) })
}

// canTellMoves reports whether a cloudlet would say what a count moves, if it were asked.
func (p *peer) canTellMoves(k *knowledge) bool {
	if !p.linked() || !p.link.holds(k.vocabulary) {
		return false
	}
	return !p.link.keepsNoBook && !p.link.notesWait && !p.forgotBook()
}

// forgotBook reports whether the cloudlet's book could not be made again, and no ranking has begun a new one.
func (p *peer) forgotBook() bool { return p.mark.LastStep == 0 && p.mark.RemembersFrom != 0 }

// awaitsMoves reports whether a job waits for the moves of a producer that is linked, but overdue
// with some answer. It does so for a limited time, so that one which never answers holds no report up.
func (a *attempt) awaitsMoves() bool {
	c, j := a.c, a.job
	var owing []*peer
	for i, p := range a.peers {
		if a.moved[i] == nil && p.canTellMoves(a.known[i]) {
			owing = append(owing, p)
		}
	}
	if len(owing) == 0 {
		return false
	}
	if j == c.regular {
		isHeard := func(p *peer) bool { return c.config.Link(p.ID).SilentFor < lagAfter }
		return slices.ContainsFunc(owing, isHeard) && !c.reached(c.publishBy(j))
	}
	limit := recent
	if j.epoch == c.state.Epoch {
		limit = patience // commanders are looking at that ranking
	}
	// A spent budget refills, so the time for which it holds an answer back is not counted.
	j.movesAwaitedSince = cmp.Or(j.movesAwaitedSince, c.now)
	if j.movesBy.IsZero() || slices.ContainsFunc(owing, c.overBudget) {
		j.movesBy = earlier(c.now, j.movesAwaitedSince.Add(c.longestWait())).Add(limit)
	}
	return !c.reached(j.movesBy)
}

func (c *Coordinator) overBudget(p *peer) bool { return c.config.Link(p.ID).OverBudget }

// movesUnder returns nil unless the hub knows what a count under a scheme would move now.
func (p *peer) movesUnder(k *knowledge, s *tally.Scheme) *message.Moved {
	last, start := p.mark.LastStep, tally.Start(k.cuts)
	switch told := k.moved[s.Digest]; {
	case p.forgotBook() && k.cuts.Cut > start:
		return nil
	case last == 0:
		return &message.Moved{}
	case k.cuts.Cut == start:
		return &message.Moved{Page: tally.Page{From: p.mark.RemembersFrom}}
	case told != nil && told.Last.Step == last:
		return told
	case p.hasBookFor(k, s):
		window := *k.whole.window
		window.Censuses, window.Book = p.censuses, p.book
		k.moved[s.Digest] = &message.Moved{Page: p.book.Page, Moves: window.Moves(s)}
		return k.moved[s.Digest]
	}
	return nil
}

// hasBookFor reports whether the hub can label an epoch's reports by itself.
func (p *peer) hasBookFor(k *knowledge, s *tally.Scheme) bool {
	return p.hasCurrentBook() && k.whole != nil && p.book.After <= tally.Start(k.cuts) && p.canCount(s, k)
}

// hasCurrentBook reports whether the hub's copy of the book has the last ranking, and none that a step has said the cloudlet forgot.
func (p *peer) hasCurrentBook() bool {
	return p.book != nil && p.book.Last.Step == p.mark.LastStep && p.book.From >= p.mark.RemembersFrom
}

// takeMoves takes in what an answer says of the cloudlet's book.
func (p *peer) takeMoves(q *question, answer *message.Answer) error {
	if book := answer.Book; book != nil && book.Last == p.link.noted {
		p.book = book
	}
	moved := answer.Moved
	if moved == nil {
		p.link.keepsNoBook = p.link.keepsNoBook || q.WantsMoves() && !q.under.Filtered()
		return nil
	}
	var reports uint64
	for _, n := range moved.Moves {
		reports += n
	}
	if cuts := q.into.cuts; !q.WantsMoves() || reports > cuts.Cut-tally.Start(cuts) {
		return errContradiction
	}
	// A book that lacks a ranking which the question told of would never catch up.
	p.link.keepsNoBook = moved.Last.Step < q.noted
	if moved.Last == p.link.noted {
		q.into.moved[q.under.Digest] = moved
	}
	return nil
}

// recordMoves adds to a producer of a finished Rank what it takes to count its moves again.
func (a *attempt) recordMoves(i int, index uint64, producer *ranking.StepProducer) {
	mark, moved := a.peers[i].mark, a.moved[i]
	producer.LastStep, producer.MovesUnknown = mark.LastStep, moved == nil
	switch {
	case producer.Cut == tally.Start(producer.Cuts):
	case a.peers[i].forgotBook():
		producer.RemembersFrom = index
	case moved != nil && cmp.Or(moved.From, index) != mark.RemembersFrom:
		producer.RemembersFrom = cmp.Or(moved.From, index)
	}
}

// labels reports whether a ranking may change a producer's book, so that the cloudlet must be told of it.
// A revision that counts the same reports for the same events does not.
func (a *attempt) labels(i int, now *counting) bool {
	producer := now.record.Producers[i]
	if producer.Cut == tally.Start(producer.Cuts) {
		return false
	}
	last, known := a.c.countings.Get(producer.LastStep)
	if !known || producer.RemembersFrom != 0 || !last.isAlike(now) {
		return true
	}
	was, sums := last.producer(producer.ID), a.known[i].partials[now.scheme.Digest]
	isNews := func(index int) bool {
		_, most := sums.Event(index)
		return most > 0
	}
	return was.Hash != producer.Hash || was.Vocabulary != producer.Vocabulary || slices.ContainsFunc(now.rankedBeyond(last), isNews)
}

// labelsBy returns the labels that a ranking gives an epoch's reports, or nil unless the hub can count those by itself.
func (p *peer) labelsBy(k *knowledge, ranked *counting) *tally.Book {
	if k.whole == nil || !p.canCount(ranked.scheme, k) {
		return nil
	}
	k.whole.window.Censuses = p.censuses
	return k.whole.window.Labels(ranked.stamp, ranked.scheme, ranked.ranked)
}

// labelsToKeep returns a producer's labels for the ledger. One that holds the vocabulary needs
// none, since that is not taken from it until its book has the ranking.
func (a *attempt) labelsToKeep(i int, now *counting) (kept wire.Writer) {
	p, k := a.peers[i], a.known[i]
	if p.link == nil || !p.link.keeps(k.vocabulary) {
		if labels := p.labelsBy(k, now); labels != nil {
			labels.Write(&kept)
		}
	}
	return kept
}

// noteLabels follows the commit of an attempt's ranking. It brings the hub's knowledge of the producers' books up to date.
func (a *attempt) noteLabels(now *counting) {
	s := now.scheme
	isRanked := func(move tally.Move, _ uint64) bool {
		return slices.ContainsFunc(now.ranked, func(index int) bool { return s.Events[index].ID == move.To })
	}
	for i, p := range a.peers {
		k, before := a.known[i], now.record.Producers[i].LastStep
		if p.mark.LastStep != now.stamp.Step {
			continue
		}
		if moved := k.moved[s.Digest]; moved != nil && moved.Last.Step == before {
			maps.DeleteFunc(moved.Moves, isRanked)
			moved.Page = tally.Page{From: cmp.Or(moved.From, now.stamp.Step), Last: now.stamp}
		}
		if before == 0 {
			p.book = &tally.Book{After: tally.Start(k.cuts)}
		}
		follows := p.book != nil && p.book.Last.Step == before && k.cuts.Cut < p.book.After+mostLabels
		if labels := p.labelsBy(k, now); follows && labels != nil {
			p.book.Note(labels)
		} else {
			p.book = nil
		}
	}
}

// wantBook has a question for all of a cloudlet's votes ask for its book too, unless the hub has a copy.
func (p *peer) wantBook(q *question) {
	forAllVotes := q.Sample != nil && q.At() == tally.Final && q.Sample.Stride == 1 && !q.Sample.Unmatched && q.Track == 0
	if forAllVotes && !p.hasCurrentBook() && p.mark.LastStep != 0 {
		q.BookLabels = int(min(p.Budget/bookShare, mostLabels/2))
	}
}
