package consensus

import (
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/base/lagtest"
	_ "crest/internal/base/seeded"
	"crest/internal/model/config"
)

// setApart puts a round trip between each two hubs.
func setApart(t *testing.T, hubs []*config.Hub, roundTrip time.Duration) {
	all := slices.Clone(hubs[0].Hubs)
	for i, hub := range hubs {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { listener.Close() })
		all[i].Address, hub.Hubs = listener.Addr().String(), all
		go lagtest.Relay(listener, hub.Peer, roundTrip/2)
	}
}

func TestALeaderLastsBetweenHubsOverASecondApart(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	setApart(t, hubs, 1200*time.Millisecond)
	nodes := []running{start(t, hubs[0]), start(t, hubs[1]), start(t, hubs[2])}
	first := publish(t, nodes, 10)
	n := nodes[first]
	until(t, "the leader has a lease", n.Leads)
	term, leased, looks := n.raft.Load().CurrentTerm(), 0, 0
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if looks++; n.Leads() {
			leased++
		}
	}
	if now := n.raft.Load().CurrentTerm(); now != term || !n.leading.Load() || leased < looks*9/10 {
		t.Fatalf("a minute has %d elections, and a lease at %d of %d looks", now-term, leased, looks)
	}
	nodes[first].stop()
	nodes = slices.Delete(nodes, first, first+1)
	until(t, "the next leader has a lease", nodes[publish(t, nodes, 11)].Leads)
}

// The model: whatever the distance does, and through restarts, a hub's timeout is never shorter than a lease that may rest on it.
func TestATimeoutOutlastsEachPromise(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(draws *rapid.T) {
		rapid.SyncTest(draws, func(t *rapid.T) {
			follower, leader := new(distance), new(distance)
			follower.open(dir)
			leader.open(dir + "/none")
			defer os.Remove(follower.file)
			var leases []promise
			trip := time.Millisecond
			wait := func(d time.Duration) {
				time.Sleep(d)
				follower.adjust()
				for _, l := range leases {
					if l.timeout > follower.timeout() && time.Now().Before(l.until) {
						t.Fatalf("the timeout is %v under a lease of %v", follower.timeout(), l.timeout)
					}
				}
			}
			poll := func() {
				follower.hear("leader", time.Now().Add(-trip), 0)
				leader.hear("follower", time.Now(), follower.promise(follower.timeout()))
			}
			t.Repeat(map[string]func(*rapid.T){
				"move": func(t *rapid.T) {
					trip = time.Duration(rapid.SampledFrom([]int{1, 600, 800, 1200, 5000}).Draw(t, "ms")) * time.Millisecond
				},
				"poll": func(t *rapid.T) {
					for range rapid.IntRange(1, 10).Draw(t, "polls") {
						poll()
						wait(pollGap)
					}
				},
				"wait": func(t *rapid.T) { wait(time.Duration(rapid.IntRange(1, 12).Draw(t, "s")) * time.Second) },
				"lease": func(*rapid.T) {
					lasts := leader.promisedBy("follower")
					leases = append(leases, promise{lasts, time.Now().Add(lasts)})
				},
				"restart": func(*rapid.T) {
					follower = new(distance)
					follower.open(dir)
				},
			})
			trip = 650 * time.Millisecond
			for range 100 {
				poll()
				wait(pollGap)
			}
			if _, err := os.Stat(follower.file); follower.timeout() != leaderTimeout || err == nil {
				t.Fatalf("between near hubs the timeout stays %v", follower.timeout())
			}
		})
	})
}

func TestAFarHubsWallClockIsNotTakenToBeBehind(t *testing.T) {
	const trip = 600 * time.Millisecond
	rapid.Check(t, func(t *rapid.T) {
		now, way := time.Unix(1e9, 0), time.Duration(rapid.Int64Range(0, int64(trip)).Draw(t, "way"))
		ahead := rapid.SampledFrom([]time.Duration{0, -time.Second, time.Second, -time.Hour, time.Hour}).Draw(t, "ahead")
		got := Clocks{Wall: now.Add(ahead - way), Fleet: now.Add(-way)}.arrived(now, trip)
		if wrong := got.Wall.Sub(now.Add(ahead)).Abs(); wrong > min(trip, ahead.Abs()) || got.Fleet.After(now) {
			t.Fatalf("its wall clock is taken %v wrong, and the fleet's to be %v ahead", wrong, got.Fleet.Sub(now))
		}
	})
}

func TestOnlyFarHubsOnUndeclaredLinesWaitOutAQueue(t *testing.T) {
	for _, c := range []struct {
		trip       time.Duration
		isUnpaced  bool
		wantedTime time.Duration
	}{{60 * time.Millisecond, true, leaderTimeout}, {600 * time.Millisecond, false, leaderTimeout}, {600 * time.Millisecond, true, 2 * time.Second}} {
		d := distance{isUnpaced: func() bool { return c.isUnpaced }}
		d.open(t.TempDir())
		d.trips["h1"] = slices.Repeat([]time.Duration{c.trip}, fewestTrips)
		if got := d.adjust(); got != c.wantedTime {
			t.Errorf("%v apart, unpaced %t: the timeout is %v", c.trip, c.isUnpaced, got)
		}
	}
}
