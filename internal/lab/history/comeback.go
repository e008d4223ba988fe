package history

import "slices"

// trialEpochs is how long partial rankings must have a closed event for its return to be for good.
const trialEpochs = 24

// comeback follows a closed event's return through the ledger.
type comeback struct {
	Ruling
	// since is the first epoch that has had the event since its return was announced, or zero.
	since   int64
	forGood bool
}

func (b *comeback) onTrial() bool { return b.since != 0 && !b.forGood }

func (b *comeback) rankedBy(e entry) bool {
	return slices.ContainsFunc(e.Shown(), func(event Event) bool { return slices.Contains(b.Events, event.ID) })
}

func (b *comeback) holdsIn(e entry) bool {
	return e.Epoch >= b.FromEpoch && !slices.ContainsFunc(e.step.Rulings, func(r Ruling) bool { return r.Undoes == b.Seq })
}

// follow takes in a ranking whose notes have been checked, and reports whether it lacks the event on trial.
func (b *comeback) follow(e entry) (lacks bool) {
	ruledAgain := func(r Ruling) bool {
		return r.Seq > b.Seq && slices.ContainsFunc(r.Events, func(id string) bool { return slices.Contains(b.Events, id) })
	}
	switch {
	case !b.onTrial() || !b.holdsIn(e):
	case b.rankedBy(e):
		b.since = min(b.since, e.Epoch)
		b.forGood = e.Complete || e.Epoch >= b.since+trialEpochs
	default:
		return !slices.ContainsFunc(e.step.Rulings, ruledAgain)
	}
	return false
}

// isNewest reports whether a ranking is the first of its epoch, and no later epoch has been learnt before it.
func (j *judge) isNewest(e entry) bool {
	return e.regular && !slices.ContainsFunc(j.Steps, func(s Reading[Step]) bool { return s.Value.Index < e.step.Index && s.Value.Epoch > e.Epoch })
}
