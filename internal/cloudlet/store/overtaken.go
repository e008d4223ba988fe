package store

import (
	"errors"

	"crest/internal/model/report"
)

// passToOvertaker has a correction name the version that stands for its target, if that came out of turn. Such a
// version is saved as correcting nothing, so no chain of seqs leads from the target to it.
func (n *numbering) passToOvertaker(r *report.Report) error {
	seen := map[string]bool{}
	for id := r.CorrectsID; id != "" && !seen[id]; {
		seen[id] = true
		seq, err := n.seqOf(keyOf(awaited, r.Reporter, id))
		if seq == 0 || err != nil {
			return err
		}
		version, err := n.reportAt(seq)
		if errors.Is(err, ErrNotFound) {
			break // The log has lost it.
		} else if err != nil {
			return err
		}
		if r.Corrects = seq; !version.Replaced {
			break
		}
		id = version.ID
	}
	return nil
}
