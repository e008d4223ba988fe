package rounds

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"crest/internal/ranking"
	"crest/internal/rules"
	"crest/internal/step"
)

const (
	// MaxLate is how many epochs back a missed one is still published.
	MaxLate = 288
	// gatherFor is how long a hub that has just started waits for its cloudlets.
	gatherFor = 6 * time.Second
	// A cloudlet joins a step that is under way until joinBy before the epoch's
	// end, and restarts it at most once in joinEvery. Later, it gets a revision.
	joinBy    = 3 * time.Second
	joinEvery = time.Second
	// reviseFor is how long a partial ranking may be revised once it is no
	// longer the latest, and reviseAgain the pause after a revision that failed.
	reviseFor   = 30 * time.Second
	reviseAgain = 2 * time.Second
	// lateBytes of the smallest budget are set aside for each late epoch.
	lateBytes = 6000
)

// schedule decides which steps run. The regular step of the next epoch always
// does. Beside it, one revision or late epoch may run, and gives way to it.
type schedule struct {
	gatherUntil   time.Time
	regular, side *job
	// late lists missed epochs, oldest first. lateLeft of them may be published
	// before the next regular step is.
	late     []int64
	lateLeft int64
	// partial holds the rankings that a revision could still improve.
	partial map[int64]*publication
}

// job is the work toward one ranking, over as many attempts as it takes.
type job struct {
	epoch int64
	// revises is nil for an epoch's first revision.
	revises *publication
	attempt *attempt
	// overtaken counts the attempts lost because another step came first.
	overtaken int
	effort    Effort
}

type publication struct {
	revision int
	counted  map[*peer]bool
	// starved are the cloudlets that were missing for want of budget.
	starved          map[*peer]bool
	first, notBefore time.Time
}

func (j *job) abandon() {
	if j != nil && j.attempt != nil {
		j.attempt.stop()
		j.attempt = nil
	}
}

func (c *Coordinator) startSchedule() {
	c.gatherUntil, c.late, c.partial = c.now.Add(gatherFor), slices.Clone(c.config.Unpublished), map[int64]*publication{}
	if c.steps == 0 {
		c.regular = &job{epoch: c.settings.EpochOf(c.now)}
	}
}

// gathering reports whether the hub still waits for its first links, so that a
// restart does not publish a ranking without anybody in it.
func (c *Coordinator) gathering() bool {
	if c.reached(c.gatherUntil) || !slices.ContainsFunc(c.peers, func(p *peer) bool { return p.link == nil }) {
		c.gatherUntil = time.Time{}
		return false
	}
	return true
}

// nextRegular skips to the newest epoch that has ended, if the hub is behind.
func (c *Coordinator) nextRegular() *job {
	epoch := max(c.state.Epoch+1, c.settings.EpochOf(c.now)-1)
	for missed := max(c.state.Epoch+1, epoch-MaxLate); missed < epoch; missed++ {
		c.late = append(c.late, missed)
	}
	c.late = slices.DeleteFunc(c.late, func(missed int64) bool { return missed < epoch-MaxLate })
	return &job{epoch: epoch}
}

func (c *Coordinator) advanceRegular() (*Proposal, error) {
	if c.regular == nil {
		c.regular = c.nextRegular()
	}
	j, end := c.regular, c.settings.End(c.regular.epoch)
	r := c.config.RulesFor(j.epoch)
	if a := j.attempt; a != nil && (a.in.Rules != r || a.in.State != c.state || c.admitsMore(a)) {
		j.abandon()
	}
	if r != c.outbox.latest && c.side != nil {
		c.side.abandon() // a link holds one version of the rules at a time
		c.side = nil
	}
	done, err := c.drive(j, r)
	if !c.reached(end) || !done {
		return nil, err
	}
	return c.propose(j), nil
}

// admitsMore reports whether to start a regular step again, with cloudlets that
// have become available since.
func (c *Coordinator) admitsMore(a *attempt) bool {
	epoch := a.in.Epoch
	joiners := c.available(epoch)
	joiners = slices.DeleteFunc(joiners, func(p *peer) bool { return a.includes(p) })
	switch end := c.settings.End(epoch); {
	case len(joiners) == 0 || !c.now.Before(end):
		return false
	case c.now.Before(c.settings.LearnAt(epoch)) || len(joiners) > len(a.peers):
		return true
	default:
		return c.now.Before(end.Add(-joinBy)) && c.reached(a.started.Add(joinEvery))
	}
}

func (a *attempt) includes(p *peer) bool {
	_, found := slices.BinarySearchFunc(a.peers, p.ID, func(p *peer, id string) int { return cmp.Compare(p.ID, id) })
	return found
}

func (c *Coordinator) available(epoch int64) []*peer {
	return slices.DeleteFunc(slices.Clone(c.peers), func(p *peer) bool { return !p.available(epoch, c.now) })
}

