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
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// Responder is a cloudlet's side of the rounds. It is not safe for concurrent use.
type Responder struct {
	id      string
	library *Library

	frames, schemes slots
	committed       committedSet
	// tracks holds the scheme of each.
	tracks       [message.Tracks]heldSet
	vocabularies [2]*Vocabulary
	// setUp is the vocabulary in the cloudlet's settings, or nil.
	setUp *Vocabulary
	// borrowed is the last that a question on this link has lent it, or nil.
	borrowed *Vocabulary
	// askedIn holds the newest epoch so far when each was last asked by, or zero if it has not been since it came or rested.
	askedIn [2]int64
	// partial holds the parcels of a vocabulary so far.
	partial message.Parcel
	// readers are the latest two, the newest first.
	readers [2]keptReader

	// link is as in the last Hello.
	link uint32
	sent pool
	// tasks holds the unanswered question on each topic.
	tasks map[taskKey]*Task
	// counted holds the latest sums, newest last, for the pulls that follow a push.
	counted []counted
	// pushed holds the latest summaries, by the ID of their question.
	pushed map[uint64]*bounds.Summary
	last   lastPush
	closed closed

	book tally.Book
	// notes are the rankings that the book has yet to take in.
	notes []noted

	quiet   quiet
	touches touches
	// newestRules are those of the last standing fetch.
	newestRules *rules.Rules
}

type keptReader struct {
	reading
	*tally.Reader
}

type taskKey struct {
	epoch int64
	topic message.Topic
}

type counted struct {
	task *Task
	// sums are of the votes within the cuts.
	sums *tally.Sums
	cuts ranking.Cuts
	page tally.Page
	// censuses were the task's then.
	censuses tally.Censuses
}

// keptCounts allows for every job that a hub runs at once.
const keptCounts = 2 + maxRunning

// Task is a question, with the rules and the scheme that it was asked under.
type Task struct {
	*message.Question
	// Rules holds the frame, and Reader reads by Words.
	Rules  *rules.Rules
	Words  *Vocabulary
	Reader *tally.Reader
	// Under is nil if the question does not depend on a scheme.
	Under *tally.Scheme
	// Committed is nil unless the question has changed Sets.Committed.
	Committed *tally.Scheme
	// Censuses are set by TakeCensuses.
	Censuses tally.Censuses

	frame   entries.Digest
	reading reading
	// by and schemes are nil but at a stand-in.
	by      *sharedRules
	schemes *tally.Schemes
	// start is that of the window, once a fetch has been answered.
	start     uint64
	drafts    drafts
	earlyLook time.Duration
	// scopes came with the question. Reports that are carried in before its answer may need them again.
	scopes map[entries.Digest]tally.Scope
}

// Received is what a message from the hub leads to. Exactly one field is set.
type Received struct {
	Task *Task
	// Receipt is to be sent at once.
	Receipt  []byte
	Download *Download
	// Results are for Keep.
	Results *message.Results
}

// NewResponder starts from the rules that the cloudlet was set up with, and from
// whatever it has kept since. kept may be nil.
func NewResponder(id string, library *Library, first *rules.Rules, sets Sets, kept *Vocabulary) *Responder {
	own := first.Vocabulary()
	setUp := newVocabulary(own.Version, own)
	return NewResponderWith(id, library, first.Frame(), sets, setUp, kept).SetUpWith(setUp)
}

// SetUpWith gives r the vocabulary in the cloudlet's settings, to go back to if the hubs know neither of its last two. It returns r.
func (r *Responder) SetUpWith(v *Vocabulary) *Responder {
	r.setUp = v
	return r
}

// NewResponderWith is NewResponder, given the frame of the first rules, and their vocabulary or a later one than that.
func NewResponderWith(id string, library *Library, frame entries.Set, sets Sets, first, kept *Vocabulary) *Responder {
	if sets.Frames[0] == nil {
		sets.Frames[0] = frame
	}
	return &Responder{
		id: id, library: library, frames: slotsOf(sets.Frames), schemes: slotsOf(sets.Schemes),
		vocabularies: [2]*Vocabulary{first, kept}, committed: committedSet{heldSet: heldSet{set: sets.Committed}},
	}
}

