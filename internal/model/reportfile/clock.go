package reportfile

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"crest/internal/base/table"
)

var (
	// otherClock matches 0930, 9h30, 9h and 9am.
	otherClock = regexp.MustCompile(`(?i)^(?:(\d\d?)[.h]?([0-5]\d)(?: ?(?:h|hrs?|hours)\.?)?|(\d\d?) ?(?:h|hrs?)|(\d\d?)(?:[.:]?([0-5]\d))? ?([ap])\.? ?m?\.?)$`)
	// numberClock is a clock that a spreadsheet has as a number: a part of a day, perhaps with an exponent, or 9.3 for 9.30.
	numberClock = regexp.MustCompile(`(?i)^([1-9]?\d[.,]\d+|\d([.,]\d+)?E-\d\d?)$`)
	// pastMidnight is what a spreadsheet leaves of 0030. A lower number may be an hour.
	pastMidnight = regexp.MustCompile(`^(2[5-9]|[3-5]\d)$`)
	// noDay is the date that spreadsheets and databases write before a bare clock.
	noDay     = regexp.MustCompile(`^(1899-12-3[01]|1900-01-0[01]|12/3[01]/1899|3[01]/12/1899|0?1/0?[01]/1900)[ T]`)
	hasDate   = regexp.MustCompile(`\d[/.-]\d\d?[/.-]\d|\d/\d|\pL{3,}\.? \d\d?, \d|\d \pL{3,}.*\b(19|20)\d\d\b`)
	half      = regexp.MustCompile(`^[ap] ?m$`)
	twoClocks = regexp.MustCompile(`^(\d\d?):(\d\d) ?- ?(\d\d?):(\d\d)$`)
	// midnight is the clock that a program writes after a bare date.
	midnight = regexp.MustCompile(`[ T](0?0:00(:00(\.0+)?)?Z?|12:00(:00)? AM)$`)
	// dateAndClock splits a cell whose clock has no colon.
	dateAndClock = regexp.MustCompile(`^(\d{1,4}[/.-]\d\d?[/.-]\d{1,4},? +)(\d[^:]{2,9})$`)
	// plainClock ends a time that shows neither its half of the day nor a zone.
	plainClock = regexp.MustCompile(`(?:^| )(\d\d?):\d\d(?::\d\d)?$`)
	isoDate    = regexp.MustCompile(`^\d{4}-\d\d-\d\d`)
)

// readTime fills the times, with the clock given in place of the row's own unless that is empty. It returns the row's own.
func (d *draft) readTime(otherClock string) (own string) {
	zone := &d.cells[zoneField].Text
	if received := d.of(as(receivedField)); len(received) > 0 {
		d.take(receivedField, received[0])
		d.cells[receivedField].Text = d.inZone(received[0].Text, cmp.Or(*zone, received[0].rule.Zone))
	}
	if clocks := d.of(as(timeField)); len(clocks) > 0 {
		d.take(timeField, clocks[0])
		own, *zone = clocks[0].Text, cmp.Or(*zone, clocks[0].rule.Zone)
		d.cells[timeField].Text = cmp.Or(otherClock, own)
	}
	date := append(d.of(as(dateField)), &entry{rule: &Column{}})[0]
	*zone = cmp.Or(*zone, date.rule.Zone)
	d.joinDate(date)
	return own
}

