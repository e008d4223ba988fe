package calls

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// Why a decision changed nothing.
var (
	ErrMissed = errors.New("this call has a message or a decision that you have not seen, so nothing was changed; read it again")
	ErrNoUndo = errors.New(`"undo" must be that of an earlier decision on this call`)
)

// errAhead means that a decision's maker has seen more than this hub has.
var errAhead = errors.New("the decision is ahead of the index")

// errRepeated means that the journal has the decision already.
var errRepeated = errors.New("the decision is a retry")

// applyPatience is how long a decision that is committed may take to reach its rows, of which a flood's has many.
const applyPatience = 10 * Patience

// Outcome is what a decision did.
type Outcome struct {
	// Changed counts the rows that got another state, and Left those that kept theirs because they had news.
	Changed int `json:"changed"`
	Left    int `json:"left"`
	// Undo names the decision, for one that takes it back.
	Undo uint64 `json:"undo"`
	// Mirrored, at a cloudlet that has a mirror, says whether the decision would outlast the cloudlet's disk.
	Mirrored *bool `json:"mirrored,omitempty"`
}

// verdict is what the index keeps of an entry's decision.
type verdict struct {
	ID      string
	Key     uint64
	Changed int
	Missed  bool
}

// change is the state that a decision replaced in one row, which then had that version.
type change struct {
	Was     call.State
	Version int
}

// Decide sets a row's state at every hub. The error may be ErrMissed or ErrNoUndo.
func (r *Register) Decide(ctx context.Context, d call.Decision, at time.Time) error {
	_, err := r.Rule(ctx, d, at)
	return err
}

// Rule is Decide, and says what the decision did.
func (r *Register) Rule(ctx context.Context, d call.Decision, at time.Time) (Outcome, error) {
	d.Key = keyOf(&d)
	return r.ruleOnce(ctx, d, at, allowAny)
}

// keyOf returns the same Key for each retry of a request, and else a random one.
func keyOf(d *call.Decision) uint64 {
	if d.Attempt == "" {
		return max(rand.Uint64(), 1)
	}
	alone := *d
	alone.Also = nil
	request, _ := json.Marshal([]any{&alone, d.Also}) // These types always encode.
	return max(hashOf(d.Attempt, string(request)), 1)
}

func (x index) storedHead() (at head) {
	x.getJSON(key(headTable), &at)
	return at
}

// entryOf returns the entry that has a decision, or 0.
func (x index) entryOf(decisionKey uint64) (n uint64) {
	x.load(key(attemptsTable, decisionKey), func(c coder) { numbers(c, &n) })
	return n
}

// permit may refuse a decision that is no retry, by the index that its effect is worked out from. It may set its Beside.
type permit func(index, *call.Decision) error

func allowAny(index, *call.Decision) error { return nil }

// ruleOnce takes a decision that has its Key.
func (r *Register) ruleOnce(ctx context.Context, d call.Decision, at time.Time, allow permit) (Outcome, error) {
	d.Site, d.Restored = r.Site, r.Restored()
	basis := r.journal.CallEntries()
	left, err := r.prepare(ctx, &d, at, allow)
	if errors.Is(err, errAhead) { // its maker has read another hub, and this one has all of that once it has an entry of its own
		if err = r.commit(ctx, &call.Entry{At: at.UTC()}); err == nil {
			left, err = r.prepare(ctx, &d, at, allow)
		}
	}
	if errors.Is(err, errAhead) {
		return Outcome{}, ErrMissed
	} else if err == nil {
		err = r.commit(ctx, &call.Entry{At: at.UTC(), Decision: &d, Basis: basis, Beside: d.Beside})
	}
	if err != nil && !errors.Is(err, errRepeated) {
		return Outcome{}, err
	}
	var v verdict
	var n uint64
	err = r.viewWhole(ctx, func(x index) error {
		if n = x.entryOf(d.Key); !x.getJSON(key(outcomesTable, n), &v) {
			return ErrBehind
		}
		return nil
	})
	if err == nil && v.Missed {
		err = ErrMissed
	}
	outcome := Outcome{Changed: v.Changed, Left: left, Undo: n}
	if r.IsMirrored != nil {
		outcome.Mirrored = new(r.IsMirrored(d.Key))
	}
	return outcome, err
}

