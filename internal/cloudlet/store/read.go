package store

import (
	"fmt"

	"crest/internal/report"
)

// scanChunk is how many bytes Scan copies out of the database at a time.
const scanChunk = 64 << 10

// Saved is a report in the log.
type Saved struct {
	Seq    uint64
	Report report.Report
	// Photos is how many files came with it. Not all need be readable images.
	Photos int
}

// Scan calls fn for the reports with after < seq <= through, in order, and stops
// at its first error. It holds no lock while fn runs, and fn may keep what it gets.
func (s *Store) Scan(after, through uint64, fn func(Saved) error) error {
	if err := s.checkHeld(through); err != nil {
		return err
	}
	var chunk []Saved
	for after < through {
		var readErr error
		chunk, readErr = s.readChunk(chunk[:0], after, through)
		for _, saved := range chunk {
			if err := fn(saved); err != nil {
				return err
			}
		}
		if readErr != nil {
			return readErr
		}
		after += uint64(len(chunk))
	}
	return nil
}

// readChunk appends the next reports to chunk: at least one, or those before an error.
func (s *Store) readChunk(chunk []Saved, after, through uint64) ([]Saved, error) {
	size, whole := 0, false
	err := s.disk.walk(logTable, seqKey(after+1), func(value []byte) bool {
		payload, _ := verify(seqKey(after+1), value)
		r, photos, err := decodeReport(after+1, payload)
		if err != nil {
			return false
		}
		after, size = after+1, size+len(value)
		chunk = append(chunk, Saved{after, r, len(photos)})
		whole = size >= scanChunk || after == through
		return !whole
	})
	if err == nil && !whole {
		err = corruptReport(after + 1)
	}
	return chunk, err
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
	payload, err := s.payload(seq)
	if err != nil {
		return record{}, err
	}
	return decodeRecord(seq, payload)
}

func (s *Store) payload(seq uint64) ([]byte, error) {
	if seq == 0 {
		return nil, fmt.Errorf("report 0 is %w", ErrNotFound)
	}
	if err := s.checkHeld(seq); err != nil {
		return nil, err
	}
	payload, err := s.disk.get(logTable, seqKey(seq))
	if err != nil {
		return nil, fmt.Errorf("read report %d: %w", seq, err)
	}
	return payload, nil
}

func (s *Store) checkHeld(seq uint64) error {
	if head := s.Head(); seq > head {
		return fmt.Errorf("report %d is %w, which ends at %d", seq, ErrNotFound, head)
	}
	return nil
}

func decodeReport(seq uint64, payload []byte) (report.Report, []digest, error) {
	rec, err := decodeRecord(seq, payload)
	if err != nil {
		return report.Report{}, nil, err
	}
	r, photos, err := decodeContent(rec.content)
	if err != nil {
		return report.Report{}, nil, corruptReport(seq)
	}
	return r, photos, nil
}
