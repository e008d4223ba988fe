package rounds

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// A ranking on demand is a job of the backlog that commits nothing. Its filter travels
// in its schemes, so it asks the same questions as any other. Many run at once, and none
// bears on what another answers: asked_links.go shares out the links, and asked_source.go the cores.

// MostAsked is how many rankings on demand may run or wait their turn.
const MostAsked = 256

// Why a ranking on demand is refused.
var (
	ErrBusy      = errors.New("too many rankings on demand are waiting; ask again in half a minute")
	ErrNoRanking = errors.New("no ranking can be asked about yet; ask again after the next epoch's end")
	errFailed    = errors.New("the hub has failed to work this ranking out; its log says why, and another query may succeed")
)

// refills is the longest epoch at which a ranking on demand waits for budgets to refill.
const refills = 5 * time.Second

// demand is the part of a job that only a ranking on demand has.
type demand struct {
	query ranking.Query
	reply func(*ranking.Ranking, error)
	// since is when it joined the queue. Its wait for budgets counts from then, or those that take turns would add theirs up.
	since time.Time

	// of is the ranking that was the latest when the job began, and snapshot and rules are its own.
	of       *ranking.Ranking
	snapshot *step.Snapshot
	rules    *rules.Rules
	// readBy has the vocabulary by which that ranking read each producer.
	readBy map[string]*vocabulary
	// budgets has the one that each had then, which sets the size of its samples.
	budgets map[string]int64
	// track is zero until it runs. unfetched is how many of its producers it has to ask.
	track, unfetched int
	// heldUp is true once it has waited for votes to be fetched.
	heldUp bool
	// likelyVotes estimates the size of each one's next sample.
	likelyVotes map[*peer]int
	// computing counts its attempts that do so in the background.
	computing atomic.Int32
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

// advanceAsked runs the rankings on demand that have a track, the oldest first.
func (c *Coordinator) advanceAsked() {
	// They leave the cores to a ranking that is due, unless one always is.
	if rests := len(c.asked) == 0 || !c.clearFor(pullTime) && !c.racing(-publishBy) && c.settings.Epoch() > refills; rests {
		return
	}
	for i := 0; i < len(c.asked); i++ {
		j := c.asked[i]
		if j.demand.since = cmp.Or(j.demand.since, c.now); !c.giveTrack(j.demand) {
			continue
		}
		answer, err := c.answer(j)
		if answer == nil && err == nil {
			continue
		}
		if answer != nil {
			j.attempt.fetchVotes()
		}
		j.abandon()
		c.forget(j)
		c.asked, i = slices.Delete(c.asked, i, i+1), -1
		j.demand.reply(answer, err)
	}
}

// giveTrack reports whether a request has one now. Two of the same reports take turns, since their answers are filed alike.
func (c *Coordinator) giveTrack(d *demand) bool {
	if d.track != 0 {
		return true
	}
	taken := [message.Tracks + 1]bool{0: true, fetchTrack: true}
	for _, j := range c.asked {
		if taken[j.demand.track] = true; j.demand.track != 0 && step.SameReports(j.demand.query, d.query) {
			return false
		}
	}
	d.track = max(slices.Index(taken[:], false), 0)
	return d.track != 0
}

// answer returns neither a ranking nor an error while the job must wait.
func (c *Coordinator) answer(j *job) (*ranking.Ranking, error) {
	d := j.demand
	if d.of == nil {
		if err := c.begin(j); err != nil {
			return nil, err
		}
	}
	if c.revisesByOtherRules(j) {
		j.abandon()
		d.of = nil
		return nil, nil
	}
	if !c.reached(j.notBefore) || j.attempt == nil && !c.hasWordsOf(d) {
		return nil, nil
	}
	var peers []*peer
	if j.attempt != nil {
		peers = j.attempt.peers
	} else {
		peers = c.where(func(p *peer) bool {
			return j.counts(p) && (p.available(j.epoch, c.now) || p.pushed(j.epoch)) && c.readsAsRanked(j, p)
		})
		clear(d.starved)
	}
	waits := c.settings.Epoch() <= refills && c.now.Sub(d.since) < refills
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
	for _, p := range without(c.where(j.counts), j.attempt.peers) {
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
	// Custody changes an epoch's rules after its ranking, whose counts an answer must share.
	record, err := c.config.Ledger.LastStep(latest.Epoch)
	if err != nil {
		return err
	}
	versions := append(c.config.Ledger.RulesVersions(), c.config.Ledger.RulesFor(latest.Epoch))
	slices.Reverse(versions)
	named := map[string]*rules.Rules{}
	find := func(name string) bool {
		if named[name] == nil {
			if at := slices.IndexFunc(versions, func(r *rules.Rules) bool { return c.config.Ledger.Version(r) == name }); at >= 0 {
				named[name] = versions[at]
			}
		}
		return named[name] != nil
	}
	if !find(record.Rules) {
		return ErrNoRanking
	}
	j.demand.rules, j.demand.readBy, j.demand.budgets = named[record.Rules], map[string]*vocabulary{}, map[string]int64{}
	for _, p := range record.Producers {
		j.demand.budgets[p.ID] = p.BudgetBytes
		if name := cmp.Or(p.Vocabulary, record.Rules); find(name) {
			j.demand.readBy[p.ID] = c.vocabularies.ofPast(named[name])
		}
	}
	// The lexicon may have lost the kind since the query was checked.
	if _, err := step.CheckQuery(j.demand.query, j.demand.rules); err != nil {
		return err
	}
	j.epoch, j.demand.of, j.demand.snapshot = latest.Epoch, latest, around.From
	c.follow(j, latest)
	return nil
}

// hasWordsOf reports whether a request's vocabularies are indexed and can be lent, and sees to that.
// A new leader has indexed only the newest, and a cloudlet keeps only the last two.
func (c *Coordinator) hasWordsOf(d *demand) bool {
	for _, p := range c.peers {
		v := d.readBy[p.ID]
		if c.vocabularies.want(v); v != nil && !v.ready() {
			return false
		}
		if p.linked() && !c.vocabularies.prepareLoan(p.link, v) {
			return false
		}
	}
	return true
}

// readsAsRanked has a producer read by the vocabulary that a request's ranking did, and reports whether it still can.
func (c *Coordinator) readsAsRanked(j *job, p *peer) bool {
	v := j.demand.readBy[p.ID]
	return v != nil && c.aboutBy(p, j.epoch, j.demand.rules, v).vocabulary == v
}

// revisesByOtherRules reports whether a request must wait for a revision, since the hub keeps each cloudlet's answers about an epoch under one frame.
func (c *Coordinator) revisesByOtherRules(j *job) bool {
	at, queued := c.find(j.epoch)
	return queued && c.queue[at].attempt != nil && c.queue[at].attempt.in.Rules != j.demand.rules
}

// rulesOf returns those that a job goes by.
func (c *Coordinator) rulesOf(j *job) *rules.Rules {
	if j.demand != nil {
		return j.demand.rules
	}
	return c.config.Ledger.RulesFor(j.epoch)
}

// budgetOf returns the budget that a job's samples from a cloudlet go by.
func (j *job) budgetOf(p *peer) int64 {
	if j.demand != nil {
		return j.demand.budgets[p.ID]
	}
	return p.Budget
}

// isAskedBy reports whether a running ranking on demand reads a cloudlet by a vocabulary.
func (c *Coordinator) isAskedBy(p *peer, v *vocabulary) bool {
	return slices.ContainsFunc(c.asked, func(j *job) bool { return j.attempt != nil && j.demand.readBy[p.ID] == v })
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
			delete(k.partials, digest)
			for _, held := range []*whole{k.whole, k.fetched} {
				if held != nil {
					delete(held.sums, digest)
				}
			}
		}
	}
}

// asksAbout reports whether a running ranking on demand is of an epoch.
func (c *Coordinator) asksAbout(epoch int64) bool {
	return slices.ContainsFunc(c.asked, func(j *job) bool { return j.epoch == epoch })
}
