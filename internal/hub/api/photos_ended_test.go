package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"crest/internal/hub/api"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/photo"
)

func TestTheRunningOperationKeepsTheLookOfAPhotoHiddenInAnEndedOne(t *testing.T) {
	ended, dir := newHub(t), t.TempDir()
	shot, running := photo.Shot{ID: photo.Sum([]byte("a face")), Look: 0xf0f0}, lt.Open(t, dir)
	if err := ended.ledger.AddItems([]*ledger.Item{{Cloudlet: "p0", Photo: &photo.Offer{Shot: shot}}}); err != nil {
		t.Fatal(err)
	}
	options, reply := ended.Options, httptest.NewRecorder()
	options.Running = running
	asked := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/photos/"+shot.ID.String()+"/hide", strings.NewReader(`{"by": "Dana"}`))
	asked.Header.Set("Authorization", "Bearer "+token)
	if api.New(options).ServeHTTP(reply, asked); reply.Code != http.StatusOK {
		t.Fatal(reply.Code, reply.Body)
	}
	if err := running.Close(); err != nil {
		t.Fatal(err)
	}
	if list := lt.Open(t, dir).HiddenList(); len(list) != 1 || list[0].Shot != shot || !list[0].Hidden {
		t.Errorf("the running operation hides %v", list)
	}
}
