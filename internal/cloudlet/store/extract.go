package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"crest/internal/base/wire"
	"crest/internal/model/report"
)

const (
	// extractFormat is the earliest whose records need no change. A twin of that format refuses only a report that it cannot read.
	extractFormat = originsSince
	// extractBytes is how many bytes of records fill an Extract.
	extractBytes = 2 << 20
	// MaxExtractBytes allows for one more record, and the state.
	MaxExtractBytes = 4 * extractBytes
)

// ErrParted means that an Extract does not continue the log that it was given to.
var ErrParted = errors.New("the reports do not follow from those of this log")

// Position is how far a log has come.
type Position struct {
	LogID, Head uint64
	Extent
	// Unvouched means that the witness is new or a copy, so only the twin can tell whether the log is short.
	Unvouched bool
}

// Whole reports whether the log holds every report that it has reason to expect.
func (p Position) Whole() bool { return !p.Blank && !p.Unvouched && p.Head == p.Reach }

// Position returns the log's position, and a channel that is closed when it may have moved.
func (s *Store) Position() (Position, <-chan struct{}) {
	now := s.current.Load()
	p := Position{now.LogID, now.Head, now.Extent, s.outer.unvouched()}
	p.Counted = max(p.Counted, s.counted.Load())
	return p, now.replaced
}

// Counted notes that a hub has this log's reports up to a cut. If the log and its
// copy part, the one that was counted keeps its seqs.
func (s *Store) Counted(cut uint64) {
	for known := s.counted.Load(); known < cut && !s.counted.CompareAndSwap(known, cut); {
		known = s.counted.Load()
	}
}

// Extract is a run of one log's records, with that log's state, on the way to its twin.
type Extract struct {
	// The records follow seq after, where the log's hash is base.
	after, base uint64
	records     []record
	source      state
	extras
}

// extras travel as more fields of an Extract's state, which an earlier release passes over.
type extras struct {
	// SecondOrigins are those of secondOrigins.
	SecondOrigins map[report.OriginID]report.OriginID `json:"second_origins,omitempty"`
}

// Export returns the next records after a seq, which are none at the head.
func (s *Store) Export(after uint64) (*Extract, error) {
	e := &Extract{after: after, source: s.current.Load().state}
	var err error
	if e.base, err = s.Hash(after); err == nil && after < e.source.Head {
		e.records, err = s.disk.records(after, e.source.Head, extractBytes)
	}
	if isOneOfMany := after > 0 && len(e.records) > 0; !isOneOfMany {
		e.SecondOrigins = s.secondOrigins.some()
	}
	return e, s.notice(err)
}

// Through returns the seq at which the extract ends.
func (e *Extract) Through() uint64 { return e.after + uint64(len(e.records)) }

func (e *Extract) holds(seq uint64) bool { return e != nil && seq > e.after && seq <= e.Through() }

// hashAt returns the source's hash at a seq from after to Through.
func (e *Extract) hashAt(seq uint64) uint64 {
	if seq == e.after {
		return e.base
	}
	return e.records[seq-e.after-1].hash
}

// Completes returns the commit that a copy holds once it has adopted the
// extract, or false if it still lacks reports then.
func (e *Extract) Completes() (commit uint64, ok bool) {
	return e.source.Commit, e.Through() == e.source.Head
}

// Photos lists the files that must be kept before the extract is.
func (e *Extract) Photos() (all []Digest) {
	for _, r := range e.records {
		all = append(all, r.photos()...)
	}
	return all
}

// Encode gives after, base, the state as JSON, and the counted records.
func (e *Extract) Encode() []byte {
	var w wire.Writer
	w.Uint(e.after)
	w.Fixed64(e.base)
	source := e.source
	source.Version = extractFormat
	text, _ := json.Marshal(struct { // Integers and strings always encode.
		state
		extras
	}{source, e.extras})
	w.Bytes(text)
	w.Len(len(e.records))
	for _, r := range e.records {
		w.Bytes(r.encode())
	}
	return w
}

