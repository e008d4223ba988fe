package api

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/gzip"
)

// body is an encoded reply that many readers can share.
type body struct {
	plain   []byte
	gzipped func() []byte
	etag    string
}

func newBody(plain []byte) *body {
	return &body{
		plain: plain,
		etag:  etagOf(plain),
		gzipped: sync.OnceValue(func() []byte {
			var out bytes.Buffer
			z := gzip.NewWriter(&out)
			_, _ = z.Write(plain) // a Buffer takes everything
			_ = z.Close()
			return out.Bytes()
		}),
	}
}

func (b *body) serve(w http.ResponseWriter, r *http.Request, contentType string) {
	w.Header().Set("Vary", "Accept-Encoding")
	switch {
	case notModified(w, r, b.etag):
	case b.worthZipping(r):
		w.Header().Set("Content-Encoding", "gzip")
		write(w, http.StatusOK, contentType, b.gzipped())
	default:
		write(w, http.StatusOK, contentType, b.plain)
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

func etagOf(data []byte) string { return fmt.Sprintf(`W/"%016x"`, xxhash.Sum64(data)) }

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

func (b *body) worthZipping(r *http.Request) bool { return len(b.plain) > onePacket && acceptsGzip(r) }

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
