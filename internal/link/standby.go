package link

import (
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/base/wire"
	"crest/internal/link/budget"
	"crest/internal/link/lane"
)

// A cloudlet keeps a standby session with each hub that does not lead, so that whichever is elected has its link already.
// Only the leader sends on a link, so that one budget covers all hubs. The handshake therefore goes round by way of it:
//
//	cloudlet to follower:  kindVisit
//	follower to leader:    kindWelcome, through the tunnel of forward.go
//	leader to cloudlet:    controlStandby, with the session and the welcome
//
// The cloudlet then sends the follower datagrams of kindStandby, which get no answer. An empty one, a knock, opens its NAT. Others
// hold a copy of its answer at the cut, for the successor that the leader has named. A follower that lacks the session
// says so in the same way round, with no welcome. This file has the cloudlet's side, and standby_hub.go the hubs'.

const (
	// A cloudlet renews a standby session after standbyFor. A hub keeps it for a little longer.
	standbyFor = 5 * renewAfter
	// standbyNonce sets the nonces of kindStandby apart from those of the Conn that the session may become.
	standbyNonce = 1 << 63
	// A copy has at most mostParts packets. One of up to smallCopy bytes is sent whether or not the leader answers.
	// So is any where that answer may take slowAnswer, since a copy that waited for its timeout would come after the election.
	slowAnswer           = 1200 * time.Millisecond
	mostParts, smallCopy = 6, 400
	partSize             = lane.MaxSegment
)

// A new leader ranks without a cloudlet that it has not heard since the cut, and thousands of links that lose 2% need four signs for none
// to go unheard. They leave after the answer and its spare pieces. The first earlyCopies are copies, if they may be, and the rest are knocks.
// Each waits up to copySpread more, since a fleet's copies would overflow the successor's line if they came at once.
var signsOfLife = []time.Duration{200 * time.Millisecond, 450 * time.Millisecond, 600 * time.Millisecond, 750 * time.Millisecond}

const earlyCopies, copySpread = 2, 250 * time.Millisecond

// Two more copies leave if the leader's acknowledgement times out, or has not come after lateFor, when they can still cross
// a slow link before a far hub is elected. A cloudlet looks for that every lateGap.
const lateGap, lateFor = 40 * time.Millisecond, 1500 * time.Millisecond

// A large fleet that moves to a new leader repeats its answers there. With spare pieces, those would overflow that hub's line, and hold up
// the few that it needs. So a cloudlet that has just sent that hub a copy sends none for plainFor.
const plainFor = time.Second

// standby is such a session at the cloudlet, under the Dialer's lock.
type standby struct {
	id     sessionID
	keys   *keys
	hubKey ed25519.PublicKey
	madeAt time.Time
	sent   uint64
	// copiedAt is when a copy last left in it.
	copiedAt time.Time
}

func (s *standby) seal(plain []byte) datagram {
	s.sent++
	return datagram{kindStandby, s.id, s.keys.out.Encrypt(binary.AppendUvarint(nil, s.sent), standbyNonce|s.sent, nil, plain)}
}

// sealCopy puts the copy's serial before each part, and then its index and their count in one number.
func (s *standby) sealCopy(serial uint64, msg []byte) (sealed []datagram) {
	parts := slices.Collect(slices.Chunk(msg, partSize))
	for i, part := range parts {
		var w wire.Writer
		w.Uint(serial)
		w.Len(i*mostParts + len(parts) - 1)
		sealed = append(sealed, s.seal(append(w, part...)))
	}
	return sealed
}

// takeStandby takes a follower's welcome, or its word that it lacks a session.
func (d *Dialer) takeStandby(id sessionID, welcome []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(welcome) == 0 {
		d.loseStandby(id, kindVisit)
	} else if t := d.targetOf(id); t != nil {
		if k, hubKey, err := t.hello.finish(welcome, d.hubKeys); err == nil {
			t.standby, t.hello = &standby{id: id, keys: k, hubKey: hubKey, madeAt: t.madeAt}, nil
		}
	}
}

// loseStandby begins a new handshake in place of a session that its hub lacks. It needs the lock.
func (d *Dialer) loseStandby(id sessionID, k kind) {
	if t := d.standbyWhere(func(s *standby) bool { return s.id == id }); t != nil {
		t.standby = nil
		d.sendTo(budget.Ranking, d.helloFor(t, k), t)
	}
}

// standbyWhere returns the first target whose session matches, or nil. It needs the lock.
func (d *Dialer) standbyWhere(matches func(*standby) bool) *target {
	if i := slices.IndexFunc(d.targets, func(t *target) bool { return t.standby != nil && matches(t.standby) }); i >= 0 {
		return d.targets[i]
	}
	return nil
}

