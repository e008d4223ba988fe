package report

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"

	"crest/internal/base/wire"
)

// Append appends a report and the digests of its photos, without its origin. It gives
// equal bytes exactly for equal reports with equal photos. The fields after the photos are a
// second part, which is left out if all are empty. Those from Replaced on are written only as far as they are set.
func Append[Digest ~[sha256.Size]byte](to []byte, r *Report, photos []Digest) []byte {
	w := wire.Writer(to)
	w.Text(r.ID)
	w.Text(r.Reporter)
	w.Text(annexOf(r))
	w.Text(r.Text)
	w.Len(len(r.Tags))
	for _, tag := range r.Tags {
		w.Text(tag)
	}
	writeLocation(&w, r.Location)
	w.Len(len(photos))
	for _, p := range photos {
		w.Bytes(p[:])
	}

	first := len(w)
	w.Text(r.Place)
	if w.Bool(r.Landmark != nil); r.Landmark != nil {
		w.Text(r.Landmark.Name)
		writeFloats(&w, r.Landmark.Lat, r.Landmark.Lon)
	}
	w.Bool(r.Here)
	writeLocation(&w, r.PhotoLocation)
	w.Bool(r.Danger)
	w.Text(r.Contact)
	w.Uint(r.Corrects)
	w.Text(r.CorrectsID)
	w.Bool(r.Withdraws)
	hasAmounts := r.People != 0 || r.WaterCm != 0
	flags := []bool{r.Replaced, r.Relayed, r.PhotosOnly, r.FormerSite != nil, !r.CorrectsOrigin.IsZero(), hasAmounts}
	writeFlags := func(n int) {
		for ; n > 0 && slices.Contains(flags, true); n, flags = n-1, flags[1:] {
			w.Bool(flags[0])
		}
	}
	if writeFlags(4); r.FormerSite != nil {
		w.Int(int64(r.FormerSite.Lat))
		w.Int(int64(r.FormerSite.Lon))
	}
	if writeFlags(1); !r.CorrectsOrigin.IsZero() {
		r.CorrectsOrigin.Write(&w)
	}
	if writeFlags(1); hasAmounts {
		w.Int(int64(r.People))
		w.Int(int64(r.WaterCm))
	}
	for _, b := range w[first:] {
		if b != 0 {
			return w
		}
	}
	return w[:first]
}

// savedMark begins what AppendSaved writes. No id is so long that Append could begin with it.
var savedMark = []byte{0xff, 0xff, 0x7e}

// AppendSaved is Append with the report's origin, and the rest of what only a log keeps.
func AppendSaved[Digest ~[sha256.Size]byte](to []byte, r *Report, photos []Digest) []byte {
	w := wire.Writer(to)
	if !r.Origin.IsZero() || r.Row != 0 || r.Format != 0 || !r.ReplacedBy.IsZero() {
		w = append(w, savedMark...)
		r.Origin.Write(&w)
		w.Uint(r.Precedes)
		w.Bool(r.CountedElsewhere)
		w.Bool(r.Again)
		w[len(w)-1] |= r.Format << 1
		w.Uint(uint64(r.Row))
		r.ReplacedBy.Write(&w)
	}
	return Append(w, r, photos)
}

// Decode reads what Append or AppendSaved wrote.
func Decode[Digest ~[sha256.Size]byte](content []byte) (r Report, photos []Digest, err error) {
	content, saved := bytes.CutPrefix(content, savedMark)
	in := wire.NewReader(content)
	if saved {
		r.Origin, r.Precedes, r.CountedElsewhere = ReadOrigin(in), in.Uint(), in.Bool()
		flags := in.Byte()
		r.Again, r.Format = flags&1 != 0, flags>>1
		r.Row, r.ReplacedBy = Key(in.Uint()), ReadOriginID(in)
	}
	r.ID, r.Reporter, r.Time, r.Text = in.Text(), in.Text(), in.Text(), in.Text()
	r.openAnnex()
	if n := in.Len(); n > 0 {
		r.Tags = make([]string, n)
		for i := range r.Tags {
			r.Tags[i] = in.Text()
		}
	}
	r.Location = readLocation(in)
	photos = make([]Digest, in.Len())
	for i := range photos {
		copy(photos[i][:], in.Bytes())
	}
	if in.More() {
		if r.Place = in.Text(); in.Bool() {
			r.Landmark = &Landmark{Name: in.Text(), Lat: readFloat(in), Lon: readFloat(in)}
		}
		r.Here, r.PhotoLocation = in.Bool(), readLocation(in)
		r.Danger, r.Contact = in.Bool(), in.Text()
		r.Corrects, r.CorrectsID, r.Withdraws = in.Uint(), in.Text(), in.Bool()
		r.Replaced = in.More() && in.Bool()
		r.Relayed = in.More() && in.Bool()
		r.PhotosOnly = in.More() && in.Bool()
		if in.More() && in.Bool() {
			r.FormerSite = &Site{Lat: int32(in.Int()), Lon: int32(in.Int())}
		}
		if in.More() && in.Bool() {
			r.CorrectsOrigin = ReadOriginID(in)
		}
		if in.More() && in.Bool() {
			r.People, r.WaterCm = int32(in.Int()), int32(in.Int())
		}
	}
	return r, photos, in.End()
}

func writeLocation(w *wire.Writer, l *Location) {
	if w.Bool(l != nil); l != nil {
		writeFloats(w, l.Lat, l.Lon, l.AccuracyM)
	}
}

func readLocation(in *wire.Reader) *Location {
	if !in.Bool() {
		return nil
	}
	return &Location{Lat: readFloat(in), Lon: readFloat(in), AccuracyM: readFloat(in)}
}

func writeFloats(w *wire.Writer, floats ...float64) {
	for _, f := range floats {
		w.Fixed64(math.Float64bits(f))
	}
}

func readFloat(in *wire.Reader) float64 { return math.Float64frombits(in.Fixed64()) }
