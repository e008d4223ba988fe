package link

import (
	"cmp"
	"context"
	"encoding/base64"
	"net"
	"time"

	"crest/internal/link/budget"
)

// A cloudlet that finds no leader may link aside: to a hub in a minority, or to its mesh's post. That is a second link,
// with a Dialer and a Listener of its own, so the search for a leader goes on as if there were none. Its datagrams begin with
// kindAside, and its handshake has another prologue, so that neither end can take it for a leader's link.

// asideOverhead is the byte that a link aside adds to each datagram.
const asideOverhead = 1

// openPorts gives a link aside the ports of the Dialer beside it, if there is one, so that a NAT needs no second mapping.
func (d *Dialer) openPorts(open func() (net.PacketConn, error)) error {
	switch {
	case d.beside != nil:
		d.udp = asideSocket{d.beside.ports}
		d.beside.aside.Store(d)
		return nil
	case d.self.aside:
		d.ports = &ports{open: open, handle: d.receiveAside}
		d.udp = asideSocket{d.ports}
	default:
		d.ports = &ports{open: open, handle: d.receive}
		d.udp = d.ports
	}
	return d.ports.change()
}

func (d *Dialer) receiveAside(g datagram, from route) {
	if g.kind == kindAside && d.ctx.Err() == nil {
		from.socket = d.udp
		handler(d.receive).take(g.bytes()[asideOverhead:], from)
	}
}

// asideSocket marks what it sends.
type asideSocket struct{ socket }

func (s asideSocket) write(data []byte, to route) error {
	to.socket = s.socket
	return s.socket.write(append([]byte{byte(kindAside)}, data...), to)
}

// Aside returns the part of the port that takes links aside, for a Listener. It closes with the whole.
func (p *Port) Aside() *Port { return p.aside }

// OpenAside returns a port that only takes links aside, on a socket that it closes.
func OpenAside(socket net.PacketConn, keyFile string) (whole *Port, err error) {
	return openPort("", socket, keyFile, nil)
}

func (p *Port) newAside() *Port {
	self := *p.self
	self.aside = true
	aside := &Port{self: &self, visitors: map[keyHint]*visitor{}}
	aside.ctx, aside.stop = context.WithCancel(p.ctx)
	return aside
}

func (p *Port) receiveAside(d datagram, from route) {
	if l := p.aside.listener.Load(); l != nil && from.direct() {
		from.socket = asideSocket{from.socket}
		handler(l.receive).take(d.bytes()[asideOverhead:], from)
	}
}

// Hubs returns the addresses and the keys of the hubs, as the cloudlet knows them now.
func (d *Dialer) Hubs() (addresses, keys []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, t := range d.targets {
		addresses = append(addresses, t.addr.String())
	}
	for _, key := range d.hubKeys {
		keys = append(keys, base64.StdEncoding.EncodeToString(key))
	}
	return addresses, keys
}

// Searching returns for how long the cloudlet has been looking for a hub that answers.
func (d *Dialer) Searching() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.search.since.IsZero() {
		return 0
	}
	return time.Since(d.search.since)
}

// huntAside sends hellos only as often as keep-alives, and none while a claim counts. It leaves a budget that runs short to the search for a leader.
func (d *Dialer) huntAside(now time.Time) time.Time {
	s := &d.search
	if s.since, s.helloAt = cmp.Or(s.since, now), later(s.helloAt, d.downlink.claimed.end()); now.Before(s.helloAt) {
		return s.helloAt
	}
	if leavesRoom := d.account.Left() > min(shortBelow, d.uplink.BudgetBytes/2); leavesRoom && !d.account.DayLow() {
		for _, t := range d.targets {
			d.sendTo(budget.Ranking, d.helloFor(t, kindHello), t)
		}
	}
	if s.rounds++; s.rounds < quickRounds {
		s.helloAt = now.Add(2 * quickGap)
	} else {
		s.helloAt = now.Add(d.keepAlive())
	}
	return s.helloAt
}
