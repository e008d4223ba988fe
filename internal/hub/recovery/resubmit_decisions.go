package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/model/health"
	"crest/internal/model/ranking"
)

const (
	// partedDir, in a hub's folder, has a folder for each ledger that the cluster went on without, until its decisions are back.
	partedDir = "parted"
	// droppedShownFor is how long the status names a decision that could not be brought back.
	droppedShownFor = 24 * time.Hour
)

// regain brings back the decisions of each ledger in partedDir, and then sets that aside too.
func (s *Service) regain(ctx context.Context) error {
	waiting := filepath.Join(s.Config.Dir, partedDir)
	entries, _ := os.ReadDir(waiting) // Most hubs have none.
	for _, entry := range entries {
		dir := filepath.Join(waiting, entry.Name())
		err := ledger.ErrUnavailable
		for errors.Is(err, ledger.ErrUnavailable) || errors.Is(err, ranking.ErrFetching) {
			if !sleep.For(ctx, 200*time.Millisecond) {
				return nil
			}
			if s.IsLevel() {
				err = s.regainFrom(dir, ledger.Trust{})
			}
		}
		if err == nil {
			err = os.Rename(dir, filepath.Join(s.Config.Dir, entry.Name()))
		}
		if err != nil {
			slog.Error("cannot bring back the decisions of a ledger that was set aside; the next start tries again", "dir", dir, "error", err)
			s.unregained.Store(true)
		}
	}
	return nil
}

func (s *Service) regainFrom(dir string, trust ledger.Trust) error {
	parted, err := ledger.OpenReadOnly(dir)
	if err != nil {
		return err
	}
	defer parted.Close()
	decisions, err := s.Ledger.RegainWith(parted, trust)
	if err == nil {
		slog.Info("the decisions that the other hubs went on without are submitted again; `crest status` names any that could not stand", "decisions", decisions)
	}
	return err
}

// IsLevel reports whether the ledger is now the one that the other hubs share.
func (s *Service) IsLevel() bool {
	return s.Members.Node != nil && !s.Members.Node.Status().FreshAt.IsZero() && s.Withheld() == nil
}

// LostDecisions names those that have lately been dropped.
func (s *Service) LostDecisions() (troubles []health.Trouble) {
	since := s.Ledger.FirstRules().Settings.EpochOf(s.Clock.Now().Add(-droppedShownFor))
	for _, d := range s.Ledger.Dropped() {
		if d.Epoch >= since {
			troubles = append(troubles, health.DecisionLost.At(s.Config.ID, fmt.Sprintf(
				"The %s by %s at %s was lost when a hub was put back or left out, and has not come back: %s. Make it again if it is still right.",
				d.What, d.By, d.At.UTC().Format("Jan 2 15:04 UTC"), d.Why)))
		}
	}
	return troubles
}
