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
	Handler(nil, http.NotFoundHandler()).ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

func TestThePageNeedsOnlyItsOwnFiles(t *testing.T) {
	link := regexp.MustCompile(`(?:src=|href=|from )"([^"#]+)"`)
	seen := map[string]bool{"/local/": true, "/local/crew.html": true} // other pages, which a hub serves beside the board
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
		if strings.HasPrefix(path, "/vendor/") {
			return
		}
		for _, found := range link.FindAllStringSubmatch(w.Body.String(), -1) {
			visit("/" + strings.TrimPrefix(found[1], "./"))
		}
	}
	visit("/")
	visit("/crew.html")
	visit("/vendor/LICENSES.txt")
	err := fs.WalkDir(files, "page", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !seen[strings.TrimSuffix(strings.TrimPrefix(name, "page"), "index.html")] {
			t.Errorf("the page does not use %s", name)
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
	if w := get("/board.go"); w.Code != http.StatusNotFound {
		t.Errorf("a file outside the page: %d", w.Code)
	}
}
