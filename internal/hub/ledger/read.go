package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// view returns memory as it is now. Its lists only grow, and what it points to
// never changes, so all but its maps may be read without the lock.
func (l *Ledger) view() memory {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.mem
}

// Head returns the index of the last step, the state after it and the rules of the
// latest Learn, or 0, nil and the first rules before any.
func (l *Ledger) Head() (index uint64, state *step.State, r *rules.Rules) {
	m := l.view()
	return uint64(len(m.published)), m.state, m.headRules()
}

func (m *memory) catalog() *catalog.Catalog {
	if m.state == nil || m.state.Catalog == nil {
		return &catalog.Catalog{}
	}
	return m.state.Catalog
}

func (m *memory) headRules() *rules.Rules { return m.editions[m.headEdition].rules }

// Latest returns the newest revision of the highest epoch, or nil before the
// first. It is the same pointer until there is a newer one.
func (l *Ledger) Latest() *ranking.Ranking { return l.view().latest }

// Ranking returns the newest revision of an epoch, or ErrNotFound.
func (l *Ledger) Ranking(epoch int64) (*ranking.Ranking, error) {
	steps := l.stepsOf(epoch)
	if len(steps) == 0 {
		return nil, fmt.Errorf("%w: epoch %d has not been published", ErrNotFound, epoch)
	}
	return l.rankingOf(steps[len(steps)-1])
}

// Revision returns one revision of an epoch, or ErrNotFound.
func (l *Ledger) Revision(epoch int64, revision int) (*ranking.Ranking, error) {
	index, err := l.stepOf(epoch, revision)
	if err != nil {
		return nil, err
	}
	return l.rankingOf(index)
}

// Revisions returns those of an epoch, rising. They count from 1, and skip numbers after a restore.
func (l *Ledger) Revisions(epoch int64) (revisions []int) {
	steps := l.stepsOf(epoch)
	published := l.view().published
	for _, index := range steps {
		revisions = append(revisions, published[index-1].Revision)
	}
	return revisions
}

func (l *Ledger) stepOf(epoch int64, revision int) (uint64, error) {
	at, found := slices.BinarySearch(l.Revisions(epoch), revision)
	if !found {
		return 0, fmt.Errorf("%w: epoch %d has no revision %d", ErrNotFound, epoch, revision)
	}
	return l.stepsOf(epoch)[at], nil
}

// LastRanking returns the ranking of the highest epoch that lists an event, or
// ErrNotFound.
func (l *Ledger) LastRanking(event string) (*ranking.Ranking, error) {
	index := l.view().incidents.book.LastRanked(event)
	if index == 0 {
		return nil, fmt.Errorf("%w: %s was never ranked", ErrNotFound, event)
	}
	return l.rankingOf(index)
}

func (l *Ledger) stepsOf(epoch int64) []uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.mem.revisions[epoch]
}

func (l *Ledger) rankingOf(index uint64) (*ranking.Ranking, error) {
	if m := l.view(); index == m.latestStep {
		return m.latest, nil
	}
	return fetchPart[ranking.Ranking](l, rankingPart, index)
}

// Epochs returns the newest revision of each published epoch from the given
// one on, by rising epoch. It does not read the disk.
func (l *Ledger) Epochs(from int64) []Published {
	l.mu.RLock()
	defer l.mu.RUnlock()
	epochs := []Published{}
	for epoch, steps := range l.mem.revisions {
		if epoch >= from {
			epochs = append(epochs, l.mem.published[steps[len(steps)-1]-1].Published)
		}
	}
	slices.SortFunc(epochs, func(a, b Published) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return epochs
}

// FirstEpoch returns the lowest epoch ever published, and whether there is one.
func (l *Ledger) FirstEpoch() (int64, bool) {
	if epochs := l.view().epochs; len(epochs) > 0 {
		return epochs[0], true
	}
	return 0, false
}

// Superseded returns the rankings that were once the latest, were published
// after since, and came before r in the ledger. They are in ledger order, and then
// come those that were lost, as far as a witness knew them.
func (l *Ledger) Superseded(r *ranking.Ranking, since time.Time) []Published {
	var earlier []Published
	index, _ := l.stepOf(r.Epoch, r.Revision)
	published := l.view().published
	highest := published[0].Epoch
	for _, p := range published[:max(index, 1)-1] {
		if p.Revision == 0 {
			continue
		}
		if highest = max(highest, p.Epoch); p.Epoch == highest && p.At.After(since) {
			earlier = append(earlier, p.Published)
		}
	}
	for _, lost := range l.view().lostLatest {
		if lost.after < index && lost.At.After(since) {
			earlier = append(earlier, lost.Published)
		}
	}
	return earlier
}

// CatalogEpoch returns the epoch whose events r names. A revision or a late epoch
// starts from the newest catalog, so that is the highest published before it.
func (l *Ledger) CatalogEpoch(r *ranking.Ranking) int64 {
	m, epoch := l.view(), r.Epoch
	if epoch < m.latest.Epoch {
		index, _ := l.stepOf(r.Epoch, r.Revision)
		for _, p := range m.published[:index] {
			epoch = max(epoch, p.Epoch)
		}
	}
	return epoch
}

// Checkpoint returns the state after a step, or nil if that one was not kept.
// One is kept about every 12 epochs, at each accepted loss, and after an upgrade.
func (l *Ledger) Checkpoint(index uint64) (*step.State, error) {
	m := l.view()
	if index > uint64(len(m.published)) {
		return nil, nil
	}
	state, err := fetchIfKept[step.State](l.disk, checkpointsBucket, index)
	return withRegister(state, m.registerAfter(int(index))), err
}

// StepsHeader returns how many steps there are, and all of Steps but the steps.
func (l *Ledger) StepsHeader() (count uint64, header *ranking.Steps) {
	m := l.view()
	header = &ranking.Steps{Rules: map[string]*rules.Rules{}}
	if m.state != nil {
		header.Version, header.VersionFrom = m.state.Version, m.state.VersionFrom
	}
	for _, p := range m.published {
		header.Rules[p.Version] = m.editions[p.Edition].rules
		for version, edition := range p.Vocabularies {
			header.Rules[version] = m.editions[edition].rules
		}
	}
	for version, r := range header.Rules {
		header.Rules[version] = withPlacesListed(r)
	}
	return uint64(len(m.published)), header
}

// Step returns the step with the given index, or ErrNotFound.
func (l *Ledger) Step(index uint64) (*ranking.Step, error) {
	if index < 1 || index > uint64(len(l.view().published)) {
		return nil, fmt.Errorf("%w: there is no step %d", ErrNotFound, index)
	}
	if s, ok := l.steps.Get(index); ok {
		return s, nil
	}
	return fetchPart[ranking.Step](l, stepPart, index)
}

// Steps returns every step, with the rules that they name.
func (l *Ledger) Steps() (*ranking.Steps, error) {
	count, steps := l.StepsHeader()
	steps.Steps = make([]ranking.Step, count)
	for i := range count {
		s, err := l.Step(i + 1)
		if err != nil {
			return nil, err
		}
		steps.Steps[i] = *s
	}
	return steps, nil
}
