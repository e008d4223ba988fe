package store

import (
	"crypto/sha256"
	"fmt"

	"crest/internal/model/report"
)

// Digest is a photo's SHA-256.
type Digest [sha256.Size]byte

func encodeContent(r *report.Report, photos []Digest) []byte {
	return report.Append(make([]byte, 0, len(r.Text)+128), r, photos)
}

func decodeContent(content []byte) (report.Report, []Digest, error) {
	return report.Decode[Digest](content)
}

// asSent returns content without what the cloudlet works out itself, which may
// differ between a report and its retry.
func asSent(content []byte) []byte {
	r, photos, _ := decodeContent(content) // It was encoded here, or has passed its checksum.
	if r.PhotoLocation = nil; r.CorrectsID != "" {
		r.Corrects = 0
	}
	return encodeContent(&r, photos)
}

// withIDSuffix returns content whose id has a suffix, and still fits its limit.
func withIDSuffix(content []byte, suffix uint64) []byte {
	r, photos, _ := decodeContent(content) // It has passed its checksum.
	r.ID = suffixed(r.ID, suffix)
	return encodeContent(&r, photos)
}

func suffixed(id string, suffix uint64) string { return fmt.Sprintf("%.100s~%016x", id, suffix) }
