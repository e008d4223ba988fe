package store

import (
	"cmp"
	"fmt"
	"time"

	"crest/internal/model/report"
)

// The hubs may fetch a real caller's messages from a drill after this log has left them there. An answer must still find its way by those.

// InDrill is a report that a drill has, with the time at which that ended. Only an answer from after then shows that its sender is real.
type InDrill struct {
	Saved
	Ended time.Time
}

// GetInDrill is Get for the drills that have ended.
func (s *Store) GetInDrill(seq uint64) (found InDrill, _ error) {
	d := s.current.Load().division
	for i := len(d.Operations) - 1; i > 0; i-- {
		drill, next := d.Operations[i-1], d.Operations[i]
		if !drill.Drill || seq == 0 || seq > d.scopeOf(next.ID).Began {
			continue
		}
		err := s.scanIn(d.scopeOf(drill.ID), seq-1, seq, func(saved Saved) error { found = InDrill{saved, next.ID.Time()}; return nil })
		if err != nil || found.Seq != 0 {
			return found, err
		}
	}
	return found, fmt.Errorf("report %d is %w", seq, ErrNotFound)
}

// FindInDrill is FindOrigin for the drills that have ended.
func (s *Store) FindInDrill(id report.OriginID) (InDrill, error) {
	seq, err := s.disk.find(originKey(id))
	if err != nil {
		return InDrill{}, s.notice(err)
	}
	found, err := s.GetInDrill(cmp.Or(seq, id.Counter))
	if err == nil && found.Report.Origin.ID != id {
		return InDrill{}, fmt.Errorf("report %s is %w", id, ErrNotFound)
	}
	return found, err
}
