package importer

import (
	"slices"
	"time"
)

// A cloudlet takes a sender's latest report for their last word, so rows are sent in the order of their times.

// trend counts how often the rows' times rise and fall.
type trend struct {
	last         time.Time
	rises, falls int
}

func (t *trend) see(when time.Time) {
	switch {
	case when.IsZero():
		return
	case t.last.IsZero():
	case when.After(t.last):
		t.rises++
	case when.Before(t.last):
		t.falls++
	}
	t.last = when
}

// inTimeOrder sorts items that are in the file's order. Rows of one time, as of one day, keep the
// file's direction. One without a date stays behind the row before it, and a correction behind its original.
func (t trend) inTimeOrder(items []*item) {
	if t.falls > t.rises {
		slices.Reverse(items)
	}
	var last time.Time
	due := map[*fate]time.Time{}
	for _, it := range items {
		if it.when.Year() <= 1 {
			it.when = last
		}
		if it.original != nil && it.when.Before(due[it.original.fate]) {
			it.when = due[it.original.fate]
		}
		last, due[it.fate] = it.when, it.when
	}
	slices.SortStableFunc(items, func(a, b *item) int { return a.when.Compare(b.when) })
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
