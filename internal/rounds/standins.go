package rounds

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"crest/internal/base/contain"
	"crest/internal/base/entries"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// standIns is what the Coordinator keeps for all of its stand-ins.
type standIns struct {
	// due are those that it is to look at, and stalled those that wait for the hub itself. Supplies come on all cores, so mu guards due.
	mu           sync.Mutex
	due, stalled []*standIn
	// switching are the links that are to change between quiet and busy.
	switching map[*session]*peer

	rules  map[sharedRulesKey]*sharedRules
	scopes map[catalog.ScopeID]func() (*step.Scope, error)
	catalogCost
	load     fleetLoad
	renewals renewals
}

type sharedRulesKey struct {
	frame      entries.Digest
	vocabulary *vocabulary
}

// sharedRules are a frame and a vocabulary as a cloudlet would parse them, once for all stand-ins.
type sharedRules struct {
	frame      *frame
	vocabulary *vocabulary
	opened     Task
	// isUsed is true if it has been asked for since the last regular ranking.
	isUsed bool
}

func (all *standIns) rulesOf(f *frame, v *vocabulary) *sharedRules {
	key := sharedRulesKey{f.digest, v}
	by := all.rules[key]
	if by == nil {
		parsed, err := rules.FromEntries(f.set)
		if err != nil {
			panic(fmt.Errorf("the hub's own frame: %w", err))
		}
		words := wordsOf(v)
		by = &sharedRules{frame: f, vocabulary: v}
		by.opened = Task{
			Rules: parsed, Words: words, Reader: tally.ReaderBy(parsed, words.shared),
			frame: f.digest, reading: reading{v.version, f.senders}, by: by, schemes: new(tally.NewSchemes(parsed)),
		}
		if all.rules == nil {
			all.rules = map[sharedRulesKey]*sharedRules{}
		}
		all.rules[key] = by
	}
	by.isUsed = true
	return by
}

func wordsOf(v *vocabulary) *Vocabulary {
	shared := v.indexed.Load()
	if shared == nil {
		shared = v.rules.Vocabulary()
	}
	return &Vocabulary{Version: v.version, shared: shared}
}

func (by *sharedRules) task(q *message.Question, under *tally.Scheme) *Task {
	task := by.opened
	task.Question, task.Under = q, under
	return &task
}

// findScope asks the archive once in each turn.
func (all *standIns) findScope(id catalog.ScopeID, find func(catalog.ScopeID) (*step.Scope, error)) (*step.Scope, error) {
	if all.scopes[id] == nil {
		all.scopes[id] = sync.OnceValues(func() (*step.Scope, error) { return find(id) })
	}
	return all.scopes[id]()
}

// release follows a regular ranking. It frees the rules that were not used for it, and the schemes of its closings.
func (all *standIns) release() {
	maps.DeleteFunc(all.rules, func(_ sharedRulesKey, by *sharedRules) bool { return !by.isUsed })
	for _, by := range all.rules {
		*by.opened.schemes, by.isUsed = tally.NewSchemes(by.opened.Rules), false
	}
}

func (all *standIns) markDue(s *standIn) {
	if !s.isDue {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.due, s.isDue = append(all.due, s), true
	}
}

// takeSupply takes a message of which IsSupply is true. Like an answer, it concerns no other cloudlet.
func (c *Coordinator) takeSupply(p *peer, data []byte, now time.Time) error {
	p.link.supplies++
	s := p.link.standIn
	if s == nil {
		return nil
	}
	if err := s.take(data, now); err != nil {
		return err
	}
	c.standIns.markDue(s)
	return c.work(s, now)
}

// work has a stand-in do what it can. After a panic it leaves the questions to its cloudlet, where that costs what it does for a busy one.
func (c *Coordinator) work(s *standIn, now time.Time) (err error) {
	if !s.hasNews || s.givesUp {
		return nil
	}
	failure := contain.Run(func() error {
		err = s.work(now)
		// Nothing is passed on while a ranking waits, unless epochs are so short that one always does.
		if awaitsRanking := s.standing != nil && s.standing.next == (cutName{s.ranksIn + 2, tally.Early}); c.config.Brief != nil && !awaitsRanking {
			s.brief()
		}
		return nil
	})
	if failure != nil {
		s.givesUp = true
		c.noteFailedStandIn(s.peer)
	}
	return err
}

// runStandIns has those with news work, on all cores, and returns their messages to their cloudlets. No question may be queued.
func (c *Coordinator) runStandIns(now time.Time) (messages []Message) {
	all := &c.standIns
	for _, s := range all.stalled {
		all.markDue(s)
	}
	due := slices.DeleteFunc(all.due, func(s *standIn) bool { return !s.isCurrent() })
	slices.SortFunc(due, func(a, b *standIn) int { return byID(a.peer, b.peer) })
	all.due, all.stalled, all.scopes = nil, nil, map[catalog.ScopeID]func() (*step.Scope, error){}
	parallel.Each(len(due), func(i int) { due[i].err = cmp.Or(due[i].err, c.work(due[i], now)) })
	for _, s := range due {
		s.isDue = false
		messages = append(messages, c.serve(s, now)...)
	}
	for _, p := range slices.SortedFunc(maps.Values(all.switching), byID) {
		if all.switching[p.link] == p {
			messages = append(messages, c.switchOver(p, now)...)
		}
	}
	clear(all.switching)
	return append(messages, c.sendRenewals(now)...)
}

// isCurrent is false once its link has ended or turned busy.
func (s *standIn) isCurrent() bool { return s.peer.link == s.link && s.link.standIn == s }

// serve does for a stand-in what cannot be done beside the others.
func (c *Coordinator) serve(s *standIn, now time.Time) []Message {
	p := s.peer
	if c.noteMark(p); s.err != nil {
		c.wake = now
		return []Message{{To: p.ID, Refusal: c.drop(p, s.err)}}
	}
	c.sendBriefings(p)
	c.standIns.renewals.renewExcerpt(s, now)
	messages := c.sendResults(s)
	if !s.givesUp {
		if c.findScopes(s) {
			c.standIns.stalled = append(c.standIns.stalled, s)
		}
		messages = append(messages, c.fetchLacking(s, now)...)
	}
	if s.givesUp {
		c.planSwitch(p)
	}
	if s.hasNews {
		c.standIns.markDue(s)
	}
	if s.hasNews || s.answered {
		c.wake, s.answered = now, false
	}
	return messages
}

// tellStandIns follows the commit of an attempt's ranking.
func (a *attempt) tellStandIns() {
	c := a.c
	for i, p := range a.peers {
		if k := a.known[i]; p.link != nil && p.link.standIn != nil && p.epochs[k.epoch] == k && p.link.holds(k.vocabulary) {
			p.link.standIn.ranked(c.standIns.rulesOf(k.frame, k.vocabulary), a.result.Scheme, k, k.epoch == c.state.Epoch)
			c.standIns.markDue(p.link.standIn)
		}
	}
}
