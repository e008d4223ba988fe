package intake

import (
	"bytes"
	"image/jpeg"
	"testing"

	"crest/internal/model/report"
	"crest/internal/photo"
	"crest/internal/photo/phototest"
)

// BenchmarkExamine compares ways to learn whether a 12-megapixel photo can be shown.
func BenchmarkExamine(b *testing.B) {
	upload, err := start(b).store.Receive(bytes.NewReader(phototest.JPEG(1, 4000, 3000)))
	if err != nil {
		b.Fatal(err)
	}
	for name, examine := range map[string]func() error{
		"header":         func() error { head, _ := upload.Head(96 << 10); return photo.Check(head) },
		"header and end": func() error { return examineOne(upload).fault },
		"decode": func() error {
			file, _ := upload.Head(upload.Size())
			_, err := jpeg.Decode(bytes.NewReader(file))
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

func BenchmarkPinWarnings(b *testing.B) {
	h := start(b).Config.Handler.(*handler)
	r := &report.Report{Text: "Pelican Bridge is down, two cars in the water, send boats", Location: &report.Location{Lat: 29.3141, Lon: -89.9265}}
	for b.Loop() {
		h.pinWarnings(r)
	}
}
