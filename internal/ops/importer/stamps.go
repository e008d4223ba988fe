package importer

import (
	"slices"
	"strconv"
	"time"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// stamped holds saved reports by the stampOf their times.
type stamped map[string][]trace

const (
	// zoneStep divides every zone's offset, and widestZones is the most by which a mistaken zone is taken to move a time.
	zoneStep, widestZones = 15 * time.Minute, 14 * time.Hour
	// A year outside these was a clock without a colon. Spreadsheets write the first before a bare clock.
	firstYear, lastYear = 1899, 2099

	minuteLayout = "2006-01-02 15:04"
)

// stampOf is the minute that a time's own clock shows, or empty if it is no time. A clock without a colon, which may have been kept as written or taken for a year, is its number.
func stampOf(written string) string {
	if number, isNumber := table.Number(written); isNumber && number != 0 {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	t, isTime := report.ParseTime(written)
	if !isTime {
		return ""
	}
	if year := t.Add(widestZones + time.Hour).Year(); year < firstYear || year > lastYear {
		return strconv.Itoa(year)
	}
	return t.Format(minuteLayout)
}

// take removes and returns a report with the stamp.
func (s stamped) take(stamp string, fits func(trace) bool) (_ trace, found bool) {
	saved := s[stamp]
	i := slices.IndexFunc(saved, fits)
	if i < 0 {
		return trace{}, false
	}
	saved[0], saved[i] = saved[i], saved[0]
	s[stamp] = saved[1:]
	return saved[0], true
}

// takeAt takes a report that was saved with this clock, or with this time in UTC.
func (s stamped) takeAt(written string, fits func(trace) bool) (_ trace, found bool) {
	stamps := []string{stampOf(written)}
	_, isClock := table.Number(stamps[0])
	t, isTime := report.ParseTime(written)
	if isTime = isTime && !isClock; isTime {
		stamps = append(stamps, t.UTC().Format(minuteLayout))
	}
	for _, stamp := range slices.Backward(stamps) {
		if saved, found := s.take(stamp, func(c trace) bool { return fits(c) && (!isTime || report.SameTime(written, c.Report.Time)) }); found {
			return saved, true
		}
	}
	return trace{}, false
}

// shifted returns the stamps of the reports whose time may be this one under another --zone or --dates, the nearest first.
func (s stamped) shifted(written string, fits func(trace) bool) (stamps []string) {
	t, isTime := report.ParseTime(written)
	if !isTime {
		return nil
	}
	readings := []time.Time{t}
	if t.Day() <= int(time.December) {
		readings = append(readings, time.Date(t.Year(), time.Month(t.Day()), int(t.Month()), t.Hour(), t.Minute(), t.Second(), 0, t.Location()))
	}
	for shift := time.Duration(0); shift <= widestZones; shift += zoneStep {
		for _, reading := range readings {
			for _, moved := range []time.Time{reading.Add(shift), reading.Add(-shift)} {
				stamp, other := moved.UTC().Format(minuteLayout), moved.Format(time.RFC3339Nano)
				if slices.ContainsFunc(s[stamp], func(c trace) bool { return report.SameTime(other, c.Report.Time) && fits(c) }) {
					stamps = append(stamps, stamp)
				}
			}
		}
	}
	return stamps
}
