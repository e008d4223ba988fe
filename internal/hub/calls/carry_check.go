package calls

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// face is what a switch must not change in a row. All possible pleas have one Line, since a long row only ever gains chance.
type face struct {
	Line                            uint64
	Text, Contact, Owner, Ticket    string
	Where                           call.Where
	Since                           int64
	Calls, Reporters, Cleared, Made int
	Items                           uint64
}

func (x index) faceOf(r *row, reading func(uint64) *scene.Message) face {
	heading := r.Shown(reading)
	f := face{Line: min(r.line(), likeliestLine), Text: heading.Text, Contact: heading.Contact, Where: heading.Where, Since: heading.Received.UnixMilli()}
	f.Calls, f.Reporters, f.Cleared, f.Made = r.Calls, r.Reporters, r.Cleared, len(r.Decisions)
	f.Owner, f.Ticket = chargeOf(x.decisionsOn(r))
	for it := range x.items(r, false) {
		f.Items += it.Key * uint64(2*it.As+1)
	}
	return f
}

// Changed sorts the Journal into an index in memory. It returns the IDs of the rows that are not closed, and that differ there, are missing or are new.
func (u Unfinished) Changed() (ids []string, err error) {
	if len(u.loads) == 0 {
		return nil, nil
	}
	db, err := openStoreOn(vfs.NewMem(), indexName)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	at, known := head{Format: format}, newMemo()
	for _, e := range u.Journal(time.Time{}) {
		e.Format = call.Format
		if err := update(db, func(x index) { newSorter(x, &at, known).take(e) }); err != nil {
			return nil, err
		}
	}
	err = guard(func() error { ids = u.changedIn(index{stored: db}); return nil })
	return ids, err
}

func (u Unfinished) changedIn(x index) (ids []string) {
	c, isListed := newCargo(x, Choice{}), map[string]bool{}
	for _, number := range c.chosen {
		r := c.row(number)
		if isListed[r.ID] = true; u.faces[r.ID] != x.faceOf(r, c.reading) {
			ids = append(ids, r.ID)
		}
	}
	for id := range u.faces {
		if !isListed[id] {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}
