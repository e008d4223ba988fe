package strays

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"sort"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/model/roaming"
	"crest/internal/model/rules"
)

// Endings returns the handler of dispatch.Endings.
func (d *Desk) Endings(settings rules.Settings) func(context.Context, []byte) ([]byte, error) {
	return func(ctx context.Context, question []byte) ([]byte, error) {
		q, err := roaming.DecodeEndings(question)
		if err == nil && len(q.List) == 0 {
			if d.early.begin() {
				return q.Encode(), nil
			}
			q, err = d.awaitEndings(ctx, d.resumeAt(q, settings))
			return q.Encode(), err
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		defer d.early.save()
		for _, ending := range q.List {
			err = errors.Join(err, d.end(ctx, ending))
		}
		return nil, err
	}
}

// resumeAt returns where the hub has got to in this log. A new leader begins with the oldest ending that may matter.
func (d *Desk) resumeAt(q roaming.Endings, settings rules.Settings) uint64 {
	if hash, err := d.log.Hash(q.Seq); q.Seq > 0 && err == nil && hash == q.Hash {
		return q.Seq
	}
	now, known := d.log.Now()
	if !known || settings.Window == rules.WindowAll {
		return 0
	}
	since := now.Add(-roaming.EndingsMatterFor(settings))
	return uint64(sort.Search(int(d.log.Head()), func(i int) bool {
		saved, _ := d.log.Get(uint64(i) + 1) // In doubt it begins earlier.
		return saved.Received.IsZero() || saved.Received.After(since)
	}))
}

func (d *Desk) awaitEndings(ctx context.Context, after uint64) (found roaming.Endings, err error) {
	for found.Seq = after; len(found.List) == 0 && err == nil; {
		if _, moved := d.log.Position(); found.Seq >= d.log.Head() {
			select {
			case <-moved:
				sleep.For(ctx, scanGap)
			case <-ctx.Done():
			}
		}
		if err = ctx.Err(); err == nil {
			found, err = d.endingsAfter(found.Seq)
		}
	}
	return found, err
}

// endingsAfter reads a stretch of the log for the reports that were replaced there.
func (d *Desk) endingsAfter(seq uint64) (found roaming.Endings, err error) {
	found.Seq = max(seq, min(d.log.Head(), seq+scanChunk))
	var linked []store.Saved
	err = d.log.Scan(seq, found.Seq, func(saved store.Saved) error {
		if r := &saved.Report; (r.Corrects != 0 || r.Replaced) && !r.Again && !r.PhotosOnly {
			linked = append(linked, saved)
		}
		return nil
	})
	if err != nil {
		return found, err
	}
	for _, saved := range linked {
		if len(found.List) >= roaming.EndingsAtOnce {
			found.Seq = saved.Seq - 1
			break
		}
		f, err := d.familyOf(saved.Report.Origin.ID)
		if err != nil {
			return found, err
		}
		found.List = append(found.List, d.endingsAt(f, &saved.Report)...)
	}
	found.Hash, err = d.log.Hash(found.Seq)
	return found, err
}

// endingsAt returns what a version's arrival has ended: its target, and the version itself if its correction came first.
// If it completes a chain of corrections that ends in a withdrawal, the whole chain is withdrawn.
func (d *Desk) endingsAt(f localFamily, v *report.Report) (endings []roaming.Ending) {
	add := func(target, by *report.Report) {
		if target == nil || by == nil || target.Origin.ID == by.Origin.ID {
			return
		}
		if toldByTheirOwn := by.CarriedTo(f.cloudlet) && by.Origin.ID.Producer == target.Origin.ID.Producer; !toldByTheirOwn {
			endings = append(endings, d.endingOf(target, by))
		}
	}
	add(f.target(v), v)
	if v.Replaced {
		add(v, f.correctionOf(v))
	}
	for _, earlier := range f.withdrawnThrough(v) {
		add(earlier, f.standing)
	}
	return endings
}

func (d *Desk) endingOf(target, by *report.Report) roaming.Ending {
	e := roaming.Ending{Report: roaming.Name{Origin: target.Origin.ID}, Words: wordsOf(target), By: by.Origin.ID}
	isNote := !by.ReplacedBy.IsZero()
	if e.Withdrawn = by.Withdraws && !isNote; isNote {
		e.By = by.ReplacedBy
	}
	mayHaveLostToItsResend := isNote && targetOf(target) != roaming.Ref{} && !d.corrected.Contains(target.Origin.ID)
	if key := refOf(target).Key; key != (roaming.Key{}) && !mayHaveLostToItsResend {
		e.Report = roaming.Name{Key: key}
	}
	return e
}

func wordsOf(r *report.Report) uint32 {
	said := fmt.Appendf(nil, "%s\n%s\n%q", r.Text, r.Place, r.Tags)
	if pin := r.Location; pin != nil {
		said = fmt.Appendf(said, "%.5f %.5f", pin.Lat, pin.Lon)
	}
	return crc32.ChecksumIEEE(said)
}

// end withdraws this log's copy of a report that was replaced elsewhere. The note of that is then claimed like any other. It needs the mutex.
func (d *Desk) end(ctx context.Context, e roaming.Ending) error {
	saved, err := d.find(e.Report)
	if fits := e.Words == 0 || wordsOf(&saved.Report) == e.Words; err == nil && fits && saved.Report.Origin.ID != e.By {
		if searchWasGivenUp := e.Words == 0; !e.Withdrawn && !searchWasGivenUp {
			return d.seekSuccessor(saved.Report.Origin.ID, e)
		}
		_, err = d.log.Supersede(ctx, saved.Report.Origin.ID, e.By)
	}
	if errors.Is(err, store.ErrNotFound) {
		d.early.add(e)
		return nil
	}
	return err
}

// seekSuccessor has a copy wait for a verdict, since its correction may have been lost, or have yielded to it.
func (d *Desk) seekSuccessor(id report.OriginID, e roaming.Ending) error {
	f, err := d.familyOf(id)
	if err == nil && f.standing.Origin.ID == id {
		d.early.add(e)
		d.claim(id)
		d.grown[id] = true
		d.wake()
	}
	return err
}
