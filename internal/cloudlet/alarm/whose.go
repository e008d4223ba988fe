package alarm

import (
	"slices"

	"crest/internal/model/call"
	"crest/internal/step/feature"
)

// subjects are those of a plea. ofOthers means that it may not be about its sender.
type subjects struct {
	feature.Subjects
	ofOthers bool
}

// sayWhosePlace notes whom a later word may put at its place. Only a third person for whom its sender has called is surely there.
func (r reader) sayWhosePlace(c *call.Call, got *reading, w *word) {
	of, pleas := r.Extractor.SubjectsOf(&got.Report, c.Place), w.calledFor
	if calledElsewhere := len(pleas) == 0; calledElsewhere { // Then only a pronoun is sure to mean somebody of those calls.
		pleas = []subjects{{ofOthers: true}}
	}
	mentionsThem := func(p subjects) bool { return (p.ofOthers || p.Others) && of.AreAmong(p.Subjects) }
	isForThem := func(p subjects) bool { return p.ofOthers && of.AreAmong(p.Subjects) }
	if c.OfOther = of.Others; of.Others {
		c.OfSender = of.Sender || !of.PlacesOther || !slices.ContainsFunc(pleas, isForThem)
	} else {
		c.OfSender = of.Sender || !of.Witness && speaksOfSender(got)
	}
	placesNoCaller := of.Destination || of.LeadsFromOther && !slices.ContainsFunc(pleas, mentionsThem)
	c.Aside = c.Aside || placesNoCaller && w.corrects == 0
}

// calledFor leaves out a plea that cannot be read.
func (a *Alarm) calledFor(r reader, kept []loggedPlea) (pleas []subjects) {
	for _, p := range kept {
		if saved, err := a.reports.Get(p.seq); err == nil {
			pleas = append(pleas, subjects{r.Extractor.SubjectsOf(&saved.Report, ""), r.read(a.stamped(saved)).People&^feature.We != 0})
		}
	}
	return pleas
}
