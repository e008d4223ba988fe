package cluster

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/base/jsonfile"
	"crest/internal/model/config"
	"crest/internal/model/fleet"
	"crest/internal/model/rules"
)

func testPlan(dir string, ids ...string) Plan {
	f := &fleet.Fleet{}
	for _, id := range ids {
		f.Producers = append(f.Producers, fleet.Producer{ID: id, Lat: 29.3, Lon: -89.9, Kbps: 64})
	}
	return Plan{Dir: dir, Program: "/opt/crest", Hubs: 1, Sources: rules.Sources{Fleet: f, Epoch: 10 * time.Second, Window: "6", K: 25}}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func filesUnder(dir string) (names []string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		names = append(names, path)
		return nil
	})
	return names
}

func TestInitWritesWhatTheNodesNeed(t *testing.T) {
	t.Chdir(t.TempDir())
	must(Init(testPlan("a/b", "p1", "h0"))) // a cloudlet may share a hub's name
	c := must(Load("a/b"))
	hub := must(config.LoadHub(c.Hubs[0].Config))
	if hub.Token != c.Token || len(c.Token) < 20 || hub.Link != c.Hubs[0].Link || "http://"+hub.HTTP != c.Hubs[0].URL || hub.Dir != c.Hubs[0].Dir {
		t.Errorf("the hub's settings %+v do not match %+v", hub, c)
	}
	if epoch := must(rules.Load(hub.Rules)).Settings.Epoch(); epoch != 10*time.Second {
		t.Errorf("the rules have an epoch of %s", epoch)
	}
	secrets := []string{filepath.Join("a/b", File), c.Hubs[0].Config, hub.Key}
	for i, node := range c.Cloudlets {
		settings := must(config.LoadCloudlet(node.Config))
		want := []string{"/opt/crest", "cloudlet", "--config", node.Config, "--hubs", hub.Link}
		if !slices.Equal(node.Command, want) || !filepath.IsAbs(node.Config) {
			t.Errorf("the command is %q", node.Command)
		}
		if settings.Dir != node.Dir || node.Dir == hub.Dir || len(must(os.ReadDir(node.Dir))) > 0 {
			t.Errorf("%s is not an empty folder of the node's own", node.Dir)
		}
		if settings.BudgetBytes != 64_000 || hub.Cloudlets[i].Uplink != settings.Uplink || len(settings.HubKeys) != 1 {
			t.Errorf("%+v is enrolled as %+v", settings, hub.Cloudlets[i])
		}
		secrets = append(secrets, settings.Key)
	}
	for _, path := range secrets {
		if mode := must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has mode %s", path, mode)
		}
	}
	if _, _, err := rules.ParseFile(must(os.ReadFile(filepath.Join("a/b", editableRulesFile)))); err != nil {
		t.Error(err)
	}
}

func TestFailedInitChangesNothing(t *testing.T) {
	put := func(name string) func(*Plan) {
		return func(p *Plan) {
			_ = os.MkdirAll(p.Dir, 0o700)
			_ = os.WriteFile(filepath.Join(p.Dir, name), []byte("mine"), 0o600)
		}
	}
	for want, spoil := range map[string]func(*Plan){
		"use --hubs 1":                func(p *Plan) { p.Hubs = 2 },
		"window":                      func(p *Plan) { p.Sources.Window = "soon" },
		"absent.csv":                  func(p *Plan) { p.Sources.PlacesFile = "absent.csv" },
		"too long":                    func(p *Plan) { p.Sources.Fleet.Producers[1].ID = strings.Repeat("x", 300) },
		"cluster.json already exists": func(p *Plan) { must(Init(*p)) },
		"state already exists":        put(stateDir),
		"with other rules":            put(editableRulesFile),
	} {
		root := t.TempDir()
		plan := testPlan(filepath.Join(root, "a", "b"), "p1", "p2")
		spoil(&plan)
		before := filesUnder(root)
		if _, err := Init(plan); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		if after := filesUnder(root); !slices.Equal(before, after) {
			t.Errorf("%s: the files were %q and are %q", want, before, after)
		}
	}
}

func TestInitAcceptsTheRulesFileInItsOwnFolder(t *testing.T) {
	plan := testPlan(t.TempDir(), "p1")
	plan.Sources.RulesFile = filepath.Join(plan.Dir, editableRulesFile)
	if err := os.WriteFile(plan.Sources.RulesFile, append(rules.DefaultFile(), "# ours\n"...), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Init(plan); err != nil {
		t.Error(err)
	}
}

func FuzzParse(f *testing.F) {
	for _, id := range []string{"h0", "../h0"} {
		f.Add(fmt.Appendf(nil, `{"token": "t", "hubs": [{"id": %q, "url": "http://127.0.0.1:1", "command": ["crest"]}]}`, id))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var c Cluster
		if jsonfile.Decode(File, data, &c) == nil && c.validate() == nil && (!strings.Contains(c.boardURL(), "/#token=") || !filepath.IsLocal(c.Hubs[0].ID)) {
			t.Errorf("accepted %+v", c)
		}
	})
}
