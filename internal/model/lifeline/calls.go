package lifeline

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"io"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

// Between two dialects, dispatch.Calls speaks in the forms that the ledger stores, which every later release must read anyway.
// The question is a Question, and each answer a Calls. Each note is the Number of one that the hubs have committed, or a News
// if the first had a Standing. All are packed.

// Question asks for the calls after a cursor.
type Question struct {
	call.Cursor
	// TellsCallers means that the hub takes a Standing and Names.
	TellsCallers bool `json:"tells_callers,omitempty"`
}

// Standing is a call.Standing.
type Standing struct {
	Through   uint64    `json:"through"`
	DoneUntil time.Time `json:"done_until"`
}

// Names is a call.Names.
type Names struct {
	Writers []call.Writer `json:"writers"`
	Bits    int           `json:"bits"`
	Since   time.Time     `json:"since"`
}

// News is a call.News.
type News struct {
	Confirmed uint64        `json:"confirmed,omitempty"`
	Found     []call.Caller `json:"found,omitempty"`
	Late      []call.Caller `json:"late,omitempty"`
	Through   uint64        `json:"through,omitempty"`
	Done      uint64        `json:"done,omitempty"`
	Bits      int           `json:"bits,omitempty"`

	Wanted []report.OriginID `json:"wanted,omitempty"`
}

// Calls is a batch of life-safety calls.
type Calls struct {
	Number uint64     `json:"number"`
	Batch  call.Batch `json:"batch"`
	// Waited has that of each call.
	Waited []time.Duration `json:"waited_ns"`
	// Confirm asks for a note.
	Confirm bool `json:"confirm,omitempty"`
	// The rest is only for a hub that TellsCallers. NoBatch means that the Batch is to be ignored.
	Standing *Standing `json:"standing,omitempty"`
	Names    *Names    `json:"names,omitempty"`
	NoBatch  bool      `json:"no_batch,omitempty"`
}

// mostUnpacked is far more than a batch has.
const mostUnpacked = 4 << 20

// Pack returns a value that always encodes as deflated JSON.
func Pack(v any) []byte {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression) // Only a wrong level fails.
	_, _ = json.NewEncoder(w).Encode(v), w.Close()
	return packed.Bytes()
}

// Unpack is the reverse of Pack.
func Unpack(data []byte, v any) error {
	return json.NewDecoder(io.LimitReader(flate.NewReader(bytes.NewReader(data)), mostUnpacked)).Decode(v)
}
