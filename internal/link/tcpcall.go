package link

import (
	"net"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/link/budget"
	"crest/internal/link/lane"
)

// dialTCP tries each address in turn, and holds a connection for as long as a Conn uses it.
func (d *Dialer) dialTCP(targets []*target) {
	defer d.dialingTCP.Store(false)
	reached := false
	for _, t := range targets {
		if !d.searching() {
			return
		}
		began := time.Now()
		if s := d.callByTCP(t, kindHello); s != nil {
			go d.holdTCP(s, t.name)
			sleep.For(s.ctx, 2*time.Since(began)+meterGap) // a welcome spares the other calls
			reached = true
		}
	}
	if reached {
		d.callAgainSoon()
	}
}

// callAgainSoon brings the second round by TCP forward, since a follower forwards only a cloudlet that has tried every hub.
func (d *Dialer) callAgainSoon() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s := &d.search; !s.since.IsZero() && !s.tcpAnswered {
		s.tcpAnswered, s.tcpAt = true, lane.Earlier(s.tcpAt, time.Now().Add(quickRounds*quickGap))
	}
}

// callByTCP sends a hello or a visit on a new connection. It returns nil if the budget or the network allows none.
func (d *Dialer) callByTCP(t *target, k kind) *tcpSocket {
	release := d.account.KeepMargin()
	defer release()
	if d.account.Room(budget.Ranking) < dialCost+helloCost || !d.account.Spend(budget.Ranking, synCost) {
		return nil
	}
	began, dialer := time.Now(), net.Dialer{Timeout: dialPatience, Control: tuneTCP}
	c, err := dialer.DialContext(d.ctx, "tcp", t.addr.String())
	if err != nil {
		d.account.Charge(synCost * int(min(time.Since(began), dialPatience)/synGap))
		return nil
	}
	s := newTCPSocket(d.ctx, c, d.receive)
	s.meter(d.account, synCost)
	d.mu.Lock()
	defer d.mu.Unlock()
	_ = d.send(budget.Ranking, d.helloFor(t, k), s.route) // it does not wait
	return s
}

// visitByTCP calls on one address of each other hub. That costs too much to do in every epoch, so the leader asks for it.
func (d *Dialer) visitByTCP(own string) {
	d.mu.Lock()
	targets := slices.Clone(d.targets)
	d.mu.Unlock()
	visited := map[string]bool{own: true}
	for _, t := range targets {
		if visited[t.name] {
			continue
		}
		if s := d.callByTCP(t, kindVisit); s != nil {
			visited[t.name] = true
			time.AfterFunc(tcpPatience/2, s.end)
		}
	}
}

func (d *Dialer) holdTCP(s *tcpSocket, hub string) {
	defer s.end()
	sleep.For(s.ctx, tcpPatience/2)
	conn := d.conn()
	if conn == nil || conn.currentRoute() != s.route {
		return
	}
	d.troubles.report("UDP does not reach the hub, so the link runs over TCP, which is slower; open the hub's UDP port", "hub", hub)
	select {
	case <-conn.Done():
		sleep.For(s.ctx, meterGap) // lets a farewell out
	case <-s.ctx.Done():
		conn.locked(func() { // UDP may work by now, and else the search goes on to TCP
			conn.route.socket = d.ports
			conn.lanes[rankingLane].Ask()
			conn.pump()
		})
	}
}
