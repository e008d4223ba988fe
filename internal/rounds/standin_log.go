package rounds

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/rounds/replica"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// logCopy is a stand-in's Log: what its cloudlet has supplied on this link. Asked for anything else, it notes that, and fails with errLacking.
// What is given to it to keep goes back to the cloudlet.
type logCopy struct {
	of *standIn
	*heldLog
	// earlier is another link's, until the first supply has shown whether it is of this log.
	earlier *heldLog
	// task is the one that it is being read for, and asked that one's question, if any.
	task  *Task
	asked *question
	lacks lacks

	// used are the votes that have lately been read, the latest last.
	used []usedVotes
	cuts map[cutKey]*affirmed
	// cutsAt is by Unix milliseconds.
	cutsAt map[int64]uint64
	// checks says whether the log passes through each.
	checks map[message.Check]bool
	// The cloudlet has no census of a closing after the epoch since, but those that this stand-in has taken and still holds.
	since   int64
	hasBook bool
	// newest is the highest epoch that has been affirmed. start is that of the last window whose epoch has ended.
	newest int64
	start  uint64
	// newestCuts are those of the window that reaches furthest.
	newestCuts ranking.Cuts
}

type usedVotes struct {
	key   votesKey
	span  replica.Span
	epoch int64
}

// cutName names one of an epoch's cuts.
type cutName struct {
	epoch int64
	at    tally.Moment
}

var momentsInOrder = []tally.Moment{tally.Early, tally.Late, tally.Final}

func (c cutName) before(other cutName) bool {
	return c.epoch < other.epoch || c.epoch == other.epoch && slices.Index(momentsInOrder, c.at) < slices.Index(momentsInOrder, other.at)
}

func (c cutName) next(s rules.Settings) cutName {
	switch _, learnsAgain := s.LearnAgainAt(c.epoch); {
	case c.at == tally.Final:
		return cutName{c.epoch + 1, tally.Early}
	case c.at == tally.Early && learnsAgain:
		return cutName{c.epoch, tally.Late}
	}
	return cutName{c.epoch, tally.Final}
}

// cutKey has a frame too, since that gives the cuts' times.
type cutKey struct {
	cutName
	frame entries.Digest
}

// affirmed is a cloudlet's word on a cut.
type affirmed struct {
	refusal ranking.Reason
	cuts    ranking.Cuts
	hash    uint64
	// unchecked is set at an epoch's own cut, until the copy has been compared with it.
	unchecked *votesDigest
}

// votesDigest is a cloudlet's word on its window's votes, as they are read in one way.
type votesDigest struct {
	key votesKey
	sum uint32
}

// lacks is what a stand-in's work has had to stop for.
type lacks struct {
	cuts    []*waiting
	lookups []*lookup
	scopes  []catalog.ScopeID
}

// lookup is what is lacking under one frame and one vocabulary.
type lookup struct {
	lookupKey
	message.Lookup
	epoch     int64
	wantsBook bool
	// holdsUp are the questions that wait for it. All do if it has a nil.
	holdsUp []*question
}

type lookupKey struct {
	frame      *frame
	vocabulary string
	onlyLate   bool
}

func newLogCopy(of *standIn, epoch int64) logCopy {
	return logCopy{
		of: of, heldLog: newHeldLog(of.link.hello), since: epoch, cuts: map[cutKey]*affirmed{},
		cutsAt: map[int64]uint64{}, checks: map[message.Check]bool{},
	}
}

// readFor says whose needs the following calls are. A note that brings its labels has no rules, and goes with those of the question.
func (l *logCopy) readFor(t *Task, asked *question) {
	if l.task, l.asked = t, asked; t.by == nil {
		l.task = l.of.newest
	}
}

// lookUp returns the lookup that will go with a reader's votes.
func (l *logCopy) lookUp(reader *tally.Reader) *lookup {
	key := lookupKey{l.task.by.frame, reader.Vocabulary, reader.OnlyLate}
	i := slices.IndexFunc(l.lacks.lookups, func(other *lookup) bool { return other.lookupKey == key })
	if i < 0 {
		i, l.lacks.lookups = len(l.lacks.lookups), append(l.lacks.lookups, &lookup{lookupKey: key, epoch: l.task.Epoch, Lookup: message.Lookup{OnlyLate: key.onlyLate}})
	}
	found := l.lacks.lookups[i]
	found.holdsUp = withItem(found.holdsUp, l.asked)
	return found
}

func (l *lookup) isEmpty() bool {
	return len(l.Votes)+len(l.CutsAt)+len(l.Checks)+len(l.Censuses) == 0 && !l.wantsBook
}

