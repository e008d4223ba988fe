package events

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"crest/internal/model/geo"
)

// floodStreets has n people report a flood from eight parallel streets. Every other one names theirs.
func (s *scene) floodStreets(n, town int, gapM int64, middle geo.Point) {
	for i := range n {
		street, text := s.random.IntN(8), "Water is coming into the yard, flooded"
		if i%2 == 1 {
			text = fmt.Sprintf("Flooding on %s Street", landmark(100+8*town+street))
		}
		s.say(1, text, within(20, middle.Move(s.random.Int64N(8*gapM)-4*gapM, int64(2*street-7)*gapM/2)))
	}
}

func TestAFloodAlongStreetsIsOneRow(t *testing.T) {
	for seed := range uint64(48) {
		gapM, n := []int64{250, 375, 500}[seed%3], []int{80, 150, 400}[seed/3%3]
		if seed >= 36 { // No pin's neighbours are on the next street.
			gapM, n = []int64{500, 650, 800}[seed%3], []int{400, 1000}[seed%2]
		}
		t.Run(fmt.Sprint(seed, gapM, n), func(t *testing.T) {
			t.Parallel()
			s := newScene(t, 2)
			s.random = rand.New(rand.NewPCG(seed, 53))
			for _, more := range []int{n, n / 2, n / 2} {
				for town := range 2 {
					s.floodStreets(more, town, gapM, at(int64(30_000*town), 0))
				}
				s.rank()
			}
			r := s.rank()
			rows := ofKind(r, "flood")
			if err := wrongIf(len(rows) != 2 || 10*rows[1].Reporters < 9*2*uint64(n), r); err != nil {
				t.Error(err)
			}
		})
	}
}
