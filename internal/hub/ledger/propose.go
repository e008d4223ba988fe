package ledger

import (
	"encoding/json"
	"slices"

	"crest/internal/base/contain"
	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/step"
)

// stepCommand publishes a step.
type stepCommand struct {
	Index uint64 `json:"index"`
	// Deltas has a packed delta for each part that the step has. Those in Heads are from the head, and take its place.
	Deltas [parts][]byte `json:"-"`
	Heads  partSet       `json:"heads"`
	// FromDraft means that they are from the draft instead.
	FromDraft bool `json:"from_draft,omitempty"`
	// Small is the size below which a text is stored by itself.
	Small int `json:"small,omitempty"`

	// content spares the proposing hub the reading.
	content *stepContent
}

// stepContent is a step as a hub has read it. It has at least the record, the state, and a ranking that is the latest.
type stepContent struct {
	record   stepRecord
	ranking  *ranking.Ranking
	snapshot *step.Snapshot
	state    *step.State
	// fact has what only the ranking tells, since other hubs may not read that. If they do, its Briefs are left empty.
	fact   publishedFact
	texts  [parts][]byte
	packed packing
}

// Commit makes a step durable, and then visible. It returns ErrStale unless the
// step's index and revision are the next ones and, for a new highest epoch,
// its rules are still RulesFor that epoch.
func (l *Ledger) Commit(e Entry) error {
	var c *stepCommand
	err := contain.Run(func() (err error) {
		c, err = l.commandFor(e)
		return err
	})
	if err == nil {
		_, err = l.submit(command{Step: c})
	}
	return err
}

func (l *Ledger) commandFor(e Entry) (*stepCommand, error) {
	if err := e.checkSpans(); err != nil {
		return nil, err
	}
	e.Step.Rules = l.Version(e.Rules)
	var editions publishedFact
	m, content, err := l.contentUnless(e, func(m *memory) error { return m.checkStep(&e.Step, &editions) })
	if err != nil {
		return nil, err
	}
	l.addFact(&m, content, &e)
	s := &content.record.Step
	c := &stepCommand{Index: s.Index, content: content, FromDraft: m.hasDraftOf(s)}
	if l.log == nil {
		c.Small = smallText
	}
	var bases [parts]head
	for p, value := range content.values() {
		if value == nil {
			continue
		}
		bases[p] = l.baseFor(&m, part(p), s)
		leads := m.becomesLatest(s) && part(p) != factPart || part(p) == statePart || part(p) == catalogPart && s.Type == ranking.Learn
		if leads && bases[p].step == m.heads[p].step {
			c.Heads |= 1 << p
		}
	}
	c.Deltas, err = content.encode(func(p part, text []byte) head {
		switch {
		case c.FromDraft:
			return head{text: m.draft.texts[p]}
		case !c.isRead(p) && len(text) < c.Small:
			return head{}
		}
		return bases[p]
	}, deltaMark)
	if membership := l.sortsAhead.Load(); membership != nil && err == nil && content.snapshot != nil && m.becomesLatest(s) {
		membership.begin(content, &m, editions)
	}
	return c, err
}

// isRead reports whether every hub reads a part.
func (c *stepCommand) isRead(p part) bool { return c.Heads.has(p) || p == stepPart || p == factPart }

// encode fills in the texts, and returns their packed deltas.
func (c *stepContent) encode(base func(p part, text []byte) head, mark byte) (deltas [parts][]byte, _ error) {
	var packing contain.Group
	for p, value := range c.values() {
		if value == nil {
			continue
		}
		packing.Go(func() (err error) {
			if c.texts[p], err = json.Marshal(value); err == nil {
				deltas[p], err = packDelta(base(part(p), c.texts[p]), c.texts[p], mark)
			}
			return err
		})
	}
	if err := packing.Wait(); err != nil {
		return deltas, refuse("step %d cannot be encoded: %v", c.record.Index, err)
	}
	return deltas, nil
}

// contentUnless returns an entry's content, and the memory that has passed the check.
func (l *Ledger) contentUnless(e Entry, check func(*memory) error) (memory, *stepContent, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	m := &l.mem
	if err := check(m); err != nil {
		return *m, nil, err
	}
	content, err := m.contentOf(e)
	return *m, content, err
}

func (l *Ledger) addFact(m *memory, c *stepContent, e *Entry) {
	c.fact = m.factOf(c)
	if c.fact.Grown = l.grownIn(e); c.ranking != nil {
		c.fact.Heights = m.incidents.book.HeightsIn(c.ranking)
	}
	if m.becomesLatest(&c.record.Step) {
		withBriefs(c.fact.Heights, func(string) *incident.Brief { return new(incident.Brief) })
	}
}

