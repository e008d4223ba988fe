package api

import (
	"net/http"
	"slices"
	"strings"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
)

// scenesChosenBy reads a request's `show` and `owner`.
func scenesChosenBy(r *http.Request) (calls.SceneQuery, error) {
	asked := r.URL.Query()
	q := calls.SceneQuery{Show: calls.Show(asked.Get("show")), Team: strings.TrimSpace(asked.Get("owner"))}
	switch {
	case !slices.Contains([]calls.Show{calls.AllScenes, calls.Unowned, calls.Owned, calls.WithNews, calls.Reopened}, q.Show):
		return q, fail(http.StatusBadRequest, "scenes cannot be shown by %.80q; use %s, %s, %s or %s", q.Show, calls.Unowned, calls.Owned, calls.WithNews, calls.Reopened)
	case q.Team != "" && (redacted(r) || crewOf(r) != ""): // guessed names would reveal what is hidden
		return q, fail(http.StatusForbidden, "the scenes of an owner need the role %s or a higher one; ask an admin for another token", access.Observer)
	}
	return q, nil
}
