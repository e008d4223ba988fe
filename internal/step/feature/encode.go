package feature

import (
	"crest/internal/geo"
	"crest/internal/wire"
)

// Encode appends the features of a report received at site.
func (e *Extractor) Encode(w *wire.Writer, f *Features, _ *geo.Point) {
	w.Uint(uint64(f.Kinds))
	w.Byte(byte(f.Kind))
	w.Bool(f.Tagged)
	w.Byte(byte(f.Source))
	w.Int(int64(f.Place.Lat))
	w.Int(int64(f.Place.Lon))
	w.Int(int64(f.PrecisionM))
	w.Len(len(f.Phrases))
	for _, p := range f.Phrases {
		w.Text(p.Text)
	}
}

// Decode reads what Encode wrote with the same rules and site.
func (e *Extractor) Decode(r *wire.Reader, _ *geo.Point) Features {
	f := Features{Kinds: KindSet(r.Uint()), Kind: Kind(r.Byte()), Tagged: r.Bool(), Source: Source(r.Byte())}
	f.Place, f.PrecisionM = geo.Point{Lat: int32(r.Int()), Lon: int32(r.Int())}, int32(r.Int())
	for range r.UintUpTo(MaxPhrases) {
		f.Phrases = append(f.Phrases, e.Phrase(r.Text()))
	}
	return f
}
