package reportfile

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // A field machine may have no zones of its own.
	"unicode"

	"github.com/araddon/dateparse"
	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

const secondsPerDay = 24 * 60 * 60

var (
	clockOnly = regexp.MustCompile(`^\d{1,2}:\d\d`)
	// bareClock is what the parser would take for a date: 10:15:20 for October 15, or 1305 for a year.
	bareClock  = regexp.MustCompile(`^(\d{1,2}:\d\d[\d:.,]*|\d{1,6})$`)
	twelveHour = regexp.MustCompile(`(?i)(^|[ T])(\d\d?)(?:[:.](\d\d)(:\d\d(?:[.,]\d+)?)?)? ?([ap])\.? ?m\b\.?`)
	// serialDate is a spreadsheet's count of days, from 1982 to 2064, and serialClock a part of a day.
	serialDate  = regexp.MustCompile(`^[345]\d{4}([.,]\d+)?$`)
	serialClock = regexp.MustCompile(`^0([.,]\d+)?$`)
	// zoned splits a time at the end of its clock: into that, its zone, and any year that comes last.
	zoned = regexp.MustCompile(`^(.*?\d:\d\d(?::\d\d(?:[.,]\d+)?)?(?: ?(?i:[ap]\.? ?m\b\.?))?) *(.*?)((?: |^)(?:19|20)\d\d)?$`)
	// offset may be followed by the zone's name.
	offset = regexp.MustCompile(`^(?:UTC|GMT)? ?([-+−])(\d\d?):?(\d\d)?(?: [A-Z]+| ?[(\[].*[)\]])?$`)
	// zoneInName finds the zone in a name such as "Time (CST)".
	zoneInName = regexp.MustCompile(`[(\[] *((?:UTC|GMT)[-+][\d:]+|UTC|[A-Z]{1,3}T|\w+/\w+_?\w*[a-z]) *[)\]]`)
	meridiem   = strings.NewReplacer("a.m.", "AM", "p.m.", "PM", "a. m.", "AM", "p. m.", "PM", "\u202f", " ", "\u00a0", " ")
)

// calendar is what reading a file's times takes.
type calendar struct {
	order string
	// zone is nil if the user gave none.
	zone     *time.Location
	from1904 bool
}

func (o Options) calendar() (c calendar, err error) {
	if c.order = o.Dates; o.Dates != "" && o.Dates != DayFirst && o.Dates != MonthFirst {
		return c, fmt.Errorf("--dates %s: write %s or %s", o.Dates, DayFirst, MonthFirst)
	}
	if o.Order != "" && o.Order != OldestFirst && o.Order != NewestFirst {
		return c, fmt.Errorf("--order %s: write %s or %s", o.Order, OldestFirst, NewestFirst)
	}
	if o.Zone != "" {
		if c.zone = namedZone(o.Zone); c.zone == nil {
			return c, fmt.Errorf("--zone %s: write a zone such as America/Chicago, or an offset such as -06:00", o.Zone)
		}
	}
	return c, nil
}

func (b builder) setTimes(r *Row, cells []table.Cell) {
	received, ok := cells[receivedField].Text, false
	if r.Received, ok = b.parse(received); !ok {
		r.BadReceived = received
	}
	if b.own {
		r.Time = cells[timeField].Text
		return
	}
	r.Time = b.written(cells)
	written := r.Time
	r.WrittenTime, r.WallClock = written, written
	if t, ok := (calendar{order: b.order, from1904: b.from1904}).parse(r.Time); ok {
		r.WallClock = WallClockOf(t)
		r.DayOnly = !strings.Contains(r.Time, ":") && t.Format(time.TimeOnly) == "00:00:00"
	}
	if r.Claimed, ok = b.parse(r.Time); !ok {
		r.About = b.about(r.Time)
		r.UnreadClock = r.UnreadClock || r.Time != "" && r.About.IsZero()
	}
	switch {
	case b.verbatim:
	case ok:
		r.Time = format(r.Claimed)
	case r.Time != "":
		r.caution("the time or its zone cannot be read for certain, so it is kept as written; --zone settles a name such as CST")
	}
	if !b.verbatim && r.ID != "" {
		r.OtherTimes = slices.DeleteFunc(b.readings(written), func(other string) bool { return report.SameTime(other, r.Time) })
	}
}

