package importer

import (
	"context"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"

	"crest/internal/base/table"
	"crest/internal/model/reportfile"
	"crest/internal/step/feature"
)

// Rows of one time or day, and rows without one, are ordered by the direction in which their file runs.
// Times alone cannot prove that it runs backwards: rows that were entered late make them fall too.

// steps counts how often a column rises and falls from row to row.
type steps struct{ rises, falls int }

func (s *steps) add(rises bool) {
	if rises {
		s.rises++
	} else {
		s.falls++
	}
}

func (s steps) onlyRise() bool { return s.rises > 0 && s.falls == 0 }
func (s steps) onlyFall() bool { return s.falls > 0 && s.rises == 0 }

// trend is what is known of a file's direction.
type trend struct {
	// told is the user's word, or empty.
	told       string
	times, ids steps
	// tied is true if two neighbours may have one time.
	tied bool
	// unreadClocks is true if a row has a clock that cannot be read, and eitherHalf if one may be before noon or after.
	unreadClocks, eitherHalf bool
	// log is the producer of the last exported row, and joinsLogs is true if there have been others.
	log       string
	joinsLogs bool

	last       moment
	lastPrefix string
	lastNumber uint64
}

// serial splits an id such as SR-103.
var serial = regexp.MustCompile(`^(.*?)(\d{1,18})$`)

func (t *trend) see(it *item) {
	if it.exported {
		t.log, t.joinsLogs = it.Producer, t.joinsLogs || t.log != "" && t.log != it.Producer
		return
	}
	t.unreadClocks, t.eitherHalf = t.unreadClocks || it.UnreadClock, t.eitherHalf || it.EitherHalf
	if parts := serial.FindStringSubmatch(it.ID); parts != nil {
		number, _ := strconv.ParseUint(parts[2], 10, 64)
		if parts[1] == t.lastPrefix && t.lastNumber != 0 && number != t.lastNumber {
			t.ids.add(number > t.lastNumber)
		}
		t.lastPrefix, t.lastNumber = parts[1], number
	}
	switch {
	case it.when.IsZero(), it.covers(t.last.when):
		t.tied = true
		return
	case t.last.when.IsZero():
	case t.last.covers(it.when):
		t.tied = true
	default:
		t.times.add(it.when.After(t.last.when))
	}
	t.last = it.moment
}

// certain reports whether an all-clear may rest on the direction.
func (t trend) certain() bool { return t.told != "" || t.shown() && !t.unreadClocks }

// doubtsClocks reports whether clocks that may count only to twelve go against the file's direction, and so order no rows.
func (t trend) doubtsClocks() bool { return t.eitherHalf && !t.shown() }

// shown reports whether the times and the ids show one direction.
func (t trend) shown() bool {
	forwards := t.times.falls == 0 && !t.ids.onlyFall() && (t.times.onlyRise() || t.ids.onlyRise())
	backwards := t.times.rises == 0 && t.ids.onlyFall() && t.ids.falls+t.times.falls > 1
	return forwards || backwards
}

// likelyLead is by how many steps falling times must outnumber rising ones to outweigh late rows.
const likelyLead = 3

// newestFirst gives the likelier direction, if it is not certain.
func (t trend) newestFirst() bool {
	if t.told != "" {
		return t.told == reportfile.NewestFirst
	}
	lead := t.times.falls - t.times.rises
	return lead >= likelyLead || lead > 0 && !t.tied || lead >= 0 && t.ids.onlyFall()
}

func (t trend) String() string {
	if t.newestFirst() {
		return reportfile.NewestFirst
	}
	return reportfile.OldestFirst
}

func (t trend) clockAdvice() string {
	if t.unreadClocks || t.doubtsClocks() {
		return "write its clocks as 09:30 and 13:15, or with AM and PM, or if its rows are in order, "
	}
	return ""
}

// statement is a row's place in its file, its time and what it says.
type statement struct {
	at table.At
	moment
	stance  feature.Stance
	danger  bool
	trouble feature.Trouble
	over    *feature.Ending
}

func statementOf(it *item) statement {
	f := callReader().Extract(&it.Report, nil)
	return statement{it.At, it.moment, f.Stance, f.Danger, f.Trouble(), f.Over}
}

func (s statement) mayEnd(other statement) bool {
	return s.stance == feature.Disputing && other.stance == feature.Happening && (other.danger || s.over.Ends(other.trouble))
}

// keep adds a row to those of its sender's that may be the newest to say what they say.
func keep(newest []statement, now statement) []statement {
	i := slices.IndexFunc(newest, func(s statement) bool {
		return s.stance == now.stance && s.danger == now.danger && s.trouble == now.trouble && reflect.DeepEqual(s.over, now.over)
	})
	if i < 0 {
		return append(newest, now)
	}
	if now.end().After(newest[i].end()) {
		newest[i] = now
	}
	return newest
}

// checkDirection refuses a file in which an uncertain direction would put an all-clear after its
// sender's trouble. It reports whether the other direction would.
func (s *source) checkDirection(ctx context.Context) (matters bool, err error) {
	if s.trend.certain() || s.Layout.Own || !s.sendersRepeat {
		return false, nil
	}
	var rows []*item
	said := map[*item]statement{}
	err = s.Each(ctx, func(row *reportfile.Row) error {
		if row.Err != nil {
			return nil //nolint:nilerr // a bad row is named when the rows are sent
		}
		it := s.itemOf(row)
		light := &item{moment: it.moment, sender: row.Reporter}
		if rows = append(rows, light); s.rowsOf[row.Reporter] > 1 && !row.IsCorrection() {
			said[light] = statementOf(it)
		}
		return nil
	})
	s.trend.inTimeOrder(rows)
	earlier := map[string][]statement{}
	for _, row := range rows {
		now, repeats := said[row]
		if !repeats {
			continue
		}
		for _, before := range earlier[row.sender] {
			if !before.mayFollow(now.moment) {
				continue
			}
			if now.mayEnd(before) {
				return true, fmt.Errorf("%v may call off its sender's %v, and the file does not show which is newer: %sadd --order %s or --order %s",
					now.at, before.at, s.trend.clockAdvice(), reportfile.OldestFirst, reportfile.NewestFirst)
			}
			matters = matters || before.mayEnd(now)
		}
		earlier[row.sender] = keep(earlier[row.sender], now)
	}
	return matters, err
}
