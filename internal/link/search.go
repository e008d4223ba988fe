package link

import (
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"crest/internal/link/budget"
	"crest/internal/link/lane"
)

const (
	// Hellos come quickGap apart for as long as an election takes, and then ever more slowly.
	// Less its jitter, that is still above a satellite's round trip with a handshake at 20 kbps.
	quickGap    = 800 * time.Millisecond
	quickRounds = 3
	// helloCost is a hello's size over IPv6, rounded up.
	helloCost = 160
	// A search that has lasted newPortAfter goes on from another port, in case the NAT's mapping
	// has died, and looks the hubs' names up again. After tcpAfter it tries TCP as well,
	// or sooner if the last link ran that way.
	newPortAfter = 4 * time.Second
	tcpAfter     = 8 * time.Second
	// For tcpFirst, a cloudlet whose last link was by TCP leaves its budget to that.
	tcpFirst = 15 * time.Second
	// shortBelow is a link by TCP, its first answer and a call, and what a sparing search sends in an epoch.
	shortBelow = 8000
	// visitGap is the least time between two visits, which matters in short epochs.
	visitGap = 2 * time.Second
	// firstVisit lets a new link's first messages go ahead.
	firstVisit = 100 * time.Millisecond
)

// visits are when, before each epoch's end, a cloudlet knocks at the hubs that do not lead, or leaves
// a hello where it has no standby session. That opens its NAT to them, until well after the end.
var visits = []time.Duration{-15 * time.Second, -time.Second}

// target is one address of a hub, or a neighbour.
type target struct {
	name string // as in --hubs
	addr netip.AddrPort
	via  socket
	// hello is the same until it is used or old, so that any copy's welcome will do.
	hello  *hello
	madeAt time.Time
	// standby is nil unless there is such a session with this address.
	standby *standby
	// stranger is the last that was challenged here.
	stranger stranger
}

func (t *target) route() route { return route{socket: t.via, remote: t.addr} }

// search is the state of the hunt for a leader, under the Dialer's lock. It is
// zero but for visitAt while the link works.
type search struct {
	since           time.Time
	rounds          int
	gap             time.Duration
	helloAt, portAt time.Time
	tcpAt           time.Time
	tcpRounds       int
	// tcpAnswered is set once a round by TCP has reached some hub.
	tcpAnswered bool
	toldUnknown bool
	visitAt     time.Time
	// sparingAt is when a search that is short of budget may send its next hello, of which it has sent so many.
	sparingAt     time.Time
	sparingHellos int
	hasCalledAll  bool
	// hostsAt and hostsAsked are the same for neighbours.
	hostsAt    time.Time
	hostsAsked int
}

func (d *Dialer) setTargets() {
	d.mu.Lock()
	defer d.mu.Unlock()
	old := d.targets
	d.targets = nil
	for name, addr := range d.names.addresses() {
		same := func(t *target) bool { return t.addr == addr }
		if i := slices.IndexFunc(old, same); i < 0 {
			old = append(old, &target{name: name, addr: addr, via: d.udp})
			d.search.helloAt = time.Time{}
		}
		if !slices.ContainsFunc(d.targets, same) {
			d.targets = append(d.targets, old[slices.IndexFunc(old, same)])
		}
	}
	signal(d.wake)
}

func (d *Dialer) targetOf(id sessionID) *target {
	for _, t := range slices.Concat(d.targets, d.hosts) {
		if t.hello != nil && t.hello.id == id {
			return t
		}
	}
	return nil
}

func (d *Dialer) isHub(r route) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.targets, func(t *target) bool { return t.route() == r })
}

func (d *Dialer) helloFor(t *target, k kind) datagram {
	if t.hello == nil || time.Since(t.madeAt) > renewAfter {
		t.hello, t.madeAt = newHello(d.self, newSessionID(d.self.public())), time.Now()
	}
	t.hello.vouches = d.vouches()
	return t.hello.datagram(k)
}

