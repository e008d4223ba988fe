// Package ranked keeps, beside a cloudlet's log, which of its reports it has counted for a hub's ranking.
//
// A cut passes over reports that left the window while the link was down, and they count only in a
// revision that may never come. So only those that were still in the window when a cut reached them
// are noted. The file is not synced: without it, reports are merely not known to have counted.
package ranked

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"crest/internal/cloudlet/store"
	"crest/internal/model/rules"
)

const file = "ranked.json"

// run is the reports after After up to Through, where the log had Hash.
type run struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	Hash    uint64 `json:"hash"`
}

// Runs are in the order of the log.
type Runs []run

// Has reports whether a ranking is known to have counted a report.
func (r Runs) Has(seq uint64) bool {
	i := sort.Search(len(r), func(i int) bool { return r[i].Through >= seq })
	return i < len(r) && r[i].After < seq
}

// Load returns the runs in dir that are of this log.
func Load(dir string, log *store.Store) (runs Runs) {
	data, _ := os.ReadFile(filepath.Join(dir, file))
	if json.Unmarshal(data, &runs) != nil {
		return nil
	}
	// A hash vouches for all that is before it.
	for i, last := range slices.Backward(runs) {
		if hash, err := log.Hash(last.Through); err == nil && hash == last.Hash {
			return runs[:i+1]
		}
	}
	return nil
}

// Note records that a hub has been given the sums of an epoch that ends at cut.
func Note(dir string, log *store.Store, settings rules.Settings, cut uint64) error {
	now, known := log.Now()
	runs := Load(dir, log)
	next := run{Through: cut}
	if len(runs) > 0 {
		next.After = runs[len(runs)-1].Through
	}
	if !known || cut <= next.After {
		return nil
	}
	// That epoch has ended, so its window began no later than this.
	firstEpoch := settings.EpochOf(now) - int64(settings.Window)
	next.After += uint64(sort.Search(int(cut-next.After), func(i int) bool {
		saved, err := log.Get(next.After + 1 + uint64(i))
		return err == nil && !saved.Received.IsZero() && (settings.Window == rules.WindowAll || settings.EpochOf(saved.Received) >= firstEpoch)
	}))
	if next.After == cut {
		return nil
	}
	var err error
	if next.Hash, err = log.Hash(cut); err != nil {
		return err
	}
	if last := len(runs) - 1; last >= 0 && runs[last].Through == next.After {
		next.After, runs = runs[last].After, runs[:last]
	}
	data, _ := json.Marshal(append(runs, next)) // Integers always encode.
	path := filepath.Join(dir, file)
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
