// Package lan tells a cloudlet's own network from its uplink. Intake needs no
// token, so it must not be open to whoever shares the satellite or the mesh.
package lan

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"crest/internal/base/serve"
	"crest/internal/base/sleep"
)

const (
	// A verdict on an address holds for rejudgeAfter, since cables and routes change.
	rejudgeAfter = 10 * time.Second
	maxVerdicts  = 1 << 12
	// lookUpEvery is how often a hub's name is tried until it has had an address once.
	lookUpEvery = 30 * time.Second
)

// Guard is safe for concurrent use.
type Guard struct {
	// listed, unless empty, takes the place of all that the machine's routes say.
	listed, gateways []netip.Prefix
	warn             rate.Sometimes

	mu       sync.Mutex
	hubs     []netip.Addr
	known    *memory
	verdicts *simplelru.LRU[netip.Addr, verdict]
	refused  Refused
}

// Refused tells an operator who has been turned away since the cloudlet started.
type Refused struct {
	Requests uint64 `json:"requests"`
	// Address is the last of them, and At is when, by the machine's clock.
	Address string    `json:"address,omitempty"`
	At      time.Time `json:"at,omitzero"`
}

type verdict struct {
	local bool
	at    time.Time
}

// New returns a guard that admits loopback, the gateways, and the listed networks.
// If none is listed, it goes by the machine's routes, and keeps a note of the uplink in dir.
func New(listed, gateways []netip.Prefix, dir string) *Guard {
	g := &Guard{listed: listed, gateways: gateways, known: recall(dir), warn: rate.Sometimes{Interval: time.Minute}}
	g.verdicts, _ = simplelru.NewLRU[netip.Addr, verdict](maxVerdicts, nil) // It fails only for a size below 1.
	return g
}

// FindHubs learns the addresses of the hubs, given as HOST:PORT. The way to them is the uplink.
func (g *Guard) FindHubs(ctx context.Context, hubs []string) {
	found := func(hub string) bool {
		host, _, _ := net.SplitHostPort(hub)
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		g.mu.Lock()
		defer g.mu.Unlock()
		for _, a := range addresses {
			g.hubs = append(g.hubs, a.Unmap())
		}
		g.verdicts.Purge()
		g.known.complete(g.hubs, thisMachine())
		return err == nil
	}
	for hubs = slices.Clone(hubs); len(g.listed) == 0; {
		if hubs = slices.DeleteFunc(hubs, found); len(hubs) == 0 || !sleep.For(ctx, lookUpEvery) {
			return
		}
	}
}

// Only passes on the requests of local senders, and those that operator accepts.
func (g *Guard) Only(next http.Handler, operator func(*http.Request) bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		remote, _ := netip.ParseAddrPort(r.RemoteAddr)
		if g.admits(remote.Addr().Unmap()) || operator(r) {
			next.ServeHTTP(w, r)
			return
		}
		g.mu.Lock()
		g.refused = Refused{g.refused.Requests + 1, remote.Addr().Unmap().String(), time.Now()}
		g.mu.Unlock()
		g.warn.Do(func() {
			slog.Warn(`refused a sender outside the local network; if phones are there, list their networks as "local"`, "address", remote.Addr())
		})
		refusal := `this station takes reports only from its own network; join its Wi-Fi, or ask its operator to list yours as "local"`
		if w.Header().Set("Connection", "close"); strings.HasPrefix(r.URL.Path, "/v1/") {
			serve.JSON(w, http.StatusForbidden, map[string]string{"error": refusal})
		} else {
			http.Error(w, refusal+"\n\nesta estación solo atiende a su propia red; conéctese a su Wi-Fi, o avise al personal", http.StatusForbidden)
		}
	})
}

// Refused returns who has been turned away.
func (g *Guard) Refused() Refused {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.refused
}

func (g *Guard) admits(sender netip.Addr) bool {
	if sender.IsLoopback() || within(g.gateways, sender) || within(g.listed, sender) {
		return true
	}
	if len(g.listed) > 0 {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	v, ok := g.verdicts.Get(sender)
	if !ok || time.Since(v.at) > rejudgeAfter {
		v = verdict{isLocal(sender, g.hubs, g.known.complete(g.hubs, thisMachine())), time.Now()}
		g.verdicts.Add(sender, v)
	}
	return v.local
}

func within(networks []netip.Prefix, a netip.Addr) bool {
	return slices.ContainsFunc(networks, func(n netip.Prefix) bool { return n.Contains(a.WithZone("")) })
}
