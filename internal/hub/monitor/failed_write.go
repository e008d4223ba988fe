package monitor

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
)

// StopAfterFailedWrite returns the ledger's failure, or nil when ctx ends. Only a new start can tell
// whether that write took effect, and calls wait until then. The hub first waits for its disks
// to take writes again: it can serve readers meanwhile, and must save its budgets as it stops.
func (m *Monitor) StopAfterFailedWrite(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-m.Ledger.Failed():
	}
	for sleep.Tick(ctx, time.Second) {
		if takesWrites(m.Config.Dir) && takesWrites(m.Config.Witness) {
			return m.Ledger.Err()
		}
	}
	return nil
}

func takesWrites(dir string) bool {
	path := filepath.Join(dir, "trial")
	defer os.Remove(path)
	return durable.WriteFile(path, make([]byte, 1<<20)) == nil
}
