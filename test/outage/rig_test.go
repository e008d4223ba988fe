package outage

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/lab/bench/wallclock"
	"crest/internal/ops/cluster"
	"crest/internal/ops/cluster/clustertest"
	"crest/internal/ops/netem"
	"crest/internal/ops/rehearsal"
)

// patience bounds every wait. It is long enough for a busy machine of two cores.
const patience = time.Minute

var program = os.Getenv("CREST_BINARY")

func TestMain(m *testing.M) {
	// The tests mostly wait for epochs to end, so many can share a core.
	_ = flag.Set("test.parallel", fmt.Sprint(max(10, runtime.GOMAXPROCS(0)))) // the flag exists
	flag.Parse()
	if program == "" && !testing.Short() {
		var err error
		if program, err = clustertest.Cached(); err != nil {
			log.Panic(err)
		}
	}
	m.Run()
}

// plan describes a cluster of three cloudlets. Its zero value has one hub, 1 s
// epochs, fast links, and a window that outlasts the test.
type plan struct {
	hubs                 int
	epoch, window        string
	places, k, districts string
	// slowKbps and slowBudget apply to the cloudlet far.
	slowKbps, slowBudget int
	// hubProgram, if set, runs the first hub.
	hubProgram string
	// neighbours is a group of those, as JSON.
	neighbours string
	// post, if set, is the address at which near is the post of its mesh.
	post string
}

// The cloudlets. Faults strike far, unless a test says otherwise.
const (
	near = iota
	far
	third
)

// rig is a running cluster, whose cloudlets reach the hubs through relays.
type rig struct {
	*testing.T
	layout *cluster.Cluster
	nodes  *cluster.Supervisor
	links  []rehearsal.Links
	shapes []netem.Shape
	clock  wallclock.Clock
	// hub is the one that requests go to.
	hub int
	// sent holds each report's scene, by the report's number.
	sent []scene
	// receipts holds a line for each that has no photo, as `crest rank --steps` reads it.
	receipts [][]byte
	// seq counts the rulings.
	seq int
	// lost means that the test destroyed saved reports, so that the rankings cannot be verified.
	lost bool
}

// start runs the test in parallel if there are cores for that, and ends it with `crest verify`.
func start(t *testing.T, p plan) *rig {
	if testing.Short() {
		t.Skip("it runs a cluster of real processes")
	}
	// A busy cluster needs more than a core to keep up with its short epochs.
	if runtime.GOMAXPROCS(0) > 2 {
		t.Parallel()
	}
	r := &rig{T: t, clock: wallclock.Clock(filepath.Join(t.TempDir(), "clock"))}
	r.layout = &cluster.Cluster{Dir: t.TempDir()}
	fleet := r.write("fleet.json", fmt.Sprintf(`{"producers": [
		{"id": "p1", "lat": 29.35, "lon": -89.80, "kbps": 2000, "post": %q},
		{"id": "p2", "lat": 29.32, "lon": -89.90, "kbps": %d, "budget_bytes": %d},
		{"id": "p3", "lat": 29.385, "lon": -89.85, "kbps": 2000}], "neighbours": [%s]}`, p.post, cmp.Or(p.slowKbps, 2000), cmp.Or(p.slowBudget, 200_000), p.neighbours))
	args := []string{"init", "--fleet", fleet, "--hubs", fmt.Sprint(max(p.hubs, 1)), "--epoch", cmp.Or(p.epoch, "1s"), "--window", cmp.Or(p.window, "300"), "--k", cmp.Or(p.k, "25")}
	if p.places != "" {
		args = append(args, "--places", p.places)
	}
	if p.districts != "" {
		args = append(args, "--districts", r.write("districts.geojson", p.districts), "--district-k", "2")
	}
	r.crest(args...)
	var err error
	r.layout, err = cluster.Load(r.layout.Dir)
	r.must(err)
	r.layout.Hubs[0].Command[0] = cmp.Or(p.hubProgram, r.layout.Hubs[0].Command[0])
	r.layout.Hubs[0].Command = r.clock.Wrap(r.layout.Hubs[0].Command)
	r.links, r.shapes = make([]rehearsal.Links, 3), []netem.Shape{{}, far: {Kbps: float64(p.slowKbps)}, {}}
	for i := range r.links {
		node := &r.layout.Cloudlets[i]
		node.Command, r.links[i], err = rehearsal.Interpose(node.Command, r.shapes[i], 1)
		t.Cleanup(r.links[i].Close)
		r.must(err)
	}
	r.nodes, err = cluster.Start(r.layout, cluster.Supervision{CloudletEnv: []string{"GOMAXPROCS=2"}, OnCrash: func(err error) { t.Error(err) }})
	r.must(err)
	t.Cleanup(r.finish)
	for _, node := range r.layout.Cloudlets {
		r.awaitReady(node)
	}
	r.awaitReady(r.layout.Hubs[0])
	return r
}

