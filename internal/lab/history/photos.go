package history

import (
	"net/http"
	"slices"
	"time"
)

// Showing is a photo in a ranking. Each recorded photo has its report's id drawn on it.
type Showing struct {
	Edition
	Event, URL string
	// Report is "" if the preview is not the image that its URL names.
	Report string
	// Final marks the reading after the faults.
	Final bool `json:",omitempty"`
}

// Original is an answer for the full-size photo of a preview.
type Original struct {
	URL    string
	Status int
	// Report is "" unless the answer is a photo with all its pixels.
	Report string
}

// checkPhotos checks that each photo shown is from a report of that event, which
// some ranking counts. An event keeps its photos when their reports fade.
func (j *judge) checkPhotos() {
	reports, counted := map[string]*Report{}, map[string]uint64{}
	for _, r := range j.Reports {
		reports[r.ID] = r
	}
	scenes, muted := j.scenesRanked(), map[Edition]map[string]bool{}
	for _, e := range j.ledger {
		for _, p := range e.Producers {
			counted[p.ID] = max(counted[p.ID], p.Cut)
		}
		muted[e.Edition] = j.rulesOf(e).muted
	}
	for _, r := range j.Showings {
		s, from := r.Value, reports[r.Value.Report]
		j.verdict.Photos++
		switch {
		case from == nil:
			j.fail(Pictured, "%s shows %s for %s in %v, which is no report's photo", r.Hub, s.URL, s.Event, s.Edition)
		case !slices.Contains(scenes[Showing{Edition: s.Edition, Event: s.Event}], from.Scene):
			j.fail(Pictured, "%s shows a photo of %s (%s) for %s in %v, at %s", r.Hub, j.Scenes[from.Scene].Name, from.ID, s.Event, s.Edition, clock(r.At))
		case from.Denies || muted[s.Edition][from.Reporter]:
			j.fail(Pictured, "%s shows the photo of %s for %s in %v, where that report is a denial or muted", r.Hub, from.ID, s.Event, s.Edition)
		case slices.ContainsFunc(from.Attempts, func(a Attempt) bool { return a.Seq > counted[from.Cloudlet] }):
			j.fail(Pictured, "%s shows the photo of %s for %s in %v, and no ranking counts that report", r.Hub, from.ID, s.Event, s.Edition)
		}
	}
}

// scenesRanked returns the scenes of each event of each ranking.
func (j *judge) scenesRanked() map[Showing][]int {
	scenes := map[Showing][]int{}
	for _, e := range j.ledger {
		rules := j.rulesOf(e)
		for _, event := range e.Events {
			scenes[Showing{Edition: e.Edition, Event: event.ID}] = j.scenesOf(event, rules)
		}
	}
	return scenes
}

// Quote is a sample text on an event's page, with the last ranking that listed the event.
type Quote struct {
	Edition
	Event, Text string
}

// checkQuotes checks that each sample text names a scene of its event. The page
// may have been made just as the next epoch was published.
func (j *judge) checkQuotes() {
	scenes := j.scenesRanked()
	for _, r := range j.Quotes {
		q := r.Value
		own := slices.Concat(scenes[Showing{Edition: q.Edition, Event: q.Event}], scenes[Showing{Edition: Edition{q.Epoch + 1, 1}, Event: q.Event}])
		if j.verdict.Texts++; !slices.Contains(own, sceneIn(j.Scenes, q.Text)) {
			j.fail(Pictured, "%s shows the text %q for %s as of %v, at %s", r.Hub, q.Text, q.Event, q.Edition, clock(r.At))
		}
	}
}

// checkPhotosStay checks that a ranking ends with each photo that it ever showed,
// unless that is hidden, its sender was muted, the hubs were restored, or a hub failed just as it first appeared.
func (j *judge) checkPhotosStay() {
	final, appeared := map[Reading[Showing]]bool{}, map[[2]string]time.Time{}
	for _, r := range j.Showings {
		final[Reading[Showing]{Hub: r.Hub, Value: r.Value}] = true
		if key := [2]string{r.Value.Event, r.Value.URL}; appeared[key].IsZero() {
			appeared[key] = r.At
		}
	}
	for _, r := range j.Showings {
		s, first := r.Value, appeared[[2]string{r.Value.Event, r.Value.URL}]
		s.Final = true
		_, hidden := j.banned(Hidden, s.URL, j.Ended, j.Ended)
		if !final[Reading[Showing]{Hub: r.Hub, Value: s}] && !hidden && !j.Attached && !j.unsettled(first) &&
			!j.restoredBetween(r.At, j.Ended) && !j.everMuted(s.Report) {
			j.fail(Pictured, "%s showed %s for %s in %v at %s, and no longer does", r.Hub, s.URL, s.Event, s.Edition, clock(r.At))
		}
	}
}

func (j *judge) everMuted(report string) bool {
	return slices.ContainsFunc(j.Reports, func(from *Report) bool {
		return from.ID == report && slices.ContainsFunc(j.Rulings, func(r Ruling) bool { return r.Action == Mute && r.Reporter == from.Reporter })
	})
}

// unsettled reports whether a hub failed just as a photo first appeared, so that the others may lack its record.
func (j *judge) unsettled(appeared time.Time) bool {
	return j.faulty(j.Hubs, appeared.Add(-time.Second), appeared.Add(time.Second)) > 0
}

// checkOriginals checks that a full-size photo is its preview's. It may take any time, but
// a request is never forgotten, and fails only if the original may be gone.
func (j *judge) checkOriginals() {
	for _, r := range j.Originals {
		o := r.Value
		i := slices.IndexFunc(j.Showings, func(s Reading[Showing]) bool { return s.Value.URL == o.URL })
		of := slices.IndexFunc(j.Reports, func(r *Report) bool { return i >= 0 && r.ID == j.Showings[i].Value.Report })
		if of < 0 {
			continue // checkPhotos objects to the preview
		}
		from := j.Reports[of]
		_, hidden := j.banned(Hidden, o.URL, r.At, r.At)
		gone := slices.ContainsFunc(j.Forks, func(f Fork) bool { return f.Cloudlet == from.Cloudlet })
		switch {
		case o.Status == http.StatusOK && o.Report == from.ID:
			j.verdict.Originals++
		case o.Status == http.StatusAccepted, o.Status == http.StatusNotFound && hidden, o.Status == http.StatusBadGateway && gone:
		case o.Status != http.StatusOK && j.restoredBetween(j.Showings[i].At, r.At): // a backup holds no photos
		default:
			j.fail(Pictured, "%s answered %s/full, which is of %s at %s, with %d and the photo of %q", r.Hub, o.URL, from.ID, from.Cloudlet, o.Status, o.Report)
		}
	}
}
