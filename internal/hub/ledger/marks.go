package ledger

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"crest/internal/model/ranking"
)

// Mark is how far a cloudlet's log is known to reach.
type Mark = ranking.Mark

// Loss records that an operator gave up a cloudlet's lost reports.
type Loss struct {
	Cloudlet string    `json:"cloudlet"`
	By       string    `json:"by"`
	Note     string    `json:"note,omitempty"`
	At       time.Time `json:"at"`
	// Cut is how far the log had been known to reach, and Step the last step
	// before the loss was accepted. The ledger sets both.
	Cut  uint64 `json:"cut"`
	Step uint64 `json:"step"`
	// Follows, unless nil, counts the cloudlet's accepted losses that its author knew of. It is not recorded.
	Follows *int `json:"-"`
}

// Marks returns the mark with the highest cut of each cloudlet.
func (l *Ledger) Marks() map[string]Mark { return l.view().marks }

// SaveMarks saves some marks as a step would, for news that must not wait for the next one.
func (l *Ledger) SaveMarks(marks map[string]Mark) error {
	_, err := l.submit(command{Marks: marks})
	return err
}

// AcceptLoss takes the cut out of a cloudlet's mark, so that the log which it has now is
// counted again.
func (l *Ledger) AcceptLoss(loss Loss) (Loss, error) {
	e, err := l.submit(command{AcceptLoss: &loss, LossFollows: loss.Follows})
	if err != nil {
		return Loss{}, err
	}
	return *e.fact.Loss, nil
}

// Losses returns the accepted losses, oldest first.
func (l *Ledger) Losses() []Loss {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return orEmpty(slices.Clip(l.mem.losses))
}

// LostSince reports whether a loss of a cloudlet's has been accepted after a step, so that the step's seqs may name other reports.
func (l *Ledger) LostSince(cloudlet string, step uint64) bool {
	now := l.view()
	return now.lossesBefore(cloudlet, uint64(len(now.published))+1) > now.lossesBefore(cloudlet, step)
}

// marksWith returns nil if the stored marks stand.
func (m *memory) marksWith(seen map[string]Mark) map[string]Mark {
	if len(seen) == 0 && len(m.published) > 0 {
		return nil
	}
	marks := maps.Clone(m.marks)
	for id, mark := range seen {
		mark.Forfeit = mark.Forfeit || marks[id].Forfeit // Only an acceptance ends that.
		acceptedMeanwhile := marks[id].Accepted && mark.YieldsToAcceptance()
		if mark.Cut >= marks[id].Cut && !acceptedMeanwhile {
			marks[id] = mark
		}
	}
	return marks
}

// isOldAcceptance reports whether one may have been held up, as at a hub that was paused. That is so if no loss has shown since the last,
// unless the cloudlet is away and its author says which losses they knew of. Each earlier release's command is judged as it was then.
func (m *memory) isOldAcceptance(c command) bool {
	id, latest := c.AcceptLoss.Cloudlet, cmp.Or(m.latest, &ranking.Ranking{})
	if mark := m.marks[id]; mark.Forfeit || mark.Refused.Log != 0 || m.isOfFormat6(c) {
		return false
	}
	isLost := slices.ContainsFunc(latest.Missing, func(gone ranking.Missing) bool { return gone.ID == id && gone.Reason == ranking.DataLost })
	return slices.ContainsFunc(latest.Producers, func(p ranking.Producer) bool { return p.ID == id }) || !isLost && c.LossFollows == nil && c.Dialect > 0
}

func (m *memory) decideLoss(loss Loss, follows *int, isOld bool) (effect, error) {
	if err := checkAuthor(loss.By); err != nil {
		return effect{}, err
	}
	mark, ok := m.marks[loss.Cloudlet]
	if !ok || mark.Accepted || isOld {
		for _, earlier := range slices.Backward(m.losses) {
			if earlier.Cloudlet == loss.Cloudlet {
				return effect{fact: fact{Loss: &earlier}, repeated: true}, nil
			}
		}
	}
	if !ok || mark.Accepted {
		return effect{}, refuse("no ranking has counted a cloudlet %q; use an ID from a ranking's missing list", loss.Cloudlet)
	}
	others := slices.DeleteFunc(slices.Clone(m.losses), func(earlier Loss) bool { return earlier.Cloudlet != loss.Cloudlet })
	if follows != nil && *follows != len(others) {
		return effect{}, &Conflict{"a loss of that cloudlet was accepted meanwhile, and this is another; look at `crest status`, and accept this one if you mean it"}
	}
	loss.Cut, loss.Step, loss.At, loss.Follows = mark.Cut, uint64(len(m.published)), loss.At.UTC(), nil
	marks := maps.Clone(m.marks)
	marks[loss.Cloudlet] = Mark{Log: mark.Log, Starts: mark.Starts, Gaps: mark.Gaps, Former: mark.Former, Refused: mark.Refused, Accepted: true, Mirrored: mark.Mirrored, Taught: mark.Taught}
	e := effect{fact: fact{Loss: &loss}, marks: marks}
	if !m.reborn { // the state is still the last step's own
		e.state, e.checkpoint = m.state, loss.Step
	}
	return e, nil
}

// maxAuthorBytes is room for a name and a role.
const maxAuthorBytes = 200

func checkAuthor(by string) error {
	if strings.TrimSpace(by) == "" || len(by) > maxAuthorBytes {
		return refuse(`"by" must say who decided this, in at most %d bytes`, maxAuthorBytes)
	}
	return nil
}
