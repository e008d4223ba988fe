package importer

import (
	"github.com/segmentio/encoding/json"

	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

// item is a row as a report to send.
type item struct {
	*reportfile.Row
	// moment, sender and goesFirst order the rows, even while Row is nil.
	moment
	sender    string
	goesFirst bool
	// derived means that the row has no id of its own, and was given one.
	derived bool
	// original, unless nil, is the earlier row that this one corrects.
	original *item
	// formers are the row as earlier releases sent it.
	formers []*item
	// fate is shared with the row's corrections. Only the sender uses it.
	fate *fate
	// spilt is set while Row is nil.
	spilt span
}

// fate is where and how a row is known. It has no seq unless the row was saved before.
type fate struct {
	settled bool
	to      int
	id      string
	seq     uint64
}

// clone is safe to read while the item is being sent.
func (it *item) clone() *item {
	row, other := *it.Row, *it
	other.Row = &row
	return &other
}

func (it *item) json() []byte { return encode(&it.Report) }

// preview is json with the producer that the row names.
func (it *item) preview() []byte {
	return encode(&report.Question{Report: it.Report, Source: report.Source{Producer: it.Producer}})
}

func encode(v any) []byte {
	data, _ := json.Append(nil, v, 0) // Strings and finite numbers always encode.
	return data
}