// ForgetLog keeps only the rules and the schemes. It must follow any rewrite of the log.
func (r *Responder) ForgetLog() {
	*r = Responder{
		id: r.id, library: r.library, frames: r.frames, schemes: r.schemes, committed: r.committed,
		vocabularies: r.vocabularies, setUp: r.setUp, askedIn: r.askedIn, partial: r.partial, readers: r.readers,
	}
}

// Sets returns the frames and the schemes that the cloudlet holds.
func (r *Responder) Sets() (sets Sets) {
	for i := range message.Slots {
		sets.Frames[i], sets.Schemes[i] = r.frames[i].set, r.schemes[i].set
	}
	sets.Committed = r.committed.set
	return sets
}

// Vocabularies returns those that the cloudlet holds. Either may be nil.
func (r *Responder) Vocabularies() [2]*Vocabulary { return r.vocabularies }

// Hello starts a new link. It adds what the cloudlet holds to its first message.
func (r *Responder) Hello(hello message.Hello) []byte {
	r.restart()
	r.closed.scopes, r.closed.seenBy, r.borrowed = nil, map[entries.Digest]*Vocabulary{}, nil
	r.quiet = quiet{affirmed: r.quiet.affirmed, hasSuccessor: r.quiet.hasSuccessor}
	r.touches.relink()
	r.link, r.notes, hello.Book = hello.Link, nil, r.book.Last
	if hello.IsPost || hello.CanBeQuiet && r.committed.set != nil {
		hello.Committed = cmp.Or(r.committed.digest, r.committed.set.Digest())
	}
	if hello.Resumed == nil {
		r.counted = nil
	}
	for i := range message.Slots {
		hello.Frames[i], hello.Schemes[i] = r.frames[i].digest, r.schemes[i].digest
	}
	for i, v := range r.vocabularies {
		if v != nil {
			hello.Vocabularies[i], hello.Unruled[i] = v.Version, v.unruled()
		}
	}
	if r.setUp != nil && !slices.Contains(hello.Vocabularies[:], r.setUp.Version) {
		hello.SetUpWith = r.setUp.Version
	}
	hello.Partial = r.partial
	hello.Partial.Offset, hello.Partial.Data = len(r.partial.Data), nil
	return hello.Encode()
}

// restart forgets the questions so far, and all that later answers could build on.
func (r *Responder) restart() {
	r.sent, r.tasks, r.pushed = pool{}, map[taskKey]*Task{}, map[uint64]*bounds.Summary{}
	r.closed.told = map[entries.Digest]toldCensus{}
}

// Receive takes a message from the hub. After an error the link must be closed.
func (r *Responder) Receive(data []byte) (got Received, err error) {
	if message.IsResults(data) {
		got.Results, err = message.DecodeResults(data)
		return got, err
	}
	if !message.IsParcel(data) {
		got.Task, err = r.receiveQuestion(data)
		return got, err
	}
	parcel, err := message.DecodeParcel(data)
	if err == nil {
		got.Download, err = r.receiveParcel(parcel)
	}
	if got.Download == nil {
		got.Receipt = message.Receipt()
	}
	return got, err
}

func (r *Responder) receiveQuestion(data []byte) (*Task, error) {
	q, err := message.DecodeQuestion(data)
	if err != nil {
		return nil, err
	}
	return r.take(q, r.open)
}

// take makes a question current, given what finds the rules and the scheme of it and of each note.
func (r *Responder) take(q *message.Question, open func(*message.Question) (*Task, error)) (_ *Task, err error) {
	var committed *Task
	notes, scopes := r.notes, r.closed.scopes
	for _, note := range q.Notes {
		task := &Task{Question: note.Under}
		if note.Labels == nil {
			note.Under.Parts = q.Parts // for its scopes
			if task, err = open(note.Under); err != nil {
				return nil, err
			}
		}
		if r.notes = append(r.notes, noted{note, task, q.Heard()}); task.Under != nil && task.Epoch >= r.committed.epoch {
			committed, r.committed.epoch = task, task.Epoch
		}
	}
	task, err := open(q)
	if err != nil {
		return nil, err
	}
	if isHubsOwn := task.ID != 0 && task.Track == 0; isHubsOwn && task.Under != nil && !task.Tentative {
		committed = task
	}
	if committed != nil && r.committed.follow(committed) {
		task.Committed = committed.Under
	}
	if q.WantsTouches() {
		r.touches.most = q.Parts.MostBytes
	}
	if r.touches.isStale(q) { // Only what it has put in the slots counts.
		r.notes, r.closed.scopes = notes, scopes
		return task, nil
	}
	r.tasks[task.key()], task.earlyLook = task, earlyLookOf(r.id, task.Rules.Settings)
	if r.last.asked(task, task.frame); task.IsStanding() {
		r.quiet.standing, r.quiet.most, r.newestRules = task, task.Fetch.Most, task.Rules
	}
	return task, nil
}

