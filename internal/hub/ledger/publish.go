package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	fastjson "github.com/segmentio/encoding/json"

	"crest/internal/base/contain"
	"crest/internal/base/jsondelta"
	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

const (
	// The state is kept after every checkpointEvery steps, but not within checkpointEpochs of the last time. That is about hourly by default.
	checkpointEvery, checkpointEpochs = 24, 10
	// An epoch's first ranking is stored whole after wholeEpochs, or sooner after one step for each textPerDelta of its JSON, but leastDeltas at least.
	wholeEpochs, textPerDelta, leastDeltas = 12, 8 << 10, 4
)

// Entry is a finished step. A Learn has no Ranking, Snapshot or Marks.
type Entry struct {
	Step     ranking.Step
	Ranking  ranking.Ranking
	Snapshot *step.Snapshot
	// State is what the next step starts from.
	State *step.State
	// Rules are the rules that the step followed, as the ledger gave them.
	// Commit puts their version in Step.Rules.
	Rules *rules.Rules
	// Marks are the marks of the cloudlets that the step heard from.
	Marks map[string]Mark
	// Found may reopen incidents.
	Found []incident.Finding
}

// Published sums up one revision of an epoch.
type Published struct {
	Epoch    int64     `json:"epoch"`
	Revision int       `json:"revision"`
	Complete bool      `json:"complete"`
	At       time.Time `json:"at"`
}

// publishedFact is the trace of a step. That of a Learn has revision zero.
type publishedFact struct {
	Published
	// Edition is the index of the step's rules, and Version the step's name for them.
	Edition int    `json:"edition"`
	Version string `json:"version"`
	// Vocabularies gives the edition of each other version that a producer read by.
	Vocabularies map[string]int `json:"vocabularies,omitempty"`
	incident.Listing
	Changes []ranking.Change `json:"changes,omitempty"`
	// Retired is what a Learn has added to the register of IDs.
	Retired []catalog.Record `json:"retired,omitempty"`
	Storage
}

// Storage says how a step's parts are stored. It is zero until format 6, when they were whole.
type Storage struct {
	// Shared are the parts that the step has, whose texts are the same at every hub. Those in Heads became the heads.
	Shared partSet `json:"shared,omitempty"`
	Heads  partSet `json:"heads,omitempty"`
	// Deltas is false if they are stored whole.
	Deltas     bool `json:"deltas,omitempty"`
	Checkpoint bool `json:"checkpoint,omitempty"`
}

// stepNote is what memory keeps of a publishedFact.
type stepNote struct {
	Published
	Edition      int
	Version      string
	Vocabularies map[string]int
	// Fact is the fact's number. After it, the register had so many records, and there were so many changes.
	Fact                  uint64
	Registered, Announced int32
	Storage
}

func (m *memory) decideStep(c *stepCommand) (effect, error) {
	if next := uint64(len(m.published) + 1); c.Index != next {
		return effect{}, fmt.Errorf("%w: it is step %d, and the next is step %d", ErrStale, c.Index, next)
	}
	content, err := m.read(c)
	if err != nil {
		return effect{}, err
	}
	s, f := &content.record.Step, content.fact
	if m.reborn && (s.Incarnation == nil || *s.Incarnation != m.past) {
		return effect{}, fmt.Errorf("%w: a new incarnation has begun", ErrStale)
	}
	e, err := m.effectOf(content, &f)
	if err != nil {
		return effect{}, err
	}
	if m.becomesLatest(s) {
		briefs := map[string]*incident.Brief{}
		for _, event := range content.ranking.Listed() {
			briefs[event.ID] = incident.BriefOf(&event.Description)
		}
		f.Heights = maps.Clone(f.Heights)
		withBriefs(f.Heights, func(event string) *incident.Brief { return briefs[event] })
	}
	if isRegular := s.Type != ranking.Learn && (m.latest == nil || s.Epoch > m.latest.Epoch); isRegular {
		mostDeltas := max(uint64(len(content.texts[rankingPart])/textPerDelta), leastDeltas)
		e.draft = m.draft.ended()
		e.whole = m.latest == nil || s.Epoch-m.published[m.wholeStep-1].Epoch >= wholeEpochs || s.Index-m.wholeStep >= mostDeltas
	}
	if s.Index%checkpointEvery == 0 && s.Epoch-m.checkpointEpoch >= checkpointEpochs {
		e.checkpoint = s.Index
	}
	f.Storage, e.small = Storage{Heads: c.Heads, Deltas: !e.whole, Checkpoint: e.checkpoint > 0}, c.Small
	for p := range factPart {
		if e.deltas[p] = c.Deltas[p]; c.Deltas[p] == nil {
			continue
		}
		if f.Shared |= 1 << p; c.FromDraft {
			e.deltas[p] = slices.Concat(m.draft.deltas[p], c.Deltas[p])
		}
		if c.isRead(p) {
			e.texts[p], e.packed[p] = content.texts[p], content.packed[p]
		}
	}
	return e, nil
}

