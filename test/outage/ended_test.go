package outage

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnEndedOperationHidesPhotosAndIsNoExercise(t *testing.T) {
	const ended = "/v1/operations/unnamed"
	r := start(t, plan{})
	r.show(near, market, 4)
	photo := strings.TrimPrefix(r.wantShown(r.ranked(market)[0], market).Photos[0].URL, "/v1")
	r.crest("operation", "start", "spring", "--drill")
	r.wantText(ended+"/rankings/latest", photo)
	want := func(method, path string, status int) []byte {
		t.Helper()
		got, said := r.request(method, path, map[string]string{http.MethodPost: "{}"}[method])
		if got != status {
			t.Fatalf("%s %s gave %d %.200s", method, path, got, said)
		}
		return said
	}
	want(http.MethodPost, ended+photo+"/hide", http.StatusOK)
	want(http.MethodGet, ended+photo, http.StatusNotFound)
	if said := want(http.MethodGet, ended+"/rankings/latest", http.StatusOK); strings.Contains(string(said), photo) {
		t.Error("its ranking still has the hidden photo")
	}
	want(http.MethodPost, "/v1"+photo+"/unhide", http.StatusOK)
	want(http.MethodGet, ended+photo, http.StatusOK)

	want(http.MethodGet, ended+"/rankings/latest?kind=fire", http.StatusBadRequest)
	asked, err := http.NewRequest(http.MethodGet, r.layout.Hubs[0].URL+ended+"/calls", nil)
	r.must(err)
	asked.Header.Set("Authorization", "Bearer "+r.layout.Token)
	reply, err := client.Do(asked)
	r.must(err)
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK || reply.Header.Get("Crest-Exercise") != "" {
		t.Errorf("a real operation's calls come with %d and %v", reply.StatusCode, reply.Header)
	}
}

func TestAnExportSaysWhichPossiblePleasItLacks(t *testing.T) {
	r := start(t, plan{})
	all, folder := len(r.unsure(0)), filepath.Join(t.TempDir(), "export")
	r.awaitUnfetched(all)
	r.settled()
	r.crest("operation", "start", "storm", "--carry")
	r.crest("operation", "export", "unnamed", folder)
	var about struct {
		Lacks int `json:"unfetched_possible_pleas"`
	}
	text, err := os.ReadFile(filepath.Join(folder, "operation.json"))
	r.must(errors.Join(err, json.Unmarshal(text, &about)))
	text, err = os.ReadFile(filepath.Join(folder, "calls.jsonl"))
	if has := bytes.Count(text, []byte("\n")); err != nil || has+about.Lacks != all {
		t.Errorf("of %d, it has %d and says that it lacks %d: %v", all, has, about.Lacks, err)
	}
}
