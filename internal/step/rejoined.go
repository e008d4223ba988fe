package step

import (
	"slices"
	"time"

	"crest/internal/step/catalog"
)

// During an outage no cloudlet hears of the corrections at another, so its cuts have visitors and nobody who has departed.

// Rejoined is the first and the last of a run of epochs in which the hubs or cloudlets came back, while a closing stood.
type Rejoined struct {
	First int64 `json:"first"`
	Last  int64 `json:"last"`
}

// hearingEpochs returns how long the cloudlets get to hear of those corrections afterwards.
func (r *run) hearingEpochs() int64 {
	const search = 10 * time.Second
	return 2 + int64(search/r.Rules.Settings.Epoch())
}

// rejoined returns State.Rejoined as of this step. A run ends even if outages go on, or no visitor would ever be new.
func (r *run) rejoined() Rejoined {
	s, hearing := r.State, r.hearingEpochs()
	hubsWereOut := r.Epoch > s.Epoch+1 || r.Overdue
	cloudletIsBack := slices.ContainsFunc(s.Absent, func(id string) bool { return !slices.Contains(r.Absent, id) })
	switch was := s.Rejoined; {
	case len(s.Closings) == 0 || !hubsWereOut && !cloudletIsBack:
	case r.Epoch > was.Last+hearing:
		return Rejoined{r.Epoch, r.Epoch}
	case r.Epoch <= was.First+2*hearing:
		return Rejoined{was.First, max(was.Last, r.Epoch)}
	}
	return s.Rejoined
}

// doubtsVisitorsOf reports whether this step's cuts may be too early to tell which of a closed event's visitors are new.
func (r *run) doubtsVisitorsOf(id catalog.ID) bool {
	if _, isOnTrial := r.State.Ranked[id]; isOnTrial && len(r.Absent) > 0 {
		return false
	}
	return r.Epoch < r.rejoined().Last+r.hearingEpochs()
}