// joinDate takes the date too, unless the time has a date of its own. It writes the clock as h:mm.
func (d *draft) joinDate(date *entry) {
	clock := &d.cells[timeField]
	if date.Filled() || !d.verbatim && isPartOfDay(clock.Text) {
		clock.Text = spellClock(noDay.ReplaceAllString(clock.Text, ""))
	}
	switch _, dated := d.parse(clock.Text); {
	case !clock.Filled():
		d.take(dateField, date)
		clock = &d.cells[dateField]
	case clockOnly.MatchString(clock.Text) && !mayBeSpan(clock.Text) || serialClock.MatchString(clock.Text):
		d.take(dateField, date)
		d.cells[dateField].Text = midnight.ReplaceAllString(date.Text, "")
	case date.Filled() && !dated && !hasDate.MatchString(clock.Text):
		d.caution("the clock in %.80q cannot be read, so it is left out and the row has only its day; write it as 09:30", clock.Column)
		d.Apart, d.UnreadClock, clock.Text = append(d.Apart, clock.Text), true, ""
		d.take(dateField, date)
		clock = &d.cells[dateField]
	}
	if parts := dateAndClock.FindStringSubmatch(clock.Text); parts != nil && !d.verbatim {
		clock.Text = parts[1] + spellClock(parts[2])
	}
	parts := plainClock.FindStringSubmatch(clock.Text)
	if parts == nil {
		return
	}
	for _, cell := range d.of(asHalfOfDay) {
		if half.MatchString(table.Words(cell.Text)) {
			clock.Text += " " + strings.ToUpper(table.Words(cell.Text)[:1]) + "M"
			cell.taken = true
			return
		}
	}
	d.TwentyFourHours = countsTwentyFour(clock.Text, parts[1])
	d.EitherHalf = !d.TwentyFourHours
}

// countsTwentyFour reports whether a time that ends in a plain clock with that hour shows a count of 24 hours.
func countsTwentyFour(written, hour string) bool {
	n, _ := strconv.Atoi(hour)
	return n > 12 || hour[0] == '0' || isoDate.MatchString(written)
}

// mayBeSpan reports whether a clock such as 9:30-10:00 may end in a later clock, which would pass for an offset.
func mayBeSpan(clock string) bool {
	parts := twoClocks.FindStringSubmatch(clock)
	if parts == nil {
		return false
	}
	from, _ := strconv.Atoi(parts[1] + parts[2])
	to, _ := strconv.Atoi(parts[3] + parts[4])
	return to > from || len(parts[3]) == 1
}

func isPartOfDay(clock string) bool {
	n, ok := table.Number(clock)
	return ok && n < 1 && numberClock.MatchString(clock)
}

// spellClock writes a clock as h:mm if it can. It adds no 0 before the hour, which would pass for proof of 24 hours.
func spellClock(written string) string {
	clock := written
	if n, _ := strconv.ParseFloat(strings.Replace(clock, ",", ".", 1), 64); numberClock.MatchString(clock) {
		if n < 1 {
			seconds := min(int64(math.Round(n*secondsPerDay)), secondsPerDay-1)
			return strings.TrimPrefix(strings.TrimSuffix(time.Unix(seconds, 0).UTC().Format(time.TimeOnly), ":00"), "0")
		}
		clock = strconv.FormatFloat(n, 'f', 2, 64)
	}
	if pastMidnight.MatchString(clock) {
		return "0:" + clock
	}
	parts := otherClock.FindStringSubmatch(clock)
	if parts == nil {
		return written
	}
	hour, minute := parts[1]+parts[3]+parts[4], cmp.Or(parts[2]+parts[5], "00")
	switch n, _ := strconv.Atoi(hour); {
	case n > 23:
		return written
	case parts[6] != "":
		return fmt.Sprintf("%s:%s %sM", hour, minute, strings.ToUpper(parts[6]))
	}
	return hour + ":" + minute
}

// cutClock matches a clock that a spreadsheet saves as a number under 25, and that number.
var cutClock = regexp.MustCompile(`^(?:00([01]\d|2[0-4])|(\d\d?)[.,]00|([1-9]|1\d|2[0-4]))$`)

// otherClocks returns the clocks that a spreadsheet makes the same number of as of this one.
func otherClocks(clock string) []string {
	parts := cutClock.FindStringSubmatch(clock)
	if parts == nil {
		return nil
	}
	n, _ := strconv.Atoi(parts[1] + parts[2] + parts[3])
	if parts[3] != "" {
		return []string{fmt.Sprintf("%04d", n), fmt.Sprintf("%d.00", n)}
	}
	return []string{strconv.Itoa(n)}
}
