package store

import "fmt"

// Ended returns a report that has stayed with an ended operation, or ErrNotFound. It is for a receipt.
func (s *Store) Ended(seq uint64) (found Saved, err error) {
	if seq != 0 && seq <= s.Head() && s.IsOfAnEndedOperation(seq) {
		err = s.scanIn(scope{}, seq-1, seq, func(saved Saved) error { found = saved; return nil })
	}
	if err == nil && found.Seq == 0 {
		err = fmt.Errorf("report %d is %w", seq, ErrNotFound)
	}
	return found, err
}

// FindEnded is Ended for the last report that was saved with a reporter and id.
func (s *Store) FindEnded(reporter, id string) (Saved, error) {
	seq, err := s.disk.find(keyOf(own, reporter, id))
	if s.notice(err) != nil {
		return Saved{}, err
	}
	return s.Ended(seq)
}

// ScanEnded is Scan for all the reports that have stayed with ended operations.
func (s *Store) ScanEnded(fn func(Saved) error) error {
	running := s.scope()
	if running.Operation == 0 {
		return nil
	}
	last := running.Floor
	for _, stretch := range running.Counted {
		last = max(last, stretch[1])
	}
	return s.scanIn(scope{}, 0, min(last, s.Head()), func(saved Saved) error {
		if running.has(saved.Seq) {
			return nil
		}
		return fn(saved)
	})
}
