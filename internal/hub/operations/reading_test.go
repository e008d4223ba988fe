package operations

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"crest/internal/model/operation"
)

func TestAStoppedReaderHoldsUpNeitherOthersNorAPurge(t *testing.T) {
	var r reading
	var isOpen atomic.Int32
	endless := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		for page, err := make([]byte, 1<<20), error(nil); err == nil && request.URL.Query().Has("endless"); {
			_, err = w.Write(page)
		}
	})
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		id, _ := strconv.Atoi(request.URL.Path[1:])
		open := func() (*opened, error) {
			isOpen.Add(1)
			return &opened{handler: endless, release: func() { isOpen.Add(-1) }}, nil
		}
		if err := r.serve(operation.ID(id), open, w, request); err != nil {
			t.Error(err)
		}
	}))
	defer hub.Close()
	paused, err := http.Get(hub.URL + "/1?endless")
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Body.Close()
	for _, other := range []string{"/2", "/3", "/2"} {
		reply, err := http.Get(hub.URL + other)
		if err != nil {
			t.Fatal(err)
		}
		reply.Body.Close()
	}
	if n := isOpen.Load(); n != 2 {
		t.Errorf("%d are open, and only the paused one and the last should be", n)
	}
	if r.forget(); isOpen.Load() != 0 {
		t.Error("some are open after a purge")
	}
	if _, err := io.Copy(io.Discard, paused.Body); err == nil {
		t.Error("the download that was cut off passes for whole")
	}
}