// drive carries a job on, starting again without any cloudlet that drops out,
// and reports whether it has a result. A revision that can no longer improve
// on the ranking is left without an attempt.
func (c *Coordinator) drive(j *job, r *rules.Rules) (done bool, err error) {
	var peers []*peer
	if j.attempt == nil {
		peers = c.candidates(j)
	}
	for {
		if j.attempt == nil {
			if j.revises != nil && !j.revises.improvedBy(peers) {
				return false, nil
			}
			j.attempt = c.newAttempt(step.Input{Rules: r, State: c.state, Epoch: j.epoch}, peers, &j.effort)
		}
		a := j.attempt
		if a.advance(); len(a.dropped) == 0 {
			return a.result != nil, a.err
		}
		if j.abandon(); a.pastEnd() {
			j.effort.Restarts++
		}
		peers = slices.DeleteFunc(slices.Clone(a.peers), func(p *peer) bool { return slices.Contains(a.dropped, p) })
	}
}

// candidates returns the cloudlets that a job starts with. A revision keeps
// those already counted even if they are down: their answers may be enough.
func (c *Coordinator) candidates(j *job) []*peer {
	if j.revises == nil {
		return c.available(j.epoch)
	}
	return slices.DeleteFunc(slices.Clone(c.peers), func(p *peer) bool {
		// A cloudlet short of budget should spend it on the latest epoch.
		spared := j.revises.starved[p] && j.epoch < c.state.Epoch
		return !j.revises.counted[p] && (spared || !p.available(j.epoch, c.now))
	})
}

// improvedBy reports whether peers are all those counted, and more.
func (p *publication) improvedBy(peers []*peer) bool {
	kept := 0
	for _, peer := range peers {
		if p.counted[peer] {
			kept++
		}
	}
	return kept == len(p.counted) && len(peers) > kept
}

func (c *Coordinator) advanceSide() (*Proposal, error) {
	if c.regular.attempt.in.Rules != c.rules {
		return nil, nil // new rules are on the links, and the ledger's head follows the old
	}
	if c.side == nil {
		if c.side = c.nextSide(); c.side == nil {
			return nil, nil
		}
	}
	j := c.side
	if j.attempt != nil && j.attempt.in.State != c.state {
		j.abandon()
		j.overtaken++
	}
	done, err := c.drive(j, c.rules)
	if j.attempt == nil {
		j.revises.notBefore, c.side = c.now.Add(reviseAgain), nil
		return c.advanceSide()
	}
	if !done {
		return nil, err
	}
	// A new catalog would restart the regular step, so it waits while that is
	// racing the clock, unless it has waited in vain before.
	racing := !c.now.Before(c.settings.End(c.regular.epoch).Add(-joinBy))
	if racing && j.attempt.result.State != c.state && j.overtaken == 0 {
		return nil, nil
	}
	return c.propose(j), nil
}

// nextSide picks the newest ranking that can be revised, or else the newest
// late epoch.
func (c *Coordinator) nextSide() *job {
	for _, epoch := range slices.Backward(slices.Sorted(maps.Keys(c.partial))) {
		j := &job{epoch: epoch, revises: c.partial[epoch]}
		if epoch < c.state.Epoch && c.now.Sub(j.revises.first) > reviseFor {
			delete(c.partial, epoch)
		} else if j.revises.improvedBy(c.candidates(j)) && c.reached(j.revises.notBefore) {
			return j
		}
	}
	if n := len(c.late); n > 0 && c.lateLeft > 0 && len(c.available(c.late[n-1])) > 0 {
		return &job{epoch: c.late[n-1]}
	}
	return nil
}

// published updates the schedule for a job whose ranking is in the ledger.
func (c *Coordinator) published(j *job, r *ranking.Ranking) {
	record := &publication{revision: r.Revision, counted: map[*peer]bool{}, starved: map[*peer]bool{}, first: c.now}
	for _, p := range j.attempt.peers {
		record.counted[p] = true
	}
	for _, missing := range r.Missing {
		record.starved[c.byID[missing.ID]] = missing.Reason == ranking.Budget
	}
	if c.partial[j.epoch] = record; r.Complete {
		delete(c.partial, j.epoch)
	}

	switch {
	case j == c.regular:
		c.regular, c.lateLeft = nil, MaxLate
		for _, p := range c.peers {
			c.lateLeft = min(c.lateLeft, max(p.Budget/lateBytes, 1))
		}
	case j.revises != nil:
		c.side, record.first = nil, j.revises.first
	default:
		c.side, c.lateLeft = nil, c.lateLeft-1
		c.late = slices.DeleteFunc(c.late, func(epoch int64) bool { return epoch == j.epoch })
	}
	j.abandon()

	for _, p := range c.peers {
		maps.DeleteFunc(p.epochs, func(epoch int64, _ *knowledge) bool {
			return epoch <= c.state.Epoch && c.partial[epoch] == nil && (c.side == nil || c.side.epoch != epoch)
		})
	}
}
