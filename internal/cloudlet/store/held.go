package store

import (
	"context"
	"errors"
	"log/slog"
	"time"
)

// span is some places in a row. A held report gets the next on arrival, and they enter the log in that order.
type span struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

func (h span) count() uint64 { return h.Through - min(h.After, h.Through) }

// add holds some reports, and returns their entries.
func (h *span) add(reports ...arrival) []entry {
	entries := make([]entry, len(reports))
	for i, a := range reports {
		h.Through++
		entries[i] = entry{waitingTable, h.Through, a.encode()}
	}
	return entries
}

func (d *disk) held(place uint64) (arrival, error) {
	payload, err := d.get(waitingTable, place)
	return decodeArrival(payload), err
}

// heldIndex finds held reports by their retry keys. It belongs to the writer.
type heldIndex struct {
	places map[retryKey][]uint64
	// through is the last place that it has read.
	through uint64
}

// heldUnder returns the content of each held report with a key, the oldest first.
func (s *Store) heldUnder(key retryKey) (contents [][]byte, err error) {
	x, held := &s.heldIndex, s.current.Load().Held
	if x.through <= held.After {
		*x = heldIndex{map[retryKey][]uint64{}, held.After}
	}
	for ; x.through < held.Through; x.through++ {
		a, err := s.disk.held(x.through + 1)
		if err != nil && !errors.Is(s.notice(err), ErrCorrupt) {
			return nil, err
		}
		if err == nil {
			its := pendingOf(a.content).key
			x.places[its] = append(x.places[its], x.through+1)
		}
	}
	for _, place := range x.places[key] {
		if place > held.After {
			a, err := s.disk.held(place)
			if err != nil {
				return nil, s.notice(err)
			}
			contents = append(contents, a.content)
		}
	}
	return contents, nil
}

// hold saves reports without seqs.
func (s *Store) hold(reports []pending) {
	if err := s.settle(); err != nil { // An attempt to admit others may just have failed.
		fail(reports, err)
		return
	}
	next := s.current.Load().state
	fresh, dependent := s.arrivalsOf(&next, reports)
	if len(fresh) > 0 && !s.space.fits(dependent) {
		fresh, dependent = s.arrivalsOf(&next, s.onlyPleas(dependent))
	}
	if len(fresh) == 0 {
		return
	}
	s.outer.expect(len(fresh), true, func(i int) token { return tokenOf(heldAs(fresh[i].content)) })
	entries := next.Held.add(fresh...)
	if !s.openedInADrill {
		next.HeldUnwarned = next.Held.Through
	}
	if err := s.commit(next, entries...); err != nil {
		fail(dependent, err)
	}
}

// arrivalsOf gives every report its result, as if the fresh ones will be held. The dependent results rest on that.
func (s *Store) arrivalsOf(next *state, reports []pending) (fresh []arrival, dependent []pending) {
	arrived := map[retryKey][]byte{}
	for _, p := range reports {
		known := Result{Err: ErrPaused} // Only a whole log can tell whether it has an origin.
		if p.origin.IsZero() {
			known = s.judgeHeld(p, arrived[p.key])
		}
		if known == (Result{}) && correctsItself(new(heldAs(p.content).Report)) {
			known.Err = ErrConflict
		}
		if known == (Result{}) || p.key != (retryKey{}) && arrived[p.key] != nil {
			dependent = append(dependent, p)
		}
		if known == (Result{}) {
			var a arrival
			a, known.Origin = s.arriving(next, p.content)
			fresh, arrived[p.key] = append(fresh, a), a.content
		}
		*p.result = Result{Origin: known.Origin, Held: known.Err == nil, Err: known.Err}
	}
	return fresh, dependent
}

