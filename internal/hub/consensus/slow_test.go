package consensus

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/model/config"
	"crest/internal/model/rules"
)

// mesh carries 1 Mbit/s each way between each two hubs. What a hub sends can be held up, with nothing closed.
type mesh struct{ heldTo [3]atomic.Pointer[time.Time] }

func newMesh(t *testing.T, hubs []*config.Hub) *mesh {
	m, rates := new(mesh), map[[2]int]*rate.Limiter{}
	for way := range 9 {
		rates[[2]int{way / 3, way % 3}] = rate.NewLimiter(125_000, 4096)
	}
	for from, hub := range hubs {
		hub.Hubs = slices.Clone(hub.Hubs)
		for to, other := range hubs {
			listener := must(net.Listen("tcp", "127.0.0.1:0"))
			t.Cleanup(func() { listener.Close() })
			hub.Hubs[to].Address = listener.Addr().String()
			go func() {
				for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
					far, err := net.Dial("tcp", other.Peer)
					if err != nil {
						near.Close()
						continue
					}
					go m.pass(t.Context(), from, near, far, rates[[2]int{from, to}])
					go m.pass(t.Context(), to, far, near, rates[[2]int{to, from}])
				}
			}()
		}
	}
	return m
}

func (m *mesh) hold(sender int, wait time.Duration) {
	m.heldTo[sender].Store(new(time.Now().Add(wait)))
}

func (m *mesh) pass(ctx context.Context, sender int, from io.Reader, to io.WriteCloser, link *rate.Limiter) {
	defer to.Close()
	for data := make([]byte, 2048); ; {
		n, err := from.Read(data)
		for held := m.heldTo[sender].Load(); held != nil && time.Now().Before(*held) && sleep.For(ctx, 20*time.Millisecond); {
			held = m.heldTo[sender].Load()
		}
		if err != nil || link.WaitN(ctx, n) != nil {
			return
		}
		if _, err := to.Write(data[:n]); err != nil {
			return
		}
	}
}

func gazetteer(random *rand.Rand, size int) ledger.RulesChange {
	places := make([]rules.Place, size)
	for i := range places {
		places[i].Name = fmt.Sprintf("%x %x School", random.Uint64(), random.Uint64())
	}
	return ledger.RulesChange{By: "ops", Places: &places}
}

// Whole, the gazetteer would take longer to reach the leader than a call may.
func TestALargeCommandOnSlowLinksHoldsUpNoStep(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	newMesh(t, hubs)
	nodes := startAll(t, hubs)
	leader := publish(t, nodes, 10)
	follower, change := nodes[(leader+1)%3], gazetteer(rand.New(rand.NewPCG(1, 0)), 30_000)
	awaitEpoch(t, follower, 10)
	loaded := make(chan error, 1)
	go func() {
		_, err := follower.Ledger.SetRules(change)
		loaded <- err
	}()
	until(t, "the gazetteer is on its way", func() bool { p, _ := nodes[leader].machine.now(); return len(p.Uploads) > 0 || len(loaded) > 0 })
	publish(t, nodes, 11)
	if len(loaded) > 0 {
		t.Error("the step waited for the gazetteer")
	}
	compact(nodes[leader])
	if err := <-loaded; err != nil {
		t.Fatal(err)
	}
	returned := emptyOne(t, hubs, nodes, 12)
	if got, _ := returned.Ledger.NewestRules(); len(got.Places) != len(*change.Places) {
		t.Errorf("a hub that began from a snapshot amid the pieces has %d places", len(got.Places))
	}
}

func TestAConnectedMajorityPublishesAfterAnyFault(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, hubs := rand.New(rand.NewPCG(seed, 0)), settings(t)
			m, nodes := newMesh(t, hubs), startAll(t, hubs)
			for epoch := int64(10); epoch < 18; epoch += 4 {
				// One hub misses a compaction, and its replies come late while it catches up.
				away := (publish(t, nodes, epoch) + random.IntN(3)) % 3
				nodes[away].stop()
				others := slices.Delete(slices.Clone(nodes), away, away+1)
				publish(t, others, epoch+1)
				for _, n := range others {
					awaitEpoch(t, n, epoch+1)
					compact(n)
				}
				publish(t, others, epoch+2)
				nodes[away] = start(t, hubs[away])
				time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
				m.hold(away, 2500*time.Millisecond)
				until(t, "it takes part", func() bool { return nodes[away].raft.Load() != nil })

				// Then another goes silent, perhaps while it sends the snapshot.
				silent := (away + 1 + random.IntN(2)) % 3
				m.hold(silent, time.Hour)
				publish(t, slices.Delete(slices.Clone(nodes), silent, silent+1), epoch+3)
				m.hold(silent, 0)
				for _, n := range nodes {
					awaitEpoch(t, n, epoch+3)
				}
			}
		})
	}
}