// WallClockOf returns the Row.WallClock of a time.
func WallClockOf(t time.Time) string {
	day, month := t.Day(), int(t.Month())
	return fmt.Sprint(t.Year(), min(day, month), max(day, month), t.Format(" 15:04"))
}

// format keeps a time's offset, so that the file's own clock is known under another zone too, or without one.
func format(t time.Time) string { return t.Format(time.RFC3339Nano) }

// When reads a report's time as the file's own are read. It is zero if that cannot be done, and a bare clock lies in the year 0.
// eitherHalf is true if the clock may be before noon or after.
func (f *File) When(written string) (_ time.Time, eitherHalf bool) {
	c, _ := f.options.calendar() // Open has checked it
	if t, ok := report.ParseHalfOpenTime(written); ok {
		return t, true
	}
	clock := plainClock.FindStringSubmatch(written)
	eitherHalf = clock != nil && !countsTwentyFour(written, clock[1])
	if t, ok := c.parse(written); ok {
		return t, eitherHalf
	}
	return c.about(written), eitherHalf
}

// readings lists what a time is sent as with the zone and without, and in either order of dates.
func (c calendar) readings(written string) (all []string) {
	orders := []string{c.order}
	if numericDate.MatchString(written) {
		orders = []string{DayFirst, MonthFirst}
	}
	for _, zone := range slices.Compact([]*time.Location{nil, c.zone}) {
		for _, order := range orders {
			reading := written
			if t, ok := (calendar{order: order, zone: zone, from1904: c.from1904}).parse(written); ok {
				reading = format(t)
			}
			if !slices.Contains(all, reading) {
				all = append(all, reading)
			}
		}
	}
	return all
}

// about reads what it can of a time that is in doubt.
func (c calendar) about(written string) time.Time {
	parts := zoned.FindStringSubmatch(meridiem.Replace(written))
	if parts == nil {
		return time.Time{}
	}
	if t, ok := c.parse(parts[1] + parts[3]); ok {
		return t
	}
	t, ok := c.parse("1/1/2000 " + parts[1])
	if !ok {
		return time.Time{}
	}
	return t.AddDate(-2000, 0, 0)
}

// written returns a row's time, which may be spread over several columns.
func (c calendar) written(cells []table.Cell) string {
	date, clock := cells[dateField], cells[timeField]
	if date.Text != "" && serialClock.MatchString(clock.Text) {
		part, _ := table.Number(clock.Text)
		clock.Text = time.Unix(int64(math.Round(part*secondsPerDay)), 0).UTC().Format(time.TimeOnly)
	}
	if date.Text != "" && clockOnly.MatchString(clock.Text) && !strings.Contains(clock.Text, "/") {
		day, _, _ := strings.Cut(c.spelt(date.Text), " 00:00:00")
		clock.Text = day + " " + clock.Text
	}
	if clock.Text == "" {
		clock = date
	}
	return c.inZone(clock.Text, cells[zoneField].Text)
}

// inZone adds a zone to a time that has none.
func (c calendar) inZone(written, zone string) string {
	if zone != "" {
		if parts := zoned.FindStringSubmatch(c.spelt(written)); parts != nil && parts[2] == "" {
			return parts[0] + " " + zone
		}
	}
	return written
}

