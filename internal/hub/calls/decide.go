package calls

import (
	"context"
	"errors"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/call"
)

// Why a decision changed nothing.
var (
	ErrMissed = errors.New("this scene has a message or a decision that you have not seen, so nothing was changed; read it again")
	ErrNoUndo = errors.New(`"undo" must be that of an earlier decision on this call`)
)

// Outcome is what a decision did.
type Outcome struct {
	// Changed counts the scenes that got another state, and Left those that kept theirs because they had news.
	Changed int `json:"changed"`
	Left    int `json:"left"`
	// Undo names the decision, for one that takes it back.
	Undo uint64 `json:"undo"`
}

// verdict is an Outcome as the index keeps it.
type verdict struct {
	Outcome
	ID     string
	Missed bool
}

// change is what a decision replaced at one scene, whose history was then so long.
type change struct {
	Was     call.State
	History int
}

// Decide sets a scene's state at every hub. The error may be ErrMissed or ErrNoUndo.
func (r *Register) Decide(ctx context.Context, d call.Decision, at time.Time) error {
	_, err := r.Rule(ctx, d, at)
	return err
}

// Rule is Decide, and says what the decision did.
func (r *Register) Rule(ctx context.Context, d call.Decision, at time.Time) (Outcome, error) {
	err := r.viewWhole(ctx, func(x index) error {
		// Its author may have read another hub that is ahead of this one. The journal's order then decides.
		sc := x.named(idName(d.ID))
		if sc != nil && r.mayBeOfLostHistory(sc, &d) {
			return ErrMissed
		}
		if sc != nil && (d.Seen > sc.History || d.Undo > r.journal.CallEntries()) {
			return nil
		}
		return x.check(&d)
	})
	if err != nil {
		return Outcome{}, err
	}
	n, err := r.journal.AddCalls(&call.Entry{At: at.UTC(), Decision: &d})
	if err != nil {
		return Outcome{}, err
	}
	if err := r.catchUpTo(ctx, n, Patience); err != nil {
		return Outcome{}, err
	}
	var v verdict
	err = r.viewWhole(ctx, func(x index) error {
		if !x.getJSON(key(outcomesTable, n), &v) {
			return ErrBehind
		}
		return nil
	})
	if err == nil && v.Missed {
		err = ErrMissed
	}
	return v.Outcome, err
}

// mayBeOfLostHistory is true of each author's first decision on a scene that has had news since a restore. The version that they
// saw may be of the history that was lost, with other words in it. No number can tell, so they are asked once to read it again.
func (r *Register) mayBeOfLostHistory(sc *scene, d *call.Decision) bool {
	if sc.Retold == 0 || d.Seen == 0 || d.Undo != 0 || d.State == call.Open {
		return false
	}
	type view struct {
		scene, by string
		restore   uint64
	}
	_, cautioned := r.cautioned.LoadOrStore(view{sc.ID, d.By, sc.Retold}, true)
	return !cautioned
}

// viewWhole reads an index that has the whole journal. A partial one may put the same calls in other scenes.
func (r *Register) viewWhole(ctx context.Context, read func(index) error) error {
	if err := r.CatchUp(ctx, Patience); err != nil {
		return err
	}
	return r.view(func(x index) error {
		if r.recent.Load() != nil {
			return ErrBehind
		}
		return read(x)
	})
}

// check says why a decision would do nothing.
func (x index) check(d *call.Decision) error {
	sc := x.named(idName(d.ID))
	var undone verdict
	switch {
	case sc == nil:
		return ErrNotFound
	case d.Undo != 0 && (!x.getJSON(key(outcomesTable, d.Undo), &undone) || undone.ID != d.ID):
		return ErrNoUndo
	case d.Undo != 0 || d.Seen == 0:
		return nil
	}
	missesNews := d.State != call.Open && d.Seen < sc.Alarmed
	missesClose := d.State != call.Closed && sc.State == call.Closed && d.Seen < sc.Ended
	if missesNews || missesClose || d.Seen > sc.History {
		return ErrMissed
	}
	return nil
}

func (s sorter) decide(d *call.Decision, act access.Act) {
	v := verdict{Outcome{Undo: s.head.Entries}, d.ID, s.check(d) != nil}
	switch {
	case v.Missed:
	case d.Undo != 0:
		s.undo(d.Undo, act, &v.Outcome)
		v.Missed = v.Changed == 0 && v.Left > 0
	default:
		s.decideAll(d, act, &v.Outcome)
	}
	s.putJSON(key(outcomesTable, s.head.Entries), v)
}

func (s sorter) decideAll(d *call.Decision, act access.Act, o *Outcome) {
	sc, made := s.named(idName(d.ID)), &Decision{d.State, act}
	// One who saw this scene saw the others as they stood at its last news, or later.
	seenAll := d.SeenAll
	if seenAll == 0 && d.Seen != 0 {
		seenAll = sc.Raised
	}
	// After a restore this scene may have come again behind others, which then have the later times.
	isNewer := func(other *scene) bool { return other.Raised > seenAll || d.SeenAll == 0 && other.Last > sc.Last }
	s.apply(sc, made, o)
	if !d.Sender || sc.shared() {
		return
	}
	for other := range s.scenesOf(sc.Sender) {
		switch {
		case other.shared() || other.State == d.State || other.State == call.Closed && d.State == call.Acknowledged:
		case d.State != call.Open && seenAll != 0 && isNewer(other):
			o.Left++
		default:
			s.apply(other, made, o)
		}
	}
}

// undo gives each scene that an entry changed its state back, unless something has happened there since.
func (s sorter) undo(entry uint64, act access.Act, o *Outcome) {
	for changes := range s.scan(key(changesTable, entry), nil, false) {
		var c change
		s.getJSON(changes.Key(), &c)
		if sc := s.scene(lastNumber(changes.Key())); sc.History == c.History {
			s.apply(sc, &Decision{c.Was, act}, o)
		} else {
			o.Left++
		}
	}
}

// apply records a decision at a scene, even one that leaves its state as it is.
func (s sorter) apply(sc *scene, d *Decision, o *Outcome) {
	was := sc.State
	s.change(sc, func() {
		s.set(sc, d)
		if d.State == call.Open && was != call.Open {
			s.alarm(sc)
		}
	})
	if was != d.State {
		o.Changed++
		s.putJSON(key(changesTable, s.head.Entries, sc.number), change{was, sc.History})
	}
}

// set leaves a scene its turn, so that one which is opened again is back at its place in the wait.
func (s sorter) set(sc *scene, d *Decision) {
	s.noteDecision(sc, d)
	if d.State == call.Closed && sc.State != call.Closed {
		sc.Ended = sc.History
	}
	sc.State, sc.Decision = d.State, sc.History
}
