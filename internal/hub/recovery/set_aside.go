package recovery

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/calls"
	"crest/internal/hub/consensus"
	"crest/internal/hub/diskspace"
	"crest/internal/hub/ledger"
	"crest/internal/hub/membership"
	"crest/internal/upgrade/stage"
)

// dropBackup sets aside what a restore left in a folder, if the hub has yet to load it.
func dropBackup(dir string) error {
	_, err := os.Stat(filepath.Join(dir, consensus.BackupFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	_, err = replaceContents(dir, time.Now())
	return err
}

// SetAsideIfReplaced empties a folder that was put back from before a restore, so that the hub catches up.
func SetAsideIfReplaced(k *membership.Keeper) error {
	if k.IsLone() {
		return nil
	}
	replaced, err := consensus.PredatesRestore(k.Config.Dir, k.Witness)
	if err != nil || !replaced {
		return err
	}
	aside, err := replaceContents(k.Config.Dir, time.Now())
	slog.Warn("this hub's folder is from before the cluster was restored, so it is set aside", "to", aside)
	return err
}

// replaceContents moves what dir holds aside, but for the names to keep,
// and returns where, or "" if it held nothing. A staged backup
// takes its place. dir itself stays, since it may be a mount point. Raft's folder goes last: if this
// is cut short, that still shows the rest to be from before the restore.
func replaceContents(dir string, now time.Time, keep ...string) (aside string, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return "", err
	}
	var names []string
	for _, entry := range entries {
		switch name := entry.Name(); {
		case name == stagingDir, name == stage.Dir, name == "lost+found", name == outbox.File, name == outbox.Twin, name == membership.RosterFile, name == diskspace.BallastFile, slices.Contains(keep, name):
		case name == consensus.RaftDir:
			names = append(names, name)
		default:
			names = slices.Insert(names, 0, name)
		}
	}
	if len(names) > 0 {
		aside = filepath.Join(dir, asideName(now))
		if err := os.Mkdir(aside, 0o700); err != nil {
			return "", err
		}
	}
	for _, name := range names {
		if err := os.Rename(filepath.Join(dir, name), filepath.Join(aside, name)); err != nil {
			return aside, err
		}
	}
	for _, name := range []string{ledger.SealedDir, calls.GivenDir, consensus.BackupFile} {
		if err := os.Rename(filepath.Join(dir, stagingDir, name), filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return aside, err
		}
	}
	return aside, durable.Sync(dir)
}

const asideLayout = "replaced-20060102T150405.000"

func asideName(now time.Time) string { return now.UTC().Format(asideLayout) }

// giveWay empties the folder of a hub that has parted from the others, but keeps its ledger for regain.
func giveWay(dir string, now time.Time) (aside string, _ error) {
	parted := filepath.Join(dir, partedDir, asideName(now)+"-ledger")
	if err := ledger.Move(dir, parted); err != nil {
		return "", err
	}
	if err := os.Link(filepath.Join(dir, erasedFile), filepath.Join(parted, erasedFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the ledger that is set aside is kept only until its decisions are back", "error", err)
	}
	return replaceContents(dir, now, partedDir, ledger.SealedDir)
}
