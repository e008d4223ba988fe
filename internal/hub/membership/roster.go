// Package membership knows which hubs there are. Keeper has the roster on disk, also at a hub that is stopped.
// Service changes it, and tells the hubs and cloudlets that have missed a change.
package membership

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
	"slices"
	"strings"
	"sync/atomic"

	"crest/internal/base/durable"
	"crest/internal/hub/consensus"
	"crest/internal/hub/peers"
	"crest/internal/hub/witness"
	"crest/internal/link"
	"crest/internal/model/config"
)

// This file decides what a starting hub is: alone, or one of which hubs. Its settings, its witness, its state folder and any backup
// each say so, and any of them may be old or lost. The newest roster wins. journal/bugs/bug-founder-runs-alone-again.md has the reasons.

// RosterFile has the newest roster that a hub knows. One copy lies with the witness, and one in the state folder.
const RosterFile = "hubs.json"

// ErrResized means that the settings and the hub's records disagree on whether it is alone.
var ErrResized = errors.New("this hub has run with another number of hubs; install its current settings, and use `crest hubs` to change that number")

// keptRoster is what a RosterFile holds.
type keptRoster struct {
	// Cluster is empty in the file of an earlier release.
	Cluster string `json:"cluster,omitempty"`
	config.Roster
}

// Keeper has a hub's roster.
type Keeper struct {
	Config *config.Hub
	// Cluster is the cluster's ID.
	Cluster string
	// Witness must be set before Load.
	Witness *witness.Witness

	current atomic.Pointer[config.Roster]
	// successors, if set, are the hubs that the cloudlets are to follow instead.
	successors atomic.Pointer[config.Roster]
}

// NewKeeper returns a keeper with the roster of the hub's settings, until Load.
func NewKeeper(cfg *config.Hub) (*Keeper, error) {
	own, err := link.PublicKey(cfg.Key)
	if err != nil {
		return nil, err
	}
	k := &Keeper{Config: cfg, Cluster: config.ClusterID(cfg.Cluster, cfg.Keys(own))}
	k.current.Store(new(cfg.FirstRoster(own)))
	return k, nil
}

// LoadForRestore takes the roster that a stopped hub would have after a restore.
func (k *Keeper) LoadForRestore(inBackup *config.Roster) error {
	// A restore is the remedy for a damaged log, but must not make a second cluster of one hub.
	if k.Load(inBackup) != nil && k.IsLone() {
		return ErrResized
	}
	if k.Roster().Number > 0 {
		k.current.Store(new(k.Roster().Refounded()))
	}
	if k.IsDismissed() {
		return fmt.Errorf("hub %s was removed from the cluster; restore %s instead, with the current settings", k.Config.ID, strings.Join(k.Roster().Founders, ", "))
	}
	return nil
}

// Load gives a hub whose witness is open the newest roster of which it has any record.
// It fails if that would let a hub run alone which has had others.
func (k *Keeper) Load(inBackup *config.Roster) error {
	besideWitness, witnessErr := k.readRoster(k.Config.Witness)
	inFolder, folderErr := k.readRoster(k.Config.Dir)
	var logErr error
	if witnessIsCurrent := besideWitness != nil && !k.Witness.Copied(); inFolder == nil && !witnessIsCurrent {
		inFolder, logErr = k.loggedRoster()
	}
	if err := errors.Join(witnessErr, folderErr, logErr); err != nil {
		if cmp.Or(besideWitness, inFolder, inBackup) == nil {
			return err
		}
		slog.Warn("one record of the hubs cannot be read, so this hub goes by its other", "error", err)
	}
	for _, kept := range []*config.Roster{inBackup, besideWitness, inFolder} {
		if kept != nil && kept.Number >= max(k.Roster().Number, 1) {
			k.current.Store(new(k.Config.Overlay(*kept)))
		}
	}
	if k.IsLone() && k.HasHadOthers() {
		return ErrResized
	}
	return nil
}

// IsLone is false for a hub that has ever had others, which keeps a log even when it is alone again.
func (k *Keeper) IsLone() bool { return k.Roster().Number == 0 && len(k.Roster().Hubs) == 1 }

// HasHadOthers reports whether the hub has ever run as one of several.
func (k *Keeper) HasHadOthers() bool {
	return k.Witness.Record().Seeded || consensus.HasRun(k.Config.Dir)
}

// readRoster returns nil if the folder has no roster of this cluster.
func (k *Keeper) readRoster(dir string) (*config.Roster, error) {
	path := filepath.Join(dir, RosterFile)
	var kept keptRoster
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &kept)
	}
	isForeign := err == nil && kept.Cluster != "" && kept.Cluster != k.Cluster
	if isForeign || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w; put another hub's in its place", path, err)
	}
	return &kept.Roster, nil
}

// loggedRoster returns the last roster in the hubs' log, or nil. The log names no cluster, so the roster must share a key with the settings.
func (k *Keeper) loggedRoster() (*config.Roster, error) {
	logged, err := consensus.LoggedRoster(k.Config.Dir)
	if err != nil || !logged.HasHad(append(k.Roster().Keys(), k.Config.FormerKeys...)) {
		return nil, err
	}
	return &logged, nil
}

// Save makes a roster the hub's own, once both copies have it.
func (k *Keeper) Save(next config.Roster) error {
	text, err := json.MarshalIndent(keptRoster{k.Cluster, next}, "", "  ")
	if err != nil {
		return err
	}
	for _, dir := range []string{k.Config.Dir, k.Config.Witness} {
		path := filepath.Join(dir, RosterFile)
		if was, _ := os.ReadFile(path); bytes.Equal(was, text) {
			continue
		}
		if err := durable.WriteFile(path, text); err != nil {
			return err
		}
	}
	k.current.Store(&next)
	return nil
}

// Roster returns the newest that the hub knows.
func (k *Keeper) Roster() config.Roster { return *k.current.Load() }

// Directory returns the hubs that cloudlets should trust and call.
func (k *Keeper) Directory() link.Directory {
	roster := cmp.Or(k.successors.Load(), k.current.Load())
	d := link.Directory{Number: roster.Number, Links: []string{}}
	for _, m := range slices.Concat(roster.Hubs, roster.Former) {
		if m.State != config.Joining && m.State != config.Voting {
			d.Gone = append(d.Gone, m.Link)
		} else if d.Keys = append(d.Keys, m.PublicKey); m.Link != "" {
			d.Links = append(d.Links, m.Link)
		}
	}
	return d
}

// MemoKeys returns every key that may have signed a cloudlet's memo.
func (k *Keeper) MemoKeys() []string { return slices.Concat(k.Config.FormerKeys, k.Roster().Keys()) }

// IsDismissed reports whether this hub is among the former ones.
func (k *Keeper) IsDismissed() bool { return k.Roster().FindFormer(k.Config.ID).ID != "" }

// ListenToPeers opens the port for the other hubs of the roster.
func (k *Keeper) ListenToPeers() (*peers.Network, error) {
	settings := *k.Config
	settings.Enter(k.Roster())
	return peers.Listen(&settings)
}

// SaveIfChanged keeps none that `crest init` wrote, since the settings have that.
func (k *Keeper) SaveIfChanged() error {
	if k.Roster().Number == 0 {
		return nil
	}
	return k.Save(k.Roster())
}

// IsRemoved is true from when this hub begins to leave the cluster.
func (k *Keeper) IsRemoved() bool {
	state := k.Roster().Find(k.Config.ID).State
	return state == config.Leaving || state == ""
}

// Version returns a value that is equal for as long as the roster stays the same.
func (k *Keeper) Version() *config.Roster { return k.current.Load() }
