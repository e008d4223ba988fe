package store

import (
	"bytes"
	"fmt"
	"time"

	"crest/internal/model/report"
)

// scanChunk is how many bytes Scan copies out of the database at a time.
const scanChunk = 64 << 10

// Saved is a report in the log.
type Saved struct {
	Seq    uint64
	Report report.Report
	// Photos is how many files came with it. Not all need be readable images.
	Photos int
	// Received is its stamp, by the hub's clock. It is zero until a hub has been heard.
	Received time.Time
	// Origin is the hash of its record, if it has no id.
	Origin uint64
}

// Identity names the report among its reporter's for good, whatever becomes of its seq.
// A report without an id gets this one if a merge moves it.
func (s Saved) Identity() string {
	if s.Report.ID != "" {
		return s.Report.ID
	}
	return suffixed("", s.Origin)
}

// Scan calls fn for the reports with after < seq <= through, in order, and stops
// at its first error. It leaves out those that were given up as lost. It holds
// no lock while fn runs, and fn may keep what it gets.
func (s *Store) Scan(after, through uint64, fn func(Saved) error) error {
	if err := s.checkHeld(through); err != nil {
		return err
	}
	timeline := &s.current.Load().Timeline
	for after < through {
		records, readErr := s.disk.records(after, through, scanChunk)
		for _, r := range records {
			if after++; r.void() {
				continue
			}
			content, photos, err := decodeContent(r.content)
			if err != nil {
				return corruptReport(after)
			}
			saved := Saved{Seq: after, Report: content, Photos: len(photos)}
			if content.ID == "" {
				saved.Origin = r.hash
			}
			if after <= timeline.Stamped {
				saved.Received = timeline.StampOf(after, r.reading).Time()
			}
			if err := fn(saved); err != nil {
				return err
			}
		}
		if readErr != nil {
			return s.notice(readErr)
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

// Find returns the report that was saved with a reporter and id, or ErrNotFound.
// It does not see held reports.
func (s *Store) Find(reporter, id string) (Saved, error) {
	if id == "" || s.term.Load().mode != Numbering {
		return Saved{}, ErrNotFound
	}
	seq, err := s.retries.find(s.disk, retryKeyOf(&report.Report{ID: id, Reporter: reporter}))
	if err != nil {
		return Saved{}, s.notice(err)
	}
	return s.Get(seq)
}

// records returns the records that follow after, until they fill size bytes: at
// least one, or those before an error.
func (d *disk) records(after, through uint64, size int) (records []record, err error) {
	whole := false
	err = d.walk(logTable, seqKey(after+1), func(key, value []byte) bool {
		payload, _ := verify(key, value)
		r, err := decodeRecord(after+1, bytes.Clone(payload))
		if err != nil || !bytes.Equal(key, seqKey(after+1)) {
			return false
		}
		records, after, size = append(records, r), after+1, size-len(value)
		whole = size <= 0 || after == through
		return !whole
	})
	if err == nil && !whole {
		err = corruptReport(after + 1)
	}
	return records, err
}

func (d *disk) record(seq uint64) (record, error) {
	payload, err := d.get(logTable, seqKey(seq))
	if err != nil {
		return record{}, fmt.Errorf("read report %d: %w", seq, err)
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
