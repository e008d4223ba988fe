package importer

import (
	"cmp"
	"slices"
	"strconv"

	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

// Saving a file again may number its lines anew, and write its times in another way. Neither makes a row a new report.

// lineCount tells whether a file's ids may be no more than a count of its lines.
type lineCount struct {
	rows, least, most int
	otherIDs          bool
}

func (l *lineCount) see(id string) {
	if id == "" {
		return
	}
	n, err := strconv.Atoi(id)
	if l.rows++; l.rows == 1 {
		l.least = n
	}
	l.least, l.most, l.otherIDs = min(l.least, n), max(l.most, n), l.otherIDs || err != nil
}

// holds allows for lines above the first row, and for blank lines between rows.
func (l *lineCount) holds() bool {
	const linesAbove = 25
	return l.rows > 0 && !l.otherIDs && l.least <= linesAbove && l.most-l.least < 2*l.rows
}

// saying is what a row keeps, however it is saved again.
type saying struct {
	words  report.Key
	minute string
}

func sayingOf(r *report.Report) saying {
	shown := reportfile.ShownOf(r.Time)
	return saying{r.SayingKey(), cmp.Or(shown.Clock, shown.Unread)}
}

// findResaved takes a report that is the row as another copy of its file had it.
func (s *sender) findResaved(in *inquiry) {
	c := &s.traces.copies
	if len(c.bySaying) == 0 || slices.ContainsFunc(in.questions, (*question).found) {
		return
	}
	shown, said := reportfile.ShownOf(in.Time), sayingOf(&in.Report)
	idSaysNothing := in.derived || s.traces.source.lines.holds()
	same := c.bySaying[said]
	i := slices.IndexFunc(same, func(saved trace) bool {
		id := report.BeforeImport(saved.Report.ID)
		idsAgree := id == in.ID || idSaysNothing && (isDerived(id) || isLineNumber(id))
		return idsAgree && in.isHouseholdOf(saved.Report) && s.mayBe(in)(saved) && shown.Agrees(reportfile.ShownOf(saved.Report.Time))
	})
	if i >= 0 {
		s.foundAs(in, same[i])
		same[i], c.bySaying[said] = same[0], same[1:]
	}
}

// isHouseholdOf takes a report in the row's words. One without marks shows its household only by its minute and address.
func (it *item) isHouseholdOf(saved *report.Report) bool {
	if saved.Marks == "" {
		return !it.Marks.Any() || it.WallClock != "" && !it.DayOnly && it.Place+it.Reporter != ""
	}
	return !it.Marks.Contradict(saved.Marks)
}
