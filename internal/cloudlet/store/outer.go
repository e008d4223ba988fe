package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/durable"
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
	// offered is the highest seq that the twin can have, which may not have been acknowledged.
	offered uint64
	// taken is the roll's last place when this log last ran, and unheld that when it last held no report.
	taken, unheld uint64
}

// outerWitness holds its owner, its seal, a progress for each log with the newest last, the number of
// the last start, and a CRC-32C, all within one sector. A nil one knows nothing.
type outerWitness struct {
	*note
	owner uint64
	roll  roll
	lacks lacks
	// seal stays as the file held it, for as long as the odometer does not vouch for it.
	seal durable.Seal
	// odometer counts the reports that may have had a receipt.
	odometer *durable.Odometer
	// mirrored means that receipts come only after a wait for the twin. A report that is lost
	// in that wait was promised to nobody, so the witness goes no further than acknowledged.
	mirrored bool

	// writing times the writes that are part of no commit.
	writing diskWait
	// doubted is !vouched(), for those who must not wait for the disk.
	doubted atomic.Bool

	mu   sync.Mutex
	logs [keptLogs]progress
	// durable is how far the log has come.
	durable      progress
	acknowledged uint64
	// counted is the log's reach at its last start. The odometer has been moved for any receipt up to there.
	counted uint64
	// offered is that of the log as the witness knew it at the start.
	offered uint64
	// taken is the roll's last place, and arriving counts the reports of the commit in progress.
	taken, arriving uint64
	// started is the number of the last start, on whatever folder.
	started uint64
	// readOnly means that the file may have fallen behind in an earlier run too.
	readOnly bool
	// migrated means that the log comes from a release which may have kept no witness.
	migrated bool
}

func (w *outerWitness) noteMigration() {
	if w != nil {
		w.migrated = true
	}
}

func openOuterWitness(path string, owner uint64, mirrored bool, open func(string) (*note, []byte, error)) *outerWitness {
	if path == "" {
		return nil
	}
	_ = durable.MakeDir(filepath.Dir(path)) // If it fails, so does the opening.
	n, content, err := open(path)
	readOnly := err != nil
	if readOnly {
		slog.Error(`cannot write the witness, so an emptied or rolled-back folder may go unnoticed; set "witness" to a file that can be written`, "error", err)
		if n, content, err = openNoteWith(path, os.O_RDONLY); err != nil {
			return nil
		}
	}
	w := &outerWitness{note: n, owner: owner, mirrored: mirrored, readOnly: readOnly, roll: rollOf(path), lacks: openLacks(path, open)}
	if w.odometer, err = durable.OpenOdometer(path); err != nil && !readOnly {
		slog.Warn("cannot write beside the witness, so files that are copied back over it may go unnoticed", "error", err)
	}
	if saved, ok := decodeOuterWitness(content); ok && saved.owner == owner {
		w.seal, w.logs, w.taken, w.started = saved.seal, saved.logs, saved.logs[keptLogs-1].taken, saved.started
	}
	if readOnly { // Nothing could end the doubt.
		w.seal = w.odometer.Next(w.seal, 0)
	}
	w.doubted.Store(!w.vouched())
	return w
}

func decodeOuterWitness(content []byte) (*outerWitness, bool) {
	payload, _ := verify(nil, content)
	in := wire.NewReader(payload)
	w := &outerWitness{owner: in.Fixed64(), seal: durable.Seal{File: in.Fixed64()}}
	for i := range w.logs {
		w.logs[i] = progress{in.Fixed64(), in.Fixed64(), span{in.Fixed64(), in.Fixed64()}, in.Fixed64(), in.Fixed64(), in.Fixed64()}
	}
	if in.More() { // Up to format 4 of the store, it ended here.
		w.seal.Odometer, w.seal.Count, w.seal.Path, w.seal.Disk = in.Fixed64(), in.Fixed64(), in.Fixed64(), in.Fixed64()
		w.started = in.Fixed64()
	}
	return w, in.End() == nil
}

// AdoptWitness has the copy of a stopped cloudlet's witness take the place of its original, which must not
// run again. It does not if the original is still there, and cannot be read or has taken more reports.
func AdoptWitness(path, original string) error {
	n, content, err := openNote(path)
	if err != nil {
		return err
	}
	defer n.file.Close()
	w, ok := decodeOuterWitness(content)
	if !ok || w.isNew() { // It knows nothing, or was not yet trusted.
		return nil
	}
	content, err = os.ReadFile(original)
	was, readable := decodeOuterWitness(content)
	if level := readable && was.logs[keptLogs-1].sameReports(w.logs[keptLogs-1]); !level && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if w.odometer, err = durable.OpenOdometer(path); err != nil {
		return err
	}
	w.note = n
	return w.adopt()
}

