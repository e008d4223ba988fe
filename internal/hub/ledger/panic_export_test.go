package ledger

import "crest/internal/step"

// DropCatalog takes the catalog out of a step that l is proposing.
func DropCatalog(l *Ledger, packed []byte) []byte {
	return asFormat6(l, packed, func(c *format6Step) { c.State, c.Snapshot = &step.State{}, &step.Snapshot{} })
}

// AsFormat6 returns a step or an acceptance that l is proposing as format 6 would have sent it.
func AsFormat6(l *Ledger, packed []byte) []byte { return asFormat6(l, packed, func(*format6Step) {}) }

func asFormat6(l *Ledger, packed []byte, change func(*format6Step)) []byte {
	c, err := commandIn(packed)
	if err != nil || c.Step == nil && c.AcceptLoss == nil {
		return packed
	}
	if c.Dialect = 0; c.Step == nil {
		packed, _ = pack(c)
		return packed
	}
	own, _ := l.tickets.Load(c.Ticket)
	content := own.(*proposal).command.Step.content
	c.Step, c.Format6Step = nil, &format6Step{Step: content.record.Step, State: content.state, Marks: content.record.Marks, Snapshot: content.snapshot}
	if content.ranking != nil {
		c.Format6Step.Ranking = *content.ranking
	}
	change(c.Format6Step)
	packed, _ = pack(c)
	return packed
}
