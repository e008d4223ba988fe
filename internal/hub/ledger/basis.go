package ledger

import (
	"cmp"
	"maps"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// caches hold what was last read or worked out about steps, by their index.
type caches struct {
	stories    *lru.Cache[storyKey, incident.Story]
	mapChanges *lru.Cache[*edition, uint64]
	steps      *lru.Cache[uint64, *ranking.Step]
	snapshots  *lately[uint64, *step.Snapshot]
	bases      *lately[uint64, *step.Basis]
	basing     *singleflight.Group
	shown      *lru.Cache[*step.State, *catalog.Catalog]
	forces     *lru.Cache[forceKey, Force]
}

func newCaches() (c caches) {
	c.snapshots, c.bases = newLately[uint64, *step.Snapshot](16), newLately[uint64, *step.Basis](cachedMembers)
	c.basing = new(singleflight.Group)
	// These fail only for a size below one.
	c.steps, _ = lru.New[uint64, *ranking.Step](2)
	c.shown, _ = lru.New[*step.State, *catalog.Catalog](1)
	c.forces, _ = lru.New[forceKey, Force](1)
	c.stories, _ = lru.New[storyKey, incident.Story](1)
	c.mapChanges, _ = lru.New[*edition, uint64](1)
	return c
}

// Snapshot returns what the ranking of a step was counted under. A Learn has none, and
// nor has a step of the releases that kept none.
func (l *Ledger) Snapshot(index uint64) (*step.Snapshot, error) {
	if s, ok := l.snapshots.Get(index); ok {
		return s, nil
	}
	s, err := l.fetchSnapshot(index)
	if s != nil {
		l.snapshots.Add(index, s)
	}
	return s, err
}

func (l *Ledger) fetchSnapshot(index uint64) (*step.Snapshot, error) {
	if published := l.view().published; index-1 >= uint64(len(published)) || !published[index-1].Shared.has(snapshotPart) {
		return fetchIfKept[step.Snapshot](l.disk, snapshotsBucket, index)
	}
	stored, err := fetchPart[seatedSnapshot](l, snapshotPart, index)
	if err != nil {
		return nil, err
	}
	s := stored.unseated()
	if s.Catalog, err = fetchPart[catalog.Catalog](l, catalogPart, index); err != nil {
		return nil, err
	}
	return s, nil
}

// Around returns the snapshots of the rankings next to an epoch.
func (l *Ledger) Around(epoch int64) (step.Around, error) {
	return step.Neighbours(l.view().epochs, epoch, func(ranked int64) (*step.Snapshot, error) {
		steps := l.stepsOf(ranked)
		return l.Snapshot(steps[len(steps)-1])
	})
}

// Catalog returns the events as readers know them, and the rules of the latest Learn.
// What a Learn changes stays out of it until the ranking that announces it.
func (l *Ledger) Catalog() (*catalog.Catalog, *rules.Rules) { return l.catalogOf(new(l.view())) }

func (l *Ledger) catalogOf(m *memory) (*catalog.Catalog, *rules.Rules) {
	shown, ok := l.shown.Get(m.state)
	if !ok {
		shown = l.announcedCatalog(m).ForReading()
		l.shown.Add(m.state, shown)
	}
	return shown, m.headRules()
}

func (l *Ledger) announcedCatalog(m *memory) *catalog.Catalog {
	if m.latest != nil && m.state.Learned > m.latest.Epoch {
		if s, _ := l.Snapshot(m.latestStep); s != nil {
			return m.catalog().Rewind(s.Catalog)
		}
	}
	return m.catalog()
}

// Basis returns what a revision of an epoch was counted under, or ErrNotFound. For a
// ranking of a release that kept no snapshots, it has today's catalog.
func (l *Ledger) Basis(epoch int64, revision int) (*step.Basis, error) {
	index, err := l.stepOf(epoch, revision)
	if err != nil {
		return nil, err
	}
	return l.basisOf(index)
}

func (l *Ledger) basisOf(index uint64) (*step.Basis, error) {
	if b, ok := l.bases.Get(index); ok {
		return b, nil
	}
	// All of a new ranking's first readers, and each core that sorts its photos, come here at once.
	b, err, _ := l.basing.Do(number(index), func() (any, error) { return l.makeBasis(index) })
	return b.(*step.Basis), err
}

func (l *Ledger) makeBasis(index uint64) (*step.Basis, error) {
	record, err := l.Step(index)
	if err != nil {
		return nil, err
	}
	m := l.view()
	snapshot, err := l.Snapshot(index)
	if err != nil {
		return nil, err
	}
	snapshot = cmp.Or(snapshot, &step.Snapshot{Catalog: m.catalog()})
	published := m.published[index-1]
	b, err := m.basisOf(record, snapshot, published.Edition, published.Vocabularies)
	if err == nil {
		l.bases.Add(index, b)
	}
	return b, err
}

// basisOf is given the editions that a step's fact names.
func (m *memory) basisOf(record *ranking.Step, snapshot *step.Snapshot, edition int, vocabularies map[string]int) (_ *step.Basis, err error) {
	b := &step.Basis{Step: *record, Rules: m.editions[edition].rules, Catalog: snapshot.Catalog}
	readers := map[string]*tally.Reader{}
	for _, p := range record.Producers {
		if readers[p.Vocabulary] == nil {
			readBy := b.Rules
			if edition, other := vocabularies[p.Vocabulary]; other {
				readBy = m.editions[edition].rules
			}
			readers[p.Vocabulary] = tally.ReaderBy(b.Rules, readBy.Vocabulary())
		}
		b.Readers = append(b.Readers, readers[p.Vocabulary])
	}
	if b.Scheme, err = snapshot.Scheme(b.Rules); err != nil {
		return nil, err
	}
	return b, nil
}

// Holders returns the cloudlets with reports of each event that a ranking lists, the heaviest first.
func (l *Ledger) Holders(r *ranking.Ranking) (map[uint64][]string, error) {
	index, err := l.stepOf(r.Epoch, r.Revision)
	if err != nil {
		return nil, err
	}
	snapshot, err := l.Snapshot(index)
	if snapshot == nil {
		return nil, err
	}
	holders := map[uint64][]string{}
	for _, e := range snapshot.Events {
		shares := map[string]uint64{}
		for i, at := range e.Holders {
			shares[snapshot.Producers[at]] = e.Scores[i]
		}
		holders[uint64(e.ID)] = slices.SortedFunc(maps.Keys(shares), func(a, b string) int { return cmp.Or(cmp.Compare(shares[b], shares[a]), cmp.Compare(a, b)) })
	}
	return holders, nil
}
