package calls

// CallsOfScenes returns the numbers of the rows in all the scenes that a query chooses, on whichever page.
// Unless since is nil, regrouped has the rows of every scene that may have changed after that Counts.Version.
func (r *Register) CallsOfScenes(q SceneQuery, since *uint64) (chosen map[uint64]bool, regrouped []uint64, _ error) {
	keeps := q.keeper()
	err := r.view(func(x index) error {
		return r.withScenes(x, func(g *grouping) error {
			chosen, regrouped = map[uint64]bool{}, nil
			if g.isPartial && q.Team == "" && (q.Show == AllScenes || q.Show == Unowned) { // a file has no way to say so
				return ErrBehind
			}
			for _, s := range q.Show.arrange(g.order) {
				if keeps(&s) {
					for _, m := range s.Members {
						chosen[m.Row] = true
					}
				}
			}
			if since != nil {
				regrouped = g.regroupedAfter(*since)
			}
			return nil
		})
	})
	return chosen, regrouped, err
}

func (g *grouping) regroupedAfter(version uint64) (rows []uint64) {
	for i := range g.order {
		if s := &g.order[i]; s.madeAt > version {
			for _, m := range s.Members {
				rows = append(rows, m.Row)
			}
		}
	}
	return rows
}
