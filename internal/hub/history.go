package hub

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/wire"
	"crest/internal/hub/ledger"
	"crest/internal/hub/steward"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/model/health"
)

const (
	// A memo takes at most one part in memoShare of a link's budget over time, and one in memoBurst of an epoch's.
	memoShare = 20
	memoBurst = 4
	// progressKeepers is about how many cloudlets are told of each new edition that has the same lists. One
	// is enough to reveal a hub that was put back, witness and all, from an image.
	progressKeepers = 6
	// Calls and photos add to the ledger all the time. They alone make an edition so often an epoch, and so often in a row.
	minorEditions, minorBurst = 12, 6
	// maxHeld is well above the one message that a cloudlet sends unasked.
	maxHeld = 8
	// directoryCheck is how soon the cloudlets are told of a change of the hubs.
	directoryCheck = 200 * time.Millisecond
)

var (
	errOutOfTurn = errors.New("the cloudlet spoke out of turn")
	errOutdated  = errors.New("a cloudlet knows of later hubs than this one does, and is left to those; install this hub's current settings")
)

// history has the cloudlets remember what must outlast the hubs' own disks, and
// compares what each remembers with the ledger. journal/cluster-identity.md has the reasons.
type history struct {
	ledger    *ledger.Ledger
	hubKeys   func() []string
	directory func() link.Directory
	listener  *link.Listener
	now       func() time.Time
	current   atomic.Pointer[memo]
	minor     *rate.Limiter
	// recalled takes the first memo that goes beyond the ledger.
	recalled chan ledger.Reach
	// heard holds, by ID, the last exchange of each cloudlet that remembers nothing beyond it.
	heard sync.Map
	// turnedAway holds the IDs of the cloudlets that know of later hubs.
	turnedAway sync.Map
	// steward keeps each health.Report, and waiting is told the number of waiting calls that comes with it.
	steward *steward.Steward
	waiting func(cloudlet string, calls int)
}

// memo is one edition. It is empty until the history has begun.
type memo struct {
	head
	signed []byte
	// steps is how many the ledger had.
	steps uint64
}

// recall is the error that ends a hub's links when a cloudlet remembers more than the ledger.
type recall struct{ reach ledger.Reach }

func (*recall) Error() string { return "a cloudlet remembers more than the ledger holds" }

func newHistory(hubLedger *ledger.Ledger, hubKeys func() []string, directory func() link.Directory, listener *link.Listener, now func() time.Time, waiting func(string, int)) *history {
	h := &history{ledger: hubLedger, hubKeys: hubKeys, directory: directory, listener: listener, now: now, waiting: waiting, recalled: make(chan ledger.Reach, 1)}
	h.minor = rate.NewLimiter(rate.Every(hubLedger.FirstRules().Settings.Epoch()/minorEditions), minorBurst)
	h.steward = steward.New(hubLedger, now)
	h.current.Store(&memo{})
	h.update()
	return h
}

// run keeps the memo up with the ledger, until ctx ends or it returns a recall.
func (h *history) run(ctx context.Context) error {
	for told := uint32(0); ; {
		changed := h.ledger.Changed()
		h.update()
		if hubs := h.directory(); hubs.Digest() != told {
			for _, e := range h.heard.Range {
				e.(*exchange).direct(hubs)
			}
			told = hubs.Digest()
		}
		select {
		case <-ctx.Done():
			return nil
		case reach := <-h.recalled:
			return &recall{reach}
		case <-changed:
		case <-time.After(directoryCheck):
		}
	}
}

func (h *history) update() {
	steps, _, _ := h.ledger.Head()
	reach, was := h.ledger.Reach(), h.current.Load()
	text := encodeMemo(reach, h.ledger.Tip())
	now := headOf(text)
	isMinor := now.saysAs(was.head) && now.progress == was.progress && steps == was.steps
	if reach.Born == 0 || now == was.head || isMinor && !h.minor.Allow() {
		return
	}
	h.current.Store(&memo{now, h.listener.SignMemo(text), steps})
	for _, e := range h.heard.Range {
		e.(*exchange).supply()
	}
}

func (h *history) running() int64 { return h.ledger.FirstRules().Settings.EpochOf(h.now()) }

