package share

import (
	"slices"
	"testing"
	"time"
)

// The first spare piece gives way to an acknowledgement, and then need not go.
func TestASparePieceDoesNotGetThePlaceOfOneThatWasNeverSent(t *testing.T) {
	var served []int
	x := NewExit(1000, func(time.Time) {})
	flows := make([]*Flow, 2)
	for i := range flows {
		flows[i] = x.Join("", 0, func() { served = append(served, i) })
	}
	flows[0].Sent(start, 1000)
	flows[0].MaySend(start, Spare)
	flows[0].MaySend(start, reply)
	next := start.Add(time.Minute)
	x.Serve(func() time.Time { return next })

	served = nil
	flows[0].Sent(next, 1000)
	flows[1].MaySend(next, Ranking)
	flows[0].MaySend(next, Spare)
	if x.Serve(func() time.Time { return next.Add(time.Minute) }); !slices.Equal(served, []int{1, 0}) {
		t.Errorf("the flows were served in the order %v", served)
	}
}
