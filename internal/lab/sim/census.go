package sim

import (
	"time"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/rounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// The methods in this file make a disk a rounds.Log.

func (d *disk) CutAt(t time.Time) (uint64, error) { return d.cutAt(t), nil }

func (d *disk) Window(_ *rounds.Task, reader *tally.Reader, cuts ranking.Cuts) (*tally.Window, error) {
	return d.window(reader, cuts), nil
}

func (d *disk) Census(scope entries.Digest) *tally.Census {
	if d.censuses[scope] == nil {
		return nil
	}
	return tally.ReadCensus(wire.NewReader(d.censuses[scope]))
}

func (d *disk) KeepCensus(scope entries.Digest, census *tally.Census) {
	if d.censuses == nil {
		d.censuses = map[entries.Digest]wire.Writer{}
	}
	var w wire.Writer
	census.Write(&w)
	d.censuses[scope] = w
}

func (d *disk) Holds(check message.Check) (bool, error) { return check.Hash == check.Cut, nil }

func (d *disk) KeepBook(book *tally.Book, changedAfter uint64) {
	var w wire.Writer
	book.Since(changedAfter).Write(&w)
	d.pages = append(d.pages, w)
}

// book returns what the disk has kept of the book.
func (d *disk) book() *tally.Book {
	book := &tally.Book{}
	for _, page := range d.pages {
		book.Amend(tally.ReadBook(wire.NewReader(page)))
	}
	return book
}

// loseFiles follows a reboot. Every other one loses all that is not in the log, as when a mirror
// has restored that. The others lose the end of the book, which is not synced.
func (d *disk) loseFiles() {
	if d.pages = d.pages[:max(len(d.pages)-2, 0)]; d.boots%2 == 0 {
		d.censuses, d.pages = nil, nil
	}
	d.lostBook = d.lostBook || len(d.pages) == 0
}
