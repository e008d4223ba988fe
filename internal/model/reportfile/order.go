package reportfile

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"crest/internal/base/table"
)

// The orders of a date such as 05/07/2010.
const (
	DayFirst   = "day-first"
	MonthFirst = "month-first"
)

// The directions in which a file may run.
const (
	OldestFirst = "oldest-first"
	NewestFirst = "newest-first"
)

var numericDate = regexp.MustCompile(`^(\d{1,2})[/.-](\d{1,2})[/.-](\d{4}|\d{2})\b,?`)

// dateSurvey learns from a whole file whether its days or its months come first.
type dateSurvey struct {
	dayFirst, monthFirst bool
	// unclear is the first date that can be read both ways.
	unclear   string
	unclearAt table.At
	// asDayFirst and asMonthFirst span those dates, in each reading.
	asDayFirst, asMonthFirst span
}

// span is the earliest and the latest of some dates.
type span struct{ from, to time.Time }

func (s *span) add(other span) {
	if s.from.IsZero() || !other.from.IsZero() && other.from.Before(s.from) {
		s.from = other.from
	}
	if other.to.After(s.to) {
		s.to = other.to
	}
}

func onDate(year, month, day int) span {
	t := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	return span{t, t}
}

// isRecent allows a day for the file's zone. It also shows that the machine's clock is about right.
func (s span) isRecent(now time.Time) bool {
	return s.from.After(now.AddDate(0, 0, -14)) && !s.to.After(now.AddDate(0, 0, 1))
}

func (s span) isYetToCome(now time.Time) bool { return s.to.After(now.AddDate(0, 0, 14)) }

func (s *dateSurvey) see(written string, at table.At) {
	if len(written) < len("1/1/27") || !strings.ContainsAny(written[1:3], "/.-") {
		return
	}
	parts := numericDate.FindStringSubmatch(written)
	if parts == nil {
		return
	}
	first, _ := strconv.Atoi(parts[1])
	second, _ := strconv.Atoi(parts[2])
	switch {
	case min(first, second) < 1 || min(first, second) > 12 || max(first, second) > 31:
	case first > 12:
		s.dayFirst = true
	case second > 12:
		s.monthFirst = true
	case first != second:
		year, _ := strconv.Atoi(parts[3])
		if year < 100 {
			year += 2000
		}
		s.add(dateSurvey{unclear: written, unclearAt: at, asDayFirst: onDate(year, second, first), asMonthFirst: onDate(year, first, second)})
	}
}

func (s *dateSurvey) add(other dateSurvey) {
	if s.dayFirst, s.monthFirst = s.dayFirst || other.dayFirst, s.monthFirst || other.monthFirst; s.unclear == "" {
		s.unclear, s.unclearAt = strings.Clone(other.unclear), other.unclearAt
	}
	s.asDayFirst.add(other.asDayFirst)
	s.asMonthFirst.add(other.asMonthFirst)
}

// order returns "" if no date depends on the order.
func (s *dateSurvey) order(now time.Time) (string, error) {
	dayFirst, monthFirst := s.dayFirst, s.monthFirst
	if !dayFirst && !monthFirst {
		dayFirst = s.asDayFirst.isRecent(now) && s.asMonthFirst.isYetToCome(now)
		monthFirst = s.asMonthFirst.isRecent(now) && s.asDayFirst.isYetToCome(now)
	}
	switch {
	case s.unclear == "":
		return "", nil
	case dayFirst == monthFirst:
		return "", fmt.Errorf("%v: the other dates do not settle whether %.40q has the day or the month first: add --dates %s or --dates %s",
			s.unclearAt, s.unclear, DayFirst, MonthFirst)
	case dayFirst:
		return DayFirst, nil
	}
	return MonthFirst, nil
}
