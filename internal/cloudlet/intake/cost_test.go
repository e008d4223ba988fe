package intake

import (
	"bytes"
	"errors"
	"image/jpeg"
	"testing"

	"crest/internal/photo"
	"crest/internal/photo/phototest"
)

// BenchmarkExamine compares ways to learn whether a 12-megapixel photo can be shown.
func BenchmarkExamine(b *testing.B) {
	upload, err := start(b).store.Receive(bytes.NewReader(phototest.JPEG(1, 4000, 3000)))
	if err != nil {
		b.Fatal(err)
	}
	read := func(size int64) []byte {
		buffer := make([]byte, size)
		if err := upload.ReadBack(buffer); err != nil {
			b.Fatal(err)
		}
		return buffer
	}
	for name, examine := range map[string]func() error{
		"header": func() error { return photo.Check(read(96 << 10)) },
		"header and end": func() error {
			found, err := examineOne(upload)
			return errors.Join(err, found.fault)
		},
		"decode": func() error {
			_, err := jpeg.Decode(bytes.NewReader(read(upload.Size())))
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := examine(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