// contentOf returns an entry as it is stored.
func (m *memory) contentOf(e Entry) (_ *stepContent, err error) {
	if err := m.checkPromises(&e); err != nil {
		return nil, err
	}
	c := &stepContent{record: stepRecord{e.Step, e.Marks}, snapshot: e.Snapshot, state: e.State}
	s, r := &c.record.Step, e.Ranking
	s.Producers, s.Missing = orEmpty(s.Producers), orEmpty(s.Missing)
	if m.reborn {
		s.Incarnation = new(m.past)
	}
	if len(m.remembered.Events)+len(m.remembered.RankedUntil) > 0 {
		if s.Remembered, err = json.Marshal(m.remembered); err != nil {
			return nil, err
		}
	}
	if s.Type != ranking.Learn {
		r.Producers, r.Missing, r.Changes = orEmpty(r.Producers), orEmpty(r.Missing), orEmpty(r.Changes)
		r.Events, c.ranking = orEmpty(slices.Clone(r.Events)), &r
		for i := range r.Events {
			r.Events[i].Photos = []ranking.Photo{}
		}
	}
	if e.Snapshot != nil && (e.Snapshot.Catalog == nil || hasCatalogOf(s, e.State)) {
		c.snapshot = new(*e.Snapshot)
		c.snapshot.Catalog = e.State.Catalog.Shown()
	}
	m.markBranch(c)
	return c, nil
}

// hasCatalogOf reports whether a ranking's snapshot is stored with the catalog of the state that it leaves.
func hasCatalogOf(s *ranking.Step, left *step.State) bool {
	return s.Epoch >= max(left.Epoch, left.Learned)
}

func (m *memory) factOf(c *stepContent) (f publishedFact) {
	if r := c.ranking; r != nil {
		f.Complete, f.At, f.Changes, f.Listing = r.Complete, r.PublishedAt, r.Changes, m.incidents.book.ListingOf(r.Listed(), len(r.Events))
	}
	return f
}

// values returns what to encode for each part, or nil.
func (c *stepContent) values() (values [parts]any) {
	values[stepPart], values[statePart], values[factPart] = c.record.folded(), c.state, &c.fact
	if c.ranking != nil {
		values[rankingPart] = c.ranking
	} else if c.state.Catalog != nil {
		values[catalogPart] = c.state.Catalog.Shown()
	}
	if c.snapshot != nil {
		values[snapshotPart], values[catalogPart] = seated(c.snapshot, c.record.Missing), c.snapshot.Catalog
	}
	return values
}

// baseFor returns the text that a part is nearest to: that of its epoch's last revision, or else the head.
func (l *Ledger) baseFor(m *memory, p part, s *ranking.Step) head {
	revisions := l.stepsOf(s.Epoch)
	if everyHubReads := p == stepPart || p >= statePart; everyHubReads || len(revisions) == 0 || s.Type == ranking.Learn {
		return m.heads[p]
	}
	if last := revisions[len(revisions)-1]; last < s.Index && m.published[last-1].Shared.has(p) {
		if text, err := l.textOf(p, last); err == nil {
			return head{last, text}
		}
	}
	return m.heads[p]
}

// withBriefs replaces each Brief that the heights have.
func withBriefs(heights map[string]incident.Height, brief func(event string) *incident.Brief) {
	for id, height := range heights {
		if height.Brief != nil {
			heights[id] = incident.Height{Reporters: height.Reporters, Brief: brief(id)}
		}
	}
}

// checkPromises is the last guard between a faulty step and its readers.
func (m *memory) checkPromises(e *Entry) error {
	s, r := &e.Step, &e.Ranking
	switch {
	case e.State == nil:
		return refuse("step %d has no state", s.Index)
	case s.Type == ranking.Learn:
		return nil
	case r.Epoch != s.Epoch || r.Revision != s.Revision:
		return refuse("step %d and its ranking name different epochs or revisions", s.Index)
	case r.Complete != r.LacksNothing():
		return refuse("step %d has complete=%t with %d cloudlets missing", s.Index, r.Complete, len(r.Missing))
	}
	for i, change := range r.Changes {
		if next := m.lastChange() + 1 + uint64(i); change.Seq != next {
			return refuse("step %d has announcement %d where %d is next", s.Index, change.Seq, next)
		}
	}
	return nil
}
