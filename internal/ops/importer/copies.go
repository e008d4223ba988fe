package importer

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"crest/internal/base/table"
	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

// An earlier release made a row's id of its cells as it read them, so a spreadsheet or another --zone changes that id.
// Such a row is found by what it says, and then by its time.

// copies holds the saved rows that say one thing, by their stampOf.
type copies map[string][]trace

const (
	// zoneStep divides every zone's offset, and widestZones is the most by which a mistaken zone is taken to move a time.
	zoneStep, widestZones = 15 * time.Minute, 14 * time.Hour
	// A year outside these was a clock without a colon. Spreadsheets write the first before a bare clock.
	firstYear, lastYear = 1899, 2099
)

// stampOf is the minute of a time. A clock without a colon, which earlier releases kept as written or took for a year, is its number.
func stampOf(written string) string {
	if number, isNumber := table.Number(written); isNumber {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	t, err := time.Parse(time.RFC3339, written)
	if err != nil {
		return written
	}
	if year := t.Add(widestZones + time.Hour).Year(); year < firstYear || year > lastYear {
		return strconv.Itoa(year)
	}
	return t.UTC().Truncate(time.Minute).Format(time.RFC3339)
}

// take removes and returns a row with the stamp.
func (c copies) take(stamp string, fits func(trace) bool) (_ trace, found bool) {
	saved := c[stamp]
	i := slices.IndexFunc(saved, fits)
	if i < 0 {
		return trace{}, false
	}
	saved[0], saved[i] = saved[i], saved[0]
	c[stamp] = saved[1:]
	return saved[0], true
}

// takeAt takes a row that was saved with this time, or with its clock in no zone.
func (c copies) takeAt(written string, at func(to int) bool) (_ trace, found bool) {
	stamps := []string{stampOf(written)}
	_, isClock := table.Number(stamps[0])
	if t, isTime := report.ParseTime(written); isTime && !isClock {
		stamps = []string{stampOf(t.Format(time.RFC3339)), stampOf(t.Format("2006-01-02T15:04:05Z"))}
	}
	for _, stamp := range stamps {
		if saved, found := c.take(stamp, func(c trace) bool { return at(c.to) && (isClock || report.SameTime(written, c.Time)) }); found {
			return saved, true
		}
	}
	return trace{}, false
}

// shifted returns the stamps of the rows whose time may be this one under another --zone or --dates, the nearest first.
func (c copies) shifted(written string, fits func(trace) bool) (stamps []string) {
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
				stamp, other := stampOf(moved.Format(time.RFC3339)), moved.Format(time.RFC3339Nano)
				if slices.ContainsFunc(c[stamp], func(c trace) bool { return report.SameTime(other, c.Time) && fits(c) }) {
					stamps = append(stamps, stamp)
				}
			}
		}
	}
	return stamps
}

func (t *traces) addCopy(saved trace) {
	if t.copies[saved.Key] == nil {
		t.copies[saved.Key] = copies{}
	}
	alike, stamp := t.copies[saved.Key], stampOf(saved.Time)
	alike[stamp] = append(alike[stamp], saved)
}

// copiesOf returns the saved rows that say what form does, whatever their times.
func (t *traces) copiesOf(form *item) copies {
	if len(t.copies) == 0 || !strings.HasPrefix(form.ID, report.RowPrefix) || len(form.NamedPhotos) > 0 && form.Time == "" {
		return nil
	}
	return t.copies[form.CopyKey(len(form.Photos))]
}

// findCopy adds an answer for a row that an earlier release saved under another id. Each saved row stands for one row of the file.
func (s *sender) findCopy(in *inquiry) {
	if slices.ContainsFunc(in.questions, (*question).found) {
		return
	}
	for _, form := range in.formers {
		alike := s.traces.copiesOf(form)
		if alike == nil {
			continue
		}
		for _, written := range []string{form.Time, in.Time} {
			if saved, found := alike.takeAt(written, s.mayHold(in)); found {
				in.foundAs(form, saved)
				return
			}
		}
	}
}

// findShifted looks among the copies that findCopy has left for one that may be the row, or another report in the same words.
func (s *sender) findShifted(in *inquiry) {
	if s.twins == TwinsNew || slices.ContainsFunc(in.questions, (*question).found) {
		return
	}
	at := s.mayHold(in)
	fits := func(saved trace) bool { return at(saved.to) && !in.atOtherTimeIs(saved) }
	for _, form := range in.formers {
		alike := s.traces.copiesOf(form)
		if alike == nil || raisesCall(in.item, form) {
			continue
		}
		stamps := alike.shifted(form.Time, fits)
		if len(stamps) == 0 {
			continue
		}
		if in.mayBeShifted = s.twins != TwinsSaved; !in.mayBeShifted {
			saved, _ := alike.take(stamps[0], fits)
			in.foundAs(form, saved)
		}
		return
	}
}

// atOtherTimeIs reports whether this release saved a copy, from a row with another clock. No option changes the ids that it gives.
func (it *item) atOtherTimeIs(saved trace) bool {
	t, _ := report.ParseTime(saved.Time)
	other := it.clone()
	other.WallClock = reportfile.WallClockOf(t)
	return strings.HasPrefix(saved.ID, other.gist().id())
}

// mayHold returns a test of whether a cloudlet can have been sent the row.
func (s *sender) mayHold(in *inquiry) func(to int) bool {
	producer, listed := s.router.byID[in.Producer]
	return func(to int) bool { return !listed || to == producer }
}

func (in *inquiry) foundAs(form *item, saved trace) {
	q := in.ask(form, saved.to, true)
	q.ID, q.answer.Status, q.answer.Seq = saved.ID, http.StatusOK, saved.Seq
}
