package api

import (
	"net/http"
	"strings"

	"crest/internal/hub/access"
	"crest/internal/model/ranking"
)

// getLocalRanking serves the latest ranking as one that this node can vouch for by itself, which is provisional even if it is committed.
func (s *server) getLocalRanking(w http.ResponseWriter, r *http.Request) error {
	latest, err := s.findRanking("latest", r)
	if err != nil {
		return err
	}
	shown := withPhotos(latest, s.photoIDs(latest))
	if redacted(r) {
		shown = s.redactRanking(*shown)
	}
	shown.Provisional, shown.Complete = true, false
	for i, e := range shown.Events {
		shown.Events[i].Photos = make([]ranking.Photo, len(e.Photos))
		for n, photo := range e.Photos {
			shown.Events[i].Photos[n].URL = strings.Replace(photo.URL, "/v1/", "/v1/local/", 1)
		}
	}
	reply, err := bodyOf(shown, nil)
	if err == nil {
		reply.serve(w, r, jsonType)
	}
	return err
}

// locally returns a route's handler as a node that works by itself serves it.
func (s *server) locally(asked route) handler {
	if !s.Provisional {
		return asked.handle
	}
	return func(w http.ResponseWriter, r *http.Request) error {
		w.Header().Set("Crest-Provisional", "true")
		if err := s.refuseUnlessLocal(r, asked); err != nil {
			return err
		}
		return asked.handle(w, r)
	}
}

// refuseUnlessLocal refuses what a node that works by itself cannot do: anything that the
// hubs would not learn of, and the alerts, which other systems pass on without a word of their source.
func (s *server) refuseUnlessLocal(r *http.Request, asked route) error {
	decidesCalls := strings.HasPrefix(asked.path, "/v1/calls") || strings.HasPrefix(asked.path, "/v1/scenes")
	fetchesPhoto := strings.HasSuffix(asked.path, "/full")
	switch {
	case strings.HasSuffix(r.URL.Path, ".cap") || strings.HasSuffix(r.URL.Path, ".atom"):
		return surelyNotFound("a provisional ranking gives no alerts; ask for it as JSON, CSV or GeoJSON")
	case asked.least == access.Admin, asked.method != http.MethodGet && !decidesCalls && !fetchesPhoto:
		return fail(http.StatusConflict, "%s works by itself here, and takes only decisions on calls; do this at a hub that is in touch with the others", s.Hub)
	}
	return nil
}
