package calls

import (
	"context"
	"slices"
	"time"

	"crest/internal/model/call"
)

// Coverage is what a decision on several rows did.
type Coverage struct {
	Outcome
	// Covered has the IDs of the rows that now stand as decided. The first is the one to undo it on.
	Covered []string `json:"covered"`
	// Spared has those that had a message or a decision which its maker did not see.
	Spared []string `json:"spared"`
}

// RuleOnAll makes one decision on each of some rows that is still as its maker saw it. The error is ErrMissed if none is.
func (r *Register) RuleOnAll(ctx context.Context, d call.Decision, rows []call.Sight, at time.Time) (Coverage, error) {
	return r.ruleOnAll(ctx, d, rows, at, allowAny)
}

func (r *Register) ruleOnAll(ctx context.Context, d call.Decision, rows []call.Sight, at time.Time, allow permit) (c Coverage, err error) {
	// Its maker may have read another hub, and this one has all of that once it has an entry of its own.
	if err := r.commit(ctx, &call.Entry{At: at.UTC()}); err != nil {
		return c, err
	}
	d.Also = rows
	d.Key = keyOf(&d)
	unchanged := rows
	err = r.viewWhole(ctx, func(x index) error {
		if isRetry := x.entryOf(d.Key) != 0; isRetry {
			return nil
		}
		unchanged = slices.DeleteFunc(slices.Clone(rows), func(seen call.Sight) bool {
			one, named := d.On(seen), x.rowByID(hashOf(seen.ID))
			return x.check(one) != nil || r.isDoubted(ctx, named, one)
		})
		return allow(x, &call.Decision{})
	})
	if err != nil {
		return c, err
	} else if len(unchanged) == 0 {
		return c, ErrMissed
	}
	d = *d.On(unchanged[0])
	d.Also = unchanged[1:]
	if c.Outcome, err = r.ruleOnce(ctx, d, at, allow); err != nil {
		return c, err
	}
	err = r.viewWhole(ctx, func(x index) error {
		e, err := r.journal.CallEntry(c.Undo)
		if err == nil {
			c.Covered, c.Spared = x.coverage(e.Decision, rows)
		}
		return err
	})
	c.Left = len(c.Spared)
	return c, err
}

func (x index) coverage(d *call.Decision, rows []call.Sight) (covered, spared []string) {
	if covered, spared = []string{}, []string{}; d.ID != "" { // One that a switch has carried names no row.
		covered = append(covered, d.ID)
	}
	for _, seen := range rows {
		r := x.rowByID(hashOf(seen.ID))
		named := r != nil && r.ID == seen.ID && r.has(d.Key)
		switch {
		case seen.ID == d.ID:
		case named && (d.State == "" || d.Report != "" || r.State() == d.State):
			covered = append(covered, seen.ID)
		default:
			spared = append(spared, seen.ID)
		}
	}
	return covered, spared
}

// coverAlso adds a decision's further rows to its effect. It counts those that it leaves, and takes them out of the decision.
func (x index) coverAlso(e *call.Effect, d *call.Decision) (left int) {
	asked := len(d.Also)
	d.Also = slices.DeleteFunc(slices.Clone(d.Also), func(seen call.Sight) bool { return x.check(d.On(seen)) != nil })
	for _, seen := range d.Also {
		x.cover(e, d, x.rowByID(hashOf(seen.ID)), d.State)
	}
	return asked - len(d.Also)
}
