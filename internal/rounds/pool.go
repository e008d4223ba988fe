package rounds

import (
	"cmp"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// pool holds the votes sent as evidence on one link. Both ends keep one and
// change it alike with each answer, so that no vote is sent twice.
type pool struct {
	// votes are by rising Seq. The slice is replaced, never changed, since
	// samples point into it.
	votes []tally.Vote
	epoch int64
	// number is that of the reading that they are by.
	number uint64
}

// follow prepares for the answer to q. It drops the votes of another reading, and those
// that have left the window.
func (p *pool) follow(q *message.Question, cuts ranking.Cuts) {
	if q.Pool != p.number {
		*p = pool{number: q.Pool}
	}
	if q.Epoch > p.epoch {
		p.epoch, p.votes = q.Epoch, tally.After(p.votes, tally.Start(cuts))
	}
}

func (p *pool) holds(seq uint64) bool {
	_, found := slices.BinarySearchFunc(p.votes, seq, func(v tally.Vote, seq uint64) int { return cmp.Compare(v.Seq, seq) })
	return found
}

func (p *pool) add(votes []tally.Vote) {
	if len(votes) > 0 {
		p.votes = slices.Concat(p.votes, votes)
		slices.SortFunc(p.votes, func(a, b tally.Vote) int { return cmp.Compare(a.Seq, b.Seq) })
	}
}
