package main

import (
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/backup"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
)

// serveLedger returns the address of a hub, which calls asked before it takes up a request for a backup.
func serveLedger(t *testing.T, l *ledger.Ledger, state func() api.HubState, asked func()) string {
	hub := api.New(api.Options{Ledger: l, Tokens: access.NewKeyring("secret", l), Now: time.Now, HubState: state})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/backup" && asked != nil {
			asked()
		}
		hub.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func backUpFrom(t *testing.T, hub, path string) string {
	return execute(t, backupCommand(), path, "--hub", hub, "--token", "secret")
}

func endOfBackup(t *testing.T, path string) ledger.Lineage {
	t.Helper()
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	archive, err := backup.OpenFile(file)
	if err != nil {
		t.Fatal(err)
	}
	found, err := ledger.Survey(archive.Copy())
	if err != nil {
		t.Fatal(err)
	}
	return found.Lineage
}

func TestABackupWaitsForAFollowerToCatchUp(t *testing.T) {
	l, path := lt.Open(t, t.TempDir()), filepath.Join(t.TempDir(), "backup")
	lt.Commit(t, l, lt.Next(l, 10, "a"))
	var mu sync.Mutex
	levelAt, looks := time.Now(), 0
	lagging := func() api.HubState {
		mu.Lock()
		defer mu.Unlock()
		if looks++; looks == 20 {
			lt.Commit(t, l, lt.Next(l, 11, "a"))
		} else if looks > 20 {
			levelAt = time.Now()
		}
		return api.HubState{Leader: "h1", FreshAt: levelAt}
	}
	out := backUpFrom(t, serveLedger(t, l, lagging, nil), path)
	if l.Tip().Epoch != 11 || endOfBackup(t, path) != l.Lineage(math.MaxUint64) || strings.Contains(out, "note:") {
		t.Errorf("the backup lacks what the leader had confirmed, or doubts it: %q", out)
	}
}

func TestAHubWithoutALeaderGivesABackupAndSaysSo(t *testing.T) {
	l, path := lt.Open(t, t.TempDir()), filepath.Join(t.TempDir(), "backup")
	lt.Commit(t, l, lt.Next(l, 10, "a"))
	justCutOff := api.HubState{Leader: "h1", FreshAt: time.Now()}
	out := backUpFrom(t, serveLedger(t, l, func() api.HubState { return justCutOff }, nil), path)
	if endOfBackup(t, path) != l.Lineage(math.MaxUint64) || !strings.Contains(out, "may hold more") {
		t.Errorf("it printed %q", out)
	}
}

func TestABackupThatOverlapsAnotherKeepsIt(t *testing.T) {
	for _, form := range []string{"", "/"} {
		path := filepath.Join(t.TempDir(), "backup") + form
		short, long := lt.Open(t, t.TempDir()), lt.Open(t, t.TempDir())
		lt.Commit(t, long, lt.Next(long, 10, "a"))
		other, done := serveLedger(t, long, nil, nil), make(chan struct{})
		overlap := func() {
			go func() { defer close(done); backUpFrom(t, other, path) }()
			select {
			case <-done:
			case <-time.After(time.Second): // It waits for its turn.
			}
		}
		backUpFrom(t, serveLedger(t, short, nil, overlap), path)
		if <-done; endOfBackup(t, path) != long.Lineage(math.MaxUint64) {
			t.Errorf("backup%s: the run that began first replaced the fuller backup", form)
		}
	}
}

// The model of a ledger is the list of its epochs, and no epoch is used twice.
func TestBackupsKeepEveryHistoryAndNoOtherCopy(t *testing.T) {
	for seed, form := range []string{"", "/"} {
		dice, path := rand.New(rand.NewPCG(uint64(seed), 0)), filepath.Join(t.TempDir(), "backup")+form
		copyOf := func(dir string) string {
			to := t.TempDir()
			if err := os.CopyFS(to, os.DirFS(dir)); err != nil {
				t.Fatal(err)
			}
			return to
		}
		images, histories := []string{t.TempDir()}, [][]int64{nil}
		var last []int64
		var want []ledger.Lineage
		epoch := int64(0)
		for range 10 {
			from := len(images) - 1
			if goesBack := dice.IntN(2) == 0; goesBack {
				from = max(from-1, 0)
			}
			dir, history := copyOf(images[from]), slices.Clone(histories[from])
			l := lt.Open(t, dir)
			for range 1 + dice.IntN(20) {
				epoch++
				lt.Commit(t, l, lt.Next(l, epoch, "a"))
				history = append(history, epoch)
			}
			if err := l.Seal(t.Context()); err != nil {
				t.Fatal(err)
			}
			backUpFrom(t, serveLedger(t, l, nil, nil), path)
			if continues := last != nil && slices.Contains(history, last[len(last)-1]); continues {
				want = want[:len(want)-1]
			}
			want, last = append(want, l.Lineage(math.MaxUint64)), history
			l.Close()
			images, histories = append(images, dir), append(histories, history)
		}
		kept, _ := filepath.Glob(path + "*.before-*")
		var got []ledger.Lineage
		for _, file := range append(kept, path) {
			got = append(got, endOfBackup(t, file))
		}
		if !slices.Equal(got, want) {
			t.Errorf("backup%s: the backups end at %v, want %v", form, got, want)
		}
	}
}
