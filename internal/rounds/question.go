package rounds

import (
	"slices"
	"time"

	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// An answer may take this long beyond its bytes' time on the link.
const (
	// After lagAfter, a satellite round trip and a spare copy, the next ranking prepares
	// to do without it. A link that has been slower is given longer.
	lagAfter = 800 * time.Millisecond
	// After patience, which allows for a lost packet or two each way, it is overdue.
	patience = 2500 * time.Millisecond
)

// question is a message.Question with what is needed to take in its answer.
type question struct {
	message.Question
	under  *tally.Scheme
	into   *knowledge
	before *bounds.Summary
	draft  *bounds.Reply
	// part, unless nil, is what the cloudlet has been sent of under, and by its rules. isVoid means that it has turned out to lack something.
	part   *tally.Part
	by     *sharedRules
	isVoid bool
	// passOn, if set, gives the successor a draft.
	passOn func(draft []byte)
	// noted is the step of the last ranking that the cloudlet had been told of by then.
	noted uint64
	// replyBytes is a generous guess at the size of the answer.
	replyBytes int
	// A request's question takes a flight of its link, and is queued behind others' for so long.
	flight flight
	queued time.Duration
	// bulk means that it and its answer go without spare packets.
	bulk bool
	// replaced means that a later question has taken its place. Its answer may be on its way even so.
	replaced bool
	// aside means that it was put to a cloudlet outside the attempt, so no ranking waits for it.
	aside bool
	// due is when the answer can first be made. The others are set on sending.
	due, sent, lagsAt, deadline time.Time
}

func (q *question) lags(now time.Time) bool { return !q.lagsAt.IsZero() && !now.Before(q.lagsAt) }

func (q *question) overdue(now time.Time) bool {
	return !q.deadline.IsZero() && !now.Before(q.deadline)
}

// serves reports whether the answer to q is likely to do for another question too.
func (q *question) serves(other *question) bool {
	if q.Sample != nil {
		return q.At() == tally.Final || other.Sample.Stride == q.Sample.Stride
	}
	return other.Sums != nil && q.under.Digest == other.under.Digest
}

// crossing returns how long some bytes take at the link's declared rate.
func (m Member) crossing(bytes int) time.Duration {
	return time.Duration(float64(bytes) * 8 / m.Kbps * float64(time.Millisecond))
}

// setDeadline allows for the question and its answer to cross the link at half
// its declared rate.
func (p *peer) setDeadline(q *question, size int, now time.Time) {
	q.sent = now.Add(p.crossing(size))
	start := slices.MaxFunc([]time.Time{q.due, q.sent.Add(p.crossing(size))}, time.Time.Compare).Add(q.queued)
	// The question's own way down is over, as far as it left before it was due.
	wayDown := min(max(q.due.Sub(q.sent), 0), p.roundTrip()/2)
	q.lagsAt = start.Add(min(max(lagAfter, p.roundTrip()*5/4-wayDown), patience) + p.crossing(q.replyBytes))
	q.deadline = start.Add(patience + 2*p.crossing(q.replyBytes))
}

// timeAnswer notes how long the link takes, there and back. An answer that waited
// for its cut has come only one way since.
func (p *peer) timeAnswer(q *question, size int, now time.Time) {
	now = now.Add(-p.crossing(size))
	p.trips = [2]time.Duration{max(min(now.Sub(q.sent), 2*now.Sub(q.due)), 0), p.trips[0]}
}

// roundTrip takes the quicker of the last two answers, so that one lost packet counts for nothing.
func (p *peer) roundTrip() time.Duration { return min(p.trips[0], p.trips[1]) }

// asking returns the peer's unanswered question on a topic, if any.
func (p *peer) asking(epoch int64, topic message.Topic) *question {
	if p.link != nil {
		for _, q := range p.link.asked {
			if q.Epoch == epoch && q.Topic() == topic && !q.replaced {
				return q
			}
		}
	}
	return nil
}

// owes reports whether the peer has an unanswered question about an epoch.
func (p *peer) owes(epoch int64) bool {
	return p.link != nil && slices.ContainsFunc(p.link.asked, func(q *question) bool { return q.Epoch == epoch })
}

func (p *peer) awaits(q *question) bool {
	return q != nil && !q.replaced && p.link != nil && slices.Contains(p.link.asked, q)
}

// lagsAt returns when the peer begins to lag, or zero if it owes nothing.
func (p *peer) lagsAt() (at time.Time) {
	for _, q := range p.link.asked {
		if !q.lagsAt.IsZero() && (at.IsZero() || q.lagsAt.Before(at)) {
			at = q.lagsAt
		}
	}
	return at
}

func (p *peer) lags(now time.Time) bool {
	return slices.ContainsFunc(p.link.asked, func(q *question) bool { return q.lags(now) })
}
