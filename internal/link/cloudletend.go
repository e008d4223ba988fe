package link

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/link/budget"
	"crest/internal/link/lane"
)

const (
	// firstSamples is how many readings of the hub's clock a new Conn takes in quick succession.
	firstSamples = 3
	sampleGap    = time.Second
	// sampleSlack is how much slower than the best a reading may be. It allows half that in error.
	sampleSlack = 30 * time.Millisecond
	// driftDivisor ages the best reading as if two clocks parted by 100 parts in a million.
	driftDivisor = 5000
	// QuietKeepAlives is how many keep-alives in a row ask for no answer.
	QuietKeepAlives = 2
	// doubtAfter is how much longer than a round trip an answer may take before the
	// cloudlet searches for another way to a leader. slowTrip serves until one is measured.
	doubtAfter = 400 * time.Millisecond
	slowTrip   = 1800 * time.Millisecond
	// On a crowded line, where hellos would lengthen the queue, it also allows for that up to mostExcused.
	mostExcused = 8 * time.Second
)

type clockSample struct {
	hubTime, at time.Time
	roundTrip   time.Duration
}

// differsFrom returns how far apart the clocks are that two readings give.
func (s clockSample) differsFrom(other clockSample) time.Duration {
	return (s.hubTime.Sub(other.hubTime) - s.at.Sub(other.at)).Abs()
}

// cloudletEnd keeps the NAT's mapping open, notices a lost hub, reads the hub's clock and renews the keys.
type cloudletEnd struct {
	dialer  *Dialer
	hubKey  ed25519.PublicKey
	samples chan clockSample
	// ready is closed once the cloudlet has the hub's time.
	ready chan struct{}

	askAt  time.Time // when to read the clock next
	taken  int
	told   bool // the hub has given its time on this Conn
	best   clockSample
	probed bool // a link by TCP has tried UDP, which the hub may answer
	// doubted says that an answer is overdue, and unknown that the hub has lost the session.
	doubted, unknown bool

	renewAt time.Time
	renewal *hello // the one under way
}

// newCloudletEnd takes the best reading of an earlier Conn, if that still holds.
func newCloudletEnd(d *Dialer, hubKey ed25519.PublicKey, known clockSample) *cloudletEnd {
	e := &cloudletEnd{
		dialer: d, hubKey: hubKey, best: known, samples: make(chan clockSample, firstSamples), ready: make(chan struct{}),
		askAt: time.Now().Add(sampleGap), renewAt: nextRenewal(),
	}
	if known.roundTrip > 0 {
		e.taken, e.askAt = firstSamples, time.Now().Add(d.keepAlive())
		close(e.ready)
	}
	return e
}

func nextRenewal() time.Time { return time.Now().Add(renewAfter + rand.N(renewAfter)) }

func (e *cloudletEnd) heard(_ *Conn, now time.Time, p *lane.Packet, roundTrip time.Duration, _ route, ipSize int) {
	if e.dialer.received != nil {
		e.dialer.received.Charge(ipSize)
	}
	e.unknown, e.told = false, e.told || !p.Clock.IsZero()
	if !p.Clock.IsZero() && roundTrip > 0 {
		e.consider(clockSample{p.Clock, now.Add(-roundTrip / 2), roundTrip})
	}
}

// consider passes on a reading unless it was slow: time spent in a queue in one
// direction shifts the midpoint by half as much. Even a slow one counts if it refutes the best.
func (e *cloudletEnd) consider(s clockSample) {
	bar := e.best.roundTrip + s.at.Sub(e.best.at)/driftDivisor
	refutes := s.differsFrom(e.best) > (s.roundTrip+bar)/2+sampleSlack
	if e.taken > 0 && s.roundTrip > bar+sampleSlack && !refutes {
		return
	}
	if e.taken == 0 || s.roundTrip < bar || refutes {
		e.best = s
	}
	if e.taken++; e.taken == 1 {
		signal(e.dialer.wake) // it can now tell when to visit
	}
	e.askAt = s.at.Add(sampleGap)
	if e.taken >= firstSamples {
		gap := min(max(2*e.dialer.epoch, 10*time.Second), 5*time.Minute)
		if e.taken == firstSamples { // a fleet that has connected at once should not go on asking at once
			gap -= rand.N(gap / 2)
		}
		e.askAt = s.at.Add(gap)
	}
	select {
	case e.samples <- s:
	default:
	}
}

