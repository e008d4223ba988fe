package hubs

import (
	"context"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/ranking"
	"crest/internal/ops/cluster"
)

// onTCP puts both cloudlets behind relays, which carry no UDP. It returns them by cloudlet and hub.
func (r *rig) onTCP() (relays [2][3]*relay) {
	for i, node := range r.nodes.Cloudlets {
		var addresses []string
		for hub, settings := range r.layout.Hubs {
			relays[i][hub] = newRelay(r.TB, settings.Link)
			addresses = append(addresses, relays[i][hub].address)
		}
		node.Kill()
		node.Command[slices.Index(node.Command, "--hubs")+1] = strings.Join(addresses, ",")
		node.Revive()
	}
	r.await(0, complete)
	return relays
}

// watchForStalls returns a function that tells whether a hub's process, or this one, has since stood still for long enough to bring
// an election, which any hub may win. It tells of each stall once. "OPTIONS *" reaches none of the hub's code, so a hub that is only stuck gives no excuse.
func (r *rig) watchForStalls() (hasStalled func() bool) {
	const longEnough = 700 * time.Millisecond // With the gap between heartbeats, it is a leader's timeout.
	var stalled atomic.Bool
	for _, hub := range r.layout.Hubs {
		go func() {
			for last := time.Now(); sleep.For(r.Context(), 20*time.Millisecond); last = time.Now() {
				probe := &http.Request{Method: http.MethodOptions, URL: &url.URL{Scheme: "http", Host: strings.TrimPrefix(hub.URL, "http://"), Opaque: "*"}}
				if reply, err := http.DefaultClient.Do(probe); err == nil {
					reply.Body.Close()
				}
				if time.Since(last) >= longEnough {
					stalled.Store(true)
				}
			}
		}()
	}
	return func() bool { return stalled.Swap(false) }
}

// wasHandedTheLead reports whether any leader has chosen a hub for its successor.
func (r *rig) wasHandedTheLead(hub int) bool {
	return slices.ContainsFunc(r.nodes.Hubs, func(from *cluster.Process) bool {
		log, err := os.ReadFile(from.Log)
		r.must(err)
		return strings.Contains(string(log), `"handing over the lead","to":"`+r.layout.Hubs[hub].ID+`"`)
	})
}

// A follower may serve the first cloudlet, or the lead may go to the hub that both reach.
func TestCloudletsOnTCPAreCountedThoughOneCannotReachTheLeader(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	relays := r.onTCP()
	hasStalled := r.watchForStalls()
	leader, followers := r.roles()
	relays[0][leader].cut.Store(true)
	relays[1][followers[0]].cut.Store(true)
	// It can be back through a follower so soon that no ranking lacks it.
	r.until("the cut has struck the first cloudlet's link", func(context.Context) bool { return relays[0][leader].hasLost.Load() })
	time.Sleep(30 * time.Second) // the link must time out first
	r.report(followers[1], "Pelican Bridge is down")
	if now, _ := r.roles(); now == followers[0] && !hasStalled() || r.wasHandedTheLead(followers[0]) {
		t.Errorf("the lead has gone to hub %d, which hears no more cloudlets", followers[0])
	}

	// With one hub each, no leader is in reach of both.
	relays[0][followers[1]].cut.Store(true)
	relays[1][followers[1]].cut.Store(true)
	time.Sleep(30 * time.Second)
	last := r.await(followers[1], func(*ranking.Ranking) bool { return true }).Epoch
	r.await(followers[1], func(got *ranking.Ranking) bool { return got.Complete && got.Epoch > last })
}

// The follower first forwards the stranded cloudlet's link. It takes the lead only once the other has visited it by TCP.
func TestTheLeadGoesToTheHubThatAllCloudletsOnTCPReach(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	relays := r.onTCP()
	hasStalled := r.watchForStalls()
	leader, followers := r.roles()
	relays[0][leader].cut.Store(true)
	relays[0][followers[0]].cut.Store(true)
	for began, now := time.Now(), leader; now != followers[1]; now, _ = r.roles() {
		time.Sleep(time.Second)
		if now != leader && !hasStalled() || r.wasHandedTheLead(followers[0]) || time.Since(began) > 3*time.Minute {
			t.Fatalf("hub %d leads, and only %d is in reach of both", now, followers[1])
		}
		leader = now
	}
	if !r.wasHandedTheLead(followers[1]) && !hasStalled() {
		t.Error("no log tells of the handover")
	}
	last := r.await(followers[1], func(*ranking.Ranking) bool { return true }).Epoch
	r.await(followers[1], func(got *ranking.Ranking) bool { return got.Complete && got.Epoch > last })
}

func TestRestoredHubsDoNotSilenceTheirLinks(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	for range 2 { // a new hub knows what it has sent once it has run for a window
		r.await(0, complete)
	}
	backup := r.backup()
	r.kill(r.all()...)
	r.restore(backup)
	r.await(0, complete)
	for _, hub := range r.nodes.Hubs {
		if log, err := os.ReadFile(hub.Log); err != nil || strings.Contains(string(log), "stays silent") {
			t.Errorf("hub %s silenced its links, or its log gives %v", hub.ID, err)
		}
	}
}
