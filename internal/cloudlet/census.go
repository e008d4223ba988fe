package cloudlet

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/durable"
	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/cloudlet/store"
	"crest/internal/step/tally"
)

// censusFiles keep each closing's census in a file of its own.
// If a file is lost or is of other reports, the hub sends the scope again.
type censusFiles struct{ log *store.Store }

const censusFolder = "closings"

func (f censusFiles) path(scope entries.Digest) string {
	return filepath.Join(f.log.Dir(), censusFolder, fmt.Sprintf("%016x", uint64(scope)))
}

// Census returns nil for one that is lost, or is of other reports.
func (f censusFiles) Census(scope entries.Digest) *tally.Census {
	data, _ := os.ReadFile(f.path(scope))
	record := readBound(wire.NewReader(data), f.log)
	if census := tally.ReadCensus(record); record.End() == nil {
		return census
	}
	return nil
}

// keep makes some censuses durable. It writes them side by side, since syncs that overlap share one flush of the disk.
func (f censusFiles) keep(censuses tally.Censuses) {
	const atOnce = 64
	if len(censuses) == 0 {
		return
	}
	var writing errgroup.Group
	writing.SetLimit(atOnce)
	err := durable.MakeDir(filepath.Dir(f.path(0)))
	for _, scope := range slices.Sorted(maps.Keys(censuses)) {
		writing.Go(func() error { return f.write(scope, censuses[scope]) })
	}
	if err := cmp.Or(err, writing.Wait()); err != nil {
		slog.Warn("cannot keep which reports a ruling closed; the hub will send its scope again", "error", err)
	}
}

func (f censusFiles) write(scope entries.Digest, census *tally.Census) error {
	file, err := bound(f.log, max(census.Through, census.Late.Through), census.Write)
	if err != nil {
		return err
	}
	return durable.WriteFile(f.path(scope), file)
}

// within returns the censuses that may have a report of a window.
func (f censusFiles) within(window *tally.Window) tally.Censuses {
	files, _ := os.ReadDir(filepath.Dir(f.path(0))) // There may be none.
	all := tally.Censuses{}
	for _, file := range files {
		scope, _ := strconv.ParseUint(file.Name(), 16, 64) // Census finds nothing for any other file.
		if census := f.Census(entries.Digest(scope)); census != nil && max(census.Through, census.Late.Through) > tally.Start(window.Cuts) {
			all[entries.Digest(scope)] = census
		}
	}
	return all
}

// closed returns a window with the censuses that a scheme needs, or false if one is lost.
func (f censusFiles) closed(window *tally.Window, scheme *tally.Scheme) (*tally.Window, bool) {
	closed := *window
	closed.Censuses = tally.Censuses{}
	needs := scheme.Needs(window.Cuts)
	hasLate := len(needs) > 0 && window.LastLate() != 0
	for _, closing := range needs {
		// A closing from before the window bears on which reports count only if some were carried in.
		if _, inWindow := window.Cuts.Closed[closing.Ruling]; !inWindow && !hasLate {
			continue
		}
		census := window.Censuses[closing.Scope.Digest]
		if census == nil {
			census = f.Census(closing.Scope.Digest)
		}
		if closed.Censuses[closing.Scope.Digest] = census; census == nil {
			return nil, false
		}
	}
	return &closed, true
}
