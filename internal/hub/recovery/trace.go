package recovery

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/durable"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/model/ranking"
)

// traceFile, beside the witness, holds a ledger.Trace.
const traceFile = "trace"

// tracePatience is how long the largest trace takes on the slowest link between hubs.
const tracePatience = 20 * time.Second

// traceBeyond gives a hub's trace, if that has more facts than the number given.
var traceBeyond = peers.Method[uint64, []byte]("/trace")

// keepTrace writes the trace after each ranking, until ctx ends. No ranking waits for it.
func (s *Service) keepTrace(ctx context.Context) error {
	var traced *ranking.Ranking
	for {
		changed := s.Ledger.Changed()
		// A ledger that is behind its witness would overwrite what it is about to need.
		if latest := s.Ledger.Latest(); latest != traced && s.Withheld() == nil {
			traced = latest
			saveTrace(s.Config.Witness, s.Ledger)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}

// saveTrace replaces the trace beside a witness with a ledger's own, unless that ledger is of an operation
// that has ended. The running one is then about to begin again, from the trace that is there.
func saveTrace(witnessDir string, l *ledger.Ledger) {
	if l.HoldsEndedOperation() || l.Latest() == nil {
		return
	}
	packed, err := l.Trace().Pack()
	if err == nil {
		err = durable.WriteFile(filepath.Join(witnessDir, traceFile), packed)
	}
	if err != nil {
		slog.Warn("cannot note the latest events beside the witness, so a restore would give them new IDs", "error", err)
	}
}

// ownTrace returns nil unless the hub has a trace with more facts than that.
func (s *Service) ownTrace(beyond uint64) *ledger.Trace { return traceIn(s.Config.Witness, beyond) }

func traceIn(witnessDir string, beyond uint64) *ledger.Trace {
	packed, err := os.ReadFile(filepath.Join(witnessDir, traceFile))
	var t *ledger.Trace
	if err == nil {
		t, err = ledger.UnpackTrace(packed)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the latest events beside the witness", "error", err)
	}
	if t == nil || t.Facts <= beyond {
		return nil
	}
	return t
}

// ShareTrace offers the trace to the other hubs.
func (s *Service) ShareTrace(network *peers.Network) {
	traceBeyond.Serve(network, func(facts uint64) ([]byte, error) {
		if t := s.ownTrace(facts); t != nil {
			return t.Pack()
		}
		return nil, nil
	})
}

// NewestTrace returns the trace that goes furthest beyond so many facts, of any hub that answers, or nil.
func (s *Service) NewestTrace(ctx context.Context, facts uint64) *ledger.Trace {
	newest := s.ownTrace(facts)
	if s.Members.Network == nil {
		return newest
	}
	ctx, cancel := context.WithTimeout(ctx, tracePatience)
	defer cancel()
	for _, other := range s.Members.Network.Others() {
		if newest != nil {
			facts = newest.Facts
		}
		packed, _ := traceBeyond.Await(ctx, s.Members.Network, other, facts) // then there is none
		if t, err := ledger.UnpackTrace(packed); err == nil {
			newest = t
		}
	}
	return newest
}
