package history

import (
	"net/http"
	"slices"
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

// checkPhotos checks that each photo shown is from a report that its ranking counts for that event.
func (j *judge) checkPhotos() {
	reports, scenes := j.reportsByID(), j.scenesRanked()
	steps, rules := map[Edition]Step{}, map[Edition]effects{}
	for _, e := range j.ledger {
		steps[e.Edition], rules[e.Edition] = e.step, j.rulesOf(e)
	}
	for _, r := range j.Showings {
		s, from := r.Value, reports[r.Value.Report]
		j.verdict.Photos++
		switch {
		case from == nil:
			j.fail(Pictured, "%s shows %s for %s in %v, which is no report's photo", r.Hub, s.URL, s.Event, s.Edition)
		case !slices.Contains(scenes[Showing{Edition: s.Edition, Event: s.Event}], rules[s.Edition].partOf(from)):
			j.fail(Pictured, "%s shows a photo of %s (%s) for %s in %v, at %s", r.Hub, j.Scenes[from.Scene].Name, from.ID, s.Event, s.Edition, clock(r.At))
		case from.Denies || rules[s.Edition].muted[from.Reporter]:
			j.fail(Pictured, "%s shows the photo of %s for %s in %v, where that report is a denial or muted", r.Hub, from.ID, s.Event, s.Edition)
		case !steps[s.Edition].holds(from, rules[s.Edition].closed[from.Scene].Seq):
			j.fail(Pictured, "%s shows the photo of %s for %s in %v, where that report is closed or outside the cuts", r.Hub, from.ID, s.Event, s.Edition)
		}
	}
}

func (j *judge) reportsByID() map[string]*Report {
	reports := map[string]*Report{}
	for _, r := range j.Reports {
		reports[r.ID] = r
	}
	return reports
}

// holds reports whether a report is in the step's window, and came after the ruling that closed its event, if any did.
func (s Step) holds(r *Report, closedBy uint64) bool {
	seq := r.Seq()
	return slices.ContainsFunc(s.Producers, func(p Producer) bool {
		return p.ID == r.Cloudlet && (seq == 0 || seq <= p.Cut && p.value(seq) > 0 && seq > p.Closed[closedBy])
	})
}

// scenesRanked returns the scenes of each event of each ranking.
func (j *judge) scenesRanked() map[Showing][]int {
	scenes := map[Showing][]int{}
	for _, e := range j.ledger {
		rules := j.rulesOf(e)
		for _, event := range e.Shown() {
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
		j.verdict.Texts++
		if !slices.ContainsFunc(j.withHalves(sceneIn(j.Scenes, q.Text)), func(scene int) bool { return slices.Contains(own, scene) }) {
			j.fail(Pictured, "%s shows the text %q for %s as of %v, at %s", r.Hub, q.Text, q.Event, q.Edition, clock(r.At))
		}
	}
}

// checkPhotosStay checks that a ranking ends with each photo that it ever showed,
// unless that is hidden or withdrawn, or the hubs were restored.
func (j *judge) checkPhotosStay() {
	final, reports := map[Reading[Showing]]bool{}, j.reportsByID()
	for _, r := range j.Showings {
		final[Reading[Showing]{Hub: r.Hub, Value: r.Value}] = true
	}
	for _, r := range j.Showings {
		s := r.Value
		s.Final = true
		_, hidden := j.banned(Hidden, s.URL, j.Ended, j.Ended)
		if !final[Reading[Showing]{Hub: r.Hub, Value: s}] && !hidden && !j.Attached && !j.restoredBetween(r.At, j.Ended) && !j.withdrawn(reports[s.Report]) {
			j.fail(Pictured, "%s showed %s for %s in %v at %s, and no longer does", r.Hub, s.URL, s.Event, s.Edition, clock(r.At))
		}
	}
}

// withdrawn reports whether a report's sender is muted at the end, or denied its scene later at the same cloudlet.
func (j *judge) withdrawn(from *Report) bool {
	if from == nil || from.Reporter == "" {
		return false
	}
	mutes := func(r Ruling) bool { return r.Action == Mute && r.Reporter == from.Reporter && !j.undone(r) }
	denies := func(r *Report) bool {
		later := r.Seq() == 0 || r.Seq() > from.Seq()
		return r.Denies && r.Reporter == from.Reporter && r.Scene == from.Scene && r.Cloudlet == from.Cloudlet && later
	}
	return slices.ContainsFunc(j.Rulings, mutes) || slices.ContainsFunc(j.Reports, denies)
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
		muted := slices.ContainsFunc(j.Rulings, func(m Ruling) bool {
			return m.Action == Mute && m.Reporter == from.Reporter && m.At.Before(r.At) && !j.undone(m)
		})
		gone := slices.ContainsFunc(j.Forks, func(f Fork) bool { return f.Cloudlet == from.Cloudlet })
		switch {
		case o.Status == http.StatusOK && o.Report == from.ID:
			j.verdict.Originals++
		case o.Status == http.StatusAccepted, o.Status == http.StatusNotFound && (hidden || muted), o.Status == http.StatusBadGateway && gone:
		case o.Status != http.StatusOK && j.restoredBetween(j.Showings[i].At, r.At): // a backup holds no photos
		default:
			j.fail(Pictured, "%s answered %s/full, which is of %s at %s, with %d and the photo of %q", r.Hub, o.URL, from.ID, from.Cloudlet, o.Status, o.Report)
		}
	}
}

func (j *judge) undone(r Ruling) bool {
	return slices.ContainsFunc(j.Rulings, func(u Ruling) bool { return u.Action == Undo && u.Undoes == r.Seq && !j.undone(u) })
}
