package consensus

import (
	"crypto/rand"
	"slices"

	"crest/internal/base/wire"
)

const (
	// pieceBytes takes a third of a second on the slowest link between hubs. A larger command is committed
	// in pieces, one at a time, so that a step waits for one piece and not for a whole gazetteer.
	pieceBytes = 32 << 10
	// maxUploads bounds the commands that are on their way, or were abandoned. A further one ends the oldest.
	maxUploads = 8
)

// upload is the pieces of a command so far.
type upload struct {
	ID   string
	Data []byte
}

// entriesFor returns the entries of the log that carry a command.
func entriesFor(command []byte) (entries [][]byte) {
	if len(command) <= pieceBytes {
		return [][]byte{append([]byte{ledgerEntry}, command...)}
	}
	id := rand.Text()
	for offset := 0; offset < len(command); offset += pieceBytes {
		end := min(offset+pieceBytes, len(command))
		w := wire.Writer{pieceEntry}
		w.Text(id)
		w.Len(offset)
		w.Bool(end == len(command))
		w.Bytes(command[offset:end])
		entries = append(entries, w)
	}
	return entries
}

// addPiece returns the uploads with one more piece, and the command if that completes one. A
// command that lacks a piece is dropped, at every hub alike. uploads stays as it is, for a snapshot.
func addPiece(uploads []upload, body []byte) (_ []upload, command []byte, _ error) {
	r := wire.NewReader(body)
	id, offset, last, data := r.Text(), r.Uint(), r.Bool(), r.Bytes()
	if err := r.End(); err != nil {
		return nil, nil, err
	}
	var soFar []byte
	var others []upload
	for _, u := range uploads {
		if u.ID == id {
			soFar = u.Data
		} else {
			others = append(others, u)
		}
	}
	switch {
	case offset != uint64(len(soFar)):
		return others, nil, nil
	case last:
		return others, slices.Concat(soFar, data), nil
	}
	return append(others[max(len(others)+1-maxUploads, 0):], upload{id, append(soFar, data...)}), nil, nil
}
