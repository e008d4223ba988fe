package tally

// PhotoVersion is a saved report that is no vote, and only gives the vote Of other photos.
type PhotoVersion struct{ Seq, Of uint64 }

// Shown maps the seq of a vote whose photos have changed to that of its newest version, which stands for it wherever reports are shown.
type Shown map[uint64]uint64

// For returns the seq that stands for a vote.
func (s Shown) For(vote uint64) uint64 { return max(s[vote], vote) }

// Shown returns the versions at the cut, and calls superseded, unless it is nil, with each that a later one has taken the place of.
func (w *Window) Shown(superseded func(seq, by uint64)) Shown {
	shown := Shown{}
	for _, v := range w.PhotoVersions {
		if v.Seq > w.Cuts.Cut || v.Of <= Start(w.Cuts) {
			continue
		}
		if superseded != nil {
			superseded(shown.For(v.Of), v.Seq)
		}
		shown[v.Of] = v.Seq
	}
	return shown
}
