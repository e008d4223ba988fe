package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestImportKeepsAHubsTokenFromCloudlets(t *testing.T) {
	sent := make(chan string, 100)
	cloudlet := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent <- r.Header.Get("Authorization")
		if strings.HasSuffix(r.URL.Path, "/traces") {
			fmt.Fprintln(w, `{"end": {"senders": true, "link": "up"}}`)
			return
		}
		lines, _ := io.ReadAll(r.Body)
		for range bytes.Lines(lines) {
			fmt.Fprintln(w, `{"status": 201, "producer": "p1", "seq": 1}`)
		}
	}))
	defer cloudlet.Close()
	file := writeTemp(t, "text\nbridge down\n")
	t.Setenv(tokenVariable, "an admin's")
	for own, want := range map[string]string{"": "", "own": "Bearer own"} {
		t.Setenv(cloudletTokenVariable, own)
		if out := execute(t, importCommand(), file, "--to", cloudlet.URL); !strings.Contains(out, "1 saved") {
			t.Fatal(out)
		}
		for range max(len(sent), 2) { // it is asked what it has, and then sent the report
			if got := <-sent; got != want {
				t.Errorf("the cloudlet got %q, want %q", got, want)
			}
		}
	}
}
