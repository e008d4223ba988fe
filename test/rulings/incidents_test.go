package rulings

import (
	"slices"

	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// sight adds a ranking to the record that a hub would make its incidents from.
func (s *story) sight(r *ranking.Ranking) {
	at := s.tick()
	if s.seen.Sightings == nil {
		s.seen.Sightings = map[string]incident.Sighting{}
	}
	for _, e := range r.Events {
		s.seen.Sightings[e.ID] = s.seen.Sightings[e.ID].And(r.Epoch, at, s.rules.Settings.Window)
	}
	for _, c := range r.Changes {
		s.seen.Changes = append(s.seen.Changes, incident.Announcement{Change: c, At: at})
	}
}

// checkIncidents requires that the incidents agree with the step, once that has heard every ruling. No ranked event's is closed.
// That of an event which a ruling keeps out is, unless some closed event has come back, since only a person closes that again.
func (s *story) checkIncidents(b board) {
	s.t.Helper()
	state := s.fold.State()
	if b.Ranking.Epoch < state.Epoch || state.Learned > state.Epoch || state.Rulings < len(s.rules.Rulings) {
		return
	}
	overlay := state.Catalog.Overlay()
	idOf := func(event string) catalog.ID {
		id, _ := catalog.ParseID(event)
		return overlay.Shown(id)
	}
	s.seen.Closings, s.seen.PresentID = incident.ClosingsOf(&s.rules), func(event string) string { return idOf(event).String() }
	for _, in := range s.seen.All() {
		cameBack := slices.ContainsFunc(in.History, func(step incident.Step) bool { return step.What == incident.Returned })
		if isRanked := b.rows()[in.ID] > 0; isRanked && in.Status == incident.Closed {
			s.t.Fatalf("the incident of a ranked event is closed: %+v, after %+v", in, s.said)
		} else if !isRanked && overlay.Closed(idOf(in.ID)) && in.Status != incident.Closed && !cameBack {
			s.t.Fatalf("the incident of a closed event is open: %+v, after %+v", in, s.said)
		}
	}
}
