package ledger

import (
	"fmt"

	"crest/internal/model/ranking"
)

// LastStep returns the step of an epoch's newest revision, or ErrNotFound.
func (l *Ledger) LastStep(epoch int64) (*ranking.Step, error) {
	steps := l.stepsOf(epoch)
	if len(steps) == 0 {
		return nil, fmt.Errorf("%w: epoch %d has not been published", ErrNotFound, epoch)
	}
	return l.Step(steps[len(steps)-1])
}

// IsPartial reports whether an epoch has a newest revision, and that is not complete. It does not read the disk.
func (l *Ledger) IsPartial(epoch int64) bool {
	steps := l.stepsOf(epoch)
	return len(steps) > 0 && !l.view().published[steps[len(steps)-1]-1].Complete
}

// ReturnedAfter reports whether the cloudlet was out of the fleet in an epoch, and joined it later.
// A revision of that epoch may count the reports that it saved meanwhile.
func (m Member) ReturnedAfter(epoch int64) bool { return !m.Serves(epoch) && m.LastTerm().From > epoch }
