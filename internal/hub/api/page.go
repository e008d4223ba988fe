package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"sync"

	"crest/internal/model/ranking"
)

// keptRevision is a revision, with all that was made of it for its readers. That is dropped together with it.
type keptRevision struct {
	*ranking.Ranking
	// producers and missing are those lists as JSON. They are nine tenths of each district's ranking.
	producers, missing func() (*piece, error)

	mu    sync.Mutex
	pages map[pageKey]*page
}

func newKeptRevision(r *ranking.Ranking) *keptRevision {
	return &keptRevision{
		Ranking: r, pages: map[pageKey]*page{},
		producers: sync.OnceValues(func() (*piece, error) { return member("producers", r.Producers) }),
		missing:   sync.OnceValues(func() (*piece, error) { return member("missing", r.Missing) }),
	}
}

// member returns one of a JSON object, with the comma before it.
func member(name string, value any) (*piece, error) {
	text, err := json.Marshal(value)
	return newPiece(slices.Concat([]byte(`,"`+name+`":`), text)), err
}

// encodeJSON gives the same text for one of the revision's rankings as the function of that name.
func (k *keptRevision) encodeJSON(r ranking.Ranking) (*body, error) {
	producers, err := k.producers()
	missing, failure := k.missing()
	if hasItsOwnOrder := !slices.Equal(r.Missing, k.Missing); hasItsOwnOrder || k.Missing == nil {
		missing, failure = member("missing", r.Missing)
	}
	r.Producers, r.Missing = nil, nil
	rest, restFailure := encodeJSON(&r)
	before, after, found := bytes.Cut(rest, []byte(`,"producers":null,"missing":null`))
	if err = cmp.Or(err, failure, restFailure); err != nil || !found {
		return nil, cmp.Or(err, errors.New("a ranking's JSON has no place for its cloudlets"))
	}
	return bodyOfPieces(newPiece(before), producers, missing, newPiece(after)), nil
}

type pageKey struct {
	district string
	redacted bool
}

// page is a ranking with its photos, as one role sees it. Each format is encoded once, on demand.
type page struct {
	photos [][]string
	encode func(format string) (*body, error)
	// bodies has a function for each format that was asked for.
	bodies   sync.Map
	streamed func() (*streamedRanking, error)
}

func (p *page) body(format string) (*body, error) {
	once, isKnown := p.bodies.Load(format)
	if !isKnown {
		once, _ = p.bodies.LoadOrStore(format, sync.OnceValues(func() (*body, error) { return p.encode(format) }))
	}
	return once.(func() (*body, error))()
}

// pageOf returns the same page for a part of a revision while its photos stay the same.
func (s *server) pageOf(revision, part *ranking.Ranking, redacted bool) *page {
	kept, key, photos := s.keep(revision), pageKey{part.District, redacted}, s.photoIDs(part)
	kept.mu.Lock()
	defer kept.mu.Unlock()
	if p := kept.pages[key]; p != nil && slices.EqualFunc(p.photos, photos, slices.Equal) {
		return p
	}
	p := &page{photos: photos, encode: func(format string) (*body, error) { return s.encodePage(kept, key, photos, format) }}
	p.streamed = sync.OnceValues(func() (*streamedRanking, error) {
		b, err := p.body("json")
		if err != nil {
			return nil, err
		}
		return newStreamedRanking(b, key.district), nil
	})
	kept.pages[key] = p
	return p
}

func (s *server) encodePage(kept *keptRevision, key pageKey, photos [][]string, format string) (*body, error) {
	part, err := s.partOf(kept.Ranking, key.district)
	if err != nil {
		return nil, err
	}
	shown := withPhotos(part, photos)
	if key.redacted {
		shown = s.redactRanking(*shown)
		shown.Reaching = s.redactReaching(kept.Ranking, shown.Reaching)
	}
	if format == "json" {
		return kept.encodeJSON(*shown)
	}
	data, err := formats[format].encode(s, shown)
	return newBody(data), err
}