// unheard counts the cloudlets that could call, and those of them that have not.
func (h *history) unheard() (silent, all int) {
	running := h.running()
	for _, m := range h.ledger.Fleet() {
		if m.PublicKey == "" || m.Revoked || m.RetiredBy(running) {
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
func (h *history) limitedAt(cloudlet string) int64 { return int64(h.steward.Word(cloudlet).Limited) }

// troubles lists what the cloudlets in service last said was wrong with them.
func (h *history) troubles() (all []health.Trouble) {
	running := h.running()
	for _, m := range h.ledger.Fleet() {
		if !m.Revoked && !m.RetiredBy(running) {
			all = append(all, h.steward.Word(m.ID).Troubles(m.ID)...)
		}
	}
	return all
}

// exchange is the hub's side of the exchange on one link.
type exchange struct {
	*history
	conn *link.Conn
	// pass takes the rounds' messages, and last the cause of the link's end.
	pass func([]byte, error)
	// expected is the kind of message that the cloudlet owes, or 0.
	expected byte
	// holding keeps the rounds' messages in held, while the cloudlet may know more than the ledger.
	holding bool
	held    [][]byte
	ended   bool

	mu sync.Mutex
	// kept is the head of the memo that the cloudlet has, or will once unsent has followed. resting is true for a while after a piece was sent.
	kept    head
	unsent  []byte
	resting bool
	// told is the digest of the link.Directory that the cloudlet has or was sent, or 0 if it keeps none. known is what it has confirmed.
	told  uint32
	known link.Known
}

func (h *history) meet(conn *link.Conn, asker *dispatch.Asker, pass func([]byte, error)) *exchange {
	h.steward.Meet(conn.Peer(), asker)
	h.waiting(conn.Peer(), 0)
	return &exchange{history: h, conn: conn, pass: pass, expected: link.MemoHead}
}

// take is the link's handler.
func (e *exchange) take(msg []byte, err error) {
	if e.ended {
		return
	}
	if err == nil {
		err = e.sort(msg)
	}
	if e.ended = err != nil; e.ended {
		e.pass(nil, err)
	} else if !e.holding {
		for _, msg := range e.held {
			e.pass(msg, nil)
		}
		e.held = nil
	}
}

func (e *exchange) sort(msg []byte) error {
	switch kind, content := link.ParseMemo(msg); {
	case kind == link.MemoHealth:
		report, err := health.Decode(content)
		if err != nil {
			return errors.Join(err, e.conn.Close())
		}
		e.steward.Hear(e.conn.Peer(), report)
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
		slog.Error(errOutdated.Error(), "cloudlet", e.conn.Peer())
		e.turnedAway.Store(e.conn.Peer(), true)
		go e.listener.Revoke(e.conn.Peer())
		return errOutdated
	}
	e.steward.HearPinned(e.conn.Peer(), known.Pinned)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.known = known
	return nil
}

// isOutdatedBy reports whether this hub leads alone, although the hubs have changed since its roster, and since any restore.
func (h *history) isOutdatedBy(known link.Known) bool {
	hubs := h.directory()
	return len(hubs.Keys) == 1 && !known.TrustsOnly(hubs.Keys[0]) && known.Number > max(hubs.Number, h.ledger.Reach().Guessed)
}

// isOutdated reports whether most of the fleet has told of later hubs. No few cloudlets can make it true.
func (h *history) isOutdated() bool {
	count := 0
	for range h.turnedAway.Range {
		count++
	}
	if count == 0 {
		return false
	}
	_, all := h.unheard()
	return 2*count > all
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
	e.expected, e.holding = link.MemoBody, ahead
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

// lacks reports whether a memo shows that the ledger has lost something.
func (h *history) lacks(remembered ledger.Reach, at head) bool {
	own := h.ledger.Reach()
	return !h.ledger.AccountsFor(at.tip, h.running()) || !own.Covers(remembered) || at.progress > progress(own)
}

// agree lets the rounds go ahead with a cloudlet that keeps the memo with this head.
func (e *exchange) agree(kept head) {
	e.expected, e.holding, e.kept = 0, false, kept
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
