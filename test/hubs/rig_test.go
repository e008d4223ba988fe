package hubs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
	"crest/internal/ops/cluster/clustertest"
	"crest/internal/ops/rehearsal"
)

// rig is a running cluster of two cloudlets, with 1 s epochs. It reads every hub
// all the time, and fails the test if one epoch and revision ever has two contents.
type rig struct {
	testing.TB
	program string
	layout  *cluster.Cluster
	nodes   *cluster.Supervisor
	clients []*client.Client
	relays  map[[2]int]*relay // by the hubs that they lead from and to
	sent    int
	// others run the nodes that were started later.
	others []*cluster.Supervisor
	// parted means that hubs which were shut out run beside the cluster, so no hub is read unasked.
	parted atomic.Bool

	mu   sync.Mutex
	seen map[[2]int64]string // by epoch and revision
}

func start(t testing.TB, program string, hubs int, flags ...string) *rig {
	return startAhead(t, program, hubs, 0, flags...)
}

// startAhead first sets the hubs' wall clock forward, which takes a program from buildSettable.
func startAhead(t testing.TB, program string, hubs int, ahead time.Duration, flags ...string) *rig {
	r := &rig{TB: t, program: program, relays: map[[2]int]*relay{}, seen: map[[2]int64]string{}}
	dir := t.TempDir()
	fleet := filepath.Join(dir, "fleet.json")
	r.must(os.WriteFile(fleet, []byte(`{"producers": [
		{"id": "p0", "lat": 29.1, "lon": -90.5, "kbps": 2000}, {"id": "p1", "lat": 29.2, "lon": -90.5, "kbps": 2000}]}`), 0o600))
	out, err := exec.Command(program, append([]string{"init", "--dir", dir, "--fleet", fleet, "--epoch", "1s", "--window", "all", "--hubs", fmt.Sprint(hubs)}, flags...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	r.layout, err = cluster.Load(dir)
	r.must(err)
	if ahead > 0 {
		r.must(r.wallClock().Set(ahead))
	}
	for i, hub := range r.layout.Hubs {
		r.interpose(i, hub.Config)
		r.layout.Hubs[i].Command = r.wallClock().Wrap(hub.Command)
		r.clients = append(r.clients, client.New(hub.URL, r.layout.Token))
	}
	r.nodes, err = cluster.Start(r.layout, cluster.Supervision{OnCrash: func(err error) { t.Error(err) }})
	r.must(err)
	var watching sync.WaitGroup
	t.Cleanup(func() {
		watching.Wait()
		r.nodes.Stop()
		for _, hub := range r.nodes.Hubs {
			if t.Failed() {
				t.Logf("%s:\n%s", hub.ID, clustertest.Gist(hub.Log))
			}
		}
	})
	for _, c := range r.clients {
		watching.Go(func() {
			for sleep.For(t.Context(), 50*time.Millisecond) && !r.parted.Load() {
				_ = c.Watch(t.Context(), r.note)
			}
		})
	}
	return r
}

// interpose puts a relay between one hub and each of the others.
func (r *rig) interpose(from int, path string) {
	var settings config.Hub
	data, err := os.ReadFile(path)
	r.must(errors.Join(err, json.Unmarshal(data, &settings)))
	for to, hub := range settings.Hubs {
		r.relays[[2]int{from, to}] = newRelay(r.TB, hub.Address)
		settings.Hubs[to].Address = r.relays[[2]int{from, to}].address
	}
	data, err = json.Marshal(settings)
	r.must(errors.Join(err, os.WriteFile(path, data, 0o600)))
}

func (r *rig) isolate(hub int, cut bool) {
	for ends, relay := range r.relays {
		if ends[0] == hub || ends[1] == hub {
			relay.cut.Store(cut)
		}
	}
}

// limitLine has all that a hub sends to the others share a rate, and all that it gets too. Zero lifts the limit.
func (r *rig) limitLine(hub int, bytesASecond rate.Limit) {
	bytesASecond = cmp.Or(bytesASecond, rate.Inf)
	out, in := rate.NewLimiter(bytesASecond, relayBytes), rate.NewLimiter(bytesASecond, relayBytes)
	for ends, relay := range r.relays {
		if ends[0] == hub {
			relay.rates.Store(&[2]*rate.Limiter{out, in})
		} else if ends[1] == hub {
			relay.rates.Store(&[2]*rate.Limiter{in, out})
		}
	}
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func content(published *ranking.Ranking) string {
	bare := *published
	bare.Events = slices.Clone(bare.Events)
	for i := range bare.Events {
		bare.Events[i].Photos = nil
	}
	text, _ := json.Marshal(bare)
	return string(text)
}

func (r *rig) note(published *ranking.Ranking) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	key, now := [2]int64{published.Epoch, int64(published.Revision)}, content(published)
	if was, ok := r.seen[key]; ok && was != now {
		r.Errorf("one revision has two contents:\n%s\n%s", was, now)
	}
	r.seen[key] = now
	return nil
}

func (r *rig) crest(args ...string) (string, error) {
	out, err := exec.CommandContext(r.Context(), r.program, append(args, "--dir", r.layout.Dir)...).CombinedOutput()
	return string(out), err
}

func (r *rig) mustCrest(args ...string) {
	r.Helper()
	if out, err := r.crest(args...); err != nil {
		r.Fatalf("crest %s: %v: %s", args[0], err, out)
	}
}

// until polls, and gives each try a second, since a hub may be paused.
func (r *rig) until(what string, done func(context.Context) bool) {
	r.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(r.Context(), time.Second)
		ok := done(ctx)
		if cancel(); ok {
			return
		}
	}
	r.Fatalf("waited in vain until %s", what)
}

// roles waits for a leader, and returns it and the hubs that follow it.
func (r *rig) roles() (leader int, followers []int) {
	r.Helper()
	r.until("a hub leads", func(ctx context.Context) bool {
		leader = slices.IndexFunc(r.clients, func(c *client.Client) bool {
			status, err := c.Status(ctx)
			return err == nil && status.Fresh && status.Role == "leader"
		})
		return leader >= 0
	})
	for i := range r.clients {
		if i != leader {
			followers = append(followers, i)
		}
	}
	return leader, followers
}

// await returns the hub's first ranking, of an epoch that has yet to begin, that is as wanted.
func (r *rig) await(hub int, wanted func(*ranking.Ranking) bool) (latest *ranking.Ranking) {
	r.Helper()
	from := time.Now().Add(200 * time.Millisecond)
	r.until(fmt.Sprint("hub ", hub, " has the ranking wanted"), func(ctx context.Context) bool {
		var err error
		latest, err = r.clients[hub].Latest(ctx)
		return err == nil && latest.EndsAt.After(from) && wanted(latest)
	})
	r.must(r.note(latest))
	return latest
}

// settle returns once every epoch so far has a complete ranking. A cloudlet that is slow, as at the
// start, leaves partial ones behind. Their revisions may announce an event as late, well after it is ranked.
func (r *rig) settle(hub int) {
	r.Helper()
	last := r.await(hub, complete).Epoch
	steps, err := r.clients[hub].Steps(r.Context())
	r.must(err)
	for epoch := steps.Steps[0].Epoch; epoch < last; epoch++ {
		r.until(fmt.Sprint("epoch ", epoch, " is complete"), func(ctx context.Context) bool {
			past, err := r.clients[hub].Ranking(ctx, epoch)
			return err == nil && past.Complete
		})
	}
}

// send has a dozen people report an event at a latitude of its own.
func (r *rig) send(text string, photos ...rehearsal.Photo) (lat float64) {
	r.sent++
	lat = 29 + float64(r.sent)/3
	sender := rehearsal.NewSender(r.layout.Cloudlets, func(*rehearsal.Delivery) {})
	for i := range 12 {
		id := fmt.Sprint(r.sent, "-", i)
		sender.Send(r.Context(), &rehearsal.Delivery{Producer: fmt.Sprint("p", i%2), Photos: photos, Due: time.Now(),
			Report: report.Report{ID: id, Reporter: id, Text: text, Location: &report.Location{Lat: lat, Lon: -89.9265}}})
	}
	sender.Wait()
	return lat
}

// report sends an event, and returns it once the hub ranks it.
func (r *rig) report(hub int, text string, photos ...rehearsal.Photo) ranking.Event {
	r.Helper()
	lat := r.send(text, photos...)
	isIt := func(e ranking.Event) bool {
		return e.Location != nil && e.Location.Lat > lat-0.1 && e.Reporters == 12 && len(e.Photos) >= len(photos)
	}
	events := r.await(hub, func(got *ranking.Ranking) bool { return got.Complete && slices.ContainsFunc(got.Events, isIt) }).Events
	return events[slices.IndexFunc(events, isIt)]
}

// kill returns once the hubs' processes have gone.
func (r *rig) kill(hubs ...int) {
	for _, hub := range hubs {
		r.nodes.Hubs[hub].Kill()
	}
	for _, hub := range hubs {
		r.until("a killed hub is gone", func(ctx context.Context) bool {
			_, err := r.clients[hub].Status(ctx)
			return err != nil && strings.Contains(err.Error(), "connection refused")
		})
	}
}

func (r *rig) revive(hubs ...int) {
	for _, hub := range hubs {
		r.nodes.Hubs[hub].Revive()
	}
}

// copyDisk returns a copy of a stopped hub's state folder.
func (r *rig) copyDisk(hub int) string {
	dir := r.TempDir()
	r.must(os.CopyFS(dir, os.DirFS(r.layout.Hubs[hub].Dir)))
	return dir
}

// replaceDisk gives a stopped hub the content of another folder.
func (r *rig) replaceDisk(hub int, with string) {
	r.must(os.RemoveAll(r.layout.Hubs[hub].Dir))
	r.must(os.CopyFS(r.layout.Hubs[hub].Dir, os.DirFS(with)))
}

func unavailable(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Status == http.StatusServiceUnavailable
}

// finish checks that every hub holds all that any ever showed, and then verifies.
func (r *rig) finish() {
	r.Helper()
	r.mu.Lock()
	var keys [][2]int64
	for key := range r.seen {
		keys = append(keys, key)
	}
	r.mu.Unlock()
	for hub, c := range r.clients {
		r.await(hub, complete)
		for _, key := range keys {
			published, err := c.Revision(r.Context(), key[0], int(key[1]))
			r.must(err)
			r.must(r.note(published))
		}
	}
	r.verify()
}

func (r *rig) verify() {
	r.Helper()
	for _, nodes := range append(r.others, r.nodes) {
		nodes.Stop()
	}
	r.mustCrest("verify")
}

func complete(r *ranking.Ranking) bool { return r.Complete }
