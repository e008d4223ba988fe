package link

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"time"

	"crest/internal/link/budget"
	"crest/internal/link/lane"
)

const (
	// Knocks come quickKnock apart for as long as an election takes, and then ever more slowly.
	quickKnock  = 300 * time.Millisecond
	quickKnocks = 10
	// doubtAfter is how much longer than a round trip an answer may take before
	// the cloudlet looks for another leader.
	doubtAfter = 400 * time.Millisecond
)

// checks are when, around each epoch's end, a cloudlet makes sure of its hub.
// A new leader cannot reach it through a NAT, so it must notice by itself, also
// when the hub dies after acknowledging its answer.
var checks = []time.Duration{-7 * time.Second, -time.Second, time.Second, 2500 * time.Millisecond, 6 * time.Second}

// leaderMoved ends a Conn when another hub answers a knock. Only a leader does.
type leaderMoved struct {
	to    int
	clock clockSample
}

func (*leaderMoved) Error() string { return "another hub leads now" }

// knocks is a search for a hub that answers.
type knocks struct {
	ids      []sessionID // one for each hub
	answered chan int
}

func (k *knocks) heard(hub int) {
	select {
	case k.answered <- hub:
	default:
	}
}

// knock tries every hub but one, and returns the index of the first to answer.
func (d *Dialer) knock(ctx context.Context, except string) (int, error) {
	k := &knocks{answered: make(chan int, 1)}
	for range d.hubs {
		k.ids = append(k.ids, d.newSessionID())
	}
	defer d.knocks.CompareAndSwap(k, nil)
	gap, quick := 500*time.Millisecond, 0
	if len(d.hubs) > 1 {
		gap, quick = quickKnock, quickKnocks
	}
	for round := 0; ctx.Err() == nil; round++ {
		d.knocks.Store(k)
		for i, hub := range d.hubs {
			if addr, err := net.ResolveUDPAddr("udp", hub); err == nil && hub != except {
				d.send(budget.Ranking, datagram{kind: kindKnock, session: k.ids[i]}, addr)
			}
		}
		select {
		case hub := <-k.answered:
			return hub, nil
		case <-ctx.Done():
		case <-time.After(gap*3/4 + rand.N(gap/2)):
		}
		if round >= quick {
			gap = min(gap*3/2, d.knockGap())
		}
	}
	return 0, context.Cause(ctx)
}

// lookout notices that a cloudlet's hub has stopped answering, and knocks at the
// others meanwhile. The Conn stays open, since a cut link is the likelier cause.
type lookout struct {
	checkAt time.Time
	// stop ends the search under way, if there is one.
	stop context.CancelFunc
}

// tick runs under the Conn's lock, and returns when to call it next. clock is a
// reading of the hub's clock, or zero if there has been none yet.
func (l *lookout) tick(d *Dialer, c *Conn, clock clockSample, now time.Time) time.Time {
	if clock.roundTrip > 0 && !now.Before(l.checkAt) {
		c.lane.Ask()
		l.checkAt = now.Add(untilCheck(clock.hubTime.Add(now.Sub(clock.at)), d.epoch))
	}
	since := c.lane.Unanswered()
	if since.IsZero() {
		since = now // whatever is sent next goes out now at the earliest
	}
	if doubtAt := since.Add(cmp.Or(clock.roundTrip, slowFlight) + doubtAfter); now.Before(doubtAt) {
		if l.stop != nil {
			l.stop()
			l.stop = nil
		}
		return lane.Earlier(l.checkAt, doubtAt)
	}
	if l.stop == nil {
		var ctx context.Context
		ctx, l.stop = context.WithCancel(c.s.ctx)
		go func() {
			if hub, err := d.knock(ctx, c.peer); err == nil {
				c.s.end(&leaderMoved{hub, clock})
			}
		}()
	}
	return l.checkAt
}

// untilCheck returns how long after a time on the hub's clock the next check is due.
func untilCheck(now time.Time, epoch time.Duration) time.Duration {
	wait := epoch
	for _, offset := range checks {
		past := time.Duration(now.Add(-offset).UnixNano()) % epoch
		wait = min(wait, epoch-past)
	}
	return wait
}
