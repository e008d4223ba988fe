package photo

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"math/bits"

	"github.com/corona10/goimagehash"
	"github.com/kovidgoyal/imaging"
)

const (
	// Side is the length in pixels of a preview's long side, unless the photo is smaller.
	Side = 320
	// ContentType is the media type of every preview.
	ContentType = "image/jpeg"
	// MaxBytes is the size above which a preview is refused. Only pure static comes near it.
	MaxBytes = 48_000

	// SmallBytes is the target on a small budget, or in a hurry. Below it a scene is hard to make out.
	SmallBytes = 6_000

	usualBytes = 12_000
	// alikeBits is the most bits in which the looks of one scene differ.
	alikeBits = 10
)

// qualities are tried in order until the preview is small enough. Below the
// last, a scene is hard to make out.
var qualities = []int{80, 70, 60, 50, 40, 30, 22, 16, 12, 8}

// ErrBadPreview means that bytes are not the preview that they were said to be.
var ErrBadPreview = errors.New("the preview is damaged")

// ID names a preview by a hash of its bytes. As text it is 32 hex digits.
type ID [16]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText gives the ID's text form.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads the ID's text form. It takes no second spelling, under
// which a hidden photo could be fetched.
func (id *ID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(id)) || bytes.ContainsAny(text, "ABCDEF") {
		return errors.New("a photo ID is 32 hex digits in lower case")
	}
	_, err := hex.Decode(id[:], text)
	return err
}

// Shot identifies a preview, and tells what it looks like.
type Shot struct {
	ID ID `json:"id"`
	// Look is a perceptual hash, which survives scaling and recompression.
	Look uint64 `json:"look"`
}

// Likeness says how a shot compares with others. Lower is more welcome.
type Likeness int

// A shot is Different from all of the others, Alike one of them, or the Same as one.
const (
	Different Likeness = iota
	Alike
	Same
)

// Among compares s with others.
func (s Shot) Among(others []Shot) Likeness {
	likeness := Different
	for _, o := range others {
		if o.ID == s.ID {
			return Same
		}
		if bits.OnesCount64(o.Look^s.Look) <= alikeBits {
			likeness = Alike
		}
	}
	return likeness
}

// Preview is a small upright JPEG without metadata.
type Preview struct {
	Shot
	Data []byte
}

// TargetBytes is the size to aim for on a link with that budget for an epoch.
func TargetBytes(budget int64) int {
	return int(min(max(budget/4, SmallBytes), usualBytes))
}

// Make makes the preview of a photo, at the best quality that fits in target
// bytes or else at the lowest. The same arguments give the same bytes.
func Make(ctx context.Context, original []byte, target int) (*Preview, error) {
	data, err := develop(ctx, original, Side, target)
	if err != nil {
		return nil, err
	}
	return Parse(data)
}

// Parse checks that data is a whole preview, and describes it.
func Parse(data []byte) (*Preview, error) {
	c, err := jpeg.DecodeConfig(bytes.NewReader(data))
	if err != nil || len(data) > MaxBytes || scans(data) > usualScans || min(c.Width, c.Height) < 1 || max(c.Width, c.Height) > Side {
		return nil, ErrBadPreview
	}
	img, err := jpeg.Decode(bytes.NewReader(data))
	if err != nil {
		return nil, ErrBadPreview
	}
	look, err := goimagehash.PerceptionHash(img)
	if err != nil {
		return nil, err
	}
	return &Preview{Shot{Sum(data), look.GetHash()}, data}, nil
}

// develop gives a JPEG whose long side is at most side.
func develop(ctx context.Context, original []byte, side, target int) ([]byte, error) {
	f, pixels, err := inspect(original, side)
	switch {
	case err != nil:
		return nil, err
	case pixels <= f.lightPixels:
		return render(ctx, original, side, target)
	default:
		return renderApart(ctx, original, side, target)
	}
}

func render(ctx context.Context, original []byte, side, target int) (data []byte, err error) {
	// A decoder's fault must cost one photo, not the cloudlet.
	defer func() {
		if cause := recover(); cause != nil {
			data, err = nil, fmt.Errorf("%w: %v", ErrNotAnImage, cause)
		}
	}()
	f, _, err := inspect(original, side)
	if err != nil {
		return nil, err
	}
	img, err := f.decode(ctx, original, side)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotAnImage, err)
	}
	steps := fullQualities
	if side == Side {
		img, steps = shrink(img), qualities
	}
	img = onWhite(img)
	if f.exif != nil {
		img = turn(img, orientation(f.exif(original)))
	}
	return encode(img, steps, target)
}

func shrink(img image.Image) image.Image {
	w, h := img.Bounds().Dx(), img.Bounds().Dy()
	long := max(w, h)
	if long <= Side {
		return img
	}
	scaled := func(n int) int { return max(1, (n*Side+long/2)/long) }
	return imaging.Resize(img, scaled(w), scaled(h), imaging.Linear)
}

func encode(img image.Image, qualities []int, target int) ([]byte, error) {
	var out bytes.Buffer
	for _, quality := range qualities {
		out.Reset()
		if err := jpeg.Encode(&out, img, &jpeg.Options{Quality: quality}); err != nil {
			return nil, err
		}
		if out.Len() <= target {
			break
		}
	}
	return bytes.Clone(out.Bytes()), nil
}
