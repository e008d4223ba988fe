package matchmaker

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/model/roaming"
)

const (
	// Its share is a quarter of each link's budget, which is less than rankings leave, and a sixteenth of a daily cap.
	budgetParts, dayParts = 4, 16
	// gatherFor lets names that are sought at about one time share a packet.
	gatherFor = 250 * time.Millisecond
	// retryAfter is the pause after a cloudlet has refused, as when its disk fails.
	retryAfter = 2 * time.Second
)

// Matchmaker serves one term of a leader. An idle link costs it no goroutine.
type Matchmaker struct {
	ledger  *ledger.Ledger
	epoch   time.Duration
	now     func() time.Time
	changed chan struct{}
	// retired has the cloudlets whose last claims are in the ledger.
	retired map[string]bool

	mu       sync.Mutex
	board    *roaming.Board
	bulletin bulletin
	links    map[string]*link
}

type link struct {
	cloudlet string
	asker    *dispatch.Asker
	uplink   func() config.Uplink
	// These are guarded by the Matchmaker's mutex.
	cursor             roaming.Cursor
	reader             *reader
	telling, spreading bool
}

// New returns a Matchmaker that tells nothing until it runs.
func New(l *ledger.Ledger, now func() time.Time) *Matchmaker {
	m := &Matchmaker{
		ledger: l, epoch: l.FirstRules().Settings.Epoch(), now: now, changed: make(chan struct{}, 1), retired: map[string]bool{},
		board: roaming.NewBoard(1 + rand.Uint64N(1<<41)), links: map[string]*link{},
	}
	m.bulletin.matterFor = roaming.EndingsMatterFor(l.FirstRules().Settings)
	m.inherit()
	return m
}

// Meet takes a cloudlet's new link.
func (m *Matchmaker) Meet(cloudlet string, asker *dispatch.Asker) {
	l := &link{cloudlet: cloudlet, asker: asker, reader: new(reader), uplink: sync.OnceValue(func() config.Uplink {
		member, _ := m.ledger.Member(cloudlet) // Only a member has a link.
		return member.Uplink
	})}
	m.change(func() {
		if last := m.links[cloudlet]; last != nil {
			l.reader = last.reader
		}
		m.links[cloudlet] = l
		m.board.Reconnect(cloudlet)
	})
	m.collect(l, m.board.FromTheStart())
	m.collectEndings(l)
}

func (m *Matchmaker) change(fn func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	fn()
	m.bulletin.add("", m.board.TakeUnfound(), m.now())
	select {
	case m.changed <- struct{}{}:
	default:
	}
}

// collect keeps one question for claims open on a link.
func (m *Matchmaker) collect(l *link, question []byte) {
	l.asker.Pose(dispatch.Claims, question, func(answer []byte, err error) {
		var claims []roaming.Claim
		if err == nil {
			claims, err = roaming.DecodeClaims(answer)
		}
		if err == nil {
			m.change(func() {
				if m.links[l.cloudlet] == l {
					m.board.Post(l.cloudlet, claims, m.now())
				}
			})
			time.AfterFunc(m.pause(l, len(answer)), func() { m.collect(l, nil) })
		} else if l.refused(err) {
			time.AfterFunc(max(retryAfter, m.pause(l, 0)), func() { m.collect(l, m.board.FromTheStart()) })
		}
	})
}

func (l *link) refused(err error) bool {
	refusal, ok := errors.AsType[dispatch.Refusal](err)
	if ok {
		slog.Debug("a cloudlet cannot follow corrections for now", "cloudlet", l.cloudlet, "error", refusal)
	}
	return ok
}

// pause returns how long a link's shares take to pay for a message.
func (m *Matchmaker) pause(l *link, bytes int) time.Duration {
	day := config.Uplink{DailyBytes: l.uplink().DailyBytes}
	return max(l.uplink().TimeToPay(bytes, budgetParts, m.epoch), day.TimeToPay(bytes, dayParts, m.epoch))
}

// Run tells the cloudlets the board's news until ctx ends.
func (m *Matchmaker) Run(ctx context.Context) {
	expiry := time.NewTicker(time.Minute)
	defer expiry.Stop()
	for {
		committed := m.ledger.Changed()
		m.bequeath()
		select {
		case <-committed:
		case <-expiry.C:
			m.change(func() { m.board.Expire(m.now()) })
		case <-m.changed:
			m.tellAll(ctx)
			sleep.For(ctx, gatherFor)
		case <-ctx.Done():
			return
		}
	}
}

func (m *Matchmaker) tellAll(ctx context.Context) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.board.SetLosses(len(m.ledger.Losses())) // An acceptance ends its cloudlet's link, so the next Meet comes here.
	for _, l := range m.links {
		if !l.telling {
			m.tellNext(ctx, l)
		}
		if !l.spreading {
			m.spreadEndings(ctx, l)
		}
	}
}

// tellNext needs the mutex. A link that has ended stays marked as telling.
func (m *Matchmaker) tellNext(ctx context.Context, l *link) {
	if m.links[l.cloudlet] != l {
		return
	}
	var news roaming.News
	if news, l.telling = m.board.Next(l.cloudlet, l.cursor); l.telling {
		go m.tell(ctx, l, news.Encode())
	}
}

func (m *Matchmaker) tell(ctx context.Context, l *link, news []byte) {
	answer, err := l.asker.Ask(ctx, dispatch.Verdicts, news)
	for l.refused(err) && sleep.For(ctx, max(retryAfter, m.pause(l, len(news)))) {
		answer, err = l.asker.Ask(ctx, dispatch.Verdicts, news)
	}
	cursor, malformed := roaming.DecodeCursor(answer)
	if err != nil || malformed != nil || !sleep.For(ctx, m.pause(l, len(news))) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	l.cursor = cursor
	m.tellNext(ctx, l)
}
