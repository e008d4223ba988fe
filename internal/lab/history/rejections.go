package history

import (
	"net/http"
	"slices"
	"strings"
	"time"
)

// Rejection is a request for a change that a hub refused.
type Rejection struct {
	Path, Said string
	Status     int
	// Retried means that an earlier attempt had no answer, and may have been carried out.
	Retried bool `json:",omitempty"`
}

// checkRejections allows only the refusals that a client can earn by a race or a retry, since it asks for nothing wrong.
func (j *judge) checkRejections() {
	for _, r := range j.Rejections {
		refused := r.Value
		about := func(list string) bool { return strings.HasPrefix(refused.Path, "/v1/"+list) }
		mayNotKnow := refused.Status == http.StatusNotFound && j.mayNotKnow(r)
		promise, allowed := Ruled, false
		switch {
		case about("calls"):
			promise, allowed = Called, mayNotKnow || refused.Status == http.StatusConflict
		case about("photos"):
			promise, allowed = ShutOut, mayNotKnow
		case about("tokens"), about("cloudlets"):
			promise, allowed = ShutOut, refused.Retried
		case about("incidents"):
			allowed = mayNotKnow
		}
		if !allowed {
			j.fail(promise, "%s refused %s at %s with %d: %s", r.Hub, refused.Path, clock(r.At), refused.Status, refused.Said)
		}
	}
}

// mayNotKnow reports whether a hub may lack something that the client has read elsewhere, or earlier.
func (j *judge) mayNotKnow(r Reading[Rejection]) bool {
	mayLag := j.faulty([]string{r.Hub}, r.At.Add(-j.Rejoin()), r.At) > 0 || j.Slack > 0 && len(j.Hubs) > 1
	call, isCall := strings.CutPrefix(r.Value.Path, "/v1/calls/")
	readApart := slices.ContainsFunc(j.DecisionsApart, func(d DecisionApart) bool { return d.Call == call })
	rowIsGone := slices.ContainsFunc(j.CallLists, func(list Reading[CallList]) bool { return list.Value.States[call] == "" })
	return mayLag || j.restoredBetween(time.Time{}, r.At) || isCall && (readApart || rowIsGone)
}
