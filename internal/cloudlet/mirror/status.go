package mirror

import (
	"errors"
	"log/slog"
	"time"

	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
)

// Status is safe to call while Run runs.
func (k *Keeper) Status() status.Copy {
	k.mu.Lock()
	defer k.mu.Unlock()
	head := k.log.Head()
	known := status.Copy{State: "catching-up", Unmirrored: head - min(k.held, head)}
	if k.fault != nil {
		known.Error = k.fault.Error()
	}
	switch mode, _ := k.log.Mode(); {
	case k.contested():
		known.State = "contested"
	case !k.linked:
		known.State = "down"
	case mode != store.Numbering:
		known.State = "restoring"
	case k.safeToStop() && k.hasAllDecisions():
		known.State = "in-step"
	}
	return known
}

// safeToStop reports whether the mirror would vouch for a process that ended
// now. After a pause it would not, until it has heard two requests.
func (k *Keeper) safeToStop() bool {
	claimed := k.claimed.Load()
	return claimed != nil && time.Since(*claimed) < claimLife-heartbeat && k.log.TwinInStep()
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
