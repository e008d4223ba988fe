package ledger

import (
	"cmp"

	"crest/internal/hub/access"
	"crest/internal/model/call"
)

// Trust says which decisions of a parted ledger take effect. The others are listed as Dropped. The zero Trust takes all.
type Trust struct {
	grantsNoToken bool
	// onlyCalls, if set, is given the decisions on calls, and no other takes effect.
	onlyCalls func(*call.Decision) error
}

// OfShutOutHub takes no new token, which would let a thief of that hub in for good.
var OfShutOutHub = Trust{grantsNoToken: true}

// OfRemovedHub leaves the decisions on calls to the caller.
func OfRemovedHub(take func(*call.Decision) error) Trust { return Trust{onlyCalls: take} }

// limit returns what to submit for a fact, whose lostDecision may be nil.
func (t Trust) limit(d *lostDecision, f fact) (*lostDecision, error) {
	var refused *Dropped
	switch isRemoved := t.onlyCalls != nil; {
	case d == nil && isRemoved:
		refused = describeAccess(f)
	case d == nil:
	case d.Refused != nil:
		return d, nil
	case d.Calls != nil && isRemoved:
		return nil, t.onlyCalls(d.Calls.Decision)
	case isRemoved || t.grantsNoToken && d.Token != nil:
		refused = new(d.command().describe())
	default:
		return d, nil
	}
	if refused == nil {
		return nil, nil
	}
	return &lostDecision{ID: f.decisionID(), Refused: refused}, nil
}

// describeAccess names a decision that would otherwise come back with the Reach, or returns nil.
func describeAccess(f fact) *Dropped {
	switch {
	case !f.Decided:
	case f.Revoked != nil:
		return &Dropped{What: "revocation of " + f.Revoked.Cloudlet, By: f.Revoked.By, At: f.Revoked.At}
	case f.Token != nil && f.Token.Revoked != nil:
		return &Dropped{What: "revocation of a token", By: f.Token.Revoked.By, At: f.Token.Revoked.At}
	case f.Member != nil:
		var last access.Act
		for _, act := range []*access.Act{f.Member.Enrolment, f.Member.Retired, &cmp.Or(f.Member.Amended, new(Amended)).Act} {
			if act != nil && act.At.After(last.At) {
				last = *act
			}
		}
		return &Dropped{What: "change to cloudlet " + f.Member.ID, By: last.By, At: last.At}
	}
	return nil
}
