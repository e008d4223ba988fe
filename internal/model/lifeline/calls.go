package lifeline

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"io"
	"time"

	"crest/internal/model/call"
)

// Between two dialects, dispatch.Calls speaks in the forms that the ledger stores, which every later release must read anyway.
// The question is a call.Cursor, each answer is a Calls, and each note is the Number of one that the hubs have committed. All are packed.

// Calls is a batch of life-safety calls.
type Calls struct {
	Number uint64     `json:"number"`
	Batch  call.Batch `json:"batch"`
	// Waited has that of each call.
	Waited []time.Duration `json:"waited_ns"`
	// Confirm asks for a note.
	Confirm bool `json:"confirm,omitempty"`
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
