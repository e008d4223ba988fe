package link

import (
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
	notice := datagram{kind: kindSpent, session: newSessionID(d.self.public())}.signed(d.self.key)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, t := range d.targets {
		d.sendTo(budget.Control, notice, t)
	}
}

// daySpent reports whether either end of the link has spent its daily cap.
func (m *member) daySpent() bool {
	at := m.noticeAt.Load()
	return m.account.DaySpent() || at != nil && time.Since(*at) < 3*m.noticeGap()
}