func (d *Dialer) sendTo(class budget.Class, g datagram, t *target) {
	if err := d.send(class, g, t.route()); err != nil && !errors.Is(err, net.ErrClosed) {
		d.troubles.report("cannot send to an address of a hub", "hub", t.name, "error", err)
	}
}

func (d *Dialer) runSearch() {
	for timer := time.NewTimer(time.Hour); ; {
		select {
		case <-d.ctx.Done():
			timer.Stop()
			return
		case <-d.wake:
		case <-timer.C:
		}
		now := time.Now()
		timer.Reset(lane.Earlier(d.step(now), now.Add(time.Hour)).Sub(now))
	}
}

// step searches or visits, and returns when to call it next, or zero.
func (d *Dialer) step(now time.Time) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	var v connView
	conn := d.conn()
	if conn != nil {
		v = viewOf(conn)
	}
	if d.ctx.Err() != nil {
		return time.Time{}
	}
	if lost := v.doubted || conn == nil && d.dialing; lost && d.self.aside {
		return d.huntAside(now)
	} else if lost {
		return d.hunt(now, v)
	}
	if d.search = (search{visitAt: d.search.visitAt}); v.clock.roundTrip == 0 || d.self.aside {
		return time.Time{}
	}
	if v.route.relayed() {
		return d.tryHome(now, conn)
	}
	if !now.Before(d.search.visitAt) {
		d.visit(v.route.remote)
		from := now.Add(visitGap)
		if d.search.visitAt = from; !now.Before(d.directTo) {
			d.search.visitAt = from.Add(untilVisit(v.clock.hubTime.Add(from.Sub(v.clock.at)+d.visitsEarlyBy(now)), d.epoch))
		}
	}
	return d.search.visitAt
}

// tryDirect follows the word that a follower forwards the link. Mere loss may have hidden the leader, which invites a cloudlet that it hears.
func (d *Dialer) tryDirect() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.directTo, d.search.visitAt = time.Now().Add(directTrial-2*visitGap), time.Time{}
	signal(d.wake)
}

// visit goes to one address of each other hub, of the family that works if it has one.
func (d *Dialer) visit(working netip.AddrPort) {
	visited := map[string]bool{}
	for _, t := range d.targets {
		visited[t.name] = visited[t.name] || t.addr == working
	}
	for _, sameFamily := range []bool{true, false} {
		for _, t := range d.targets {
			if !visited[t.name] && (t.addr.Addr().Is4() == working.Addr().Is4()) == sameFamily {
				if visited[t.name] = true; d.knock(t) {
					continue
				}
				g := d.helloFor(t, kindVisit)
				if d.sendTo(budget.Ranking, g, t); time.Since(t.madeAt) < d.epoch && time.Now().After(d.directTo) {
					d.sendTo(budget.Ranking, g, t) // the hub has no copy from an earlier epoch to fall back on
				}
			}
		}
	}
}

// visitsEarlyBy spreads a large fleet's visits. All at once, they would overflow a follower's line, and push the leader's packets off it.
func (d *Dialer) visitsEarlyBy(now time.Time) time.Duration {
	return d.flow.Crowd(now).Fleet * time.Duration(d.self.public()[0]) / math.MaxUint8
}

// untilVisit returns how long after a time on the hub's clock the next visit is due.
func untilVisit(now time.Time, epoch time.Duration) time.Duration {
	wait := epoch
	for _, offset := range visits {
		past := time.Duration(now.Add(-offset).UnixNano()) % epoch
		wait = min(wait, epoch-past)
	}
	return wait
}

