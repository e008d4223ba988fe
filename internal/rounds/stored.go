package rounds

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"weak"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// Each partial ranking leaves a record of the votes that it has counted. Its window shares all but one epoch with the ranking before,
// so a cloudlet's votes are cut into a piece for each epoch, and the record only points to a piece that an earlier record holds.

// VoteStore keeps those records, for any later leader. It may lose or damage them.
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
	// censuses is an answer to allVotes without any, and so has the cut and the log's hash too.
	censuses []byte
	// pieces are by age, and sum is the checksum of their votes.
	pieces []piece
	sum    uint64
}

// piece is the votes of one epoch, as an answer to allVotes, or nil if there are none.
type piece struct {
	votes []byte
	// back, unless zero, says how many epochs earlier the record is that holds them.
	back int64
}

var allVotes = &message.Question{Sample: &message.Sample{At: tally.Final, Stride: 1, Limit: math.MaxInt32}}

func sumOf(pieces []piece) uint64 {
	sum := xxhash.New()
	for _, p := range pieces {
		_, _ = sum.Write(p.votes) // It cannot fail.
	}
	return sum.Sum64()
}

func encodeStored(stored map[string]storedVotes) []byte {
	var body, w wire.Writer
	body.Int(int64(step.Version))
	body.Len(len(stored))
	var last storedVotes
	for _, id := range slices.Sorted(maps.Keys(stored)) {
		s := stored[id]
		body.Text(id)
		readsOtherwise := s.frame != last.frame || s.vocabulary != last.vocabulary
		if body.Bool(readsOtherwise); readsOtherwise {
			body.Fixed64(uint64(s.frame))
			body.Text(s.vocabulary)
		}
		last = s
		body.Fixed64(s.log)
		body.Bytes(s.censuses)
		body.Fixed64(s.sum)
		body.Len(len(s.pieces))
		for _, p := range s.pieces {
			if body.Int(p.back); p.back == 0 {
				body.Bytes(p.votes)
			}
		}
	}
	w.Fixed64(xxhash.Sum64(body))
	return append(w, body...)
}

// decodeStored leaves out the votes that other records hold. It returns nothing of a record that is damaged, or whose reports another release has read.
func decodeStored(record []byte) map[string]storedVotes {
	const sumSize = 8
	r, stored := wire.NewReader(record), map[string]storedVotes{}
	if len(record) < sumSize || r.Fixed64() != xxhash.Sum64(record[sumSize:]) || r.Int() != int64(step.Version) {
		return stored
	}
	var s storedVotes
	for range r.Len() {
		id := r.Text()
		if readsOtherwise := r.Bool(); readsOtherwise {
			s.frame, s.vocabulary = entries.Digest(r.Fixed64()), r.Text()
		}
		s.log, s.censuses, s.sum, s.pieces = r.Fixed64(), r.Bytes(), r.Fixed64(), nil
		for range r.Len() {
			p := piece{back: r.Int()}
			if p.back == 0 {
				p.votes = r.Bytes()
			}
			s.pieces = append(s.pieces, p)
		}
		stored[id] = s
	}
	return stored
}

// voteRecords reads each record once.
type voteRecords struct {
	store VoteStore
	read  map[int64]map[string]storedVotes
}

func (c *Coordinator) voteRecords() voteRecords {
	return voteRecords{c.config.Votes, map[int64]map[string]storedVotes{}}
}

func (r voteRecords) of(epoch int64) map[string]storedVotes {
	if r.read[epoch] == nil {
		r.read[epoch] = decodeStored(r.store.KeptVotes(epoch))
	}
	return r.read[epoch]
}

// holds returns the votes that an earlier record has for a piece of an epoch's, or nil.
func (r voteRecords) holds(id string, epoch, age, back int64) []byte {
	if pieces := r.of(epoch - back)[id].pieces; back <= age && age-back < int64(len(pieces)) {
		return pieces[age-back].votes
	}
	return nil
}

// stored returns the cloudlets of an epoch's record whose votes are all there.
func (c *Coordinator) stored(epoch int64) map[string]storedVotes {
	if c.config.Votes == nil {
		return map[string]storedVotes{}
	}
	records := c.voteRecords()
	stored := records.of(epoch)
	for id, s := range stored {
		for age, p := range s.pieces {
			if p.back != 0 {
				s.pieces[age].votes = records.holds(id, epoch, int64(age), p.back)
			}
		}
		if sumOf(s.pieces) != s.sum {
			delete(stored, id)
		}
	}
	return stored
}

