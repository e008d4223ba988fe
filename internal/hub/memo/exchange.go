package memo

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"crest/internal/base/wire"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/model/health"
)

// exchange is the hub's side of the exchange on one link.
type exchange struct {
	*Keeper
	conn *link.Conn
	// pass takes the rounds' messages, and last the cause of the link's end.
	pass func([]byte, error)
	// expected is the kind of message that the cloudlet owes, or 0.
	expected byte
	// holding keeps the rounds' messages in held, while the cloudlet may know more than the ledger, or has yet to pass the Gate.
	holding bool
	held    [][]byte
	ended   bool
	// taking guards those, since a Gate opens from another goroutine.
	taking sync.Mutex

	mu sync.Mutex
	// kept is the head of the memo that the cloudlet has, or will once unsent has followed. resting is true for a while after a piece was sent.
	kept    head
	unsent  []byte
	resting bool
	// told is the digest of the link.Directory that the cloudlet has or was sent, or 0 if it keeps none. known is what it has confirmed.
	told  uint32
	known link.Known
}

// Meet returns the handler for a new link. That passes on all but the memo's messages.
func (k *Keeper) Meet(conn *link.Conn, asker *dispatch.Asker, pass func([]byte, error)) func([]byte, error) {
	k.Steward.Meet(conn.Peer(), asker)
	k.waiting(conn.Peer(), 0)
	return (&exchange{Keeper: k, conn: conn, pass: pass, expected: link.MemoHead}).take
}

// take is the link's handler.
func (e *exchange) take(msg []byte, err error) {
	e.taking.Lock()
	defer e.taking.Unlock()
	if e.ended {
		return
	}
	if err == nil {
		err = e.sort(msg)
	}
	if e.ended = err != nil; e.ended {
		e.pass(nil, err)
	} else if !e.holding {
		e.passHeld()
	}
}

func (e *exchange) passHeld() {
	for _, msg := range e.held {
		e.pass(msg, nil)
	}
	e.held = nil
}

func (e *exchange) sort(msg []byte) error {
	switch kind, content := link.ParseMemo(msg); {
	case kind == link.MemoHealth:
		report, err := health.Decode(content)
		if err != nil {
			return errors.Join(err, e.conn.Close())
		}
		e.Steward.Hear(e.conn.Peer(), report)
		e.waiting(e.conn.Peer(), report.WaitingCalls)
	case kind == link.MemoKnown:
		return e.takeKnown(content)
	case kind == 0 && len(e.held) < maxHeld:
		e.held = append(e.held, msg)
	case kind == 0 || kind != e.expected:
		return errors.Join(errOutOfTurn, e.conn.Close())
	case kind == link.MemoHead:
		r := wire.NewReader(content)
		e.takeDigest(r.Fixed32())
		e.takeHead(readHead(r))
	default:
		e.takeMemo(content)
	}
	return nil
}

// takeKnown turns away a cloudlet that knows of later hubs, so that it looks for those, and vouches for no second cluster.
// A cloudlet that lies here shuts out only itself.
func (e *exchange) takeKnown(content []byte) error {
	known, err := link.DecodeKnown(content)
	if err != nil {
		return errors.Join(err, e.conn.Close())
	}
	if e.isOutdatedBy(known) {
		slog.Error(ErrOutdated.Error(), "cloudlet", e.conn.Peer())
		e.turnedAway.Store(e.conn.Peer(), true)
		go e.listener.Revoke(e.conn.Peer())
		return ErrOutdated
	}
	e.Steward.HearPinned(e.conn.Peer(), known.Pinned)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.known = known
	return nil
}

// takeDigest takes that of the cloudlet's link.Directory, which is all that one of another dialect says of the hubs.
func (e *exchange) takeDigest(digest uint32) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.told = digest
	if hubs := e.directory(); e.conn.Foreign() && digest == hubs.Digest() {
		e.known = hubs.Known()
	}
}

func (e *exchange) knowledge() link.Known {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.known
}