// knock reports whether the target has a standby session that needs no renewal. It needs the lock.
func (d *Dialer) knock(t *target) bool {
	if t.standby == nil || time.Since(t.standby.madeAt) > standbyFor {
		return false
	}
	d.sendTo(budget.Ranking, t.standby.seal(nil), t)
	return true
}

// takeCall moves the link to a standby session, if a datagram shows that its hub has begun to lead. It needs the lock.
func (d *Dialer) takeCall(g datagram, from route) bool {
	sealed := g.body
	if g.kind == kindWelcome {
		sealed = sealed[min(welcomeSize, len(sealed)):]
	}
	t := d.standbyWhere(func(s *standby) bool {
		_, _, opens := s.keys.open(sealed)
		return opens && slices.ContainsFunc(d.hubKeys, func(key ed25519.PublicKey) bool { return key.Equal(s.hubKey) })
	})
	if t != nil && (d.dialing || d.conn() != nil) {
		d.link(t, t.standby.id, t.standby.keys, t.standby.hubKey, g, route{socket: from.socket, remote: t.addr})
	}
	return t != nil
}

// CopyToSuccessor has a cloudlet send a copy of a message, which has just gone to the leader, to the hub that is most likely to lead next.
// That keeps only the last one, for Conn.HandleCopies. It may be lost. If it is long or the budget is short, that hub only hears that the cloudlet is alive.
// isRare says that few of the fleet's copies are as long, so that it need not wait for a timeout.
func (c *Conn) CopyToSuccessor(msg []byte, isRare bool) {
	d := c.end.(*cloudletEnd).dialer
	if c.Err() != nil {
		return
	}
	serial := d.copies.Add(1)
	after := func(wait time.Duration, send func()) {
		time.AfterFunc(wait, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			if d.copies.Load() == serial {
				send()
			}
		})
	}
	isEarly := isRare || len(msg) <= smallCopy || c.RoundTrip()+c.flow.Crowd(time.Now()).AckWait() > slowAnswer
	for i, wait := range signsOfLife {
		after(wait+rand.N(copySpread), func() {
			if !isEarly || i >= earlyCopies || !d.sendCopy(serial, msg) {
				d.signToSuccessor(i == 0)
			}
		})
	}
	go func() {
		if c.timesOut() {
			after(rand.N(copySpread/2), func() { d.sendCopy(serial, msg) })
			after(copySpread/2+rand.N(copySpread), func() { d.sendCopy(serial, msg) })
		}
	}()
}

// successorsTarget returns nil unless there is a standby session with the successor. It needs the lock.
func (d *Dialer) successorsTarget() *target {
	return d.standbyWhere(func(s *standby) bool { return keyHint(s.hubKey) == d.successor })
}

// sendCopy reports whether it could. It needs the lock.
func (d *Dialer) sendCopy(serial uint64, msg []byte) bool {
	t := d.successorsTarget()
	hasRoom := d.account.Left()-int64(len(msg)) > d.uplink.BudgetBytes/4 && !d.account.DayLow()
	if t == nil || !hasRoom || len(msg) > mostParts*partSize {
		return false
	}
	t.standby.copiedAt = time.Now()
	for _, part := range t.standby.sealCopy(serial, msg) {
		d.sendTo(budget.Ranking, part, t)
	}
	return true
}

// signToSuccessor knocks. Without a session it may have the next visit come at once. It needs the lock.
func (d *Dialer) signToSuccessor(mayVisit bool) {
	if t := d.successorsTarget(); d.successor != (keyHint{}) && (t == nil || !d.knock(t)) && mayVisit {
		d.search.visitAt = time.Time{}
		signal(d.wake)
	}
}

// timesOut waits until the ranking lane's messages are acknowledged, and reports whether a timeout or lateFor comes first.
func (c *Conn) timesOut() (timedOut bool) {
	pending := true
	for began, wait := time.Now(), min(c.RoundTrip(), lateFor); pending && !timedOut && sleep.For(c.ctx, wait); wait = lateGap {
		c.locked(func() { pending, timedOut = c.lanes[rankingLane].Pending() > 0, c.lanes[rankingLane].Retrying() })
		timedOut = timedOut || time.Since(began) >= lateFor
	}
	return pending && timedOut
}

// takeSuccessor gives a new one a sign at once. If it has just started, it would otherwise not know of the cloudlet until the next cut is near.
func (d *Dialer) takeSuccessor(hint keyHint) {
	d.mu.Lock()
	defer d.mu.Unlock()
	was := d.successor
	if d.successor = hint; hint != was && was != (keyHint{}) {
		d.signToSuccessor(true)
	}
}
