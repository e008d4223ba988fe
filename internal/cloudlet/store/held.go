package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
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
		entries[i] = newEntry(waitingTable, heldKey(h.Through), a.encode())
	}
	return entries
}

// The keys of held reports differ from all others in their length, by which a repair knows them.
// Before format 4 they were hashes.
const heldKeySize, hashedKeySize = 9, 16

func heldKey(place uint64) []byte { return append([]byte{'h'}, seqKey(place)...) }

func (d *disk) held(place uint64) (arrival, error) {
	payload, err := d.get(waitingTable, heldKey(place))
	if err == nil && payload == nil {
		err = fmt.Errorf("a held report is missing: %w", ErrCorrupt)
	}
	return decodeArrival(payload), err
}

// moved holds, by their old seqs, the reports that gave up those seqs, each with any id that it got then.
type moved map[uint64]string

// unnumber returns the content of a record that must give up its seq. One without an
// id gets its Identity, so that it enters the log once even if a merge is repeated.
func (m moved) unnumber(seq uint64, r record) []byte {
	content := r.content
	m[seq] = ""
	if rep, _, _ := decodeContent(content); rep.ID == "" {
		content, m[seq] = withIDSuffix(content, r.hash), suffixed("", r.hash)
	}
	return m.follow(content)
}

// follow makes a correction name by id the report that it named by an old seq.
func (m moved) follow(content []byte) []byte {
	r, photos, _ := decodeContent(content) // It has passed its checksum.
	if r.CorrectsID == "" {
		r.CorrectsID = m[r.Corrects]
	}
	return encodeContent(asSent(r), photos)
}

// followHeld is follow for a held report, which keeps a seq that is still its target's.
func (m moved) followHeld(a arrival) arrival {
	r, _, _ := decodeContent(a.content) // It has passed its checksum.
	if _, gaveUp := m[r.Corrects]; gaveUp {
		a.content = m.follow(a.content)
	}
	return a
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
	next, arrived := s.current.Load().state, map[retryKey][]byte{}
	var fresh []arrival
	for _, p := range reports {
		known := s.judgeHeld(p, arrived[p.key])
		*p.result = Result{Held: known.Err == nil, Err: known.Err}
		switch {
		case known != (Result{}):
		case p.key == (retryKey{}):
			fresh = append(fresh, s.arriving(&next, withIDSuffix(p.content, rand.Uint64())))
		default:
			fresh, arrived[p.key] = append(fresh, s.arriving(&next, p.content)), p.content
		}
	}
	if len(fresh) == 0 {
		return
	}
	if !s.space.admits(reports) {
		fail(reports, ErrDiskFull)
		return
	}
	s.disk.witness.outer.expect(len(fresh), true, func(i int) token { return tokenOf(heldAs(fresh[i].content)) })
	entries := next.Held.add(fresh...)
	if err := s.commit(next, entries...); err != nil {
		fail(reports, err)
	}
}

// judgeHeld is findOriginal for the held reports too, and for one that awaits the same commit.
func (s *Store) judgeHeld(p pending, sameCommit []byte) (known Result) {
	if p.key == (retryKey{}) {
		return Result{}
	}
	earlier, err := s.heldUnder(p.key)
	wasFormat2 := len(earlier) > 0 && s.heldByFormat2(p.key)
	if sameCommit != nil {
		earlier = append(earlier, sameCommit)
	}
	for _, content := range earlier {
		if known = s.repeatOf(p, 0, content); known.Repeated {
			return known
		}
	}
	if wasFormat2 {
		sent, photos, _ := decodeContent(p.content) // It was encoded here.
		if old := s.repeatOf(pendingOf(encodeContent(new(inFormat2(sent)), photos)), 0, earlier[0]); old.Repeated {
			return old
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

// heldByFormat2 reports whether format 2 held the oldest report that heldUnder has found for a key.
func (s *Store) heldByFormat2(key retryKey) bool {
	now := s.current.Load()
	return slices.ContainsFunc(s.heldIndex.places[key], func(place uint64) bool {
		return place > now.Held.After && place <= now.Held.After+now.HeldFormat2
	})
}

// Held returns how many reports wait outside the log, where Scan does not see them.
func (s *Store) Held() uint64 { return s.current.Load().Held.count() }

// EachHeld is ScanHeld for a stopped cloudlet's folder of any format, and gives the photos too.
func (s *Store) EachHeld(fn func(Saved, []Digest) error) error {
	var intact []arrival
	now, damaged := s.current.Load(), false
	err := s.disk.walk(waitingTable, nil, func(key, value []byte) bool {
		if payload, whole := verify(key, value); whole {
			intact = append(intact, decodeArrival(bytes.Clone(payload)))
		} else {
			damaged = true
		}
		return true
	})
	for _, a := range intact {
		saved := heldAs(a.content)
		saved.Report.FormerSite = now.Sites.named(cmp.Or(a.site, now.Sites.at(now.Head)), s.Site())
		if err := fn(saved, record{content: a.content}.photos()); err != nil {
			return err
		}
	}
	if err == nil && (damaged || uint64(len(intact)) < s.Held()) {
		err = fmt.Errorf("a held report is missing or fails its checksum: %w", ErrCorrupt)
	}
	return err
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
		if a.content == nil {
			return err
		}
		saved := heldAs(a.content)
		saved.Report.FormerSite, saved.Waited = s.current.Load().Sites.named(a.site, s.Site()), waited
		if err := fn(after, saved); err != nil {
			return err
		}
	}
}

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
		var deletions []entry
		most := int(min(cmp.Or(next.HeldFormat2, maxGroup), maxGroup))
		for size := 0; next.Held.count() > 0 && len(reports) < most && size < extractBytes; {
			next.Held.After++
			a, err := s.disk.held(next.Held.After)
			if err != nil {
				return s.notice(err)
			}
			p := pendingOf(a.content)
			p.held = &a
			reports, size = append(reports, p), size+len(a.content)
			deletions = append(deletions, entry{waitingTable, heldKey(next.Held.After), nil})
		}
		fresh, _ := s.number(reports)
		for _, p := range reports {
			if p.result.Err != nil {
				return p.result.Err
			}
		}
		if next.HeldFormat2 > 0 {
			next.HeldFormat2 -= uint64(len(reports))
			next.Format2 = next.Head + uint64(len(fresh))
		}
		if err := s.append(next, fresh, deletions...); err != nil {
			return err
		}
		slog.Info("held reports are in the log now", "reports", len(fresh), "saved", s.Head())
	}
	return nil
}

// placeHashed gives places to the reports that an earlier format held under their hashes.
// A damaged one gets a place that stays empty, which the repair counts as a loss.
func (s *Store) placeHashed(next *state) (entries []entry, err error) {
	if next.Version == formatVersion {
		return nil, nil
	}
	var deletions []entry
	err = s.disk.walk(waitingTable, nil, func(key, value []byte) bool {
		deletions = append(deletions, entry{waitingTable, bytes.Clone(key), nil})
		if content, whole := verify(key, value); whole {
			entries = append(entries, next.Held.add(arrival{content: content})...)
		} else {
			next.Held.Through++
		}
		return true
	})
	if next.Version == 2 {
		next.HeldFormat2 = next.Held.count()
	}
	return append(deletions, entries...), err
}
