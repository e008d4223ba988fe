package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/call"
	"crest/internal/model/rules"
)

// lostDecision is a decision that a parted ledger holds, as a command for this one. It keeps its author and its time.
type lostDecision struct {
	// ID is the nonce of the command that first recorded it.
	ID uint64 `json:"id"`
	// Undoes is the ID of the ruling that an undo names, if that was lost too.
	Undoes uint64 `json:"undoes,omitempty"`
	// Unmatched means that a ruling names an event which is not surely one of this ledger's.
	Unmatched bool `json:"unmatched,omitempty"`

	// Exactly one of these is set.
	Rule       *ruleCommand   `json:"rule,omitempty"`
	SetRules   *RulesChange   `json:"set_rules,omitempty"`
	AcceptLoss *Loss          `json:"accept_loss,omitempty"`
	Token      *tokenCommand  `json:"token,omitempty"`
	Hide       *Hiding        `json:"hide,omitempty"`
	Handle     *handleCommand `json:"handle,omitempty"`
	Calls      *call.Entry    `json:"calls,omitempty"`
	Refused    *Dropped       `json:"refused,omitempty"`
}

func (d lostDecision) command() command {
	return command{Rule: d.Rule, SetRules: d.SetRules, AcceptLoss: d.AcceptLoss, Token: d.Token, Hide: d.Hide, Handle: d.Handle, Calls: d.Calls}
}

// Dropped is a parted ledger's decision that could not be brought back.
type Dropped struct {
	// What and Why hold nothing that a viewer may not read.
	What string `json:"what"`
	Why  string `json:"why"`
	// By and At are the decision's own. Epoch is the first that had no step when it was dropped.
	By    string    `json:"by"`
	At    time.Time `json:"at"`
	Epoch int64     `json:"epoch"`
}

var (
	errOverridden = errors.New("a later decision on the same thing stands")
	errUnmatched  = errors.New("the hubs now have no event that is surely the same, and that ID may be another's")
	errFormerHub  = errors.New("only a former hub has it, whose key may be in other hands")
	errElsewhere  = errors.New("it was made in an operation that the hubs do not run")
	errUnfit      = errors.New("it no longer fits what the hubs hold")
)

// Dropped returns the decisions that could not be brought back, oldest first.
func (l *Ledger) Dropped() []Dropped { return slices.Clip(l.view().decisions.dropped) }

// decisionMemory is what a ledger needs to take another's decisions once, and in their place in time.
type decisionMemory struct {
	// count is that of the Reach.
	count uint64
	// settled has the ID of each decision that must not be taken again, with its Seq if it is a ruling here.
	settled map[uint64]uint64
	// These are when the rules file, the gazetteer and the districts were last chosen.
	fileAt, weightsAt, placesAt, districtsAt time.Time
	dropped                                  []Dropped
}

// isDecision reports whether a person has made the command.
func (c command) isDecision() bool {
	if c.Calls != nil {
		return c.Calls.Decision != nil
	}
	return cmp.Or(c.Rule != nil, c.SetRules != nil, c.AcceptLoss != nil, c.Revoke != nil, c.Token != nil, c.Hide != nil, c.Handle != nil, c.Enrol != nil, c.Retire != nil, c.Amend != nil, c.Begin != nil, c.Regain != nil)
}

func (f fact) decisionID() uint64 { return cmp.Or(f.Regained, f.Nonce) }

func (d *decisionMemory) absorb(f fact) {
	if f.RulesSet != nil && f.RulesSet.File != nil {
		d.fileAt = f.RulesSet.At
	}
	if f.RulesSet != nil && (f.RulesSet.File != nil || f.RulesSet.Weights != nil) {
		d.weightsAt = f.RulesSet.At
	}
	if f.RulesSet != nil && f.RulesSet.Places != nil {
		d.placesAt = f.RulesSet.At
	}
	if f.RulesSet != nil && f.RulesSet.Districts != nil {
		d.districtsAt = f.RulesSet.At
	}
	if f.Dropped != nil {
		d.dropped = append(d.dropped, *f.Dropped)
	}
	if !f.Decided {
		return
	}
	if d.count++; !f.outlastsItsVolume() { // A decision on a call does no harm if it is taken again.
		return
	}
	if d.settled == nil {
		d.settled = map[uint64]uint64{}
	}
	if d.settled[f.decisionID()] = 0; f.Ruled != nil {
		d.settled[f.decisionID()] = f.Ruled.Ruling.Seq
	}
}

// callDecisionAgain returns just the decision of another ledger's entry. Decisions on calls merge in any order.
func (l *Ledger) callDecisionAgain(lost *call.Entry) *call.Entry {
	return &call.Entry{At: lost.At, Format: call.Format, Restored: l.view().rebornAt, Decision: lost.Decision, Again: true}
}

// decideRegained settles a lost decision for good: it takes effect, is so already, or is Dropped.
func (m *memory) decideRegained(d lostDecision, dialect byte) effect {
	if _, settled := m.decisions.settled[d.ID]; settled {
		return effect{repeated: true}
	}
	e, err := m.decideInItsTime(d, dialect)
	if err != nil {
		dropped := *cmp.Or(d.Refused, new(d.command().describe()))
		dropped.Why, dropped.Epoch = err.Error(), m.firstOpenEpoch()
		e = effect{fact: fact{Dropped: &dropped}}
	} else if e.repeated {
		e = effect{}
	}
	e.fact.Regained = d.ID
	return e
}

