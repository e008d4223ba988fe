package hub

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

// giveWay empties the folder of a hub that has parted from the others, but keeps its ledger for regain.
func giveWay(dir string, now time.Time) (aside string, _ error) {
	if err := ledger.Move(dir, filepath.Join(dir, partedDir, asideName(now)+"-ledger")); err != nil {
		return "", err
	}
	return replaceContents(dir, now, partedDir, ledger.SealedDir)
}

// regain brings back the decisions of each ledger in partedDir, and then sets that aside too.
func (h *hub) regain(ctx context.Context) error {
	waiting := filepath.Join(h.cfg.Dir, partedDir)
	entries, _ := os.ReadDir(waiting) // Most hubs have none.
	for _, entry := range entries {
		dir := filepath.Join(waiting, entry.Name())
		err := ledger.ErrUnavailable
		for errors.Is(err, ledger.ErrUnavailable) || errors.Is(err, ranking.ErrFetching) {
			if !sleep.For(ctx, 200*time.Millisecond) {
				return nil
			}
			if h.isLevel() {
				err = h.regainFrom(dir, ledger.Trust{})
			}
		}
		if err == nil {
			err = os.Rename(dir, filepath.Join(h.cfg.Dir, entry.Name()))
		}
		if err != nil {
			slog.Error("cannot bring back the decisions of a ledger that was set aside; the next start tries again", "dir", dir, "error", err)
			h.lookout.unregained.Store(true)
		}
	}
	return nil
}

func (h *hub) regainFrom(dir string, trust ledger.Trust) error {
	parted, err := ledger.OpenReadOnly(dir)
	if err != nil {
		return err
	}
	defer parted.Close()
	decisions, err := h.ledger.RegainWith(parted, trust)
	if err == nil {
		slog.Info("the decisions that the other hubs went on without are submitted again; `crest status` names any that could not stand", "decisions", decisions)
	}
	return err
}

// isLevel reports whether the ledger is now the one that the other hubs share.
func (h *hub) isLevel() bool {
	return h.node != nil && !h.node.Status().FreshAt.IsZero() && h.withheld() == nil
}

// lostDecisions names those that have lately been dropped.
func (h *hub) lostDecisions() (troubles []health.Trouble) {
	since := h.ledger.FirstRules().Settings.EpochOf(h.clock.now().Add(-droppedShownFor))
	for _, d := range h.ledger.Dropped() {
		if d.Epoch >= since {
			troubles = append(troubles, health.DecisionLost.At(h.cfg.ID, fmt.Sprintf(
				"The %s by %s at %s was lost when a hub was put back or left out, and has not come back: %s. Make it again if it is still right.",
				d.What, d.By, d.At.UTC().Format("Jan 2 15:04 UTC"), d.Why)))
		}
	}
	return troubles
}