func (e *exchange) takeHead(theirs head) {
	ours := e.current.Load().head
	ahead := theirs.born != ours.born || theirs.progress > ours.progress || !e.ledger.AccountsFor(theirs.tip, e.running())
	if theirs.born == 0 || theirs.saysAs(ours) && !ahead {
		e.agree(theirs)
		return
	}
	mayBeInAnEndedOperation := e.ledger.Operation().ID != 0
	e.expected, e.holding = link.MemoBody, ahead || mayBeInAnEndedOperation
	_ = e.conn.SendMemo(link.MemoAsk, nil) // a link that has ended says so to its handler
}

// takeMemo passes over a memo that no hub signed, so that no cloudlet can stop the hubs or revoke anybody.
func (e *exchange) takeMemo(signed []byte) {
	text, genuine := link.OpenMemo(signed, e.hubKeys())
	reach, err := decodeMemo(text, e.now().UTC())
	if !genuine || err != nil || !e.lacks(reach, headOf(text)) {
		e.agree(head{})
		return
	}
	slog.Warn("a cloudlet remembers more of the cluster's history than the ledger holds", "cloudlet", e.conn.Peer())
	e.expected, e.holding = 0, true
	reach.Facts = headOf(text).tip.Facts
	select {
	case e.recalled <- reach:
	default: // It is asked again on its next link.
	}
}

// agree lets the rounds go ahead with a cloudlet that keeps the memo with this head.
func (e *exchange) agree(kept head) {
	later := func() {
		e.taking.Lock()
		defer e.taking.Unlock()
		if !e.ended {
			e.begin(kept)
			e.passHeld()
		}
	}
	if e.expected, e.holding = 0, true; e.Gate == nil || e.Gate(e.conn, kept.born != 0 && e.current.Load().saysAs(kept), later) {
		e.begin(kept)
	} else {
		e.direct(e.directory())
	}
}

func (e *exchange) begin(kept head) {
	e.holding, e.kept = false, kept
	// A link that has been replaced must not take its successor's place.
	for old, loaded := e.heard.LoadOrStore(e.conn.Peer(), e); loaded && e.conn.Err() == nil && !e.heard.CompareAndSwap(e.conn.Peer(), old, e); {
		old, _ = e.heard.Load(e.conn.Peer())
	}
	e.direct(e.directory())
	e.supply()
}

// direct tells the cloudlet of the hubs, unless it knows them.
func (e *exchange) direct(hubs link.Directory) {
	e.mu.Lock()
	defer e.mu.Unlock()
	// Its settings may name the same hubs, but give no number.
	lacksNumber := e.known.Number == 0 && hubs.Number != 0
	if e.told != 0 && (e.told != hubs.Digest() || lacksNumber) {
		e.told = hubs.Digest()
		_ = e.conn.SendMemo(link.MemoHubs, hubs.Encode()) // Its next link asks again.
	}
}

// supply sends the next piece of the edition that is under way, or else of the current one if the cloudlet is due it.
func (e *exchange) supply() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.resting {
		return
	}
	if len(e.unsent) == 0 {
		m := e.current.Load()
		due := !m.saysAs(e.kept) || m.head != e.kept && rand.IntN(max(len(e.ledger.Fleet()), 1)) < progressKeepers
		if !due || m.born == 0 {
			return
		}
		e.kept, e.unsent = m.head, m.signed
	}
	member, _ := e.ledger.Member(e.conn.Peer())
	budget := max(member.BudgetBytes, config.MinBytes)
	kind, size := byte(link.MemoBody), len(e.unsent)
	if most := int(budget / memoBurst); size > most {
		kind, size = link.MemoPiece, most
	}
	if e.conn.SendMemo(kind, e.unsent[:size]) != nil {
		return
	}
	part := float64(size) / float64(budget)
	e.unsent, e.resting = e.unsent[size:], true
	time.AfterFunc(time.Duration(part*memoShare*float64(e.ledger.FirstRules().Settings.Epoch())), func() {
		e.mu.Lock()
		e.resting = false
		e.mu.Unlock()
		e.supply()
	})
}
