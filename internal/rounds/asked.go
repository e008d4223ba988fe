package rounds

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"crest/internal/base/contain"
	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// A ranking on demand is a job of the backlog that commits nothing. Its filter travels
// in its schemes, so it asks the same questions as any other.

// MostAsked is how many rankings on demand may wait their turn.
const MostAsked = 8

// Why a ranking on demand is refused.
var (
	ErrBusy      = errors.New("too many rankings on demand are waiting; ask again in half a minute")
	ErrNoRanking = errors.New("no ranking can be asked about yet; ask again after the next epoch's end")
	errFailed    = errors.New("the hub has failed to work this ranking out; its log says why, and another query may succeed")
)

const (
	// refills is the longest epoch at which a ranking on demand waits for budgets to refill.
	refills = 5 * time.Second
	// A pull takes a round trip, and a sample a second of the link as well.
	pullTime, sampleTime = time.Second, 1800 * time.Millisecond
)

// demand is the part of a job that only a ranking on demand has.
type demand struct {
	query ranking.Query
	reply func(*ranking.Ranking, error)

	// of is the ranking that was the latest when the job began, and snapshot is its own.
	of       *ranking.Ranking
	snapshot *step.Snapshot
	began    time.Time
	// starved holds the cloudlets whose budgets had no room, and schemes those that it has asked under.
	starved map[*peer]bool
	schemes map[entries.Digest]bool
}

// Ask queues a checked query about the latest ranking. reply is called once, by Ask or by
// Advance, unless the coordinator is closed first.
func (c *Coordinator) Ask(q ranking.Query, reply func(*ranking.Ranking, error)) {
	if len(c.asked) == MostAsked {
		reply(nil, ErrBusy)
		return
	}
	c.asked = append(c.asked, &job{demand: &demand{query: q, reply: reply, starved: map[*peer]bool{}, schemes: map[entries.Digest]bool{}}})
}

// advanceAsked runs the rankings on demand one at a time, in order.
func (c *Coordinator) advanceAsked() {
	for len(c.asked) > 0 && c.clearFor(pullTime) {
		j := c.asked[0]
		answer, err := c.answer(j)
		if answer == nil && err == nil {
			return
		}
		if answer != nil && c.clearFor(sampleTime+patience) {
			j.attempt.fetchVotes()
		}
		j.abandon()
		c.forget(j)
		c.asked = slices.Delete(c.asked, 0, 1)
		j.demand.reply(answer, err)
	}
}

// clearFor reports whether an exchange that takes so long would be over before the next ranking needs the links.
// Where epochs are short or rankings late, they are never free, and it must go all the same.
func (c *Coordinator) clearFor(exchange time.Duration) bool {
	return !c.racing(min(exchange, c.settings.Epoch()/4)) || c.owedTurn || c.racing(-publishBy-c.settings.Epoch())
}

// answer returns neither a ranking nor an error while the job must wait.
func (c *Coordinator) answer(j *job) (*ranking.Ranking, error) {
	d := j.demand
	if d.of == nil {
		if err := c.begin(j); err != nil {
			return nil, err
		}
	}
	if !c.reached(j.notBefore) {
		return nil, nil
	}
	counted := c.where(j.counts)
	peers := slices.DeleteFunc(slices.Clone(counted), func(p *peer) bool { return !p.available(j.epoch, c.now) && !p.pushed(j.epoch) })
	if j.attempt != nil {
		peers = j.attempt.peers
	} else {
		clear(d.starved)
	}
	waits := c.settings.Epoch() <= refills && c.now.Sub(d.began) < refills
	done, err := c.drive(j, peers, func([]*peer) bool { return len(d.starved) == 0 || !waits })
	if done && j.attempt.err != nil {
		c.config.Failed(j.epoch, unanswered, j.attempt.err)
		return nil, errFailed
	}
	if err != nil || !done || !j.keepsCuts() {
		if j.attempt == nil {
			j.notBefore = c.now.Add(retryAfter / 4)
			c.wakeAt(j.notBefore)
		}
		return nil, err
	}

	var leftOut []ranking.Missing
	for _, p := range without(counted, j.attempt.peers) {
		missing := c.missing(p, j.epoch)
		if d.starved[p] {
			missing.Reason = ranking.Budget
		}
		leftOut = append(leftOut, missing)
	}
	answer := j.attempt.result.Answer(d.query, d.of, leftOut)
	answer.PublishedAt = c.now.UTC()
	return answer, nil
}