func (r *rig) finish() {
	if !r.Failed() {
		r.until("there is a ranking to verify", func() bool {
			status, _ := r.request(http.MethodGet, "/v1/rankings/latest", "")
			return r.lost || status != http.StatusNotFound
		})
		if r.nodes.Stop(); !r.lost {
			r.crest("verify")
		}
		return
	}
	_, latest := r.request(http.MethodGet, "/v1/rankings/latest", "")
	_, changes := r.request(http.MethodGet, "/v1/changes?after=0", "")
	r.nodes.Stop()
	r.Logf("latest: %.2500s\nchanges: %.2500s\nthe hub's log ends:\n%s", latest, changes, clustertest.Gist(r.nodes.Hubs[r.hub].Log))
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) write(name, content string) (path string) {
	path = filepath.Join(r.TempDir(), name)
	r.must(os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (r *rig) crest(args ...string) {
	r.Helper()
	if out, err := exec.Command(program, append(args, "--dir", r.layout.Dir)...).CombinedOutput(); err != nil {
		r.Fatalf("crest %s: %v: %s", strings.Join(args, " "), err, out)
	}
}

func (r *rig) until(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("waited in vain until %s", what)
		}
	}
}

var client = http.Client{Timeout: 20 * time.Second}

// exchange gives the status 0 if no answer came.
func exchange(method, url string, header http.Header, body []byte) (status int, answer []byte) {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return 0, []byte(err.Error())
	}
	request.Header = header
	response, err := client.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	if answer, err = io.ReadAll(response.Body); err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, answer
}

func (r *rig) request(method, path, body string) (status int, answer []byte) {
	return exchange(method, r.layout.Hubs[r.hub].URL+path, http.Header{"Authorization": {"Bearer " + r.layout.Token}}, []byte(body))
}

// get waits until the hub has the resource.
func get[T any](r *rig, path string) (value T) {
	r.Helper()
	r.until("the hub serves "+path, func() bool {
		status, body := r.request(http.MethodGet, path, "")
		if status == http.StatusOK {
			r.must(json.Unmarshal(body, &value))
		}
		return status == http.StatusOK
	})
	return value
}

func (r *rig) awaitReady(node cluster.Node) {
	r.Helper()
	r.until(node.ID+" is ready", func() bool {
		status, _ := exchange(http.MethodGet, node.URL+"/readyz", http.Header{}, nil)
		return status == http.StatusOK
	})
}

// kill returns once the node has gone.
func (r *rig) kill(p *cluster.Process) {
	r.Helper()
	p.Kill()
	r.until(p.ID+" is gone", func() bool {
		status, _ := exchange(http.MethodGet, p.URL+"/healthz", http.Header{}, nil)
		return status == 0
	})
}

func (r *rig) leader() (hub int) {
	r.Helper()
	r.until("a hub leads", func() bool {
		id := get[struct{ Leader string }](r, "/v1/status").Leader
		hub = slices.IndexFunc(r.layout.Hubs, func(n cluster.Node) bool { return n.ID == id })
		return hub >= 0
	})
	return hub
}

// backUp returns a function that takes the hubs back to this moment.
func (r *rig) backUp() (restore func()) {
	file := filepath.Join(r.TempDir(), "backup")
	r.crest("backup", file)
	return func() {
		for _, hub := range r.nodes.Hubs {
			r.kill(hub)
		}
		r.crest("restore", file)
		for _, hub := range r.nodes.Hubs {
			hub.Revive()
		}
	}
}

// fault takes a cloudlet away, and returns what brings it back.
type fault func(r *rig, cloudlet int) (heal func())

func cut(r *rig, cloudlet int) (heal func()) {
	r.links[cloudlet].Set(netem.Shape{Cut: true})
	return func() { r.links[cloudlet].Set(r.shapes[cloudlet]) }
}

func kill(r *rig, cloudlet int) (heal func()) {
	r.kill(r.nodes.Cloudlets[cloudlet])
	return r.nodes.Cloudlets[cloudlet].Revive
}

func pause(r *rig, cloudlet int) (heal func()) {
	r.nodes.Cloudlets[cloudlet].Pause()
	return r.nodes.Cloudlets[cloudlet].Resume
}

// cutAndRestart also restarts the hub while the cloudlet is away.
func cutAndRestart(r *rig, cloudlet int) (heal func()) {
	heal = cut(r, cloudlet)
	r.without(cloudlet)
	killHub(r)()
	return heal
}

func killHub(r *rig) (revive func()) {
	r.kill(r.nodes.Hubs[0])
	return r.nodes.Hubs[0].Revive
}

// miss keeps a cloudlet out of so many rankings, and returns the first complete one after.
func (r *rig) miss(f fault, cloudlet, rankings int) published {
	r.Helper()
	heal := f(r, cloudlet)
	for range rankings {
		r.without(cloudlet)
	}
	heal()
	return r.settled()
}
