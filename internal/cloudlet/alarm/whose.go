package alarm

import (
	"slices"

	"crest/internal/step/feature"
)

// whosePlace says whom a later word may put at its place. Only a third person for whom its sender has called is surely there.
func (r reader) whosePlace(got *reading, place string, calledFor []feature.Subjects) (senders, others bool) {
	of := r.Extractor.SubjectsOf(&got.Report, place)
	if !of.Others {
		return of.Sender || !of.Witness && speaksOfSender(got), false
	}
	if calledElsewhere := len(calledFor) == 0; calledElsewhere { // Then only a pronoun is sure to mean somebody of those calls.
		calledFor = []feature.Subjects{{}}
	}
	return of.Sender || !of.PlacesOther || !slices.ContainsFunc(calledFor, of.AreAmong), true
}

// calledFor returns the subjects of a sender's pleas for third persons. A plea that cannot be read is left out.
func (a *Alarm) calledFor(r reader, kept []loggedPlea) (subjects []feature.Subjects) {
	for _, p := range kept {
		if saved, err := a.reports.Get(p.seq); err == nil && r.read(a.stamped(saved)).People&^feature.We != 0 {
			subjects = append(subjects, r.Extractor.SubjectsOf(&saved.Report, ""))
		}
	}
	return subjects
}
