// Package message defines what hubs and cloudlets say in the rounds, and its
// encoding. A link delivers messages in order and exactly once, so each may
// build on those before it. The link's own version covers this format.
//
// A cloudlet opens with a Hello. From then on the hub sends Questions, and the
// cloudlet answers each once the cut that it is about has passed. The hub also sends
// Parcels of new vocabularies, and gets a Receipt for each.
//
// A quiet cloudlet gets only Questions with a Fetch, and answers them with Supplies.
// Its stand-in at the hub answers the rest, and sends it Results.
//
// A busy cloudlet may be sent only parts of the schemes. It then tells the hub its Touches.
package message

import (
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/fork"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// Slots is how many frames a cloudlet holds, and how many schemes, so that questions
// about several epochs need no update in between.
const Slots = 4

// Tracks is how many questions for rankings on demand a link carries at once.
const Tracks = 33

// Hello says which log a cloudlet has, and what it holds.
type Hello struct {
	Log uint64
	// Damaged means that the log has had to give up reports.
	Damaged bool
	// Inherited is the seq up to which the log is what is left of an earlier one, after a loss or as a copy.
	Inherited uint64
	// Starts tell the log from its copies.
	Starts fork.Chain
	// Mirrored means that the cloudlet has a mirror.
	Mirrored bool
	// Instance is drawn anew by each process, so that two with one key show.
	Instance uint64
	// Link is drawn anew for each link, so that a Copy cannot be taken for that of another.
	Link uint32
	// An empty slot has a zero.
	Frames, Schemes [Slots]entries.Digest
	Vocabularies    [2]string
	// Unruled has the digest of each of those without what rulings add, for hubs that have lost some rulings.
	Unruled [2]entries.Digest
	// SetUpWith is the version of the vocabulary in its settings, unless that is in a slot. It is for hubs that know neither of those.
	SetUpWith string
	// Partial is the parcel that it expects next, without data.
	Partial Parcel
	// Book names the last ranking that its book has taken in.
	Book tally.Stamp
	// CanBeQuiet means that it will send its votes if it is asked to. Window is about how many it has.
	CanBeQuiet bool
	Window     uint64
	// TakesParts means that it will tell its Touches if it is asked to.
	TakesParts bool
	// IsPost means that it ranks its neighbours too while they are cut off, and so needs the whole scheme.
	IsPost bool
	// Committed is the scheme or the excerpt that it has for its own board.
	Committed entries.Digest
	// Resumed, if set, was asked on an earlier link. The cloudlet answers it under the ID 0.
	Resumed *Question
}

// Placed names a slot. Its Update, if any, first fills that slot from another.
type Placed struct {
	Slot, From int
	Update     *Update
}

// Question asks about one epoch. It replaces an unanswered question about the same cut.
type Question struct {
	// ID rises with each question on a link, from 1.
	ID    uint64
	Epoch int64
	// Urgent asks for the answer to be sent with redundancy.
	Urgent bool
	// WantEarlier asks for the cuts that come before the epoch's own.
	WantEarlier bool

	// Check, in a link's first question, is the furthest that the log is known
	// to have reached. A cloudlet whose log does not pass through it refuses.
	Check *Check
	// Vocabulary is a slot. Scheme is unset unless HasScheme.
	Vocabulary int
	// Loan, unless nil, takes the place of Vocabulary.
	Loan          *Loan
	Frame, Scheme Placed
	// Tentative means that the scheme is not the one that the ledger ends with. It is never set with a Track.
	Tentative bool

	// Exactly one of these is set.
	Sample *Sample
	Sums   *bounds.Request
	Fetch  *Fetch
	// Pool goes with a Sample. If it differs from that of the last one answered, the
	// votes sent so far are void.
	Pool uint64
	// Since, unless zero, says how many questions ago the hub asked for the summary
	// that it has kept. A push may be written against that one.
	Since uint64

	// These go with a question that Counts. CensusBytes is the room for whole censuses in the answer.
	Scopes      Scopes
	CensusBytes int

	// Notes are the rankings that the cloudlet has yet to hear of, oldest first. They come before the rest of the question.
	Notes []Note
	// BookLabels, unless zero, asks for the end of the cloudlet's book, if that many labels cover the window.
	BookLabels int
	// Track is zero unless the question is for a ranking on demand. Each track has a slot of its own, which Scheme's Update fills.
	Track int
	Parts *Parts
}

// WantsMoves reports whether the answer says what its count would move. That to a pull does not repeat it.
func (q *Question) WantsMoves() bool {
	return q.Sums != nil && (q.Sums.Push != nil || len(q.Sums.Events)+len(q.Sums.Buckets) == 0)
}

// Counts reports whether the cloudlet or the hub will count votes under the question's scheme.
func (q *Question) Counts() bool { return q.Sums != nil || q.Sample != nil && q.Sample.ToCount }

// HasScheme reports whether the answer depends on a scheme.
func (q *Question) HasScheme() bool { return q.Counts() || q.Sample != nil && q.Sample.Unmatched }

// At returns the cut that the question has to wait for.
func (q *Question) At() tally.Moment {
	switch {
	case q.Sample != nil:
		return q.Sample.At
	case q.Fetch != nil:
		return q.Fetch.At
	}
	return tally.Final
}

// Topic tells apart the questions about one epoch that may be in flight together. A later one on the same topic replaces the earlier.
type Topic int

// The first two are samples up to the learning cut. Each track has a topic after the last.
const (
	OfAllVotes Topic = iota
	OfUnmatched
	OfLate
	OfCut
)

// Topic returns the question's.
func (q *Question) Topic() Topic {
	switch {
	case q.At() == tally.Final:
		return OfCut + Topic(q.Track)
	case q.At() == tally.Late:
		return OfLate
	case q.Sample.Unmatched:
		return OfUnmatched
	}
	return OfAllVotes
}

// Due returns when the question can first be answered.
func (q *Question) Due(s rules.Settings) time.Time {
	switch q.At() {
	case tally.Early:
		return s.LearnAt(q.Epoch)
	case tally.Late:
		at, _ := s.LearnAgainAt(q.Epoch)
		return at
	case tally.Final:
	}
	return s.End(q.Epoch)
}

// Check is a position in a log, and the log's hash there.
type Check struct {
	Cut, Hash uint64
}

// Sample is a tally.Query, with the cloudlet's current scheme implied.
type Sample struct {
	At        tally.Moment
	Stride    uint64
	Unmatched bool
	// Naming and Districts are set only with Unmatched, and PerEvent only with Districts.
	Naming    bool
	Districts tally.Strides
	PerEvent  uint64
	// ToCount asks for the censuses that the hub needs to count the votes under the question's scheme.
	ToCount bool
	// Guards gives a stride for each guard.
	Guards map[guard.Key]uint64
	// Limit is the producer's limit for any sample.
	Limit int
	// MostNew, unless zero, tells the cloudlet to withhold the sample if it has
	// more votes than this that the hub lacks.
	MostNew int
}

// Query returns the query that s stands for.
func (s *Sample) Query(current *tally.Scheme) tally.Query {
	q := tally.Query{At: s.At, Stride: s.Stride, Naming: s.Naming, Guards: s.Guards, Districts: s.Districts, PerEvent: s.PerEvent}
	if s.Unmatched {
		q.Unmatched = current
	}
	return q
}

// Answer answers the Question with the same ID.
type Answer struct {
	ID uint64
	// Refusal, if set, is why the cloudlet cannot answer. Nothing else is set.
	Refusal ranking.Reason
	// Lacks, if set, are the scopes that it needs first. Nothing else is set.
	Lacks []entries.Digest
	// Draft means that the cut is still ahead, and that the answer will follow. Only Sums is set.
	Draft bool

	// Cuts has all but Cut if they were wanted. It has Cut, and Hash and Doubts
	// are the log's there, if the question is about the epoch's own cut.
	Cuts   ranking.Cuts
	Hash   uint64
	Doubts ranking.Doubts
	// Censuses are those that a count needs, unless the hub has had them on this link.
	Censuses tally.Censuses
	// Moved is set if the question WantsMoves, and Book if it has room for that.
	Moved *Moved
	Book  *tally.Book

	Sample *Evidence
	Sums   *bounds.Reply
}

// Evidence answers a Sample.
type Evidence struct {
	// Load weighs all the votes at the sample's moment.
	Load     tally.Load
	Withheld bool
	// Whole means that the sample is every vote at the epoch's own cut, and that
	// their devices tell the reporters apart, so that the hub can count them itself.
	Whole bool
	// Floor is the shortest stride that kept the sample within its limit, and
	// Size the number of votes in it.
	Floor uint64
	Size  int
	// New holds, by rising Seq, the sample's votes not yet sent on this link.
	New []tally.Vote
}
