package cloudlet

import (
	"cmp"
	"log/slog"
	"os"
	"path/filepath"

	"crest/internal/base/durable"
	"crest/internal/base/wire"
	"crest/internal/cloudlet/store"
	"crest/internal/step/tally"
)

// bookFile keeps the tally.Book. Each record replaces the end of what came before it.
// Each is synced: a ranking can be taken in again only while the cloudlet holds the vocabulary that it read by.
type bookFile struct {
	log *store.Store
	// room is how much may be appended before the file is written anew. It is zero unless the file is known to end with a whole record.
	room int
}

func (f *bookFile) path() string { return filepath.Join(f.log.Dir(), "counted.book") }

// load returns the book as far as its records are whole, or an empty one if they are of other reports.
func (f *bookFile) load() *tally.Book {
	data, _ := os.ReadFile(f.path())
	book, file := &tally.Book{}, wire.NewReader(data)
	for file.More() {
		record := readBound(file, f.log)
		if part := tally.ReadBook(record); record.End() != nil || !book.Amend(part) {
			break
		}
	}
	return book
}

// KeepBook is as in rounds.Log.
func (f *bookFile) KeepBook(book *tally.Book, changedAfter uint64) {
	if err := f.write(book, changedAfter); err != nil {
		f.room = 0
		slog.Debug("cannot keep which events have counted the reports", "error", err)
	}
}

func (f *bookFile) write(book *tally.Book, changedAfter uint64) error {
	const leastRoom = 1 << 20
	if f.room <= 0 {
		changedAfter = 0
	}
	record, err := bound(f.log, book.Through(), book.Since(changedAfter).Write)
	if err != nil {
		return err
	}
	if f.room <= 0 {
		f.room = max(2*len(record), leastRoom)
		return durable.WriteFile(f.path(), record)
	}
	file, err := os.OpenFile(f.path(), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	f.room -= len(record)
	_, err = file.Write(record)
	return cmp.Or(err, file.Sync(), file.Close())
}
