package api

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/gzip"
)

// body is an encoded reply that many readers can share.
type body struct {
	pieces []*piece
	// plain and gzipped are each to be sent in order.
	plain   [][]byte
	gzipped func() [][]byte
	etag    string
}

// piece is a stretch of text that many bodies can share.
type piece struct {
	plain    []byte
	deflated func() []byte
}

func newPiece(plain []byte) *piece {
	return &piece{plain, sync.OnceValue(func() []byte { return pack(plain, true) })}
}

func newBody(plain []byte) *body { return bodyOfPieces(newPiece(plain)) }

func bodyOfPieces(pieces ...*piece) *body {
	b := &body{pieces: pieces}
	for _, p := range pieces {
		b.plain = append(b.plain, p.plain)
	}
	b.etag = etagOf(b.plain...)
	b.gzipped = sync.OnceValue(func() [][]byte { return slices.Concat([][]byte{gzipHeader}, b.deflated(), [][]byte{gzipEnd(b.plain)}) })
	return b
}

func (b *body) deflated() (pieces [][]byte) {
	for _, p := range b.pieces {
		pieces = append(pieces, p.deflated())
	}
	return pieces
}

// text returns a copy of the whole.
func (b *body) text() []byte { return slices.Concat(b.plain...) }

func sizeOf(pieces [][]byte) (size int) {
	for _, p := range pieces {
		size += len(p)
	}
	return size
}

func (b *body) serve(w http.ResponseWriter, r *http.Request, contentType string) {
	w.Header().Set("Vary", "Accept-Encoding")
	switch {
	case notModified(w, r, b.etag):
	case b.worthZipping(r):
		w.Header().Set("Content-Encoding", "gzip")
		write(w, http.StatusOK, contentType, b.gzipped()...)
	default:
		write(w, http.StatusOK, contentType, b.plain...)
	}
}

// zipIfTaken returns a writer for a reply that is too long to keep.
func zipIfTaken(w http.ResponseWriter, r *http.Request) io.WriteCloser {
	if w.Header().Set("Vary", "Accept-Encoding"); !acceptsGzip(r) {
		return unzipped{w}
	}
	w.Header().Set("Content-Encoding", "gzip")
	return gzip.NewWriter(w)
}

type unzipped struct{ io.Writer }

func (unzipped) Close() error { return nil }

func etagOf(pieces ...[]byte) string {
	sum := xxhash.New()
	for _, p := range pieces {
		_, _ = sum.Write(p) // A hash takes everything.
	}
	return fmt.Sprintf(`W/"%016x"`, sum.Sum64())
}

// notModified sets the ETag, and answers 304 if the reader has it already.
func notModified(w http.ResponseWriter, r *http.Request, etag string) bool {
	w.Header().Set("ETag", etag)
	same := strings.Contains(r.Header.Get("If-None-Match"), etag)
	if same {
		w.WriteHeader(http.StatusNotModified)
	}
	return same
}

// onePacket is what needs no compressing.
const onePacket = 1200

func (b *body) worthZipping(r *http.Request) bool {
	return sizeOf(b.plain) > onePacket && acceptsGzip(r)
}

// acceptsGzip takes only a gzip without a weight for a yes; a plain reply is
// always allowed.
func acceptsGzip(r *http.Request) bool {
	for coding := range strings.SplitSeq(r.Header.Get("Accept-Encoding"), ",") {
		if strings.TrimSpace(coding) == "gzip" {
			return true
		}
	}
	return false
}
