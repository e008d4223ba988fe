package hub

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/durable"
	"crest/internal/hub/consensus"
	"crest/internal/hub/ledger"
	"crest/internal/hub/witness"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// Restore makes stopped hubs start again from a backup, or from nothing if
// backup is "". What their folders held is moved aside, to the paths returned.
// It changes nothing unless all are stopped and the backup is sound.
func Restore(hubs []*config.Hub, backup string, now time.Time) (setAside []string, _ error) {
	first, err := rules.Load(hubs[0].Rules)
	if err != nil {
		return nil, err
	}
	h, err := newHub(hubs[0])
	if err != nil {
		return nil, err
	}
	var kept ledger.Reach
	var source *os.File // stays open, since it may lie in a folder that is moved aside
	if backup != "" {
		if source, err = os.Open(backup); err != nil {
			return nil, err
		}
		defer source.Close()
		if kept, err = h.checkBackup(source, first); err != nil {
			return nil, fmt.Errorf("%s: %w", backup, err)
		}
	}
	witnesses := make([]*witness.Witness, len(hubs))
	for i, cfg := range hubs {
		if witnesses[i], err = witness.Open(cfg.Witness); err != nil {
			return nil, err
		}
		defer witnesses[i].Close()
		if forgot(witnesses[i].Record().Reach, kept) && now.Before(firstPlausible) {
			return nil, fmt.Errorf("the wall clock reads %v, and new IDs must follow from the time; set it first", now.UTC())
		}
	}
	for i, cfg := range hubs {
		reached := witnesses[i].Record().Reach
		if forgot(reached, kept) {
			reached = reached.Join(reachBy(now, first.Settings))
		}
		// The restore counts as a fact that the backup lacks, so that it is announced even if nothing else is lost.
		reached.Facts = max(reached.Facts, kept.Facts) + 1
		if err := witnesses[i].NoteReach(reached); err != nil {
			return setAside, err
		}
		aside := filepath.Join(cfg.Dir, "replaced-"+now.UTC().Format("20060102T150405.000"))
		if err := errors.Join(moveContents(cfg.Dir, aside), witnesses[i].ForgetPromises()); err != nil {
			return setAside, err
		}
		if setAside = append(setAside, aside); backup != "" {
			if err := copyFile(source, filepath.Join(cfg.Dir, consensus.BackupFile)); err != nil {
				return setAside, err
			}
		}
	}
	return setAside, nil
}

// forgot reports whether a witness is new, or younger than the history in a backup.
func forgot(witnessed, kept ledger.Reach) bool {
	return witnessed.Born == 0 && witnessed.Epoch == 0 || witnessed.Join(kept).Born != witnessed.Born
}

// reachBy bounds how far a ledger can have come, for a hub whose witness is lost
// too. No cluster gives out a thousand IDs or announcements a second.
func reachBy(now time.Time, s rules.Settings) ledger.Reach {
	bound := uint64(max(now.UnixMilli(), 0))
	return ledger.Reach{Guessed: max(now.UnixMilli(), 1), Incarnation: ranking.Incarnation{Epoch: s.EpochOf(now) - 1, LastID: bound, LastChange: bound}}
}

// checkBackup loads a backup into a scratch ledger, as the hub would, and returns how far it reaches.
func (h *hub) checkBackup(backup io.Reader, first *rules.Rules) (reach ledger.Reach, _ error) {
	dir, err := os.MkdirTemp("", "crest-restore-")
	if err != nil {
		return reach, err
	}
	defer os.RemoveAll(dir)
	hubLedger, err := ledger.Open(dir, first)
	if err != nil {
		return reach, err
	}
	defer hubLedger.Close()
	if err := hubLedger.Load(backup); err != nil {
		return reach, err
	}
	if err := hubLedger.CheckCluster(h.cluster, h.cfg.Cloudlets); err != nil {
		return reach, fmt.Errorf("%w; use a backup of this cluster, or that one's settings", err)
	}
	if hubLedger.FirstRules().Version() != first.Version() {
		return reach, errors.New("this backup is of a cluster that began with other rules or another fleet; use that cluster's settings")
	}
	return hubLedger.Reach(), nil
}

// loadBackup gives a lone hub the backup that Restore left for it, if any.
func (h *hub) loadBackup() error {
	path := filepath.Join(h.cfg.Dir, consensus.BackupFile)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	if err := h.ledger.Load(file); err != nil {
		return err
	}
	return os.Remove(path)
}

// moveContents leaves dir itself in place, since it may be a mount point.
func moveContents(dir, into string) error {
	if err := os.MkdirAll(into, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); path != into {
			err = errors.Join(err, os.Rename(path, filepath.Join(into, entry.Name())))
		}
	}
	return err
}

func copyFile(from *os.File, to string) error {
	return durable.Replace(to, func(w io.Writer) error {
		_, err := io.Copy(w, io.NewSectionReader(from, 0, math.MaxInt64))
		return err
	})
}
