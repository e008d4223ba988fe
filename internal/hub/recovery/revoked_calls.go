package recovery

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/durable"
	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
)

// After a restore, cloudlets send their calls again. A revoked one cannot, since its key may be a thief's.
// So each hub copies the calls that it had from such a cloudlet into a file beside its witness, and a restore takes them from there.

const revokedCallsRetry = 5 * time.Second

// keepRevokedCalls returns once ctx ends.
func (s *Service) keepRevokedCalls(ctx context.Context) {
	// settled has the files whose calls the ledger's present incarnation is known to hold.
	settled, incarnation := map[string]bool{}, time.Time{}
	for {
		changed, retry := s.Ledger.Changed(), (<-chan time.Time)(nil)
		if now := s.Ledger.RebornAt(); !now.Equal(incarnation) {
			settled, incarnation = map[string]bool{}, now
		}
		for _, r := range s.Ledger.Revocations() {
			path := s.revokedCallsPath(r, s.Ledger.Operation().ID)
			if settled[path] {
				continue
			}
			if s.Withheld() == nil && !s.Ledger.HoldsEndedOperation() {
				err := s.settleRevokedCalls(ctx, r.Cloudlet, path)
				if settled[path] = err == nil; err == nil {
					continue
				}
				slog.Warn("cannot yet keep or bring back the calls of a revoked cloudlet", "cloudlet", r.Cloudlet, "error", err)
				changed = nil
			}
			retry = time.After(revokedCallsRetry)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-retry:
		}
	}
}

// revokedCallsPath differs for each operation, so that no call comes back in a later one.
func (s *Service) revokedCallsPath(r ledger.Revocation, in operation.ID) string {
	name := fmt.Sprintf("calls-%.8x", sha256.Sum256([]byte(r.Cloudlet+" "+r.PublicKey)))
	if in != 0 {
		name += fmt.Sprint("-", in)
	}
	return filepath.Join(s.Config.Witness, name)
}

// settleRevokedCalls commits those of the file's calls that the ledger lacks. Without a sound file, it writes one.
func (s *Service) settleRevokedCalls(ctx context.Context, cloudlet, path string) error {
	var kept []*call.Quote
	if data, err := os.ReadFile(path); err == nil && json.Unmarshal(data, &kept) == nil {
		if err := s.Calls.CatchUp(ctx, calls.Patience); err != nil {
			return err
		}
		return s.Calls.Hold(kept, s.Clock.Now())
	}
	kept, err := callsFrom(ctx, s.Ledger, cloudlet)
	if err != nil {
		return err
	}
	data, err := json.Marshal(kept)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data)
}

// callsFrom returns a cloudlet's messages in the journal of calls, but for entries that no hub can read.
func callsFrom(ctx context.Context, l *ledger.Ledger, cloudlet string) (quotes []*call.Quote, _ error) {
	for n := range l.CallEntries() {
		entry, err := l.CallEntry(n + 1)
		if errors.Is(err, ranking.ErrUnreadable) && !errors.Is(err, ranking.ErrFetching) {
			continue
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		for _, q := range entry.Messages() {
			if q.Producer == cloudlet {
				quotes = append(quotes, q)
			}
		}
	}
	return quotes, nil
}
