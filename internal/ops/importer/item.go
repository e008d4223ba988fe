package importer

import (
	"time"

	"github.com/segmentio/encoding/json"

	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

// item is a row as a report to send.
type item struct {
	*reportfile.Row
	// when orders a replay.
	when time.Time
	// original, unless nil, is the earlier row that this one corrects.
	original *item
}

// clone is safe to read while the item is being sent.
func (it *item) clone() *item {
	row := *it.Row
	return &item{&row, it.when, it.original}
}

func (it *item) json() []byte {
	data, _ := json.Append(nil, &it.Report, 0) // Strings and finite numbers always encode.
	return data
}

// preview is json with the producer that the row names.
func (it *item) preview() []byte {
	data, _ := json.Append(nil, &struct {
		report.Report
		Producer string `json:"producer,omitempty"`
	}{it.Report, it.Producer}, 0)
	return data
}
