package ledger

import (
	"errors"
	"reflect"
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// retryWindow is how long the first release took a repeat of the newest ruling for a retry.
const retryWindow = time.Minute

// ErrKeyReused means that an idempotency key came with a different ruling before.
var ErrKeyReused = errors.New("this Idempotency-Key was used for a different ruling; choose a new one")

type ruleCommand struct {
	Ruling rules.Ruling `json:"ruling"`
	Key    string       `json:"key,omitempty"`
	// If is nil in the log entries of the first release, which must still be
	// decided as they were then.
	If *Conditions `json:"if,omitempty"`
	// ClosesAnew is true if a later resolve or mark-false is no repeat of an earlier one, since
	// it closes the reports between them too. Entries of format 3 lack it, and are decided without.
	ClosesAnew bool `json:"closes_anew,omitempty"`
	// ExpiresForGood is true if a refusal for lateness is recorded. A frozen hub may yet submit
	// a copy that it received in time. Entries of format 3 lack it too.
	ExpiresForGood bool `json:"expires_for_good,omitempty"`
	// Read is set if a later handling of its incident refuses it.
	Read *handlingsRead `json:"read,omitempty"`
}

// Rule is RuleIf without conditions.
func (l *Ledger) Rule(r rules.Ruling, key string, at time.Time) (_ rules.Ruling, repeated bool, _ error) {
	return l.RuleIf(r, key, at, Conditions{})
}

// RuleIf records a ruling made at the given time, and returns it with its Seq,
// At and FromEpoch. A retry, or a ruling that only repeats one in force, returns
// the first one again. Unmet conditions are a *Conflict.
func (l *Ledger) RuleIf(r rules.Ruling, key string, at time.Time, conditions Conditions) (_ rules.Ruling, repeated bool, _ error) {
	r.At = at.UTC()
	if r.Action.ClearsLate() {
		seen, err := l.lastChangeSeen(r, key, conditions)
		if err != nil {
			return rules.Ruling{}, false, err
		}
		r.LastChange = seen
	}
	if err := l.checkRenumbered(r, key, conditions); err != nil {
		return rules.Ruling{}, false, err
	}
	read, err := l.checkIncident(r, key, conditions)
	if err != nil {
		return rules.Ruling{}, false, err
	}
	e, err := l.submit(command{Rule: &ruleCommand{r, key, &conditions, r.Action.Closes(), key != "", read}})
	if err == nil && e.fact.Expired != "" {
		err = errExpired
	}
	if err != nil {
		return rules.Ruling{}, false, err
	}
	return e.fact.Ruled.Ruling, e.repeated, nil
}

func (m *memory) decideRuling(c ruleCommand) (effect, error) {
	r, now := &c.Ruling, m.newest().rules
	r.Seq, r.FromEpoch = uint64(len(now.Rulings)+1), m.openEpoch(r.At)
	if err := r.Validate(); err != nil {
		return effect{}, refuse("%v", err)
	}
	ids, err := parseIDs(r.Events)
	if err != nil {
		return effect{}, err
	}
	if earlier, err := m.retried(c); earlier != nil || err != nil {
		return effect{fact: fact{Ruled: earlier}, repeated: true}, err
	}
	if m.expired[c.Key] {
		return effect{}, errExpired
	}
	if c.If != nil {
		if earlier := m.repeatedBy(*r); earlier != nil && (!c.ClosesAnew || !r.At.After(earlier.At)) {
			return effect{fact: fact{Ruled: &ruleCommand{Ruling: *earlier}}, repeated: true}, nil
		}
		if c.ExpiresForGood && c.If.expiredAt(r.At) {
			return effect{fact: fact{Expired: c.Key}}, nil
		}
		if err := m.checkConditions(*r, *c.If); err != nil {
			return effect{}, err
		}
	}
	if c.Read != nil && m.handledSince(*c.Read) {
		return effect{}, ErrHandledSince
	}
	if err := m.checkEvents(r.Action, ids); err != nil {
		return effect{}, err
	}
	if err := checkAgainstRules(*r, now); err != nil {
		return effect{}, err
	}
	return effect{fact: fact{Ruled: &ruleCommand{Ruling: *r, Key: c.Key}}}, nil
}

func parseIDs(events []string) ([]catalog.ID, error) {
	ids := make([]catalog.ID, len(events))
	for i, event := range events {
		var err error
		if ids[i], err = catalog.ParseID(event); err != nil {
			return nil, refuse("%v", err)
		}
	}
	return ids, nil
}

// retried returns the ruling that c is a retry of, or nil.
func (m *memory) retried(c ruleCommand) (*ruleCommand, error) {
	if earlier := m.keys[c.Key]; earlier != nil {
		if !sameRequest(earlier.Ruling, c.Ruling) {
			return nil, ErrKeyReused
		}
		return earlier, nil
	}
	if all := m.newest().rules.Rulings; c.Key == "" && c.If == nil && len(all) > 0 {
		if last := all[len(all)-1]; sameRequest(last, c.Ruling) && c.Ruling.At.Sub(last.At) < retryWindow {
			return &ruleCommand{Ruling: last}, nil
		}
	}
	return nil, nil
}

// sameRequest compares all but the fields that the ledger sets.
func sameRequest(a, b rules.Ruling) bool {
	sameLists := slices.Equal(a.Events, b.Events) && slices.Equal(a.Aliases, b.Aliases)
	b.Seq, b.At, b.FromEpoch, b.LastChange, b.Events, b.Aliases = a.Seq, a.At, a.FromEpoch, a.LastChange, a.Events, a.Aliases
	return sameLists && reflect.DeepEqual(a, b)
}

// checkEvents refuses events that the catalog does not know, and a merge or
// keep-apart of what is one event already.
func (m *memory) checkEvents(action rules.Action, ids []catalog.ID) error {
	known := m.catalog()
	distinct := map[catalog.ID]bool{}
	for _, id := range ids {
		current, ok := known.Resolve(id)
		if !ok {
			return refuse("there is no event %s; use an ID from a ranking", id)
		}
		if action == rules.Dismiss {
			if !m.announcedLate(current, 0) {
				return refuse("%s was never announced as late; to take it out of the ranking, resolve it", id)
			}
		} else if known.Lookup(current) == nil {
			return refuse("%s faded too long ago to be ruled on; use an ID from a recent ranking", id)
		}
		distinct[current] = true
	}
	waiting := m.newest().rules.Rulings[len(m.headRules().Rulings):]
	switch {
	case slices.ContainsFunc(waiting, func(r rules.Ruling) bool { return r.Action == rules.Undo }):
		// The undo may part them before this ruling is heard, so the step decides.
	case len(distinct) == 1 && action == rules.Merge:
		return refuse("these are one event already")
	case len(distinct) == 1 && action == rules.KeepApart:
		return refuse("these are one event now; split it, or undo the ruling that merged them")
	}
	return nil
}

func checkAgainstRules(r rules.Ruling, now *rules.Rules) error {
	switch {
	case r.Action == rules.Undo:
		if !slices.ContainsFunc(now.InForce(), func(other rules.Ruling) bool { return other.Seq == r.Undoes }) {
			return refuse("ruling %d is undone already; to restore it, undo the ruling that undid it", r.Undoes)
		}
	case r.Action == rules.Mute:
		if slices.Contains(now.Muted(), r.Reporter) {
			return refuse("reporter %q is muted already", r.Reporter)
		}
	case r.Action == rules.AddAlias && r.Name != "":
		if !now.Gazetteer().Has(r.Name) {
			return refuse("the gazetteer has no place %q; check the spelling, or use add-place", r.Name)
		}
	}
	return nil
}

// Force says what has become of each ruling, by its Seq. Its maps are shared, and must not be changed.
type Force struct {
	// Rulings are all that there are.
	Rulings []rules.Ruling
	// InForce holds those that are not undone. Lapsed holds those that have no effect: they could not be carried out, or no longer hold.
	InForce, Lapsed map[uint64]bool
}

// forceKey holds all that a Force follows from.
type forceKey struct {
	state  *step.State
	newest *rules.Rules
}

// Force is worked out once for each step and ruling, so a reader may ask for it at each event.
func (l *Ledger) Force() Force {
	m := l.view()
	key := forceKey{m.state, m.newest().rules}
	force, ok := l.forces.Get(key)
	if !ok {
		known, _ := l.catalogOf(&m)
		force = Force{key.newest.Rulings, map[uint64]bool{}, m.lapsed(known)}
		for _, r := range key.newest.InForce() {
			force.InForce[r.Seq] = true
		}
		l.forces.Add(key, force)
	}
	return force
}

func (m *memory) lapsed(known *catalog.Catalog) map[uint64]bool {
	lapsed, noted, overlay := map[uint64]bool{}, m.noted(), known.Overlay()
	for _, r := range m.headRules().InForce() {
		placeIsGone := r.Action == rules.AddAlias && r.Name != "" && !m.headRules().Gazetteer().Has(r.Name)
		if returned := r.Action.Closes() && noted[r.Seq] && !m.state.Closings[r.Seq].HoldsInPart(); returned || placeIsGone || overlay.Fruitless(r) {
			lapsed[r.Seq] = true
		}
	}
	return lapsed
}

// noted returns the rulings, by Seq, whose last announcement had something to say against them.
func (m *memory) noted() map[uint64]bool {
	noted := map[uint64]bool{}
	for _, change := range m.notices {
		if outcome := change.Outcome(); outcome != ranking.NoOutcome {
			noted[change.Ruling] = outcome == ranking.NotCarriedOut || outcome == ranking.Lapses
		}
	}
	return noted
}
