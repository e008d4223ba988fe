package rounds

import (
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/rounds/replica"
	"crest/internal/step/tally"
)

// A quiet cloudlet's side of the rounds. It is never sent the catalog. It affirms each cut unasked, with the votes that
// the hub lacks, and keeps the results that its stand-in there (standin.go) works out.

// quiet is a Responder's part in that.
type quiet struct {
	// standing is the task that goes on from cut to cut, or nil. It outlasts its link, so that the next can resume it.
	standing *Task
	// most is the standing task's limit, which Results may change.
	most uint64
	// affirmed are the last few different cuts that it has affirmed, oldest first, each with the first epoch that had it.
	affirmed []affirmedCut
	// hasSuccessor is true if a successor was standing by at the last of those.
	hasSuccessor bool

	// supplies counts those of this link, and supplied has the votes of the last few.
	supplies uint64
	supplied []supplied
	// members are those of the link's last Count.
	members message.Members
}

type affirmedCut struct {
	message.Check
	epoch int64
}

// keptChecks allows for the hubs' mark and for a note, after a cut that no ranking has counted yet.
const keptChecks = 3

// NoteSuccessor says whether a Copy has had a successor to go to.
func (r *Responder) NoteSuccessor(standsBy bool) { r.quiet.hasSuccessor = standsBy }

// votesKey is all that votes depend on, beside the reports.
type votesKey struct {
	reading
	onlyLate bool
}

type supplied struct {
	number uint64
	key    votesKey
	spans  replica.Spans
}

// The topics of fetches. Those that are not standing go by their IDs, and replace no other.
const ofStanding, ofFetch message.Topic = -1, -2

// WindowStart returns the time from which to count the reports of a Hello's Window.
func WindowStart(s rules.Settings, now time.Time) time.Time {
	if s.Window == rules.WindowAll {
		return time.Time{}
	}
	return now.Add(-time.Duration(s.Window) * s.Epoch())
}

// IsStanding reports whether Next goes on from the task.
func (t *Task) IsStanding() bool { return t.Fetch != nil && t.Fetch.Standing }

// IsLookup reports whether the task is for LookUp, and waits for no cut.
func (t *Task) IsLookup() bool { return t.Fetch != nil && t.Fetch.Lookup != nil }

// Prepares reports whether Prepare has work to do for the task.
func (t *Task) Prepares() bool { return t.Sums != nil || t.IsStanding() && t.At() == tally.Final }

func (t *Task) votesKey() votesKey {
	return votesKey{t.reading, t.IsLookup() && t.Fetch.Lookup.OnlyLate}
}

// sentFor returns the votes that the hub has of those that a task reads, or will have before the next supply.
func (q *quiet) sentFor(t *Task) replica.Spans {
	sent := t.Fetch.Held
	for _, s := range q.supplied {
		if s.number > t.Fetch.Received && s.key == t.votesKey() {
			sent = sent.With(s.spans...)
		}
	}
	return sent
}

// unsent returns the votes that a task's next supply must bring, or false if they are too many.
func (q *quiet) unsent(t *Task, wanted ...replica.Span) (replica.Spans, bool) {
	most, unsent := t.Fetch.Most, replica.Spans(wanted).Without(q.sentFor(t))
	if t.IsStanding() {
		most = q.most
	}
	return unsent, unsent.Len() <= min(most, message.MostVotes)
}

// supply returns a supply as a message, which must be sent.
func (r *Responder) supply(t *Task, s *message.Supply) []byte {
	r.quiet.noteSent(t, s)
	return r.encodeSupply(t, s)
}

func (r *Responder) encodeSupply(t *Task, s *message.Supply) []byte {
	if !t.IsLookup() {
		s.Epoch, s.At = t.Epoch, t.At()
	}
	return r.codec(t).EncodeSupply(t.ID, s)
}

func (q *quiet) noteSent(t *Task, s *message.Supply) {
	const kept = 64
	sent := supplied{key: t.votesKey()}
	for _, run := range s.Runs {
		sent.spans = append(sent.spans, run.Span)
	}
	if q.supplies++; len(sent.spans) > 0 {
		sent.number = q.supplies
		q.supplied = append(q.supplied[max(len(q.supplied)-kept+1, 0):], sent)
	}
}

// lastSupply ends a task. A cloudlet that has lost reports, or has too many, no longer goes on from cut to cut.
func (r *Responder) lastSupply(t *Task, s *message.Supply) []byte {
	if delete(r.tasks, t.key()); r.quiet.standing == t && (s.TooMany || s.Refusal == ranking.DataLost) {
		r.quiet.standing = nil
	}
	return r.supply(t, s)
}

