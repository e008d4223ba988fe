package store

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"

	"crest/internal/model/report"
)

// Digest is a photo's SHA-256.
type Digest [sha256.Size]byte

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error {
	sum, err := hex.AppendDecode(nil, text)
	if err != nil || len(sum) != len(d) {
		return fmt.Errorf("%.70q is no SHA-256", text)
	}
	*d = Digest(sum)
	return nil
}

func encodeContent(r *report.Report, photos []Digest) []byte {
	kept := *r
	kept.FormerSite = nil // The origin has it.
	return report.AppendSaved(make([]byte, 0, len(r.Text)+160), &kept, photos)
}

func decodeContent(content []byte) (report.Report, []Digest, error) {
	return report.Decode[Digest](content)
}

// sameTarget reports whether a report corrects what a saved one does. That may have more names for it than were sent.
func sameTarget(sent, saved *report.Report) bool {
	switch a, b := sent.CorrectsID, saved.CorrectsID; {
	case a == suffixed("unknown", sent.Corrects) && sent.Corrects == saved.Corrects: // Its target has stayed in an ended operation since.
		return true
	case a != "" && b != "":
		return a == b || a == unsuffixed(b) || b == unsuffixed(a)
	case !sent.CorrectsOrigin.IsZero() && !saved.CorrectsOrigin.IsZero():
		return sent.CorrectsOrigin == saved.CorrectsOrigin
	case sent.IsCorrection():
		return sent.Corrects != 0 && sent.Corrects == saved.Corrects
	}
	// An original that comes after two corrections of itself replaces one of them.
	return saved.CorrectsID == "" && saved.CorrectsOrigin.IsZero() && (saved.Corrects == 0 || saved.Replaced)
}

// withIDSuffix returns content whose id has a suffix, and still fits its limit.
func withIDSuffix(content []byte, suffix uint64) []byte {
	r, photos, _ := decodeContent(content) // It has passed its checksum.
	r.ID = suffixed(r.ID, suffix)
	return encodeContent(&r, photos)
}

func suffixed(id string, suffix uint64) string { return fmt.Sprintf("%.100s~%016x", id, suffix) }

var suffixedID = regexp.MustCompile(`(?s)^(.{1,99})~[0-9a-f]{16}$`)

// unsuffixed returns the id that was given a suffix, unless it may have been cut short, or else "".
func unsuffixed(id string) string {
	if match := suffixedID.FindStringSubmatch(id); match != nil {
		return match[1]
	}
	return ""
}
