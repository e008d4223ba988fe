package hub

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/base/wire"
	"crest/internal/hub/ledger"
	"crest/internal/link"
)

const (
	// A memo takes at most one part in memoShare of a link's budget over time, and one in memoBurst of an epoch's.
	memoShare = 20
	memoBurst = 4
	// progressKeepers is about how many cloudlets are told of each new ID and announcement. One
	// is enough to reveal a hub that was put back, witness and all, from an image.
	progressKeepers = 6
	// maxHeld is well above the one message that a cloudlet sends unasked.
	maxHeld = 8
)

var errOutOfTurn = errors.New("the cloudlet spoke out of turn")

// history has the cloudlets remember what must outlast the hubs' own disks, and
// compares what each remembers with the ledger. journal/cluster-identity.md has the reasons.
type history struct {
	ledger  *ledger.Ledger
	hubKeys []string
	sign    func([]byte) []byte
	now     func() time.Time
	current atomic.Pointer[memo]
	// recalled takes the first memo that goes beyond the ledger.
	recalled chan ledger.Reach
	// heard holds the IDs of the cloudlets that remember nothing beyond it.
	heard sync.Map
	// limited holds each cloudlet's last link.MemoLimited, which shares the exchange.
	limited sync.Map
	// waiting is told the number of waiting calls that comes with it.
	waiting func(cloudlet string, calls int)
}

// memo is one edition. It is empty until the history has begun.
type memo struct {
	head
	signed   []byte
	replaced chan struct{}
}

// recall is the error that ends a hub's links when a cloudlet remembers more than the ledger.
type recall struct{ reach ledger.Reach }

func (*recall) Error() string { return "a cloudlet remembers more than the ledger holds" }

func newHistory(book *ledger.Ledger, hubKeys []string, sign func([]byte) []byte, now func() time.Time, waiting func(string, int)) *history {
	h := &history{ledger: book, hubKeys: hubKeys, sign: sign, now: now, waiting: waiting, recalled: make(chan ledger.Reach, 1)}
	h.current.Store(&memo{replaced: make(chan struct{})})
	h.update()
	return h
}

// run keeps the memo up with the ledger, until ctx ends or it returns a recall.
func (h *history) run(ctx context.Context) error {
	for {
		changed := h.ledger.Changed()
		h.update()
		select {
		case <-ctx.Done():
			return nil
		case reach := <-h.recalled:
			return &recall{reach}
		case <-changed:
		}
	}
}

func (h *history) update() {
	reach, was := h.ledger.Reach(), h.current.Load()
	if text := encodeMemo(reach); reach.Born != 0 && headOf(text) != was.head {
		h.current.Store(&memo{headOf(text), h.sign(text), make(chan struct{})})
		close(was.replaced)
	}
}

// unheard counts the cloudlets that could call, and those of them that have not.
func (h *history) unheard() (silent, all int) {
	for _, m := range h.ledger.Fleet() {
		if m.PublicKey == "" || m.Revoked || m.Retired != nil {
			continue
		}
		if _, ok := h.heard.Load(m.ID); !ok {
			silent++
		}
		all++
	}
	return silent, all
}

// limitedAt returns how many reports have lately met a cloudlet's limit on new reporters.
func (h *history) limitedAt(cloudlet string) int64 {
	told, _ := h.limited.Load(cloudlet)
	reports, _ := told.(int64)
	return reports
}

// exchange is the hub's side of the exchange on one link.
type exchange struct {
	*history
	conn *link.Conn
	// expected is the kind of message that the cloudlet owes, or 0.
	expected byte
	// holding keeps the rounds' messages in held, while the cloudlet may know more than the ledger.
	holding bool
	held    [][]byte
}

func (h *history) meet(conn *link.Conn) *exchange {
	h.limited.Delete(conn.Peer())
	h.waiting(conn.Peer(), 0)
	return &exchange{history: h, conn: conn, expected: link.MemoHead}
}

// receive returns the next message for the rounds.
func (e *exchange) receive(ctx context.Context) ([]byte, error) {
	for e.holding || len(e.held) == 0 {
		msg, err := e.conn.Receive(ctx)
		if err != nil {
			return nil, err
		}
		switch kind, content := link.ParseMemo(msg); {
		case kind == link.MemoLimited:
			counts := wire.NewReader(content)
			reports, calls := counts.Int(), counts.Int()
			e.waiting(e.conn.Peer(), int(min(max(calls, 0), math.MaxInt32)))
			e.limited.Store(e.conn.Peer(), max(reports, 0))
		case kind == 0 && len(e.held) < maxHeld:
			e.held = append(e.held, msg)
		case kind == 0 || kind != e.expected:
			return nil, errors.Join(errOutOfTurn, e.conn.Close())
		case kind == link.MemoHead:
			e.takeHead(ctx, headOf(content))
		default:
			e.takeMemo(ctx, content)
		}
	}
	msg := e.held[0]
	e.held = slices.Delete(e.held, 0, 1)
	return msg, nil
}

func (e *exchange) takeHead(ctx context.Context, theirs head) {
	ours := e.current.Load().head
	ahead := theirs.born != ours.born || theirs.progress > ours.progress
	if theirs.born == 0 || theirs.saysAs(ours) && !ahead {
		e.agree(ctx, theirs)
		return
	}
	e.expected, e.holding = link.MemoBody, ahead
	_ = e.conn.SendMemo(link.MemoAsk, nil) // a link that has ended fails the next Receive
}

// takeMemo passes over a memo that no hub signed, so that no cloudlet can stop the hubs or revoke anybody.
func (e *exchange) takeMemo(ctx context.Context, signed []byte) {
	text, genuine := link.OpenMemo(signed, e.hubKeys)
	reach, err := decodeMemo(text, e.now().UTC())
	if own := e.ledger.Reach(); !genuine || err != nil || own.Covers(reach) && headOf(text).progress <= progress(own) {
		e.agree(ctx, head{})
		return
	}
	slog.Warn("a cloudlet remembers more of the cluster's history than the ledger holds", "cloudlet", e.conn.Peer())
	e.expected, e.holding = 0, true
	select {
	case e.recalled <- reach:
	default: // It is asked again on its next link.
	}
}

// agree lets the rounds go ahead with a cloudlet that keeps the memo with this head.
func (e *exchange) agree(ctx context.Context, kept head) {
	e.expected, e.holding = 0, false
	e.heard.Store(e.conn.Peer(), true)
	go e.supply(ctx, kept)
}

// supply sends new editions, for as long as the link lasts.
func (e *exchange) supply(ctx context.Context, kept head) {
	member, _ := e.ledger.Member(e.conn.Peer())
	epoch := e.ledger.FirstRules().Settings.Epoch()
	for {
		m := e.current.Load()
		due := !m.saysAs(kept) || m.progress > kept.progress && rand.IntN(max(len(e.ledger.Fleet()), 1)) < progressKeepers
		if part := float64(len(m.signed)) / float64(member.BudgetBytes); due && m.born != 0 && part*memoBurst <= 1 {
			if kept = m.head; e.conn.SendMemo(link.MemoBody, m.signed) != nil || !sleep.For(ctx, time.Duration(part*memoShare*float64(epoch))) {
				return
			}
		}
		select {
		case <-m.replaced:
		case <-e.conn.Done():
			return
		}
	}
}
