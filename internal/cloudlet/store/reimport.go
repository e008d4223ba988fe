package store

import (
	"slices"

	"crest/internal/model/operation"
)

// An id may be used again in a later operation. But a file that is imported again has the very rows that an ended one has dealt with.
// The running operation then takes those back, settled, in place of new ones. So the importer finds them, and makes a correction of one that gains a note.

// mostReimported bounds a share's stretches of those. Any further rows are saved as new.
const mostReimported = 5000

// findReimported gives a zero Result unless p is a row with a time of its own, which a real operation has had in every cell.
func (n *numbering) findReimported(p pending) (Result, error) {
	d, sent := n.current.Load().division, heldAs(p.content).Report
	isRow := sent.Relayed && sent.Time != "" && sent.Origin.IsZero() && p.key != (retryKey{})
	if !isRow || len(d.Shares) == 0 || d.Operations.Running().Drill || len(n.scope().Reimported) >= mostReimported {
		return Result{}, nil
	}
	seq, err := n.disk.find(p.key)
	if err != nil || seq == 0 || seq > n.Head() {
		return Result{}, err
	}
	r, err := n.Store.record(seq)
	if err != nil || r.void() || d.purges()(seq, r) {
		return Result{}, err
	}
	saved, err := n.view().saved(seq, r)
	was := &saved.Report
	mayBePlayed := slices.ContainsFunc(d.Operations, func(o operation.Operation) bool {
		return o.Drill && seq > d.scopeOf(o.ID).Floor && seq <= d.after(o.ID).Began
	})
	if err != nil || mayBePlayed || was.Remarks != sent.Remarks || was.Marks != sent.Marks || was.Row != sent.Row {
		return Result{}, err
	}
	if same := n.repeatOf(p, seq, r.content); same.Repeated {
		n.reimported = append(n.reimported, seq)
		return same, nil
	}
	return Result{}, nil
}

func (d division) withReimported(seqs []uint64) division {
	d.Shares = slices.Clone(d.Shares)
	running := &d.Shares[len(d.Shares)-1]
	for _, seq := range seqs {
		running.Reimported = running.Reimported.with(seq-1, seq)
	}
	return d
}
