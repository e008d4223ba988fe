package calls

import (
	"errors"
	"math"
	"strconv"
)

// ErrLostVersion means that rows may have vanished since a version, and nothing says which.
var ErrLostVersion = errors.New(`this "since" is from before a restore; ask for the whole list again`)

// Changes is a page of what has changed since a version.
type Changes struct {
	Rows []Row
	// Gone has the IDs of the rows that have become part of another, or that have changed and do not fit the query.
	Gone []string
	Next string
}

// noteChange gives a row the present version. Its last is forgotten, unless an ID has ended with it.
func (ed *editor) noteChange(e *edit) {
	if e.was != nil {
		ed.put(key(changedTable, e.was.Changed), nil)
	}
	if e.was != nil && (e.Parts == 0 || e.ID != e.was.ID) {
		ed.put(key(changedTable, ed.head.Counts.Version), []byte(e.was.ID))
		ed.head.Counts.Version++
	}
	e.Changed = ed.head.Counts.Version
}

// Since returns the rows that have changed after a Counts.Version, in the order of their last change. One that changes again while the pages are read comes again.
func (r *Register) Since(version uint64, q Query) (page Changes, err error) {
	asked := version
	if q.After != "" {
		if version, err = strconv.ParseUint(q.After, 10, 63); err != nil {
			return page, ErrBadPage
		}
	}
	err = r.view(func(x index) error {
		if err := x.knowsChangesSince(asked); err != nil {
			return err
		}
		page = x.since(version, &q)
		return nil
	})
	return page, err
}

func (x index) knowsChangesSince(version uint64) error {
	var at head
	switch x.getJSON(key(headTable), &at); {
	case at.Counts.Partial:
		return ErrBehind
	case version != 0 && version < uint64(max(at.Restored.UnixMicro(), 0)):
		return ErrLostVersion
	}
	return nil
}

func (x index) since(version uint64, q *Query) Changes {
	page := Changes{Rows: []Row{}, Gone: []string{}}
	for stored := range x.scan(key(changedTable), key(changedTable, version+1), false) {
		id, changed := string(stored.Value()), lastNumber(stored.Key())
		if len(page.Rows)+len(page.Gone) == q.Limit {
			page.Next = strconv.FormatUint(changed-1, 10)
			break
		}
		r := x.rowByID(hashOf(id))
		stands := r != nil && r.ID == id
		if stands && r.Changed != changed { // another row has taken the ID over, and has its own place
			continue
		}
		if stands && q.fits(r) {
			if shown := x.present(r, math.MaxInt, q.History); q.Also == nil || q.Also(&shown) {
				page.Rows = append(page.Rows, shown)
				continue
			}
		}
		page.Gone = append(page.Gone, id)
	}
	return page
}
