package report

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"
)

// IsCopyOf reports whether r differs from a saved report only as a spreadsheet's copy of a row
// does, or in what depends on the cloudlet. A relayed report is no original of one that is not.
func (r *Report) IsCopyOf(saved *Report) bool {
	sameWords := Gist(r.Text) == Gist(saved.Text) && Gist(r.Place) == Gist(saved.Place) && Gist(r.Contact) == Gist(saved.Contact) &&
		slices.EqualFunc(r.Tags, saved.Tags, func(a, b string) bool { return Gist(a) == Gist(b) })
	sameLandmark := r.Landmark == saved.Landmark || r.Landmark != nil && saved.Landmark != nil && *r.Landmark == *saved.Landmark
	sameAnswers := r.Here == saved.Here && r.Danger == saved.Danger && r.NoDanger == saved.NoDanger && r.Withdraws == saved.Withdraws && r.IsCorrection() == saved.IsCorrection()
	sameHousehold := r.Reporter == saved.Reporter && !r.Marks.Contradict(saved.Marks)
	return sameHousehold && sameWords && sameLandmark && sameAnswers && (r.Relayed || !saved.Relayed) &&
		SameTime(r.Time, saved.Time) && r.Location.Matches(saved.Location)
}

// number matches a whole number in a list, with what a spreadsheet drops from it or adds to it.
var number = regexp.MustCompile(`(^|, )'?\+?0*(\d+)(?:\.0+)?($|,)`)

// Plain returns a cell's text as it is once a spreadsheet has saved it: a number has no leading zeros or plus.
func Plain(text string) string {
	if !strings.Contains(text, ",") {
		return plainNumber(text)
	}
	if !mayListNumber(text) || !strings.ContainsAny(text, "0+'") {
		return text
	}
	// The numbers of a list share their commas, so only every second one is found. Saved ids depend on that, and RowKey makes up for it.
	return number.ReplaceAllString(number.ReplaceAllString(text, "$1$2$3"), "$1$2$3")
}

// plainNumber is Plain for a text that is no list.
func plainNumber(text string) string {
	whole, fraction, hasPoint := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(text, "'"), "+"), ".")
	if !consistsOf(whole, digits) || hasPoint && !consistsOf(fraction, "0") {
		return text
	}
	return cmp.Or(strings.TrimLeft(whole, "0"), "0")
}

const digits = "0123456789"

func consistsOf(text, chars string) bool { return text != "" && strings.TrimLeft(text, chars) == "" }

func mayListNumber(text string) bool {
	for item := range strings.SplitSeq(text, ", ") {
		if strings.TrimLeft(item, digits+"+'") != item {
			return true
		}
	}
	return false
}

// Gist is Plain, with white space and accents written in one way.
func Gist(text string) string { return Plain(strings.Join(strings.Fields(norm.NFC.String(text)), " ")) }

// SameTime allows for lost seconds, and for one clock read in two zones.
func SameTime(a, b string) bool {
	first, firstOK := ParseTime(a)
	second, secondOK := ParseTime(b)
	if !firstOK || !secondOK {
		return a == b
	}
	return sameInstant(first, second) || sameInstant(wallClock(first), wallClock(second))
}

const halfOpenLayout, halfOpenMark = "Jan 2 2006 3:04:05 Z07:00", " (AM or PM)"

// HalfOpenTime writes a time whose clock may be before noon or after.
func HalfOpenTime(t time.Time) string { return t.Format(halfOpenLayout) + halfOpenMark }

// ParseHalfOpenTime reads what HalfOpenTime writes, as if its clock counted 24 hours.
func ParseHalfOpenTime(written string) (time.Time, bool) {
	written, marked := strings.CutSuffix(written, halfOpenMark)
	t, err := time.Parse(halfOpenLayout, written)
	return t, marked && err == nil
}

// ParseTime reads a time as an import writes it.
func ParseTime(written string) (time.Time, bool) {
	if t, err := time.Parse(time.RFC3339, written); err == nil {
		return t, true
	}
	return ParseHalfOpenTime(written)
}

func sameInstant(a, b time.Time) bool {
	return a.Sub(b).Abs() < time.Second || a.Equal(b.Truncate(time.Minute)) || b.Equal(a.Truncate(time.Minute))
}

func wallClock(t time.Time) time.Time {
	_, offset := t.Zone()
	return t.Add(time.Duration(offset) * time.Second)
}

// Matches reports whether two pins are within about a metre, or are both nil.
func (l *Location) Matches(other *Location) bool {
	if l == nil || other == nil {
		return l == other
	}
	const degrees = 1e-5
	return math.Abs(l.Lat-other.Lat) < degrees && math.Abs(l.Lon-other.Lon) < degrees
}
