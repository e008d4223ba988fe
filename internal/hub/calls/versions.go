package calls

import (
	"context"

	"crest/internal/model/call"
)

// Across a cut or a restore, one version of a row may stand for other messages. This file tells whether a decision's version is of this history.

// Reader is whoever sends a request, at a hub that may not be the only one to have handed out versions.
type Reader interface {
	// Sees notes that a reply shows a row at a version.
	Sees(id string, version int)
	// MayLack reports whether the reader may not have seen a row's last news, which came at a version of the row and at a Counts.Version.
	MayLack(id string, version int, at uint64) bool
	// RereadsAfterRefusal notes that a decision on a row is refused, unless the reader has been shown the row since the last such.
	RereadsAfterRefusal(id string) bool
}

type readerKey struct{}

// WithReader has a decision refused if its version of a row may be another history's.
func WithReader(ctx context.Context, reader Reader) context.Context {
	return context.WithValue(ctx, readerKey{}, reader)
}

// NoteShown tells a request's Reader, if it has one, which rows its reply shows.
func NoteShown(ctx context.Context, rows []Row) {
	reader, isKnown := ctx.Value(readerKey{}).(Reader)
	for i := 0; isKnown && i < len(rows); i++ {
		if rows[i].Version > 1 { // The first is the same everywhere.
			reader.Sees(rows[i].ID, rows[i].Version)
		}
	}
}

func (r *Register) isDoubted(ctx context.Context, named *row, d *call.Decision) bool {
	news := max(named.Alarmed, named.Noted)
	if d.Seen == 0 || d.Undo != 0 {
		return false
	} else if d.SeenOf != nil {
		return *d.SeenOf != r.Offset+named.Retold && (news > 1 || named.Ended != 0 || named.Retold != 0)
	}
	reader, isKnown := ctx.Value(readerKey{}).(Reader)
	if named.Retold != 0 && r.isFirstAfterRestore(named, d) && (!isKnown || !reader.RereadsAfterRefusal(named.ID)) {
		return true
	}
	return isKnown && news > 1 && reader.MayLack(named.ID, news, max(named.Raised, named.NotedAt))
}

// isFirstAfterRestore is true of each author's first decision on a row that has had news since a restore. The version that they saw may be
// of the history that was lost, with other words in it. Unless they say which history that was, they are asked once to read it again.
func (r *Register) isFirstAfterRestore(named *row, d *call.Decision) bool {
	type view struct {
		row, by string
		restore uint64
	}
	_, cautioned := r.cautioned.LoadOrStore(view{named.ID, d.By, named.Retold}, true)
	return !cautioned
}
