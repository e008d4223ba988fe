package photo

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

// Each file is as large as an upload may be, and repeats what a reader has to pass over.
// A reader that searches again for each repeat takes hours.
func TestAnyUploadIsExaminedInLinearTime(t *testing.T) {
	const half = 10 << 20
	many := func(part []byte) []byte { return bytes.Repeat(part, half/len(part)) }
	version, header := make([]byte, 4), heicHeader(640, 480)
	heic := func(parts ...[]byte) []byte {
		return slices.Concat(box("ftyp", findBox(header, "ftyp")), box("meta", version, slices.Concat(parts...), metaOf(header)))
	}
	for name, file := range map[string][]byte{
		"thumbnails":      heic(box("iref", version, many(box("thmb"))), many(box("free"))),
		"grids":           heic(box("iref", version, many(box("dimg"))), many(box("free"))),
		"one reference":   heic(box("iref", version, box("thmb", many([]byte{0, 2}))), many(box("free"))),
		"brands":          slices.Concat(box("ftyp", many([]byte("mif1"))), many(box("free"))),
		"JPEG segments":   slices.Concat([]byte("\xFF\xD8"), many([]byte("\xFF\xE1\x00\x02"))),
		"PNG chunks":      slices.Concat([]byte("\x89PNG\r\n\x1a\n"), many([]byte("\x00\x00\x00\x00teXt\x00\x00\x00\x00"))),
		"WebP chunks":     slices.Concat([]byte("RIFF\xFF\xFF\xFF\x00WEBPVP8X"), many([]byte("\x00\x00\x00\x00JUNK"))),
		"GIF extensions":  slices.Concat([]byte("GIF89a\x01\x00\x01\x00\x00\x00\x00"), many([]byte("\x21\xFE\x00"))),
		"EXIF of no size": slices.Concat([]byte("\xFF\xD8\xFF\xE1\x00\x02Exif\x00\x00MM\x00*\x00\x00\x00\x08"), many([]byte{0xFF})),
	} {
		done := make(chan struct{})
		go func() {
			defer close(done)
			_ = CheckWhole(file)
			Position(file)
		}()
		select {
		case <-done:
		case <-time.After(30 * time.Second):
			t.Fatalf("a file of many %s is still being examined", name)
		}
	}
}
