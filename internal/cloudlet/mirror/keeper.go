package mirror

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/link"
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

// Status is what an operator is told about the mirror.
type Status struct {
	// State is in-step, catching-up, restoring, down or contested.
	State string `json:"state"`
	// Unmirrored is how many reports the mirror is not known to have.
	Unmirrored uint64 `json:"unmirrored"`
	Error      string `json:"error,omitempty"`
}

// NewKeeper prepares to keep log, which was opened as mirrored, on the holder of mirrorKey.
func NewKeeper(log *store.Store, keyFile, address, mirrorKey string) (*Keeper, error) {
	config, err := link.PairTLS(keyFile, mirrorKey, protocol)
	return &Keeper{log: log, address: address, tls: config, instance: rand.Uint64(), alone: time.Now().Add(startPatience)}, err
}

// Status is safe to call while Run runs.
func (k *Keeper) Status() Status {
	k.mu.Lock()
	defer k.mu.Unlock()
	head := k.log.Head()
	status := Status{State: "catching-up", Unmirrored: head - min(k.held, head)}
	if k.fault != nil {
		status.Error = k.fault.Error()
	}
	switch mode, _ := k.log.Mode(); {
	case k.contested():
		status.State = "contested"
	case !k.linked:
		status.State = "down"
	case mode != store.Numbering:
		status.State = "restoring"
	case k.log.TwinInStep():
		status.State = "in-step"
	}
	return status
}

func (k *Keeper) noteLinked(held uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.linked, k.held = true, held
}

// noteWorking follows proof that the mirror takes this process's reports.
func (k *Keeper) noteWorking(held uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.linked, k.held, k.fault, k.pause = true, held, nil, 0
}

// noteFault keeps a clone on record until the mirror works again, since only the
// mirror can tell that it has gone.
func (k *Keeper) noteFault(err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.linked = false; k.contested() {
		return
	}
	if k.fault == nil || errors.Is(err, errRival) {
		slog.Warn("cannot use the mirror", "address", k.address, "error", err)
	}
	k.fault = err
}

// contested needs mu, except on Run's goroutine.
func (k *Keeper) contested() bool { return errors.Is(k.fault, errRival) }

// Run works until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for ; ; sleep(ctx, k.pause) {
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
	case k.contested() || !position.Whole():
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
	s, theirs, err := dial(ctx, k.address, k.tls, k.instance)
	if err != nil {
		return err
	}
	defer s.close()
	k.noteLinked(s.held)
	k.repair(ctx, lease, s.fetch)
	if err := reconcile(ctx, k.log, s, theirs); err != nil {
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
		case <-beat.C:
			k.repair(ctx, lease, s.fetch)
			err = k.ping(ctx, s)
		case <-moved:
			var more bool
			_, moved = k.log.Position()
			if more, err = k.send(s); more {
				moved = now
			}
		}
		if err != nil {
			return err
		}
	}
}

// send pushes what the mirror lacks, and reports whether there is more to do.
func (k *Keeper) send(s *session) (more bool, err error) {
	if position, _ := k.log.Position(); position.Commit == s.commit && k.log.TwinInStep() {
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
	k.log.TwinHolds(commit)
	return false, nil
}

// ping also learns of a clone. Neither process is ranked while both are running.
func (k *Keeper) ping(ctx context.Context, s *session) error {
	_, err := s.call(ping, nil)
	if !errors.Is(err, errRival) {
		return err
	}
	k.noteFault(err)
	for ; errors.Is(err, errRival); _, err = s.call(ping, nil) {
		if err := k.hold(ctx); err != nil {
			return err
		}
		sleep(ctx, heartbeat)
	}
	if err != nil {
		return err
	}
	k.noteWorking(s.held)
	return k.log.Resume(ctx)
}
