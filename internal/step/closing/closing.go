package closing

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// ProvingEpochs is how long a trial lasts in a fleet that is never complete.
const ProvingEpochs = 24

// Return is the state of one part. The zero value is Out.
type Return struct {
	// ShownIn is the epoch since which it is on trial, or 0.
	ShownIn int64 `json:"shown_in,omitempty"`
	// ReturnedIn is the epoch from which it is back for good, or 0.
	ReturnedIn int64 `json:"returned_in,omitempty"`
}

// BackBy reports whether it was back for good by an epoch. Revisions of earlier ones still obey the ruling.
func (r Return) BackBy(epoch int64) bool { return r.ReturnedIn != 0 && r.ReturnedIn <= epoch }

// Sight is what one ranking says of a part.
type Sight struct {
	Epoch            int64
	Ranked, Complete bool
	// Past means that a later epoch has been ranked or learnt, which has judged any trial since.
	Past bool
	// Repeats means that it is a revision, and that the one before had the part too.
	Repeats bool
}

func (r Return) next(s Sight) (Return, ranking.Outcome) {
	isOut := r == Return{}
	switch {
	case r.ReturnedIn != 0:
	case !s.Ranked && !isOut && !s.Past && r.ShownIn <= s.Epoch:
		return Return{}, ranking.HoldsAgain
	case !s.Ranked:
	case isOut && s.Repeats && !s.Complete: // A later epoch has ended that trial.
	case isOut:
		return Return{ShownIn: s.Epoch}.proved(s), ranking.Lapses
	default:
		return Return{ShownIn: min(r.ShownIn, s.Epoch)}.proved(s), ranking.NoOutcome
	}
	return r, ranking.NoOutcome
}

func (r Return) proved(s Sight) Return {
	if s.Complete || s.Epoch >= r.ShownIn+ProvingEpochs {
		return Return{ReturnedIn: r.ShownIn}
	}
	return r
}

// Course is the state of a whole closing. Parts holds those whose state is not the Return of the whole.
type Course struct {
	Return
	Parts map[catalog.ID]Return `json:"parts,omitempty"`
}

// Of returns the state of a part.
func (c Course) Of(part catalog.ID) Return {
	if own, apart := c.Parts[part]; apart {
		return own
	}
	return c.Return
}

// Next returns the course after a ranking has judged one of its parts, and what that ranking must announce.
func (c Course) Next(part catalog.ID, parts []catalog.ID, s Sight) (Course, ranking.Outcome) {
	now, outcome := c.Of(part).next(s)
	if now == c.Of(part) {
		return c, outcome
	}
	each := map[catalog.ID]Return{}
	for _, id := range parts {
		each[id] = c.Of(id)
	}
	each[part] = now
	var whole Return
	switch all := slices.Collect(maps.Values(each)); {
	case !slices.ContainsFunc(all, func(r Return) bool { return r != now }):
		whole = now
	case !slices.ContainsFunc(all, func(r Return) bool { return r.ReturnedIn == 0 }):
		whole = slices.MaxFunc(all, func(a, b Return) int { return cmp.Compare(a.ReturnedIn, b.ReturnedIn) })
	}
	maps.DeleteFunc(each, func(_ catalog.ID, r Return) bool { return r == whole })
	return Course{whole, each}, outcome
}

// Split returns the course once a new part has been split from another, whose state it takes.
func (c Course) Split(from, part catalog.ID) Course {
	if own, apart := c.Parts[from]; apart {
		c.Parts = maps.Clone(c.Parts)
		c.Parts[part] = own
	}
	return c
}

// HoldsInPart reports whether the parts' states differ, short of all being back.
func (c Course) HoldsInPart() bool { return c.Return == Return{} && len(c.Parts) > 0 }
