package rounds

import (
	"errors"
	"maps"
	"slices"
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/rounds/replica"
	"crest/internal/step/tally"
)

// standIn answers the Coordinator's questions for one quiet cloudlet, on one link. It runs that cloudlet's Responder over a
// logCopy, under the hub's own compiled schemes. A question waits while the copy lacks anything that it needs, and
// standin_fetch.go asks the cloudlet for that. Different stand-ins work at the same time, so these methods touch no other peer.
type standIn struct {
	peer      *peer
	link      *session
	responder *Responder
	log       logCopy

	// opened holds the tasks of the questions and notes that have been posted, and not yet handed over.
	opened  map[*message.Question]*Task
	waiting []*waiting
	// newest is the task of the last question.
	newest *Task
	// unlabelled are the committed rankings whose Counts have yet to be sent.
	unlabelled []unlabelled
	// check is the link's Check, until the log is known to pass it. fails is true if it does not.
	check *message.Check
	fails bool
	// noScope holds the scopes that the hub could not read when it last tried.
	noScope map[entries.Digest]bool

	fetches
	results
	// briefings are the last leader's, and copied the supplies that came with them, until they have been read.
	briefings *briefings
	copied    [][]byte
	// ranksIn is the last epoch whose ranking has counted the cloudlet.
	ranksIn int64
	// hasNews is true if work may get further than it last did. isDue is true while the Coordinator is to look at it.
	hasNews, isDue bool
	// givesUp means that the cloudlet must answer for itself. err is why the link must end.
	givesUp bool
	err     error
}

// waiting is a question that has no answer yet.
type waiting struct {
	*Task
	asked    *question
	prepared bool
}

// errLacking ends a piece of work for which the logCopy has noted what it lacks.
var errLacking = errors.New("the stand-in lacks a part of its cloudlet's log")

// mostUnlabelled bounds the gap that a book may have to bridge, and so the memory that one cut can claim.
const mostUnlabelled = 1 << 18

func newStandIn(p *peer, epoch int64) *standIn {
	s := &standIn{peer: p, link: p.link, responder: &Responder{id: p.ID}, opened: map[*message.Question]*Task{}, noScope: map[entries.Digest]bool{}}
	s.responder.Hello(message.Hello{})
	s.log, s.open = newLogCopy(s, epoch), map[uint64]*fetch{}
	p.heldLog = s.log.heldLog
	return s
}

// name notes the rules and the scheme of a question or a note, which a cloudlet would be sent.
func (s *standIn) name(q *question, by *sharedRules) {
	s.opened[&q.Question] = by.task(&q.Question, q.under)
}

// ask hands over a question that has been opened.
func (s *standIn) ask(q *question) {
	task, err := s.responder.take(&q.Question, func(q *message.Question) (*Task, error) {
		task := s.opened[q]
		if delete(s.opened, q); q.Counts() {
			return task, s.responder.closed.receive(task)
		}
		return task, nil
	})
	if s.err = errors.Join(s.err, err); q.Check != nil {
		s.check = q.Check
	}
	if q.isVoid {
		s.responder.notes = nil
	} else if err == nil {
		s.waiting, s.newest, s.hasNews = append(s.waiting, &waiting{Task: task, asked: q}), task, true
	}
}

// work answers all that it can, and leaves in the log what the rest lacks.
func (s *standIn) work(now time.Time) error {
	if s.copied != nil {
		if err := s.readBriefings(now); err != nil {
			return err
		}
	}
	s.hasNews, s.log.lacks = false, lacks{}
	if s.check != nil && s.log.checks[*s.check] {
		s.check = nil
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(w *waiting) bool { return !s.responder.Current(w.Task) })
	hasNotes := s.fails || s.takeNotes()
	for _, w := range s.waiting {
		s.log.readFor(w.Task, w.asked)
		answer := s.answer(w, hasNotes)
		if answer == nil || s.givesUp {
			continue
		}
		if err := s.peer.receive(answer, now); err != nil {
			return err
		}
		s.answered = true
	}
	if hasNotes && s.check == nil {
		s.unlabelled = slices.DeleteFunc(s.unlabelled, s.label)
	}
	return nil
}

// takeNotes reports whether the book has taken in every note. It waits until it can do so for all at once.
func (s *standIn) takeNotes() bool {
	r, ready := s.responder, true
	if len(r.notes) == 0 {
		return true
	}
	for _, n := range r.notes {
		s.log.readFor(n.task, nil)
		ready = s.canNote(n) && ready
	}
	if !ready || s.check != nil || s.givesUp {
		return false
	}
	var counted []message.Ranked
	for _, n := range r.notes {
		if s.log.checks[*n.task.Check] {
			counted = append(counted, n.Ranked())
		}
	}
	if r.TakeNotes(&s.log) != nil {
		return false
	}
	s.unsent.Ranked = append(s.unsent.Ranked, counted...)
	return true
}