// judgeHeld is findOriginal for the held reports too, and for one that awaits the same commit.
func (s *Store) judgeHeld(p pending, sameCommit []byte) (known Result) {
	if p.key == (retryKey{}) {
		return Result{}
	}
	earlier, err := s.heldUnder(p.key)
	if sameCommit != nil {
		earlier = append(earlier, sameCommit)
	}
	for _, content := range earlier {
		if known = s.repeatOf(p, 0, content); known.Repeated {
			return known
		}
	}
	inLog := s.findOriginal(p)
	switch {
	case errors.Is(errors.Join(err, inLog.Err), ErrCorrupt):
		return known // The repair may wait for the mirror. A repeat is dropped when it is admitted.
	case err != nil:
		return Result{Err: err}
	case inLog != (Result{}):
		return inLog
	}
	return known
}

// Held returns how many reports wait outside the log, where Scan does not see them.
func (s *Store) Held() uint64 { return s.current.Load().Held.count() }

// EachHeld is ScanHeld for a stopped cloudlet's folder too, and gives the photos. It goes on past a damaged report.
func (s *Store) EachHeld(fn func(Saved, []Digest) error) error {
	var all []arrival
	read := func(now state) (failure error) {
		for place := now.Held.After + 1; place <= now.Held.Through; place++ {
			if a, err := s.disk.held(place); err == nil {
				all = append(all, a)
			} else {
				failure = err
			}
		}
		return failure
	}
	err := s.change(context.Background(), read)
	if errors.Is(err, ErrReadOnly) {
		err = read(s.current.Load().state)
	}
	for _, a := range all {
		if err := fn(s.view().held(a.content), record{content: a.content}.photos()); err != nil {
			return err
		}
	}
	return err
}

// WasHeldInADrill reports whether the form said "exercise" for the held report at a place.
func (s *Store) WasHeldInADrill(place uint64) bool {
	return s.openedInADrill && place > s.current.Load().HeldUnwarned
}

// ScanHeld calls fn for the held reports after a place, in the order of their arrival. They have no Seq.
func (s *Store) ScanHeld(after uint64, fn func(place uint64, saved Saved) error) error {
	for {
		var a arrival
		var waited time.Duration
		err := s.change(context.Background(), func(now state) (err error) {
			if after = max(after, now.Held.After) + 1; after <= now.Held.Through {
				a, err = s.disk.held(after)
				uptime := s.machine.Uptime()
				waited = uptime - now.uptimeAt(a, uptime)
			}
			return s.notice(err)
		})
		if len(a.content) == 0 {
			return err
		}
		saved := s.view().held(a.content)
		saved.Waited = waited
		if err := fn(after, saved); err != nil {
			return err
		}
	}
}

func (v view) held(content []byte) Saved {
	saved := heldAs(content)
	v.complete(&saved.Report)
	return saved
}

// heldAs returns content just as it is stored.
func heldAs(content []byte) Saved {
	r, photos, _ := decodeContent(content) // It has passed its checksum.
	return Saved{Report: r, Photos: len(photos)}
}

// admitHeld moves all held reports to the end of the log. It may use the space
// that is kept for cuts, since none is made while it is unfinished.
func (s *Store) admitHeld() error {
	for s.Held() > 0 {
		next := s.current.Load().state
		var reports []pending
		wasUnwarned := next.Held.After < next.HeldUnwarned
		for size := 0; next.Held.count() > 0 && len(reports) < maxGroup && size < extractBytes; {
			next.Held.After++
			a, err := s.disk.held(next.Held.After)
			if err != nil {
				return s.notice(err)
			}
			p := pendingOf(a.content)
			p.held = &a
			reports, size = append(reports, p), size+len(a.content)
		}
		n := s.number(reports)
		fresh := n.fresh
		for _, p := range reports {
			if p.result.Err != nil {
				return p.result.Err
			}
		}
		if wasUnwarned {
			next.division = next.relapsed(s.Head()+1, n.nextSeq()-1)
		}
		if err := n.commit(next); err != nil {
			return err
		}
		slog.Info("held reports are in the log now", "reports", len(fresh), "saved", s.Head())
	}
	return nil
}