// hunt sends a round of hellos if one is due. v is of the doubted Conn, or zero.
func (d *Dialer) hunt(now time.Time, v connView) time.Time {
	s := &d.search
	if s.since.IsZero() {
		*s = search{since: now, gap: quickGap, portAt: now.Add(newPortAfter), tcpAt: now.Add(tcpAfter), visitAt: s.visitAt}
		if d.wasOverTCP && !v.route.overTCP() {
			s.tcpAt = now.Add(quickGap)
		} else if v.route.overTCP() && !d.isShort() { // The kernel first resends what was lost.
			s.tcpAt = now.Add(quickGap * 3 / 2)
		}
	}
	if v.unknown && !s.toldUnknown {
		s.toldUnknown, s.helloAt, s.gap, s.rounds = true, now, quickGap, 0
	}
	if now.Before(s.helloAt) {
		return s.helloAt
	}
	d.widen(now)
	for _, t := range slices.Concat(d.targetsOfRound(now), d.hostsOfRound(now)) {
		switch {
		case s.rounds < d.knockingRounds(now) && v.proven && !v.unknown && d.knock(t): // Most likely a packet was lost.
		case d.wasOverTCP && s.rounds > 0 && now.Sub(s.since) < tcpFirst: // UDP is likely to be blocked still
		case t.addr != v.route.remote || v.route.overTCP() || v.unknown && (!v.proven || s.rounds >= quickRounds):
			d.sendHello(t, s.rounds)
		case v.unknown: // The notice proves nothing until probes go unanswered, and a hub that has a link ignores a visit.
			d.sendTo(budget.Ranking, d.helloFor(t, kindVisit), t)
		case s.rounds > quickRounds && d.vouches(): // The hub may have lost its record, and then cannot even give that notice.
			d.sendTo(budget.Ranking, d.helloFor(t, kindVisit), t)
		} // Else the Conn's own probes try this address.
	}
	if s.rounds++; s.rounds > quickRounds {
		s.gap = d.nextGap(s.gap)
	}
	s.helloAt = now.Add(s.gap*7/8 + rand.N(s.gap/8))
	if first := s.since.Add(newPortAfter); now.Before(first) {
		s.helloAt = lane.Earlier(s.helloAt, first) // the first new port does not wait for a round
	}
	return s.helloAt
}

// knockingRounds is how many rounds of a search only knock where there is a standby session, which a new leader answers too.
// In a large fleet they last about as long as an election, since its hellos would fill that leader's line.
func (d *Dialer) knockingRounds(now time.Time) int {
	if d.flow.Crowd(now).Fleet > 0 {
		return quickRounds
	}
	return 1
}

// sendHello lets a process that has yet to link use the reserve of a spent budget, since it may be a clone. It leaves room for the proof.
// The lease there pays for one hello at a time. It needs the lock.
func (d *Dialer) sendHello(t *target, round int) {
	if d.current.Load() != nil || d.account.DaySpent() || d.account.Left() < helloCost*3/2 {
		d.sendTo(budget.Ranking, d.helloFor(t, kindHello), t)
	} else if wait, capped := d.account.Wait(budget.Control, helloCost); wait == 0 || capped {
		d.sendTo(budget.Control, d.helloFor(t, kindHello), t)
	} else {
		time.AfterFunc(wait, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			if isSameRound := d.search.rounds == round+1; isSameRound && d.ctx.Err() == nil {
				d.sendHello(t, round)
			}
		})
	}
}

// isShort reports whether the budget has little more left than it takes to use a link.
func (d *Dialer) isShort() bool { return d.account.Left() < min(shortBelow, d.uplink.BudgetBytes*2/3) }

// targetsOfRound returns all addresses. After its quick rounds, a search that is short of budget takes them one at
// a time, on about a sixth of the budget, so that it does not spend what the link would need.
// But a process that has yet to link calls them all once, as soon as it can pay for that.
func (d *Dialer) targetsOfRound(now time.Time) []*target {
	s := &d.search
	if d.current.Load() == nil && !s.hasCalledAll && d.account.Left() >= int64(len(d.targets))*helloCost+helloCost/2 {
		s.hasCalledAll = true
		return d.targets
	}
	if s.rounds <= quickRounds || !d.isShort() || len(d.targets) == 0 {
		return d.targets
	}
	if now.Before(s.sparingAt) {
		return nil
	}
	gap := time.Duration(float64(d.epoch) * 6 * helloCost / float64(d.uplink.BudgetBytes))
	s.sparingAt = now.Add(min(gap, d.keepAlive()*3/4))
	s.sparingHellos++
	return d.targetsFromLast(s.sparingHellos - 1)[:1]
}

