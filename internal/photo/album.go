package photo

import (
	"bufio"
	"io"

	"crest/internal/base/wire"
	"crest/internal/model/report"
)

// Album asks for a preview of one photo of one report, whether or not any event counts that. It gets a Leaf frame.
type Album struct {
	Source
	// Origin is the report's, since another log may have another report at that seq. A call of an earlier release has only its Reporter.
	Origin   report.OriginID
	Reporter string
}

// Names reports whether a report is the one that is asked for.
func (a Album) Names(r *report.Report) bool {
	if a.Origin.IsZero() {
		return r.Origin.ID.Upgraded() && r.Reporter == a.Reporter && a.Reporter != ""
	}
	return r.Origin.ID == a.Origin
}

func (a Album) encode(w *wire.Writer) {
	w.Byte(kindAlbum)
	writeSource(w, a.Source)
	a.Origin.Write(w)
	w.Text(a.Reporter)
}

// Leaf is the reply to an Album.
type Leaf struct {
	// Known means that the cloudlet has the report, which has Photos photos now.
	Known  bool
	Photos int
	// Preview is empty if there is no such photo, or it cannot be read.
	Preview []byte
}

// WriteLeaf sends a leaf.
func WriteLeaf(to io.Writer, l Leaf) error {
	var w wire.Writer
	w.Bool(l.Known)
	w.Len(l.Photos)
	w.Bytes(l.Preview)
	return writeFrame(to, w)
}

// ReadLeaf receives a leaf.
func ReadLeaf(from *bufio.Reader) (Leaf, error) {
	r, err := readFrame(from)
	if err != nil {
		return Leaf{}, err
	}
	return Leaf{r.Bool(), upTo(r, report.MaxPhotos), r.Bytes()}, r.End()
}
