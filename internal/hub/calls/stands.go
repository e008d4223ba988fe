package calls

import "slices"

// Stands reports whether Page would still give the rows that it gave for a query at a Counts.Version or later, with that next.
// It reads only the rows that have changed since.
func (r *Register) Stands(q Query, version uint64, rows []Row, next string) (stands bool) {
	return r.view(func(x index) error { stands = x.stands(q, version, rows, next); return nil }) == nil && stands
}

func (x index) stands(q Query, version uint64, rows []Row, next string) bool {
	const mostChanges = 1000
	q.After = next
	end, err := x.bookmark(&q)
	if err != nil || x.knowsChangesSince(version) != nil {
		return false
	}
	shown, senders, changes := map[string]bool{}, map[uint64]bool{}, 0
	for i := range rows {
		for _, id := range slices.Concat(rows[i].SameSender, []string{rows[i].ID, rows[i].Follows}) {
			shown[id] = true
		}
		senders[rows[i].sender] = rows[i].sender != 0
	}
	for _, stored := range x.logAfter(changedTable, version) {
		var l logged
		decode(stored, l.code)
		if changes++; changes > mostChanges || shown[l.ID] {
			return false
		}
		r := x.row(l.Row)
		if r != nil && (senders[r.Sender] || x.fits(&q, r) && (next == "" || q.compare(q.keyOf(r.standing(), end), end.from) <= 0)) {
			return false
		}
	}
	return true
}