// commit returns once the index has an entry.
func (r *Register) commit(ctx context.Context, e *call.Entry) error {
	e.Warrant = string(access.WarrantOf(ctx))
	n, err := r.journal.AddCalls(e)
	if err != nil {
		return err
	}
	return r.catchUpTo(ctx, n, applyPatience)
}

// prepare gives a decision its Effect, and counts the rows that it leaves because they have news.
func (r *Register) prepare(ctx context.Context, d *call.Decision, at time.Time, allow permit) (left int, _ error) {
	err := r.viewWhole(ctx, func(x index) error {
		named := x.rowByID(hashOf(d.ID))
		switch {
		case x.entryOf(d.Key) != 0:
			return errRepeated
		case named == nil:
			return ErrNotFound
		case r.isDoubted(ctx, named, d):
			return ErrMissed
		case d.Seen > named.Version, d.Undo > r.journal.CallEntries(), d.Sender && d.SeenAll > x.storedHead().Counts.Version:
			return errAhead
		}
		if err := cmp.Or(allow(x, d), x.check(d)); err != nil {
			return err
		}
		if onlyOwner := d.State == "" && d.Undo == 0; onlyOwner { // it must not undo what overtakes it
			d.Blind, d.Seen = d.Seen == 0, named.Version
		}
		if d.Effect, left = x.effectOf(d, d.Key, at); len(d.Covers) == 0 && left > 0 {
			return ErrMissed
		}
		if d.Answer != nil {
			d.Answer = &call.Answer{Text: d.Answer.Text}
			return x.address(d.Answer, named)
		}
		return nil
	})
	return left, err
}

// viewWhole reads an index that has the whole journal. A partial one may put the same calls in other rows.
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

// check says why a decision must be refused.
func (x index) check(d *call.Decision) error {
	if err := x.checkState(d); err != nil {
		return err
	}
	named := x.rowByID(hashOf(d.ID))
	if givesVersion := d.Seen != 0 && d.Undo == 0 && !d.Blind; givesVersion && d.Seen < named.Noted && !x.isARemark(d, named) {
		return ErrMissed
	}
	return nil
}

// admits reports whether a prepared decision still holds: its row passes the check, and no colleague has overtaken it on another of its rows, or beside them.
func (x index) admits(d *call.Decision, beside []string) bool {
	seemsToHaveSeenIt := func(other scene.Mark) bool { // Another hub's clock can be ahead.
		return !other.Apart && d.Site == "" && other.Restored == d.Restored && d.Order <= other.After && other.After < other.Order
	}
	if x.check(d) != nil || x.hasOtherTeam(beside, d.Owner) {
		return false
	} else if onOneRow := d.Through == 0; onOneRow {
		bearer := x.rowByID(hashOf(d.ID)).Bearer
		return !slices.ContainsFunc(x.storedMessage(bearer.Key).Marks, func(m scene.Mark) bool { return m.As == bearer.As && !m.Incidental && seemsToHaveSeenIt(m) })
	}
	overtaking := map[uint64]storedDecision{}
	for stored := range x.scan(key(outcomesTable), key(outcomesTable, d.Through+1), false) {
		var v verdict
		x.getJSON(stored.Key(), &v)
		overtaking[v.Key] = x.storedDecision(v.Key)
	}
	for messageKey, own := range scene.Marks(&d.Effect) {
		stops := func(other scene.Mark) bool {
			made, overtakes := overtaking[other.Key]
			closesOrOpens := other.State != own.State && other.State != call.Acknowledged
			return overtakes && other.As == own.As && (closesOrOpens || seemsToHaveSeenIt(other) || made.bearsOnOthers() && !d.Blind)
		}
		if len(overtaking) > 0 && slices.ContainsFunc(x.storedMessage(messageKey).Marks, stops) {
			return false
		}
	}
	return true
}

