package link

import (
	"encoding/binary"
	"errors"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/link/budget"
)

const (
	// dayPoll is how soon a cloudlet notices that its daily cap is spent.
	dayPoll = 250 * time.Millisecond
	// noticeCost is what a notice to each of five hubs takes, over IPv6.
	noticeCost = 600
	// quickNotices come dayPoll apart, in case of loss.
	quickNotices = 3
)

var errDaySpent = errors.New("the link has spent its daily_bytes, and rests until some are a day old")

// noticeGap spaces the notices of a spent day so that the cap's reserve pays for a day of them.
func (l *line) noticeGap() time.Duration {
	notices := budget.DayReserve(l.uplink.DailyBytes) / noticeCost
	return max(budget.Day/time.Duration(max(notices-quickNotices, 1)), l.keepAlive())
}

// DayLow reports whether three quarters of the daily cap are spent.
func (d *Dialer) DayLow() bool { return d.account.DayLow() }

// tellReceived begins a Conn that nothing else has yet with what the hubs have sent in a day.
func (d *Dialer) tellReceived(c *Conn) {
	if d.received != nil {
		d.received.Charge(c.route.overhead() + headerSize + welcomeSize)
		_ = c.lane(controlLane).Queue(append([]byte{controlTally}, d.received.Tally()...), false) // the lane is empty
	}
}

// watchDay closes the link while the daily cap is spent, since keep-alives are
// billed too. A rare notice tells whichever hub leads why the cloudlet is away.
func (d *Dialer) watchDay() {
	for sent, due := 0, time.Now(); sleep.For(d.ctx, dayPoll); {
		if !d.account.DaySpent() {
			sent = 0
			continue
		}
		if sent < quickNotices || !time.Now().Before(due) {
			d.sendNotice()
			sent, due = sent+1, time.Now().Add(d.noticeGap())
		}
		if conn := d.current.Load(); conn != nil {
			conn.closeFor(errDaySpent)
		}
	}
}

func (d *Dialer) sendNotice() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.noticed == nil {
		d.noticed = new(newSessionID(d.self.public()))
	}
	spent := datagram{kind: kindSpent, session: *d.noticed}.signed(d.self.key)
	for _, t := range d.targets {
		d.sendTo(budget.Control, spent, t)
	}
}

// takeCap raises a spent cap to the hubs', so that the cloudlet can link and be given its new settings.
func (d *Dialer) takeCap(g datagram) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if answersNotice := d.noticed != nil && g.session == *d.noticed; !answersNotice {
		return
	}
	for _, key := range d.hubKeys {
		if bare, ok := (&signer{key: key}).verify(g); ok {
			if limit, n := binary.Varint(bare.body); n > 0 && d.account.RaiseDay(limit) {
				d.received.RaiseDay(limit)
				d.noticed, d.search = nil, search{}
				signal(d.wake)
			}
		}
	}
}

// notice is where to answer a kindSpent.
type notice struct {
	session sessionID
	from    route
}

// takeNotice needs the lock.
func (m *member) takeNotice(n notice) {
	if m.uplink.DailyBytes > 0 {
		m.noticeAt.Store(new(time.Now()))
	}
	m.notice.Store(&n)
	m.sayCap(n)
}

// answerEarlierNotice tells a resting cloudlet of its new cap at once, since its next notice may be hours away.
func (m *member) answerEarlierNotice(old *member) {
	if n := old.notice.Load(); n != nil && old.key.Equal(m.key) && !m.revoked.Load() {
		m.notice.Store(n)
		for range quickNotices {
			m.sayCap(*n)
		}
	}
}

// sayCap speaks only for an operator, since a cap that is merely on record here must not outrank the cloudlet's own.
func (m *member) sayCap(n notice) {
	if isOrdered := m.hub.amending != nil && m.hub.amending(m.id); isOrdered && m.mayReply(n.from, challenged) {
		_ = m.send(budget.Control, datagram{kindCap, n.session, binary.AppendVarint(nil, m.uplink.DailyBytes)}.signed(m.hub.port.self.key), n.from) // the next notice is answered too
	}
}

// daySpent reports whether either end of the link has spent its daily cap.
func (m *member) daySpent() bool {
	at := m.noticeAt.Load()
	return m.account.DaySpent() || at != nil && time.Since(*at) < 3*m.noticeGap()
}
