package roaming

import (
	"crest/internal/base/wire"
	"crest/internal/model/report"
)

// Messages hold their fields in the order of the code below. A Claim takes about 130 bytes,
// a Verdict 50 and a Name 18.

// FromTheStart is the first question for claims on a link, and names the Board. Each later one is empty.
func (b *Board) FromTheStart() []byte {
	var w wire.Writer
	w.Uint(b.last.Board)
	return w
}

// EncodeClaims returns a cloudlet's answer.
func EncodeClaims(claims []Claim) []byte {
	var w wire.Writer
	for _, c := range claims {
		w.Fixed64(c.Sender)
		c.Version.write(&w)
		c.Corrects.write(&w)
		c.ReplacedBy.Write(&w)
		c.Standing.Write(&w)
		c.StandingKey.write(&w)
		w.Bool(c.Yielded)
		w.Bool(c.Displaced)
		w.Bool(c.Seeks)
		w.Bool(c.More)
		w.Bytes([]byte(c.Outdated))
		c.Rival.Write(&w)
		c.Alias.Write(&w)
	}
	return w
}

// DecodeClaims is the reverse of EncodeClaims.
func DecodeClaims(data []byte) (claims []Claim, _ error) {
	r := wire.NewReader(data)
	for r.More() && r.Err() == nil {
		claims = append(claims, Claim{r.Fixed64(), readRef(r), readRef(r), report.ReadOriginID(r), report.ReadOrigin(r), readKey(r), r.Bool(), r.Bool(), r.Bool(), r.Bool(), string(r.Bytes()), report.ReadOrigin(r), report.ReadOriginID(r)})
	}
	return claims, r.End()
}

// Encode returns the hub's question.
func (n News) Encode() []byte {
	w := wire.Writer(append(n.After.Encode(), n.Through.Encode()...))
	w.Len(len(n.Sought))
	for _, name := range n.Sought {
		Ref(name).write(&w)
	}
	for _, v := range n.Verdicts {
		v.Version.Write(&w)
		v.Standing.Write(&w)
		v.LosesTo.Write(&w)
		w.Bool(v.GivenUp)
		w.Bool(v.Corrected)
	}
	return w
}

// DecodeNews is the reverse of Encode.
func DecodeNews(data []byte) (News, error) {
	r := wire.NewReader(data)
	n := News{After: readCursor(r), Through: readCursor(r)}
	for range r.Len() {
		n.Sought = append(n.Sought, Name(readRef(r)))
	}
	for r.More() && r.Err() == nil {
		n.Verdicts = append(n.Verdicts, Verdict{report.ReadOriginID(r), report.ReadOriginID(r), report.ReadOriginID(r), r.Bool(), r.Bool()})
	}
	return n, r.End()
}

// Encode returns a cloudlet's answer to News.
func (c Cursor) Encode() []byte {
	var w wire.Writer
	w.Uint(c.Board)
	w.Uint(c.Through)
	w.Uint(c.Losses)
	return w
}

// DecodeCursor is the reverse of Encode.
func DecodeCursor(data []byte) (Cursor, error) {
	r := wire.NewReader(data)
	return readCursor(r), r.End()
}

func readCursor(r *wire.Reader) Cursor { return Cursor{r.Uint(), r.Uint(), r.Uint()} }

func (r Ref) write(w *wire.Writer) {
	r.Origin.Write(w)
	r.Key.write(w)
}

func readRef(r *wire.Reader) Ref { return Ref{report.ReadOriginID(r), readKey(r)} }

func (k Key) write(w *wire.Writer) {
	if k == (Key{}) {
		w.Bytes(nil)
	} else {
		w.Bytes(k[:])
	}
}

func readKey(r *wire.Reader) (k Key) {
	if data := r.Bytes(); len(data) == len(k) {
		k = Key(data)
	} else if len(data) > 0 {
		r.Fail()
	}
	return k
}
