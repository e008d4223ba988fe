package ledger

import (
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step"
)

// Revisable returns the newest revision of an epoch, or nil if it has none.
func (l *Ledger) Revisable(epoch int64) (*ranking.Ranking, error) {
	if len(l.stepsOf(epoch)) == 0 {
		return nil, nil
	}
	return l.Ranking(epoch)
}

// Missed returns the recent epochs that were passed over, and are still to be published.
func (l *Ledger) Missed() []int64 {
	m := l.view()
	if len(m.published) == 0 {
		return nil
	}
	return step.Missed(m.state, m.headRules().Settings, max(m.published[0].Epoch, m.past.Epoch+1), m.epochs)
}

// Backlog returns what the hubs still owe about past epochs.
func (l *Ledger) Backlog() ranking.Backlog {
	backlog, latest := ranking.Backlog{Cloudlets: []ranking.Uncounted{}}, l.Latest()
	if latest == nil {
		return backlog
	}
	epochs, uncounted := map[int64]bool{}, map[string]ranking.Uncounted{}
	for _, epoch := range l.Missed() {
		epochs[epoch] = true
	}
	for _, missing := range latest.Missing {
		uncounted[missing.ID] = ranking.Uncounted{ID: missing.ID, Missing: true}
	}
	marks := maps.Clone(l.Marks())
	for _, member := range l.Fleet() {
		if !member.Serves(latest.Epoch) {
			delete(marks, member.ID)
		}
	}
	for id, mark := range marks {
		for _, gap := range mark.Gaps {
			if u := uncounted[id]; gap.Epoch < latest.Epoch || u.Missing {
				epochs[gap.Epoch] = true
				uncounted[id] = ranking.Uncounted{ID: id, Reports: u.Reports + gap.Through - gap.After, Missing: u.Missing}
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(uncounted)) {
		backlog.Cloudlets = append(backlog.Cloudlets, uncounted[id])
	}
	backlog.Epochs = len(epochs)
	return backlog
}
