package feature

import (
	"bytes"
	"slices"
	"strings"
	"unicode"

	"crest/internal/model/report"
)

// RepeatedContact returns the words of a report's contact that the rest of it has too. The report reads the same with only those.
func RepeatedContact(rep *report.Report) []string {
	if rep.Contact == "" {
		return nil
	}
	written := appendFolded(nil, rep.Typed()+" "+strings.Join(rep.Tags, " "))
	words := strings.FieldsFunc(rep.Contact, func(r rune) bool { return !unicode.In(r, unicode.L, unicode.M, unicode.N) && !isApostrophe(r) })
	return slices.DeleteFunc(words, func(word string) bool { return !bytes.Contains(written, appendFolded(nil, word)) })
}

// dropContact leaves out the runs that repeat a report's contact, since every role reads an event's names.
// A run stays if it surely names a place, or stands beside the trouble in a report that says where in no other way.
func (r *reading) dropContact(rep *report.Report, told int, named bool) {
	if rep.Contact == "" || len(r.candidates) == 0 {
		return
	}
	contact := map[string]bool{}
	for _, word := range RepeatedContact(rep) {
		contact[string(appendFolded(nil, word))] = true
	}
	inContact := func(t token) bool {
		return (t.class == unknown || t.proper) && contact[string(appendFolded(nil, t.raw))]
	}
	placed := named || rep.Location != nil || rep.Landmark != nil || rep.Here || rep.Place != ""
	r.candidates = slices.DeleteFunc(r.candidates, func(c candidate) bool {
		surely := c.place && (r.afterNear(c) || !r.mayBePerson(c))
		mayBeScene := surely || !placed && r.pausesBetween(told, c.from, c.to) == 0
		return !mayBeScene && slices.ContainsFunc(r.tokens[c.from:c.to], inContact)
	})
}
