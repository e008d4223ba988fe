package outage

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"crest/internal/ops/cluster"
	"crest/internal/ops/cluster/clustertest"
)

// plants are statements for the start of a function, each in a package of its own. One program has them all, and its environment chooses.
var plants = map[string]struct{ file, function, statement string }{
	"counting": {"step/tally/count.go", "func (w *Window) count(", `for _, v := range w.Votes { if v.Danger { panic("planted") } }`},
	"matching": {"step/catalog/match.go", "func (m *Matcher) choose(", `if f.Danger { panic("planted") }`},
	"learning": {"step/learn/draft.go", "func newDraft(", `for _, e := range in.Evidence { if e.Danger { panic("planted") } }`},
	"rounds":   {"rounds/coordinator.go", "func (c *Coordinator) Advance(", `if c != nil { panic("planted") }`},
	"reading":  {"step/feature/extract.go", "func (r *reading) read(", `if rep.Text == "poison" { panic("planted") }`},
}

// plantingFlags writes the changed files to dir.
func plantingFlags(dir string) ([]string, error) {
	replace := map[string]string{}
	for name, p := range plants {
		path, err := filepath.Abs(filepath.Join("../../internal", p.file))
		source, failure := os.ReadFile(path)
		if err = errors.Join(err, failure); err != nil {
			return nil, err
		}
		before, after, found := strings.Cut(string(source), p.function)
		if !found {
			return nil, fmt.Errorf("%s has no %q; move the planted panic to where that code is", p.file, p.function)
		}
		changed := strings.Replace(before, "\nimport ", "\nimport environment \"os\"\nimport ", 1) + p.function +
			strings.Replace(after, "{\n", "{\nif isPlanted {"+p.statement+"}\n", 1) +
			fmt.Sprintf("var isPlanted = environment.Getenv(\"CREST_PLANTED\") == %q\n", name)
		replace[path] = filepath.Join(dir, name+".go")
		if err := os.WriteFile(replace[path], []byte(changed), 0o600); err != nil {
			return nil, err
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace}) // it holds only strings
	index := filepath.Join(dir, "overlay.json")
	return []string{"-overlay", index}, os.WriteFile(index, overlay, 0o600)
}

// plant starts the cluster again, with one of the plants at some nodes.
func (r *rig) plant(name string, nodes ...cluster.Node) {
	r.Helper()
	planted := clustertest.BuildAs(r, "planted", func() ([]string, error) { return plantingFlags(r.TempDir()) })
	r.nodes.Stop()
	for _, all := range [][]cluster.Node{r.layout.Hubs, r.layout.Cloudlets} {
		for i, node := range all {
			if slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.ID == node.ID }) {
				node.Command[slices.Index(node.Command, "--config")-2] = planted
				all[i].Command = append([]string{"env", "CREST_PLANTED=" + name}, node.Command...)
			}
		}
	}
	var err error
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
	r.plant("learning", r.layout.Hubs[0])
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
	r.plant("rounds", r.layout.Hubs[0])
	r.awaitFault("the rounds failed")
	r.call(household(1, attic))
	r.callsUntil("the call has come", func(p callsPage) bool { return len(p.Calls) == 1 })
}
