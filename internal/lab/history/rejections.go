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
		case about("calls"), about("scenes"):
			promise, allowed = Called, mayNotKnow || refused.Status == http.StatusConflict
		case about("photos"):
			promise, allowed = ShutOut, mayNotKnow || refused.Status == http.StatusNotFound && j.asksForMutedPhoto(r)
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

// asksForMutedPhoto reports whether a request is for the full size of a photo whose sender may have been muted just then.
func (j *judge) asksForMutedPhoto(r Reading[Rejection]) bool {
	preview, isFull := strings.CutSuffix(r.Value.Path, "/full")
	shown := slices.IndexFunc(j.Showings, func(s Reading[Showing]) bool { return s.Value.URL == preview })
	if !isFull || shown < 0 {
		return false
	}
	from := j.reportsByID()[j.Showings[shown].Value.Report]
	return from != nil && slices.ContainsFunc(j.whole.Rulings, func(mute Ruling) bool {
		undoes := func(undo Ruling) bool {
			return undo.Undoes == mute.Seq && j.Confirmed[undo.Note].Add(j.epsilon()).Before(r.At) && undo.At.After(mute.At)
		}
		return mute.Action == Mute && mute.Reporter == from.Reporter && mute.At.Before(r.At.Add(j.epsilon())) && !slices.ContainsFunc(j.whole.Rulings, undoes)
	})
}
