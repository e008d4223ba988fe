package api_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/model/operation"
	"crest/internal/ops/client"
)

func TestAnExportHasTheRankingsOfAFormerDistrict(t *testing.T) {
	h, folder := twoDistricts(t), t.TempDir()
	if status, said := h.loadBands(`"id": "ours"`, `"id": "renamed"`); status != http.StatusOK {
		t.Fatal(said)
	}
	served := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.URL.Path = strings.Replace(r.URL.Path, "/operations/storm", "", 1)
		h.ServeHTTP(w, r)
	}))
	defer served.Close()
	if _, err := client.New(served.URL, token).ExportOperation(t.Context(), operation.Listed{Name: "storm"}, folder, false); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(filepath.Join(folder, "rankings.jsonl"))
	if ours, theirs := strings.Count(string(text), "Fire at ours"), strings.Count(string(text), "Fire at theirs"); err != nil || ours == 0 || theirs != ours {
		t.Errorf("it has their fire %d times, and ours %d times: %v", theirs, ours, err)
	}
}
