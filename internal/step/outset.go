package step

import (
	"slices"

	"crest/internal/model/rules"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
	"crest/internal/step/trail"
)

// Outset is the work that a step does before it asks anything, which no producer bears on. A caller that runs a
// step again and again, as cloudlets come and go, gives it the same one each time. It never changes a result.
type Outset struct {
	of outsetOf

	words    *rules.Vocabulary
	trail    trail.Trail
	scheme   *tally.Scheme
	schemeOf schemeParts
	known    foreknown
}

type outsetOf struct {
	rules *rules.Rules
	state *State
	epoch int64
}

// outset returns the input's, emptied if it is of another step.
func (in Input) outset() *Outset {
	o, of := in.Outset, outsetOf{in.Rules, in.State, in.Epoch}
	if o == nil {
		o = &Outset{}
	}
	if o.of != of {
		*o = Outset{of: of, words: in.Rules.Vocabulary()}
	}
	return o
}

// firstScheme is keepDivided for a Rank that has done nothing yet.
func (r *run) firstScheme(divided map[guard.Key]int64) error {
	o := r.Outset
	if parts := (schemeParts{r.catalog, len(divided)}); parts != o.schemeOf {
		scheme, err := schemeOf(r.Rules, r.catalog, divided)
		if err != nil {
			return err
		}
		o.scheme, o.schemeOf = scheme, parts
	}
	r.scheme, r.schemeOf = o.scheme, o.schemeOf
	return r.keepDivided(divided, 0)
}

// trailSince returns a copy of the state's trail, from an epoch on.
func (o *Outset) trailSince(epoch int64) (_ trail.Trail, err error) {
	if o.trail == nil {
		o.trail, err = o.of.state.Counted.Trail.Unpack(o.words, epoch)
	}
	return slices.Clone(o.trail), err
}
