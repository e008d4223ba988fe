package store

import (
	"log/slog"
	"slices"
	"sync"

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
	// mirrored means that receipts come only after a wait for the twin. A report that is lost
	// in that wait was promised to nobody, so the witness goes no further than acknowledged.
	mirrored bool

	mu   sync.Mutex
	logs [keptLogs]progress
	// durable is how far the log has come.
	durable      progress
	acknowledged uint64
}

func openOuterWitness(path string, owner uint64, mirrored bool) *outerWitness {
	if path == "" {
		return nil
	}
	n, content, err := openNote(path)
	if err != nil {
		slog.Error(`cannot open the witness, so an emptied or rolled-back folder may go unnoticed; set "witness" to a file that can be written`, "error", err)
		return nil
	}
	w := &outerWitness{note: n, owner: owner, mirrored: mirrored}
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
func (w *outerWitness) correct(saved *state) (lost bool) {
	if w == nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	i := w.find(saved.LogID)
	if empty := saved.Head == 0 && saved.Held.Through == 0; i < 0 && empty {
		i = keptLogs - 1
	} else if i < 0 {
		w.acknowledged = saved.Reach
		return false
	}
	known := w.logs[i]
	w.acknowledged = known.reach
	gone := span{max(known.held.After, saved.Held.Through), known.held.Through}.count()
	if w.mirrored {
		saved.Reach = max(saved.Reach, known.reach)
	} else {
		gone += known.reach - min(saved.Reach, known.reach)
	}
	saved.lose(int(gone))
	return gone > 0
}

func (w *outerWitness) record(now state) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	admittedHeld := now.Held.After > w.logs[keptLogs-1].held.After
	w.durable = progress{now.LogID, now.Reach, now.Held}
	if !w.mirrored || admittedHeld {
		w.acknowledged = now.Reach
	}
	w.advance()
}

// acknowledge must come before any receipt up to a seq.
func (w *outerWitness) acknowledge(seq uint64) {
	if w == nil || !w.mirrored {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.acknowledged = max(w.acknowledged, min(seq, w.durable.reach))
	w.advance()
}

func (w *outerWitness) advance() {
	p := w.durable
	p.reach = min(p.reach, w.acknowledged)
	if w.logs[keptLogs-1] == p && !w.failing {
		return
	}
	i := max(w.find(p.logID), 0)
	copy(w.logs[i:], w.logs[i+1:])
	w.logs[keptLogs-1] = p
	_ = w.save() // One that cannot be written only falls behind.
}

// lower takes back the seqs that a log is about to give up in a merge.
func (w *outerWitness) lower(next state) error {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.acknowledged, w.durable.reach = min(w.acknowledged, next.Reach), min(w.durable.reach, next.Reach)
	i := w.find(next.LogID)
	if i < 0 || w.logs[i].reach <= next.Reach {
		return nil
	}
	w.logs[i].reach = next.Reach
	return w.save()
}
