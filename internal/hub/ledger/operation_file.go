package ledger

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/base/boltfile"
	"crest/internal/base/durable"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
	"crest/internal/step"
)

// An operation that ends is sealed whole: first each of its volumes, and then a Copy of its live file as one more.
// The next operation's file lists them all, as volumes without steps or calls. So they are checked, fetched by other hubs and
// backed up like any volume, and the facts keep their numbers and their Lineage.

// lockFor takes the locks that applying a command needs.
func (l *Ledger) lockFor(c command) (unlock func()) {
	if c.Begin == nil {
		l.applying.Lock()
		return l.applying.Unlock
	}
	l.sealing.Lock()
	l.applying.Lock()
	return func() { l.applying.Unlock(); l.sealing.Unlock() }
}

// endOperation is apply for a Beginning.
func (l *Ledger) endOperation(b *Beginning, e effect, index uint64) error {
	if err := l.checkLateDecisions(b); err != nil {
		if !errors.Is(err, ErrCallsCame) {
			l.fail(err)
		}
		return err
	}
	next := l.disk.successor()
	defer next.discard()
	records, err := l.nextFile(b, e, index)
	if err == nil {
		err = next.finish(records...)
	}
	var m memory
	if err == nil {
		err = next.restore(&m)
	}
	if err == nil {
		err = l.handOver(next, &m)
	}
	if err != nil {
		l.fail(err)
	}
	return err
}

func (l *Ledger) fail(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writeErr == nil {
		l.writeErr = err
		close(l.failed)
	}
}

// handOver puts a later operation's file in place, and ends the ledger. The old file stays open for its readers.
func (l *Ledger) handOver(next *successor, m *memory) error {
	dir := filepath.Dir(l.disk.path)
	if err := errors.Join(os.RemoveAll(l.disk.summaries().Dir), os.Rename(next.path, l.disk.path)); err != nil {
		return err
	}
	if err := errors.Join(durable.Sync(dir), l.witness(m.reach())); err != nil {
		return err
	}
	slog.Info("the operation has ended, and the hub starts again in the next", "next", m.heldOperation().Title())
	l.fail(ErrNextOperation)
	return nil
}

// nextFile seals the operation that ends, and returns all that the next one's file begins with.
func (l *Ledger) nextFile(b *Beginning, e effect, index uint64) (records []record, err error) {
	m := &l.mem
	volumes, err := l.sealOperation(e.fact)
	if err != nil {
		return nil, fmt.Errorf("sealing the operation that ends: %w", err)
	}
	kept, err := m.keptFacts()
	entries, failure := l.firstCalls(b, e.fact.Began)
	err = errors.Join(err, failure)
	add := func(bucket, key string, v any) {
		packed, failure := pack(v)
		records, err = append(records, record{bucket, key, packed}), errors.Join(err, failure)
	}
	last := m.facts + 1
	for i := range volumes[1:] {
		add(keptBucket, number(uint64(i+1)), []keptFact[fact]{})
	}
	add(keptBucket, number(uint64(len(volumes))), append(kept, keptFact[fact]{last, e.fact}))
	for i, entry := range entries {
		n := uint64(i + 1)
		add(factsBucket, number(last+n), fact{Calls: n, Continues: n > 1})
		add(callsBucket, number(n), entry)
	}
	for i, h := range cmp.Or(b.Incidents, &CarriedIncidents{}).Handlings {
		add(factsBucket, number(last+uint64(len(entries)+i+1)), fact{Handled: &h})
	}
	add(metaBucket, rulesKey, m.editions[0].rules)
	add(volumesBucket, nowKey, volumes)
	add(photosBucket, nowKey, savedPhotos{After: last, HiddenShots: m.hiddenShots})
	add(stateBucket, nowKey, e.state)
	if add(marksBucket, nowKey, e.marks); index > 0 {
		add(appliedBucket, nowKey, index)
	}
	return append(records, record{metaBucket, formatKey, []byte(format)}), err
}

// sealOperation returns the volumes as the next operation lists them. The last ends with a fact that memory lacks.
func (l *Ledger) sealOperation(began fact) ([]Volume, error) {
	m := &l.mem
	volumes := slices.Clone(l.disk.shelf.list())
	for i := len(volumes); i < len(m.ends); i++ {
		v, _, err := l.buildVolume(m, i)
		if err != nil {
			return nil, err
		}
		volumes = append(volumes, v)
	}
	live, err := l.copyLocked()
	if err != nil {
		return nil, err
	}
	if l.disk.others == nil {
		live.salvageBefore = live.latestStep
	}
	last, err := l.writeWhole(live.Write)
	last.End = Point{Facts: m.facts + 1, Digest: m.lineage(m.facts).followedBy(began.Nonce), Decisions: m.decisions.count}
	if began.Decided {
		last.End.Decisions++
	}
	for i, v := range volumes {
		volumes[i].End = Point{Facts: v.End.Facts, Digest: v.End.Digest, Decisions: v.End.Decisions}
	}
	return append(volumes, last), err
}

// writeWhole writes a volume whose contents list no value.
func (l *Ledger) writeWhole(write func(io.Writer) error) (v Volume, _ error) {
	nothing, err := pack(contents{})
	if err == nil {
		v.File, err = l.disk.shelf.folder.Write(func(w io.Writer) error {
			if err := write(w); err != nil {
				return err
			}
			_, err := w.Write(nothing)
			return err
		})
	}
	v.ContentsAt = v.Size - int64(len(nothing))
	return v, err
}