// decode returns the answer to allVotes, or nil.
func (s *storedVotes) decode(by message.Codec) *message.Answer {
	all, err := by.Decode(allVotes, s.censuses)
	if err != nil || all.Sample == nil {
		return nil
	}
	for _, p := range slices.Backward(s.pieces) {
		if len(p.votes) == 0 {
			continue
		}
		some, err := by.Decode(allVotes, p.votes)
		if err != nil || some.Sample == nil {
			return nil
		}
		all.Sample.New = append(all.Sample.New, some.Sample.New...)
	}
	return all
}

// storeVotes follows the commit of a job's ranking.
func (c *Coordinator) storeVotes(j *job, partial bool) {
	if c.config.Votes == nil {
		return
	}
	if !partial {
		c.dropNeedlessVotes(j.epoch)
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
	records := c.voteRecords()
	stored := records.of(j.epoch)
	was := encodeStored(stored)
	for i, p := range a.peers {
		if k := a.known[i]; k.hasVotes() {
			pieces := records.sharing(p.ID, j.epoch, encoded[i].pieces, stored[p.ID].pieces)
			stored[p.ID] = storedVotes{p.mark.Log, k.frame.digest, k.vocabulary.version, encoded[i].answer, pieces, sumOf(pieces)}
			kept[weak.Make(k.whole)] = encoded[i]
		}
	}
	c.encoded = kept
	if record := encodeStored(stored); !bytes.Equal(record, was) {
		c.config.Votes.KeepVotes(j.epoch, record)
	}
}

// sharing points each piece to an earlier record that holds it. One that the epoch's own record holds already stays there, since later ones may point to it.
func (r voteRecords) sharing(id string, epoch int64, votes [][]byte, own []piece) []piece {
	pieces := make([]piece, len(votes))
	for age := range votes {
		p := &pieces[age]
		if p.votes = votes[age]; p.votes == nil || age < len(own) && bytes.Equal(own[age].votes, p.votes) {
			continue
		}
		for back := int64(age); back > 0 && p.back == 0; back-- {
			if bytes.Equal(r.holds(id, epoch, int64(age), back), p.votes) {
				p.back = back
			}
		}
	}
	return pieces
}

// dropNeedlessVotes follows a complete ranking. A record is needed until its own epoch, and each whose window holds that, has a complete ranking.
func (c *Coordinator) dropNeedlessVotes(ranked int64) {
	later := max(int64(c.settings.Window)-1, 0)
	for epoch := ranked - later; epoch <= ranked; epoch++ {
		isNeeded := epoch+later > c.state.Epoch
		for next := epoch; next <= epoch+later && !isNeeded; next++ {
			isNeeded = c.config.Ledger.IsPartial(next)
		}
		if !isNeeded && c.config.Votes.KeptVotes(epoch) != nil {
			c.config.Votes.KeepVotes(epoch, nil)
		}
	}
}

// encodedVotes has the censuses and the pieces of a storedVotes.
type encodedVotes struct {
	answer   []byte
	censuses tally.Censuses
	pieces   [][]byte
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
	by := codec(k.reader, p.ID, nil, nil)
	e := encodedVotes{answer: by.Encode(allVotes, &message.Answer{Cuts: k.cuts, Hash: k.hash, Sample: &message.Evidence{}, Censuses: censuses}), censuses: censuses}
	through, starts := k.cuts.Cut, k.cuts.Earlier
	if len(starts) == 0 {
		starts = []uint64{0}
	}
	for _, after := range starts {
		votes, piece := tally.After(k.whole.window.Votes, after), []byte(nil)
		if votes = votes[:len(votes)-len(tally.After(votes, through))]; len(votes) > 0 {
			piece = by.Encode(allVotes, &message.Answer{Cuts: ranking.Cuts{Cut: through}, Sample: &message.Evidence{Size: len(votes), New: votes}})
		}
		e.pieces, through = append(e.pieces, piece), after
	}
	return e
}
