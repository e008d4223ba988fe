package link

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
)

const (
	// namesFile, in a cloudlet's Dir, holds the addresses of the hubs' names for when DNS is down.
	namesFile      = "hub-addresses"
	lookupPatience = 10 * time.Second
	// Names are looked up every lookupGap. While no hub answers it is sooner, but
	// ever more seldom from retryGap up to slowestRetry, since a lookup's bytes are billed too.
	lookupGap    = time.Hour
	retryGap     = 2 * time.Second
	slowestRetry = time.Minute
	// perFamily bounds the IPv4 and the IPv6 addresses that are tried for one name.
	perFamily = 2
)

// hubName is an entry of --hubs.
type hubName struct {
	text, host string
	port       uint16
}

// knownHost is what a cloudlet remembers of a name.
type knownHost struct {
	Found []netip.Addr `json:"found"`
	// Linked is where a hub last answered. It outlasts wrong answers, such as a captive portal's.
	Linked netip.Addr `json:"linked,omitzero"`
}

// names turns the hubs' names into addresses, in the background.
type names struct {
	lookup   func(ctx context.Context, host string) ([]netip.Addr, error)
	path     string
	troubles *troubles
	// stale asks for a lookup, and unsaved for a write.
	stale, unsaved chan struct{}

	mu    sync.Mutex
	hubs  []hubName
	hosts map[string]knownHost // those that are not addresses themselves
}

func newNames(o CloudletOptions, t *troubles) (*names, error) {
	n := &names{
		lookup: o.Lookup, path: filepath.Join(o.Dir, namesFile), troubles: t, hosts: map[string]knownHost{},
		stale: make(chan struct{}, 1), unsaved: make(chan struct{}, 1),
	}
	if n.lookup == nil {
		n.lookup = func(ctx context.Context, host string) ([]netip.Addr, error) {
			return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		}
	}
	var saved map[string]knownHost
	if data, err := os.ReadFile(n.path); err == nil {
		_ = json.Unmarshal(data, &saved) // DNS replaces a damaged file
	}
	return n, n.set(o.Hubs, saved)
}

// set replaces the hubs. A name that is new has the addresses in saved, until it is looked up.
func (n *names) set(texts []string, saved map[string]knownHost) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	before := n.hosts
	n.hubs, n.hosts = nil, map[string]knownHost{}
	for _, text := range texts {
		host, service, errSplit := net.SplitHostPort(text)
		port, errPort := net.LookupPort("udp", service)
		if err := errors.Join(errSplit, errPort); err != nil {
			return fmt.Errorf("%w; give each hub as host:port", err)
		}
		if host == "" {
			host = "127.0.0.1"
		}
		n.hubs = append(n.hubs, hubName{text, host, uint16(port)})
		if _, err := netip.ParseAddr(host); err != nil {
			known, found := before[host]
			if n.hosts[host] = known; !found {
				n.hosts[host] = saved[host]
			}
		}
	}
	return nil
}

// addresses yields each hub's entry with each of its addresses.
func (n *names) addresses() iter.Seq2[string, netip.AddrPort] {
	return func(yield func(string, netip.AddrPort) bool) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, hub := range n.hubs {
			literal, _ := netip.ParseAddr(hub.host)
			known := n.hosts[hub.host]
			for _, addr := range append([]netip.Addr{literal, known.Linked}, known.Found...) {
				if addr.IsValid() && !yield(hub.text, netip.AddrPortFrom(addr.Unmap(), hub.port)) {
					return
				}
			}
		}
	}
}

func (n *names) linked(text string, at netip.AddrPort) {
	host, _, _ := net.SplitHostPort(text) // set has checked it
	n.update(host, func(k *knownHost) { k.Linked = at.Addr() })
}

func (n *names) update(host string, change func(*knownHost)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if was, isName := n.hosts[host]; isName {
		is := was
		if change(&is); is.Linked != was.Linked || !slices.Equal(is.Found, was.Found) {
			n.hosts[host] = is
			signal(n.unsaved)
		}
	}
}

func (n *names) refresh() { signal(n.stale) }

// run calls changed after each change of the addresses, until ctx ends.
func (n *names) run(ctx context.Context, changed func()) {
	go n.follow(ctx)
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.unsaved:
			changed()
			n.save()
		}
	}
}

func (n *names) save() {
	n.mu.Lock()
	data, err := json.Marshal(n.hosts)
	n.mu.Unlock()
	if err = errors.Join(err, durable.MakeDir(filepath.Dir(n.path)), durable.WriteFile(n.path, data)); err != nil {
		n.troubles.report("cannot save the hubs' addresses for when DNS is down", "error", err)
	}
}

// follow keeps the names' addresses current.
func (n *names) follow(ctx context.Context) {
	for pause := retryGap; ; pause = min(2*pause, slowestRetry) {
		n.mu.Lock()
		hosts := slices.Collect(maps.Keys(n.hosts))
		n.mu.Unlock()
		var lookups sync.WaitGroup
		for _, host := range hosts {
			lookups.Go(func() { n.lookUp(ctx, host) })
		}
		if lookups.Wait(); !sleep.For(ctx, pause) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-n.stale:
		case <-time.After(lookupGap):
			pause = retryGap / 2
		}
	}
}

func (n *names) lookUp(ctx context.Context, host string) {
	limited, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	all, err := n.lookup(limited, host)
	if err != nil {
		if ctx.Err() == nil {
			n.troubles.report("cannot look up a hub's name, so its last known addresses are used, if there are any", "error", err)
		}
		return
	}
	slices.SortFunc(all, netip.Addr.Compare) // servers rotate their answers
	var found []netip.Addr
	counts := map[bool]int{}
	for _, addr := range all {
		if addr = addr.Unmap(); counts[addr.Is4()] < perFamily {
			counts[addr.Is4()]++
			found = append(found, addr)
		}
	}
	n.update(host, func(k *knownHost) { k.Found = found })
}
