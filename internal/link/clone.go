package link

import (
	"time"

	"crest/internal/link/budget"
	"crest/internal/link/lane"
)

// A process drops its session before it proves another. So when a new session takes a cloudlet's link, the hub probes the old one.
// An answer shows that two processes hold the key. Neither has to send a message for that, so it works on a spent budget.

// The old session is probed so often, so far apart, in case of loss.
const cloneProbes, cloneProbeGap = 3, 1500 * time.Millisecond

// displaced is a session that another has replaced, under the member's lock.
type displaced struct {
	id    sessionID
	keys  keyring
	route route
	lane  *lane.Lane
	// firstProbe is the number of the first packet that was sent after that.
	firstProbe uint64
}

// Clones gives the ID of a cloudlet each time that two processes are found to hold its key.
func (l *Listener) Clones() <-chan string { return l.clones }

// displace ends the Conn that a handshake replaces. It needs the lock.
func (m *member) displace(old *Conn, by *handshake, at route) {
	old.locked(func() {
		// An earlier handshake may be the same process's earlier session, whose proof was held up.
		provedBefore := old.proven && old.end.(*hubEnd).provedAt.Before(by.madeAt)
		if old.Err() == nil && provedBefore && old.route != at && !m.hub.aside {
			m.displaced = &displaced{id: old.id, keys: old.keys, route: old.route, lane: old.lanes[rankingLane]}
			m.probeDisplaced(m.displaced, cloneProbes)
		}
		old.finish(errReplaced)
	})
}

// probeDisplaced needs the lock.
func (m *member) probeDisplaced(d *displaced, left int) {
	p := d.lane.Aside()
	if p.Ask = true; d.firstProbe == 0 {
		d.firstProbe = p.Number
	}
	probe := datagram{kindBrief, d.id, d.keys.current.seal(rankingLane, p)}
	m.account.StretchGrace(probe.ipSize(d.route))
	_ = m.send(budget.Control, probe, d.route) // it is lost like any other
	wait := cloneProbeGap
	if left == 1 {
		wait = m.patience()
	}
	time.AfterFunc(wait, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		switch {
		case m.displaced != d:
		case left == 1 || m.revoked.Load():
			m.displaced = nil
		default:
			m.probeDisplaced(d, left-1)
		}
	})
}

// hearDisplaced takes a datagram that is not of the cloudlet's Conn. It needs the lock.
func (m *member) hearDisplaced(g datagram) {
	d := m.displaced
	if d == nil {
		return
	}
	nonce, plain, ok := d.keys.open(g.body)
	if !ok || laneID(nonce%uint64(laneCount)) != rankingLane {
		return
	}
	if p, err := lane.Decode(0, plain); err == nil && p.Ack != nil && p.Ack.Echo >= d.firstProbe {
		m.displaced = nil
		go func() {
			select {
			case m.hub.clones <- m.id:
			case <-m.hub.ctx.Done():
			}
		}()
	}
}
