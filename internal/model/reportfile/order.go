package reportfile

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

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
}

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
	case first != second && s.unclear == "":
		s.unclear, s.unclearAt = strings.Clone(written), at
	}
}

func (s *dateSurvey) add(other dateSurvey) {
	if s.dayFirst, s.monthFirst = s.dayFirst || other.dayFirst, s.monthFirst || other.monthFirst; s.unclear == "" {
		s.unclear, s.unclearAt = other.unclear, other.unclearAt
	}
}

// order returns "" if no date depends on the order.
func (s *dateSurvey) order() (string, error) {
	switch {
	case s.unclear == "":
		return "", nil
	case s.dayFirst == s.monthFirst:
		return "", fmt.Errorf("%v: the other dates do not settle whether %.40q has the day or the month first: add --dates %s or --dates %s",
			s.unclearAt, s.unclear, DayFirst, MonthFirst)
	case s.dayFirst:
		return DayFirst, nil
	}
	return MonthFirst, nil
}
