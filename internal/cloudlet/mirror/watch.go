package mirror

import (
	"context"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/clock"
	"crest/internal/cloudlet/store"
)

const (
	watchFile = "watch.json"
	// claimLife is how long after a claim the cloudlet is taken to be in step still.
	claimLife = 2*heartbeat + store.TwinPatience
	// unknown is the length of a blind spell whose start the mirror cannot vouch for.
	unknown = time.Duration(math.MaxInt64)
)

// watch is the mirror's proof that the cloudlet acknowledged nothing behind its
// back: it saw the cloudlet's process end in step, and has listened for the next
// one since. Silence proves nothing, as a cloudlet carries on past a cut cable.
//
// Its file is not synced. It holds good for one boot only, an older one proves less,
// and it proves nothing of an older log that is copied in beside it.
type watch struct {
	path    string
	machine clock.Machine
	// head gives the last seq of the mirror's log.
	head func() uint64

	mu sync.Mutex
	// claimed is when the linked cloudlet was last known to be in step, or 0.
	claimed time.Duration
	// quiet is the last uptime at which that proof held, or 0.
	quiet time.Duration
	// listening means that quiet follows the clock.
	listening bool
}

type savedWatch struct {
	Boot  string        `json:"boot"`
	Quiet time.Duration `json:"quiet_ns"`
	Head  uint64        `json:"head"`
}

func newWatch(dir string, machine clock.Machine, head func() uint64) *watch {
	w := &watch{path: filepath.Join(dir, watchFile), machine: machine, head: head}
	var saved savedWatch
	data, _ := os.ReadFile(w.path) // Without it nothing is proved.
	if json.Unmarshal(data, &saved) == nil && saved.Boot == machine.Boot && saved.Quiet <= machine.Uptime() && saved.Head <= head() {
		w.quiet = saved.Quiet
	}
	return w
}

// greeted ends the watch, and returns for how long the mirror has been blind.
func (w *watch) greeted() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	blind := unknown
	if w.quiet != 0 {
		blind = w.machine.Uptime() - w.quiet
	}
	w.claimed, w.quiet, w.listening = 0, 0, false
	_ = os.Remove(w.path) // There may be none.
	return blind
}

// claim notes whether the cloudlet was in step, at some time after the given uptime.
func (w *watch) claim(inStep bool, after time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.claimed = 0; inStep {
		w.claimed = after
	}
}

// hungUp starts the watch, if the cloudlet was in step until now.
func (w *watch) hungUp() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.claimed != 0 {
		w.extend(w.claimed, claimLife)
	}
}

// run keeps the proof fresh until ctx ends.
func (w *watch) run(ctx context.Context) {
	for ctx.Err() == nil {
		sleep.For(ctx, heartbeat)
		w.mu.Lock()
		if w.listening {
			w.extend(w.quiet, startPatience)
		}
		w.mu.Unlock()
	}
}

// extend carries a proof up to the present, unless it is too old, as after a pause.
func (w *watch) extend(from, life time.Duration) {
	now := w.machine.Uptime()
	if w.listening = now-from < life; !w.listening {
		return
	}
	w.quiet = now
	data, _ := json.Marshal(savedWatch{w.machine.Boot, now, w.head()}) // Integers and strings always encode.
	if fresh := w.path + ".new"; os.WriteFile(fresh, data, 0o600) == nil {
		_ = os.Rename(fresh, w.path) // Failing that, a restart proves less.
	}
}
