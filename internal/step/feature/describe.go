package feature

import "crest/internal/base/wire"

// Describe appends all that a ranking may depend on, for a digest. It takes no shortcut of Encode's, so it shows what that has lost.
func (f *Features) Describe(w *wire.Writer) {
	for _, is := range [...]bool{f.Guessed, f.Danger, f.Unread, f.Tagged, f.PhotoOnly, f.Meant, f.Relayed, f.InTown, f.FormerSite != nil, f.Distant != nil} {
		w.Bool(is)
	}
	for _, n := range [...]uint64{uint64(f.Kinds), uint64(f.Kind), uint64(f.Stance), uint64(f.People), uint64(f.Terms), uint64(f.Source), uint64(f.PrecisionM), uint64(f.Wording)} {
		w.Uint(n)
	}
	encodePlight(w, f.Plight)
	encodeEnding(w, f.Over)
	if encodePoint(w, f.Place, nil); f.FormerSite != nil {
		encodePoint(w, *f.FormerSite, nil)
	}
	if f.Distant != nil {
		f.Distant.encode(w)
	}
	w.Len(len(f.Phrases))
	for _, p := range f.Phrases {
		w.Text(p.Text)
		w.Bool(p.Listed)
		w.Len(len(p.Names))
		encodePoint(w, p.At, nil)
	}
}
