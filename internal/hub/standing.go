package hub

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"crest/internal/base/durable"
	"crest/internal/hub/consensus"
	"crest/internal/hub/witness"
	"crest/internal/model/config"
)

// This file decides what a starting hub is: alone, or one of which hubs. Its settings, its witness, its state folder and any backup
// each say so, and any of them may be old or lost. The newest roster wins. journal/bug-founder-runs-alone-again.md has the reasons.

// rosterFile has the newest roster that a hub knows. One copy lies with the witness, and one in the state folder.
const rosterFile = "hubs.json"

var errResized = errors.New("this hub has run with another number of hubs; install its current settings, and use `crest hubs` to change that number")

// keptRoster is what a rosterFile holds.
type keptRoster struct {
	// Cluster is empty in the file of an earlier release.
	Cluster string `json:"cluster,omitempty"`
	config.Roster
}

// takeStanding gives a hub whose witness is open the newest roster of which it has any record.
// It fails if that would let a hub run alone which has had others.
func (h *hub) takeStanding(inBackup *config.Roster) error {
	besideWitness, witnessErr := h.readRoster(h.cfg.Witness)
	inFolder, folderErr := h.readRoster(h.cfg.Dir)
	var logErr error
	if witnessIsCurrent := besideWitness != nil && !h.witness.Copied(); inFolder == nil && !witnessIsCurrent {
		inFolder, logErr = h.loggedRoster()
	}
	if err := errors.Join(witnessErr, folderErr, logErr); err != nil {
		if cmp.Or(besideWitness, inFolder, inBackup) == nil {
			return err
		}
		slog.Warn("one record of the hubs cannot be read, so this hub goes by its other", "error", err)
	}
	for _, kept := range []*config.Roster{inBackup, besideWitness, inFolder} {
		if kept != nil && kept.Number >= max(h.roster().Number, 1) {
			h.hubs.current.Store(new(h.cfg.Overlay(*kept)))
		}
	}
	if h.isLone() && h.hasHadOthers() {
		return errResized
	}
	return nil
}

// isLone is false for a hub that has ever had others, which keeps a log even when it is alone again.
func (h *hub) isLone() bool { return h.roster().Number == 0 && len(h.roster().Hubs) == 1 }

func (h *hub) hasHadOthers() bool { return h.witness.Record().Seeded || consensus.HasRun(h.cfg.Dir) }

// readRoster returns nil if the folder has no roster of this cluster.
func (h *hub) readRoster(dir string) (*config.Roster, error) {
	path := filepath.Join(dir, rosterFile)
	var kept keptRoster
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &kept)
	}
	isForeign := err == nil && kept.Cluster != "" && kept.Cluster != h.cluster
	if isForeign || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w; put another hub's in its place", path, err)
	}
	return &kept.Roster, nil
}

// loggedRoster returns the last roster in the hubs' log, or nil. The log names no cluster, so the roster must share a key with the settings.
func (h *hub) loggedRoster() (*config.Roster, error) {
	logged, err := consensus.LoggedRoster(h.cfg.Dir)
	if err != nil || !logged.HasHad(append(h.roster().Keys(), h.cfg.FormerKeys...)) {
		return nil, err
	}
	return &logged, nil
}

// toRestore returns a stopped hub with the roster that it would have after a restore.
func toRestore(cfg *config.Hub, w *witness.Witness, inBackup *config.Roster) (*hub, error) {
	h, err := newHub(cfg)
	if err != nil {
		return nil, err
	}
	// A restore is the remedy for a damaged log, but must not make a second cluster of one hub.
	if h.witness = w; h.takeStanding(inBackup) != nil && h.isLone() {
		return nil, errResized
	}
	if h.roster().Number > 0 {
		h.hubs.current.Store(new(h.roster().Refounded()))
	}
	if h.roster().FindFormer(cfg.ID).ID != "" {
		return nil, fmt.Errorf("hub %s was removed from the cluster; restore %s instead, with the current settings", cfg.ID, strings.Join(h.roster().Founders, ", "))
	}
	return h, nil
}

// saveRoster makes a roster the hub's own, once both copies have it.
func (h *hub) saveRoster(next config.Roster) error {
	text, err := json.MarshalIndent(keptRoster{h.cluster, next}, "", "  ")
	if err != nil {
		return err
	}
	for _, dir := range []string{h.cfg.Dir, h.cfg.Witness} {
		path := filepath.Join(dir, rosterFile)
		if was, _ := os.ReadFile(path); bytes.Equal(was, text) {
			continue
		}
		if err := durable.WriteFile(path, text); err != nil {
			return err
		}
	}
	h.hubs.current.Store(&next)
	return nil
}
