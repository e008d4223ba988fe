package rounds

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/rounds/replica"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// What a stand-in sends its cloudlet in place of the catalog, in one message after each ranking: the book and the censuses to keep,
// each report's event for the sake of photos and texts, and an excerpt of the catalog for its calls and its own board.

// results is a stand-in's part in that.
type results struct {
	unsent message.Results
	// most is the standing fetch's limit, as the cloudlet has it.
	most uint64
	// count names that of the last ranking that was labelled, and members are those of the last that was sent.
	count   message.Count
	members message.Members

	// renewal, unless nil, is what the cloudlet's next excerpt is to be made of. awaitsTurn is true while that is in the queue.
	renewal    *renewal
	awaitsTurn bool
	// answered is true if the Coordinator has had an answer since it last looked.
	answered bool
}

// unlabelled is a committed ranking that has counted the cloudlet.
type unlabelled struct {
	*Task
	cuts     ranking.Cuts
	isLatest bool
}

// ranked notes one.
func (s *standIn) ranked(by *sharedRules, scheme *tally.Scheme, k *knowledge, isLatest bool) {
	span := replica.SpanOf(k.cuts, tally.Final)
	s.ranksIn = max(s.ranksIn, k.epoch)
	if was := s.count; was.Epoch == k.epoch && was.Scheme == scheme.Digest && was.Span == span || span.Len() == 0 && !isLatest {
		return
	}
	s.unlabelled = slices.DeleteFunc(s.unlabelled, func(u unlabelled) bool { return u.Epoch == k.epoch })
	s.unlabelled = s.unlabelled[max(len(s.unlabelled)-maxRunning, 0):]
	task := by.task(&message.Question{Epoch: k.epoch, Sums: &bounds.Request{}}, scheme)
	s.unlabelled, s.hasNews = append(s.unlabelled, unlabelled{task, k.cuts, isLatest}), true
}

// label adds a ranking's Count and excerpt to the results. It reports false if it must wait.
func (s *standIn) label(u unlabelled) bool {
	span := replica.SpanOf(u.cuts, tally.Final)
	s.log.readFor(u.Task, &question{})
	if s.responder.closed.receive(u.Task) != nil || !s.log.hasVotes(u.Reader, span) || !s.hasCensuses(u.Task, u.cuts, true) {
		return false
	}
	window := u.Closed(s.log.window(u.Reader, u.cuts))
	s.count = message.Count{Epoch: u.Epoch, Scheme: u.Under.Digest, Span: span}
	if hasAll := len(u.Censuses) == len(u.Under.Needs(u.cuts)); hasAll && span.Len() > 0 { // The cloudlet knows of an empty window.
		s.addCount(s.count, membersOf(window, u.Under))
	}
	if u.isLatest && s.standing != nil {
		s.followExcerpt(u.Task, window)
	}
	return true
}

func membersOf(window *tally.Window, under *tally.Scheme) message.Members {
	shown, members := window.Shown(nil), message.Members{}
	for m := range window.EachMember(under) {
		members[shown.For(m.Seq)] = under.Events[m.Event].ID
	}
	return members
}

func (s *standIn) addCount(count message.Count, members message.Members) {
	count.Changed, s.members = members.ChangesFrom(s.members, count.Span), members
	s.unsent.Counts = append(s.unsent.Counts, count)
}

// labelAhead adds a guess at the next ranking's Count, if that has one of some events, and reports whether it has.
// The cloudlet then lists their photos before the ranking, as a busy one does. A guess names no scheme, so it answers no question.
func (s *standIn) labelAhead(epoch int64, under *tally.Scheme, events []catalog.ID) bool {
	window, _ := s.peer.heldSoFar(epoch)
	if window == nil {
		return false
	}
	members := membersOf(window, under)
	for _, event := range members {
		if slices.Contains(events, event) {
			s.addCount(message.Count{Epoch: epoch, Span: replica.SpanOf(window.Cuts, tally.Final)}, members)
			return true
		}
	}
	return false
}

// sendResults returns the message with the results so far, if there are any.
func (c *Coordinator) sendResults(s *standIn) []Message {
	if s.unsent.IsEmpty() {
		return nil
	}
	if most := c.mostAtOnce(s.peer); most != s.most && s.standing != nil && s.standing.hasBegun {
		s.unsent.Most, s.most = most, most
	}
	data := s.unsent.Encode()
	s.unsent = message.Results{}
	return []Message{{To: s.peer.ID, Data: data}}
}