// affirm is Answer for a fetch.
func (r *Responder) affirm(t *Task, window *tally.Window, hash uint64) []byte {
	span := replica.SpanOf(window.Cuts, t.At())
	unsent, fits := r.quiet.unsent(t, span)
	if !fits {
		return r.lastSupply(t, &message.Supply{TooMany: true})
	}
	s := &message.Supply{Affirms: true, Cuts: window.Cuts, Hash: hash, Runs: runsOf(window, unsent), Book: r.bookPart(t, span.After)}
	if t.At() == tally.Final {
		s.Digest = replica.Digest(window)
	}
	if isResumed := t.ID == 0 && t.Fetch.BookThrough != 0; isResumed { // One of them is likely to be the new leader's mark.
		for _, cut := range r.quiet.affirmed {
			s.Passes = append(s.Passes, cut.Check)
		}
	}
	data := r.lastSupply(t, s)
	check, before := message.Check{Cut: window.Cuts.Cut, Hash: hash}, r.quiet.affirmed
	if t.At() == tally.Final && t.IsStanding() && !slices.ContainsFunc(before, func(c affirmedCut) bool { return c.Check == check }) {
		r.quiet.affirmed = append(before[max(len(before)-keptChecks+1, 0):], affirmedCut{check, t.Epoch})
	}
	if t.start = span.After; t.At() != tally.Final && t.Rules.Settings.Lead() < firstLook { // The leader has no time to pass it on.
		t.drafts.late = [][]byte{data}
	}
	return data
}

func runsOf(window *tally.Window, spans replica.Spans) (runs []replica.Run) {
	for _, span := range spans {
		runs = append(runs, replica.RunOf(window, span))
	}
	return runs
}

// bookPart returns the labels that a fetch asks for, or nil.
func (r *Responder) bookPart(t *Task, after uint64) *tally.Book {
	if t.Fetch.BookThrough <= after {
		return nil
	}
	return r.book.Part(after, t.Fetch.BookThrough)
}

// sendAhead is Prepare for a standing task. It sends the votes so far, if they would hold up the affirmation.
func (r *Responder) sendAhead(t *Task, window *tally.Window, link Member, left time.Duration) (supply []byte, urgent bool) {
	unsent, fits := r.quiet.unsent(t, replica.SpanOf(window.Cuts, tally.Final))
	// Fewer would add less to the affirmation and its spare pieces than a packet of their own costs. That needs no spares at the early look,
	// which differs between cloudlets, and so keeps a large fleet's votes out of the burst at the cut.
	const fewest, fewestEarly = 8, 3
	isEarly := t.isEarlyLook(left) && unsent.Len() >= fewestEarly
	if !fits || !isEarly && unsent.Len() < fewest {
		return nil, false
	}
	s := &message.Supply{Runs: runsOf(window, unsent)}
	if supply = r.encodeSupply(t, s); !isEarly && !t.worthDrafting(len(supply), link, left) {
		return nil, false
	}
	r.quiet.noteSent(t, s)
	t.drafts.late = append(t.drafts.late, supply)
	return supply, left < plainUntil
}

// Next returns the task that follows a standing one which has been answered or refused, or else nil. It is to be answered as if the hub had sent it.
func (r *Responder) Next(t *Task, now time.Time) *Task {
	if r.quiet.standing != t || r.Current(t) {
		return nil
	}
	// After an outage the newest cut goes first. The hub fetches any other that it needs.
	const mostEpochsBehind, mostBehind = 2, 5 * time.Second
	s := t.Rules.Settings
	cut := cutName{t.Epoch, t.At()}.next(s)
	if now.Sub(s.End(cut.epoch)) > max(mostEpochsBehind*s.Epoch(), mostBehind) {
		cut = cutName{s.EpochOf(now) - 1, tally.Final}
	}
	held := r.quiet.sentFor(t).Without(replica.Spans{{Through: t.start}})
	next := *t
	if cut.epoch != t.Epoch {
		next.drafts = drafts{}
	}
	next.Question = &message.Question{
		ID: t.ID, Epoch: cut.epoch, Vocabulary: t.Vocabulary, Frame: message.Placed{Slot: t.Frame.Slot},
		Fetch: &message.Fetch{At: cut.at, Standing: true, Held: held, Received: r.quiet.supplies},
	}
	next.Urgent = s.End(cut.epoch).Sub(next.Due(s)) < urgentWithin
	r.tasks[next.key()], r.quiet.standing = &next, &next
	r.restOther(next.Vocabulary, next.Epoch)
	return &next
}