func (p progress) sameReports(q progress) bool {
	return p.logID == q.logID && p.offered == q.offered && p.taken == q.taken
}

// adopt takes the file for the original, and every earlier content of it for a copy.
func (w *outerWitness) adopt() error {
	w.seal = w.odometer.Next(w.seal, 1)
	return w.save()
}

// count moves a sound seal on by some reports.
func (w *outerWitness) count(reports uint64) {
	if w.vouched() {
		w.seal = w.odometer.Next(w.seal, reports)
	}
}

func (w *outerWitness) save() error {
	var out wire.Writer
	out.Fixed64(w.owner)
	out.Fixed64(w.seal.File)
	for _, p := range w.logs {
		for _, n := range []uint64{p.logID, p.reach, p.held.After, p.held.Through, p.offered, p.taken, p.unheld} {
			out.Fixed64(n)
		}
	}
	out.Fixed64(w.seal.Odometer)
	out.Fixed64(w.seal.Count)
	out.Fixed64(w.seal.Path)
	out.Fixed64(w.seal.Disk)
	out.Fixed64(w.started)
	out.Fixed32(checksum(nil, out))
	w.doubted.Store(!w.vouched())
	err := w.write(out)
	if err == nil && w.vouched() {
		w.odometer.Show(w.seal)
	}
	return err
}

func (w *outerWitness) find(logID uint64) int {
	return slices.IndexFunc(w.logs[:], func(p progress) bool { return p.logID == logID })
}

// copied reports whether the file is a copy, which may know less than its original.
func (w *outerWitness) copied() bool { return !w.isNew() && !w.vouched() }

func (w *outerWitness) isNew() bool { return w.seal == durable.Seal{} }

func (w *outerWitness) vouched() bool { return w.odometer.Vouches(w.seal) }

// catchUpWith trusts a witness that was copied back alone, if the log has every report that was taken since.
func (w *outerWitness) catchUpWith(saved *state) {
	known := w.logs[keptLogs-1]
	missed, sameFiles := w.odometer.Behind(w.seal)
	if hasThemAll := saved.LogID == known.logID && saved.Head >= known.offered+missed; sameFiles && hasThemAll {
		w.seal = w.odometer.Next(w.seal, 0)
		w.doubted.Store(!w.vouched())
	}
}

