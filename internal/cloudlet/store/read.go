package store

import (
	"bytes"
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
	var chunk [][]byte
	for after < through {
		chunk = chunk[:0]
		size := 0
		err := s.disk.walk(logTable, seqKey(after+1), func(value []byte) bool {
			chunk = append(chunk, bytes.Clone(value))
			size += len(value)
			return size < scanChunk && uint64(len(chunk)) < through-after
		})
		if err != nil {
			return err
		}
		if len(chunk) == 0 {
			return corruptReport(after + 1)
		}
		for _, value := range chunk {
			after++
			r, photos, err := decodeReport(after, value)
			if err != nil {
				return err
			}
			if err := fn(Saved{after, r, len(photos)}); err != nil {
				return err
			}
		}
	}
	return nil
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
	value, err := s.value(seq)
	if err != nil {
		return record{}, err
	}
	return decodeRecord(seq, value)
}

func (s *Store) value(seq uint64) ([]byte, error) {
	if seq == 0 {
		return nil, fmt.Errorf("report 0 is %w", ErrNotFound)
	}
	if err := s.checkHeld(seq); err != nil {
		return nil, err
	}
	return s.disk.get(logTable, seqKey(seq))
}

func (s *Store) checkHeld(seq uint64) error {
	if head := s.Head(); seq > head {
		return fmt.Errorf("report %d is %w, which ends at %d", seq, ErrNotFound, head)
	}
	return nil
}

func decodeReport(seq uint64, value []byte) (report.Report, []digest, error) {
	rec, err := decodeRecord(seq, value)
	if err != nil {
		return report.Report{}, nil, err
	}
	r, photos, err := decodeContent(rec.content)
	if err != nil {
		return report.Report{}, nil, corruptReport(seq)
	}
	return r, photos, nil
}
