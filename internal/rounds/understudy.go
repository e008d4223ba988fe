package rounds

import (
	"reflect"
	"slices"
	"time"

	"crest/internal/model/ranking"
)

// A successor has the cloudlets' copies long before it is elected. So it makes its Coordinator as soon as the leader falls silent, and works
// the ranking out meanwhile. Such an understudy sends nothing and proposes nothing, and no time passes for it, so it finds nobody late.
// It goes on as the leader's only if the ledger is still the one that it began from. journal/an-understudy.md has the figures.

// origin is what a Coordinator reads of the ledger only at its start, beside the head.
type origin struct {
	marks         map[string]ranking.Mark
	latest        *ranking.Ranking
	missed        []int64
	leastRevision int
}

func originOf(l Ledger) origin {
	o := origin{marks: l.Marks(), latest: l.Latest(), missed: l.Missed()}
	if o.latest != nil {
		o.leastRevision = l.LeastRevision(o.latest.Epoch)
	}
	return o
}

func (o origin) equals(other origin) bool {
	return o.latest == other.latest && o.leastRevision == other.leastRevision && slices.Equal(o.missed, other.missed) && reflect.DeepEqual(o.marks, other.marks)
}

// Understudy is a Coordinator at a hub that does not lead. It is not safe for concurrent use.
type Understudy struct {
	c      *Coordinator
	origin origin
	// hints are those that it began with.
	hints hints
	// hasFailed is true once a step has. The leader's own Coordinator then meets that failure, and reports it.
	hasFailed bool
	turnsLeft int
}

// NewUnderstudy needs a config's Fleet, Ledger, Votes, Returning and Briefings. An epoch must have ended that has no ranking yet.
func NewUnderstudy(config Config, now time.Time) *Understudy {
	u := &Understudy{origin: originOf(config.Ledger)}
	config.Failed = func(int64, string, error) { u.hasFailed = true }
	u.c = NewCoordinator(config, now)
	u.c.isUnderstudy, u.hints = true, u.c.hints
	return u
}

// Study takes any more cloudlets' copies, as TakeCopy does, and works for one turn on the ranking of all so far.
// It reports whether another turn would get further. The first takes longest, and the slow links' copies come meanwhile.
func (u *Understudy) Study(copies map[string][]byte) (goesOn bool) {
	c := u.c
	if len(copies) > 0 {
		for _, p := range c.peers {
			if data := copies[p.ID]; data != nil {
				c.TakeCopy(p.ID, data, c.now)
			}
		}
		u.forgetUnsent()
		u.startAgain()
		u.turnsLeft = mostStudyTurns
	}
	if u.hasFailed || u.turnsLeft == 0 {
		return false
	}
	c.again()
	if _, err := c.Advance(c.now); err != nil {
		u.hasFailed = true
	}
	c.Outbox(c.now)
	if standInsHaveAnswered := !c.wake.IsZero() && !c.wake.After(c.now); standInsHaveAnswered || u.goesOnWithoutSome() {
		u.turnsLeft--
	} else {
		u.turnsLeft = 0
	}
	return u.turnsLeft > 0
}

// goesOnWithoutSome starts again if the job waits for a few whose copies do not suffice. The others' later answers can be ready all the same.
func (u *Understudy) goesOnWithoutSome() bool {
	a := u.c.regular.attempt
	if a == nil || a.done {
		return false
	}
	awaited := slices.DeleteFunc(slices.Clone(a.peers), func(p *peer) bool { return !p.needsLink() })
	if len(awaited) == 0 || 2*len(awaited) > len(a.peers) {
		return false
	}
	u.startAgain()
	return true
}

// forgetUnsent drops the questions to busy cloudlets, which more copies may make needless.
func (u *Understudy) forgetUnsent() {
	for _, p := range u.c.peers {
		if p.link != nil && p.link.standIn == nil {
			p.link.asked = nil
		}
	}
}

// startAgain keeps every answer, but nothing that some of the cloudlets have taught the job.
func (u *Understudy) startAgain() {
	u.c.hints = u.hints
	if j := u.c.regular; j != nil {
		j.abandon()
		u.c.regular = &job{epoch: j.epoch, learns: j.learns, outset: j.outset}
	}
}

// mostStudyTurns is well above the exchanges of any ranking.
const mostStudyTurns = 64

// Close ends one that will not take over.
func (u *Understudy) Close() { u.c.Close() }

// TakeOver returns what NewCoordinator would, with the copies taken and the work done. The config must have the same
// cloudlets as before. If the ledger has moved on, the understudy is closed, and the result is nil.
func (u *Understudy) TakeOver(config Config, now time.Time) *Coordinator {
	c := u.c
	steps, state, r := config.Ledger.Head()
	if u.hasFailed || steps != c.steps || state != c.state || r != c.rules || !u.origin.equals(originOf(config.Ledger)) {
		u.Close()
		return nil
	}
	c.config, c.isUnderstudy = config.withDefaults(), false
	c.vocabularies.background = c.config.Background
	for _, member := range config.Fleet {
		c.byID[member.ID].Member = member
	}
	u.forgetUnsent()
	// No stand-in could ask its cloudlet until now.
	waited := max(now.Sub(c.now), 0)
	c.eachQuestion(func(q *question) {
		for _, t := range []*time.Time{&q.sent, &q.lagsAt, &q.deadline} {
			if !t.IsZero() {
				*t = t.Add(waited)
			}
		}
	})
	// What some of the fleet has taught it must shape no question to the rest, nor keep any of them out.
	c.hints = u.hints
	if j := c.regular; j != nil {
		j.heard, j.push, j.recounts = now, nil, false
	}
	c.now, c.startedAt, c.from, c.usualAt = now, now, now, time.Time{}
	c.again()
	return c
}
