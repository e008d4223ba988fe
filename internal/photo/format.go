package photo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/gif"
	"image/jpeg"
	"image/png"
	"io"
	"net/http"

	"golang.org/x/image/webp"
)

// The pixel limits admit the 50-megapixel JPEGs and 24-megapixel HEICs of
// current phones. A file whose build needs more than maxDecodedBytes for that
// many has a lower limit.
const (
	MaxJPEGPixels = 52_000_000
	MaxPixels     = 25_000_000 // for the other formats
	MaxSide       = 30_000

	maxDecodedBytes = 80_000_000
	// maxJPEGBytes is more, for the sake of progressive photos of 12 megapixels.
	maxJPEGBytes = 96_000_000

	// image/jpeg takes any number of scans, and passes over the picture for each,
	// although one may be 12 bytes long. Encoders write about ten.
	usualScans = 32
	maxScans   = 1000
)

// Errors of Check and Make.
var (
	ErrNotAnImage = errors.New("the photo is not a readable JPEG, PNG, GIF, WebP or HEIC image; send it in one of those formats")
	ErrTooLarge   = errors.New("the photo has too many pixels")
)

// format is a kind of image file.
type format struct {
	config func(io.Reader) (image.Config, error)
	// decode may give a smaller copy, if its long side is at least side.
	decode func(ctx context.Context, file []byte, side int) (image.Image, error)
	// exif finds the EXIF block. It is nil where that does not set the orientation.
	exif func(file []byte) []byte
	// limit gives the most pixels for a file that is built as this one is, and names that build.
	limit func(file []byte, c image.Config, side int) (pixels int, build string)
	// lightPixels is the most that is decoded inside the calling process.
	lightPixels int
}

var formats = map[string]format{
	"image/jpeg": {jpeg.DecodeConfig, whole(jpeg.Decode), jpegExif, jpegLimit, lightPixels},
	"image/png":  {png.DecodeConfig, whole(png.Decode), pngExif, pngLimit, lightPixels},
	"image/gif":  {gif.DecodeConfig, whole(gif.Decode), nil, gifLimit, lightPixels},
	// A small lossless WebP can ask for over 100 MB of code tables.
	"image/webp": {webp.DecodeConfig, whole(webp.Decode), webpExif, webpLimit, 0},
	"image/heic": {heicConfig, heicDecode, nil, heicLimit, 0},
}

func whole(decode func(io.Reader) (image.Image, error)) func(context.Context, []byte, int) (image.Image, error) {
	return func(_ context.Context, file []byte, _ int) (image.Image, error) { return decode(bytes.NewReader(file)) }
}

// Check tells from the header alone whether data is an image that can be
// shown. The error wraps ErrNotAnImage or ErrTooLarge.
func Check(data []byte) error {
	_, _, err := inspect(data, Side)
	return err
}

func mediaTypeOf(file []byte) string {
	if isHEIC(file) {
		return "image/heic"
	}
	return http.DetectContentType(file)
}

// inspect checks that a copy with a long side of at most side can be made.
func inspect(data []byte, side int) (f format, pixels int, err error) {
	mediaType := mediaTypeOf(data)
	f, known := formats[mediaType]
	if !known {
		return f, 0, ErrNotAnImage
	}
	c, err := f.config(bytes.NewReader(data))
	if err != nil || c.Width <= 0 || c.Height <= 0 {
		return f, 0, ErrNotAnImage
	}
	if limit, build := f.limit(data, c, side); max(c.Width, c.Height) > MaxSide || c.Width*c.Height > limit {
		return f, 0, fmt.Errorf("%w: it is %dx%d, and the limit for %s is %d megapixels and %d pixels a side; send a smaller copy",
			ErrTooLarge, c.Width, c.Height, build, limit/1_000_000, MaxSide)
	}
	if mediaType == "image/jpeg" {
		if n := scans(data); n > maxScans {
			return f, 0, fmt.Errorf("%w: it has over %d scans", ErrNotAnImage, maxScans)
		} else if n > usualScans {
			f.lightPixels = 0
		}
	}
	return f, c.Width * c.Height, nil
}

// scans bounds a JPEG's scans from above. Metadata or an attached film holds their
// marker by chance, some 320 times in the largest file.
func scans(file []byte) int { return bytes.Count(file, []byte{0xFF, startOfScan}) }

// jpegLimit follows image/jpeg, which keeps a byte for each sample, four more
// if the file is progressive, and a second picture if it is not YCbCr or grey.
func jpegLimit(file []byte, c image.Config, _ int) (int, string) {
	const baseline, progressive = 0xC0, 0xC2
	for marker, frame := range jpegSegments(file) {
		if marker < baseline || marker > progressive || len(frame) < 6 {
			continue
		}
		// After five bytes come the count of components, and three bytes for each.
		// The middle one holds how many samples it has across and down a block.
		samples, block := 0, 1
		for at := 7; at < min(len(frame), 7+3*int(frame[5])); at += 3 {
			n := int(frame[at]>>4) * int(frame[at]&15)
			samples, block = samples+n, max(block, n)
		}
		cost, build := max(samples, 1), "a JPEG with these colours"
		if marker == progressive {
			cost, build = 5*cost, "a progressive JPEG"
		}
		if c.ColorModel != color.YCbCrModel && c.ColorModel != color.GrayModel {
			cost += 4 * block
		}
		return min(MaxJPEGPixels, maxJPEGBytes*block/cost), build
	}
	return lightPixels, "an unusual JPEG"
}

// pngLimit follows image/png, which decodes an interlaced file's passes beside the picture.
func pngLimit(file []byte, _ image.Config, _ int) (int, string) {
	const kind, depth, interlace = 12, 24, 28 // offsets in a file whose header has been read whole
	if string(file[kind:kind+4]) != "IHDR" {
		return lightPixels, "an unusual PNG"
	}
	cost, build := 4, "a PNG"
	if file[depth] == 16 {
		cost, build = 8, "a 16-bit PNG"
	}
	if file[interlace] != 0 {
		cost, build = 2*cost, build+" that is interlaced"
	}
	return maxDecodedBytes / cost, build
}

func gifLimit([]byte, image.Config, int) (int, string) { return MaxPixels, "a GIF" }

// webpLimit allows for a lossless picture or alpha plane, of four bytes a pixel, beside the result.
func webpLimit([]byte, image.Config, int) (int, string) { return maxDecodedBytes / 6, "a WebP" }