// open takes in the rules, the scheme and the scopes that a question brings or names.
func (r *Responder) open(q *message.Question) (*Task, error) {
	task := &Task{Question: q}
	frame, err := r.frames.place(q.Frame, r.library)
	if err == nil {
		task.Rules, err = r.library.frame(frame)
	}
	if err != nil {
		return nil, fmt.Errorf("new rules: %w", err)
	}
	if task.Words, err = r.wordsOf(q); err != nil {
		return nil, err
	}
	task.Reader, task.frame = r.reader(task.Rules, task.Words), frame.digest
	if task.reading = r.readers[0].reading; q.Loan == nil {
		r.restOther(q.Vocabulary, q.Epoch)
	}

	if q.HasScheme() {
		scheme, err := r.placeScheme(q)
		if err == nil {
			task.Under, err = r.library.scheme(task.Rules, scheme)
		}
		if err == nil && q.Counts() {
			err = cmp.Or(r.closed.receive(task), r.keepSeenWords(q.Scopes))
		}
		if err != nil {
			return nil, fmt.Errorf("new catalog: %w", err)
		}
	}
	return task, nil
}

func (r *Responder) placeScheme(q *message.Question) (_ heldSet, err error) {
	if q.Track == 0 {
		return r.schemes.place(q.Scheme, r.library)
	}
	own := &r.tracks[q.Track-1]
	if q.Scheme.Update != nil {
		*own, err = r.library.apply(q.Scheme.Update, r.schemes[q.Scheme.From])
	}
	return *own, err
}

// reader returns the same Reader for as long as it gives the same votes.
func (r *Responder) reader(frame *rules.Rules, v *Vocabulary) *tally.Reader {
	switch wanted := (reading{v.Version, sendersOf(frame)}); wanted {
	case r.readers[0].reading:
	case r.readers[1].reading:
		r.readers[0], r.readers[1] = r.readers[1], r.readers[0]
	default:
		r.readers[0], r.readers[1] = keptReader{wanted, tally.ReaderBy(frame, v.shared)}, r.readers[0]
	}
	return r.readers[0].Reader
}

func (t *Task) key() taskKey {
	switch {
	case t.IsStanding():
		return taskKey{topic: ofStanding}
	case t.Fetch != nil:
		return taskKey{int64(t.ID), ofFetch}
	}
	return taskKey{t.Epoch, t.Topic()}
}

// Closed returns a window with the task's censuses.
func (t *Task) Closed(window *tally.Window) *tally.Window {
	closed := *window
	closed.Censuses = t.Censuses
	return &closed
}

// Current reports whether a task still wants an answer.
func (r *Responder) Current(t *Task) bool { return r.tasks[t.key()] == t }

// Answer returns the message that answers a current task, given the window at
// the task's cut and the log's hash there.
func (r *Responder) Answer(t *Task, window *tally.Window, hash uint64) []byte {
	if t.Fetch != nil {
		return r.affirm(t, window, hash)
	}
	if r.touches.follow(t, window) {
		return r.afterTouches(t, true, func() []byte { return r.answer(t, window, hash) })
	}
	return r.answer(t, window, hash)
}

func (r *Responder) answer(t *Task, window *tally.Window, hash uint64) []byte {
	answer := &message.Answer{Cuts: window.Cuts, Hash: hash, Censuses: r.closed.untold(t)}
	if t.At() == tally.Final {
		r.last.reach(&message.Check{Cut: window.Cuts.Cut, Hash: hash})
		answer.Doubts = window.Doubts()
	}
	if t.Sample != nil {
		if answer.Sample = r.sample(t, window); answer.Sample.Whole {
			answer.Book = r.bookFor(t, tally.Start(window.Cuts))
		}
	} else {
		sums := r.count(t, window)
		if answer.Sums = bounds.Answer(sums, t.Sums); t.WantsMoves() && !t.Under.Filtered() {
			answer.Moved = &message.Moved{Page: r.book.Page, Moves: sums.Moves}
		}
	}
	return r.finish(t, answer)
}

