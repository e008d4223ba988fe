package feature

import (
	"bytes"
	"slices"

	"crest/internal/model/report"
)

// dropContact leaves out the runs that repeat a report's contact, since every role reads an event's names.
// A run stays if it surely names a place, or stands beside the trouble in a report that says where in no other way.
func (r *reading) dropContact(rep *report.Report, told int, named bool) {
	if rep.Contact == "" {
		return
	}
	const shortestName = 3
	contact := appendFolded(nil, rep.Contact)
	inContact := func(t token) bool {
		return (t.class == unknown || t.proper) && len(t.raw) >= shortestName && bytes.Contains(contact, appendFolded(nil, t.raw))
	}
	placed := named || rep.Location != nil || rep.Landmark != nil || rep.Here || rep.Place != ""
	r.candidates = slices.DeleteFunc(r.candidates, func(c candidate) bool {
		mayBeScene := c.place || !placed && r.pausesBetween(told, c.from, c.to) == 0
		return !mayBeScene && slices.ContainsFunc(r.tokens[c.from:c.to], inContact)
	})
}
