package calls

// Renew returns a first page's next as if the listing began now. That is right if the page is then found to stand.
func (r *Register) Renew(q Query, next string) string {
	q.After = next
	_ = r.view(func(x index) error { // Stands fails too
		var at head
		x.getJSON(key(headTable), &at)
		b, err := x.bookmark(&q)
		if b.moves = at.Moves; err == nil && next != "" {
			next = b.String()
		}
		return err
	})
	return next
}