// DecodeExtract is the reverse of Encode.
func DecodeExtract(data []byte) (e *Extract, err error) {
	in := wire.NewReader(data)
	e = &Extract{after: in.Uint(), base: in.Fixed64()}
	text := in.Bytes()
	source, err := decodeEarlierState(text) // The twin may not have been upgraded yet.
	if err = cmp.Or(err, json.Unmarshal(text, &e.extras)); err != nil {
		return nil, fmt.Errorf("%w: %s", wire.ErrMalformed, err.Error()) // It is not damage to a disk here.
	}
	for range in.Len() {
		r, err := decodeRecord(0, in.Bytes())
		if err == nil && !r.void() {
			_, _, err = decodeContent(r.content)
		}
		if err != nil {
			return nil, wire.ErrMalformed
		}
		e.records = append(e.records, source.upgradeRecord(e.Through()+1, r))
	}
	e.source = source.upgraded()
	s := source.state
	if s.Version == 0 || s.LogID == 0 || e.after > s.Head || uint64(len(e.records)) > s.Head-e.after || s.Timeline.Stamped > s.Reach {
		in.Fail()
	}
	return e, in.End()
}

// Adopt appends a decoded extract, and takes its source's identity and cuts. It
// replaces no report. Until the rest has followed, the log knows that it is short.
func (s *Store) Adopt(ctx context.Context, e *Extract) error {
	return s.change(ctx, func(own state) error {
		if s.term.Load().mode == Numbering || e.after != own.Head || e.after > 0 && e.base != own.Hash {
			return ErrParted
		}
		if s.role == copied && own.Head > 0 && own.Voids > e.source.Voids {
			return ErrParted // Taking the source's state would hide what a repair gave up here.
		}
		if len(e.records) > 0 && s.space.after(0) == cutsOnly {
			return ErrDiskFull
		}
		if err := s.secondOrigins.add(s.dir, e.SecondOrigins); err != nil {
			return err
		}
		next := e.source
		next.Head, next.Hash, next.Reach, next.Held = own.Head, e.base, max(next.Reach, own.Reach), own.Held
		next.HeldUnwarned = own.HeldUnwarned
		next.NewVoids, next.division, next.Erased = 0, own.joined(next.division), own.Erased
		if s.role != copied {
			if own.Astray.open() {
				next.Astray = own.Astray
			}
			next.Starts = next.Starts.Joining(own.Starts, e.source.Head)
			next.Inherited = max(next.Inherited, own.Inherited)
			// The cuts that this machine has given stay final.
			next.Commit = max(next.Commit, own.Commit)
			if own.NewVoids > 0 && own.LogID != next.LogID { // They come on top of any that only the source knows.
				own.Voids = max(own.Voids, next.Voids+own.NewVoids)
			}
			if own.Voids > next.Voids { // The source's identity would hide a loss.
				next.LogID, next.Voids = own.LogID, own.Voids
			}
			next.Timeline.Promised = max(next.Timeline.Promised, own.Timeline.Promised)
			s.resumeTimeline(&next)
			next.EarlierUptime = own.EarlierUptime
			if t := &next.Timeline; own.Held.count() > 0 && t.Stamped >= t.Inherited {
				t.Opened = min(t.Opened, own.Timeline.Opened) // No report is stamped before that, and the held ones came since.
			}
		}
		s.families.Purge()
		return s.extend(next, e.records)
	})
}

// Expect pauses a log that still ends at head, and notes that seqs up to reach
// were given out, so that none is given again.
func (s *Store) Expect(ctx context.Context, head, reach uint64) error {
	return s.change(ctx, func(next state) error {
		if next.Head != head {
			return ErrParted
		}
		s.beginTerm(Paused)
		next.Reach = max(next.Reach, reach)
		return s.commit(next)
	})
}

// Shelter returns what holds the reports of a log that has parted from this one, given
// its extracts in order. They get new seqs at Resume, or before the next report or cut.
func (s *Store) Shelter(ctx context.Context) func(*Extract) error {
	var parting uint64
	return func(e *Extract) error {
		// That log was left behind when this one went on, unless it stood in for this one and gave up its reports.
		stoodIn := e.source.Voids > s.current.Load().Voids
		var strange []arrival
		for i, r := range e.records {
			seq := e.after + uint64(i) + 1
			// Between voids, two logs can differ and yet share reports.
			own, err := s.Hash(seq)
			if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrCorrupt) {
				return err
			}
			if own != r.hash && !r.void() {
				parting = cmp.Or(parting, seq)
				strange = append(strange, view{state: &e.source}.unnumber(seq, r, parting, !stoodIn))
			}
		}
		return s.change(ctx, func(next state) error {
			entries := next.Held.add(strange...)
			return s.commit(next, entries...)
		})
	}
}
