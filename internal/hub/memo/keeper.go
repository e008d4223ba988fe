// Package memo has the cloudlets remember what must outlast the hubs' own disks. Keeper gives them
// the memo, and notices one that remembers more than the ledger. format.go has its bytes.
package memo

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/hub/steward"
	"crest/internal/link"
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
	directoryCheck = time.Second
)

var (
	errOutOfTurn = errors.New("the cloudlet spoke out of turn")
	// ErrOutdated means that this hub was left behind by a change of the hubs.
	ErrOutdated = errors.New("a cloudlet knows of later hubs than this one does, and is left to those; install this hub's current settings")
)

// Keeper has the cloudlets remember what must outlast the hubs' own disks, and
// compares what each remembers with the ledger. journal/cluster-identity.md has the reasons.
type Keeper struct {
	ledger    *ledger.Ledger
	hubKeys   func() []string
	directory func() link.Directory
	listener  *link.Listener
	now       func() time.Time
	current   atomic.Pointer[edition]
	minor     *rate.Limiter
	// recalled takes the first memo that goes beyond the ledger.
	recalled chan ledger.Reach
	// heard holds, by ID, the last exchange of each cloudlet that remembers nothing beyond it.
	heard sync.Map
	// turnedAway holds the IDs of the cloudlets that know of later hubs.
	turnedAway sync.Map
	// Steward keeps each health.Report, and waiting is told the number of waiting calls that comes with it.
	Steward *steward.Steward
	waiting func(cloudlet string, calls int)
	// Gate, if it is set before Meet, decides when a link's rounds and memos may begin.
	Gate Gate
}

// Gate returns true if they may at once, and else calls later from another goroutine, if ever. hasMemo means that the cloudlet's lists are the current ones.
type Gate func(conn *link.Conn, hasMemo bool, later func()) (now bool)

// edition is one edition of the memo. It is empty until the history has begun.
type edition struct {
	head
	signed []byte
	// steps is how many the ledger had.
	steps uint64
}

// Recall is the error that ends a hub's links when a cloudlet remembers more than the ledger.
type Recall struct{ Reach ledger.Reach }

func (*Recall) Error() string { return "a cloudlet remembers more than the ledger holds" }

// NewKeeper returns the keeper for one term of a leader.
func NewKeeper(hubLedger *ledger.Ledger, hubKeys func() []string, directory func() link.Directory, listener *link.Listener, now func() time.Time, waiting func(string, int)) *Keeper {
	k := &Keeper{ledger: hubLedger, hubKeys: hubKeys, directory: directory, listener: listener, now: now, waiting: waiting, recalled: make(chan ledger.Reach, 1)}
	k.minor = rate.NewLimiter(rate.Every(hubLedger.FirstRules().Settings.Epoch()/minorEditions), minorBurst)
	k.Steward = steward.New(hubLedger, now)
	k.current.Store(&edition{})
	k.update()
	return k
}

// Run keeps the memo up with the ledger, until ctx ends or it returns a Recall.
func (k *Keeper) Run(ctx context.Context) error {
	for told := uint32(0); ; {
		changed := k.ledger.Changed()
		k.update()
		if hubs := k.directory(); hubs.Digest() != told {
			for _, e := range k.heard.Range {
				e.(*exchange).direct(hubs)
			}
			told = hubs.Digest()
		}
		select {
		case <-ctx.Done():
			return nil
		case reach := <-k.recalled:
			return &Recall{reach}
		case <-changed:
		case <-time.After(sleep.ToTick(directoryCheck)):
		}
	}
}

func (k *Keeper) update() {
	steps, _, _ := k.ledger.Head()
	reach, was := k.ledger.Reach(), k.current.Load()
	text := encodeMemo(reach, k.ledger.Tip())
	now := headOf(text)
	isMinor := now.saysAs(was.head) && now.progress == was.progress && steps == was.steps
	if reach.Born == 0 || now == was.head || isMinor && !k.minor.Allow() {
		return
	}
	k.current.Store(&edition{now, k.listener.SignMemo(text), steps})
	for _, e := range k.heard.Range {
		e.(*exchange).supply()
	}
}

func (k *Keeper) running() int64 { return k.ledger.FirstRules().Settings.EpochOf(k.now()) }

// Unheard counts the cloudlets that could call, and those of them that have not.
func (k *Keeper) Unheard() (silent, all int) {
	running := k.running()
	for _, m := range k.ledger.Fleet() {
		if m.PublicKey == "" || m.Revoked || m.RetiredBy(running) {
			continue
		}
		if _, ok := k.heard.Load(m.ID); !ok {
			silent++
		}
		all++
	}
	return silent, all
}

// LimitedAt returns how many reports have lately met a cloudlet's limit on new reporters.
func (k *Keeper) LimitedAt(cloudlet string) int64 { return int64(k.Steward.Word(cloudlet).Limited) }

// Troubles lists what the cloudlets in service last said was wrong with them.
func (k *Keeper) Troubles() (all []health.Trouble) {
	running := k.running()
	for _, m := range k.ledger.Fleet() {
		if !m.Revoked && !m.RetiredBy(running) {
			all = append(all, k.Steward.Word(m.ID).Troubles(m.ID)...)
		}
	}
	return all
}

// isOutdatedBy reports whether this hub leads alone, although the hubs have changed since its roster, and since any restore.
func (k *Keeper) isOutdatedBy(known link.Known) bool {
	hubs := k.directory()
	return len(hubs.Keys) == 1 && !known.TrustsOnly(hubs.Keys[0]) && known.Number > max(hubs.Number, k.ledger.Reach().Guessed)
}

// IsOutdated reports whether most of the fleet has told of later hubs. No few cloudlets can make it true.
func (k *Keeper) IsOutdated() bool {
	count := 0
	for range k.turnedAway.Range {
		count++
	}
	if count == 0 {
		return false
	}
	_, all := k.Unheard()
	return 2*count > all
}

// lacks reports whether a memo shows that the ledger has lost something.
func (k *Keeper) lacks(remembered ledger.Reach, at head) bool {
	own := k.ledger.Reach()
	return !k.ledger.AccountsFor(at.tip, k.running()) || !own.Covers(remembered) || at.progress > progress(own)
}

// HasRecall reports whether Run is about to return a Recall.
func (k *Keeper) HasRecall() bool { return len(k.recalled) > 0 }

// KnownBy returns what a cloudlet has said that it knows of the hubs, on its last link.
func (k *Keeper) KnownBy(cloudlet string) (_ link.Known, hasSaid bool) {
	e, hasSaid := k.heard.Load(cloudlet)
	if !hasSaid {
		return link.Known{}, false
	}
	return e.(*exchange).knowledge(), true
}
