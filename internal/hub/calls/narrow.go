package calls

// FindsIn reports whether some texts have all the words.
func (s Search) FindsIn(texts ...string) bool { return s.finds(wordSet("").with(texts...)) }

// SumUp works a row's people, depth and urgency out again, from only some of its messages.
func (r *Register) SumUp(shown *Row, keeps func(*Message) bool) {
	var sum row
	_ = r.view(func(x index) error { // then it says nothing
		if found := x.rowByID(hashOf(shown.ID)); found != nil {
			sum.Cleared, sum.Reporters = found.Cleared, found.Reporters
			for it := range x.items(found, false) {
				if m := &x.storedMessage(it.Key).Message; it.Weighs && keeps(messageOf(m)) {
					sum.Plight, sum.Ticked, sum.HasPhotos = sum.Plight.With(it.Counted(m.Plight)), sum.Ticked || m.Ticked, sum.HasPhotos || m.HasPhotos && !it.Replaced
				}
			}
			sum.Plight = found.withRealness(sum.Plight)
		}
		return nil
	})
	shown.People, shown.WaterCm, shown.signs, shown.ticked, shown.HasPhotos = sum.Plight.People, sum.Plight.WaterCm, sum.Plight.Signs, sum.Ticked, sum.HasPhotos
	shown.points = sum.points()
}