func (s *standIn) canNote(n noted) bool {
	span, book := replica.SpanOf(n.Cuts, tally.Final), &s.responder.book
	hasBook := s.log.hasBookAfter(span.After)
	holds, err := s.log.Holds(*n.task.Check)
	if err == nil && !holds {
		return hasBook
	}
	if startsAnew := n.Follows == 0; span.Through > mostUnlabelled && (startsAnew || hasBook && span.Through > book.Through()+mostUnlabelled) {
		s.givesUp = true
	}
	if n.Labels != nil {
		return hasBook && holds
	}
	hasVotes := s.log.hasVotes(n.task.Reader, span)
	return s.hasCensuses(n.task, n.Cuts, true) && hasVotes && hasBook && holds
}

// hasCensuses gives a task its censuses, and reports whether it could. A note goes without one whose scope is lost, as at a cloudlet.
func (s *standIn) hasCensuses(t *Task, cuts ranking.Cuts, isNote bool) bool {
	if !s.log.knowsCensuses(t.Under.Needs(cuts)) {
		return false
	}
	scopes, err := s.responder.findCensuses(t, cuts, &s.log)
	if err == nil {
		maps.Copy(s.log.censuses, t.Censuses) // also those of no report, which are not kept
	}
	if isNote {
		scopes = slices.DeleteFunc(scopes, func(scope entries.Digest) bool { return s.noScope[scope] })
	}
	for _, closing := range t.Under.Closings() {
		if slices.Contains(scopes, closing.Scope.Digest) {
			s.log.lacks.scopes = append(s.log.lacks.scopes, closing.Scope)
		}
	}
	if err != nil && !errors.Is(err, errLacking) {
		s.givesUp = true
	}
	return err == nil && len(scopes) == 0
}

// answer returns the answer to a question, or nil if that must wait.
func (s *standIn) answer(w *waiting, hasNotes bool) []byte {
	if s.fails {
		return s.responder.Refuse(w.Task, ranking.DataLost)
	}
	if s.check != nil {
		s.log.lookUp(w.Reader) // Any fetch brings the check.
	}
	cut := s.log.cutFor(w.Task, w.At())
	if cut == nil {
		s.log.lacks.cuts = append(s.log.lacks.cuts, w)
		if hasNotes && s.check == nil {
			s.prepare(w)
		}
		return nil
	}
	if s.check != nil {
		return nil
	}
	if cut.refusal != "" {
		s.log.forgetRefusal(w.Task)
		return s.responder.Refuse(w.Task, cut.refusal)
	}
	if window := s.window(w.Task, cut.cuts, w.At()); window != nil && hasNotes {
		s.log.checkVotes(w.Reader, cut)
		return s.responder.Answer(w.Task, window, cut.hash)
	}
	return nil
}

// window returns a task's votes at a moment, or nil unless the log has all that answering takes.
func (s *standIn) window(t *Task, cuts ranking.Cuts, at tally.Moment) *tally.Window {
	span := replica.SpanOf(cuts, at)
	ready := s.log.hasVotes(t.Reader, span)
	if t.Counts() || t.BookLabels > 0 {
		ready = s.log.hasBookAfter(span.After) && ready
	}
	if !ready || t.Counts() && !s.hasCensuses(t, cuts, false) {
		return nil
	}
	return t.Closed(s.log.window(t.Reader, cuts))
}

// prepare counts the votes up to the learning cut, while a question about sums waits for the epoch's own.
func (s *standIn) prepare(w *waiting) {
	early := s.log.cutFor(w.Task, tally.Early)
	if w.Sums == nil || w.prepared || early == nil || early.refusal != "" {
		return
	}
	cuts := early.cuts
	cuts.Cut = cuts.LearnCut
	if window := s.window(w.Task, cuts, tally.Final); window != nil {
		s.responder.count(w.Task, window)
		w.prepared = true
	}
}

// readsBy reports whether the stand-in, which may be nil, has work left that may need votes by a vocabulary.
func (s *standIn) readsBy(v *vocabulary) bool {
	if s == nil {
		return false
	}
	return slices.ContainsFunc(s.responder.notes, func(n noted) bool { return n.task.by != nil && n.task.by.vocabulary == v }) ||
		slices.ContainsFunc(s.waiting, func(w *waiting) bool { return w.by.vocabulary == v && s.responder.Current(w.Task) })
}
