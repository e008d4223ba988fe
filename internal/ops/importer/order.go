package importer

import (
	"slices"
	"time"
)

// A cloudlet takes a sender's latest report for their last word, so rows are sent in the order of their times.

// moment is a row's time, which may be a whole day.
type moment struct {
	when    time.Time
	dayOnly bool
	// orAfternoon means that it may also be twelve hours later.
	orAfternoon bool
}

// covers reports whether t may be the moment's time.
func (m moment) covers(t time.Time) bool {
	return t.Equal(m.when) || m.dayOnly && t.After(m.when) && t.Before(m.when.Add(24*time.Hour))
}

// day is the whole day of a moment that has one.
func (m moment) day() moment {
	if !m.dated() {
		return m
	}
	year, month, day := m.when.Date()
	return moment{when: time.Date(year, month, day, 0, 0, 0, 0, m.when.Location()), dayOnly: true}
}

// eitherHalf is a moment whose clock may be before noon or after.
func (m moment) eitherHalf() moment { return moment{when: m.inHalf(0), orAfternoon: true} }

// inHalf reads the clock in the half of the day that starts at an hour.
func (m moment) inHalf(start int) time.Time {
	year, month, day := m.when.Date()
	return time.Date(year, month, day, start+m.when.Hour()%12, m.when.Minute(), m.when.Second(), 0, m.when.Location())
}

// dated is false of no time, and of a bare clock.
func (m moment) dated() bool { return m.when.Year() > 1 }

// endOfTime is after any row's time.
var endOfTime = time.Date(1_000_000, 1, 1, 0, 0, 0, 0, time.UTC)

// end is just after the latest time that the moment may stand for.
func (m moment) end() time.Time {
	switch {
	case !m.dated():
		return endOfTime
	case m.dayOnly:
		return m.when.Add(24 * time.Hour)
	case m.orAfternoon:
		return m.inHalf(12).Add(time.Second)
	}
	return m.when.Add(time.Nanosecond)
}

// mayFollow is false only if the times show that m is before other.
func (m moment) mayFollow(other moment) bool { return !other.dated() || m.end().After(other.when) }

// inTimeOrder sorts items that are in the file's order. Rows of one time, as of one day, keep the file's
// direction. One without a date or a clock stays behind the rows before it, a correction behind its original,
// and an exported one behind those before it in its log.
func (t trend) inTimeOrder(items []*item) {
	if t.newestFirst() {
		slices.Reverse(items)
	}
	var last time.Time
	due, latest := map[*fate]time.Time{}, map[string]time.Time{}
	for _, it := range items {
		day, undated := it.moment, !it.dated()
		if undated {
			it.when = last
		}
		if it.exported && latest[it.sender].After(it.when) {
			it.when = latest[it.sender]
		}
		for _, before := range []time.Time{last, latest[it.sender]} {
			if before.After(it.when) && (undated || day.covers(before)) {
				it.when = before
			}
		}
		if it.original != nil && it.when.Before(due[it.original.fate]) {
			it.when = due[it.original.fate]
		}
		if it.sender != "" && it.when.After(latest[it.sender]) {
			latest[it.sender] = it.when
		}
		last, due[it.fate] = it.when, it.when
	}
	slices.SortStableFunc(items, func(a, b *item) int { return a.when.Compare(b.when) })
}

// inOrder gives send the items that read yields, oldest first.
func (t trend) inOrder(read func(each func(*item) error) error, send func(*item) error) error {
	if t.times.falls == 0 && !t.joinsLogs && !t.newestFirst() {
		return read(send)
	}
	return t.sorted(read, send)
}

func (t trend) sorted(read func(each func(*item) error) error, send func(*item) error) error {
	var items []*item
	var disk spill
	defer disk.close()
	err := read(func(it *item) error {
		it.sender = it.Reporter
		if it.exported {
			it.sender = it.Producer
		}
		if items = append(items, it); len(items) <= heldRows {
			return nil
		}
		return disk.put(it)
	})
	t.inTimeOrder(items)
	for i := 0; i < len(items) && err == nil; i++ {
		if err = disk.get(items[i]); err == nil {
			err, items[i] = send(items[i]), nil
		}
	}
	return err
}