// isARemark reports whether a decision adds no more than a note to a row that nobody has charge of, or has decided on across a cut.
func (x index) isARemark(d *call.Decision, r *row) bool {
	made := x.decisionsOn(r)
	owner, ticket := chargeOf(made)
	changesNothing := cmp.Or(d.State, r.State()) == r.State() && cmp.Or(d.Owner, d.Ticket) == nil && d.Answer == nil && d.Report == ""
	return changesNothing && owner+ticket == "" && !slices.ContainsFunc(made, func(other storedDecision) bool { return other.Site != "" })
}

// checkState minds a row's messages, and no colleague's decision but a closing or a reopening.
func (x index) checkState(d *call.Decision) error {
	named := x.rowByID(hashOf(d.ID))
	var undone verdict
	switch {
	case named == nil:
		return ErrNotFound
	case d.Undo != 0 && (!x.getJSON(key(outcomesTable, d.Undo), &undone) || undone.ID != d.ID):
		return ErrNoUndo
	case named.ID != d.ID: // the row that its maker saw has become part of another
		return ErrMissed
	case d.Undo != 0 || d.Seen == 0:
		return nil
	}
	missesNews := d.MindsNews() && d.Seen < named.Alarmed
	missesClose := d.State != call.Closed && named.State() == call.Closed && d.Seen < named.Ended
	if missesNews || missesClose || d.Seen > named.Version {
		return ErrMissed
	}
	return nil
}

// effectOf returns what a decision that has passed its check does to the messages that the index has, and counts the rows that it leaves.
func (x index) effectOf(d *call.Decision, decisionKey uint64, at time.Time) (e call.Effect, left int) {
	e = call.Effect{Key: decisionKey, At: at.UTC(), Site: d.Site, Restored: d.Restored}
	named := x.rowByID(hashOf(d.ID))
	if d.Site != "" {
		head := x.storedMessage(named.Head)
		e.Head = call.QuoteOf(head.Producer, head.Call)
	}
	switch {
	case d.Undo != 0:
		left = x.coverUndone(&e, d)
	case d.Sender && !named.Shared():
		left = x.coverSender(&e, d, named)
	default:
		x.cover(&e, d, named, d.State)
		left = x.coverAlso(&e, d)
	}
	if onSeveral := d.Sender || len(d.Also) > 0; onSeveral && d.Seen != 0 || d.Undo != 0 {
		d.Through = x.storedHead().Entries
	}
	if e.Order = max(milliOf(at), e.After+1); d.Seen == 0 && d.Undo == 0 {
		e.After = e.Order // its maker means it, whatever was decided before
	}
	return e, left
}

// cover adds all of a row's messages to an effect. Without a state, the row keeps its own.
func (x index) cover(e *call.Effect, d *call.Decision, r *row, state call.State) {
	if d.Report == call.Rescued && x.needsCommander(r) {
		state = ""
	}
	like := call.Cover{State: cmp.Or(state, r.State())}
	like.Intent = intentOf(d, r.State(), like.State)
	for _, earlier := range r.Decisions {
		e.After = max(e.After, earlier.Order)
		other := x.storedDecision(earlier.Key)
		if parted := e.Site+other.Site != "" || e.Restored != other.Restored; parted && !slices.Contains(e.Saw, earlier.Key) {
			e.Saw = append(e.Saw, earlier.Key)
		}
	}
	for it := range x.items(r, false) {
		like.Incidental = !r.Shared() && it.Key != r.First && it.Key != r.Named
		e.Add(like, it.Ref)
	}
}

