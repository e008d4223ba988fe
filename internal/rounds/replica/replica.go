// Package replica answers the rounds for a producer, from a read-only copy of its votes.
// A carrier can hold one for a cloudlet that is cut off, and a hub for one that sends its votes.
//
// Nothing here does I/O or reads a clock. The holder must:
//
//  1. Add entries as they come, in any order, from any source and any number of times;
//  2. Affirm each time up to which it has all that it will ever count;
//  3. pass the hub's messages to Receive, and send what Receive and Answers return, in order.
package replica

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds"
	"crest/internal/rounds/message"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// Entry is one vote of the producer's log, under the producer's own seq and time.
type Entry struct {
	Vote  tally.Vote
	Saved time.Time
}

// ErrSealed refuses an entry from before an affirmed time, since answers have been given without it.
var ErrSealed = errors.New("the replica has answered for that time")

// errOtherWords means that the votes must be read again by whoever has the reports.
var errOtherWords = errors.New("the votes were read by another vocabulary")

// Replica is not safe for concurrent use.
type Replica struct {
	producer, vocabulary string
	responder            *rounds.Responder
	// votes and saved are by rising seq, with gaps where the replica lacks a report.
	votes    []tally.Vote
	saved    []time.Time
	affirmed time.Time
	waiting  []*rounds.Task
	censuses tally.Censuses
}

// New returns an empty replica, for votes that were read by the first rules.
func New(producer string, library *rounds.Library, first *rules.Rules) *Replica {
	return &Replica{
		producer: producer, vocabulary: first.Vocabulary().Version, censuses: tally.Censuses{},
		responder: rounds.NewResponder(producer, library, first, rounds.Sets{}, nil),
	}
}

// Add takes an entry, unless the replica has it.
func (r *Replica) Add(e Entry) error {
	at, known := slices.BinarySearchFunc(r.votes, e.Vote.Seq, func(v tally.Vote, seq uint64) int { return cmp.Compare(v.Seq, seq) })
	switch {
	case known:
		return nil
	case e.Saved.Before(r.affirmed):
		return ErrSealed
	}
	// Windows that were handed out keep the old slice.
	r.votes, r.saved = slices.Insert(slices.Clip(r.votes), at, e.Vote), slices.Insert(r.saved, at, e.Saved)
	return nil
}

// Affirm lets the replica answer for cuts up to a time.
func (r *Replica) Affirm(through time.Time) {
	if through.After(r.affirmed) {
		r.affirmed = through
	}
}

// Hello starts a link, for the producer's log of that identity.
func (r *Replica) Hello(log uint64) []byte {
	r.waiting = nil
	return r.responder.Hello(message.Hello{Log: log})
}

// Receive takes a message from the hub, and returns a receipt to send, if any.
func (r *Replica) Receive(data []byte) ([]byte, error) {
	got, err := r.responder.Receive(data)
	switch {
	case err != nil:
		return nil, err
	case got.Task != nil:
		r.waiting = append(r.waiting, got.Task)
	case got.Download != nil:
		v, err := got.Download.Build()
		if err != nil {
			return nil, err
		}
		return r.responder.Install(got.Download, v), nil
	}
	return got.Receipt, nil
}

// Answers returns those to the questions whose cuts have been affirmed.
func (r *Replica) Answers() (answers [][]byte) {
	r.waiting = slices.DeleteFunc(r.waiting, func(t *rounds.Task) bool {
		if !r.responder.Current(t) {
			return true
		}
		if t.Due(t.Rules.Settings).After(r.affirmed) {
			return false
		}
		answer, err := r.answer(t)
		if err != nil {
			answer = r.responder.Refuse(t, ranking.Late)
		}
		answers = append(answers, answer)
		return true
	})
	return answers
}

func (r *Replica) answer(t *rounds.Task) ([]byte, error) {
	if t.Check != nil && r.hashAt(t.Check.Cut) != t.Check.Hash {
		return r.responder.Refuse(t, ranking.DataLost), nil
	}
	cuts := tally.EarlyCuts(t.Rules, t.Epoch, r.cutAt)
	if t.At() != tally.Early {
		cuts.Cut = r.cutAt(t.Due(t.Rules.Settings))
	}
	if err := r.responder.TakeNotes(log{r}); err != nil {
		return nil, err
	}
	if lacks, err := r.responder.TakeCensuses(t, cuts, log{r}); lacks != nil || err != nil {
		return lacks, err
	}
	window, err := log{r}.Window(t, t.Reader, cuts)
	if err != nil {
		return nil, err
	}
	return r.responder.Answer(t, t.Closed(window), r.hashAt(cuts.Cut)), nil
}

func (r *Replica) cutAt(t time.Time) uint64 {
	if before := sort.Search(len(r.saved), func(i int) bool { return !r.saved[i].Before(t) }); before > 0 {
		return r.votes[before-1].Seq
	}
	return 0
}

// hashAt tells a log with gaps from the whole one.
func (r *Replica) hashAt(cut uint64) (hash uint64) {
	for _, vote := range r.votes[:len(r.votes)-len(tally.After(r.votes, cut))] {
		hash = guard.Mix(hash, vote.Seq, 0)
	}
	return hash
}

// log is a rounds.Log that keeps nothing beyond the process.
type log struct{ *Replica }

func (l log) CutAt(t time.Time) (uint64, error) { return l.cutAt(t), nil }

func (l log) Holds(check message.Check) (bool, error) { return l.hashAt(check.Cut) == check.Hash, nil }

func (l log) Window(_ *rounds.Task, reader *tally.Reader, cuts ranking.Cuts) (*tally.Window, error) {
	if reader.Vocabulary != l.vocabulary {
		return nil, errOtherWords
	}
	return &tally.Window{Site: reader.Rules.Site(l.producer), Cuts: cuts, Votes: l.votes}, nil
}

func (l log) Census(scope entries.Digest) *tally.Census { return l.censuses[scope] }

func (l log) KeepCensus(scope entries.Digest, census *tally.Census) { l.censuses[scope] = census }

func (log) KeepBook(*tally.Book, uint64) {}
