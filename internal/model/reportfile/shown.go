package reportfile

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// Shown is what a report's time shows, however a spreadsheet writes it. The parts that it lacks are empty.
type Shown struct {
	Date, Day, Clock string
	// Unread is the whole time, if it cannot be read.
	Unread string
}

var (
	dayAndClock = regexp.MustCompile(`^(.*?)[ ,]*(?:(\d\d?):(\d\d)(?::\d\d)?)?$`)
	// yearlessDays are layouts.
	yearlessDays = []string{"1/2", "2/1", "1-2", "2-1", "2.1.", "2-Jan", "2 Jan", "Jan 2", "Jan-2", "January 2", "2 January"}
)

// ShownOf takes a time as an import saves it.
func ShownOf(written string) Shown {
	const clockLayout = "15:04"
	if t, ok := report.ParseTime(written); ok {
		return Shown{Date: t.Format(time.DateOnly), Day: dayOf(t), Clock: t.Format(clockLayout)}
	}
	if part, _ := table.Number(written); serialClock.MatchString(written) {
		return Shown{Clock: time.Unix(int64(math.Round(part*secondsPerDay)), 0).UTC().Format(clockLayout)}
	}
	parts := dayAndClock.FindStringSubmatch(in24Hours(meridiem.Replace(written)))
	if parts == nil || written == "" {
		return Shown{Unread: written}
	}
	shown := Shown{Clock: fmt.Sprintf("%02s:%02s", parts[2], parts[3])}
	for _, layout := range yearlessDays {
		if t, err := time.Parse(layout, strings.Replace(parts[1], "Sept ", "Sep ", 1)); err == nil {
			shown.Day = dayOf(t)
		}
	}
	if shown.Day == "" && parts[1] != "" {
		return Shown{Unread: written}
	}
	return shown
}

// dayOf is the same whether the day or the month comes first.
func dayOf(t time.Time) string {
	return fmt.Sprint(min(t.Day(), int(t.Month())), max(t.Day(), int(t.Month())))
}

// Agrees allows for the year that a spreadsheet gives a date without one.
func (s Shown) Agrees(other Shown) bool {
	if s.Date == "" || other.Date == "" {
		s.Date, other.Date = "", ""
	}
	return s == other
}
