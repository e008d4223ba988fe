package hubs

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

func TestAReplacedKeysFileDialsTheHubsThatThereAreNow(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	r.await(0, complete)
	file := filepath.Join(t.TempDir(), "p9.json")
	enrol := func(flags ...string) {
		args := []string{"enrol", "p9", "--hub", r.layout.Hubs[0].URL, "--token", r.layout.Token, "--out", file}
		if out, err := exec.CommandContext(t.Context(), r.program, append(args, flags...)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	enrol("--kbps", "512")
	added := r.addHub()
	enrol("--replace")
	var settings struct{ Dial []string }
	text, err := os.ReadFile(file)
	r.must(errors.Join(err, json.Unmarshal(text, &settings)))
	if !slices.Contains(settings.Dial, r.layout.Hubs[added].Link) {
		t.Errorf("it dials %v", settings.Dial)
	}
}
