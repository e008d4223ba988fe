package rounds

import (
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// VoteStore keeps the votes that partial rankings have counted, for any later leader. It may lose or damage them.
type VoteStore interface {
	// KeepVotes replaces an epoch's record, or removes it if that is nil. It does not wait.
	KeepVotes(epoch int64, record []byte)
	// KeptVotes returns an epoch's record, or nil.
	KeptVotes(epoch int64) []byte
}

// storedVotes is all of one cloudlet's votes in one epoch. A record is a checksum, step.Version, and these by ID.
type storedVotes struct {
	log        uint64
	frame      entries.Digest
	vocabulary string
	// answer is to allVotes, and so has the cut and the log's hash.
	answer []byte
}

var allVotes = &message.Question{Sample: &message.Sample{At: tally.Final, Stride: 1, Limit: math.MaxInt32}}

func encodeStored(stored map[string]storedVotes) []byte {
	var body, w wire.Writer
	body.Int(int64(step.Version))
	body.Len(len(stored))
	for _, id := range slices.Sorted(maps.Keys(stored)) {
		s := stored[id]
		body.Text(id)
		body.Fixed64(s.log)
		body.Fixed64(uint64(s.frame))
		body.Text(s.vocabulary)
		body.Bytes(s.answer)
	}
	w.Fixed64(xxhash.Sum64(body))
	return append(w, body...)
}

// stored returns nothing of a record that is damaged, or whose reports another release has read.
func (c *Coordinator) stored(epoch int64) map[string]storedVotes {
	const sumSize = 8
	stored := map[string]storedVotes{}
	if c.config.Votes == nil {
		return stored
	}
	record := c.config.Votes.KeptVotes(epoch)
	r := wire.NewReader(record)
	if len(record) < sumSize || r.Fixed64() != xxhash.Sum64(record[sumSize:]) || r.Int() != int64(step.Version) {
		return stored
	}
	for range r.Len() {
		id := r.Text()
		stored[id] = storedVotes{r.Fixed64(), entries.Digest(r.Fixed64()), r.Text(), r.Bytes()}
	}
	return stored
}

// storeVotes follows the commit of a job's ranking.
func (c *Coordinator) storeVotes(j *job, partial bool) {
	if c.config.Votes == nil {
		return
	}
	if !partial {
		if j.revision > 0 {
			c.config.Votes.KeepVotes(j.epoch, nil)
		}
		return
	}
	stored, added := c.stored(j.epoch), false
	for i, p := range j.attempt.peers {
		k := j.attempt.known[i]
		if !k.hasVotes() {
			continue
		}
		votes := tally.After(k.whole.window.Votes, tally.Start(k.cuts))
		votes = votes[:len(votes)-len(tally.After(votes, k.cuts.Cut))]
		answer := &message.Answer{Cuts: k.cuts, Hash: k.hash, Sample: &message.Evidence{Size: len(votes), New: votes}, Censuses: tally.Censuses{}}
		for _, closing := range j.attempt.result.Scheme.Needs(k.cuts) {
			if census := p.censuses[closing.Scope.Digest]; census.Whole() {
				answer.Censuses[closing.Scope.Digest] = census
			}
		}
		stored[p.ID] = storedVotes{p.mark.Log, k.frame.digest, k.vocabulary.version, codec(k.reader, p.ID, nil, nil).Encode(allVotes, answer)}
		added = true
	}
	if added {
		c.config.Votes.KeepVotes(j.epoch, encodeStored(stored))
	}
}
