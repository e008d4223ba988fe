package sms

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/config"
	"crest/internal/ops/cluster"
	"crest/internal/ops/cluster/clustertest"
	"crest/internal/ops/netem"
	"crest/internal/ops/rehearsal"
)

const (
	secret   = "0123456789abcdef"
	patience = time.Minute
)

// gateway stands between phones and a cloudlet.
type gateway struct {
	settings config.SMS
	// text sends a phone's message, and returns at once.
	text func(from, words string)
	// texted has what phones get, as "NUMBER WORDS".
	texted chan string
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type rig struct {
	*testing.T
	*cluster.Supervisor
	gateway
	token string
	link  rehearsal.Links
	// lostReplies is how many of the cloudlet's next replies become a 503 on their way.
	lostReplies atomic.Int32
	// refusals is how many of the next answers the gateway fails to take.
	refusals atomic.Int32
}

func start(t *testing.T, connect func(cloudletURL string) gateway) *rig {
	r, dir := &rig{T: t}, t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "fleet.json"), []byte(`{"producers": [{"id": "p1", "lat": 29.4, "lon": -90, "kbps": 2000}]}`), 0o600))
	create := exec.CommandContext(t.Context(), clustertest.Build(t), "init", "--dir", "cluster", "--fleet", "fleet.json", "--epoch", "2s", "--hubs", "3")
	if create.Dir = dir; create.Run() != nil {
		t.Fatal("crest init failed")
	}
	c := must(cluster.Load(filepath.Join(dir, "cluster")))
	node := &c.Cloudlets[0]
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(node.URL)))
	proxy.ModifyResponse = func(reply *http.Response) error {
		if r.lostReplies.Add(-1) >= 0 {
			reply.StatusCode = http.StatusServiceUnavailable
		}
		return nil
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	r.gateway, r.token = connect(front.URL), c.Token
	gatewayAt := must(url.Parse(r.settings.SendURL))
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if r.refusals.Add(-1) >= 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: gatewayAt.Host}).ServeHTTP(w, request)
		}
	}))
	t.Cleanup(failing.Close)
	if r.settings.SendURL != "" {
		r.settings.SendURL = failing.URL + gatewayAt.Path
	}

	path, settings := node.Command[slices.Index(node.Command, "--config")+1], map[string]any{}
	must(0, json.Unmarshal(must(os.ReadFile(path)), &settings))
	settings["sms"] = r.settings
	must(0, os.WriteFile(path, must(json.Marshal(settings)), 0o600))
	command, link, err := rehearsal.Interpose(node.Command, netem.Shape{}, 1)
	t.Cleanup(link.Close)
	node.Command, r.link = must(command, err), link
	r.Supervisor = must(cluster.Start(c, cluster.Supervision{OnCrash: func(err error) { t.Error(err) }}))
	t.Cleanup(r.Stop)
	must(0, r.WaitReady(t.Context()))
	return r
}

// ask tries each hub in turn until one gives a reply that is as wanted. All tries have one key, since one that got no answer may have been committed.
func (r *rig) ask(method, path, body string, reply any, wanted func() bool) {
	r.Helper()
	var last []byte
	key := rand.Text()
	for i, deadline := 0, time.Now().Add(patience); time.Now().Before(deadline); i++ {
		request := must(http.NewRequestWithContext(r.Context(), method, r.Hubs[i%len(r.Hubs)].URL+path, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+r.token)
		request.Header.Set("Idempotency-Key", key)
		if response, err := http.DefaultClient.Do(request); err == nil {
			last, _ = io.ReadAll(response.Body)
			if response.Body.Close(); response.StatusCode == http.StatusOK && json.Unmarshal(last, reply) == nil && wanted() {
				return
			}
		}
		time.Sleep(50 * time.Millisecond)
	}
	r.Fatalf("%s %s: %s", method, path, last)
}

func (r *rig) wantTexted(start string) {
	r.Helper()
	select {
	case got := <-r.texted:
		if r.Log(time.Now().Format(time.TimeOnly), got); !strings.HasPrefix(got, start) {
			r.Fatalf("a phone got %q, want %q", got, start)
		}
	case <-time.After(patience):
		r.Fatalf("no phone got %q", start)
	}
}

func (r *rig) answer(id, text string) {
	r.Helper()
	r.ask(http.MethodPost, "/v1/calls/"+id, fmt.Sprintf(`{"answer": %q, "by": "ops"}`, text), new(any), func() bool { return true })
}

// converse has two households call through faults, and answers one of them.
func converse(r *rig) {
	const ana, ben, plea = "+15045550156", "+15045550157", "Estamos atrapados en el ático,  Calle Sol 12 & 14"
	cloudlet := r.Cloudlets[0]
	r.link.Set(netem.Shape{Cut: true})
	r.lostReplies.Store(2)
	r.text(ana, plea)
	r.wantTexted(ana + " Saved")
	cloudlet.Kill()
	r.text(ben, "We are trapped at 40 Oak Avenue")
	time.Sleep(time.Second) // so that the gateway meets no cloudlet
	cloudlet.Revive()
	r.wantTexted(ben + " Saved")
	r.link.Set(netem.Shape{})

	var page struct {
		Calls  []calls.Row
		Counts calls.Counts
	}
	r.ask(http.MethodGet, "/v1/calls?order=oldest", "", &page, func() bool { return len(page.Calls) >= 2 })
	first := page.Calls[0]
	if page.Counts.Calls != 2 || first.Text != plea || first.Contact != ana || strings.Contains(first.Reporter, ana[1:]) {
		r.Fatalf("the calls are %+v", page)
	}

	var status struct{ Hub, Role string }
	r.ask(http.MethodGet, "/v1/status", "", &status, func() bool { return status.Role == "leader" })
	r.Hubs[slices.IndexFunc(r.Hubs, func(hub *cluster.Process) bool { return hub.ID == status.Hub })].Kill()
	old := status.Hub
	r.ask(http.MethodGet, "/v1/status", "", &status, func() bool { return status.Role == "leader" && status.Hub != old })
	r.refusals.Store(2)
	r.answer(first.ID, "Un bote está en camino & llega pronto")
	r.wantTexted(ana + " Un bote está en camino & llega pronto")

	// The cloudlet notes an answer before it sends the next, and a restart repeats at most the last.
	r.answer(first.ID, "Stay where you are")
	r.wantTexted(ana + " Stay where you are")
	cloudlet.Kill()
	cloudlet.Revive()
	r.answer(page.Calls[1].ID, "Ten minutes")
	select {
	case got := <-r.texted:
		if got == ana+" Stay where you are" {
			r.wantTexted(ben + " Ten minutes")
		} else if got != ben+" Ten minutes" {
			r.Fatalf("a phone got %q", got)
		}
	case <-time.After(patience):
		r.Fatal("no answer came after the restart")
	}
}
