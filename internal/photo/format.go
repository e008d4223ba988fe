// Package photo turns the photos that phones send into small upright previews,
// and defines the messages that carry previews from cloudlets to the hub.
package photo

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/gif"
	"image/jpeg"
	"image/png"
	"io"
	"net/http"
	"slices"

	"github.com/gen2brain/heic"
	"golang.org/x/image/webp"
)

// The pixel limits bound the memory that decoding one photo takes. They admit
// the 50-megapixel JPEGs and 24-megapixel HEICs of current phones.
const (
	MaxJPEGPixels = 52_000_000
	MaxPixels     = 25_000_000 // for the other formats
)

// Errors of Check and MakePreview.
var (
	ErrNotAnImage = errors.New("the photo is not a readable JPEG, PNG, GIF, WebP or HEIC image; send it in one of those formats")
	ErrTooLarge   = errors.New("the photo has too many pixels")
)

type format struct {
	config    func(io.Reader) (image.Config, error)
	decode    func(io.Reader) (image.Image, error)
	maxPixels int64
}

var formats = map[string]format{
	"image/jpeg": {jpeg.DecodeConfig, jpeg.Decode, MaxJPEGPixels},
	"image/png":  {png.DecodeConfig, png.Decode, MaxPixels},
	"image/gif":  {gif.DecodeConfig, gif.Decode, MaxPixels},
	"image/webp": {webp.DecodeConfig, webp.Decode, MaxPixels},
	"image/heic": {heicConfig, heic.Decode, MaxPixels},
}

// Check tells from the header alone whether data is an image that can be
// shown. The error wraps ErrNotAnImage or ErrTooLarge.
func Check(data []byte) error {
	f, ok := formats[mediaType(data)]
	if !ok {
		return ErrNotAnImage
	}
	c, err := f.config(bytes.NewReader(data))
	if err != nil || c.Width <= 0 || c.Height <= 0 {
		return ErrNotAnImage
	}
	if int64(c.Width) > f.maxPixels/int64(c.Height) {
		return fmt.Errorf("%w: %dx%d is over the limit of %d megapixels; send a smaller copy",
			ErrTooLarge, c.Width, c.Height, f.maxPixels/1_000_000)
	}
	return nil
}

func mediaType(data []byte) string {
	for brand := range slices.Chunk(findBox(data, "ftyp"), 4) {
		if s := string(brand); s == "heic" || s == "heix" {
			return "image/heic"
		}
	}
	return http.DetectContentType(data)
}

// heicConfig gives the size of the largest image in the file.
func heicConfig(r io.Reader) (image.Config, error) {
	data, err := io.ReadAll(r)
	if err != nil {
		return image.Config{}, err
	}
	var c image.Config
	meta := findBox(data, "meta")
	rest := findBox(findBox(meta[min(4, len(meta)):], "iprp"), "ipco")
	for len(rest) > 0 {
		var kind string
		var body []byte
		if kind, body, rest = nextBox(rest); kind == "ispe" && len(body) >= 12 {
			c.Width = max(c.Width, int(binary.BigEndian.Uint32(body[4:])))
			c.Height = max(c.Height, int(binary.BigEndian.Uint32(body[8:])))
		}
	}
	return c, nil
}

func findBox(data []byte, want string) []byte {
	for len(data) > 0 {
		kind, body, rest := nextBox(data)
		if kind == want {
			return body
		}
		data = rest
	}
	return nil
}

func nextBox(data []byte) (kind string, body, rest []byte) {
	if len(data) < 8 {
		return "", nil, nil
	}
	size := int64(binary.BigEndian.Uint32(data))
	if size < 8 || size > int64(len(data)) {
		return "", nil, nil
	}
	return string(data[4:8]), data[8:size], data[size:]
}
