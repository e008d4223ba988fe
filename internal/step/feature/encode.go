package feature

import (
	"bytes"
	"math/bits"
	"slices"
	"unicode"
	"unicode/utf8"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
)

// Encoded features are:
//
//	a byte: Source in bits 0-1, Tagged in bit 2, whether Kinds holds more than
//	    Kind in bit 3, the number of phrases in bits 4-6, and in bit 7 Guessed if
//	    there is a Kind, or else PhotoOnly
//	if that number is 7, a byte: the true one in bits 0-2, Relayed in bit 3, InTown in bit 4, in bits 5 and 6 whether there is a FormerSite and a Distant, and Unread in bit 7
//	for a Distant, the index of its precision and two zigzag varints
//	for a FormerSite, two zigzag varints: it less the site, whose place it takes below
//	a byte: Kind in bits 0-5, and in bits 6-7 Stance, or 3 for Danger
//	if there are more kinds, their number and a byte for each
//	if lives are at stake, a varint for People, and the Plight
//	a varint: Terms
//	for Disputing, Over
//	unless Source is Nowhere, a byte: the index of PrecisionM in precisions, and Meant in bit 7, and in bit 6 whether a byte for Wording follows
//	for Pin and Gazetteer, two zigzag varints: Place less the site
//	for each phrase, a varint: twice the sum of its casing and three times its
//	    packed length, and then its packed text; or, for a listed one, twice its
//	    place's index in the gazetteer plus one
const (
	sourceMask    = 3
	taggedBit     = 1 << 2
	moreKindsBit  = 1 << 3
	phrasesShift  = 4
	phrasesMask   = 7
	relayedBit    = 1 << 3
	inTownBit     = 1 << 4
	movedBit      = 1 << 5
	distantBit    = 1 << 6
	unreadBit     = 1 << 7
	photoOnlyBit  = 1 << 7
	meantBit      = 1 << 7
	wordedBit     = 1 << 6
	kindMask      = 1<<stanceShift - 1
	stanceShift   = 6
	inDanger      = Aside + 1
	maxCoordinate = 360 * geo.UnitsPerDegree
)

// Encode appends the features that Extract gave for a report received at site.
func (e *Extractor) Encode(w *wire.Writer, f *Features, site *geo.Point) {
	e.encodeAllButPhrases(w, f, site)
	for _, p := range f.Phrases {
		e.encodePhrase(w, p)
	}
}

func (e *Extractor) encodeAllButPhrases(w *wire.Writer, f *Features, site *geo.Point) {
	head, more := byte(f.Source)|byte(len(f.Phrases))<<phrasesShift, f.Kinds&^(1<<f.Kind)
	if f.Tagged {
		head |= taggedBit
	}
	if f.PhotoOnly || f.Guessed {
		head |= photoOnlyBit
	}
	if more != 0 {
		head |= moreKindsBit
	}
	if rare := f.rareBits(); rare != 0 {
		w.Byte(head | phrasesMask<<phrasesShift)
		w.Byte(rare | byte(len(f.Phrases)))
	} else {
		w.Byte(head)
	}
	if f.Distant != nil {
		f.Distant.encode(w)
	}
	if f.FormerSite != nil {
		encodePoint(w, *f.FormerSite, site)
		site = f.FormerSite
	}
	stance := f.Stance
	if f.Danger {
		stance = inDanger
	}
	w.Byte(byte(f.Kind) | byte(stance)<<stanceShift)
	if more != 0 {
		w.Len(bits.OnesCount64(uint64(more)))
	}
	for ; more != 0; more &= more - 1 {
		w.Byte(byte(more.lowest()))
	}
	if e.LivesAtStake(f) {
		w.Uint(uint64(f.People))
		encodePlight(w, f.Plight)
	}
	w.Uint(uint64(f.Terms))
	if f.Stance == Disputing {
		encodeEnding(w, f.Over)
	}
	if f.Source != Nowhere {
		encodePlace(w, f, site)
	}
}

func encodePlace(w *wire.Writer, f *Features, site *geo.Point) {
	code := byte(precisionCode(f.PrecisionM))
	if f.Meant {
		code |= meantBit
	}
	if f.Wording == Unworded || f.Source != Pin {
		w.Byte(code)
	} else {
		w.Byte(code | wordedBit)
		w.Byte(byte(f.Wording))
	}
	if f.Source != Site {
		encodePoint(w, f.Place, site)
	}
}

func encodePoint(w *wire.Writer, p geo.Point, site *geo.Point) {
	w.Int(int64(p.Lat) - int64(origin(site).Lat))
	w.Int(int64(p.Lon) - int64(origin(site).Lon))
}

func decodePoint(r *wire.Reader, site *geo.Point) geo.Point {
	lat, lon, p := r.Int(), r.Int(), origin(site)
	p.Lat += int32(lat)
	p.Lon += int32(lon)
	if min(lat, lon) < -maxCoordinate || max(lat, lon) > maxCoordinate || !geo.OnEarth(p.Degrees()) {
		r.Fail()
	}
	return p
}

func (f *Features) rareBits() (rare byte) {
	if f.Relayed {
		rare |= relayedBit
	}
	if f.InTown {
		rare |= inTownBit
	}
	if f.FormerSite != nil {
		rare |= movedBit
	}
	if f.Distant != nil {
		rare |= distantBit
	}
	if f.Unread {
		rare |= unreadBit
	}
	return rare
}

