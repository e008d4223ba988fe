package store

import (
	"encoding/json"
	"testing"

	"crest/internal/base/wire"
)

func TestAnExtractNamesAFormatThatTheLastReleaseReads(t *testing.T) {
	const lastReleaseReads = 5
	in := wire.NewReader((&Extract{source: newState(false)}).Encode())
	in.Uint()
	in.Fixed64()
	var named state
	if err := json.Unmarshal(in.Bytes(), &named); err != nil || named.Version != lastReleaseReads {
		t.Errorf("it names format %d (%v)", named.Version, err)
	}
}
