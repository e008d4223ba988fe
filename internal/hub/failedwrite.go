package hub

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
)

// stopAfterFailedWrite returns the ledger's failure, or nil when ctx ends. Only a new start can tell
// whether that write took effect, and calls wait until then. The hub first waits for its disks
// to take writes again: it can serve readers meanwhile, and must save its budgets as it stops.
func (h *hub) stopAfterFailedWrite(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-h.ledger.Failed():
	}
	for sleep.Tick(ctx, time.Second) {
		if takesWrites(h.cfg.Dir) && takesWrites(h.cfg.Witness) {
			return h.ledger.Err()
		}
	}
	return nil
}

func takesWrites(dir string) bool {
	path := filepath.Join(dir, "trial")
	defer os.Remove(path)
	return durable.WriteFile(path, make([]byte, 1<<20)) == nil
}
