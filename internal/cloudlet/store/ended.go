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
