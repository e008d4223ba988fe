package importer

import (
	"slices"
	"strings"

	"crest/internal/model/report"
)

// After a stray quote, an earlier release took the rest of a row, and some rows below it, for that row's text.

// findSwollen takes such a report of the row's, which the row then corrects.
func (s *sender) findSwollen(in *inquiry) {
	reports := s.traces.copies.severalLines[in.Reporter]
	i := slices.IndexFunc(reports, func(saved trace) bool { return in.beginsSwollen(saved.Report) && s.mayBe(in)(saved) })
	if i >= 0 && !slices.ContainsFunc(in.questions, (*question).found) {
		s.foundAs(in, reports[i])
	}
}

// beginsSwollen reports whether a report has the row's time, and the row's text followed by a whole row's separators.
func (it *item) beginsSwollen(saved *report.Report) bool {
	text, hasStrayQuote := strings.CutPrefix(it.Text, `"`)
	rest, goesOn := strings.CutPrefix(saved.Text, text)
	partsARow := func(separator string) bool { return strings.Count(rest, separator) >= len(it.Cells)-1 }
	return hasStrayQuote && goesOn && strings.Contains(rest, "\n") && slices.ContainsFunc([]string{",", ";", "\t", "|"}, partsARow) &&
		report.SameTime(it.Time, saved.Time)
}
