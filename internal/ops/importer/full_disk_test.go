package importer

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestARowWithoutRoomForItsPhotoHoldsUpNoOther(t *testing.T) {
	const file = "Phone,Message,Photo\n504-555-0111,Roof is gone,a.png\n504-555-0112,We are trapped,a.png\n504-555-0113,My baby is not breathing,\n"
	s, folder := newStation(t, "p0"), t.TempDir()
	must(t, os.WriteFile(filepath.Join(folder, "a.png"), smallPhoto(t), 0o600))
	log := expect(t, file, Options{Folder: folder}, Counts{Saved: 1, Bad: 1, Unsent: 1}, withoutRoomForPhotos(t, s))
	if got := s.texts(t); !slices.Equal(got, []string{"We are trapped", "My baby is not breathing"}) || !strings.Contains(log, "saved without its photos") {
		t.Errorf("the cloudlet holds %q, after:\n%s", got, log)
	}
	expect(t, file, Options{Folder: folder}, Counts{Saved: 1, Bad: 1, Repeated: 1}, s)
}

func withoutRoomForPhotos(t *testing.T, s *station) *station {
	address, err := url.Parse(s.URL)
	must(t, err)
	low := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == reportsPath {
			http.Error(w, `{"error": "the cloudlet's disk is too full for photos"}`, http.StatusInsufficientStorage)
			return
		}
		httputil.NewSingleHostReverseProxy(address).ServeHTTP(w, r)
	}))
	t.Cleanup(low.Close)
	return &station{Cloudlet: Cloudlet{ID: s.ID, URL: low.URL, Token: token}}
}

func TestOrdinaryRowsWaitForRoomInOrderAndKeepTheirPhotos(t *testing.T) {
	const file = "Phone,Message,Photo\n504-555-0111,Roof is gone,a.png\n504-555-0111,A tree is down,a.png\n504-555-0111,A pole is down,\n504-555-0111,We are trapped,\n"
	s, folder := newStation(t, "p0"), t.TempDir()
	must(t, os.WriteFile(filepath.Join(folder, "a.png"), smallPhoto(t), 0o600))
	expect(t, file, Options{Folder: folder}, Counts{Saved: 1, Unsent: 3}, withoutRoomForPhotos(t, s))
	expect(t, file, Options{Folder: folder}, Counts{Saved: 3, Repeated: 1}, s)
	if got := s.texts(t); !slices.Equal(got, []string{"We are trapped", "Roof is gone", "A tree is down", "A pole is down"}) {
		t.Errorf("the cloudlet holds %q", got)
	}
}
