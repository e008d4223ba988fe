package ledger

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
)

// Dossier is a ranking, and all that an auditor needs beside the raw reports to count it again.
type Dossier struct {
	Ranking *ranking.Ranking `json:"ranking"`
	// Steps end with the ranking's own. Of the earlier ones, they hold only the censuses that it may rest on.
	Steps    ranking.Steps  `json:"steps"`
	Snapshot *step.Snapshot `json:"snapshot"`
	Scopes   []step.Scopes  `json:"scopes,omitempty"`
}

// Dossier returns that of a published ranking.
func (l *Ledger) Dossier(r *ranking.Ranking) (*Dossier, error) {
	index, err := l.stepOf(r.Epoch, r.Revision)
	if err != nil {
		return nil, err
	}
	m, d := l.view(), &Dossier{Ranking: r, Steps: ranking.Steps{Rules: map[string]*rules.Rules{}}}
	if d.Snapshot, err = l.Snapshot(index); err != nil {
		return nil, err
	}
	if d.Snapshot == nil || r.Epoch < m.state.VersionFrom {
		return nil, refuse("another version of crest made the ranking of epoch %d, and only its `crest verify` can check that", r.Epoch)
	}
	d.Steps.Version = m.state.Version
	own := m.editions[m.published[index-1].Edition].rules
	// A closing's census is taken by the rules of the ranking before it.
	closings, from := own.ClosedAt(r.Epoch), r.Epoch
	for _, at := range closings {
		from = min(from, own.Settings.EpochOf(at)-1)
	}
	for n := index; n == index || n > 0 && len(closings) > 0 && !m.published[n].learnsBefore(from); n-- {
		if err := l.addStep(d, &m, n, n == index); err != nil {
			return nil, err
		}
	}
	slices.Reverse(d.Steps.Steps)
	return d, l.addScopes(d, own)
}

func (f *stepNote) learnsBefore(epoch int64) bool { return f.Revision == 0 && f.Epoch < epoch }

func (l *Ledger) addStep(d *Dossier, m *memory, index uint64, whole bool) error {
	record, err := l.Step(index)
	if err != nil {
		return err
	}
	published := m.published[index-1]
	d.Steps.Rules[published.Version] = withPlacesListed(m.editions[published.Edition].rules)
	for version, edition := range published.Vocabularies {
		d.Steps.Rules[version] = withPlacesListed(m.editions[edition].rules)
	}
	kept := *record
	if !whole {
		kept = ranking.Step{Index: index, Epoch: record.Epoch}
		for _, p := range slices.Concat(record.Sources(), record.Producers) {
			if len(p.Censuses) > 0 {
				kept.Producers = append(kept.Producers, ranking.StepProducer{ID: p.ID, Censuses: p.Censuses})
			}
		}
	}
	d.Steps.Steps = append(d.Steps.Steps, kept)
	return nil
}

func (l *Ledger) addScopes(d *Dossier, own *rules.Rules) error {
	scheme, err := d.Snapshot.Scheme(own)
	if err != nil {
		return err
	}
	inWindow := own.ClosedAt(d.Ranking.Epoch)
	for _, closing := range scheme.Closings() {
		_, isNeeded := inWindow[closing.Ruling]
		if !isNeeded || slices.ContainsFunc(d.Scopes, func(s step.Scopes) bool { return s.Epoch == closing.Scope.Epoch }) {
			continue
		}
		near, err := l.Around(closing.Scope.Epoch)
		if err != nil {
			return err
		}
		if near.From != nil {
			d.Scopes = append(d.Scopes, near.From.Scopes...)
		}
	}
	return nil
}
