package calls

import (
	"errors"
	"math"
	"strconv"
)

// ErrLostVersion means that rows may have vanished since a version, and nothing says which.
var ErrLostVersion = errors.New(`this "since" is from before a restore; ask for the whole list again`)

// mostPassed ends a page that has gone through so many changes which later ones replace.
const mostPassed = 5000

// Changes is a page of what has changed since a version.
type Changes struct {
	Rows []Row
	// Gone has the IDs of the rows that have become part of another, or that have changed and do not fit the query.
	Gone []string
	Next string
}

// logged is a row's change. With no Row, it means that the row Former has lost its ID.
type logged struct {
	ID          string
	Row, Former uint64
}

func (l *logged) code(c coder) {
	texts(c, &l.ID)
	hashes(c, &l.Row, &l.Former)
}

// noteChange gives a row the present version.
func (ed *editor) noteChange(e *edit) {
	if e.was != nil && (e.Parts == 0 || e.ID != e.was.ID) {
		ed.log(changedTable, ed.head.Counts.Version, (&logged{ID: e.was.ID, Former: e.number()}).code)
		ed.head.Counts.Version++
	}
	if e.Changed = ed.head.Counts.Version; e.Parts > 0 {
		ed.log(changedTable, e.Changed, (&logged{ID: e.ID, Row: e.number()}).code)
	}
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
	work := 0
	for changed, stored := range x.logAfter(changedTable, version) {
		if work++; len(page.Rows)+len(page.Gone) == q.Limit || work-mostPassed > q.Limit {
			page.Next = strconv.FormatUint(changed-1, 10)
			break
		}
		var l logged
		decode(stored, l.code)
		r := x.row(l.Row)
		if l.Row == 0 {
			if heir := x.rowByID(hashOf(l.ID)); heir != nil && heir.ID == l.ID {
				continue // it has its own place
			}
		} else if isLast := r != nil && r.Changed == changed; !isLast {
			continue
		}
		x.addChange(&page, q, r, l.ID)
	}
	return page
}

// addChange takes a row that may be nil.
func (x index) addChange(page *Changes, q *Query, r *row, id string) {
	if r != nil && x.fits(q, r) {
		if shown := x.present(r, math.MaxInt, q.History); q.Also == nil || q.Also(&shown) {
			page.Rows = append(page.Rows, shown)
			return
		}
	}
	page.Gone = append(page.Gone, id)
}

// UnchangedSince gives as changes those of some rows that Since leaves out.
func (r *Register) UnchangedSince(version uint64, rows []uint64, q Query) (page Changes, _ error) {
	err := r.view(func(x index) error {
		page = Changes{}
		for _, number := range rows {
			if found := x.row(number); found != nil && found.Changed <= version {
				x.addChange(&page, &q, found, found.ID)
			}
		}
		return nil
	})
	return page, err
}
