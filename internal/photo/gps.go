package photo

import (
	"bytes"
	"math"
	"net/http"
	"strings"

	"github.com/bep/imagemeta"

	"crest/internal/model/geo"
)

var metadataFormats = map[string]imagemeta.ImageFormat{
	"image/jpeg": imagemeta.JPEG, "image/png": imagemeta.PNG, "image/webp": imagemeta.WebP,
}

// Position returns where a photo was taken, by its EXIF block, and the accuracy
// if that is stated. The start of the file is enough if it holds the block.
func Position(file []byte) (lat, lon, accuracyM float64, ok bool) {
	format := metadataFormats[http.DetectContentType(file)]
	if isHEIC(file) {
		format = imagemeta.HEIF
	}
	tags := map[string]any{}
	// Damage further on in the block does not spoil the tags that were read.
	_, _ = imagemeta.Decode(imagemeta.Options{
		R: bytes.NewReader(file), ImageFormat: format, Sources: imagemeta.EXIF,
		ShouldHandleTag: func(t imagemeta.TagInfo) bool { return strings.HasPrefix(t.Tag, "GPS") },
		HandleTag:       func(t imagemeta.TagInfo) error { tags[t.Tag] = t.Value; return nil },
	})
	// Phones without a fix, and apps that hide it, leave zeros or 0/0.
	lat, _ = tags["GPSLatitude"].(float64)
	lon, _ = tags["GPSLongitude"].(float64)
	if lat == 0 || lon == 0 || !geo.OnEarth(lat, lon) || tags["GPSStatus"] == "V" {
		return 0, 0, 0, false
	}
	if tags["GPSLatitudeRef"] == "S" {
		lat = -lat
	}
	if tags["GPSLongitudeRef"] == "W" {
		lon = -lon
	}
	if stated, ok := tags["GPSHPositioningError"].(interface{ Float64() float64 }); ok && stated.Float64() > 0 && !math.IsInf(stated.Float64(), 0) {
		accuracyM = stated.Float64()
	}
	return lat, lon, accuracyM, true
}
