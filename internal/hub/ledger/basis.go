package ledger

import (
	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// Basis returns what a revision of an epoch was counted under, or ErrNotFound.
func (l *Ledger) Basis(epoch int64, revision int) (*step.Basis, error) {
	steps := l.stepsOf(epoch)
	if revision < 1 || revision > len(steps) {
		return nil, ErrNotFound
	}
	record, err := l.Step(steps[revision-1])
	if err != nil {
		return nil, err
	}
	m := l.view()
	b := &step.Basis{Step: *record, Rules: m.editions[m.published[record.Index-1].Edition].rules, Catalog: m.catalog()}
	reader := tally.NewReader(b.Rules)
	for range record.Producers {
		b.Readers = append(b.Readers, reader)
	}
	b.Scheme, err = tally.NewScheme(b.Rules, b.Catalog, nil)
	return b, err
}

// Backlog returns what the hubs still owe about past epochs.
func (l *Ledger) Backlog() ranking.Backlog {
	return ranking.Backlog{Cloudlets: []ranking.Uncounted{}}
}
