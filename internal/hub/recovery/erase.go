package recovery

import (
	"encoding/json"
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

// erasedFile, in a hub's folder, lists the purged operations of which that folder has nothing left. It is set aside with the rest.
const erasedFile = "erased"

// Erase deletes what recoveries have left of the purged operations. The caller has deleted all else of them.
// A folder that was set aside goes if it may hold one of them, and stays if the hub had erased them all by then.
func (s *Service) Erase(list operation.List) error {
	dir := s.Config.Dir
	if waiting, _ := os.ReadDir(filepath.Join(dir, partedDir)); len(waiting) > 0 { // Most hubs have no such folder.
		return errors.New("the decisions of a ledger that was set aside have yet to be brought back")
	}
	doomed := []string{filepath.Join(dir, consensus.BackupFile), filepath.Join(dir, calls.GivenDir), filepath.Join(dir, stagingDir)}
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
		path := filepath.Join(dir, entry.Name())
		at, notAside := time.Parse(asideLayout, strings.TrimSuffix(entry.Name(), "-ledger"))
		isDoomedLog := strings.HasPrefix(entry.Name(), consensus.AsideLogPrefix) && mayHoldAny(dir, time.Time{}, list.Purged())
		if isDoomedLog || notAside == nil && mayHoldAny(path, at, list.Purged()) {
			doomed = append(doomed, path)
		}
	}
	for _, path := range doomed {
		err = errors.Join(err, os.RemoveAll(path))
	}
	if err := errors.Join(err, durable.Sync(dir), durable.Sync(s.Config.Witness)); err != nil {
		return err
	}
	erased, err := json.Marshal(list.Purged())
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, erasedFile), erased)
}

// mayHoldAny reports whether a folder that was set aside at some time may have anything of some operations. A zero time is now.
func mayHoldAny(aside string, at time.Time, ids []operation.ID) bool {
	const clockError = time.Hour
	var erased []operation.ID
	if data, err := os.ReadFile(filepath.Join(aside, erasedFile)); err == nil {
		_ = json.Unmarshal(data, &erased) // Then none counts as erased.
	}
	return slices.ContainsFunc(ids, func(id operation.ID) bool {
		return !slices.Contains(erased, id) && (at.IsZero() || at.After(id.Time().Add(-clockError)))
	})
}