// keptFacts returns those that outlast the operation.
func (m *memory) keptFacts() (kept []keptFact[fact], _ error) {
	for _, rare := range m.summary.rare {
		var f fact
		if err := unpack(rare.Fact, &f); err != nil {
			return nil, err
		}
		if f.Reborn != nil {
			f.Reborn.Events, f.Reborn.Rankings = step.Remembered{}, nil
		}
		if f.Began != nil {
			f.Began.Events = step.Remembered{}
		}
		if endsWebhook := f.Push != nil && f.Push.IsGone; f.outlastsItsOperation() || endsWebhook {
			kept = append(kept, keptFact[fact]{rare.N, f})
		}
	}
	return kept, nil
}

// firstCalls returns the entries that the next journal begins with. After a real operation, those include all that came while the Beginning was on its way.
func (l *Ledger) firstCalls(b *Beginning, f *beganFact) (entries []*call.Entry, _ error) {
	entries = slices.Clone(b.Calls)
	for n := b.CallsSeen + 1; n <= l.mem.callEntries && !l.mem.heldOperation().Drill && !f.AfterRestore; n++ {
		entry, err := l.CallEntry(n)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(b.Refused, n) {
			entry.Again, entries = true, append(entries, entry)
		}
	}
	for i, entry := range entries {
		stamped := *entry
		stamped.Format, stamped.Restored = call.Format, b.Operation.ID.Time()
		entries[i] = &stamped
	}
	return entries, nil
}

// checkLateDecisions gives ErrCallsCame if one has come, while a Beginning was on its way, that firstCalls cannot take along with its call.
// After a real operation, that is one which reopens a call that stays behind. After a drill, it is any on a call that goes along.
// The next index cannot judge a decision again, so neither may one go along that this one may yet refuse.
func (l *Ledger) checkLateDecisions(b *Beginning) error {
	if b.isOfAnEarlierRelease() || l.mem.operations.list.Running().ID != l.mem.operations.held {
		return nil
	}
	goesAlong, wasDrill := map[uint64]bool{}, l.mem.heldOperation().Drill
	for _, entry := range b.Calls {
		for messageKey := range entry.MessageKeys {
			goesAlong[messageKey] = true
		}
	}
	for n := b.CallsSeen + 1; n <= l.mem.callEntries; n++ {
		entry, err := l.CallEntry(n)
		if err != nil {
			return err
		}
		if slices.Contains(b.Refused, n) {
			continue
		}
		if d := entry.Decision; d != nil && d.Notice == nil && !entry.Again && !wasDrill && n > b.Judged && n > entry.Basis+1 {
			return ErrDecisionInDoubt
		}
		bringsNewCalls := !wasDrill && len(entry.Deliveries) > 0 // A quote may be of a call whose decisions stay behind.
		for messageKey := range entry.MessageKeys {
			goesAlong[messageKey] = goesAlong[messageKey] || bringsNewCalls
		}
		for _, cover := range cmp.Or(entry.Decision, &call.Decision{}).Covers {
			isLost := func(ref call.Ref) bool {
				return wasDrill && goesAlong[ref.Key] || !wasDrill && !goesAlong[ref.Key] && cover.State != call.Closed
			}
			if slices.ContainsFunc(cover.Seen, isLost) {
				return ErrCallsCame
			}
		}
	}
	return nil
}

// volumesOf returns the stretch of the volumes that holds an ended operation. It is empty if a restore has lost that operation.
func (l *Ledger) volumesOf(id operation.ID) (first, end int) {
	for _, began := range l.view().operations.began {
		_, last, _ := l.disk.shelf.holder(factsBucket, began.N)
		if first, end = end, last+1; began.Fact.Ended == id {
			return first, end
		}
	}
	return 0, 0
}

// OpenEnded opens the ledger of an ended operation, as it was at its end. That takes no command, and has its live file in dir.
func (l *Ledger) OpenEnded(id operation.ID, dir string) (_ *Ledger, err error) {
	list, s := l.Operations(), l.disk.shelf
	if i, known := list.Index(id); known && list[i].IsPurged() {
		return nil, fmt.Errorf("%w: it has been purged", ErrNoRecord)
	}
	_, end := l.volumesOf(id)
	if end == 0 {
		return nil, fmt.Errorf("%w: a restore has lost it", ErrNoRecord)
	}
	volumes := s.list()
	if _, err := s.check(end - 1); err != nil {
		return nil, err
	}
	file, err := s.folder.Open(volumes[end-1].File)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := gob.NewDecoder(io.NewSectionReader(file, 0, volumes[end-1].ContentsAt))
	header, err := readCopyHeader(decoder)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ranking.ErrUnreadable, err)
	}
	own := slices.Clone(header.Volumes)
	for i := range own { // This hub may have other files of them than the one that made the copy.
		own[i].File, own[i].ContentsAt = volumes[i].File, volumes[i].ContentsAt
	}
	if err := durable.MakeDir(dir); err != nil {
		return nil, err
	}
	d := &disk{path: filepath.Join(dir, fileName), shelf: newShelf(s.folder), texts: newTexts()}
	filled := d.successor()
	defer filled.discard()
	err = filled.fill(decoder, header, own)
	if err == nil {
		err = errors.Join(filled.db.Close(), os.Rename(filled.path, d.path))
		filled.db = boltfile.DB{}
	}
	if err == nil {
		d.db, err = boltfile.Open(d.path, true)
	}
	if err != nil {
		return nil, err
	}
	ended, err := load(d)
	if err == nil {
		ended.writeErr = &Conflict{"that operation has ended, and can only be read"}
	}
	return ended, err
}