// spelt writes out a spreadsheet's day number, and leaves other times alone.
func (c calendar) spelt(written string) string {
	if !serialDate.MatchString(written) {
		return written
	}
	dayZero := time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)
	if c.from1904 {
		dayZero = time.Date(1904, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	days, _ := table.Number(written)
	return dayZero.Add(time.Duration(math.Round(days*secondsPerDay)) * time.Second).Format(time.DateTime)
}

// parse reads a time, unless any part of it is in doubt.
func (c calendar) parse(written string) (time.Time, bool) {
	const longest = 80
	if written == "" || len(written) > longest {
		return time.Time{}, false
	}
	if t, err := time.Parse(time.RFC3339, written); err == nil {
		return t, true
	}
	if t, err := time.ParseInLocation(time.DateTime, written, cmp.Or(c.zone, time.UTC)); err == nil && t.Year() > 0 {
		return t, true
	}
	written, name := in24Hours(c.spelt(meridiem.Replace(written))), ""
	if parts := zoned.FindStringSubmatch(written); parts != nil {
		written, name = strings.TrimSpace(parts[1]+" "+strings.TrimSpace(parts[3])), parts[2]
	}
	if bareClock.MatchString(written) {
		return time.Time{}, false
	}
	if parts := numericDate.FindStringSubmatch(written); parts != nil {
		month, day := parts[1], parts[2]
		first, _ := strconv.Atoi(month)
		second, _ := strconv.Atoi(day)
		if first > 12 || second <= 12 && c.order == DayFirst {
			month, day = day, month
		}
		written = month + "/" + day + "/" + parts[3] + written[len(parts[0]):]
	}
	named := namedZone(name)
	t, err := dateparse.ParseIn(written, cmp.Or(named, c.zone, time.UTC))
	if err != nil || t.Year() <= 0 || hasOtherWords(written) {
		return time.Time{}, false
	}
	if name == "" || named != nil {
		return t, true
	}
	// CST is Chicago's, Havana's and Beijing's. Only the user's own zone says which.
	t, err = time.ParseInLocation(time.DateTime+".999999999 MST", t.Format(time.DateTime+".999999999 ")+name, cmp.Or(c.zone, time.UTC))
	if err != nil || c.zone == nil || t.Location() != c.zone {
		return time.Time{}, false
	}
	return t, true
}

// in24Hours spares the parser AM and PM, which it misreads in small letters and after a bare hour.
func in24Hours(written string) string {
	parts := twelveHour.FindStringSubmatch(written)
	if parts == nil {
		return written
	}
	hour, _ := strconv.Atoi(parts[2])
	if hour == 12 {
		hour = 0
	}
	if hour < 12 && strings.EqualFold(parts[5], "p") {
		hour += 12
	}
	return strings.Replace(written, parts[0], fmt.Sprintf("%s%02d:%s%s", parts[1], hour, cmp.Or(parts[3], "00"), parts[4]), 1)
}

var dateWords = strings.Fields("jan feb mar apr may jun jul aug sep oct nov dec mon tue wed thu fri sat sun st nd rd th t am pm at")

// hasOtherWords reports whether a date has words that the parser would pass over, such as a zone's.
func hasOtherWords(written string) bool {
	for word := range strings.FieldsFuncSeq(written, func(r rune) bool { return !unicode.IsLetter(r) }) {
		if !slices.Contains(dateWords, strings.ToLower(word[:min(len(word), len("jan"))])) {
			return true
		}
	}
	return false
}

// namedZone returns nil for a name that does not fix a zone.
func namedZone(name string) *time.Location {
	switch name {
	case "":
		return nil
	case "Z", "z", "UTC", "GMT", "utc", "(UTC)":
		return time.UTC
	}
	if parts := offset.FindStringSubmatch(name); parts != nil {
		hours, _ := strconv.Atoi(parts[2])
		minutes, _ := strconv.Atoi(parts[3])
		seconds := 3600*hours + 60*minutes
		if parts[1] != "+" {
			seconds = -seconds
		}
		if hours > 14 || minutes > 59 {
			return nil
		}
		return time.FixedZone("", seconds)
	}
	if !strings.Contains(name, "/") {
		return nil
	}
	zone, known := zones.Get(name)
	if !known {
		zone, _ = time.LoadLocation(name)
		zones.Add(name, zone)
	}
	return zone
}

// zones spares reading a zone's rules for each row.
var zones, _ = lru.New[string, *time.Location](64)
