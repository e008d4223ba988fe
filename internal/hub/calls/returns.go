package calls

import (
	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// returnOf takes a row that is not closed, and all decisions on it.
func returnOf(r *row, made []storedDecision) (back scene.Return) {
	wasOwned := false
	for i, d := range made {
		if isUnreadRemark := d.Unlooked && d.Report == ""; d.OnlyNote || isUnreadRemark {
			continue
		}
		back.Reopened, wasOwned = r.Decisions[i].State == call.Closed, wasOwned || d.Owner != nil && *d.Owner != ""
		if back.Reopened || wasOwned && (d.Owner != nil || d.Undoes != 0) {
			back.After = d.key
		}
	}
	return back
}
