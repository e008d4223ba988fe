package rounds

import (
	"errors"
	"maps"
	"slices"
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/rounds/replica"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// A busy cloudlet's side of parts (parts.go). It keeps the hub's set of its touches up to date, ahead of each answer.
// The hub can so tell whether an answer's part had all that it needed. Labels and censuses go to the cloudlet's disk
// unchecked, so it makes those only by a part for which the hub had heard all of their touches.

const (
	// A part is likely to lack something if over fewTouches are new, so an answer under it would be wasted.
	fewTouches = 32
	// A touch is kept until its last vote has been out of the window for touchEpochs, and while past epochs were asked about within keepTouchesFor.
	touchEpochs, keepTouchesFor = 2, time.Minute
)

// errUnheard ends work on a note or a scope whose part may lack something.
var errUnheard = errors.New("the hub had not heard all the touches of a part")

// touches is a Responder's part in that.
type touches struct {
	all map[string]*touch
	// scanned are the votes whose touches all holds, as each frame and reading gives them.
	scanned map[scanKey]replica.Spans
	// starts are those of the windows of the last few epochs, up to newest. None is dropped before the epoch keptUntil.
	starts            []uint64
	newest, keptUntil int64

	// The rest is of one link. told is the set that the hub has after so many messages, and fresh counts the touches that it lacks.
	told     entries.Set
	messages uint64
	fresh    int
	// most is the last MostBytes that was not zero.
	most int
	// rewoundAt is the number of the last message that rewound. unsent is that message, until Rewound has returned it.
	rewoundAt uint64
	unsent    []byte
}

type touch struct {
	// seq is that of the last vote that has it, and message the number of the one that tells the hub of it.
	seq, message uint64
}

type scanKey struct {
	reading
	frame entries.Digest
}

// relink keeps the touches, which the first message then tells all at once.
func (ts *touches) relink() {
	ts.told, ts.messages, ts.fresh, ts.rewoundAt, ts.unsent = nil, 0, len(ts.all), 0, nil
	for _, t := range ts.all {
		t.message = 1
	}
}

// add returns the number of the message that tells of a touch.
func (ts *touches) add(text []byte, seq uint64) uint64 {
	t := ts.all[string(text)]
	if t == nil {
		if ts.all == nil {
			ts.all = map[string]*touch{}
		}
		t = &touch{message: ts.messages + 1}
		ts.all[string(text)], ts.fresh = t, ts.fresh+1
	}
	t.seq = max(t.seq, seq)
	return t.message
}

// follow adds the touches of a task's window, and reports whether the hub wants any that it lacks.
func (ts *touches) follow(t *Task, window *tally.Window) bool {
	if !t.WantsTouches() {
		return false
	}
	span, key := replica.SpanOf(window.Cuts, t.At()), scanKey{t.reading, t.frame}
	ts.age(t.Epoch, span.After, t.Rules.Settings)
	toucher := catalog.NewToucher(t.Rules)
	for _, unseen := range (replica.Spans{span}).Without(ts.scanned[key]) {
		window.EachTouch(toucher, unseen.After, unseen.Through, func(text []byte, seq uint64) { ts.add(text, seq) })
	}
	if _, known := ts.scanned[key]; !known && (ts.scanned == nil || len(ts.scanned) >= message.Slots) {
		ts.scanned = map[scanKey]replica.Spans{}
	}
	ts.scanned[key] = ts.scanned[key].With(span)
	for _, text := range t.Censuses.Touches() {
		ts.add([]byte(text), span.Through)
	}
	return ts.fresh > 0
}

// age drops the touches of old votes, given the start of an epoch's window.
func (ts *touches) age(epoch int64, start uint64, s rules.Settings) {
	if epoch < ts.newest-touchEpochs {
		ts.keepOld(s)
	}
	if epoch <= ts.newest {
		return
	}
	if ts.newest, ts.starts = epoch, append(ts.starts[max(len(ts.starts)-touchEpochs, 0):], start); epoch < ts.keptUntil {
		return
	}
	maps.DeleteFunc(ts.all, func(_ string, t *touch) bool { return t.seq <= ts.starts[0] })
	for key, spans := range ts.scanned {
		ts.scanned[key] = spans.Without(replica.Spans{{Through: ts.starts[0]}})
	}
}

// keepOld follows a use of old touches. A slow link would otherwise tell them and drop them for ever.
func (ts *touches) keepOld(s rules.Settings) {
	ts.keptUntil = ts.newest + touchEpochs + int64(keepTouchesFor/s.Epoch())
}

// require adds the touches of some windows and censuses, and fails unless the hub had heard them all within so many messages.
func (ts *touches) require(heard uint64, r *rules.Rules, censuses tally.Censuses, windows ...*tally.Window) error {
	toucher, last := catalog.NewToucher(r), uint64(0)
	for _, w := range windows {
		span := replica.SpanOf(w.Cuts, tally.Final)
		w.EachTouch(toucher, span.After, span.Through, func(text []byte, seq uint64) { last = max(last, ts.add(text, seq)) })
		for _, text := range censuses.Touches() {
			last = max(last, ts.add([]byte(text), span.Through))
		}
	}
	if last <= heard {
		return nil
	}
	ts.keepOld(r.Settings)
	return errUnheard
}

// nextTouches returns the next message, which must be sent. It also rewinds if the set's changes take too many bytes.
func (r *Responder) nextTouches(rewinds bool) message.Touches {
	ts := &r.touches
	set := entries.Set(slices.Sorted(maps.Keys(ts.all)))
	m := message.Touches{Update: message.NewQuickUpdate(ts.told, set), Rewinds: rewinds, Book: r.book.Last}
	if m.Update.Size() > ts.most {
		m.Update, m.Rewinds, set, ts.all, ts.scanned = nil, true, nil, nil, nil
	}
	if ts.told, ts.messages, ts.fresh = set, ts.messages+1, 0; m.Rewinds {
		ts.rewoundAt, r.notes, r.closed.scopes = ts.messages, nil, nil
		maps.DeleteFunc(r.tasks, func(_ taskKey, t *Task) bool { return t.Fetch == nil })
	}
	return m
}

// Rewound returns a message that must be sent at once, or nil. It must follow each TakeNotes of a cloudlet whose Hello had TakesParts.
func (r *Responder) Rewound() (data []byte) {
	data, r.touches.unsent = r.touches.unsent, nil
	return data
}

// afterTouches returns the message with the new touches, and with what answer returns unless that would be wasted.
// If it would, and the task's cut has passed, the hub asks again.
func (r *Responder) afterTouches(t *Task, isAtCut bool, answer func() []byte) []byte {
	isWasted := r.touches.fresh > fewTouches && t.Under.IsPart() && t.Matches()
	m := r.nextTouches(false)
	switch {
	case m.Rewinds:
	case !isWasted:
		m.Then = answer()
	case isAtCut:
		m.Declines = t.ID
		delete(r.tasks, t.key())
	}
	return m.Encode()
}

// sinceAsked returns the message that answers a task, but with all touches that the hub had not heard when it made the task's part. It is nil if that declines.
func (ts *touches) sinceAsked(t *Task, answer []byte) []byte {
	if answer = message.AfterTouches(answer); answer == nil {
		return nil
	}
	var unheard entries.Set
	for text, touch := range ts.all {
		if touch.message > t.Heard() {
			unheard = append(unheard, text)
		}
	}
	slices.Sort(unheard)
	return message.Touches{Update: message.NewQuickUpdate(nil, unheard), Then: answer}.Encode()
}

// isStale reports whether a question left the hub before that had heard of the last rewind.
func (ts *touches) isStale(q *message.Question) bool {
	return q.Parts != nil && q.Parts.Heard < ts.rewoundAt
}
