package mirror

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/outbox"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
	"crest/internal/model/operation"
)

const (
	// startPatience is how long a starting cloudlet waits for its mirror, which
	// after a power cut is starting too.
	startPatience = 3 * time.Second
	// The pause between calls doubles. It stays within the lease, so that a clone's
	// calls keep the mirror contested.
	shortestPause = 50 * time.Millisecond
	longestPause  = lease / 3
	// nearlyInStep is how many reports a mirror may lack after the cloudlet's crash.
	nearlyInStep = 20_000
)

// Keeper is the cloudlet's side. It sets the store's mode, keeps the mirror in
// step, and repairs the log from it.
type Keeper struct {
	log      *store.Store
	address  string
	tls      *tls.Config
	instance uint64
	behind   atomic.Bool
	progress atomic.Pointer[operation.Progress]

	// started is when this process began to keep the log.
	started time.Time
	// accounted means that the time before this process can hide no loss: the
	// mirror has vouched for it, or the log has been marked.
	accounted bool
	// short means that the mirror has shown reports which this disk has yet to take.
	short bool
	// claimed is nil unless the mirror has been told that it has every acknowledged
	// report. It can be sure only that this was said after the request before.
	claimed atomic.Pointer[time.Time]

	tookRules atomic.Bool
	outbox    atomic.Pointer[outbox.Box]

	// alone is when the store stops waiting for a mirror that does not answer.
	alone time.Time
	pause time.Duration
	// damaged means that the log needs a repair. The last attempt ended at tried.
	damaged bool
	tried   time.Time

	mu     sync.Mutex
	linked bool
	held   uint64
	fault  error
}

// NewKeeper prepares to keep log, which was opened as mirrored, on the holder of mirrorKey.
func NewKeeper(log *store.Store, keyFile, address, mirrorKey string) (*Keeper, error) {
	config, err := link.PairTLS(keyFile, mirrorKey, protocol)
	now := time.Now()
	return &Keeper{log: log, address: address, tls: config, instance: rand.Uint64(), started: now, alone: now.Add(startPatience)}, err
}

// Run works until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for ; ; sleep.For(ctx, k.pause) {
		err := k.converse(ctx)
		if ctx.Err() != nil {
			return
		}
		k.log.TwinLost()
		k.noteFault(err)
		k.pause = min(max(2*k.pause, shortestPause), longestPause)
		if err := k.carryOn(ctx, err); err != nil && ctx.Err() == nil {
			slog.Error("cannot carry on without the mirror", "error", err)
		}
	}
}

// carryOn chooses the store's mode while the mirror is of no use. Only a log with
// no sign of loss may give out seqs, and only if no other process is doing so.
func (k *Keeper) carryOn(ctx context.Context, cause error) error {
	position, _ := k.log.Position()
	mode, _ := k.log.Mode()
	switch {
	case mode == store.Paused && time.Now().Before(k.alone):
		return nil
	case k.contested() || k.short || !position.Whole():
		return k.hold(ctx)
	}
	// Damage to the retry index needs nothing from the mirror.
	k.repair(ctx, store.RepairPause, func(uint64) (*store.Extract, error) { return nil, cause })
	if mode == store.Numbering {
		return nil
	}
	return k.log.Resume(ctx)
}

func (k *Keeper) hold(ctx context.Context) error {
	if mode, _ := k.log.Mode(); mode == store.Holding {
		return nil
	}
	slog.Error("the next seq is not known, so reports are held without one, and are not ranked; see GET /v1/status")
	return k.log.Suspend(ctx, store.Holding)
}

// repair mends the log if it is damaged, and the last attempt is a pause ago.
func (k *Keeper) repair(ctx context.Context, pause time.Duration, fetch store.Fetch) {
	damage, _ := k.log.Damage()
	select {
	case <-damage:
		k.damaged = true
	default:
	}
	if k.damaged && time.Since(k.tried) >= pause {
		k.damaged = k.log.Repair(ctx, fetch) != nil
		k.tried = time.Now()
	}
}

