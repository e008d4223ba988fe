package outage

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"crest/internal/ops/cluster"
)

// plant starts the cluster again, with a node that has a statement at the start of one function.
func (r *rig) plant(node cluster.Node, file, function, statement string) {
	r.Helper()
	r.plantAt([]cluster.Node{node}, file, function, statement)
}

func (r *rig) plantAt(nodes []cluster.Node, file, function, statement string) {
	r.Helper()
	path, err := filepath.Abs(filepath.Join("../../internal", file))
	r.must(err)
	source, err := os.ReadFile(path)
	r.must(err)
	before, after, found := strings.Cut(string(source), function)
	if !found {
		r.Fatalf("%s has no %q; move the planted panic to where that code is", file, function)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{
		path: r.write("planted.go", before+function+strings.Replace(after, "{\n", "{\n"+statement+"\n", 1)),
	}})
	r.must(err)
	planted := filepath.Join(r.TempDir(), "crest")
	// Other tests' clusters are running.
	build := exec.Command("nice", "go", "build", "-buildvcs=false", "-ldflags=-s -w", "-overlay", r.write("overlay.json", string(overlay)), "-o", planted, "crest/cmd/crest")
	if out, err := build.CombinedOutput(); err != nil {
		r.Fatalf("build: %v\n%s", err, out)
	}
	r.nodes.Stop()
	for _, node := range nodes {
		node.Command[slices.Index(node.Command, "--config")-2] = planted
	}
	r.nodes, err = cluster.Start(r.layout, cluster.Supervision{OnCrash: func(err error) { r.Error(err) }})
	r.must(err)
	for _, node := range slices.Concat(r.layout.Cloudlets, r.layout.Hubs) {
		r.awaitReady(node)
	}
}

func (r *rig) awaitFault(words string) {
	r.Helper()
	r.until("crest status fails with: "+words, func() bool {
		out, err := exec.Command(program, "status", "--dir", r.layout.Dir, r.layout.Hubs[0].ID).CombinedOutput()
		return err != nil && strings.Contains(string(out), words)
	})
}

// A sound crest verifies the rankings at the end.
func TestAPanicInLearningStopsNeitherRankingsNorCalls(t *testing.T) {
	r := start(t, plan{})
	r.plant(r.layout.Hubs[0], "step/learn/draft.go", "func newDraft(", `for _, e := range in.Evidence { if e.Danger { panic("planted") } }`)
	r.tell(near, market, 3)
	id := r.ranked(market)[0]

	trapped := household(1, attic)
	trapped.Danger = true
	r.call(trapped)
	r.tell(near, market, 2)
	r.await("a ranking counts the fire, and owns up to the rest", func(p published) bool {
		return p.Complete && p.reporters()[id] == 5 && len(p.Unresolved) == 1 && p.Unresolved[0].Guard == "unexamined"
	})
	r.awaitFault("failed, so")
	r.call(household(2, attic))
	r.callsUntil("both calls have come", func(p callsPage) bool { return len(p.Calls) == 2 })
}

func TestAPanicInTheRoundsStopsNoCall(t *testing.T) {
	r := start(t, plan{})
	r.settled()
	r.plant(r.layout.Hubs[0], "rounds/coordinator.go", "func (c *Coordinator) Advance(", `if c != nil { panic("planted") }`)
	r.awaitFault("the rounds failed")
	r.call(household(1, attic))
	r.callsUntil("the call has come", func(p callsPage) bool { return len(p.Calls) == 1 })
}
