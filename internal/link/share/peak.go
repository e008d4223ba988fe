package share

import (
	"cmp"
	"slices"
	"time"
)

// peak is the highest of the values that are no older than memory.
type peak[T cmp.Ordered] struct {
	memory time.Duration
	// kept are the values that no later one has reached, oldest first.
	kept []dated[T]
}

type dated[T any] struct {
	at    time.Time
	value T
}

// peakSlots bounds what a peak keeps. A value may count for one slot longer than memory.
const peakSlots = 8

func (p *peak[T]) add(now time.Time, v T) {
	p.kept = slices.DeleteFunc(p.kept, func(old dated[T]) bool { return old.value <= v || now.Sub(old.at) > p.memory })
	if n := len(p.kept); n == 0 || p.kept[n-1].at.Before(now) {
		p.kept = append(p.kept, dated[T]{now.Add(p.memory / peakSlots), v})
	}
}

// get returns zero if there is none.
func (p *peak[T]) get(now time.Time) (v T) {
	for _, old := range p.kept {
		if now.Sub(old.at) <= p.memory {
			return old.value
		}
	}
	return v
}
