package history

import "slices"

// LastKnown is an event that a ranking shows as an earlier one had it.
type LastKnown struct {
	Event
	Epoch   int64    `json:"epoch"`
	Missing []string `json:"missing"`
}

// checkLastKnown requires that each such event is unranked, waits for missing cloudlets, and was once ranked as it says.
func (j *judge) checkLastKnown() {
	ranked, newest := map[int64][]Event{}, map[int64]*entry{}
	for _, e := range j.ledger {
		for _, known := range e.LastKnown {
			if e.ranks(known.ID) || len(known.Missing) == 0 || slices.ContainsFunc(known.Missing, func(id string) bool { return e.Reason(id) == "" }) {
				j.fail(Partial, "%v has %s as last known at %v, but ranks it or does not lack them", e.Edition, known.ID, known.Missing)
			}
			same := func(was Event) bool {
				return was.ID == known.ID && was.Rank == known.Rank && was.Score == known.Score && was.Reporters == known.Reporters
			}
			if before := newest[e.Epoch-1]; known.Epoch >= e.Epoch || before != nil && before.ranks(known.ID) && slices.ContainsFunc(known.Missing, before.Counts) && known.Epoch != before.Epoch {
				j.fail(Partial, "%v has %s as of epoch %d, which is not the last that ranked it with them", e.Edition, known.ID, known.Epoch)
			}
			if then, read := ranked[known.Epoch]; read && !slices.ContainsFunc(then, same) {
				j.fail(Partial, "%v has %s as last known in epoch %d, which never ranked it so", e.Edition, known.ID, known.Epoch)
			}
		}
		if before := newest[e.Epoch-1]; e.regular && before != nil {
			j.checkSilenceShows(*before, e)
		}
		ranked[e.Epoch], newest[e.Epoch] = append(ranked[e.Epoch], e.Events...), &e
	}
}

// checkSilenceShows requires that an event is last known if its only cloudlet has just gone missing, and it would still be ranked otherwise.
// One that a carrier's copies keep in the ranking cannot also be last known.
func (j *judge) checkSilenceShows(before, e entry) {
	if j.restoredBetween(before.PublishedAt, e.PublishedAt) {
		return
	}
	for _, was := range before.Events {
		only := j.onlyCloudletOf(j.SceneOf(was))
		silenced := before.Counts(only) && (e.Reason(only) == "unreachable" || e.Reason(only) == "late")
		outranked := len(e.Events) >= j.Settings.K && was.Score <= e.Events[len(e.Events)-1].Score
		ruled := slices.ContainsFunc(e.step.Rulings, func(r Ruling) bool { return slices.Contains(r.Events, was.ID) })
		if silenced && !outranked && !ruled && !e.ranks(was.ID) && !slices.ContainsFunc(e.LastKnown, func(known LastKnown) bool { return known.ID == was.ID }) {
			j.fail(Partial, "%v lacks %s, which alone heard %s, and does not have that as last known", e.Edition, only, was.ID)
		}
	}
}

// onlyCloudletOf returns the cloudlet to which all of a scene's reports were sent, or "".
func (j *judge) onlyCloudletOf(scene int) (only string) {
	for _, r := range j.Reports {
		if r.Scene == scene {
			if only != "" && r.Cloudlet != only {
				return ""
			}
			only = r.Cloudlet
		}
	}
	return only
}
