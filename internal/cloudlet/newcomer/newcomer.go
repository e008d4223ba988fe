// Package newcomer limits how fast one address can bring new reporters. Each
// reporter is a vote, and a name costs nothing to invent. Reports under a name
// that is already known are never limited.
package newcomer

import (
	"hash/maphash"
	"log/slog"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

const (
	// Burst is how many new reporters an address may bring at once: a full shelter
	// behind one router.
	Burst = 500
	// Interval is how often it may bring one more.
	Interval = 2 * time.Second
	// networkShare is how many addresses' worth an IPv6 network may bring, since a
	// machine may take any address in it.
	networkShare    = 10
	ipv6NetworkBits = 64
	// routerNames is how many reporters show that an address is shared.
	routerNames = 10
	// usualReports is how many one person sends. More under a name that stands for
	// an address may be several people's.
	usualReports = 5

	// Recent is how far back Lately looks.
	Recent = 10 * time.Minute

	// knownFor is not extended by use, or an address could hoard names for days
	// and then vote with them all.
	knownFor = time.Hour

	// Beyond these the least recently used are forgotten.
	maxReporters = 1 << 15
	maxAddresses = 1 << 13
)

// Limiter is safe for concurrent use.
type Limiter struct {
	gateways []netip.Prefix
	operator func(*http.Request) bool
	seed     maphash.Seed
	warn     rate.Sometimes

	mu        sync.Mutex
	reporters *simplelru.LRU[uint64, *reporter]
	addresses *simplelru.LRU[netip.Prefix, *allowance]
	limited   Limited
	// minutes counts the limited reports of each recent minute since 1970.
	minutes map[int64]int64
}

type reporter struct {
	since time.Time
	// guessed counts the reports that were given this name by their address.
	guessed int
}

type allowance struct {
	*rate.Limiter
	names int
}

// Limited tells an operator who has met the limit since the cloudlet started.
type Limited struct {
	Reports uint64 `json:"reports"`
	// Address is the last to have met it, and At is when, by the machine's clock.
	Address string    `json:"address,omitempty"`
	At      time.Time `json:"at,omitzero"`
}

// New returns a limiter that exempts loopback, the gateways, and the requests
// that operator accepts.
func New(gateways []netip.Prefix, operator func(*http.Request) bool) *Limiter {
	l := &Limiter{gateways: gateways, operator: operator, seed: maphash.MakeSeed(), warn: rate.Sometimes{Interval: time.Minute}}
	l.minutes = map[int64]int64{}
	l.reporters, _ = simplelru.NewLRU[uint64, *reporter](maxReporters, nil) // It fails only for a size below 1.
	l.addresses, _ = simplelru.NewLRU[netip.Prefix, *allowance](maxAddresses, nil)
	return l
}

// Sender is where a request came from.
type Sender struct {
	Address netip.Addr
	// Exempt means that it sends for many people.
	Exempt bool
}

// Sender goes by the connection, since anyone can write a forwarding header. Only
// a proxy on this machine is believed, and only in the entry that it adds: the last.
func (l *Limiter) Sender(r *http.Request) Sender {
	remote, _ := netip.ParseAddrPort(r.RemoteAddr) // Senders without an address share one allowance.
	address := remote.Addr().Unmap()
	if address.IsLoopback() {
		hops := strings.Join(r.Header.Values("X-Forwarded-For"), ",")
		if client, err := netip.ParseAddr(strings.TrimSpace(hops[strings.LastIndex(hops, ",")+1:])); err == nil {
			address = client.Unmap()
		}
	}
	address = address.WithZone("")
	isGateway := slices.ContainsFunc(l.gateways, func(network netip.Prefix) bool { return network.Contains(address) })
	return Sender{address, address.IsLoopback() || isGateway || l.operator(r)}
}

// Admit returns 0 if the sender may report under a name now, and otherwise how
// long until it may. A report without a name is a new reporter each time.
func (l *Limiter) Admit(from Sender, name string) (wait time.Duration) {
	if from.Exempt {
		return 0
	}
	now, key := time.Now(), maphash.String(l.seed, name)
	l.mu.Lock()
	defer l.mu.Unlock()
	if known, ok := l.reporters.Get(key); ok && now.Sub(known.since) < knownFor {
		return 0
	}
	allowances := l.allowances(from.Address)
	for _, a := range allowances {
		if lack := 1 - a.TokensAt(now); lack > 0 {
			wait = max(wait, time.Duration(lack/float64(a.Limit())*float64(time.Second)), 1)
		}
	}
	if wait > 0 {
		l.note(from, now)
		return wait
	}
	for _, a := range allowances {
		a.AllowN(now, 1)
		a.names++
	}
	if name != "" {
		l.reporters.Add(key, &reporter{since: now})
	}
	return 0
}

// allowances returns that of an address, and then that of its network if it has one.
func (l *Limiter) allowances(address netip.Addr) []*allowance {
	get := func(bits, share int) *allowance {
		key := netip.PrefixFrom(address, bits).Masked()
		a, ok := l.addresses.Get(key)
		if !ok {
			a = &allowance{Limiter: rate.NewLimiter(rate.Every(Interval)*rate.Limit(share), Burst*share)}
			l.addresses.Add(key, a)
		}
		return a
	}
	all := []*allowance{get(address.BitLen(), 1)}
	if address.Is6() {
		all = append(all, get(ipv6NetworkBits, networkShare))
	}
	return all
}

// Guess reports whether a name that stands for the sender's address is fit for a
// sender who has no other. It is not once the address is seen to be shared. If one
// such name is used much, its reports count as limited, so that someone looks.
func (l *Limiter) Guess(from Sender, name string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.allowances(from.Address)[0].names >= routerNames {
		return false
	}
	if known, ok := l.reporters.Get(maphash.String(l.seed, name)); ok {
		if known.guessed++; known.guessed >= usualReports {
			l.note(from, time.Now())
		}
	}
	return true
}

func (l *Limiter) note(from Sender, now time.Time) {
	l.limited = Limited{l.limited.Reports + 1, from.Address.String(), now}
	l.forget(now)
	l.minutes[now.Unix()/60]++
	l.warn.Do(func() {
		slog.Warn(`reports from one address count for less than their senders may; if many people share it, add it to "gateways"`,
			"address", from.Address)
	})
}

func (l *Limiter) forget(now time.Time) {
	maps.DeleteFunc(l.minutes, func(minute, _ int64) bool { return minute < now.Add(-Recent).Unix()/60 || minute > now.Unix()/60 })
}

// Lately returns how many reports have met the limit within Recent, to the minute.
func (l *Limiter) Lately() (reports int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(time.Now())
	for _, n := range l.minutes {
		reports += n
	}
	return reports
}

// Limited returns who has met the limit.
func (l *Limiter) Limited() Limited {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.limited
}
