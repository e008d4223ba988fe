package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"crest/internal/model/report"
)

// scanChunk is how many bytes Scan reads at a time.
const scanChunk = 64 << 10

// Saved is a report in the log.
type Saved struct {
	Seq    uint64
	Report report.Report
	// Photos is how many files came with it. Not all need be readable images.
	Photos int
	// Received is its stamp, by the hub's clock. It is zero until a hub has been heard.
	Received time.Time
	// SavedBy is set if its boot never heard a hub. It was saved at some time up to that, which may be well before Received.
	SavedBy time.Time
	// Waited is how long a report from ScanHeld has been held, at least.
	Waited time.Duration
	// Hash is that of its record, if that was saved without an origin.
	Hash uint64
	// IsKept means that it is an earlier operation's, which the running one has only for the sake of a call. It casts no vote.
	IsKept bool
}

// Identity names the report among its reporter's: by its id, or else by a hash of its origin.
func (s Saved) Identity() string {
	if s.Report.ID != "" {
		return s.Report.ID
	}
	key := originKey(s.Report.Origin.ID)
	return suffixed("", cmp.Or(s.Hash, binary.BigEndian.Uint64(key[:])))
}

// Scan calls fn for the reports with after < seq <= through, in order, and stops
// at its first error. It leaves out those that were given up as lost, or are of other operations. It holds
// no lock while fn runs, and fn may keep what it gets.
func (s *Store) Scan(after, through uint64, fn func(Saved) error) error {
	return s.scanIn(s.scope(), after, through, fn)
}

func (s *Store) scanIn(scope scope, after, through uint64, fn func(Saved) error) error {
	if err := s.checkHeld(through); err != nil {
		return err
	}
	now := s.view()
	for after = scope.next(after) - 1; after < through; after = scope.next(after) - 1 {
		records, err := s.disk.records(after, through, scanChunk)
		if err != nil {
			return s.notice(err)
		}
		for _, r := range records {
			if after++; r.void() || !scope.shows(after, r) {
				continue
			}
			saved, err := now.saved(after, r)
			if err != nil {
				return err
			}
			saved.IsKept = scope.keeps(after)
			if err := fn(saved); err != nil {
				return err
			}
		}
	}
	return nil
}

// Get returns one report, or ErrNotFound.
func (s *Store) Get(seq uint64) (found Saved, err error) {
	err = s.Scan(max(seq, 1)-1, seq, func(saved Saved) error { found = saved; return nil })
	if err == nil && found.Seq == 0 {
		err = fmt.Errorf("report %d is %w", seq, ErrNotFound)
	}
	return found, err
}

// Confirmed is Get for a seq from a receipt. It gives ErrPaused while the log may be short,
// or may have that seq for another report.
func (s *Store) Confirmed(seq uint64) (Saved, error) {
	began := s.term.Load()
	saved, err := s.Get(seq)
	if began.mode != Numbering || began != s.term.Load() {
		return Saved{}, ErrPaused
	}
	return saved, err
}

// Find returns the report that was saved with a reporter and id, or ErrNotFound. A held
// one has no Seq. While the store is Holding, its twin may have one that is not found here.
func (s *Store) Find(reporter, id string) (Saved, error) {
	saved, _, err := s.FindWithPhotos(reporter, id)
	return saved, err
}

// FindWithPhotos is Find, and lists the report's photos too.
func (s *Store) FindWithPhotos(reporter, id string) (Saved, []Digest, error) {
	return s.find(keyOf(own, reporter, id))
}

// Name stands for a reporter and an id, and does not show them.
type Name retryKey

// NameOf returns the zero Name for an empty id.
func NameOf(reporter, id string) Name { return Name(keyOf(own, reporter, id)) }

// FindName is Find for a Name.
func (s *Store) FindName(name Name) (Saved, error) {
	saved, _, err := s.find(retryKey(name))
	return saved, err
}

func (s *Store) find(key retryKey) (saved Saved, photos []Digest, err error) {
	began := s.term.Load()
	if s.role != reader && began.mode == Paused {
		return Saved{}, nil, ErrPaused
	}
	if s.Held() > 0 && s.role != reader {
		var held [][]byte
		err := s.change(context.Background(), func(state) (err error) { held, err = s.heldUnder(key); return err })
		if err != nil {
			return Saved{}, nil, err
		}
		if len(held) > 0 {
			return s.view().held(held[len(held)-1]), record{content: held[len(held)-1]}.photos(), nil
		}
	}
	seq, err := s.findShown(key)
	if s.notice(err) == nil {
		saved, err = s.Get(seq)
	}
	if err == nil && saved.Photos > 0 {
		photos, err = s.Digests(seq)
	}
	if began != s.term.Load() {
		return Saved{}, nil, ErrPaused
	}
	return saved, photos, err
}

// records returns some of the records that follow after: at least one, and no more once they fill size bytes.
func (d *disk) records(after, through uint64, size int) (records []record, err error) {
	ahead := min(uint64(size), (through-after)*usualEntryBytes)
	err = d.walk(logTable, after+1, int64(ahead), func(e entry) bool {
		r, _ := decodeRecord(e.number, e.payload) // It has passed its checksum.
		const framing = 32                        // Counting it keeps the last of them within what was read ahead.
		records, size = append(records, r), size-len(e.payload)-framing
		return size > 0 && e.number < through
	})
	return records, err
}

func (d *disk) record(seq uint64) (record, error) {
	payload, err := d.get(logTable, seq)
	if err != nil {
		return record{}, err
	}
	return decodeRecord(seq, payload)
}

// Hash sums up the log's identity and its reports up to seq. Two copies of a log
// that have parted differ in it from there on.
func (s *Store) Hash(seq uint64) (uint64, error) {
	if seq == 0 {
		return s.LogID(), nil
	}
	r, err := s.record(seq)
	return r.hash, err
}

func (s *Store) record(seq uint64) (record, error) {
	if seq == 0 {
		return record{}, fmt.Errorf("report 0 is %w", ErrNotFound)
	}
	if err := s.checkHeld(seq); err != nil {
		return record{}, err
	}
	r, err := s.disk.record(seq)
	return r, s.notice(err)
}

func (s *Store) checkHeld(seq uint64) error {
	if head := s.Head(); seq > head {
		return fmt.Errorf("report %d is %w, which ends at %d", seq, ErrNotFound, head)
	}
	return nil
}
