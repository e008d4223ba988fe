package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"crest/internal/base/build"
	"crest/internal/hub/backup"
	"crest/internal/hub/calls"
	"crest/internal/hub/consensus"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/ledger"
	"crest/internal/hub/witness"
	"crest/internal/model/config"
	"crest/internal/model/rules"
	"crest/internal/upgrade/stage"
)

// Restore makes stopped hubs start again from a backup, or from nothing if backup is nil. What their
// folders held is moved aside, to the paths returned, which are "" for those that held nothing.
// It changes nothing unless all are stopped, the backup is sound, and each has room for it.
func Restore(hubs []*config.Hub, backup *backup.Archive, now time.Time) (setAside []string, _ error) {
	first, err := rules.Load(hubs[0].Rules)
	if err != nil {
		return nil, err
	}
	h, err := newStopped(hubs[0])
	if err != nil {
		return nil, err
	}
	witnesses := make([]*witness.Witness, len(hubs))
	for i, cfg := range hubs {
		if witnesses[i], err = witness.Open(cfg.Witness); err != nil {
			return nil, err
		}
		defer witnesses[i].Close()
		staging := filepath.Join(cfg.Dir, stagingDir)
		if err := errors.Join(os.RemoveAll(staging), os.MkdirAll(staging, 0o700)); err != nil {
			return nil, err
		}
		defer os.RemoveAll(staging)
	}
	inBackup := rosterIn(backup, h.Cluster)
	restored := make([]stopped, len(hubs))
	for i, cfg := range hubs {
		if restored[i], err = toRestore(cfg, witnesses[i], inBackup); err != nil {
			return nil, err
		}
	}
	if len(hubs) < len(restored[0].Roster().Hubs) {
		if err := restored[0].requireNoLeader(); err != nil {
			return nil, err
		}
	}
	var kept ledger.Reach
	if backup != nil {
		if kept, err = h.stage(hubs, backup, first); err != nil {
			return nil, err
		}
	}
	for _, w := range witnesses {
		if forgot(w.Record().Reach, kept) && now.Before(fleetclock.FirstPlausible) {
			return nil, fmt.Errorf("the wall clock reads %v, and new IDs must follow from the time; set it first", now.UTC())
		}
	}
	for i, cfg := range hubs {
		reached, leastTerm := witnesses[i].Record().Reach, uint64(0)
		if forgot(reached, kept) {
			// No cluster holds an election every second.
			reached, leastTerm = reached.Join(ledger.BoundAt(now, first.Settings)), uint64(now.Unix())
		}
		reached = reached.Join(h.lastLookAt(cfg))
		// The restore counts as a fact that the backup lacks, so that it is announced even if nothing else is lost.
		reached.Facts = max(reached.Facts, kept.Facts) + 1
		if err := restored[i].SaveIfChanged(); err != nil {
			return setAside, err
		}
		if err := witnesses[i].Restore(reached, leastTerm); err != nil {
			return setAside, err
		}
		aside, err := replaceContents(cfg.Dir, now)
		if err != nil {
			return setAside, err
		}
		setAside = append(setAside, aside)
	}
	return setAside, nil
}

// requireNoLeader refuses to restore one hub of a cluster that runs.
func (h stopped) requireNoLeader() error {
	network, err := h.ListenToPeers()
	if err != nil {
		return err
	}
	defer network.Close()
	if leaders := consensus.Leading(context.Background(), network); len(leaders) > 0 {
		return fmt.Errorf("hub %s leads the cluster, so this hub needs no backup: start it, and it catches up. To go back to a backup, stop every hub first", leaders[0])
	}
	return requireNotShutOut(context.Background(), network)
}

// rosterIn returns the roster in a sound backup of the cluster, or nil. An earlier release's has none.
func rosterIn(archive *backup.Archive, cluster string) *config.Roster {
	if archive == nil {
		return nil
	}
	copied, err := ledger.Survey(archive.Copy())
	if err != nil || !strings.HasPrefix(copied.History, cluster+" ") {
		return nil
	}
	return copied.Hubs
}

// stagingDir, in a hub's folder, holds what a restore is about to put there.
const stagingDir = "restoring"

// stage gives each hub a copy of the backup in its stagingDir, and returns how far that reaches.
func (h stopped) stage(hubs []*config.Hub, archive *backup.Archive, first *rules.Rules) (ledger.Reach, error) {
	var copied ledger.Summary
	reach, err := h.checkBackup(archive.Copy(), first)
	if err == nil {
		copied, err = ledger.Survey(archive.Copy())
	}
	if err != nil {
		return reach, fmt.Errorf("nothing was restored: %w", err)
	}
	for _, cfg := range hubs {
		staged := func(name string) string { return filepath.Join(cfg.Dir, stagingDir, name) }
		if err := archive.Unpack(staged(consensus.BackupFile), staged(ledger.SealedDir), staged(calls.GivenDir)); err != nil {
			return reach, fmt.Errorf("nothing was restored, since hub %s cannot take the backup: %w", cfg.ID, err)
		}
		if speaksAsTheFleet := copied.Dialect == build.Dialect(); speaksAsTheFleet {
			if err := stage.Bequeath(cfg.Dir); err != nil {
				slog.Warn("cannot leave this program for the hub, so install it there if the installed one is older", "hub", cfg.ID, "error", err)
			}
		}
	}
	return reach, nil
}

// lastLookAt returns the reach of the ledger that a hub is about to lose, if it is this cluster's and can still be read.
// It knows more than a witness that was lost, or that an earlier release wrote. It also saves the trace that the hub stopped too soon to write.
func (h stopped) lastLookAt(cfg *config.Hub) ledger.Reach {
	present, err := ledger.OpenReadOnly(cfg.Dir)
	if err != nil {
		return ledger.Reach{}
	}
	defer present.Close()
	if present.CheckCluster(h.Cluster, h.Config.Cloudlets) != nil {
		return ledger.Reach{}
	}
	if hasLaterTrace := traceIn(cfg.Witness, present.Facts()) != nil; !hasLaterTrace {
		saveTrace(cfg.Witness, present)
	}
	return present.Reach()
}

// forgot reports whether a witness is new, or younger than the history in a backup.
func forgot(witnessed, kept ledger.Reach) bool {
	return witnessed.Born == 0 && witnessed.Epoch == 0 || witnessed.Join(kept).Born != witnessed.Born
}

// checkBackup loads a backup into a scratch ledger, as the hub would, and returns how far it reaches.
func (h stopped) checkBackup(backup io.Reader, first *rules.Rules) (reach ledger.Reach, _ error) {
	dir := filepath.Join(h.Config.Dir, stagingDir, "trial")
	defer os.RemoveAll(dir)
	hubLedger, err := ledger.Open(dir, first)
	if err != nil {
		return reach, err
	}
	defer hubLedger.Close()
	if err := hubLedger.Load(backup); err != nil {
		return reach, err
	}
	if err := hubLedger.CheckCluster(h.Cluster, h.Config.Cloudlets); err != nil {
		return reach, fmt.Errorf("%w; use a backup of this cluster, or that one's settings", err)
	}
	if hubLedger.FirstRules().Version() != first.Version() {
		return reach, errors.New("this backup is of a cluster that began with other rules or another fleet; use that cluster's settings")
	}
	return hubLedger.Reach(), nil
}
