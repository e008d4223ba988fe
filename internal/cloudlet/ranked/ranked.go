// Package ranked keeps, beside a cloudlet's log, which of its reports a hub's ranking has counted.
//
// Only the hub's word of a committed ranking shows that, since an answer may be lost. The file is
// not synced: without it, reports are merely not known to have counted.
package ranked

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"crest/internal/cloudlet/store"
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

// Last returns the highest seq that is known to have counted, or 0.
func (r Runs) Last() uint64 {
	if len(r) == 0 {
		return 0
	}
	return r[len(r)-1].Through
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

// Note records that a committed ranking has counted the reports after one seq, up to its cut.
func Note(dir string, log *store.Store, after, cut uint64) error {
	known := Load(dir, log)
	if cut <= after || slices.ContainsFunc(known, func(r run) bool { return r.After <= after && cut <= r.Through }) {
		return nil
	}
	hash, err := log.Hash(cut)
	if err != nil {
		return err
	}
	known = append(known, run{after, cut, hash})
	slices.SortFunc(known, func(a, b run) int { return cmp.Compare(a.After, b.After) })
	runs := Runs{known[0]}
	for _, next := range known[1:] {
		if last := &runs[len(runs)-1]; next.After > last.Through {
			runs = append(runs, next)
		} else if next.Through > last.Through {
			last.Through, last.Hash = next.Through, next.Hash
		}
	}
	return save(filepath.Join(dir, file), runs)
}

func save(path string, list any) error {
	data, _ := json.Marshal(list) // Integers always encode.
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
