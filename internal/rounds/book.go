package rounds

import (
	"errors"
	"slices"

	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// A cloudlet's side of moves. It labels its reports only by rankings that the hub says are committed.

// noted is a message.Note, with the rules and the scheme that it names.
type noted struct {
	message.Note
	task *Task
	// heard is that of the question which brought it.
	heard uint64
}

// SetBook gives the responder the book that its log has kept. It must come before Hello.
func (r *Responder) SetBook(book *tally.Book) { r.book = *book }

// TakeNotes labels the reports by the rankings that questions have told of. It must come before Prepare and Answer,
// and before a new vocabulary is saved, since a note may need the one that it replaces.
func (r *Responder) TakeNotes(log Log) error {
	page, changedAfter := r.book.Page, r.book.Through()
	defer func() {
		if r.book.Page != page {
			log.KeepBook(&r.book, changedAfter)
		}
	}()
	for ; len(r.notes) > 0; r.notes = slices.Delete(r.notes, 0, 1) {
		n := r.notes[0]
		labels, err := r.labelsOf(n, log)
		if errors.Is(err, errUnheard) {
			r.touches.unsent = r.nextTouches(true).Encode()
			return nil
		}
		if err != nil {
			return err
		}
		follows := n.Follows != 0 && n.Follows == r.book.Last.Step
		if !follows || labels == nil {
			r.book, changedAfter = tally.Book{Page: tally.Page{Last: n.Ranking}}, 0
		}
		if labels != nil {
			changedAfter = min(changedAfter, r.book.Note(labels))
		}
	}
	return nil
}

// labelsOf returns those of a ranking, or nil if the cloudlet has lost its reports or a census.
func (r *Responder) labelsOf(n noted, log Log) (*tally.Book, error) {
	if holds, err := log.Holds(*n.task.Check); !holds {
		return nil, err
	}
	if n.Labels != nil {
		return n.Labels, nil
	}
	if lacks, err := r.findCensuses(n.task, n.Cuts, log); lacks != nil || err != nil {
		return nil, err
	}
	window, err := log.Window(n.task, n.task.Reader, n.Cuts)
	if err == nil && n.task.Under.IsPart() {
		err = r.touches.require(n.heard, n.task.Rules, n.task.Censuses, window)
	}
	if err != nil {
		return nil, err
	}
	return n.task.Closed(window).Labels(n.Ranking, n.task.Under, n.task.Sums.Events), nil
}

// bookFor returns the part of the book that lets the hub count a window's moves by itself, or nil if the task has
// no room for that. It reaches back before the window too, for the revisions of the last few epochs.
func (r *Responder) bookFor(t *Task, start uint64) *tally.Book {
	const before = 256
	room := r.book.Through() - min(r.book.Through(), uint64(t.BookLabels))
	if t.BookLabels == 0 || room > start {
		return nil
	}
	return r.book.Since(max(room, start-min(start, before)))
}
