package importer

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"crest/internal/step/feature"
)

// A cloudlet takes a sender's latest report for their last word, so rows are sent in the order of their times.

// moment is a row's time, which may be a whole day.
type moment struct {
	when    time.Time
	dayOnly bool
}

// covers reports whether t may be the moment's time.
func (m moment) covers(t time.Time) bool {
	return t.Equal(m.when) || m.dayOnly && t.After(m.when) && t.Before(m.when.Add(24*time.Hour))
}

// trend counts how often the rows' times rise and fall.
type trend struct {
	last         moment
	lastID       int
	rises, falls int
	// tied is true if two neighbours may have one time, and no falling ids to show that the upper is newer.
	tied bool
}

func (t *trend) see(it *item) {
	id, _ := strconv.Atoi(it.ID)
	idFalls := id < t.lastID
	t.lastID = id
	switch {
	case it.when.IsZero(), it.covers(t.last.when):
		t.tied = t.tied || !idFalls
		return
	case t.last.when.IsZero():
	case t.last.covers(it.when):
		t.tied = t.tied || !idFalls
	case it.when.After(t.last.when):
		t.rises++
	default:
		t.falls++
	}
	t.last = it.moment
}

// clearLead is by how many steps one direction must outnumber the other, since rows that were entered late make falls too.
const clearLead = 3

func (t trend) inDoubt() bool {
	return t.falls > 0 && max(t.rises-t.falls, t.falls-t.rises) < clearLead
}

func (t trend) newestFirst() bool { return t.falls > t.rises && (!t.inDoubt() || !t.tied) }

// goesFirst reports whether a row is an all-clear in a file whose direction is in doubt. It then
// precedes the rows that may have its time, so that it cancels no call that may be newer.
func (t trend) goesFirst(it *item) bool {
	clockOnly := it.when.Year() == 0
	return t.inDoubt() && !clockOnly && it.original == nil && callReader().Extract(&it.Report, nil).Stance == feature.Disputing
}

// inTimeOrder sorts items that are in the file's order. Rows of one time, as of one day, keep the file's
// direction. One without a date or a clock stays behind the rows before it, and a correction behind its original.
func (t trend) inTimeOrder(items []*item) {
	if t.newestFirst() {
		slices.Reverse(items)
	}
	var last time.Time
	due, latest := map[*fate]time.Time{}, map[string]time.Time{}
	for _, it := range items {
		day, undated := it.moment, it.when.Year() <= 1
		if undated {
			it.when = last
		}
		for _, before := range []time.Time{last, latest[it.sender]} {
			if before.After(it.when) && (undated || day.covers(before) && !it.goesFirst) {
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
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(items, func(a, b *item) int { return cmp.Or(a.when.Compare(b.when), rank[a.goesFirst]-rank[b.goesFirst]) })
}

// inOrder gives send the items that read yields, oldest first.
func (t trend) inOrder(read func(each func(*item) error) error, send func(*item) error) error {
	if t.falls == 0 {
		return read(send)
	}
	return t.sorted(read, send)
}

func (t trend) sorted(read func(each func(*item) error) error, send func(*item) error) error {
	var items []*item
	var disk spill
	defer disk.close()
	err := read(func(it *item) error {
		it.sender, it.goesFirst = it.Reporter, t.goesFirst(it)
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
