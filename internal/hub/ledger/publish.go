package ledger

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// checkpointEvery keeps the state after every so many steps, an hour's worth by default.
const checkpointEvery = 24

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

type publishCommand struct {
	Step    ranking.Step    `json:"step"`
	Ranking ranking.Ranking `json:"ranking,omitzero"`
	State   *step.State     `json:"state"`
	Marks   map[string]Mark `json:"marks"`
	// Snapshot lacks its catalog if that is the state's.
	Snapshot *step.Snapshot `json:"snapshot,omitempty"`
	// Grown are the events whose closed incidents it reopens.
	Grown []string `json:"grown,omitempty"`
	// Heights come with the command, so that an earlier release's command gives the same fact at every hub.
	Heights map[string]incident.Height `json:"heights,omitempty"`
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
}

// Commit makes a step durable, and then visible. It returns ErrStale unless the
// step's index and revision are the next ones and, for a new highest epoch,
// its rules are still RulesFor that epoch.
func (l *Ledger) Commit(e Entry) error {
	e.Step.Rules = l.Version(e.Rules)
	c := &publishCommand{e.Step, e.Ranking, e.State, e.Marks, e.Snapshot, l.grownIn(&e), l.view().incidents.book.HeightsIn(&e.Ranking)}
	if e.Snapshot != nil && e.State != nil && e.Step.Epoch >= max(e.State.Epoch, e.State.Learned) {
		bare := *e.Snapshot
		bare.Catalog, c.Snapshot = nil, &bare
	}
	_, err := l.submit(command{Publish: c})
	return err
}

func (m *memory) decidePublish(c *publishCommand) (effect, error) {
	s, r := c.Step, c.Ranking
	index, revision := uint64(len(m.published)+1), m.nextRevision(s.Epoch)
	if s.Type == ranking.Learn {
		if revision = 0; !m.takesLearn(&s) {
			return effect{}, fmt.Errorf("%w: epoch %d has had its Learn", ErrStale, s.Epoch)
		}
	}
	if s.Index != index || s.Revision != revision {
		return effect{}, fmt.Errorf("%w: it is step %d, revision %d, and the next of epoch %d is step %d, revision %d",
			ErrStale, s.Index, s.Revision, s.Epoch, index, revision)
	}
	edition, err := m.editionOf(&s)
	if err != nil {
		return effect{}, err
	}
	if err := cmp.Or(m.checkFleet(&s), m.checkPromises(c)); err != nil {
		return effect{}, err
	}
	f := &publishedFact{
		Published: Published{s.Epoch, s.Revision, r.Complete, r.PublishedAt},
		Edition:   edition, Version: s.Rules, Changes: r.Changes,
	}
	if f.Vocabularies, err = m.vocabulariesOf(&s); err != nil {
		return effect{}, err
	}
	s.Producers, s.Missing = orEmpty(s.Producers), orEmpty(s.Missing)
	r.Producers, r.Missing, r.Changes = orEmpty(r.Producers), orEmpty(r.Missing), orEmpty(r.Changes)
	r.Events = orEmpty(slices.Clone(r.Events))
	for i := range r.Events {
		r.Events[i].Photos = []ranking.Photo{}
	}
	if s.Type != ranking.Learn {
		f.Listing = m.incidents.book.ListingOf(r.Listed())
		f.Grown, f.Heights = c.Grown, c.Heights
	}
	if past := m.past; m.reborn {
		s.Incarnation = &past
	}
	if len(m.remembered.Events)+len(m.remembered.RankedUntil) > 0 {
		if s.Remembered, err = json.Marshal(m.remembered); err != nil {
			return effect{}, err
		}
	}
	if s.Type == ranking.Learn && !s.Second && c.State.Catalog != nil {
		f.Retired = c.State.Catalog.Retired
	}
	e := effect{fact: fact{Published: f}, step: &s, state: c.State, marks: m.marksWith(c.Marks), snapshot: c.Snapshot}
	if s.Type != ranking.Learn {
		e.ranking = &r
	}
	m.markBranch(&e)
	if c.Snapshot != nil && c.Snapshot.Catalog == nil {
		whole := *c.Snapshot
		whole.Catalog, e.snapshot = c.State.Catalog.Shown(), &whole
	}
	// Steps of another version cannot be recomputed, so verifying resumes after an upgrade.
	if s.Index%checkpointEvery == 0 || m.state != nil && c.State.Version != m.state.Version {
		e.checkpoint = s.Index
	}
	return e, nil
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

// checkPromises is the last guard between a faulty step and its readers.
func (m *memory) checkPromises(c *publishCommand) error {
	s, r := &c.Step, &c.Ranking
	switch {
	case c.State == nil:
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
	note := stepNote{f.Published, f.Edition, f.Version, nil, m.facts, int32(m.register.Len()), int32(m.changes.Len())}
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
		m.latestStep = index
	}
}

// orEmpty makes a list encode as [] and not null.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}