// converse reconciles the two logs, and then follows the cloudlet's until something fails.
func (k *Keeper) converse(ctx context.Context) error {
	s, theirs, err := connect(ctx, k.address, k.tls, k.instance)
	if err != nil {
		return err
	}
	defer s.close()
	defer k.claimed.Store(nil)
	k.noteLinked(s.held)
	// No process acknowledges a report within startPatience of its start.
	k.accounted = k.accounted || theirs.blind-time.Since(k.started) < startPatience
	k.repair(ctx, lease, s.fetch)
	if err := k.reconcile(ctx, s, theirs.Position); err != nil {
		return err
	}
	if err := k.resume(ctx, s); err != nil {
		return err
	}
	return k.follow(ctx, s)
}

// resume lets reports in. A mirror that lacks little is put in step first, so
// that the first receipts wait for it.
func (k *Keeper) resume(ctx context.Context, s *session) error {
	if mode, _ := k.log.Mode(); mode != store.Numbering && k.log.Head() <= s.held+nearlyInStep {
		k.log.TwinHolds(0)
	}
	return k.log.Resume(ctx)
}

func (k *Keeper) follow(ctx context.Context, s *session) error {
	beat := time.NewTicker(heartbeat)
	defer beat.Stop()
	_, photos := k.log.Damage()
	now := make(chan struct{})
	close(now)
	for moved := (<-chan struct{})(now); ; {
		var err error
		select {
		case <-ctx.Done():
			return ctx.Err()
		case photo := <-photos:
			err = s.pullPhoto(k.log, photo)
		case ask := <-k.log.PhotoAsks():
			var all bool
			all, err = s.pushPhotos(k.log, ask.Photos)
			ask.Sent <- all
		case <-beat.C:
			k.repair(ctx, lease, s.fetch)
			if err = k.ping(ctx, s, k.covered()); !k.covered() {
				moved = now
			}
			if err == nil {
				err = cmp.Or(s.pushRules(k.log), k.askProgress(s))
			}
		case <-moved:
			var more bool
			_, moved = k.log.Position()
			if more, err = k.send(ctx, s); more {
				moved = now
			}
		}
		if err != nil {
			return err
		}
	}
}

// send pushes what the mirror lacks, and reports whether there is more to do.
func (k *Keeper) send(ctx context.Context, s *session) (more bool, err error) {
	if position, _ := k.log.Position(); position.Commit == s.commit && k.covered() {
		return false, nil
	}
	began := time.Now()
	extract, err := s.push(k.log)
	if err != nil {
		return false, err
	}
	k.noteWorking(s.held)
	commit, complete := extract.Completes()
	if !complete {
		return true, nil
	}
	s.commit = commit
	// A mirror that is merely slow would otherwise hold up every other receipt.
	if !k.log.TwinInStep() && time.Since(began) > store.TwinPatience/2 {
		return true, nil
	}
	if !k.log.TwinHolds(commit) {
		k.claimed.Store(nil)
		return true, nil // Receipts that were sent during this push did not wait for it.
	}
	if k.covered() {
		return false, nil
	}
	return false, k.ping(ctx, s, true)
}

// covered reports whether the mirror has every acknowledged report, and has been told so.
func (k *Keeper) covered() bool { return k.claimed.Load() != nil && k.log.TwinInStep() }

// ping tells the mirror whether it has every acknowledged report, and learns of
// a clone. Neither process is ranked while both are running.
func (k *Keeper) ping(ctx context.Context, s *session, inStep bool) error {
	claim := new(s.asked)
	err := s.ping(inStep)
	if !inStep || err != nil {
		claim = nil
	}
	k.claimed.Store(claim)
	if !errors.Is(err, errRival) {
		return err
	}
	k.noteFault(err)
	for ; errors.Is(err, errRival); err = s.ping(false) {
		if err := k.hold(ctx); err != nil {
			return err
		}
		sleep.For(ctx, heartbeat)
	}
	if err != nil {
		return err
	}
	k.noteWorking(s.held)
	return k.log.Resume(ctx)
}
