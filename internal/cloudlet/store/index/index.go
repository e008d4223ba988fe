// Package index maps numbers to numbers, for a log from which all of it can be made again.
//
// New pairs wait in memory. Now and then they are written to a sorted file that never changes, a run,
// along with the newest runs that are no larger. So a lookup reads one block from each of a few runs,
// and a start reads only the part of the log that no run covers.
package index

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// RunPairs is how many pairs wait before they are written.
	RunPairs = 1 << 15
	// mostPairs bounds the time and the free space that a merge takes.
	mostPairs = RunPairs << 7
)

// ErrDamaged means that a run is not as it was written. It has been deleted, so the next Open does without it.
var ErrDamaged = errors.New("the index is damaged")

// Mark is a place in the log, with a checksum by which no other log passes for it.
type Mark struct {
	Place int64
	Seal  uint32
}

// Options says where an index is kept, and for which log.
type Options struct {
	Dir string
	// Seal returns the log's at a place.
	Seal func(place int64) uint32
	// HasRoom reports whether so many more bytes may be written. If it is nil, no file is changed.
	HasRoom func(bytes int) bool
}

// Index is open. One goroutine may add to it, while any find.
type Index struct {
	Options
	damaged atomic.Bool
	// writing is held while a run is written.
	writing sync.Mutex
	// added counts the pairs since that was last tried.
	added int

	mu   sync.RWMutex
	runs []*run
	// Only the last of waiting grows.
	waiting []map[uint64][]uint64
}

// Open keeps the runs that fit the log, and returns the place from which its pairs must be added again.
func Open(o Options) (*Index, int64) {
	x := &Index{Options: o, waiting: []map[uint64][]uint64{{}}}
	files, _ := os.ReadDir(o.Dir) // What cannot be read is made again.
	var spans []span
	for _, file := range files {
		if s, ok := parseSpan(file.Name()); ok && o.Seal(s.to.Place) == s.to.Seal {
			spans = append(spans, s)
		}
	}
	slices.SortFunc(spans, span.compare)
	for _, s := range spans {
		if s.from != x.covered() {
			continue
		}
		if r, err := openRun(o.Dir, s); err == nil {
			x.runs = append(x.runs, r)
		}
	}
	for _, file := range files {
		if !slices.ContainsFunc(x.runs, func(r *run) bool { return r.name() == file.Name() }) {
			x.remove(file.Name())
		}
	}
	return x, x.covered()
}

func (x *Index) covered() int64 {
	if len(x.runs) == 0 {
		return 0
	}
	return x.runs[len(x.runs)-1].to.Place
}

func (x *Index) remove(name string) {
	if x.HasRoom != nil {
		_ = os.Remove(filepath.Join(x.Dir, name)) // The next Open tries again.
	}
}

// Add gives a key one more value, which must be its highest.
func (x *Index) Add(key, value uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	newest := x.waiting[len(x.waiting)-1]
	newest[key] = append(newest[key], value)
	x.added++
}

// Find returns a key's values, rising.
func (x *Index) Find(key uint64) (values []uint64, err error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, r := range x.runs {
		if values, err = r.find(key, values); err != nil {
			return nil, x.condemn(r, err)
		}
	}
	for _, pairs := range x.waiting {
		values = append(values, pairs[key]...)
	}
	return values, nil
}

func (x *Index) condemn(r *run, err error) error {
	x.remove(r.name())
	x.damaged.Store(true)
	return err
}

// Damaged reports whether the index should be opened again.
func (x *Index) Damaged() bool { return x.damaged.Load() }

// Due reports whether enough pairs wait for a Checkpoint.
func (x *Index) Due() bool { return x.added >= RunPairs && x.HasRoom != nil }

// Checkpoint begins to write the waiting pairs, which are those of the log up to a place, unless an earlier one is still at work.
func (x *Index) Checkpoint(place int64) {
	if !x.writing.TryLock() {
		return
	}
	to := Mark{place, x.Seal(place)}
	x.mu.Lock()
	defer x.mu.Unlock()
	frozen := x.waiting
	x.waiting, x.added = append(slices.Clip(frozen), map[uint64][]uint64{}), 0
	go func() {
		defer x.writing.Unlock()
		if err := x.write(frozen, to); err != nil {
			slog.Warn("cannot write the report log's index, so the next start takes longer", "error", err)
		}
	}()
}

func (x *Index) write(frozen []map[uint64][]uint64, to Mark) error {
	fresh := make([]pair, 0, RunPairs+RunPairs/8)
	for _, pairs := range frozen {
		for key, values := range pairs {
			for _, value := range values {
				fresh = append(fresh, pair{key, value})
			}
		}
	}
	slices.SortFunc(fresh, pair.compare)
	kept, count, covers, sources := len(x.runs), len(fresh), span{x.covered(), to}, []*source{{pairs: fresh}}
	for _, r := range slices.Backward(x.runs) {
		if worthMerging := r.count < 2*count && count+r.count <= mostPairs; !worthMerging || !x.HasRoom((count+r.count)*pairBytes) {
			break
		}
		kept, count, covers.from, sources = kept-1, count+r.count, r.from, append(sources, &source{run: r})
	}
	if err := os.Mkdir(x.Dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	merged, err := writeRun(x.Dir, covers, count, func() (pair, error) { return x.takeLeast(sources) })
	if err != nil {
		return err
	}
	x.mu.Lock()
	replaced := x.runs[kept:]
	x.runs, x.waiting = append(x.runs[:kept:kept], merged), slices.Clone(x.waiting[len(frozen):])
	x.mu.Unlock()
	for _, r := range replaced {
		_ = r.file.Close() // It was only read.
		x.remove(r.name())
	}
	return nil
}

// source gives sorted pairs: those at hand, and then its run's from a block on.
type source struct {
	pairs []pair
	run   *run
	block int
}

func (x *Index) takeLeast(sources []*source) (_ pair, err error) {
	var least *source
	for _, s := range sources {
		if len(s.pairs) == 0 && s.run != nil && s.block < len(s.run.lastKeys) {
			if s.pairs, err = s.run.pairs(s.block); err != nil {
				return pair{}, x.condemn(s.run, err)
			}
			s.block++
		}
		if len(s.pairs) > 0 && (least == nil || s.pairs[0].compare(least.pairs[0]) < 0) {
			least = s
		}
	}
	taken := least.pairs[0]
	least.pairs = least.pairs[1:]
	return taken, nil
}

// Wait returns once no Checkpoint is at work.
func (x *Index) Wait() {
	x.writing.Lock()
	defer x.writing.Unlock()
}

// Close waits for a Checkpoint, and begins none.
func (x *Index) Close() {
	x.Wait()
	for _, r := range x.runs {
		_ = r.file.Close() // It was only read.
	}
}
