package rounds

import (
	"maps"
	"math"
	"slices"
	"weak"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/parallel"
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
	a, encoded := j.attempt, make([]encodedVotes, len(j.attempt.peers))
	parallel.Each(len(a.peers), func(i int) {
		if a.known[i].hasVotes() {
			encoded[i] = c.encodeVotes(a.peers[i], a.known[i], a.result.Scheme)
		}
	})
	kept := map[weak.Pointer[whole]]encodedVotes{}
	for votes, e := range c.encoded {
		if votes.Value() != nil {
			kept[votes] = e
		}
	}
	stored, added := c.stored(j.epoch), false
	for i, p := range a.peers {
		if k := a.known[i]; k.hasVotes() {
			stored[p.ID], added = storedVotes{p.mark.Log, k.frame.digest, k.vocabulary.version, encoded[i].answer}, true
			kept[weak.Make(k.whole)] = encoded[i]
		}
	}
	if c.encoded = kept; added {
		c.config.Votes.KeepVotes(j.epoch, encodeStored(stored))
	}
}

// encodedVotes is the answer of a storedVotes, with the censuses that it holds.
type encodedVotes struct {
	answer   []byte
	censuses tally.Censuses
}

// encodeVotes does its work once for all of an epoch's revisions, unless they need other censuses.
func (c *Coordinator) encodeVotes(p *peer, k *knowledge, under *tally.Scheme) encodedVotes {
	censuses := tally.Censuses{}
	for _, closing := range under.Needs(k.cuts) {
		if census := p.censuses[closing.Scope.Digest]; census.Whole() {
			censuses[closing.Scope.Digest] = census
		}
	}
	if was, ok := c.encoded[weak.Make(k.whole)]; ok && maps.Equal(was.censuses, censuses) {
		return was
	}
	votes := tally.After(k.whole.window.Votes, tally.Start(k.cuts))
	votes = votes[:len(votes)-len(tally.After(votes, k.cuts.Cut))]
	answer := &message.Answer{Cuts: k.cuts, Hash: k.hash, Sample: &message.Evidence{Size: len(votes), New: votes}, Censuses: censuses}
	return encodedVotes{codec(k.reader, p.ID, nil, nil).Encode(allVotes, answer), censuses}
}
