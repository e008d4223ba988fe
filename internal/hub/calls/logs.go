package calls

import (
	"iter"

	"crest/internal/base/wire"
)

// A key costs the store far more than its bytes do. So a table that only grows at its end is a log:
// all that one entry adds to it shares a key, which has the last of their numbers.

// logEnd is what a log is about to gain.
type logEnd struct {
	last    uint64
	records wire.Writer
}

// log adds a record, whose number is above all before it.
func (s *sorter) log(table byte, n uint64, code func(coder)) {
	end := s.logs[table]
	end.records.Uint(n - end.last)
	lend(code, end.records.Bytes)
	s.logs[table] = logEnd{n, end.records}
}

func (s *sorter) writeLogs() {
	for table, end := range s.logs {
		s.put(key(table, end.last), end.records)
	}
}

// logAfter goes through a log's records from after a number.
func (x index) logAfter(table byte, after uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for stored := range x.scan(key(table), key(table, after+1), false) {
			for r, n := wire.NewReader(stored.Value()), uint64(0); r.More(); {
				n += r.Uint()
				record := r.Bytes()
				if must(r.Err()); n > after && !yield(n, record) {
					return
				}
			}
		}
	}
}
