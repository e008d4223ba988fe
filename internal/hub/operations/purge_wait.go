package operations

import (
	"context"
	"fmt"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/model/operation"
)

// Someone's "this is not a drill" may wait at one cloudlet, while their plea lies in the drill at another. A purge would delete that plea for good.

// awaitDenials refuses while some cloudlet may have such words from before the end of a drill. It gives a sound link the time to bring them.
func (s *Service) awaitDenials(ctx context.Context, drill operation.Operation) error {
	for began := time.Now(); ; {
		unheard, err := s.mayHaveDenials(ctx, drill)
		switch {
		case err != nil:
			return fmt.Errorf("%w: %w", ledger.ErrUnavailable, err)
		case len(unheard) == 0:
			return nil
		case time.Since(began) >= pleaTime || !sleep.For(ctx, noteGap):
			const reason = "someone at %s may have said that %q was no drill, and a purge would delete their plea; wait until those cloudlets are back and have sent their calls, or retire them"
			return &ledger.Conflict{Reason: fmt.Sprintf(reason, someOf(unheard), drill.Title())}
		}
	}
}

// mayHaveDenials names the cloudlets in service that have yet to leave a drill, or to send the denials that they had then.
func (s *Service) mayHaveDenials(ctx context.Context, drill operation.Operation) ([]string, error) {
	progress := s.Ledger.Progress()
	cursors, err := s.Calls.Cursors(ctx)
	return slices.DeleteFunc(s.inService(), func(id string) bool {
		p, cursor := progress[operation.CloudletNode(id)], cursors[id]
		isUnsent := func(seq uint64) bool { return !cursor.Has(seq) }
		return p.Running > drill.ID && !slices.ContainsFunc(p.Denials, isUnsent)
	}), err
}