func (m *memory) decideInItsTime(d lostDecision, dialect byte) (effect, error) {
	c, needed, err := d.command(), true, error(nil)
	if c.Dialect = dialect; dialect > 0 { // Earlier releases meant every lost decision for the first operation.
		c.In = m.operations.held
	}
	switch {
	case d.Refused != nil:
		err = errors.New(cmp.Or(d.Refused.Why, errFormerHub.Error()))
	case c.Rule != nil:
		c.Rule, err = m.standingRuling(d)
		needed = c.Rule != nil
	case c.SetRules != nil:
		c.SetRules, err = m.standingRules(*c.SetRules)
	case c.Hide != nil:
		needed = !m.hiddenOrShownAfter(*c.Hide)
	case c.Handle != nil && d.Unmatched:
		err = errUnmatched
	case c.AcceptLoss != nil:
		needed, err = m.awaitsAcceptance(*c.AcceptLoss)
	case c.Token != nil && m.distrusts(c.Token.Token):
		err = errOverridden
	case c.Calls != nil && c.Calls.Decision.Key == 0: // It names a row as an earlier release sorted it.
		err = errUnfit
	}
	if err != nil || !needed {
		return effect{}, err
	}
	e, err := m.decide(c)
	if err != nil {
		return effect{}, errUnfit
	}
	return e, nil
}

// standingRuling returns a lost ruling as it is to be recorded, or nil if it has nothing left to do.
func (m *memory) standingRuling(d lostDecision) (*ruleCommand, error) {
	c, now := *d.Rule, m.newest().rules
	if d.Unmatched {
		return nil, errUnmatched
	}
	if d.Undoes != 0 {
		if c.Ruling.Undoes = m.decisions.settled[d.Undoes]; c.Ruling.Undoes == 0 {
			return nil, nil
		}
	}
	for _, later := range slices.Backward(now.Rulings) {
		switch {
		case !later.At.After(c.Ruling.At):
		case sameDecision(later, c.Ruling):
			return nil, nil
		case m.sameSubjectAs(c.Ruling)(later) && mayContradict(now, c.Ruling, later):
			return nil, errOverridden
		}
	}
	return &c, nil
}

// mayContradict reports whether the order of two rulings on one subject can matter.
func mayContradict(now *rules.Rules, a, b rules.Ruling) bool {
	if addsUp := []rules.Action{rules.AddAlias, rules.Merge, rules.KeepApart}; a.Action == b.Action && slices.Contains(addsUp, a.Action) {
		return false
	}
	first, second := now.Original(a).Action, now.Original(b).Action
	return first == second || movesReports(first) && movesReports(second)
}

func movesReports(a rules.Action) bool {
	return a.Closes() || slices.Contains([]rules.Action{rules.Merge, rules.Split, rules.KeepApart}, a)
}

// standingRules leaves out each part of a change that has been replaced since.
func (m *memory) standingRules(change RulesChange) (*RulesChange, error) {
	if m.decisions.fileAt.After(change.At) {
		change.File = nil
	}
	if m.decisions.weightsAt.After(change.At) {
		change.Weights = nil
	}
	if m.decisions.placesAt.After(change.At) {
		change.Places = nil
	}
	if m.decisions.districtsAt.After(change.At) {
		change.Districts = nil
	}
	if change.File == nil && change.Weights == nil && change.Places == nil && change.Districts == nil {
		return nil, errOverridden
	}
	return &change, nil
}

func (m *memory) hiddenOrShownAfter(h Hiding) bool {
	return slices.ContainsFunc(m.hidings, func(other Hiding) bool { return other.Photo == h.Photo && other.At.After(h.At) })
}

// awaitsAcceptance reports whether the cloudlet's mark still stands where it did when the loss was accepted.
// If it has moved, accepting again could give up reports that nobody has agreed to.
func (m *memory) awaitsAcceptance(loss Loss) (bool, error) {
	if slices.ContainsFunc(m.losses, func(other Loss) bool { return other.Cloudlet == loss.Cloudlet && other.At.After(loss.At) }) {
		return false, nil
	}
	if m.marks[loss.Cloudlet].Cut != loss.Cut {
		return false, errUnfit
	}
	return true, nil
}

// distrusts reports whether a token's holder, or its maker, has had a token revoked since it was made.
func (m *memory) distrusts(t access.Token) bool {
	return slices.ContainsFunc(m.tokens, func(other access.Token) bool {
		revokedSince := other.Revoked != nil && other.Revoked.At.After(t.Created.At)
		return revokedSince && (strings.EqualFold(other.Name, t.Name) || other.Name == t.Created.By)
	})
}

func (c command) describe() Dropped {
	switch {
	case c.Rule != nil:
		r := c.Rule.Ruling
		return Dropped{What: fmt.Sprintf("ruling %q", strings.Join(append([]string{string(r.Action)}, r.Events...), " ")), By: r.By, At: r.At}
	case c.SetRules != nil:
		return Dropped{What: "change of the rules or places", By: c.SetRules.By, At: c.SetRules.At}
	case c.AcceptLoss != nil:
		return Dropped{What: "accept-loss of " + c.AcceptLoss.Cloudlet, By: c.AcceptLoss.By, At: c.AcceptLoss.At}
	case c.Hide != nil:
		return Dropped{What: "decision on a photo", By: c.Hide.By, At: c.Hide.At}
	case c.Handle != nil:
		return Dropped{What: "decision on an incident", By: c.Handle.By, At: c.Handle.At}
	case c.Token != nil:
		return Dropped{What: "new token", By: c.Token.Created.By, At: c.Token.Created.At}
	case c.Calls != nil:
		return Dropped{What: "decision on a call", By: c.Calls.Decision.By, At: c.Calls.At}
	}
	return Dropped{What: "decision"}
}
