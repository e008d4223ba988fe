package step

import (
	"slices"

	"crest/internal/step/catalog"
)

// During an outage no cloudlet hears of the corrections at another, so its cuts have visitors and nobody who has departed.

// hearingEpochs is how long the cloudlets get to hear of those once it is over.
const hearingEpochs = 2

// rejoinedIn returns State.RejoinedIn as of this step. It does not follow each of a run of outages, or no visitor would ever be new.
func (r *run) rejoinedIn() int64 {
	s := r.State
	hubsWereOut := r.Epoch > s.Epoch+1
	cloudletIsBack := slices.ContainsFunc(s.Absent, func(id string) bool { return !slices.Contains(r.Absent, id) })
	if len(s.Closings) > 0 && (hubsWereOut || cloudletIsBack) && r.Epoch > s.RejoinedIn+hearingEpochs {
		return r.Epoch
	}
	return s.RejoinedIn
}

// doubtsVisitorsOf reports whether this step's cuts may be too early to tell which of a closed event's visitors are new.
func (r *run) doubtsVisitorsOf(id catalog.ID) bool {
	if _, isOnTrial := r.State.Ranked[id]; isOnTrial && len(r.Absent) > 0 {
		return false
	}
	return r.Epoch < r.rejoinedIn()+hearingEpochs
}
