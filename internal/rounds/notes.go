package rounds

import (
	"cmp"
	"errors"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// The next question after a ranking tells each counted cloudlet of it. Each step names the one that counted a producer before, so
// any leader can tell a returning cloudlet what it missed. One that has lost its book is told of the last few rankings again.

// keptCountings allows for the notes of one question. A book that is over mostUntold rankings behind starts anew.
const keptCountings, mostUntold = message.MostNotes, 4096

// counting is a committed ranking, as far as it labels reports.
type counting struct {
	stamp  tally.Stamp
	record *ranking.Step
	rules  *rules.Rules
	// scheme is nil until a note has needed it. ranked holds the indexes of the ranking's events in it, rising.
	scheme *tally.Scheme
	ranked []int
	// beyond holds the results of rankedBeyond, by step.
	beyond map[uint64][]int
}

func newCounting(record *ranking.Step, r *rules.Rules) *counting {
	check := uint32(guard.Mix(record.Index, uint64(record.Epoch), uint64(record.Revision)))
	return &counting{stamp: tally.Stamp{Step: record.Index, Check: check}, record: record, rules: r, beyond: map[uint64][]int{}}
}

func (c *counting) setScheme(scheme *tally.Scheme, snapshot *step.Snapshot) {
	c.scheme = scheme
	for index, e := range scheme.Events {
		if snapshot.Plan.Scores[e.ID] > 0 {
			c.ranked = append(c.ranked, index)
		}
	}
}

// releaseSchemes follows an epoch's first ranking. A region's take megabytes each, and only a cloudlet that returns needs an old one again.
func (c *Coordinator) releaseSchemes(epoch int64) {
	for _, ranked := range c.countings.Values() {
		if ranked.record.Epoch < epoch-1 {
			ranked.scheme, ranked.ranked = nil, nil
		}
	}
}

// producer returns an empty one if the ranking did not count it.
func (c *counting) producer(id string) ranking.StepProducer {
	producers := c.record.Producers
	if at, found := slices.BinarySearchFunc(producers, id, func(p ranking.StepProducer, id string) int { return cmp.Compare(p.ID, id) }); found {
		return producers[at]
	}
	return ranking.StepProducer{}
}

// isAlike reports whether a revision is of c's epoch, under the same rules and scheme.
func (c *counting) isAlike(revision *counting) bool {
	return c.record.Epoch == revision.record.Epoch && c.rules == revision.rules && c.scheme != nil && c.scheme.Digest == revision.scheme.Digest
}

// rankedBeyond returns the events that c ranks and an earlier ranking under the same scheme does not.
func (c *counting) rankedBeyond(earlier *counting) []int {
	beyond, known := c.beyond[earlier.stamp.Step]
	if !known {
		beyond = slices.DeleteFunc(slices.Clone(c.ranked), earlier.ranks)
		c.beyond[earlier.stamp.Step] = beyond
	}
	return beyond
}

func (c *counting) ranks(index int) bool {
	_, found := slices.BinarySearch(c.ranked, index)
	return found
}

// countingOf returns that of a step, or nil if the ledger cannot give it. If it will once it has fetched it, the peer's notes wait.
func (c *Coordinator) countingOf(index uint64, p *peer) *counting {
	if known, found := c.countings.Get(index); found || index == 0 {
		return known
	}
	record, err := c.config.Ledger.Step(index)
	if p.link.awaitLedger(err); err != nil {
		return nil
	}
	r := c.rulesNamed(record.Rules)
	if r == nil {
		return nil
	}
	loaded := newCounting(record, r)
	c.countings.Add(index, loaded)
	return loaded
}

// hasScheme loads a ranking's scheme for a peer's note, and reports whether the ledger could give it.
func (c *Coordinator) hasScheme(ranked *counting, p *peer) bool {
	if ranked.scheme != nil {
		return true
	}
	snapshot, err := c.config.Ledger.Snapshot(ranked.stamp.Step)
	if p.link.awaitLedger(err); snapshot != nil {
		if scheme, err := snapshot.Scheme(ranked.rules); err == nil {
			ranked.setScheme(scheme, snapshot)
		}
	}
	return ranked.scheme != nil
}

func (s *session) awaitLedger(err error) {
	s.notesWait = s.notesWait || errors.Is(err, ranking.ErrFetching)
}

func (c *Coordinator) rulesNamed(version string) *rules.Rules {
	for _, r := range slices.Backward(c.config.Ledger.RulesVersions()) {
		if c.config.Ledger.Version(r) == version {
			return r
		}
	}
	return nil
}

// vocabularyIn returns the one that a ranking read a peer's reports by, or nil.
func (c *Coordinator) vocabularyIn(ranked *counting, p *peer) *vocabulary {
	r := ranked.rules
	if version := ranked.producer(p.ID).Vocabulary; version != "" {
		r = c.rulesNamed(version)
	}
	if r == nil {
		return nil
	}
	return c.vocabularies.ofPast(r)
}

// canRepeat reports whether a cloudlet still holds the vocabulary that a ranking read its reports by. Its notes wait while a loan of that is worked out.
func (c *Coordinator) canRepeat(p *peer, ranked *counting) bool {
	v := c.vocabularyIn(ranked, p)
	if !c.vocabularies.prepareLoan(p.link, v) {
		p.link.notesWait = true
	}
	return v != nil && p.link.holds(v)
}

// checkBook takes a Hello's word for how far the book has come, unless it names a ranking that the hubs have lost.
func (c *Coordinator) checkBook(p *peer) {
	link := p.link
	if link.claimed.Step <= c.steps {
		if ranked := c.countingOf(link.claimed.Step, p); ranked != nil && ranked.stamp == link.claimed {
			link.noted = link.claimed
		}
	}
	if !link.notesWait {
		link.claimed = tally.Stamp{}
	}
}

// untold returns the rankings that a peer has yet to be told of, oldest first. If they do not
// lead back to its book, they are as many as a window has and the budget allows, and the book starts anew.
// There are none if the cloudlet cannot repeat one of those.
func (c *Coordinator) untold(p *peer) (rankings []*counting, follow bool) {
	const revisions, fewNotes = 2, 8
	index, needed := p.mark.LastStep, min(c.settings.Window+revisions, int(max(p.Budget/jobBytes, 1)))
	most := mostUntold
	if hasNoBook := p.link.noted.Step == 0; hasNoBook {
		most = message.MostNotes
	}
	for index > p.link.noted.Step && len(rankings) < most {
		ranked := c.countingOf(index, p)
		if ranked == nil || !c.canRepeat(p, ranked) && ranked.producer(p.ID).Labels == nil {
			if len(rankings) < needed {
				return nil, false
			}
			break
		}
		rankings, index = append(rankings, ranked), ranked.producer(p.ID).LastStep
	}
	hasFewInAll := index == 0 && len(rankings) <= fewNotes
	if follow = index == p.link.noted.Step && index != 0; !follow && !hasFewInAll {
		rankings = rankings[:min(len(rankings), needed)]
	}
	slices.Reverse(rankings)
	return rankings, follow
}

// owesNoteBy reports whether a cloudlet has yet to be told of a ranking that read its reports by a vocabulary.
func (c *Coordinator) owesNoteBy(p *peer, v *vocabulary) bool {
	rankings, _ := c.untold(p)
	readBy := func(ranked *counting) bool { return c.vocabularyIn(ranked, p) == v }
	return v != nil && (p.link.notesWait || slices.ContainsFunc(rankings, readBy))
}

// withNotes adds to a question the rankings that its cloudlet has yet to be told of. The next question brings any more.
func (c *Coordinator) withNotes(p *peer, q *question) {
	p.link.notesWait = false
	if c.checkBook(p); p.mark.LastStep != 0 && p.mark.LastStep != p.link.noted.Step {
		q.Notes = c.nextNotes(p)
	}
	q.noted = p.link.noted.Step
	p.wantBook(q)
}

func (c *Coordinator) nextNotes(p *peer) (notes []message.Note) {
	link := p.link
	if link.noted.Step > p.mark.LastStep {
		link.noted = tally.Stamp{}
	}
	rankings, follow := c.untold(p)
	rankings = rankings[:min(len(rankings), message.MostNotes)]
	lacksScheme := slices.ContainsFunc(rankings, func(ranked *counting) bool { return !c.hasScheme(ranked, p) })
	if link.notesWait {
		return nil
	}
	if len(rankings) == 0 || lacksScheme {
		p.mark.LastStep = 0 // Its book cannot be made again, so the next ranking lacks its moves, and starts one.
		return nil
	}
	for i, ranked := range rankings {
		if notes = append(notes, c.noteOf(p, ranked, !follow)); follow || i > 0 {
			notes[i].Follows = link.noted.Step
		}
		link.noted = ranked.stamp
	}
	return notes
}

// noteOf returns the note of a ranking. A cloudlet that has lost its book may have lost its censuses too.
// And one that a stand-in took for this ranking may never have reached its cloudlet.
func (c *Coordinator) noteOf(p *peer, ranked *counting, lostBook bool) message.Note {
	producer := ranked.producer(p.ID)
	under := sumsQuestion(ranked.scheme, &bounds.Request{Events: ranked.ranked})
	under.Epoch, under.Check = ranked.record.Epoch, &message.Check{Cut: producer.Cut, Hash: producer.Hash}
	if !c.canRepeat(p, ranked) {
		return message.Note{Ranking: ranked.stamp, Cuts: producer.Cuts, Under: &under.Question, Labels: tally.ReadBook(wire.NewReader(producer.Labels))}
	}
	c.outbox.placeSets(p.link, under, c.outbox.frameOf(ranked.rules), c.vocabularyIn(ranked, p))
	lacksAny := lostBook
	for _, closing := range ranked.scheme.Needs(producer.Cuts) {
		isNew := slices.ContainsFunc(producer.Censuses, func(census ranking.Census) bool { return census.Ruling == closing.Ruling })
		if _, sent := p.link.lacks[closing.Scope.Digest]; (lostBook || isNew) && !sent && p.censuses[closing.Scope.Digest] == nil {
			p.link.noteLack(closing.Scope.Digest, true)
			lacksAny = true
		}
	}
	if lacksAny {
		c.outbox.withScopes(p, under)
	}
	return message.Note{Ranking: ranked.stamp, Cuts: producer.Cuts, Under: under.sentForm()}
}
