package calls

import (
	"slices"

	"crest/internal/model/call"
)

// standingReport returns the index of a crew's last report among a row's decisions, or -1.
// Its undoing or a new owner ends a report. A rescue also ends when a caller writes again, or a commander leaves the row open.
func (x index) standingReport(r *row, made []storedDecision) int {
	var undone []uint64
	for i, d := range slices.Backward(made) {
		switch {
		case slices.Contains(undone, d.key):
		case d.Report == call.Rescued && (i < len(made)-1 || !x.wasShownTo(r, readers{d.key})), d.Report == "" && d.Owner != nil:
			return -1
		case d.Report != "":
			return i
		default:
			undone = append(undone, d.Undoes)
		}
	}
	return -1
}
