package link

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"crest/internal/link/budget"
)

// Between neighbours, a datagram follows one of these bytes.
const (
	toHub = iota
	toGuest
	wantPart
	havePart
)

const (
	// A search asks so many neighbours in each round, once it has lasted newPortAfter.
	neighboursAtOnce = 2
	// A guest goes back to its own uplink once a hub has answered there in so many rounds in a row.
	homeAnswers = 2
)

// neighbours is a cloudlet's socket on the network that it shares with others. It heeds only their addresses.
type neighbours struct {
	packetSocket
	addresses []netip.AddrPort
}

func (d *Dialer) openNeighbours(o CloudletOptions) (err error) {
	if o.Neighbours == nil {
		return nil
	}
	conn := o.NeighbourSocket
	if conn == nil {
		if conn, err = new(net.ListenConfig).ListenPacket(d.ctx, "udp", o.Neighbours.Listen); err != nil {
			return fmt.Errorf("opening the port for neighbours: %w", err)
		}
	}
	d.neighbours = &neighbours{packetSocket{conn}, o.Neighbours.Addresses}
	for _, addr := range d.neighbours.addresses {
		d.hosts = append(d.hosts, &target{name: addr.String(), addr: addr, via: d.neighbours})
	}
	if o.Uplink.Terminal.Kbps > 0 && len(d.hosts) > 0 {
		d.handRound = &handRound{neighbours: d.neighbours, changed: make(chan struct{}, 1)}
	}
	go d.readNeighbours()
	return nil
}

func (n *neighbours) write(data []byte, to route) error {
	return n.packetSocket.write(append([]byte{toHub}, data...), to)
}

func (n *neighbours) close() error {
	if n == nil {
		return nil
	}
	return n.Close()
}

func (d *Dialer) readNeighbours() {
	for n, buf := d.neighbours, make([]byte, maxRelayed+2); ; {
		size, addr, err := n.ReadFrom(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		from := route{socket: n, remote: addrPortOf(addr)}
		switch guest := slices.Index(n.addresses, from.remote); {
		case err != nil || guest < 0 || size <= headerSize:
		case buf[0] == toGuest:
			handler(d.receive).take(buf[1:size], from)
		case buf[0] == wantPart || buf[0] == havePart:
			d.handRound.take(buf[:size], from)
		case buf[0] == toHub:
			if conn := d.conn(); conn != nil && viewOf(conn).mayHost(from) {
				conn.carry(byte(guest), buf[1:size])
			}
		}
	}
}

// mayHost reports whether the link works, and does not itself go through the guest.
func (v connView) mayHost(guest route) bool { return !v.unknown && !v.overdue() && v.route != guest }

func (e *cloudletEnd) relayed(guest byte, data []byte, _ route) {
	if n := e.dialer.neighbours; n != nil && int(guest) < len(n.addresses) {
		_ = n.packetSocket.write(append([]byte{toGuest}, data...), route{remote: n.addresses[guest]}) // a lost packet like any other
	}
}

// hostsOfRound returns the neighbours to ask next, in turn. A cloudlet that was a guest already asks at once, and its last host first.
func (d *Dialer) hostsOfRound(now time.Time) (some []*target) {
	s, last := &d.search, d.current.Load()
	first := slices.IndexFunc(d.hosts, func(t *target) bool { return last != nil && last.currentRoute() == t.route() })
	if first < 0 && now.Sub(s.since) < newPortAfter || now.Before(s.hostsAt) {
		return nil
	}
	count := min(neighboursAtOnce, len(d.hosts))
	if d.isShort() {
		count, s.hostsAt = min(count, 1), now.Add(d.keepAlive())
	}
	for range count {
		some = append(some, d.hosts[(max(first, 0)+s.hostsAsked)%len(d.hosts)])
		s.hostsAsked++
	}
	return some
}

// wayHome is a guest's trial of its own uplink, under the Dialer's lock.
type wayHome struct {
	nextAt time.Time
	// asked is true until a round is answered, and answers counts the rounds in a row that were.
	asked   bool
	answers int
}

// tryHome asks whether the hubs can be reached directly again, and returns when to ask next.
func (d *Dialer) tryHome(now time.Time, conn *Conn) time.Time {
	if w := &d.home; !now.Before(w.nextAt) {
		if w.asked {
			w.answers = 0
		}
		w.asked, w.nextAt = true, now.Add(d.keepAlive())
		for _, t := range d.targets {
			_ = d.send(budget.Ranking, datagram{kind: kindAlive, session: conn.id}, t.route()) // the uplink is known to fail
		}
	}
	return d.home.nextAt
}

// heardAtHome takes a hub's answer to that.
func (d *Dialer) heardAtHome(conn *Conn, from route) {
	d.mu.Lock()
	defer d.mu.Unlock()
	w := &d.home
	if !w.asked {
		return
	}
	if *w = (wayHome{nextAt: time.Now().Add(visitGap), answers: w.answers + 1}); w.answers == homeAnswers {
		w.answers = 0
		conn.moveTo(from)
	}
	signal(d.wake)
}
