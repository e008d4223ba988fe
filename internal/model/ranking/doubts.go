package ranking

import "slices"

// MaxDoubts is how many reports a cloudlet's Doubts name.
const MaxDoubts = 8

// Doubts say which of a cloudlet's reports its later ones, up to a cut, may have withdrawn.
// They decide which photos and texts a ranking shows, and bear on no score.
type Doubts struct {
	// Seqs are reports that their senders have since corrected or spoken against.
	Seqs []uint64 `json:"seqs,omitempty"`
	// Through is the last report that may have withdrawn one that Seqs leaves out, or zero.
	Through uint64 `json:"through,omitempty"`
}

// Spare reports whether a report that counted at an earlier cut cannot have been withdrawn since.
func (d Doubts) Spare(seq, countedAt uint64) bool {
	return countedAt >= d.Through && !slices.Contains(d.Seqs, seq)
}