// targetsFromLast returns the addresses in turn, beginning so many after that of the last link.
func (d *Dialer) targetsFromLast(skip int) []*target {
	if last := d.current.Load(); last != nil {
		skip += max(slices.IndexFunc(d.targets, func(t *target) bool { return t.name == last.peer }), 0)
	}
	skip %= max(len(d.targets), 1)
	return slices.Concat(d.targets[skip:], d.targets[:skip])
}

// widen tries other ways as a search goes on.
func (d *Dialer) widen(now time.Time) {
	s := &d.search
	if d.account.DaySpent() {
		return
	}
	if !now.Before(s.portAt) {
		s.portAt = now.Add(min(max(now.Sub(s.since)/2, newPortAfter), time.Minute))
		if err := d.ports.change(); err != nil {
			d.troubles.report("cannot open another port", "error", err)
		}
		d.names.refresh()
	}
	if !now.Before(s.tcpAt) {
		s.tcpAt = now.Add(d.tcpGap(now))
		d.troubles.log("no hub answers; check the uplink, that a hub is up and has this cloudlet's key, and --hubs", "for", now.Sub(s.since).Round(time.Second))
		if d.tryTCP && d.dialingTCP.CompareAndSwap(false, true) {
			go d.dialTCP(d.tcpOrder())
			s.tcpRounds++
		}
	}
}

// tcpOrder begins each round with another address, since a small budget may not last to its end.
// The first is that of the last link, unless that hub was lost by TCP already.
func (d *Dialer) tcpOrder() []*target {
	if d.wasOverTCP {
		return d.targetsFromLast(d.search.tcpRounds + 1)
	}
	return d.targetsFromLast(d.search.tcpRounds)
}

// tcpGap returns the time until TCP is tried again. A cloudlet that depends on it tries
// ever more slowly, for as long as that takes little of its budgets, so that it is soon back after a restart.
func (d *Dialer) tcpGap(now time.Time) time.Duration {
	const fewestQuick = 4
	slow := max(8*d.slowestGap(), time.Duration(len(d.targets))*dialPatience+tcpAfter)
	spare := d.uplink.BudgetBytes / 4
	if d.uplink.DailyBytes > 0 {
		spare = min(spare, d.uplink.DailyBytes/100)
	}
	spent := int64(d.search.tcpRounds * len(d.targets) * (dialCost + helloCost))
	if !d.wasOverTCP || d.search.tcpRounds >= fewestQuick && spent >= spare {
		return slow
	}
	if d.isShort() { // few rounds can be paid for, and they must outlast an election
		return min(max(now.Sub(d.search.since)*2, quickRounds*quickGap), slow)
	}
	return min(max(now.Sub(d.search.since)/4, quickGap), slow)
}

// nextGap lengthens the time between rounds of hellos. Near the end of a daily cap, which is kept for calls, it soon reaches an epoch.
func (d *Dialer) nextGap(gap time.Duration) time.Duration {
	if d.account.DayLow() {
		return min(gap*2, max(d.epoch, d.slowestGap()))
	}
	return min(gap*3/2, d.slowestGap())
}

// slowestGap spaces hellos so that they take a quarter of either budget and a 32nd of a terminal, but come as often as keep-alives.
func (d *Dialer) slowestGap() time.Duration {
	spend := float64(4 * helloCost * max(len(d.targets), 1))
	gap := time.Duration(float64(d.epoch) * spend / float64(d.uplink.BudgetBytes))
	if d.uplink.DailyBytes > 0 {
		gap = max(gap, time.Duration(float64(budget.Day)*spend/float64(d.uplink.DailyBytes)))
	}
	if t := d.uplink.Terminal; t.Kbps > 0 { // a whole mesh searches at once, perhaps in the rain
		gap = max(gap, airtime(8*t.Cloudlets*int(spend), t.Kbps*bytesPerKbit))
	}
	return min(max(gap, 2*time.Second, min(d.flow.Crowd(time.Now()).Queue, mostExcused)), d.keepAlive())
}

func (d *Dialer) searching() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.search.since.IsZero()
}
