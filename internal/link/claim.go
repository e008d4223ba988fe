package link

import (
	"os"
	"sync"
	"time"

	"crest/internal/base/wire"
	"crest/internal/link/budget"
	"crest/internal/link/lane"
)

// Package budget says why hubs make claims. A hub's packet makes one by its flag, and a cloudlet's refuses all by the same flag, for
// as long as a stand-in's bytes may count. A cloudlet takes no link aside for as long as a claim's bytes may.

// lastWords is how long a node goes on sending to a link aside that is silent, and may have ended.
func (l *line) lastWords() time.Duration { return 2*l.keepAlive() + time.Second }

// lentFor is how long after a link aside has ended its bytes may count.
func (l *line) lentFor() time.Duration { return quickGap + l.lastWords() + budget.Window(l.epoch) }

// claimedFor is how long after a claim has arrived its bytes may count.
func (l *line) claimedFor() time.Duration { return budget.ClaimTime(l.epoch) + budget.Window(l.epoch) }

// claimBurst is how long the packets of one try at a claim take to leave.
const claimBurst = 250 * time.Millisecond

// claiming is a hub's side of that.
type claiming struct {
	// claimsFrom is the packet of each lane from which on all have made the claim, or zero.
	claimsFrom    [laneCount]uint64
	triedAt       time.Time
	triedUrgently bool
}

// claim draws the acknowledgement that a claim needs. It tries again only once it has heard the cloudlet, so a cut leaves it some grace.
func (e *hubEnd) claim(c *Conn, now time.Time) {
	l := c.lanes[rankingLane]
	heardSince, urgent := c.lastHeard.After(e.triedAt.Add(c.pacer.least/2)), l.Pending() > 0
	if (heardSince || urgent && !e.triedUrgently) && c.account.AwaitsClaim() {
		e.triedAt, e.triedUrgently = now, urgent
		l.Probe(now, urgent)
	}
}

func (e *hubEnd) flag(c *Conn, id laneID, p *lane.Packet) {
	if p.Claim = c.account.Claims(); !p.Claim {
		e.claimsFrom[id] = 0
	} else if e.claimsFrom[id] == 0 {
		e.claimsFrom[id] = p.Number
	}
}

func (e *hubEnd) takeFlag(c *Conn, now time.Time, id laneID, p *lane.Packet, roundTrip time.Duration) {
	var until time.Time
	if echoesClaim := roundTrip > 0 && e.claimsFrom[id] > 0 && p.Ack.Echo >= e.claimsFrom[id]; echoesClaim {
		until = now.Add(budget.ClaimTime(c.epoch) - roundTrip - p.Ack.Hold)
	}
	c.account.Answered(p.Claim, until)
}

func (e *cloudletEnd) flag(_ *Conn, _ laneID, p *lane.Packet) { p.Claim = e.dialer.downlink.lent.on() }

func (e *cloudletEnd) takeFlag(c *Conn, _ time.Time, _ laneID, p *lane.Packet, _ time.Duration) {
	if ownBudget := e.dialer.self.aside && e.dialer.beside == nil; p.Claim && !ownBudget {
		e.dialer.downlink.claimed.keepFor(c.claimedFor())
	}
}

// untilClosed outlasts any Dialer.
const untilClosed = 100 * 365 * budget.Day

// downlink is what a cloudlet knows of who may have spent the present window's budget.
type downlink struct{ claimed, lent *spell }

// lend reports whether a link aside may begin. It refuses claims before it looks for one, so that none slips between.
func (d *Dialer) lend() (earlier, ok bool) {
	earlier = d.downlink.lent.on()
	d.downlink.lent.keepFor(untilClosed)
	return earlier, !d.downlink.claimed.on()
}

// recall follows the end of a link aside.
func (d *Dialer) recall() {
	if time.Until(d.downlink.lent.end()) > d.lentFor() {
		d.downlink.lent.keepFor(d.lentFor())
	}
}

// vouches reports whether a hello should tell a hub that has lost its record that it may speak.
func (d *Dialer) vouches() bool {
	return limitsOf(d.uplink).NeedsVouching() && !d.self.aside && !d.downlink.claimed.on() && !d.downlink.lent.on()
}

// spell is a condition that ends at a time. It has a file meanwhile, so that it outlasts a restart.
type spell struct {
	file string

	mu     sync.Mutex
	ends   time.Time
	ending *time.Timer // nil while it has no file
}

// openSpell takes how long one lasts that was on before the start.
func openSpell(file string, lasts time.Duration) *spell {
	s := &spell{file: file}
	if exists(file) {
		s.keepFor(lasts)
	}
	return s
}

func exists(file string) bool {
	_, err := os.Stat(file)
	return err == nil
}

func (s *spell) end() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ends
}

func (s *spell) on() bool { return time.Now().Before(s.end()) }

func (s *spell) keepFor(lasts time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ends = time.Now().Add(lasts); s.ending != nil {
		s.ending.Reset(lasts)
		return
	}
	s.ending = time.AfterFunc(lasts, s.expire)
	if f, err := os.Create(s.file); err == nil { // Neither a full disk nor a slow one may stop the link.
		go func() { _, _ = f.Sync(), f.Close() }()
	}
}

func (s *spell) expire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !time.Now().Before(s.ends) {
		s.ending = nil
		_ = os.Remove(s.file) // If it stays, each start begins with the spell.
	}
}

// close leaves the file to the next start.
func (s *spell) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ending != nil {
		s.ending.Stop()
	}
}

// tellWindow tells a stand-in how much of its part an earlier one may have spent. It sends no data until then.
func (d *Dialer) tellWindow(c *Conn, earlier bool) {
	var spent int64
	if earlier {
		spent = d.account.Usage().ReceivedEpoch + limitsOf(d.uplink).Aside().Unasked()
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

// mustHearFirst reports whether this is a hub's end that sends no more until it hears the cloudlet.
func (c *Conn) mustHearFirst(now time.Time) bool {
	e, atHub := c.end.(*hubEnd)
	if !atHub || now.Sub(later(c.lastHeard, e.triedAt)) < claimBurst {
		return false
	}
	if e.waitsForKnock() && now.Sub(c.lastHeard) > provePatience/3 {
		return true
	}
	return e.member.hub.aside && now.Sub(c.lastHeard) > c.lastWords() || c.account.GraceIsLow()
}
