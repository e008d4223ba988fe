package api

import (
	"slices"

	"crest/internal/hub/gallery"
	"crest/internal/hub/redact"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// redactRanking comes before any format is encoded, so all of them hide the same.
// It goes by the revision's own gazetteer, so that every hub gives the same revision for ever.
func (s *server) redactRanking(r ranking.Ranking) *ranking.Ranking {
	then := s.Ledger.RulesOf(r.Epoch, r.Revision)
	r.Events, r.Unresolved, r.Changes = slices.Clone(r.Events), slices.Clone(r.Unresolved), redactChanges(r.Changes)
	for i := range r.Events {
		r.Events[i].Description = redactBy(then, r.Events[i].Description)
	}
	r.LastKnown = slices.Clone(r.LastKnown)
	for i := range r.LastKnown {
		r.LastKnown[i].Description = redactBy(then, r.LastKnown[i].Description)
	}
	for i, group := range r.Unresolved {
		// A guard's key is made from its name or its place.
		if group.Guard != "more" && group.Guard != "unexamined" {
			group.Guard = "withheld"
		}
		r.Unresolved[i] = ranking.Unresolved{Guard: group.Guard, Score: group.Score, Name: redact.Name(group.Name, then), Location: coarse(group.Location)}
	}
	return &r
}

// redactReaching gives a district's pointers the titles that a viewer would find in their revision.
func (s *server) redactReaching(revision *ranking.Ranking, pointers []ranking.Reaching) []ranking.Reaching {
	then := s.Ledger.RulesOf(revision.Epoch, revision.Revision)
	pointers = slices.Clone(pointers)
	for i, pointer := range pointers {
		e, _ := revision.Find(pointer.ID)
		pointers[i].Title = redactBy(then, e.Description).Title
	}
	return pointers
}

func (s *server) redactDescription(d ranking.Description) ranking.Description {
	return redactBy(s.newestRules(), d)
}

// redactBy names each field that a viewer gets, so that a new one is withheld until it is added here.
func redactBy(r *rules.Rules, d ranking.Description) ranking.Description {
	d = redact.People(d, r)
	shown := ranking.Description{
		Kind: d.Kind, Kinds: d.Kinds, FirstSeen: d.FirstSeen, District: d.District,
		Title: redact.Text(d.Title), Place: redact.Text(d.Place), Names: redact.All(d.Names), Location: coarse(d.Location),
	}
	if d.Location != nil {
		shown.ExtentM = redact.Radius(d.ExtentM)
	}
	for _, core := range d.Densest {
		core.Location, core.RadiusM, core.Place = *coarse(&core.Location), redact.Radius(core.RadiusM), redact.Text(core.Place)
		shown.Densest = append(shown.Densest, core)
	}
	for _, c := range d.Area {
		if c = (ranking.Circle{Location: *coarse(&c.Location), RadiusM: redact.Radius(c.RadiusM)}); !slices.Contains(shown.Area, c) {
			shown.Area = append(shown.Area, c)
		}
	}
	return shown
}

func coarse(at *ranking.Location) *ranking.Location {
	if at == nil {
		return nil
	}
	return &ranking.Location{Lat: redact.Degrees(at.Lat), Lon: redact.Degrees(at.Lon)}
}

func redactChanges(changes []ranking.Change) []ranking.Change {
	changes = slices.Clone(changes)
	for i, c := range changes {
		changes[i].By = redact.Text(c.By)
		if c.Type != ranking.Restore { // whose note is the hub's own words
			changes[i].Note = redact.Text(c.Note)
		}
	}
	return changes
}

// redactSamples also drops the senders, whose IDs are often phone numbers.
func (s *server) redactSamples(samples []gallery.Sample) {
	var contacts []string
	for _, sample := range samples {
		contacts = append(contacts, sample.Contact)
	}
	for i, sample := range samples {
		samples[i] = gallery.Sample{Text: s.redactWords(sample.Text, contacts), Received: sample.Received}
	}
}

// redactWords is for what a citizen or a responder wrote.
func (s *server) redactWords(text string, contacts []string) string {
	if text == withheldText {
		return text
	}
	return redact.Names(redact.Message(text, contacts...), s.newestRules())
}

func (s *server) redactEvent(e *event) {
	if e.Description != nil {
		e.Description = new(s.redactDescription(*e.Description))
	}
	s.redactSamples(e.Samples)
	e.WhyNot.redact()
	e.Lineage, e.HiddenPhotos = redactChanges(e.Lineage), []ranking.Photo{}
}
