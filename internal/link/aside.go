package link

import (
	"cmp"
	"context"
	"encoding/base64"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/wire"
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

// huntAside sends hellos only as often as keep-alives, and leaves a budget that runs short to the search for a leader.
func (d *Dialer) huntAside(now time.Time) time.Time {
	s := &d.search
	if s.since = cmp.Or(s.since, now); now.Before(s.helloAt) {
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

// The downlink's budget is split in halves. A link aside spends one, less what others have lately sent, and only once it
// has been told that. A leader leaves that half for as long as the cloudlet's packets are Shared, and before it has heard any.

// sharedFile is there while a cloudlet's packets are Shared, so that they still are after a restart.
const sharedFile = "linked-aside"

// lastWords is how long a node goes on sending to a link aside that is silent, and may have ended.
func (l *line) lastWords() time.Duration { return 2*l.keepAlive() + time.Second }

// halvedFor is how long after a link aside has ended its bytes may count.
func (l *line) halvedFor() time.Duration { return quickGap + l.lastWords() + budget.Window(l.epoch) }

// halving says whether a link aside may have used some of the present window's budget.
type halving struct {
	file string
	on   atomic.Bool

	mu     sync.Mutex
	ending *time.Timer
}

func (s *halving) resume(dir string, lasts time.Duration) {
	s.file = filepath.Join(dir, sharedFile)
	if _, err := os.Stat(s.file); err == nil {
		s.on.Store(true)
		s.endIn(lasts)
	}
}

// begin reports whether it had begun already.
func (s *halving) begin() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ending = nil
	_ = os.WriteFile(s.file, nil, 0o600) // A full disk must not stop the link.
	return s.on.Swap(true)
}

func (s *halving) endIn(wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var ending *time.Timer
	ending = time.AfterFunc(wait, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.ending == ending {
			s.on.Store(false)
			_ = os.Remove(s.file) // If it stays, it costs half of one window after each start.
		}
	})
	s.ending = ending
}

// tellWindow tells the other end of a link aside how much of its half is spent. The leader's bytes
// count beyond a quarter of the budget, which leaves another quarter for those that were lost.
func (d *Dialer) tellWindow(c *Conn) {
	var spent int64
	if d.beside != nil {
		if spent = d.account.Usage().ReceivedEpoch; !d.beside.halving.begin() {
			spent = max(spent-d.uplink.BudgetBytes/4, 0)
		}
	}
	w := wire.Writer{controlWindow}
	w.Uint(uint64(spent))
	_ = c.lane(controlLane).Queue(w, false) // the lane has room
}

func (e *hubEnd) takeWindow(c *Conn, msg []byte) error {
	in := wire.NewReader(msg)
	spent := in.UintUpTo(1 << 40)
	if !e.member.hub.aside || e.knowsWindow || in.End() != nil {
		return wire.ErrMalformed
	}
	c.account.Share(int64(spent))
	e.knowsWindow = true
	e.member.hub.handOver(c)
	return nil
}

// mustHearFirst reports whether a hub's end has sent all that it may without a word of who else is sending.
func (c *Conn) mustHearFirst(now time.Time) bool {
	switch e, atHub := c.end.(*hubEnd); {
	case !atHub:
		return false
	case e.member.hub.aside:
		return now.Sub(c.lastHeard) > c.lastWords()
	default:
		return !c.proven && c.account.Spent()-e.spentBefore > c.uplink.BudgetBytes*3/8
	}
}
