package strays

import (
	"cmp"
	"errors"
	"hash/maphash"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"crest/internal/base/durable"
	"crest/internal/base/wire"
	"crest/internal/model/report"
	"crest/internal/model/roaming"
)

// earlyPerFile is how many endings fill a file. The file before it is kept too.
const earlyPerFile = 1 << 14

// early holds the latest endings of reports that the log lacked, since a copy may yet be resent or carried here.
type early struct {
	path string
	seed maphash.Seed
	// older and newer give the By of each file's endings, by a hash of the rest.
	older, newer map[uint64]report.OriginID
	unsaved      []roaming.Ending
	// isNew is true in a folder without a file, until a hub is told.
	isNew atomic.Bool
}

func openEarly(dir string) *early {
	e := &early{path: filepath.Join(dir, "endings"), seed: maphash.MakeSeed()}
	e.older, e.newer = e.load(e.path+".old"), e.load(e.path)
	_, err := os.Stat(e.path)
	e.isNew.Store(err != nil && len(e.older) == 0)
	return e
}

// begin reports, once, whether the folder is new. It needs no mutex.
func (e *early) begin() bool {
	isNew := e.isNew.Swap(false)
	if isNew {
		_ = appendTo(e.path, nil) // Without a file, the next start is new too.
	}
	return isNew
}

// load reads a file, and cuts off what a crash or a full disk has left unfinished.
func (e *early) load(path string) map[uint64]report.OriginID {
	data, _ := os.ReadFile(path) // There is none at first.
	all, sound := map[uint64]report.OriginID{}, wire.Writer{}
	for in := wire.NewReader(data); in.More(); {
		batch := in.Bytes()
		some, err := roaming.DecodeEndings(batch)
		if err != nil || in.Err() != nil {
			_ = durable.WriteFile(path, sound) // The next save tells of a disk that fails.
			break
		}
		sound.Bytes(batch)
		for _, ending := range some.List {
			all[e.keyOf(ending)] = ending.By
		}
	}
	return all
}

func (e *early) keyOf(ending roaming.Ending) uint64 {
	ending.By = report.OriginID{}
	return maphash.Comparable(e.seed, ending)
}

func (e *early) add(ending roaming.Ending) {
	if key := e.keyOf(ending); e.newer[key].IsZero() && e.older[key].IsZero() {
		e.newer[key], e.unsaved = ending.By, append(e.unsaved, ending)
	}
}

func (e *early) save() {
	if len(e.unsaved) == 0 {
		return
	}
	var batch wire.Writer
	batch.Bytes(roaming.Endings{List: e.unsaved}.Encode())
	err := appendTo(e.path, batch)
	if e.unsaved = nil; len(e.newer) >= earlyPerFile {
		e.older, e.newer = e.newer, map[uint64]report.OriginID{}
		err = errors.Join(err, os.Rename(e.path, e.path+".old"))
	}
	if err != nil {
		slog.Warn("cannot note which reports were replaced elsewhere, so after a restart a late copy of one could count", "error", err)
	}
}

// endingsOf returns those that a report was too late for.
func (e *early) endingsOf(r *report.Report) (due []roaming.Ending) {
	if len(e.older)+len(e.newer) == 0 || r.Reporter == "" {
		return nil
	}
	words := wordsOf(r)
	for _, name := range refOf(r).Names() {
		for _, ending := range []roaming.Ending{{Words: words, Withdrawn: true}, {Words: words}, {}} {
			ending.Report = name
			key := e.keyOf(ending)
			if ending.By = cmp.Or(e.newer[key], e.older[key]); !ending.By.IsZero() {
				due = append(due, ending)
			}
		}
	}
	return due
}

func appendTo(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}
