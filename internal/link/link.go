package link

import (
	"errors"
	"fmt"
	"time"

	"crest/internal/link/budget"
	"crest/internal/link/lane"
	"crest/internal/link/share"
	"crest/internal/model/config"
)

// MaxMessage is the size of the largest message or dispatch.
const MaxMessage = lane.MaxMessage

// Usage is what a link has carried lately, and its limits.
type Usage = budget.Usage

// A node keeps its budgets in budgetFile under its Dir, or beside its key with budgetSuffix.
const (
	budgetFile   = "link-budget"
	budgetSuffix = ".budget"
)

const bytesPerKbit = 1000 / 8

// complaintGap spaces the log's lines about one trouble.
const complaintGap = time.Minute

// Why a Conn ends, besides net.ErrClosed, lane.ErrOverflow and wire.ErrMalformed.
var (
	errPeerClosed = errors.New("the peer closed the link")
	errReplaced   = errors.New("the cloudlet has connected again")
	errSilent     = errors.New("the peer does not answer")
	errMoved      = errors.New("another hub leads now, or this one has restarted or changed its address")
	errExpired    = errors.New("the link's keys expired before they could be renewed")
)

// line is the sending side of one cloudlet's link, at either end. It outlives connections.
type line struct {
	account *budget.Account
	flow    *share.Flow
	uplink  config.Uplink
	epoch   time.Duration
	// leadership, if set, mutes a hub that may have been replaced. Its successor
	// counts its unspent leases against the budgets for one window only.
	leadership Leadership
	// added is what its socket adds to each datagram.
	added int
}

func checkLink(name string, uplink config.Uplink, epoch time.Duration) error {
	if epoch <= 0 || !(uplink.Kbps > 0) {
		return fmt.Errorf("the link of %s needs a positive kbps and epoch, not %v and %v", name, uplink.Kbps, epoch)
	}
	return nil
}

func limitsOf(uplink config.Uplink) budget.Limits {
	return budget.Limits{Epoch: uplink.BudgetBytes, Day: uplink.DailyBytes}
}

// send writes d to the socket, unless the budget has no room for it. Its error is
// only news: routes come and go in the field, so a failed write is a lost packet.
func (l *line) send(class budget.Class, d datagram, to route) error {
	data, start := d.bytes(), time.Now()
	size := len(data) + to.overhead() + l.added
	if !l.account.Spend(class, size) || l.leadership != nil && !l.leadership.Leads() {
		return nil
	}
	l.flow.Sent(start, size)
	err := to.socket.write(data, to)
	// If the process was paused in between, the packet left after its charge began to age.
	if time.Since(start) > 100*time.Millisecond {
		l.account.Spend(budget.Control, size)
	}
	return err
}

// usage takes the line's open Conn, or nil.
func (l *line) usage(conn *Conn) Usage {
	u := l.account.Usage()
	if conn != nil {
		u.Queued = int64(conn.pending())
	}
	return u
}

func (l *line) bytesPerSecond() float64 { return l.uplink.Kbps * bytesPerKbit }

// keepAlive is the longest that a cloudlet stays silent. NATs commonly forget a
// mapping after 30 s.
func (l *line) keepAlive() time.Duration {
	return min(max(l.epoch/3, time.Second), 25*time.Second)
}

// patience is how long a silent peer keeps its connection. It is long, since a
// connection that outlasts a partition resumes without a handshake.
func (l *line) patience() time.Duration { return max(6*l.keepAlive(), 30*time.Second) }

// standbyPatience is the same for a standby session, in which a cloudlet speaks only near each epoch's end.
func (l *line) standbyPatience() time.Duration { return 2*l.epoch + l.patience() }

// signal wakes the goroutine that waits on ch, which has room for one value.
func signal(ch chan struct{}) {
	select {
	case ch <- struct{}{}:
	default:
	}
}
