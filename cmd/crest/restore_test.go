package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/model/config"
)

func TestARestoreBesideAnInstalledHubIsRefused(t *testing.T) {
	write := func(name, id string) (string, *config.Hub) {
		path := filepath.Join(t.TempDir(), name)
		text := `{"id": "` + id + `", "cluster": "c1", "http": "127.0.0.1:0", "dir": "state", "key": "key", "rules": "rules.json"}`
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		cfg, err := readHub(config.Open(path))
		if err != nil {
			t.Fatal(err)
		}
		return path, cfg
	}
	installed, itself := write("hub.json", "h0")
	copied, same := write("h0.json", "h0")
	if err := requireNoOtherCopy(copied, same, installed); err == nil || !strings.Contains(err.Error(), "--config "+installed) {
		t.Errorf("the copy gave %v", err)
	}
	if err := requireNoOtherCopy(installed, itself, installed); err != nil {
		t.Errorf("the installed file gave %v", err)
	}
	another, other := write("h1.json", "h1")
	if err := requireNoOtherCopy(another, other, installed); err != nil {
		t.Errorf("another hub's file gave %v", err)
	}
}
