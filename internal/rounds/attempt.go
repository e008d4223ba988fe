package rounds

import (
	"errors"
	"iter"
	"slices"

	"crest/internal/base/contain"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// errStopped unwinds a step whose attempt has been given up.
var errStopped = errors.New("the attempt was stopped")

// attempt is one run of Learn or Rank for one epoch and one fixed set of producers.
// It runs as a coroutine that pauses while answers are on their way. If any
// producer leaves, the whole attempt is thrown away, so a step never holds
// anything from a cloudlet that it does not list.
type attempt struct {
	c      *Coordinator
	job    *job
	in     step.Input
	effort *Effort
	// peers and known follow in.Producers.
	peers []*peer
	known []*knowledge
	// uniform is the step's sample of all votes, at stride. The
	// step last asked for the top events of scheme, expecting these scores.
	uniform  [][]tally.Drawn
	stride   uint64
	scheme   *tally.Scheme
	expected step.Forecast
	sampled  sampling
	// counted are all the schemes whose top events it has asked for.
	counted []*tally.Scheme
	// least is the weight from which it last asked about guards, or zero if it has not.
	least uint64
	// moved holds what the last of them moves at each producer, or nil where that is unknown.
	moved []*message.Moved

	// taught is the lesson that it goes on from, or nil.
	taught *lesson
	// optional is true while it waits for a sample that it can do without. The excused have not given that.
	optional bool
	excused  []*peer

	pause  func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()

	// The attempt is over when it is done, or when producers have dropped out.
	done    bool
	dropped []*peer
	// result has only its State after a Learn.
	result *step.Result
	err    error
}

func (c *Coordinator) newAttempt(j *job, in step.Input, peers []*peer) *attempt {
	a := &attempt{c: c, job: j, in: in, effort: &j.effort, peers: peers}
	own := c.vocabularies.of(in.Rules)
	for _, p := range peers {
		wanted := own
		if j.demand != nil {
			wanted = j.demand.readBy[p.ID]
		}
		k := c.aboutBy(p, in.Epoch, in.Rules, wanted)
		producer := step.Producer{ID: p.ID, Budget: j.budgetOf(p)}
		if k.vocabulary != own {
			producer.Vocabulary = k.vocabulary.version
		}
		a.in.Producers, a.known = append(a.in.Producers, producer), append(a.known, k)
	}
	if j == c.regular {
		a.in.Learnt = a.noteLesson
	}
	if j.lesson = j.lessonFor(in, peers); j.lesson != nil {
		a.taught, a.in.Taught = j.lesson, j.lesson.Lesson
	}
	a.resume, a.stop = iter.Pull(a.run)
	return a
}

func (a *attempt) run(pause func(struct{}) bool) {
	a.pause = pause
	if err := contain.Run(a.compute); !errors.Is(err, errStopped) {
		a.done, a.err = true, err
	}
}

func (a *attempt) compute() (err error) {
	switch {
	case a.job.learns:
		learn := a.c.computation.learn
		if a.job.second {
			learn = step.LearnAgain
		}
		a.result = &step.Result{}
		a.result.State, err = learn(a.in, a)
	case a.job.demand != nil:
		a.result, err = a.ask()
	default:
		a.result, err = a.rank()
	}
	return err
}

func (a *attempt) rank() (*step.Result, error) {
	in, rank := a.in, a.c.computation.rank
	if a.job.countsOnly {
		rank = a.c.computation.count
	}
	if a.job == a.c.regular {
		return rank(in, a)
	}
	return a.inBackground(func(s backgroundSource) (*step.Result, error) { return rank(in, s) })
}

// advance runs the step as far as the answers at hand allow.
func (a *attempt) advance() {
	if a.dropped = a.voided(); len(a.dropped) == 0 {
		a.resume()
	}
}

// voided returns the producers whose answers no longer hold: they have come back on a new link,
// have contradicted themselves, have turned out to have lost reports, are retired, or cannot read as a request's ranking did.
func (a *attempt) voided() (void []*peer) {
	for i, p := range a.peers {
		readsOtherwise := a.job.demand != nil && a.known[i].vocabulary != a.job.demand.readBy[p.ID]
		if readsOtherwise || p.epochs[a.in.Epoch] != a.known[i] && !a.outlastsLink(i) || p.refusal(a.in.Epoch) != "" || !p.mayCount(a.in.Epoch) {
			void = append(void, p)
		}
	}
	return void
}

// outdated reports whether a producer should now be asked in another way.
func (a *attempt) outdated() bool {
	for i, p := range a.peers {
		if p.linked() && !a.outlastsLink(i) && a.c.about(p, a.in.Epoch, a.in.Rules) != a.known[i] {
			return true
		}
	}
	return false
}

func (a *attempt) pastEnd() bool { return !a.c.now.Before(a.c.settings.End(a.in.Epoch)) }

// isTimed reports whether the step's waits now count as its Effort.
func (a *attempt) isTimed() bool {
	return a.pastEnd() || a.job.learns && !a.c.now.Before(a.c.cutOf(a.job))
}

// What a step waits for.
const (
	forEvidence = "evidence"
	forPush     = "push"
	forPull     = "pull"
	forMoves    = "moves"
)

// gather pauses the step until has is true of every producer, asking those of
// which it is not. It ends the attempt if one of them cannot be asked, or once
// all that are left are too slow.
func (a *attempt) gather(what string, has func(i int) bool, ask func(i int) *question) error {
	waiting := make([]int, len(a.peers))
	for i := range waiting {
		waiting[i] = i
	}
	answered := func(i int) bool {
		if k := a.known[i]; a.votesOf(k) != nil && !has(i) {
			k.answer(a.peers[i], a.votesOf(k), ask(i))
		}
		return has(i)
	}
	if slices.ContainsFunc(a.known, (*knowledge).hasVotes) {
		parallel.Each(len(waiting), func(i int) { answered(i) })
	}
	// posed holds the question that each producer is expected to answer next.
	posed := make([]*question, len(a.peers))
	for last := (*peer)(nil); ; {
		waiting = slices.DeleteFunc(waiting, func(i int) bool {
			has := answered(i)
			if has && posed[i] != nil {
				a.job.hear(a.peers[i], a.c.now)
			}
			return has
		})
		if len(waiting) == 0 && !a.c.musters(a) {
			if last != nil && a.isTimed() {
				a.effort.Rounds++
				a.effort.note(Wait{what, last.ID, a.c.now.Sub(a.c.settings.End(a.in.Epoch))})
			}
			return nil
		}
		if a.dropped = a.outOfReach(waiting); len(a.dropped) > 0 {
			return errStopped
		}
		for _, i := range waiting {
			if last = a.peers[i]; !last.awaits(posed[i]) {
				posed[i] = a.pose(i, ask)
			}
		}
		if a.dropped = a.laggards(waiting, posed); a.excuses() {
			continue
		}
		if len(a.dropped) > 0 {
			return errStopped
		}
		if a.c.expect(a.peers, waiting, posed); !a.pause(struct{}{}) {
			return errStopped
		}
	}
}

// pose returns the question whose answer a producer owes, or nil if it cannot be asked.
// A link has one question on each topic in flight, so a slow one builds no
// backlog. Only one that still waits for its cut, and is no longer of use, is replaced.
func (a *attempt) pose(i int, ask func(i int) *question) *question {
	p, k := a.peers[i], a.known[i]
	if asksNobody := a.job.second; asksNobody || !p.linked() || k.refusal != "" || k.relinked {
		return nil
	}
	q := ask(i)
	if q.under.Filtered() {
		q.Track = a.job.demand.track
	}
	// A push must hear of a revision that has counted the cloudlet since it was asked for.
	outdated := q.Sums != nil && p.mark.LastStep > p.link.noted.Step
	if pending := p.asking(k.epoch, q.Topic()); pending != nil && (pending.into == k && pending.serves(q) && !outdated || !a.c.now.Before(pending.due)) {
		return pending
	}
	if !p.available(k.epoch, a.c.now) || !p.link.holds(k.vocabulary) {
		return nil
	}
	switch a.admit(p, k, q) {
	case overBudget:
		return nil
	case notYet:
		return q // It has no deadline until it is sent.
	case admitted:
	}
	a.job.hear(p, a.c.now)
	if a.c.outbox.post(p, k, q, a.c.now); q.Sums != nil && q.Sums.Push != nil && q.Sums.Push.Events != bounds.Silent {
		a.job.push = q
	}
	return q
}