// read returns the content of a command: the parts that every hub needs, and those that become heads.
func (m *memory) read(c *stepCommand) (*stepContent, error) {
	content := cmp.Or(c.content, new(stepContent))
	var reading contain.Group
	for p := range parts {
		if !c.isRead(p) {
			continue
		}
		base := m.heads[p]
		if c.FromDraft {
			base = head{text: m.draft.texts[p]}
		}
		reading.Go(func() error {
			from, delta, err := unpackDelta(c.Deltas[p])
			if err == nil && from != base.step {
				return fmt.Errorf("%w: a new incarnation has begun", ErrStale)
			}
			if err != nil || c.content != nil {
				return unreadable(err)
			}
			if content.texts[p], err = jsondelta.Apply(base.text, delta); err != nil {
				return unreadable(err)
			}
			content.packed.begin(c, p, content.texts[p], m.heads[p])
			return unreadable(content.decode(p))
		})
	}
	return content, reading.Wait()
}

// decode reads a part's text, unless it is only stored.
func (c *stepContent) decode(p part) (err error) {
	if into := [parts]any{stepPart: &c.record, rankingPart: &c.ranking, statePart: &c.state, factPart: &c.fact}[p]; into != nil {
		err = fastjson.Unmarshal(c.texts[p], into)
	}
	if p == stepPart {
		c.record = *c.record.folded()
	}
	return err
}

// unreadable returns nil if the cause is.
func unreadable(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %w; %s", ErrUnreadableStep, cause, remedy)
}

// effectOf completes a step's fact, and returns its effect but for how its parts are stored.
func (m *memory) effectOf(c *stepContent, f *publishedFact) (effect, error) {
	s := new(c.record.Step) // Caches keep it, and must not keep all of c with it.
	if err := m.checkStep(s, f); err != nil {
		return effect{}, err
	}
	if s.Type == ranking.Learn && !s.Second && c.state.Catalog != nil {
		f.Retired = c.state.Catalog.Retired
	}
	e := effect{fact: fact{Published: f}, step: s, ranking: c.ranking, snapshot: c.snapshot, state: c.state, marks: m.marksWith(c.record.Marks)}
	if m.branchedFrom != nil {
		e.marks = withoutGaps(e.marks)
	}
	// Steps of another version cannot be recomputed, so verifying resumes after an upgrade.
	if m.state != nil && c.state.Version != m.state.Version {
		e.checkpoint = s.Index
	}
	return e, nil
}

// checkStep refuses a step that is not the next, and notes in f what it follows.
func (m *memory) checkStep(s *ranking.Step, f *publishedFact) (err error) {
	index, revision := uint64(len(m.published)+1), m.nextRevision(s.Epoch)
	if s.Type == ranking.Learn {
		if revision = 0; !m.takesLearn(s) {
			return fmt.Errorf("%w: epoch %d has had its Learn", ErrStale, s.Epoch)
		}
	}
	if s.Index != index || s.Revision != revision && (s.Type == ranking.Learn || !m.isNextToAnEarlierRelease(s)) {
		return fmt.Errorf("%w: it is step %d, revision %d, and the next of epoch %d is step %d, revision %d",
			ErrStale, s.Index, s.Revision, s.Epoch, index, revision)
	}
	f.Epoch, f.Revision, f.Version = s.Epoch, s.Revision, s.Rules
	if f.Edition, err = m.editionOf(s); err != nil {
		return err
	}
	if err := m.checkFleet(s); err != nil {
		return err
	}
	f.Vocabularies, err = m.vocabulariesOf(s)
	return err
}

func (m *memory) becomesLatest(s *ranking.Step) bool {
	return s.Type != ranking.Learn && (m.latest == nil || s.Epoch >= m.latest.Epoch)
}

// takesLearn reports whether a Learn is its epoch's first step or, if it is a second one, comes between the first and the ranking.
func (m *memory) takesLearn(s *ranking.Step) bool {
	if s.Second {
		return m.state != nil && m.state.Learned == s.Epoch && m.state.Epoch < s.Epoch
	}
	return s.Epoch >= m.firstOpenEpoch()
}

