package board

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
)

func get(path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	Handler(http.NotFoundHandler()).ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

func TestThePageNeedsOnlyItsOwnFiles(t *testing.T) {
	link := regexp.MustCompile(`(?:src=|href=|from )"([^"]+)"`)
	seen := map[string]bool{}
	var visit func(path string)
	visit = func(path string) {
		if seen[path] {
			return
		}
		seen[path] = true
		w := get(path)
		if w.Code != http.StatusOK || w.Header().Get("Content-Security-Policy") != policy {
			t.Errorf("%s: %d, with headers %v", path, w.Code, w.Header())
		}
		for _, found := range link.FindAllStringSubmatch(w.Body.String(), -1) {
			visit("/" + strings.TrimPrefix(found[1], "./"))
		}
	}
	visit("/")
	if all, err := fs.ReadDir(files, "page"); err != nil || len(all) != len(seen) {
		t.Errorf("the page uses %v of %d files; %v", seen, len(all), err)
	}
	if w := get("/board.go"); w.Code != http.StatusNotFound {
		t.Errorf("a file outside the page: %d", w.Code)
	}
}
