package store

import (
	"math"
	"math/rand/v2"

	"crest/internal/model/fork"
)

// Starts returns the log's last starts, which tell it from its copies.
func (s *Store) Starts() fork.Chain { return s.current.Load().Starts }

// noteStart begins a new branch. On a disk that takes no write the last one goes on, so that the cloudlet can still serve.
func (s *Store) noteStart() {
	next := s.current.Load().state
	number := s.outer.nextStart(next.Starts.Last().Number)
	next.Starts = next.Starts.Then(fork.Start{Number: number, Nonce: rand.Uint32N(math.MaxUint32) + 1, After: next.Head})
	_ = s.commit(next) // It logs its failure.
}
