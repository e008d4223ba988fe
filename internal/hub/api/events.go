package api

import (
	"errors"
	"net/http"
	"slices"

	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/ranking"
	"crest/internal/step/catalog"
)

// event is the reply for one event. For an ID that was merged away, all but
// ID and Lineage describe the event that it became.
type event struct {
	ID         string `json:"id"`
	MergedInto string `json:"merged_into,omitempty"`
	// Description is left out for an event that was never ranked and is forgotten.
	*ranking.Description
	// Ranked is whether the latest ranking lists the event. If not, the
	// standing is from the last that did, and is left out if none ever did.
	Ranked bool `json:"ranked"`
	*standing
	Texts  []string        `json:"texts"`
	Photos []ranking.Photo `json:"photos"`
	// Lineage holds the announcements that name the ID.
	Lineage []ranking.Change `json:"lineage"`
}

// standing is an event's place in one ranking.
type standing struct {
	Epoch     int64         `json:"epoch"`
	Revision  int           `json:"revision"`
	Complete  bool          `json:"complete"`
	Rank      int           `json:"rank"`
	Score     uint64        `json:"score"`
	Reporters uint64        `json:"reporters"`
	Cloudlets int           `json:"cloudlets"`
	Trend     ranking.Trend `json:"trend"`
}

func (s *server) getEvent(w http.ResponseWriter, r *http.Request) error {
	id, err := catalog.ParseID(r.PathValue("id"))
	if err != nil {
		return fail(http.StatusNotFound, "%v", err)
	}
	known, rules := s.Ledger.Catalog()
	current, ok := known.Resolve(id)
	if !ok {
		return fail(http.StatusNotFound, "there is no event %s; use an ID from a ranking", id)
	}
	reply := event{
		ID:      id.String(),
		Texts:   append([]string{}, s.Gallery.Texts(uint64(current))...),
		Photos:  photoLinks(s.Gallery.Photos(uint64(current))),
		Lineage: s.lineage(id.String()),
	}
	if current != id {
		reply.MergedInto = current.String()
	}
	if err := s.addStanding(&reply, current.String()); err != nil {
		return err
	}
	if !reply.Ranked {
		if description, ok := known.Describe(current, rules); ok {
			reply.Description = &description
		}
	}
	return writeJSON(w, http.StatusOK, reply)
}

func (s *server) addStanding(reply *event, id string) error {
	latest := s.Ledger.Latest()
	last, err := s.Ledger.LastRanking(id)
	if errors.Is(err, ledger.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	for _, e := range last.Events {
		if e.ID == id {
			reply.Description = &e.Description
			reply.Ranked = last == latest || last == s.Ledger.Latest() // one may have come out meanwhile
			reply.standing = &standing{last.Epoch, last.Revision, last.Complete, e.Rank, e.Score, e.Reporters, e.Cloudlets, e.Trend}
		}
	}
	return nil
}

func (s *server) lineage(id string) []ranking.Change {
	lineage := []ranking.Change{}
	for _, c := range s.Ledger.Changes(0) {
		if slices.Contains(c.From, id) || slices.Contains(c.To, id) {
			lineage = append(lineage, c)
		}
	}
	return lineage
}

func (s *server) getPhoto(w http.ResponseWriter, r *http.Request) error {
	data, contentType, err := s.Gallery.Preview(r.PathValue("id"))
	if errors.Is(err, gallery.ErrNotFound) {
		return fail(http.StatusNotFound, "there is no such photo; use a URL from a ranking")
	}
	if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "private, max-age=86400, immutable")
	write(w, http.StatusOK, contentType, data)
	return nil
}
