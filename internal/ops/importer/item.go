package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"sync"
	"time"

	"crest/internal/model/plight"
	"crest/internal/model/report"
	"crest/internal/model/reportfile"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// item is a row as a report to send.
type item struct {
	*reportfile.Row
	// moment, sender and exported order the rows, even while Row is nil. The sender of a replayed export's row is its cloudlet.
	moment
	sender   string
	exported bool
	// derived means that the row has no id of its own, and was given one.
	derived bool
	// halfOpen means that its clock may be before noon or after.
	halfOpen bool
	// original, unless nil, is the earlier row that this one corrects.
	original *item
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

func (it *item) senderKey() report.Key { return report.SenderKey(it.Reporter, it.ID) }

// said is the time by which a row is compared with saved reports. A workload's rows have none, and count as said when they are sent.
func (it *item) said() moment {
	at := moment{when: cmp.Or(it.Claimed, it.About, it.exportedAt()), dayOnly: it.DayOnly}
	if it.halfOpen {
		return at.eitherHalf()
	}
	return at
}

// exportedAt is when its own cloudlet received a report of an export that is replayed.
func (it *item) exportedAt() time.Time {
	if !it.exported {
		return time.Time{}
	}
	return it.Received
}

var callReader = sync.OnceValue(func() *feature.Extractor { return feature.NewExtractor(rules.Default()) })

func (it *item) stance() feature.Stance { return callReader().Extract(&it.Report, nil).Stance }

func isCall(r *report.Report) bool { return callReader().Extract(r, nil).Danger }

// sense reads a report as a cloudlet would.
func sense(r *report.Report) reportfile.Sense {
	f := callReader().Extract(r, nil)
	return reportfile.Sense{
		Call: f.Danger, HasKind: f.Kind != 0, Grave: f.Plight.Signs != 0, Hurt: f.Plight.Signs&^plight.Trapped != 0,
		Foreign: f.Unread || callReader().MayBeForeign(r.Text),
	}
}

func (it *item) json() []byte { return encode(&it.Report) }

// preview is json with the producer that the row names.
func (it *item) preview() []byte {
	return encode(struct {
		*report.Report
		Producer string `json:"producer,omitempty"`
	}{&it.Report, it.Producer})
}

func encode(v any) []byte {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v) // Strings and finite numbers always encode.
	return bytes.TrimSuffix(line.Bytes(), []byte("\n"))
}
