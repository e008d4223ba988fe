package store

import (
	"errors"
	"testing"
)

func TestAHungDiskIsOwnedUpToAndItsReportsCountOnce(t *testing.T) {
	onSite(t, func(s *site) {
		wake, first := make(chan struct{}), typical()
		s.persist = func(entries []entry) error { <-wake; return s.disk.write(entries) }
		for _, photos := range [][][]byte{nil, nil, {[]byte("photo")}} {
			if _, _, err := s.Save(s.t.Context(), first, photos); !errors.Is(err, ErrStalled) || !s.Stalled() {
				s.t.Errorf("got %v", err)
			}
		}
		close(wake)
		must(s.t, s.Resume(s.t.Context()))
		if seq, repeated, err := s.Save(s.t.Context(), first, nil); seq != 1 || !repeated || s.Stalled() {
			s.t.Errorf("a retry gets %d, %t, %v", seq, repeated, err)
		}
	})
}