func (x index) coverSender(e *call.Effect, d *call.Decision, named *row) (left int) {
	arrival := x.lastArrival(named)
	givesCharge := cmp.Or(d.Owner, d.Ticket) != nil && !d.Blind
	hasNews := func(other *row) bool {
		if d.SeenAll != 0 {
			return other.Raised > d.SeenAll || other.NotedAt > d.SeenAll && !d.Blind
		}
		// A row's version shows nothing of what colleagues have said on another row, and covers only the sender's earlier messages.
		// After a restore the row may have come again behind others, which then have the later times.
		hasLaterMessage := other.Raised > named.Raised || other.Updated/1000 > named.Updated/1000
		return d.Seen != 0 && (hasLaterMessage || !d.Blind && x.goesBeyond(other, named, arrival))
	}
	for r := range x.ownRows(named) {
		switch state := r.State(); {
		case r == named:
			x.cover(e, d, r, d.State)
		case state == d.State && !givesCharge, state == call.Closed && d.State != call.Open:
		case d.MindsNews() && hasNews(r):
			left++
		default:
			x.cover(e, d, r, d.State)
		}
	}
	return left
}

// coverUndone gives each row that an entry changed its state back, unless something has happened there since.
func (x index) coverUndone(e *call.Effect, d *call.Decision) (left int) {
	var undone verdict
	x.getJSON(key(outcomesTable, d.Undo), &undone)
	e.Undoes = undone.Key
	for changes := range x.scan(key(changesTable, d.Undo), nil, false) {
		var c change
		x.getJSON(changes.Key(), &c)
		if r := x.row(lastNumber(changes.Key())); r != nil && r.Version == c.Version {
			x.cover(e, d, r, c.Was)
		} else {
			left++
		}
	}
	return left
}

// decide takes an entry's decision, once. One that a message or another decision has overtaken on its way to the journal is refused whole.
func (s *sorter) decide(e *call.Entry) {
	switch d := e.Decision; {
	case d.Notice != nil:
		s.post(d)
	case e.Again && s.get(key(decisionsTable, d.Key)) != nil: // a cut-off node may get one in parts
		s.putJSON(key(outcomesTable, s.head.Entries), verdict{ID: d.ID, Key: d.Key, Changed: s.mark(d)})
	default:
		s.apply(d, !e.Again && !s.admits(d, e.Beside))
	}
}

func (s *sorter) apply(d *call.Decision, refused bool) {
	v := verdict{ID: d.ID, Key: d.Key}
	if known := s.get(key(decisionsTable, d.Key)) != nil; !known {
		said := authored{access.Act{By: d.By, Note: d.Note, At: d.At}, d.Owner, d.Ticket, cmp.Or(d.Answer, &call.Answer{}).Text, d.Site, d.Report, false}
		said.OnlyNote = d.Note != "" && d.State == "" && d.Undoes == 0 && cmp.Or(d.Owner, d.Ticket) == nil && d.Answer == nil && d.Report == ""
		lapsed := slices.ContainsFunc(d.Covers, func(c call.Cover) bool { return c.Lapsed })
		s.putJSON(key(decisionsTable, d.Key), storedDecision{authored: said, Undoes: d.Undoes, Restored: d.Restored, Lapsed: lapsed, Unlooked: isUnlooked(d)})
		s.store(key(attemptsTable, d.Key), func(c coder) { numbers(c, &s.head.Entries) })
		if v.Missed = refused; !refused {
			s.reply(d)
			v.Changed = s.mark(d)
		}
	}
	s.putJSON(key(outcomesTable, s.head.Entries), v)
}

// mark notes an effect on the messages that it names, whether or not they have come, and counts the rows that get another state.
func (s *sorter) mark(d *call.Decision) (changed int) {
	for messageKey, mark := range scene.Marks(&d.Effect) {
		m := s.message(messageKey)
		if m.Note(mark); !m.hasCome() && !m.Awaited {
			m.Awaited = true
			s.head.Awaited++
		}
		s.changed(messageKey)
	}
	for _, r := range s.settle() {
		if r.was == nil {
			continue
		}
		changesState, changesCharge := r.was.State() != r.State(), (d.Owner != nil || d.Ticket != nil || d.Undoes != 0) && r.has(d.Key)
		if changed += oneIf(changesState); changesState || changesCharge {
			s.putJSON(key(changesTable, s.head.Entries, r.number()), change{r.was.State(), r.Version})
		}
	}
	return changed
}
