package mapping

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
)

func FuzzParts(f *testing.F) {
	f.Add([]byte("one,,12345678,three"))
	f.Add([]byte("\x09\x00\x00\x00\x00\x00\x00\x0012345678"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var file bytes.Buffer
		want := bytes.Split(data, []byte(","))
		if err := WriteParts(&file, want); err != nil {
			t.Fatal(err)
		}
		if got, err := Parts(file.Bytes()); err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("got %q, %v, want %q", got, err, want)
		}
		// Any bytes under a right checksum are refused, or are laid out as their parts would be.
		summed := binary.LittleEndian.AppendUint64(slices.Clip(data), xxhash.Sum64(data))
		if parts, err := Parts(summed); err == nil {
			if file.Reset(); WriteParts(&file, parts) != nil || file.Len() != len(summed) {
				t.Fatalf("%q gives %q", summed, parts)
			}
		}
	})
}
