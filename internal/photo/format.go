// Package photo turns the photos that phones send into small upright previews,
// and defines the messages that carry previews from cloudlets to the hub.
package photo

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/gif"
	"image/jpeg"
	"image/png"
	"io"
	"net/http"

	"golang.org/x/image/webp"
)

// The pixel limits bound the memory that decoding one photo takes. They admit
// the 50-megapixel JPEGs and 24-megapixel HEICs of current phones.
const (
	MaxJPEGPixels = 52_000_000
	MaxPixels     = 25_000_000 // for the other formats
	MaxSide       = 30_000
)

// Errors of Check and Make.
var (
	ErrNotAnImage = errors.New("the photo is not a readable JPEG, PNG, GIF, WebP or HEIC image; send it in one of those formats")
	ErrTooLarge   = errors.New("the photo has too many pixels")
	ErrNoHEIC     = errors.New("this build of crest cannot read HEIC photos; send a JPEG, or build crest with -tags nodynamic")
)

// format is a kind of image file.
type format struct {
	config func(io.Reader) (image.Config, error)
	decode func(io.Reader) (image.Image, error)
	// exif finds the EXIF block. It is nil where that does not set the orientation.
	exif      func(file []byte) []byte
	maxPixels int
	// lightPixels is the most that is decoded inside the calling process.
	lightPixels int
}

var formats = map[string]format{
	"image/jpeg": {jpeg.DecodeConfig, jpeg.Decode, jpegExif, MaxJPEGPixels, lightPixels},
	"image/png":  {png.DecodeConfig, png.Decode, pngExif, MaxPixels, lightPixels},
	"image/gif":  {gif.DecodeConfig, gif.Decode, nil, MaxPixels, lightPixels},
	"image/webp": {webp.DecodeConfig, webp.Decode, webpExif, MaxPixels, lightPixels},
	"image/heic": {heicConfig, heicDecode, nil, MaxPixels, 0},
}

// Check tells from the header alone whether data is an image that can be
// shown. The error wraps ErrNotAnImage, ErrTooLarge or ErrNoHEIC.
func Check(data []byte) error {
	_, _, err := inspect(data)
	return err
}

func inspect(data []byte) (f format, pixels int, err error) {
	mediaType := http.DetectContentType(data)
	if isHEIC(data) {
		if hevcDecode == nil {
			return f, 0, ErrNoHEIC
		}
		mediaType = "image/heic"
	}
	f, known := formats[mediaType]
	if !known {
		return f, 0, ErrNotAnImage
	}
	c, err := f.config(bytes.NewReader(data))
	if err != nil || c.Width <= 0 || c.Height <= 0 {
		return f, 0, ErrNotAnImage
	}
	if max(c.Width, c.Height) > MaxSide || c.Width*c.Height > f.maxPixels {
		return f, 0, fmt.Errorf("%w: it is %dx%d, and the limit is %d megapixels and %d pixels a side; send a smaller copy",
			ErrTooLarge, c.Width, c.Height, f.maxPixels/1_000_000, MaxSide)
	}
	return f, c.Width * c.Height, nil
}
