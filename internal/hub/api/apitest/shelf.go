package apitest

import (
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/hub/gallery"
	"crest/internal/model/ranking"
	"crest/internal/photo/phototest"
)

// Sample is what event 1's reports say.
var Sample = gallery.Sample{Text: "Alone at 12 Example Lane, call 555-0100", Cloudlet: "p0", Reporter: "sms:5550100"}

// Shelf is a gallery of made-up pictures.
type Shelf struct {
	mu     sync.Mutex
	photos map[uint64][]string
	// full holds the state of each photo's full-size version.
	full map[string]string
}

func newShelf() *Shelf { return &Shelf{photos: map[uint64][]string{}, full: map[string]string{}} }

// Picture is the photo with an ID. Previews are 64 pixels wide, and full-size photos 640.
func Picture(id string, width int) []byte {
	return phototest.JPEG(xxhash.Sum64String(id), width, width*3/4)
}

// Add gives an event a photo.
func (s *Shelf) Add(event uint64, id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.photos[event], s.full[id] = append(s.photos[event], id), gallery.None
}

// SetFull sets how far a full-size photo has come.
func (s *Shelf) SetFull(id, state string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.full[id] = state
}

func (s *Shelf) state(id string) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.full[id] == "" {
		return "", gallery.ErrNotFound
	}
	return s.full[id], nil
}

// Photos is as in api.Gallery.
func (s *Shelf) Photos(event uint64) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.photos[event])
}

// PhotosIn is as in api.Gallery.
func (s *Shelf) PhotosIn(_ *ranking.Ranking, event uint64) []string { return s.Photos(event) }

// Samples is as in api.Gallery.
func (s *Shelf) Samples(event uint64) []gallery.Sample {
	return map[uint64][]gallery.Sample{1: {Sample}}[event]
}

// SamplesIn is as in api.Gallery.
func (s *Shelf) SamplesIn(_ *ranking.Ranking, event uint64) []gallery.Sample { return s.Samples(event) }

// Preview is as in api.Gallery.
func (s *Shelf) Preview(id string) ([]byte, string, error) {
	if _, err := s.state(id); err != nil {
		return nil, "", err
	}
	return Picture(id, 64), "image/jpeg", nil
}

// RequestFull is as in api.Gallery. The photo stays on its way until SetFull.
func (s *Shelf) RequestFull(id string, _ time.Time) error {
	state, err := s.state(id)
	if state == gallery.None {
		s.SetFull(id, gallery.Fetching)
	}
	return err
}

// Full is as in api.Gallery.
func (s *Shelf) Full(id string) (gallery.Full, error) {
	state, err := s.state(id)
	if state == gallery.Ready {
		return gallery.Full{State: state, Data: Picture(id, 640), ContentType: "image/jpeg"}, nil
	}
	return gallery.Full{State: state, Received: 20_000, Size: 80_000, Reason: "the cloudlet no longer has it"}, err
}
