package message

import (
	"crest/internal/base/entries"
	"crest/internal/base/wire"
)

// MaxVocabularyBytes bounds the update of a vocabulary, packed or not.
const MaxVocabularyBytes = 256 << 20

// Parcel is a piece of the update that makes a new vocabulary.
type Parcel struct {
	Version string
	// From is the slot that the update starts from, unless it is Whole. The result
	// goes into the other, which the Last parcel empties.
	From        int
	Whole, Last bool
	// Unruled means that it starts from that slot's vocabulary without what rulings add.
	Unruled bool
	// OfSetUp means that it starts from the vocabulary of Hello.SetUpWith instead.
	OfSetUp bool
	Offset  int
	Data    []byte
}

// parcelByte begins a Parcel, and no Question.
const parcelByte = 0x80

// IsParcel tells a Parcel from a Question.
func IsParcel(data []byte) bool { return len(data) > 0 && data[0] == parcelByte }

// Encode returns parcelByte, a byte of flags, and the other fields in order.
func (p Parcel) Encode() []byte {
	w := wire.Writer{parcelByte}
	p.encode(&w)
	return w
}

func (p Parcel) encode(w *wire.Writer) {
	w.Byte(flags(p.From == 1, p.Whole, p.Last, p.Unruled, p.OfSetUp))
	w.Text(p.Version)
	w.Len(p.Offset)
	w.Bytes(p.Data)
}

// DecodeParcel reads a message of which IsParcel is true.
func DecodeParcel(data []byte) (*Parcel, error) {
	r := wire.NewReader(data[1:])
	return new(decodeParcel(r)), r.End()
}

func decodeParcel(r *wire.Reader) (p Parcel) {
	var second bool
	readFlags(r, &second, &p.Whole, &p.Last, &p.Unruled, &p.OfSetUp)
	p.From, p.Version, p.Offset = int(flags(second)), r.Text(), int(r.UintUpTo(MaxVocabularyBytes))
	if data := r.Bytes(); len(data) > 0 {
		p.Data = data
	}
	return p
}

// Receipt returns the answer to a Parcel. No Answer is as short.
func Receipt() []byte { return []byte{0} }

// IsReceipt tells a Receipt from an Answer.
func IsReceipt(data []byte) bool { return len(data) == 1 && data[0] == 0 }

// PackVocabulary returns the update from one vocabulary's entries to another's.
func PackVocabulary(from, to entries.Set) []byte { return pack(entries.Diff(from, to)) }

// UnpackVocabulary applies such an update.
func UnpackVocabulary(from entries.Set, packed []byte) (entries.Set, error) {
	diff, err := unpackUpTo(packed, MaxVocabularyBytes)
	if err != nil {
		return nil, err
	}
	return entries.Patch(from, diff)
}
