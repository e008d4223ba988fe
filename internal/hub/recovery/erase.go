package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/base/durable"
	"crest/internal/hub/calls"
	"crest/internal/hub/consensus"
	"crest/internal/model/operation"
)

// Erase deletes what recoveries have left of the purged operations. That includes all that was set aside between the start of one and its purge.
func (s *Service) Erase(list operation.List) error {
	dir := s.Config.Dir
	if waiting, _ := os.ReadDir(filepath.Join(dir, partedDir)); len(waiting) > 0 { // Most hubs have no such folder.
		return errors.New("the decisions of a ledger that was set aside have yet to be brought back")
	}
	doomed := []string{filepath.Join(dir, consensus.BackupFile), filepath.Join(dir, calls.GivenDir)}
	if t := s.ownTrace(0); t == nil || t.Operation != list.Running().ID {
		doomed = append(doomed, filepath.Join(s.Config.Witness, traceFile))
	}
	for _, id := range list.Purged() {
		for _, r := range s.Ledger.Revocations() {
			doomed = append(doomed, s.revokedCallsPath(r, id))
		}
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		at, notAside := time.Parse(asideLayout, strings.TrimSuffix(entry.Name(), "-ledger"))
		// A hub's wall clock may be off, and an older backup may have been restored since, so a later folder goes too.
		if notAside == nil && slices.ContainsFunc(list.Purged(), func(id operation.ID) bool { return at.After(id.Time().Add(-time.Hour)) }) {
			doomed = append(doomed, filepath.Join(dir, entry.Name()))
		}
	}
	for _, path := range doomed {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return errors.Join(err, durable.Sync(dir), durable.Sync(s.Config.Witness))
}
