package api

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/photo"
)

func (s *server) sortOutHidden(ids []string) (shown, hidden []string) {
	for _, id := range ids {
		if s.Ledger.Hidden(id) {
			hidden = append(hidden, id)
		} else {
			shown = append(shown, id)
		}
	}
	return shown, hidden
}

func photoLinks(ids []string) []ranking.Photo {
	photos := make([]ranking.Photo, len(ids))
	for i, id := range ids {
		photos[i].URL = "/v1/photos/" + url.PathEscape(id)
	}
	return photos
}

// shownPhoto returns the ID in a request's path, unless that photo is hidden.
func (s *server) shownPhoto(r *http.Request) (string, error) {
	id := r.PathValue("id")
	if s.Ledger.Hidden(id) || (s.Provisional || s.Running != nil) && s.hasHiddenLook(id) {
		return "", surelyNotFound("a commander has hidden this photo; one can show it again from the event's page")
	}
	return id, nil
}

// hasHiddenLook serves a node that makes its own previews, which have other IDs than the hubs', and an ended operation, whose photo may have been sent again.
func (s *server) hasHiddenLook(preview string) bool {
	var id photo.ID
	looksHidden := func(item *ledger.Item) bool { return s.looksHidden(item.Photo.Shot) }
	return id.UnmarshalText([]byte(preview)) == nil && slices.ContainsFunc(s.Ledger.ItemsOf(id), looksHidden)
}

func photoFailure(err error) error {
	switch {
	case errors.Is(err, gallery.ErrMuted):
		return fail(http.StatusNotFound, "a commander has muted this photo's sender; it is served again if that is undone")
	case errors.Is(err, gallery.ErrNotFound):
		return fail(http.StatusNotFound, "there is no such photo; use a URL from a ranking")
	case errors.Is(err, ledger.ErrBusy):
		return fail(http.StatusTooManyRequests, "%v", err)
	}
	return err
}

// writePhoto has the reader ask again before each reuse, since the photo may be hidden by then.
func writePhoto(w http.ResponseWriter, r *http.Request, contentType string, data []byte) {
	if !notModified(w, r, etagOf(data)) {
		write(w, http.StatusOK, contentType, data)
	}
}

func (s *server) getPhoto(w http.ResponseWriter, r *http.Request) error {
	id, err := s.shownPhoto(r)
	if err != nil {
		return err
	}
	data, contentType, err := s.Gallery.Preview(id)
	if err != nil {
		return photoFailure(err)
	}
	writePhoto(w, r, contentType, data)
	return nil
}

// progress is how far a full-size photo has come. Size is 0 until it is known.
type progress struct {
	State    string `json:"state"`
	Received int64  `json:"received"`
	Size     int64  `json:"size"`
}

func (s *server) requestFullPhoto(w http.ResponseWriter, r *http.Request) error {
	id, err := s.shownPhoto(r)
	if err != nil {
		return err
	}
	if err := s.Gallery.RequestFull(id, s.Now()); err != nil {
		return photoFailure(err)
	}
	full, err := s.Gallery.Full(id)
	if err != nil {
		return photoFailure(err)
	}
	return writeJSON(w, http.StatusAccepted, progress{full.State, full.Received, full.Size})
}

func (s *server) getFullPhoto(w http.ResponseWriter, r *http.Request) error {
	id, err := s.shownPhoto(r)
	if err != nil {
		return err
	}
	full, err := s.Gallery.Full(id)
	switch {
	case err != nil:
		return photoFailure(err)
	case full.State == gallery.None:
		return fail(http.StatusNotFound, "the full-size photo has not been requested; POST to this address first")
	case full.State == gallery.Failed:
		return fail(http.StatusBadGateway, "the full-size photo could not be fetched: %s", full.Reason)
	case full.State == gallery.Fetching:
		return writeJSON(w, http.StatusAccepted, progress{full.State, full.Received, full.Size})
	}
	writePhoto(w, r, full.ContentType, full.Data)
	return nil
}

// itemsOf has those of a photo that is not served too, because its sender is muted or its bytes have yet to come.
func (s *server) itemsOf(preview string) []*ledger.Item {
	var id photo.ID
	if id.UnmarshalText([]byte(preview)) != nil {
		return nil
	}
	return s.Ledger.ItemsOf(id)
}

func (s *server) hidePhoto(hidden bool) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		var asked struct {
			By string `json:"by"`
		}
		if err := readJSON(w, r, &asked); err != nil {
			return err
		}
		id := r.PathValue("id")
		if !s.Ledger.Hidden(id) && len(s.itemsOf(id)) == 0 {
			if _, _, err := s.Gallery.Preview(id); err != nil {
				return photoFailure(err)
			}
		}
		book := cmp.Or(s.Running, s.Ledger).As(access.WarrantOf(r.Context()))
		hiding := ledger.Hiding{Photo: id, Hidden: hidden, By: holderOf(r).Author(asked.By), At: s.Now()}
		if items := s.itemsOf(id); s.Running != nil && len(items) > 0 {
			hiding.Shot = items[0].Photo.Shot
		}
		if err := book.Hide(hiding); err != nil {
			return err
		}
		return writeJSON(w, http.StatusOK, map[string]bool{"hidden": hidden})
	}
}

// shownHiding leaves out what the photo looks like.
type shownHiding struct {
	Photo  string    `json:"photo"`
	Hidden bool      `json:"hidden"`
	By     string    `json:"by"`
	At     time.Time `json:"at"`
}

func (s *server) getHidings(w http.ResponseWriter, _ *http.Request) error {
	shown := []shownHiding{}
	for _, h := range s.Ledger.Hidings() {
		shown = append(shown, shownHiding{h.Photo, h.Hidden, h.By, h.At})
	}
	return writeJSON(w, http.StatusOK, map[string][]shownHiding{"hidings": shown})
}
