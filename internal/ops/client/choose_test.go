package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestWithoutALeaderTheHubThatHasComeFurthestIsChosen(t *testing.T) {
	var urls []string
	for _, answer := range []string{`not a hub`, `{"facts": 7}`, `{"facts": 9}`, `{"facts": 8}`} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, answer) }))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	if got := Choose(t.Context(), urls, "token").URL(); got != urls[2] {
		t.Errorf("of %q, it chose %s", urls, got)
	}
}