// reportClock calls OnClock, which may wait for a disk, away from the socket's reader.
func (e *cloudletEnd) reportClock(c *Conn) {
	for {
		select {
		case <-c.Done():
			return
		case s := <-e.samples:
			e.dialer.tellClock(c, s)
		}
		select {
		case <-e.ready:
		default:
			close(e.ready)
		}
	}
}

// alive moves a link by TCP to UDP, when the hub answers that way. It heeds one answer to each try, since anyone can give it.
func (e *cloudletEnd) alive(c *Conn, from route) {
	if !e.probed || !c.route.overTCP() || from.overTCP() {
		return
	}
	time.AfterFunc(tcpPatience, c.route.endTCP)
	e.probed, c.route.socket = false, from.socket
	c.lanes[rankingLane].Ask()
	c.pump()
}

func (e *cloudletEnd) control(c *Conn, msg []byte) error {
	switch {
	case len(msg) == 0:
	case msg[0] == controlRenewal:
		return e.renew(c, msg[1:])
	case msg[0] == controlForwarded:
		go e.dialer.tryDirect()
		return nil
	case msg[0] == controlCommon && c.handRound != nil:
		c.handRound.keep(msg[1:])
		return nil
	case msg[0] == controlDate:
		return c.lane(controlLane).Queue(binary.AppendVarint([]byte{controlDate}, e.dialer.date().Unix()), false)
	case msg[0] == controlStandby && len(msg) >= headerSize:
		go e.dialer.takeStandby(sessionID(msg[1:]), msg[headerSize:])
		return nil
	case msg[0] == controlSuccessor && len(msg) == 1+len(keyHint{}):
		go e.dialer.takeSuccessor(keyHint(msg[1:]))
		return nil
	case msg[0] == controlFleet:
		milliseconds, _ := binary.Uvarint(msg[1:]) // A broken one is zero.
		c.flow.SetFleet(time.Duration(min(milliseconds, longestFleetMs)) * time.Millisecond)
		return nil
	case msg[0] == controlVisit:
		go e.dialer.visitByTCP(c.peer)
		return nil
	}
	return wire.ErrMalformed
}

func (e *cloudletEnd) renew(c *Conn, welcome []byte) error {
	if e.renewal == nil {
		return wire.ErrMalformed
	}
	k, _, err := e.renewal.finish(welcome, []ed25519.PublicKey{e.hubKey})
	if err == nil {
		c.keys = keyring{current: k, madeAt: time.Now(), previous: c.keys.current}
		e.renewal, e.renewAt = nil, nextRenewal()
	}
	return err
}

// clock tells a hub that has given no time the one that the cloudlet has kept, in each packet that has no data.
func (e *cloudletEnd) clock(p *lane.Packet, _ bool) time.Time {
	if !e.told && p.Piece == nil && e.dialer.now != nil {
		if kept, known := e.dialer.now(); known {
			return kept
		}
	}
	return time.Time{}
}

// frame names the whole session whenever the hub may not have it, so that the hub can say so.
func (e *cloudletEnd) frame(c *Conn, l *lane.Lane, p *lane.Packet, sealed []byte) datagram {
	if !c.proven || p.Ask || p.Piece == nil && p.Ack == nil && p.Relayed == nil || l.Retrying() {
		return datagram{kindSealed, c.id, sealed}
	}
	return datagram{kindBrief, c.id, sealed}
}

// photosFrom leaves a line that others use to the ranking, around each epoch's end. The clock tells
// all behind a terminal when that is, while a queue would tell them only once it held up the pushes.
func (e *cloudletEnd) photosFrom(c *Conn, now time.Time) time.Time {
	const sharedFrom = 600 * time.Millisecond
	seemsShared := c.flow.Crowd(now).Queue >= sharedFrom || now.Sub(c.pacer.lossyAt) < c.epoch
	if e.taken == 0 || c.uplink.Terminal.Cloudlets < 2 && !seemsShared {
		return time.Time{}
	}
	before, after := min(12*time.Second, c.epoch*2/5), min(4*time.Second, c.epoch/8)
	begun := time.Duration(e.best.hubTime.Add(now.Sub(e.best.at)+before).UnixNano()) % c.epoch
	return now.Add(before + after - begun)
}

// probeGap finds a healed link within seconds, where that takes no more than a fiftieth of the budget and there is no daily cap.
func (e *cloudletEnd) probeGap() time.Duration {
	const quickest, probeCost = 4 * time.Second, 80
	if e.dialer.uplink.DailyBytes > 0 {
		return 0
	}
	return max(quickest, e.dialer.epoch*50*probeCost/time.Duration(e.dialer.uplink.BudgetBytes))
}

