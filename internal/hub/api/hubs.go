package api

import (
	"context"
	"log/slog"
	"net/http"

	"crest/internal/model/config"
)

// Hubs lists and changes the cluster's hubs.
type Hubs struct {
	Roster func() config.Roster
	Change func(context.Context, HubChange) (config.Roster, error)
}

// HubChange adds a hub, or removes one.
type HubChange struct {
	Add *config.Member `json:"add,omitempty"`
	// OwnPeer is where a lone hub is to take the other hubs' connections from now on.
	OwnPeer string `json:"own_peer,omitempty"`
	Remove  string `json:"remove,omitempty"`
	// Force removes it although some cloudlet may know no other, or history may go with it that cannot be fetched.
	Force bool `json:"force,omitempty"`
}

func (s *server) getHubs(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, s.Hubs.Roster())
}

func (s *server) changeHubs(w http.ResponseWriter, r *http.Request) error {
	var change HubChange
	if err := readJSON(w, r, &change); err != nil {
		return err
	}
	if (change.Add == nil) == (change.Remove == "") {
		return fail(http.StatusBadRequest, `give either "add" or "remove"`)
	}
	roster, err := s.Hubs.Change(r.Context(), change)
	if err != nil {
		return err
	}
	slog.Info("a change of the hubs has begun", "by", holderOf(r).Name, "add", change.Add, "remove", change.Remove)
	return writeJSON(w, http.StatusOK, roster)
}
