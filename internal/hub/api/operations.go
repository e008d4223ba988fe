package api

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	"crest/internal/model/operation"
)

// Operations starts, lists and purges them, and reads the ended ones.
type Operations interface {
	List() []operation.Listed
	Start(context.Context, *ledger.Ledger, operation.Request) (operation.Operation, error)
	Purge(ctx context.Context, as *ledger.Ledger, o operation.Operation, by string) error
	Read(id operation.ID, like Options, w http.ResponseWriter, r *http.Request) error
}

func (s *server) operationRoutes() []route {
	return []route{
		{http.MethodGet, "/v1/operations", access.Viewer, s.withOperations(s.getOperations)},
		{http.MethodPost, "/v1/operations", access.Admin, s.withOperations(s.abreast(s.startOperation))},
		{http.MethodPost, "/v1/operations/{name}/purge", access.Admin, s.withOperations(s.abreast(s.purgeOperation))},
	}
}

func (s *server) withOperations(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if s.Operations == nil {
			return fail(http.StatusNotFound, "only a hub that is in touch with the others has %s", r.URL.Path)
		}
		return next(w, r)
	}
}

func (s *server) getOperations(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, map[string][]operation.Listed{"operations": s.Operations.List()})
}

func (s *server) startOperation(w http.ResponseWriter, r *http.Request) error {
	var asked operation.Request
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	asked.By = s.act(r, asked.By, "").By
	o, err := s.Operations.Start(r.Context(), s.ledgerFor(r), asked)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, operation.Listed{Name: o.Name, Drill: o.Drill, State: "running", Started: o.ID.Time(), StartedBy: o.By, Unreached: []string{}})
}

func (s *server) purgeOperation(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		By string `json:"by"`
	}
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	o, found := s.Ledger.Operations().Named(r.PathValue("name"))
	if !found {
		return noSuchOperation(r.PathValue("name"))
	}
	act := s.act(r, asked.By, "")
	if err := s.Operations.Purge(r.Context(), s.ledgerFor(r), o, act.By); err != nil {
		return err
	}
	all := s.Operations.List()
	return writeJSON(w, http.StatusOK, all[max(slices.IndexFunc(all, func(listed operation.Listed) bool { return listed.Name == o.Title() }), 0)])
}

func noSuchOperation(name string) error {
	return fail(http.StatusNotFound, "there is no operation named %q; `crest operation list` shows them", name)
}

// readableAfterItsEnd has the first part of each path that an ended operation serves. The rest need the fleet, or are about the cluster.
var readableAfterItsEnd = []string{
	"rankings", "districts", "epochs", "events", "changes", "late", "search", "incidents", "calls", "scenes",
	"photos", "timeline", "rulings", "hidings", "notices", "steps", "rules", "losses",
}

// hidingPath is all that can be changed in an ended operation.
var hidingPath = regexp.MustCompile(`^photos/[^/]+/(un)?hide$`)

// inOperation serves /v1/operations/NAME/PATH as the named operation serves /v1/PATH. Any other request goes to next.
func (s *server) inOperation(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rest, isUnder := strings.CutPrefix(r.URL.Path, "/v1/operations/")
		name, path, hasPath := strings.Cut(rest, "/")
		if !isUnder || !hasPath || s.Operations == nil || r.Method != http.MethodGet && r.Method != http.MethodHead && !hidingPath.MatchString(path) {
			next.ServeHTTP(w, r)
			return
		}
		inner := r.Clone(r.Context())
		inner.URL = &url.URL{Path: "/v1/" + path, RawQuery: r.URL.RawQuery}
		// Whoever has no token for that path learns nothing of the operations.
		s.withhold(s.requireToken(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if err := s.readOperation(name, next, w, inner); err != nil {
				writeError(w, err)
			}
		}))).ServeHTTP(w, inner)
	})
}

func (s *server) readOperation(name string, running http.Handler, w http.ResponseWriter, r *http.Request) error {
	o, found := s.Ledger.Operations().Named(name)
	parts := strings.FieldsFunc(r.URL.Path, func(c rune) bool { return c == '/' || c == '.' })
	needsTheFleet := len(parts) > 2 && (parts[2] == "stream" || len(parts) > 3 && slices.Contains([]string{"reports", "photos", "full"}, parts[3]))
	switch {
	case !found:
		return noSuchOperation(name)
	case o.ID == s.Ledger.Operation().ID:
		running.ServeHTTP(w, r)
		return nil
	case o.IsPurged():
		return fail(http.StatusGone, "the operation %q has been purged", o.Title())
	case len(parts) < 2 || !slices.Contains(readableAfterItsEnd, parts[1]) || needsTheFleet:
		return fail(http.StatusNotFound, "an operation that has ended has no %s; it has its rankings, events, incidents, calls and decisions", r.URL.Path)
	}
	err := s.Operations.Read(o.ID, s.Options, w, r)
	if errors.Is(err, ledger.ErrNoRecord) {
		return fail(http.StatusGone, "%v", err)
	}
	return err
}
