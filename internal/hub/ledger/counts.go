package ledger

import "crest/internal/step/feature"

// Read returns what the ranking made of an item's report, if it counts that for the event.
func (m *Members) Read(item *Item, event uint64) (f feature.Features, counted bool) {
	now := m.ledger.view()
	item.Losses = now.lossesBefore(item.Cloudlet, uint64(len(now.published))+1)
	b, err := m.basis()
	if err != nil || !m.inWindow(item, &now) {
		return f, false
	}
	vote, _ := m.voteOf(b, item)
	of, counted := m.eventOf(item, &now)
	return vote.Features, counted && of == event
}

// Lost reports whether a loss of a cloudlet's log has been accepted since the ranking, so that its seqs may name other reports.
func (m *Members) Lost(cloudlet string) bool { return m.ledger.LostSince(cloudlet, m.step.Index) }