func withItem[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

func (l *logCopy) keyOf(reader *tally.Reader) votesKey {
	return votesKey{reading{reader.Vocabulary, l.task.reading.senders}, reader.OnlyLate}
}

func (l *logCopy) hasVotes(reader *tally.Reader, span replica.Span) bool {
	const kept = 8
	use := usedVotes{l.keyOf(reader), span, l.newest}
	l.used = slices.DeleteFunc(l.used, func(u usedVotes) bool {
		return u.key == use.key && u.span.After == span.After && u.span.Through <= span.Through
	})
	l.used = append(l.used[max(len(l.used)-kept+1, 0):], use)
	lacking := l.replica(use.key).Lacks(span)
	if len(lacking) > 0 {
		wanted := l.lookUp(reader)
		wanted.Votes = wanted.Votes.With(lacking...)
	}
	return len(lacking) == 0
}

func (l *logCopy) window(reader *tally.Reader, cuts ranking.Cuts) *tally.Window {
	return l.replica(l.keyOf(reader)).Window(reader.Rules.Site(l.of.peer.ID), cuts)
}

// checkVotes panics unless the copy has the very votes that the cloudlet has affirmed, since only a bug can make them differ.
// As after any panic of a stand-in, the copy is then dropped, and the cloudlet answers for itself.
func (l *logCopy) checkVotes(reader *tally.Reader, cut *affirmed) {
	if want := cut.unchecked; want != nil && want.key == l.keyOf(reader) {
		if replica.Digest(l.window(reader, cut.cuts)) != want.sum {
			panic(fmt.Errorf("the hub's copy of the votes of %s differs from that cloudlet's own, up to report %d", l.of.peer.ID, cut.cuts.Cut))
		}
		cut.unchecked = nil
	}
}

// Window implements Log.
func (l *logCopy) Window(near *Task, reader *tally.Reader, cuts ranking.Cuts) (*tally.Window, error) {
	if near != nil {
		l.readFor(near, l.asked)
	}
	if !l.hasVotes(reader, replica.SpanOf(cuts, tally.Final)) {
		return nil, errLacking
	}
	return l.window(reader, cuts), nil
}

// CutAt implements Log.
func (l *logCopy) CutAt(t time.Time) (uint64, error) {
	cut, known := l.cutsAt[t.UnixMilli()]
	if !known {
		wanted := l.lookUp(l.task.Reader)
		wanted.CutsAt = withItem(wanted.CutsAt, t.UnixMilli())
		return 0, errLacking
	}
	return cut, nil
}

// Holds implements Log.
func (l *logCopy) Holds(check message.Check) (bool, error) {
	holds, known := l.checks[check]
	if !known {
		wanted := l.lookUp(l.task.Reader)
		wanted.Checks = withItem(wanted.Checks, check)
		return false, errLacking
	}
	return holds, nil
}

// knowsCensuses reports whether Census can tell for some closings.
func (l *logCopy) knowsCensuses(closings []tally.Closing) bool {
	knows := true
	for _, closing := range closings {
		if _, known := l.censuses[closing.Scope.Digest]; !known && closing.Scope.Epoch <= l.since {
			wanted := l.lookUp(l.task.Reader)
			wanted.Censuses, knows = withItem(wanted.Censuses, closing.Scope.Digest), false
		}
	}
	return knows
}

// Census implements Log, once knowsCensuses is true.
func (l *logCopy) Census(scope entries.Digest) *tally.Census { return l.censuses[scope] }

// KeepCensus implements Log.
func (l *logCopy) KeepCensus(scope entries.Digest, census *tally.Census) {
	unsent := &l.of.unsent
	if unsent.Censuses == nil {
		unsent.Censuses = tally.Censuses{}
	}
	l.censuses[scope], unsent.Censuses[scope] = census, census
}

// KeepBook implements Log.
func (l *logCopy) KeepBook(book *tally.Book, changedAfter uint64) {
	if unsent := l.of.unsent.Book; unsent != nil {
		changedAfter = min(changedAfter, unsent.After)
	}
	l.of.unsent.Book = book.Part(changedAfter, book.Through())
}

// hasBookAfter reports whether the responder's book has all of the cloudlet's labels after a seq.
func (l *logCopy) hasBookAfter(seq uint64) bool {
	if l.hasBook && l.of.responder.book.After <= seq {
		return true
	}
	wanted := l.lookUp(l.task.Reader)
	if !wanted.wantsBook || seq < wanted.BookAfter {
		wanted.wantsBook, wanted.BookAfter = true, seq
	}
	return false
}

// bookThrough returns the end of the part of the book that it lacks.
func (l *logCopy) bookThrough() uint64 {
	if !l.hasBook {
		return message.WholeBook
	}
	return l.of.responder.book.After
}

// cutFor returns what the cloudlet has said of a cut of a task's epoch, or nil.
func (l *logCopy) cutFor(t *Task, at tally.Moment) *affirmed {
	return l.cuts[cutKey{cutName{t.Epoch, at}, t.frame}]
}

// forgetRefusal has the cloudlet asked again next time, since the cause may pass.
func (l *logCopy) forgetRefusal(t *Task) { delete(l.cuts, cutKey{cutName{t.Epoch, t.At()}, t.frame}) }

// take takes in the supply of a fetch.
func (l *logCopy) take(f *fetch, s *message.Supply) error {
	if was := l.earlier; was != nil && slices.Contains(s.Passes, was.reach) {
		l.adopt(was, was.reach.Cut)
	}
	l.earlier = nil
	for _, run := range s.Runs {
		l.replica(f.votesKey()).Add(run)
	}
	if book := &l.of.responder.book; s.Book != nil && l.hasBook {
		book.Prepend(s.Book)
	} else if s.Book != nil {
		*book, l.hasBook = *s.Book, true
	}
	if asked := f.Fetch.Lookup; asked != nil {
		if len(s.CutsAt) != len(asked.CutsAt) {
			return errContradiction
		}
		for i, milli := range asked.CutsAt {
			l.cutsAt[milli] = s.CutsAt[i]
		}
		for _, check := range asked.Checks {
			l.checks[check] = false
		}
		for _, scope := range asked.Censuses {
			if l.censuses[scope] == nil {
				l.censuses[scope] = s.Censuses[scope]
			}
		}
	}
	for _, check := range s.Passes {
		l.checks[check] = true
	}
	if f.Check != nil {
		l.checks[*f.Check] = true
	}
	if s.Affirms {
		return l.takeCuts(f, s)
	}
	return nil
}

func (l *logCopy) takeCuts(f *fetch, s *message.Supply) error {
	settings, whole := f.Rules.Settings, s.Cuts
	whole.Cut = tally.Stop(s.Cuts, s.At)
	if err := tally.CheckCuts(whole, settings.Window); err != nil {
		return err
	}
	early := s.Cuts // Each cut of an epoch gives its learning cut too.
	early.Cut = 0
	l.cuts[cutKey{cutName{s.Epoch, tally.Early}, f.frame}] = &affirmed{cuts: early}
	cut := &affirmed{cuts: s.Cuts, hash: s.Hash}
	if l.cuts[cutKey{cutName{s.Epoch, s.At}, f.frame}] = cut; s.At == tally.Final {
		cut.unchecked = &votesDigest{f.votesKey(), s.Digest}
		check := message.Check{Cut: s.Cuts.Cut, Hash: s.Hash}
		l.checks[check], l.start = true, max(l.start, tally.Start(s.Cuts))
		if l.noteReach(check); l.reach == check {
			l.newestCuts = s.Cuts
		}
	}
	for age, cut := range s.Cuts.Earlier {
		l.cutsAt[settings.End(s.Epoch-1-int64(age)).UnixMilli()] = cut
	}
	for ruling, at := range f.Rules.ClosedAt(s.Epoch) { // Closed leaves out a cut that is the window's start.
		l.cutsAt[at.UnixMilli()] = max(s.Cuts.Closed[ruling], tally.Start(s.Cuts))
	}
	if f.IsStanding() {
		l.newest = max(l.newest, s.Epoch)
	}
	return nil
}

// lastChecks returns the furthest few that the log passes through.
func (l *logCopy) lastChecks() (checks []message.Check) {
	for check, passes := range l.checks {
		if passes && check.Cut <= l.reach.Cut {
			checks = append(checks, check)
		}
	}
	slices.SortFunc(checks, func(a, b message.Check) int { return cmp.Compare(a.Cut, b.Cut) })
	return checks[max(len(checks)-keptChecks, 0):]
}

// trim drops what the latest epochs and the backlog have no more use for. No fetch may be open that builds on it.
func (l *logCopy) trim(standing *fetch) {
	const keptEpochs = 2
	settings, oldest := standing.Rules.Settings, l.newest-keptEpochs
	l.used = slices.DeleteFunc(l.used, func(u usedVotes) bool { return u.epoch < oldest })
	maps.DeleteFunc(l.cuts, func(key cutKey, _ *affirmed) bool { return key.epoch < oldest })
	needed := l.of.responder.closed.censuses
	maps.DeleteFunc(l.censuses, func(scope entries.Digest, _ *tally.Census) bool {
		return needed[1] != nil && needed[0][scope] == nil && needed[1][scope] == nil
	})
	l.since = max(l.since, oldest)
	start := uint64(message.WholeBook)
	for _, cut := range l.cuts {
		if cut.refusal == "" {
			start = min(start, tally.Start(cut.cuts))
		}
	}
	if start == message.WholeBook {
		return
	}
	wanted := map[votesKey]replica.Spans{standing.votesKey(): {{After: start, Through: message.WholeBook}}}
	for _, u := range l.used {
		wanted[u.key], start = wanted[u.key].With(u.span), min(start, u.span.After)
	}
	for key, votes := range l.votes {
		if votes.Keep(wanted[key]); len(wanted[key]) == 0 {
			delete(l.votes, key)
		}
	}
	if book := &l.of.responder.book; l.hasBook {
		*book = *book.Part(start, book.Through())
	}
	maps.DeleteFunc(l.checks, func(check message.Check, _ bool) bool { return check.Cut < start })
	if before := settings.End(oldest - int64(settings.Window) - 1).UnixMilli(); settings.Window != rules.WindowAll {
		maps.DeleteFunc(l.cutsAt, func(milli int64, _ uint64) bool { return milli < before })
	}
}
