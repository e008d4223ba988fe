package ledger

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step"
)

// A snapshot names each event's holders by their positions among its producers. One cloudlet that comes or goes would change
// half of those numbers, in every delta. So they are stored as seats, of which a missing cloudlet keeps its own.

// seatedSnapshot is a snapshot as it is stored, without its catalog.
type seatedSnapshot struct {
	step.Snapshot
	// Empty are the seats of the missing, rising.
	Empty []int `json:"empty_seats,omitempty"`
}

func seated(s *step.Snapshot, missing []ranking.Missing) *seatedSnapshot {
	stored := &seatedSnapshot{Snapshot: *s}
	stored.Catalog = nil
	for _, m := range missing {
		at, _ := slices.BinarySearch(s.Producers, m.ID)
		stored.Empty = append(stored.Empty, at)
	}
	slices.Sort(stored.Empty)
	for i := range stored.Empty {
		stored.Empty[i] += i
	}
	seats := stored.seats()
	stored.renumber(func(position int) int { return seats[position] })
	return stored
}

// seats returns that of each producer.
func (s *seatedSnapshot) seats() (seats []int) {
	for seat, empty := 0, s.Empty; len(seats) < len(s.Producers); seat++ {
		if len(empty) > 0 && empty[0] == seat {
			empty = empty[1:]
		} else {
			seats = append(seats, seat)
		}
	}
	return seats
}

func (s *seatedSnapshot) unseated() *step.Snapshot {
	s.renumber(func(seat int) int {
		emptyBefore, _ := slices.BinarySearch(s.Empty, seat)
		return seat - emptyBefore
	})
	return &s.Snapshot
}

// renumber changes the holders in a copy of the events.
func (s *seatedSnapshot) renumber(to func(int) int) {
	if len(s.Empty) == 0 {
		return
	}
	s.Events = slices.Clone(s.Events)
	for i := range s.Events {
		holders := slices.Clone(s.Events[i].Holders)
		for n, holder := range holders {
			holders[n] = to(holder)
		}
		s.Events[i].Holders = holders
	}
}
