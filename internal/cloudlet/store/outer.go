package store

import (
	"log/slog"
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
)

// Option changes how a log is opened.
type Option func(*Store)

// WithWitness keeps how far the log has come in a file outside its folder, and so
// notices a folder that is emptied or put back from a copy. A file that was written
// for another owner is started again.
func WithWitness(path, owner string) Option {
	return func(s *Store) { s.outerPath, s.owner = path, xxhash.Sum64String(owner) }
}

// keptLogs is how many logs the outer witness remembers, so that an earlier folder can be put back.
const keptLogs = 8

// progress is how far one log has come.
type progress struct {
	logID, reach uint64
	held         span
}

// outerWitness holds its owner, a progress for each log with the newest last, and a
// CRC-32C, all within one sector. A nil one knows nothing.
type outerWitness struct {
	*note
	owner uint64
	logs  [keptLogs]progress
}

func openOuterWitness(path string, owner uint64) *outerWitness {
	if path == "" {
		return nil
	}
	n, content, err := openNote(path)
	if err != nil {
		slog.Error(`cannot open the witness, so an emptied or rolled-back folder may go unnoticed; set "witness" to a file that can be written`, "error", err)
		return nil
	}
	w := &outerWitness{note: n, owner: owner}
	payload, _ := verify(nil, content)
	if in := wire.NewReader(payload); in.Fixed64() == owner {
		for i := range w.logs {
			w.logs[i] = progress{in.Fixed64(), in.Fixed64(), span{in.Fixed64(), in.Fixed64()}}
		}
	}
	return w
}

func (w *outerWitness) save() error {
	var out wire.Writer
	out.Fixed64(w.owner)
	for _, p := range w.logs {
		for _, n := range []uint64{p.logID, p.reach, p.held.After, p.held.Through} {
			out.Fixed64(n)
		}
	}
	return w.write(newEntry("", nil, out).value)
}

func (w *outerWitness) find(logID uint64) int {
	return slices.IndexFunc(w.logs[:], func(p progress) bool { return p.logID == logID })
}

// correct compares a state from the disk with how far its log had come, or for an empty
// one, the log before it. What it lacks is given up, unless a twin may restore it, and it
// then goes on as another log. correct reports whether it does.
func (w *outerWitness) correct(saved *state, restorable bool) (lost bool) {
	if w == nil {
		return false
	}
	i := w.find(saved.LogID)
	if empty := saved.Head == 0 && saved.Held.Through == 0; i < 0 && empty {
		i = keptLogs - 1
	} else if i < 0 {
		return false
	}
	known := w.logs[i]
	gone := span{max(known.held.After, saved.Held.Through), known.held.Through}.count()
	if restorable {
		saved.Reach = max(saved.Reach, known.reach)
	} else {
		gone += known.reach - min(saved.Reach, known.reach)
	}
	saved.lose(int(gone))
	return gone > 0
}

func (w *outerWitness) record(now state) error {
	p := progress{now.LogID, now.Reach, now.Held}
	if w == nil || w.logs[keptLogs-1] == p && !w.failing {
		return nil
	}
	i := max(w.find(p.logID), 0)
	copy(w.logs[i:], w.logs[i+1:])
	w.logs[keptLogs-1] = p
	return w.save()
}

// lower takes back the seqs that a log is about to give up in a merge.
func (w *outerWitness) lower(next state) error {
	if w == nil {
		return nil
	}
	i := w.find(next.LogID)
	if i < 0 || w.logs[i].reach <= next.Reach {
		return nil
	}
	w.logs[i].reach = next.Reach
	return w.save()
}