// Refuse is Answer for a cloudlet that cannot place the cut, or has lost reports.
func (r *Responder) Refuse(t *Task, reason ranking.Reason) []byte {
	if t.Fetch != nil {
		return r.lastSupply(t, &message.Supply{Refusal: reason})
	}
	return r.finish(t, &message.Answer{Refusal: reason})
}

func (r *Responder) finish(t *Task, answer *message.Answer) []byte {
	delete(r.tasks, t.key())
	t.scopes = nil
	data := r.codec(t).Encode(t.Question, answer)
	if answer.Sums != nil && answer.Sums.Summary != nil && !t.Under.Filtered() {
		if r.pushed[t.ID] = answer.Sums.Summary; len(r.pushed) > keptCounts {
			delete(r.pushed, slices.Min(slices.Collect(maps.Keys(r.pushed))))
		}
	}
	return data
}

func (r *Responder) codec(t *Task) message.Codec {
	return codec(t.Reader, r.id, r.pushed[t.ID-t.Since], t.drafts.last)
}

func codec(reader *tally.Reader, producer string, before *bounds.Summary, draft *bounds.Reply) message.Codec {
	return message.Codec{Extractor: reader.Extractor, Site: reader.Rules.Site(producer), Window: reader.Rules.Settings.Window, Before: before, Draft: draft}
}

func (r *Responder) sample(t *Task, window *tally.Window) *message.Evidence {
	drawn, floor := window.Sample(t.Sample.Query(t.Under), t.Sample.Limit)
	evidence := &message.Evidence{Load: window.Load(t.Sample.At), Floor: floor, Size: len(drawn)}
	r.sent.follow(t.Question, window.Cuts)
	for _, d := range drawn {
		if !r.sent.holds(d.Seq) {
			evidence.New = append(evidence.New, *d.Vote)
		}
	}
	if most := t.Sample.MostNew; most > 0 && len(evidence.New) > most {
		evidence.Withheld, evidence.New = true, nil
	}
	evidence.Whole = !evidence.Withheld && t.At() == tally.Final && uint64(len(drawn)) == evidence.Load.Reports && distinctDevices(drawn)
	r.sent.add(evidence.New)
	return evidence
}

func (r *Responder) count(t *Task, window *tally.Window) (sums *tally.Sums) {
	window = t.Closed(window)
	window.Book = &r.book
	for _, c := range slices.Backward(r.counted) {
		if !c.leadsTo(t, window.Cuts) {
			continue
		}
		if sums = c.sums; c.task.Epoch != t.Epoch {
			sums = sums.Clone()
		}
		if c.task.Epoch != t.Epoch || c.cuts.Cut < window.Cuts.Cut {
			window.CountOn(t.Under, sums, c.cuts.Cut)
		}
		if c.page != r.book.Page {
			sums.Moves = window.Moves(t.Under)
		}
		break
	}
	if sums == nil {
		sums = window.Count(t.Under)
	}
	r.counted = slices.DeleteFunc(r.counted, func(c counted) bool { return c.task.Epoch == t.Epoch })
	kept := keptCounts
	if len(window.Older) > 0 {
		kept = 2 // a long window's sums take megabytes
	}
	r.counted = append(slices.Delete(r.counted, 0, max(len(r.counted)-kept+1, 0)), counted{t, sums, window.Cuts, r.book.Page, t.Censuses})
	return sums
}

// leadsTo reports whether the sums for a task are c's and those of some newer votes. Where
// nothing fades, another epoch's will do, which spares a count of the whole log.
func (c counted) leadsTo(t *Task, cuts ranking.Cuts) bool {
	alike := c.task.Epoch == t.Epoch || t.Rules.Settings.Window == rules.WindowAll && maps.Equal(c.cuts.Closed, cuts.Closed)
	return alike && c.task.Under == t.Under && c.task.Reader == t.Reader && maps.Equal(c.censuses, t.Censuses) && c.cuts.Cut <= cuts.Cut
}
