// Package api is the hub's HTTP interface: rankings in every format, events,
// announcements, rulings and the board. docs/api.md describes it.
package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"crest/internal/hub/board"
	"crest/internal/hub/ledger"
)

// Gallery holds the photos and sample texts of events. PhotosAt is called for
// every ranked event on every read, so it must answer from memory.
type Gallery interface {
	// Photos returns the IDs of an event's previews now, and PhotosAt those
	// that belong in the ranking of an epoch.
	Photos(event uint64) []string
	PhotosAt(epoch int64, event uint64) []string
	// Preview returns gallery.ErrNotFound for an unknown ID.
	Preview(id string) (data []byte, contentType string, err error)
	Texts(event uint64) []string
}

// Options are what the API serves.
type Options struct {
	Ledger  *ledger.Ledger
	Gallery Gallery
	// Token is the bearer token. If it is empty, no request under /v1 passes.
	Token string
	// Now is the hub's clock.
	Now func() time.Time
	// Standing says how the hub stands among the others. A lone hub has none.
	Standing func() Standing
	// Hub is the hub's ID, and Fleet holds its cloudlets' IDs.
	Hub   string
	Fleet []string
}

type server struct {
	Options
	latest latestCache
}

// New returns the API with the board, /healthz and /readyz. A stream of
// rankings ends only with its request's context, so a server that shuts down
// gracefully should cancel its BaseContext first.
func New(o Options) http.Handler {
	s := &server{Options: o}
	v1 := http.NewServeMux()
	for path, handlers := range map[string]methods{
		"/v1/rankings/{name}":            {http.MethodGet: s.getRanking},
		"/v1/rankings/stream":            {http.MethodGet: s.stream},
		"/v1/status":                     {http.MethodGet: s.getStatus},
		"/v1/events/{id}":                {http.MethodGet: s.getEvent},
		"/v1/photos/{id}":                {http.MethodGet: s.getPhoto},
		"/v1/rulings":                    {http.MethodGet: s.getRulings, http.MethodPost: s.postRuling},
		"/v1/rules/file":                 {http.MethodGet: s.getRulesFile, http.MethodPut: s.putRulesFile},
		"/v1/rules/places":               {http.MethodGet: s.getPlaces, http.MethodPut: s.putPlaces},
		"/v1/cloudlets/{id}/accept-loss": {http.MethodPost: s.acceptLoss},
		"/v1/losses":                     {http.MethodGet: s.getLosses},
		"/v1/cloudlets/{id}/revoke":      {http.MethodPost: s.revoke},
		"/v1/revocations":                {http.MethodGet: s.getRevocations},
		"/v1/backup":                     {http.MethodGet: s.getBackup},
	} {
		v1.Handle(path, handlers)
	}
	v1.Handle("/v1/changes", gzhttp.GzipHandler(methods{http.MethodGet: s.getChanges}))
	v1.Handle("/v1/steps", gzhttp.GzipHandler(methods{http.MethodGet: s.getSteps}))
	v1.HandleFunc("/", noSuchPath)

	mux := http.NewServeMux()
	mux.Handle("/v1/", requireToken(o.Token, s.requireCaughtUp(v1)))
	mux.Handle("/healthz", methods{http.MethodGet: getHealth})
	mux.Handle("/readyz", methods{http.MethodGet: s.getReadiness})
	mux.Handle("/", board.Handler(http.HandlerFunc(noSuchPath)))
	return mux
}

// requireToken compares digests, so that timing does not even tell the token's length.
func requireToken(token string, next http.Handler) http.Handler {
	want := sha256.Sum256([]byte(token))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "private, no-cache")
		scheme, given, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		got := sha256.Sum256([]byte(given))
		if subtle.ConstantTimeCompare(got[:], want[:]) != 1 || !strings.EqualFold(scheme, "Bearer") || token == "" {
			w.Header().Set("WWW-Authenticate", `Bearer realm="crest"`)
			writeError(w, fail(http.StatusUnauthorized, `the token is missing or wrong; send "Authorization: Bearer TOKEN" with the token from cluster.json`))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// methods holds one path's handlers. A handler returns an error only before it
// has written anything.
type methods map[string]func(http.ResponseWriter, *http.Request) error

func (m methods) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	method := r.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	handler, ok := m[method]
	if !ok {
		allowed := strings.Join(slices.Sorted(maps.Keys(m)), ", ")
		w.Header().Set("Allow", allowed)
		writeError(w, fail(http.StatusMethodNotAllowed, "%s does not take %s; use %s", r.URL.Path, r.Method, allowed))
		return
	}
	if err := handler(w, r); err != nil {
		writeError(w, err)
	}
}

func noSuchPath(w http.ResponseWriter, r *http.Request) {
	writeError(w, fail(http.StatusNotFound, "a hub has no %s; rankings are at /v1/rankings/latest, and reports go to a cloudlet", r.URL.Path))
}

func getHealth(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, map[string]string{"status": "alive"})
}

func (s *server) getReadiness(w http.ResponseWriter, _ *http.Request) error {
	if s.Ledger.Err() != nil {
		return fail(http.StatusServiceUnavailable, "the hub cannot write its ledger; check its disk and its log")
	}
	if err := s.standing().readiness(); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, map[string]string{"status": "ready"})
}
