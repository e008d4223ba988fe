package rounds

import (
	"sync/atomic"
	"time"

	"crest/internal/model/fork"
	"crest/internal/model/ranking"
)

// Each ranking saves the marks. But what a Hello shows of a log may never be shown again: the clone can be gone by the time
// that another hub leads. So a mark with such news is saved by itself. journal/bugs/bug-clone-forgotten.md has the cases.

// saveStartsEvery spaces the saves that only note restarts, which a whole fleet can make together.
const saveStartsEvery = 5 * time.Second

// markNews says whether any mark may have news to save, and any of a loss. Messages come on all cores.
type markNews struct {
	hasNewMark, hasNewLoss atomic.Bool
	// marksSavedAt is when marks were last saved without a step.
	marksSavedAt time.Time
}

// noteMark follows whatever may have changed a peer's mark.
func (n *markNews) noteMark(p *peer) {
	if p.hasUnsavedMark() {
		if n.hasNewMark.Store(true); p.showsNewLoss() {
			n.hasNewLoss.Store(true)
		}
	}
}

// identity is the part of a mark that tells a log from its copies.
type identity struct {
	heard   fork.Start
	forfeit bool
	refused fork.Branch
}

func identityOf(m *ranking.Mark) identity { return identity{m.Heard, m.Forfeit, m.Refused} }

// showsNewLoss reports whether the ledger has yet to hear that the log lacks reports.
func (p *peer) showsNewLoss() bool {
	return p.lost && (p.mark.Forfeit != p.saved.forfeit || p.mark.Refused != p.saved.refused)
}

// maySaveMark is false for a lost log's mark that has been saved, and could undo an operator's acceptance.
func (p *peer) maySaveMark() bool {
	return p.mark != nil && (!p.lost || !p.markSaved || p.mark.YieldsToAcceptance())
}

func (p *peer) hasUnsavedMark() bool {
	return p.mark != nil && identityOf(p.mark) != p.saved && (p.maySaveMark() || p.mark.Refused.Log != 0)
}

// markToSave leaves out a forfeit that the ledger has, and keeps. The mark then only says which log an
// acceptance would be of, and yields to one that came first.
func (p *peer) markToSave() ranking.Mark {
	mark := *p.mark
	mark.Forfeit = mark.Forfeit && p.maySaveMark()
	return mark
}

// UnsavedMarks returns the marks that the hub must make durable before the next proposal, or nil.
func (c *Coordinator) UnsavedMarks(now time.Time) map[string]ranking.Mark {
	rankingIsNear := c.regular != nil && c.settings.End(c.regular.epoch).Sub(now) < restFor
	mayWait := rankingIsNear || now.Sub(c.marksSavedAt) < saveStartsEvery
	if c.committing != nil || !c.hasNewLoss.Load() && (mayWait || !c.hasNewMark.Load()) {
		return nil
	}
	c.hasNewMark.Store(false)
	c.hasNewLoss.Store(false)
	unsaved := map[string]ranking.Mark{}
	for _, p := range c.where((*peer).hasUnsavedMark) {
		unsaved[p.ID] = p.markToSave()
	}
	if len(unsaved) == 0 {
		return nil
	}
	c.marksSavedAt = now
	return unsaved
}

// MarksSaved tells the coordinator that these marks are in the ledger.
func (c *Coordinator) MarksSaved(marks map[string]ranking.Mark) {
	for id, mark := range marks {
		p := c.byID[id]
		mark.Forfeit = mark.Forfeit || p.saved.forfeit
		p.saved, p.markSaved = identityOf(&mark), mark.Forfeit == p.mark.Forfeit
		c.noteMark(p)
	}
}

// Cloned tells the coordinator that two processes are running as one cloudlet. Neither log has all of its reports.
func (c *Coordinator) Cloned(id string) {
	if p := c.byID[id]; p.mark != nil {
		p.forfeit()
		p.lost = true
		c.noteMark(p)
	}
}

func (p *peer) forfeit() {
	if !p.mark.Forfeit {
		p.mark.Forfeit, p.markSaved = true, false
	}
}
