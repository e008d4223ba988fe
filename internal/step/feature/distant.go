package feature

import (
	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/position"
)

// DistantPin is a pin that is out of every cloudlet's reach. One report cannot tell a sender abroad from
// a fleet whose sites are wrong, so the pin places nothing until other senders' pins agree with it.
type DistantPin struct {
	At         geo.Point
	PrecisionM int32
}

// AtDistantPin returns f as if its distant pin were a good one. f must have one.
func (f Features) AtDistantPin() Features {
	f.Source, f.Place, f.PrecisionM = Pin, f.Distant.At, f.Distant.PrecisionM
	f.Distant, f.Relayed = nil, false
	return f
}

// keepDistantPin notes a pin that is out of reach, if nothing else places the report and it tells of no relative.
func (r *reading) keepDistantPin(f *Features, pin spot) {
	if pin.doubt == position.Far && f.Source == Nowhere && !r.writesForRelative(f) {
		f.Distant = &DistantPin{pin.at, quantise(pin.precisionM)}
	}
}

func (p *DistantPin) encode(w *wire.Writer) {
	w.Len(precisionCode(p.PrecisionM))
	encodePoint(w, p.At, nil)
}

func decodeDistantPin(r *wire.Reader) *DistantPin {
	precisionM := precisions[r.UintUpTo(uint64(len(precisions)-1))]
	return &DistantPin{decodePoint(r, nil), precisionM}
}