// decodeRareBits returns the number of phrases that comes with them.
func decodeRareBits(r *wire.Reader, f *Features, site *geo.Point) byte {
	rare := r.Byte()
	f.Relayed, f.InTown, f.Unread = rare&relayedBit != 0, rare&inTownBit != 0, rare&unreadBit != 0
	if rare&distantBit != 0 && f.Source == Nowhere {
		f.Distant = decodeDistantPin(r)
	}
	if rare&movedBit != 0 {
		f.FormerSite = new(decodePoint(r, site))
	}
	if f.rareBits() == 0 || f.Relayed && f.Source != Nowhere || f.InTown && f.Source != Pin {
		r.Fail()
	}
	return rare &^ f.rareBits()
}

func (e *Extractor) encodePhrase(w *wire.Writer, p *Phrase) {
	if p.Listed {
		place, _ := e.gazetteer.indexOf(p.Text)
		w.Len(2*place + 1)
		return
	}
	packed, c := e.dictionary.pack(p.Text)
	w.Len(2 * (int(casings)*len(packed) + int(c)))
	*w = append(*w, packed...)
}

func origin(site *geo.Point) geo.Point {
	if site == nil {
		return geo.Point{}
	}
	return *site
}

// Decode reads what Encode wrote with the same rules and site. Anything that
// Extract could not have given fails r.
func (e *Extractor) Decode(r *wire.Reader, site *geo.Point) Features {
	f, n := e.decodeAllButPhrases(r, site)
	for f.Phrases = slices.Grow(f.Phrases, int(n)); n > 0 && r.Err() == nil; n-- {
		f.Phrases = append(f.Phrases, e.decodePhrase(r))
	}
	if r.Err() != nil {
		return Features{}
	}
	f.setHousesApart()
	return f
}

// decodeAllButPhrases also returns how many of those follow.
func (e *Extractor) decodeAllButPhrases(r *wire.Reader, site *geo.Point) (Features, byte) {
	head := r.Byte()
	f := Features{Source: Source(head & sourceMask), Tagged: head&taggedBit != 0}
	n := head >> phrasesShift & phrasesMask
	if n == phrasesMask {
		n = decodeRareBits(r, &f, site)
	}
	e.decodeKinds(r, &f, head&moreKindsBit != 0)
	if e.LivesAtStake(&f) {
		f.People, f.Plight = People(r.UintUpTo(uint64(everyone))), decodePlight(r)
	}
	f.Terms = Terms(r.Uint())
	if f.Stance == Disputing {
		f.Over = e.decodeEnding(r)
	}
	if head&photoOnlyBit != 0 {
		f.PhotoOnly, f.Guessed = f.Kind == 0, f.Kind != 0
	}
	decodePlace(r, &f, f.Shelter(site))
	if n > MaxPhrases || f.PhotoOnly && (n > 0 || f.Tagged || f.Stance != Happening || f.Danger) {
		r.Fail()
	}
	return f, n
}

func (e *Extractor) decodeKinds(r *wire.Reader, f *Features, more bool) {
	last, both := uint64(e.kinds), r.Byte()
	if f.Stance = Stance(both >> stanceShift); f.Stance == inDanger {
		f.Stance, f.Danger = Happening, true
	}
	if f.Kind = Kind(both & kindMask); f.Kind != 0 {
		f.Kinds = 1 << f.Kind
	}
	if uint64(f.Kind) > last {
		r.Fail()
	}
	if more {
		for range r.UintUpTo(last) {
			f.Kinds |= 1 << r.UintUpTo(last)
		}
		if f.Kind == 0 || f.Kinds.Has(0) {
			r.Fail()
		}
	}
}

func decodePlace(r *wire.Reader, f *Features, site *geo.Point) {
	if f.Source == Nowhere {
		return
	}
	code := r.Byte()
	isWorded := code&wordedBit != 0
	if isWorded {
		f.Wording = Wording(r.UintUpTo(uint64(lastWording)))
	}
	f.Meant, code = code&meantBit != 0, code&^(meantBit|wordedBit)
	if int(code) >= len(precisions) || (f.Meant || isWorded) && f.Source != Pin || isWorded && f.Wording == Unworded {
		r.Fail()
		return
	}
	f.PrecisionM = precisions[code]
	f.Place = origin(site)
	if f.Source == Site {
		if site == nil {
			r.Fail()
		}
		return
	}
	f.Place = decodePoint(r, site)
}

func (e *Extractor) decodePhrase(r *wire.Reader) *Phrase {
	var p *Phrase
	switch code := r.Uint(); {
	case code%2 == 1 && code/2 < uint64(e.gazetteer.Len()):
		p = e.listedPhrase(int(code / 2))
	case code%2 == 0 && code/2/uint64(casings) <= maxPackedBytes:
		var packedRoom [maxPackedBytes]byte
		var room [maxPhraseBytes]byte
		packed := packedRoom[:code/2/uint64(casings)]
		for i := range packed {
			packed[i] = r.Byte()
		}
		text := e.dictionary.unpack(room[:0], packed, casing(code/2)%casings)
		if len(text) <= maxPhraseBytes && utf8.Valid(text) && !bytes.ContainsFunc(text, unicode.IsControl) {
			p = e.phrases.get(text, e.newPhrase)
		}
	}
	if p == nil || len(p.Names) == 0 {
		r.Fail()
	}
	return p
}
