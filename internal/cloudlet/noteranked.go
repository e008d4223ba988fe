package cloudlet

import (
	"log/slog"

	"crest/internal/cloudlet/ranked"
	"crest/internal/rounds"
	"crest/internal/step/tally"
)

// noteRanked takes a task that has been answered. The caller holds u.mu.
func (u *uplink) noteRanked(task *rounds.Task, cut uint64) {
	if task.Sums == nil || task.At() != tally.Final {
		return
	}
	if err := ranked.Note(u.held.dir, u.log, task.Rules.Settings, cut); err != nil {
		slog.Debug("cannot note which reports are ranked", "error", err)
	}
}
