package rounds

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
)

// job is the work toward one step, over as many attempts as it takes.
type job struct {
	epoch  int64
	learns bool
	// second is true of the second Learn.
	second bool
	secondLearn
	// rehearsed is true once the regular Rank has had its Rehearsal, or has gone without.
	rehearsed bool
	// prepares is true of a Rank whose Learn this hub has just made, so that it has the samples.
	prepares bool
	// unlearnt holds the rules under which the epoch's Learn failed, if it did, and countsOnly is true if its Rank did.
	unlearnt   *rules.Rules
	countsOnly bool
	// recounts is true once an attempt has counted under a second scheme.
	recounts bool
	// lesson is the latest that the regular job has learnt, for as long as it holds.
	lesson *lesson
	// push is the latest question that began a count.
	push    *question
	attempt *attempt
	effort  Effort
	outset  step.Outset
	// heard is when it last put a question or got an answer, over all its attempts. heardInQueue is the same for shared lines.
	heard, heardInQueue time.Time
	// demand is nil but for a ranking on demand.
	demand *demand

	// The rest is for the backlog. revision is the epoch's newest, and counted
	// gives the cuts of its producers.
	revision int
	counted  map[*peer]uint64
	lacks    int
	// script is nil unless this hub has made that revision. withoutSamples is true once a producer has failed to give those of the script.
	script         *script
	withoutSamples bool
	// doubted are the producers of that revision for which a clone may have answered. They are not in counted.
	doubted map[*peer]ranking.StepProducer
	// owedTo are the cloudlets whose gaps here no later ranking had filled before their loss.
	owedTo []*peer
	// former holds the producers of its step, once they have been needed, and formerStep is that step's index.
	former     []ranking.StepProducer
	formerStep uint64
	// stored holds their votes likewise, as far as those were kept.
	stored map[string]storedVotes
	// full are the cloudlets that it started without, since their budgets had no room.
	full []*peer
	// turns counts the times that it has started although budgets had no room.
	turns int
	// outrun counts the attempts that another step's commit has ended.
	outrun int
	// Once it has begun to wait for moves, at movesAwaitedSince, it does so until movesBy.
	movesAwaitedSince, movesBy time.Time
	// Until openUntil any cloudlet that returns brings a revision. One whose link has had no room keeps it open until keptUntil.
	openUntil, keptUntil time.Time
	// It does not start before notBefore. revisedAt is zero unless this hub has made a revision that it follows.
	notBefore, revisedAt time.Time
}

func (j *job) hear(p *peer, now time.Time) {
	if j.heard = now; p.pace().Shared {
		j.heardInQueue = now
	}
}

// pushFor returns the job's latest push as a question to any cloudlet.
func (j *job) pushFor(p *peer, r *rules.Rules) *question {
	request := *j.push.Sums
	request.Latest = p.drawOf(request.Latest, r)
	return sumsQuestion(j.push.under, &request)
}

func (j *job) abandon() {
	if j != nil && j.attempt != nil {
		j.attempt.stop()
		j.attempt = nil
	}
}

// drive carries a job on with the given cloudlets, and starts again without any
// that drops out, for as long as the rest will do. That costs no round trip, since
// every answer is kept. If the rest will not do, the job is left without an attempt.
// An attempt that is done may have failed. The only error is the ledger's.
func (c *Coordinator) drive(j *job, peers []*peer, willDo func([]*peer) bool) (done bool, err error) {
	r := c.rulesOf(j)
	for {
		if a := j.attempt; a == nil || a.in.Rules != r || !slices.Equal(a.peers, peers) || a.superseded() {
			if err := c.restart(j, r, peers); err != nil {
				return false, err
			}
		}
		a := j.attempt
		if a.advance(); errors.Is(a.err, ranking.ErrFetching) { // That is no fault of the step.
			j.abandon()
			return false, a.err
		}
		if len(a.dropped) == 0 {
			return a.done, nil
		}
		if a.isTimed() {
			j.effort.Restarts++
			j.effort.note(Wait{wentWithout, a.dropped[0].ID, c.now.Sub(c.settings.End(j.epoch))})
		}
		if peers = without(peers, a.dropped); !willDo(peers) {
			j.abandon()
			return false, nil
		}
	}
}

// superseded reports whether the state or the lesson that an attempt began from no longer holds.
func (a *attempt) superseded() bool {
	return a.in.State != a.c.state && a.job.demand == nil || a.taught != nil && !a.taught.isSound()
}

func (c *Coordinator) restart(j *job, r *rules.Rules, peers []*peer) (err error) {
	in := step.Input{Rules: r, State: c.state, Archive: c.archive, Epoch: j.epoch, Prepares: j.prepares}
	// Where unmatched reports have no guards, a ranking is sure to need the samples.
	if plan := c.state.Plan; j == c.regular && !j.learns && !j.countsOnly && !plan.Guards && plan.Unmatched.Reports > 0 {
		in.Prepares = true
	}
	if j.demand != nil {
		in.From = j.demand.snapshot
	} else if before := j.attempt; before != nil && before.in.State == c.state {
		in.Around = before.in.Around
	} else if !j.learns {
		if in.Around, err = c.config.Ledger.Around(j.epoch); err != nil {
			return err
		}
	}
	if j == c.regular {
		in.Outset = &j.outset
	}
	in.Prepares = in.Prepares || c.hasSamples(j, in.From)
	for _, p := range without(c.peers, peers) {
		if p.serves(j.epoch) {
			in.Absent = append(in.Absent, p.ID)
		}
	}
	j.abandon()
	j.attempt = c.newAttempt(j, in, peers)
	return nil
}

// follow makes a job's next step the revision after r.
func (c *Coordinator) follow(j *job, r *ranking.Ranking) {
	j.revision, j.lacks, j.counted = r.Revision, len(r.Missing), map[*peer]uint64{}
	j.doubted = map[*peer]ranking.StepProducer{}
	for _, p := range r.Producers {
		if peer := c.byID[p.ID]; peer != nil {
			j.counted[peer] = p.Cut
		}
	}
}

// formerly returns a producer as the step of the revision that a job follows has it.
func (c *Coordinator) formerly(j *job, p *peer) (ranking.StepProducer, error) {
	if j.former == nil {
		record, err := c.config.Ledger.LastStep(j.epoch)
		if err != nil {
			return ranking.StepProducer{}, err
		}
		j.former, j.formerStep = record.Producers, record.Index
	}
	at, _ := slices.BinarySearchFunc(j.former, p.ID, func(was ranking.StepProducer, id string) int { return cmp.Compare(was.ID, id) })
	return j.former[at], nil
}

// takes reports whether a job has any use for a cloudlet.
func (j *job) takes(p *peer) bool {
	return j.counts(p) || p.serves(j.epoch) || p.hasGapIn(j.epoch)
}

// counts reports whether the ranking that a job follows has counted a cloudlet.
func (j *job) counts(p *peer) bool {
	_, counted := j.counted[p]
	return counted
}

// where returns the cloudlets of which keep is true, by rising ID.
func (c *Coordinator) where(keep func(*peer) bool) (peers []*peer) {
	for _, p := range c.peers {
		if keep(p) {
			peers = append(peers, p)
		}
	}
	return peers
}

// without returns peers but for leaving, which are some of them in the same order.
func without(peers, leaving []*peer) (rest []*peer) {
	for _, p := range peers {
		if len(leaving) > 0 && leaving[0] == p {
			leaving = leaving[1:]
		} else {
			rest = append(rest, p)
		}
	}
	return rest
}
