package calls

// CallsOfScenes returns the IDs of the rows in all the scenes that a query chooses, on whichever page.
func (r *Register) CallsOfScenes(q SceneQuery) (ids map[string]bool, _ error) {
	keeps := q.keeper()
	err := r.view(func(x index) error {
		return r.withScenes(x, func(g *grouping) error {
			if ids = map[string]bool{}; g.isPartial { // a file has no way to say so
				return ErrBehind
			}
			for _, s := range q.Show.arrange(g.order) {
				if keeps(&s) {
					for _, m := range s.Members {
						ids[m.ID] = true
					}
				}
			}
			return nil
		})
	})
	return ids, err
}