func (m *memory) nextRevision(epoch int64) int {
	steps := m.revisions[epoch]
	if len(steps) == 0 {
		return m.leastRevision(epoch)
	}
	return max(m.published[steps[len(steps)-1]-1].Revision+1, m.leastRevision(epoch))
}

// isNextToAnEarlierRelease reports whether a ranking has the number that the release which made the last switch would have given it.
// That passed over no ended operation's revisions, and its entries must keep their verdicts. This release proposes no such number.
func (m memory) isNextToAnEarlierRelease(s *ranking.Step) bool {
	if began := m.operations.last().Fact; began == nil || began.Former != nil {
		return false
	}
	m.operations.began = nil
	return s.Revision == m.nextRevision(s.Epoch)
}

// editionOf finds a step's rules. A revision or a late epoch may follow any
// version; a new highest epoch must not pass over a ruling.
func (m *memory) editionOf(s *ranking.Step) (int, error) {
	if m.latest == nil || s.Epoch > m.latest.Epoch {
		i := m.editionFor(s.Epoch)
		if m.editions[i].version() != s.Rules {
			return 0, fmt.Errorf("%w: the rules of epoch %d have changed", ErrStale, s.Epoch)
		}
		return i, nil
	}
	return m.editionNamed(s, s.Rules)
}

func (m *memory) editionNamed(s *ranking.Step, version string) (int, error) {
	for i, e := range slices.Backward(m.editions) {
		if e.version() == version {
			return i, nil
		}
	}
	return 0, refuse("step %d follows rules %s, which the ledger never held", s.Index, version)
}

func (m *memory) vocabulariesOf(s *ranking.Step) (editions map[string]int, err error) {
	editions = map[string]int{}
	for _, p := range s.Sources() {
		if _, known := editions[p.Vocabulary]; !known && p.Vocabulary != "" {
			if editions[p.Vocabulary], err = m.editionNamed(s, p.Vocabulary); err != nil {
				return nil, err
			}
		}
	}
	return editions, nil
}

// absorbBulk takes the parts of a step that a summary holds.
func (m *memory) absorbBulk(f *publishedFact) stepNote {
	if m.isSummarized() {
		note := m.summary.opened.Steps[len(m.published)]
		m.changes = m.changes.Through(int(note.Announced))
		return note
	}
	if m.register = m.register.With(f.Retired); f.Revision > 0 {
		m.incidents.book.Sight(uint64(len(m.published)+1), f.Epoch, f.At, m.newest().rules.Settings.Window, f.Listing)
		m.absorbChanges(f.Changes)
	}
	note := stepNote{f.Published, f.Edition, f.Version, nil, m.facts, int32(m.register.Len()), int32(m.changes.Len()), f.Storage}
	if len(f.Vocabularies) > 0 {
		note.Vocabularies = f.Vocabularies
	}
	return note
}

func (m *memory) absorbPublished(whole *publishedFact) {
	announced := m.changes.Len()
	f := m.absorbBulk(whole)
	if len(m.provisional.unplaced) > 0 {
		m.provisional.place(m.changes.From(announced))
	}
	m.published = append(m.published, f)
	index := uint64(len(m.published))
	if f.Checkpoint {
		m.checkpointEpoch = f.Epoch
	}
	for p := range parts {
		if f.Heads.has(p) {
			m.heads[p] = head{step: index}
		} else if f.Shared == 0 {
			m.heads[p] = head{}
		}
	}
	// A revision may follow an edition that was made later, and that no Learn has followed.
	if f.Edition <= m.editionFor(f.Epoch) {
		m.headEdition = max(m.headEdition, f.Edition)
	}
	if f.Revision == 0 {
		return
	}
	if at, found := slices.BinarySearch(m.epochs, f.Epoch); !found && at == len(m.epochs) {
		m.epochs = append(m.epochs, f.Epoch)
	} else if !found {
		m.epochs = slices.Insert(slices.Clip(m.epochs), at, f.Epoch) // views share the list
	}
	m.revisions[f.Epoch] = append(m.revisions[f.Epoch], index)
	if m.latestStep == 0 || m.published[m.latestStep-1].Epoch <= f.Epoch {
		if m.latestStep = index; !f.Deltas {
			m.wholeStep = index
		}
	}
}

// orEmpty makes a list encode as [] and not null.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}
