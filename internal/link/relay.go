package link

import (
	"encoding/binary"
	"net/netip"
	"time"

	"crest/internal/link/budget"
	"crest/internal/link/lane"
)

// A cloudlet whose uplink is dead is the guest of a neighbour, its host. The guest's datagrams stay sealed under its own
// keys, and cross the host's link inside the host's packets, each after a byte that names the guest among the host's neighbours.
// So both ends charge them to the host's budget, and whatever way the host has to the leader serves the guest.

const (
	// maxHosts is how many neighbours a link may pass through. Each adds up to hostOverhead to a datagram.
	maxHosts     = 3
	hostOverhead = sealOverhead + 2
	maxRelayed   = maxDatagram + maxHosts*hostOverhead
	// guestQueue is how many of the guests' datagrams may wait on each lane.
	guestQueue = 32
	// errandQueue is how many may wait at a hub to pass from one Conn to another.
	errandQueue = 4096
)

// laneOf returns the lane on which a datagram should wait, which its nonce shows. Those without data go first.
func laneOf(data []byte) laneID {
	d, ok := parseDatagram(data)
	if !ok || d.kind != kindBrief && d.kind != kindSealed || len(data) <= lane.MaxBare+sealOverhead {
		return rankingLane
	}
	nonce, _ := binary.Uvarint(d.body)
	return laneID(nonce % uint64(laneCount))
}

// carry queues a guest's datagram at either end of its host's link, or loses it.
func (c *Conn) carry(guest byte, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if id := laneOf(data); c.Err() == nil && c.proven && len(data)+hostOverhead <= maxRelayed && len(c.guests[id]) < guestQueue {
		c.lane(id)
		c.guestAt = time.Now()
		c.guests[id] = append(c.guests[id], append([]byte{guest}, data...))
		c.pump()
	}
}

func (c *Conn) hasGuests() bool { return time.Since(c.guestAt) < 2*c.epoch }

// emitGuest takes a datagram off a lane's queue, if its turn has come. Guests have only what the host's photos
// may use, so they never cost it a ranking or a call. Their photos stop at half of the budget, which leaves room for their other messages.
func (c *Conn) emitGuest(now time.Time, id laneID) bool {
	if len(c.guests[id]) == 0 || !c.flow.MaySend(now, rankOf[id]) {
		return false
	}
	relayed := c.guests[id][0]
	c.guests[id] = c.guests[id][1:]
	if c.hasRoomForGuest(now, id, len(relayed)+c.overhead()) && (id != photoLane || c.account.Left() > c.uplink.BudgetBytes/2) {
		p := c.lanes[id].Aside()
		p.Relayed, p.Held = relayed, c.held
		c.pacer.sent(now, c.transmit(id, budget.Photo, p), id, true)
	}
	return true
}

// hasRoomForGuest keeps room for a call that has lately been dropped, since resent rankings would take each byte as it came back.
func (c *Conn) hasRoomForGuest(now time.Time, id laneID, size int) bool {
	const keptEpochs = 2
	left := c.account.Room(budget.Photo) - size
	if id == dispatchLane && left <= 0 {
		c.callLackedRoomAt = now
	}
	isBare := size <= lane.MaxBare+sealOverhead+1+c.overhead()
	if givesWay := (id == rankingLane || id == photoLane) && !isBare; givesWay && now.Sub(c.callLackedRoomAt) < keptEpochs*c.epoch {
		left -= maxRelayed + c.overhead()
	}
	return left > 0
}

// host is a hub's socket for the guests of one cloudlet. A route's port names the guest.
type host struct {
	member *member
	// depth counts this host, and those that its own link passes through.
	depth int
}

func (r route) relayed() bool {
	switch r.socket.(type) {
	case host, *neighbours:
		return true
	}
	return false
}

// sharesTerminal reports whether a way through a neighbour would only cross the cloudlet's own terminal again.
func (m *member) sharesTerminal(r route) bool {
	h, relayed := r.socket.(host)
	return relayed && m.uplink.Terminal.ID != "" && h.member.uplink.Terminal.ID == m.uplink.Terminal.ID
}

func (h host) write(data []byte, to route) error {
	h.member.hub.runLater(func() {
		if conn := h.member.conn(); conn != nil {
			conn.carry(byte(to.remote.Port()), data)
		}
	})
	return nil
}

func (e *hubEnd) relayed(guest byte, data []byte, from route) {
	outer, _ := from.socket.(host)
	if hub := e.member.hub; outer.depth < maxHosts {
		via := route{socket: host{e.member, outer.depth + 1}, remote: netip.AddrPortFrom(netip.IPv6Unspecified(), uint16(guest))}
		hub.runLater(func() { handler(hub.receive).take(data, via) })
	}
}

// runLater runs an errand away from any Conn's lock, since two cloudlets may each have been the other's host. It drops one if too many wait.
func (l *Listener) runLater(errand func()) {
	select {
	case l.errands <- errand:
	default:
	}
}

func (l *Listener) runErrands() {
	for {
		select {
		case errand := <-l.errands:
			errand()
		case <-l.ctx.Done():
			return
		}
	}
}
