package ledger

import (
	"cmp"
	"slices"

	"crest/internal/model/ranking"
)

// WasCountedAtTheSwitch reports whether the last ranking of the operation before counted a cloudlet.
func (l *Ledger) WasCountedAtTheSwitch(cloudlet string) bool {
	began := l.view().operations.last().Fact
	return began != nil && !began.Handovers[cloudlet].CountedUntil.IsZero()
}

// epochSpan is the first and the last of some epochs. It is empty if the last is lower.
type epochSpan [2]int64

// WasCountedBefore reports whether ended operations have surely counted all that a cloudlet saved in an epoch. Their steps are no longer at hand.
func (l *Ledger) WasCountedBefore(cloudlet string, epoch int64) bool {
	return slices.ContainsFunc(l.view().operations.began, func(began keptFact[*beganFact]) bool {
		span, known := began.Fact.Counted[cloudlet]
		return known && span[0] <= epoch && epoch <= span[1]
	})
}

// countedSpans gives each cloudlet the epochs from its last loss to its last ranking, unless those have left a gap. A restore may have hidden a loss.
func (m *memory) countedSpans(isOfABackup bool) map[string]epochSpan {
	if isOfABackup {
		return nil
	}
	settings, spans := m.newest().rules.Settings, map[string]epochSpan{}
	for id, mark := range m.marks {
		span := epochSpan{settings.EpochOf(m.operations.held.Time()) + 1, -1}
		if earlier, known := cmp.Or(m.operations.last().Fact, &beganFact{}).Counted[id]; known {
			span[0] = earlier[0]
		}
		if m.rebornAt.After(m.operations.held.Time()) {
			span[0] = settings.EpochOf(m.rebornAt) + 1
		}
		for _, loss := range m.losses {
			if loss.Cloudlet == id {
				span[0] = max(span[0], settings.EpochOf(loss.At)+1)
			}
		}
		if len(mark.Gaps) == 0 && !mark.Accepted && !mark.Forfeit {
			span[1] = m.lastCounted(id, mark)
		}
		spans[id] = span
	}
	return spans
}

// lastCounted returns an epoch whose ranking counts a cloudlet, as late as is known, or -1.
func (m *memory) lastCounted(id string, mark Mark) int64 {
	switch {
	case m.latest != nil && slices.ContainsFunc(m.latest.Producers, func(p ranking.Producer) bool { return p.ID == id }):
		return m.latest.Epoch
	case mark.LastStep > 0 && mark.LastStep <= uint64(len(m.published)):
		return m.published[mark.LastStep-1].Epoch
	}
	return -1
}
