package hubs

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/ops/cluster"
)

func TestANewKeyFromAfarLeavesOutNoMirror(t *testing.T) {
	r := start(t, buildSettable(t), 1)
	r.await(0, complete)
	r.nodes.Stop()
	r.mustCrest("mirror", "add", "p0")
	var err error
	r.layout, err = cluster.Load(r.layout.Dir)
	r.must(err)
	r.nodes, err = cluster.Start(r.layout, cluster.Supervision{})
	r.must(err)
	r.await(0, complete)
	enrol := func(id string) ([]byte, error) {
		file := filepath.Join(t.TempDir(), id+".json")
		return exec.Command(r.program, "enrol", id, "--replace", "--hub", r.layout.Hubs[0].URL, "--token", r.layout.Token, "--out", file).CombinedOutput()
	}
	if out, err := enrol("p0"); err == nil || !strings.Contains(string(out), "has a mirror") {
		t.Fatalf("with a mirror: %v: %s", err, out)
	}
	r.await(0, complete)
	if out, err := enrol("p1"); err != nil {
		t.Errorf("without a mirror: %v: %s", err, out)
	}
}