func (e *cloudletEnd) extra(*Conn) int { return 0 }

func (e *cloudletEnd) tick(c *Conn, now time.Time) (next, giveUp time.Time) {
	if !now.Before(e.askAt) {
		c.lanes[rankingLane].Ask()
		if e.askAt = now.Add(c.keepAlive()); e.taken == 0 {
			e.askAt = now.Add(sampleGap)
		}
	}
	if e.renewal == nil && !now.Before(e.renewAt) {
		e.renewal = newHello(e.dialer.self, c.id)
		_ = c.lane(controlLane).Queue(append([]byte{controlRenewal}, e.renewal.message...), false) // the lane has room
	}
	if next = c.lastSent.Add(c.keepAlive()); !now.Before(next) {
		e.keepAlive(c, now)
		next = now.Add(c.keepAlive())
	}
	if since := c.lanes[rankingLane].Unanswered(); !since.IsZero() {
		giveUp = since.Add(c.patience())
	}
	return lane.Earlier(lane.Earlier(next, e.askAt), e.watch(c, now)), giveUp
}

// unanswered returns since when the hub has owed an answer, or zero.
func unanswered(c *Conn) (since time.Time) {
	for _, l := range c.lanes {
		if l != nil {
			since = lane.Earlier(since, l.Unanswered())
		}
	}
	return since
}

// watch tells the Dialer when an answer is overdue, and returns when one will be.
// The Conn stays open, since a cut link is the likeliest cause.
func (e *cloudletEnd) watch(c *Conn, now time.Time) (overdueAt time.Time) {
	doubted := e.unknown
	if since := unanswered(c); !since.IsZero() {
		crowd := c.flow.Crowd(now)
		if overdueAt = since.Add(cmp.Or(e.best.roundTrip, slowTrip) + doubtAfter + crowd.AckWait() + min(crowd.Queue, mostExcused)); !now.Before(overdueAt) {
			doubted, overdueAt = true, time.Time{}
		}
	}
	if doubted != e.doubted {
		e.doubted = doubted
		signal(e.dialer.wake)
	}
	return overdueAt
}

// keepAlive mostly asks for no answer, to save bytes. A restarted hub answers any.
func (e *cloudletEnd) keepAlive(c *Conn, now time.Time) {
	l := c.lanes[rankingLane]
	if c.route.overTCP() {
		_ = c.send(budget.Control, datagram{kind: kindAlive, session: c.id}, route{socket: e.dialer.ports, remote: c.route.remote}) // it only tries UDP
		e.probed = true
	}
	if l.Poke(); now.Sub(c.lastHeard) > QuietKeepAlives*c.keepAlive() {
		l.Ask()
	}
}

// lost takes the hub's word that it has no such session. Anyone could say so, so a probe checks it.
func (e *cloudletEnd) lost(c *Conn) {
	if !e.unknown {
		e.unknown = true
		c.lanes[rankingLane].Ask()
		c.pump()
		signal(e.dialer.wake)
	}
}

// connView is what the Dialer needs to know of its open Conn.
type connView struct {
	doubted, unknown, proven bool
	route                    route
	clock                    clockSample
	hubKey                   ed25519.PublicKey
	unanswered               time.Time
	// hasRepeatedInVain says that two timeouts in a row have passed on some lane.
	hasRepeatedInVain bool
}

// overdue reports whether the hub has owed an answer for so long that the link no longer counts as working.
// After a stall, timeouts are so long that one lost packet would look like that.
func (v connView) overdue() bool {
	owedFor := time.Since(v.unanswered)
	return !v.unanswered.IsZero() && (owedFor > overdueAfter && v.hasRepeatedInVain || owedFor > 2*overdueAfter)
}

// moveTo has a cloudlet's Conn take another way to its hub, which follows.
func (c *Conn) moveTo(r route) {
	c.locked(func() {
		c.route = r
		c.lanes[rankingLane].Ask()
		c.pump()
	})
}

func viewOf(c *Conn) (s connView) {
	e := c.end.(*cloudletEnd)
	c.locked(func() {
		inVain := slices.ContainsFunc(c.lanes[:], func(l *lane.Lane) bool { return l != nil && l.HasRetriedInVain() })
		s = connView{e.doubted, e.unknown, c.proven, c.route, e.best, e.hubKey, unanswered(c), inVain}
	})
	return s
}

// date is the time that the cloudlet has kept, or else its own wall clock's.
func (d *Dialer) date() time.Time {
	if d.now != nil {
		if kept, known := d.now(); known {
			return kept
		}
	}
	return time.Now()
}
