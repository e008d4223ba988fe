package api

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/gzip"

	"crest/internal/ranking"
)

// page is a ranking with its photos. Each format is encoded once, on demand.
type page struct {
	source *ranking.Ranking
	photos [][]string
	bodies map[string]func() (*body, error)
}

func (s *server) newPage(source *ranking.Ranking, photos [][]string) *page {
	p := &page{source, photos, map[string]func() (*body, error){}}
	filled := withPhotos(source, photos)
	for ending, f := range formats {
		p.bodies[ending] = sync.OnceValues(func() (*body, error) {
			data, err := f.encode(s, filled)
			return newBody(data), err
		})
	}
	return p
}

type latestCache struct {
	mu   sync.Mutex
	page *page
}

// latestPage returns the latest ranking, or nil before the first. It is the
// same page while the ranking and its photos stay the same. Both are looked up
// on every call, so the cache is never behind.
func (s *server) latestPage() *page {
	source := s.Ledger.Latest()
	if source == nil {
		return nil
	}
	photos := s.photoIDs(source)
	s.latest.mu.Lock()
	defer s.latest.mu.Unlock()
	if p := s.latest.page; p == nil || p.source != source || !slices.EqualFunc(p.photos, photos, slices.Equal) {
		s.latest.page = s.newPage(source, photos)
	}
	return s.latest.page
}

// body is an encoded reply that many readers can share.
type body struct {
	plain   []byte
	gzipped func() []byte
	etag    string
}

func newBody(plain []byte) *body {
	return &body{
		plain: plain,
		etag:  fmt.Sprintf(`W/"%016x"`, xxhash.Sum64(plain)),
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
	w.Header().Set("ETag", b.etag)
	w.Header().Set("Vary", "Accept-Encoding")
	switch {
	case strings.Contains(r.Header.Get("If-None-Match"), b.etag):
		w.WriteHeader(http.StatusNotModified)
	case acceptsGzip(r):
		w.Header().Set("Content-Encoding", "gzip")
		write(w, http.StatusOK, contentType, b.gzipped())
	default:
		write(w, http.StatusOK, contentType, b.plain)
	}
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