// nextStart returns the number for a start that follows the log's last one.
func (w *outerWitness) nextStart(last uint64) uint64 {
	if w == nil {
		return last + 1
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.started, w.counted = max(w.started, last)+1, w.durable.reach
	_ = w.save() // One that cannot be written only falls behind.
	return w.started
}

func (w *outerWitness) unvouched() bool {
	return w != nil && w.doubted.Load()
}

// reachOf returns how far a log is known to have given receipts, and to have been durable.
func (w *outerWitness) reachOf(logID uint64) (acknowledged, durable uint64) {
	if w == nil {
		return 0, 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := w.find(logID); i >= 0 {
		return w.logs[i].reach, w.logs[i].offered
	}
	return 0, 0
}

// knowsAll reports whether the witness can be trusted to know of every receipt.
func (w *outerWitness) knowsAll() bool {
	return w != nil && !w.readOnly && !w.failing.Load() && !w.unvouched()
}

// Unwitnessed reports whether the witness cannot be written, so that a loss may go unnoticed.
func (s *Store) Unwitnessed() bool {
	w := s.outer
	return s.outerPath != "" && (w == nil || w.readOnly || w.failing.Load() || w.lacks.failing())
}

// vouch takes the file for the original. Whatever it may lack must have been restored, or noted in the log.
func (w *outerWitness) vouch() {
	if !w.unvouched() {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	_ = w.adopt() // The next start doubts it again.
}

// correct compares a state from the disk with how far its log had come, or for an empty
// one, the log before it. What it lacks is given up, unless a twin may restore it, and it
// then goes on as another log. What came to another folder while this one was away is
// astray. correct reports whether it found either.
func (w *outerWitness) correct(saved *state) (missing bool) {
	if w == nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.mirrored {
		w.catchUpWith(saved)
	}
	if !w.vouched() && !w.mirrored && !w.migrated {
		saved.Inherited = saved.Head
	}
	if w.copied() && !w.mirrored {
		slog.Error("the witness is a copy, or was copied back, so its original may have confirmed more; stop this cloudlet if it is a clone, or else run `crest accept-loss`")
		saved.Astray.addUnknown(saved.Head)
		missing = true
	}
	return w.compare(saved) || missing
}

func (w *outerWitness) compare(saved *state) (missing bool) {
	i := w.find(saved.LogID)
	itsOwn := i >= 0
	var known progress
	if itsOwn {
		known = w.logs[i]
	} else if empty := saved.Head == 0 && saved.Held.Through == 0; empty {
		known = w.logs[keptLogs-1]
	} else {
		known.reach = saved.Reach
		if renamedByALoss := saved.NewVoids > 0; renamedByALoss {
			known.taken = w.taken
		}
	}
	w.acknowledged, w.offered = known.reach, known.offered
	gone := span{max(known.held.After, saved.Held.Through), known.held.Through}.count()
	// An older copy of a mirrored log holds its reports under the same identity.
	if heldByACopy := gone > 0 && itsOwn && saved.Head >= known.reach; heldByACopy && saved.Astray.add(span{known.unheld, known.taken}, saved.Head) {
		gone, missing = 0, true
	}
	if saved.Astray.add(span{known.taken, w.taken}, saved.Head) || missing {
		missing = true
		slog.Error("reports were confirmed on another folder while this one was away; `crest export` that folder and import it here, or run `crest accept-loss`")
	}
	// A retry confirms the reports of a commit that a crash kept from the witness.
	if unrecorded := saved.Head > known.offered || saved.Held.Through > known.held.Through; unrecorded && i == keptLogs-1 {
		w.taken = max(w.taken, w.roll.last())
	}
	w.roll.trim(w.taken)
	w.taken, w.arriving = max(w.taken, saved.Astray.Owed.Through), 0 // A new witness must not fill places that are owed.
	if w.mirrored {
		saved.Reach = max(saved.Reach, known.reach)
		if missed, sameFiles := w.odometer.Behind(w.seal); sameFiles && missed > 0 && known == w.logs[keptLogs-1] {
			confirmed := known.reach + known.held.count() + missed
			saved.Reach = max(saved.Reach, confirmed-min(saved.Held.count()+gone, confirmed))
		}
	} else {
		gone += known.reach - min(saved.Reach, known.reach)
	}
	saved.lose(int(gone))
	return w.lacks.of(known.logID).passTo(saved) || missing || gone > 0
}

// AccountsFor reports whether this disk or its witness knew of every seq up to reach. If the twin
// has one that neither did, then this is an old copy of both, and more may have been lost.
func (s *Store) AccountsFor(reach uint64) bool {
	return s.outer.accountsFor(reach, s.current.Load().state)
}

func (w *outerWitness) accountsFor(reach uint64, now state) bool {
	if w == nil {
		return reach <= now.Reach
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.readOnly {
		return reach <= now.Head
	}
	return !w.copied() && reach <= max(now.Reach, w.offered)
}

// expect must come before the commit of new reports. It enters them in the roll if another
// folder can come to ask for them, which takes a second log, or held reports.
func (w *outerWitness) expect(count int, holding bool, tokenAt func(int) token) {
	if w == nil || count == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.arriving = uint64(count)
	if onlyLog := w.logs[keptLogs-2].logID == 0; onlyLog && !holding {
		return
	}
	tokens := make([]token, count)
	for i := range tokens {
		tokens[i] = tokenAt(i)
	}
	defer w.writing.begin()()
	_ = w.roll.write(w.taken, tokens) // Their places then stay owed.
}

func (w *outerWitness) record(now state) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lacks.record(&now, w.logs[:]) // It comes first, since the progress that showed the loss is about to go.
	admittedHeld := now.Held.After > w.logs[keptLogs-1].held.After
	w.durable = progress{logID: now.LogID, reach: now.Reach, held: now.Held, offered: now.Reach}
	if now.Blank || now.Head < now.Reach { // The restore is still to come.
		w.durable.offered = max(now.Reach, w.offered)
	}
	w.durable.unheld = w.taken
	if i := w.find(now.LogID); i >= 0 && w.logs[i].held.count() > 0 {
		w.durable.unheld = w.logs[i].unheld
	}
	if awaitTheTwin := w.mirrored && now.Held.count() == 0; !awaitTheTwin {
		w.count(w.arriving)
	}
	w.taken, w.arriving = w.taken+w.arriving, 0
	w.durable.taken = w.taken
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
	defer w.writing.begin()()
	if through := min(seq, w.durable.reach); through > w.acknowledged {
		w.count(through - max(w.acknowledged, min(w.counted, through)))
		w.acknowledged = through
	}
	w.advance()
}

func (w *outerWitness) advance() {
	p := w.durable
	p.reach = min(p.reach, w.acknowledged)
	if w.logs[keptLogs-1] == p && !w.failing.Load() {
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
