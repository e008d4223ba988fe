package rounds

import (
	"errors"
	"slices"
	"time"

	"crest/internal/base/contain"
	"crest/internal/base/entries"
	"crest/internal/model/fork"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

var errContradiction = errors.New("the answer contradicts an earlier one")

// peer is the hub's view of one cloudlet.
type peer struct {
	Member
	// link is nil until the cloudlet has said Hello on an open link.
	link *session
	// epochs holds its answers about the epochs that may still need them.
	epochs map[int64]*knowledge
	// censuses holds those that it has told of, and recorded those that this hub has put in the ledger, by ruling.
	censuses tally.Censuses
	recorded map[uint64]ranking.Census
	// book is a copy of the end of its own, or nil.
	book *tally.Book

	// mark is the furthest that its log is known to reach, and markSaved says
	// whether the ledger holds a mark of it that is as forfeit as this one.
	mark      *ranking.Mark
	markSaved bool
	// saved is the identity in the ledger's mark.
	saved identity
	// lost means that its log no longer passes through the mark, or is cloned.
	lost bool
	// heldBack, unless empty, is why it counts as missing until its carried reports are its own again. awayAt is when it last could not have said that it has them.
	heldBack ranking.Reason
	awayAt   time.Time
	// isSpannedIn, if set, is true of the epochs whose rules would count some of its reports nowhere.
	isSpannedIn func(epoch int64) bool
	// instances lists its last few processes, the newest last. One that calls
	// again after another has shows a clone, whose reports are in neither log.
	instances []uint64
	// copied is the Hello that came with its push from the last leader, until it says its own.
	copied *message.Hello
	// accepted is the mark that it had when an operator accepted its loss, or nil.
	accepted *ranking.Mark

	failures failures
	// missingSince is zero if the latest ranking counted it.
	missingSince time.Time
	// heldUpFor is how long its past reports had waited for other producers by heldUpAt, since a revision last had them all.
	heldUpFor time.Duration
	heldUpAt  time.Time
	// trips are the round trips of its last two answers.
	trips [2]time.Duration
	// lateAt is when an answer last came although it had begun to lag.
	lateAt time.Time
	// outlastedWait is true from a first ranking that lacks it although it was heard, until one counts it.
	outlastedWait bool
	// caughtUpAt is when it was last asked as a latecomer.
	caughtUpAt time.Time
	// Until the ranking of keepsKindUntil it stays quiet or busy.
	keepsKindUntil int64
	voteCost       voteCost
	// heldLog is that of its last stand-in, or nil.
	heldLog *heldLog
	briefed briefed
	// heldParts is as in parts.
	heldParts [message.Slots]heldSet
}

// session mirrors the state that a cloudlet's Responder keeps for one link.
type session struct {
	// hello began it. inherits means that it is the last leader's, so nothing can be sent on it.
	hello    message.Hello
	inherits bool
	// hasCalled means that the Hello which ends such a session has come.
	hasCalled bool
	// inherited and starts are as in the Hello.
	inherited uint64
	starts    fork.Chain
	// standIn answers the questions while the cloudlet is quiet. canBeQuiet is as in the Hello, and window about how many votes it has.
	standIn    *standIn
	canBeQuiet bool
	window     uint64
	// supplies counts those that have come. Questions up to the ID voidThrough were put before the link last changed its kind.
	supplies, voidThrough uint64
	// checked is true once a question has had the mark's Check since then.
	checked bool
	// answered is true once an answer has been no refusal.
	answered bool
	// forgot means that the cloudlet has come with only its first vocabulary, and once had a later one.
	forgot bool

	frames, schemes shelf
	parts           parts
	// tracks holds the scheme of each.
	tracks [message.Tracks]entries.Digest
	// vocabularies has nil for one that the hub does not know.
	vocabularies [2]*vocabulary
	// borrowed is the last that a question has lent it, or nil. mostLent is the size of the largest loan.
	borrowed *vocabulary
	mostLent int
	// unruled is as in the Hello, until a slot is given another vocabulary.
	unruled [2]entries.Digest
	// readBy is the one that it reads by where it lacks an epoch's own, or nil.
	readBy   *vocabulary
	delivery delivery
	// partial is how much of a vocabulary came over an earlier link.
	partial message.Parcel
	// lacks is true of each scope that it has asked for, and false of each that has been sent.
	lacks map[entries.Digest]bool
	// noted is the last ranking that it has been told of. keepsNoBook means that its last answer had not taken that in.
	noted       tally.Stamp
	keepsNoBook bool
	// notesWait is true while the ledger is fetching a ranking that they need. claimed is the Hello's Book, until that has been checked.
	notesWait bool
	claimed   tally.Stamp

	received pool
	// reading is that of the last sample that was asked for, and readings counts its changes.
	reading  reading
	readings uint64

	lastID uint64
	// asked holds the unanswered questions.
	asked []*question
	// newVotes counts the votes that uniform samples brought for sampledEpoch, and
	// for the one before.
	newVotes     [2]int
	sampledEpoch int64
	// unsent is about how many of the window's votes the hub lacks.
	unsent int
	// summary is that of the last push, which answered the question summaryID.
	summary   *bounds.Summary
	summaryID uint64
	// newestCut is the cut of newestEpoch, the highest that has been answered.
	newestEpoch int64
	newestCut   uint64
}

func (s *session) poolFor(r reading) uint64 {
	if r != s.reading {
		s.reading, s.readings = r, s.readings+1
	}
	return s.readings
}

// linked reports whether the peer has a link, and a vocabulary that the hub can read by.
func (p *peer) linked() bool {
	return p.link != nil && p.link.readBy.ready() && p.link.keeps(p.link.readBy)
}

// pushed reports whether the hub has the peer's first answer about an epoch's own cut.
func (p *peer) pushed(epoch int64) bool {
	k := p.epochs[epoch]
	return k != nil && k.hasCut && p.refusal(epoch) == "" && p.mayCount(epoch)
}

// available reports whether the peer is worth asking about an epoch. One that
// is known to be down, or is still behind with any answer, costs no wait.
func (p *peer) available(epoch int64, now time.Time) bool {
	if !p.linked() || !p.mayCount(epoch) || p.refusal(epoch) != "" {
		return false
	}
	for _, q := range p.link.asked {
		if q.overdue(now) {
			return false
		}
	}
	return true
}

func (p *peer) refusal(epoch int64) ranking.Reason {
	if p.lost {
		return ranking.DataLost
	}
	if p.heldBack != "" {
		return p.heldBack
	}
	if p.isSpannedIn != nil && p.isSpannedIn(epoch) {
		return ranking.Unreachable
	}
	if k := p.epochs[epoch]; k != nil && k.refusal != "" {
		return k.refusal
	}
	return p.failures.refusal(epoch)
}

// greet starts a session. The cloudlet may have come back with another disk, so
// nothing that it said before is kept but the mark, and a push that this same log has sent as a copy.
func (p *peer) greet(hello message.Hello, known *vocabularies) {
	p.recognise(hello)
	p.link = &session{
		hello: hello, inherited: hello.Inherited, starts: hello.Starts, claimed: hello.Book, mostLent: mostLent(p.Budget),
		frames: shelf{digests: hello.Frames}, schemes: shelf{digests: hello.Schemes}, partial: hello.Partial, unruled: hello.Unruled,
	}
	p.mark.Mirrored, p.link.forgot = hello.Mirrored, p.mark.Taught && hello.Vocabularies[1] == ""
	for i, version := range hello.Vocabularies {
		p.link.vocabularies[i] = known.named(version)
	}
	if known.choose(p.link); p.goesOnFromCopy(hello) {
		return
	}
	for _, k := range p.epochs {
		k.relinked = true
	}
	clear(p.epochs)
	clear(p.censuses)
}

// receiveFromLink takes in a receipt or an answer of the cloudlet's own.
func (p *peer) receiveFromLink(data []byte, now time.Time) error {
	if message.IsReceipt(data) {
		return p.link.receipt(now)
	}
	if message.IsTouches(data) {
		return p.takeTouches(data, now)
	}
	if id, err := message.AnswerID(data); err == nil && (p.link.standIn != nil || 0 < id && id <= p.link.voidThrough) {
		return nil
	}
	return p.receive(data, now)
}

// receive takes in an answer, from the cloudlet or its stand-in.
func (p *peer) receive(data []byte, now time.Time) error {
	id, err := message.AnswerID(data)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(p.link.asked, func(q *question) bool { return q.ID == id })
	if i < 0 && id == 0 { // a resumed push that is of no use
		return nil
	} else if i < 0 {
		return errContradiction
	}
	q := p.link.asked[i]
	if err = contain.Run(func() error { return p.takeAnswer(q, data, now) }); err != nil && p.link.standIn == nil {
		p.failures.noteBadAnswer(q.Epoch, now)
	}
	return err
}

func (p *peer) takeAnswer(q *question, data []byte, now time.Time) error {
	if message.IsDraft(data) {
		return p.takeDraft(q, data)
	}
	p.link.asked = slices.DeleteFunc(p.link.asked, func(other *question) bool {
		return other.Epoch == q.Epoch && other.Topic() == q.Topic() && other.ID <= q.ID
	})
	if q.lags(now) && !q.overdue(now) {
		p.lateAt = now
	}
	if !q.replaced && q.ID > 0 && q.queued == 0 && p.link.standIn == nil && !now.Before(q.due) {
		p.timeAnswer(q, len(data), now)
	}
	return p.absorb(q, data)
}

func (p *peer) codec(q *question) message.Codec { return codec(q.into.reader, p.ID, q.before, q.draft) }

func (p *peer) absorb(q *question, data []byte) error {
	codec := p.codec(q)
	answer, err := codec.Decode(q.sentForm(), data)
	if err == nil {
		err = q.toWhole(answer)
	}
	if err != nil {
		return err
	}
	k := q.into
	if p.followBranch(answer.Refusal); answer.Refusal != "" {
		// A log that has passed the link's check lacks nothing, but one read of it may fail.
		k.refusal, p.lost = answer.Refusal, p.lost || answer.Refusal == ranking.DataLost && !p.link.answered
		return nil
	}
	if answer.Lacks != nil {
		return p.link.takeLacks(q, answer.Lacks)
	}
	p.takeCensuses(answer.Censuses)
	p.link.answered = true
	p.mark.Taught = p.mark.Taught || p.link.vocabularies[1] != nil
	if err := k.absorbCuts(q, answer, codec.Window); err != nil {
		return err
	}
	if q.At() == tally.Final && !p.link.inOrder(q.Epoch, answer.Cuts.Cut) {
		return errContradiction
	}
	if q.At() == tally.Final {
		p.dropForeignGaps(q.Epoch, answer.Cuts.Cut)
	}
	if q.At() == tally.Final && answer.Cuts.Cut > p.mark.Cut {
		reach(p.mark, q.Epoch, k.cuts, answer.Hash)
	}
	if q.isVoid {
		p.link.passOver(q, answer)
		return nil
	}
	if err := p.takeMoves(q, answer); err != nil {
		return err
	}
	if q.Sample != nil {
		return p.link.absorbEvidence(q, answer.Sample, codec.Site)
	}
	if answer.Sums.Summary != nil && !q.under.Filtered() {
		p.link.summary, p.link.summaryID = answer.Sums.Summary, q.ID
	}
	return k.absorbSums(q, answer.Sums)
}

// inOrder reports whether an epoch's cut agrees with the newest one on the link.
func (s *session) inOrder(epoch int64, cut uint64) bool {
	if epoch > s.newestEpoch && cut >= s.newestCut {
		s.newestEpoch, s.newestCut = epoch, cut
	}
	return epoch <= s.newestEpoch && cut <= s.newestCut
}

// absorbEvidence rebuilds the cloudlet's sample from the votes received so far.
func (s *session) absorbEvidence(q *question, e *message.Evidence, site *geo.Point) error {
	k, cuts := q.into, q.into.cutsAt(q.Sample.At)
	start, stop := tally.Start(cuts), tally.Stop(cuts, q.Sample.At)
	if !k.fits(e.Load, q.Sample.At) {
		return errContradiction
	}
	s.received.follow(&q.Question, k.cuts)
	for _, vote := range e.New {
		if vote.Seq <= start || vote.Seq > stop || s.received.holds(vote.Seq) {
			return errContradiction
		}
	}
	s.received.add(e.New)
	k.loads[q.Sample.At] = e.Load
	if q.Epoch >= s.received.epoch { // the pool follows the newest epoch's window
		s.unsent = max(int(e.Load.Reports)-len(tally.After(s.received.votes, start))+len(tally.After(s.received.votes, stop)), 0)
	}
	if e.Withheld {
		if q.Sample.MostNew == 0 {
			return errContradiction
		}
		return nil
	}

	window := tally.Window{Site: site, Cuts: cuts, Votes: s.received.votes}
	drawn := window.SampleFrom(q.Sample.Query(q.under), e.Floor)
	if len(drawn) != e.Size || len(e.New) > e.Size {
		return errContradiction
	}
	if q.under.Filtered() {
		drawn = detached(drawn)
	}
	k.samples[keyOf(q.Sample, q.under)] = drawn
	if e.Whole {
		if q.At() != tally.Final || window.Load(tally.Final) != e.Load {
			return errContradiction
		}
		if all := (&whole{&window, map[entries.Digest]*tally.Sums{}}); q.Track == 0 {
			k.whole = all
		} else {
			k.fetched = all
		}
	}
	if q.Epoch > s.sampledEpoch {
		s.sampledEpoch, s.newVotes = q.Epoch, [2]int{0, s.newVotes[0]}
	}
	if !q.Sample.Unmatched && q.Track == 0 {
		s.newVotes[0] += len(e.New)
	}
	return nil
}