func (c *Coordinator) begin(j *job) error {
	latest := c.config.Ledger.Latest()
	if latest == nil {
		return ErrNoRanking
	}
	around, err := c.config.Ledger.Around(latest.Epoch)
	if err != nil {
		return err
	}
	if around.From == nil || c.config.Ledger.LeastRevision(latest.Epoch) > 1 {
		return ErrNoRanking
	}
	// The lexicon may have lost the kind since the query was checked.
	if _, err := step.CheckQuery(j.demand.query, c.config.Ledger.RulesFor(latest.Epoch)); err != nil {
		return err
	}
	j.epoch, j.demand.of, j.demand.snapshot, j.demand.began = latest.Epoch, latest, around.From, c.now
	c.follow(j, latest)
	return nil
}

// forget frees the answers that only a finished job could use.
func (c *Coordinator) forget(j *job) {
	schemes := j.demand.schemes
	for p := range j.counted {
		k := p.epochs[j.epoch]
		if k == nil {
			continue
		}
		maps.DeleteFunc(k.samples, func(key sampleKey, _ []tally.Drawn) bool { return schemes[key.under] })
		for digest := range schemes {
			if delete(k.partials, digest); k.whole != nil {
				delete(k.whole.sums, digest)
			}
		}
	}
}

// asksAbout reports whether the running ranking on demand is of an epoch.
func (c *Coordinator) asksAbout(epoch int64) bool {
	return len(c.asked) > 0 && c.asked[0].epoch == epoch
}

// affords reports whether a job may put a question to a cloudlet. A ranking on demand may
// not touch the part of a budget that the next ranking needs.
func (c *Coordinator) affords(j *job, p *peer, q *question) bool {
	if j.demand == nil {
		return true
	}
	down := c.updateBytes(p, q.under)
	if !c.hasRoom(p, down, q.replyBytes) {
		j.demand.starved[p] = true
	}
	p.epochs[j.epoch].requestsCost += down + q.replyBytes
	return !j.demand.starved[p]
}

// hasRoom reports whether a link can spare so many bytes each way.
func (c *Coordinator) hasRoom(p *peer, down, up int) bool {
	link, room := c.config.Link(p.ID), p.Budget-min(max(p.Budget/10, 2*jobBytes), p.Budget/3)
	// A message takes up to half as much again, in headers and spare copies.
	return !link.OverBudget && link.Sent+int64(down*3/2) <= room && link.Received+int64(up*3/2) <= room
}

// updateBytes returns what it takes to bring a linked cloudlet a scheme, which may be nil.
func (c *Coordinator) updateBytes(p *peer, scheme *tally.Scheme) int {
	if shelf := p.link.schemes; scheme != nil {
		if update := c.outbox.place(&shelf, scheme.Digest, scheme.Entries, 0).Update; update != nil {
			return update.Size()
		}
	}
	return 0
}

// demandSource notes the schemes that a ranking on demand asks under, and keeps it out of the next ranking's way.
type demandSource struct{ *attempt }

// await pauses the step until ready.
func (s demandSource) await(ready func() bool) error {
	for !ready() {
		if !s.pause(struct{}{}) {
			return errStopped
		}
	}
	return nil
}

func (s demandSource) Evidence(q tally.Query) ([][]tally.Drawn, error) {
	if q.Unmatched != nil {
		s.job.demand.schemes[q.Unmatched.Digest] = true
	}
	if err := s.await(func() bool { return s.c.clearFor(sampleTime) }); err != nil {
		return nil, err
	}
	return s.attempt.Evidence(q)
}

// Aside learns off the goroutine of the rounds. If the attempt stops meanwhile, nobody reads what the work leaves.
func (s demandSource) Aside(work func() error) error {
	var outcome atomic.Pointer[error]
	s.c.config.Background(func() { outcome.Store(new(contain.Run(work))) })
	if err := s.await(func() bool { return outcome.Load() != nil }); err != nil {
		return err
	}
	return *outcome.Load()
}

func (s demandSource) Top(scheme *tally.Scheme, k int, f step.Forecast) (step.Top, error) {
	s.job.demand.schemes[scheme.Digest] = true
	var slowest time.Duration
	for _, p := range s.peers {
		if p.linked() {
			// The scheme goes down with its spare packets, and the answer is about half as long.
			slowest = max(slowest, p.crossing(2*s.c.updateBytes(p, scheme)))
		}
	}
	if err := s.await(func() bool { return s.c.clearFor(pullTime + slowest) }); err != nil {
		return step.Top{}, err
	}
	return s.attempt.Top(scheme, k, f)
}