// resumeStanding returns the question with which a new link goes on sending votes. It starts from the last epoch that has ended.
func (r *Responder) resumeStanding(now time.Time) *message.Question {
	t := r.quiet.standing
	if now.IsZero() || r.frames[t.Frame.Slot].digest != t.frame || r.vocabularies[t.Vocabulary] != t.Words {
		return nil
	}
	s := t.Rules.Settings
	epoch := s.EpochOf(now) - 1
	f := &message.Fetch{At: tally.Final, Standing: true, Most: max(r.quiet.most, 2*r.quiet.sentFor(t).Len()), BookThrough: message.WholeBook}
	isUrgent := now.Sub(s.End(epoch)) < resumeAfter
	// The hub most likely has the earlier epochs' votes, from the last link or the last leader. If not, it asks, where there is time for that.
	if hasTime := !isUrgent && s.LearnAt(epoch+1).Sub(now) > resumeAfter; hasTime || r.quiet.hasSuccessor {
		for _, cut := range r.quiet.affirmed {
			if cut.epoch < epoch {
				f.Held = replica.Spans(nil).With(replica.Span{Through: cut.Cut})
			}
		}
	}
	return &message.Question{Epoch: epoch, Urgent: isUrgent, Vocabulary: t.Vocabulary, Frame: message.Placed{Slot: t.Frame.Slot}, Fetch: f}
}

// LookUp returns the message that answers a current task of which IsLookup is true. TakeNotes must come first.
func (r *Responder) LookUp(t *Task, log Log) ([]byte, error) {
	asked, reader := t.Fetch.Lookup, t.Reader
	unsent, fits := r.quiet.unsent(t, asked.Votes...)
	if !fits {
		return r.lastSupply(t, &message.Supply{TooMany: true}), nil
	}
	s := &message.Supply{Book: r.bookPart(t, asked.BookAfter), Censuses: tally.Censuses{}}
	if asked.OnlyLate {
		reader = reader.OfLate()
	}
	for _, check := range asked.Checks {
		if holds, err := log.Holds(check); err != nil {
			return nil, err
		} else if holds {
			s.Passes = append(s.Passes, check)
		}
	}
	for _, span := range unsent {
		window, err := log.Window(nil, reader, ranking.Census{After: span.After, Through: span.Through}.Cuts())
		if err != nil {
			return nil, err
		}
		s.Runs = append(s.Runs, replica.RunOf(window, span))
	}
	for _, milli := range asked.CutsAt {
		cut, err := log.CutAt(time.UnixMilli(milli))
		if err != nil {
			return nil, err
		}
		s.CutsAt = append(s.CutsAt, cut)
	}
	for _, scope := range asked.Censuses {
		if census := log.Census(scope); census != nil {
			s.Censuses[scope] = census
		}
	}
	return r.lastSupply(t, s), nil
}

// Kept is what Results leave for the rest of a cloudlet.
type Kept struct {
	Counts []Count
	// Excerpt is nil unless Sets.Committed has changed.
	Excerpt *tally.Scheme
}

// Count is a message.Count with all of its members.
type Count struct {
	message.Count
	Members message.Members
}

// Keep takes in a stand-in's results, before any later message. After an error the link must be closed.
func (r *Responder) Keep(results *message.Results, log Log) (kept Kept, err error) {
	if results.Restart {
		r.restart()
		r.quiet.standing, r.quiet.members, r.last.task = nil, nil, nil
		r.touches.all, r.touches.scanned = nil, nil
	}
	if results.Most != 0 {
		r.quiet.most = results.Most
	}
	for scope, census := range results.Censuses {
		log.KeepCensus(scope, census)
		for _, cached := range r.closed.censuses {
			delete(cached, scope)
		}
	}
	if part := results.Book; part != nil {
		if !r.book.Amend(part) {
			return kept, wire.ErrMalformed
		}
		log.KeepBook(&r.book, part.After)
	}
	for _, count := range results.Counts {
		r.quiet.members = count.Members(r.quiet.members)
		kept.Counts = append(kept.Counts, Count{count, r.quiet.members})
	}
	if results.Excerpt != nil {
		kept.Excerpt, err = r.takeExcerpt(results.Excerpt)
	}
	if results.KeepsExcerpt {
		r.schemes[0] = r.committed.heldSet
	}
	return kept, err
}

func (r *Responder) takeExcerpt(update *message.Update) (*tally.Scheme, error) {
	set, err := update.Apply(r.committed.set)
	if err != nil || r.newestRules == nil {
		return nil, wire.ErrMalformed
	}
	excerpt, err := tally.ParseScheme(r.newestRules, set)
	if err == nil {
		r.committed.heldSet = heldSet{set, excerpt.Digest}
	}
	return excerpt, err
}
