// Package picture draws photos that spell a number, so that a test can tell
// from any preview which report it came from.
package picture

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"math/rand/v2"
)

// A picture is a grid of tiles. The first spell its number in black and white.
const (
	columns, rows, tile = 20, 15, 20
	numberBits          = 32
)

// Draw returns a JPEG whose other tiles are random, so that its preview keeps a link busy.
func Draw(dice *rand.Rand, number int) []byte {
	shades := make([]uint8, columns*rows)
	for i := range shades {
		if shades[i] = uint8(dice.Uint32()); i < numberBits {
			shades[i] = uint8(number >> i & 1 * 255)
		}
	}
	img := image.NewGray(image.Rect(0, 0, columns*tile, rows*tile))
	for y := range rows * tile {
		for x := range columns * tile {
			img.SetGray(x, y, color.Gray{Y: shades[y/tile*columns+x/tile]})
		}
	}
	var out bytes.Buffer
	_ = jpeg.Encode(&out, img, nil) // a buffer takes every write
	return out.Bytes()
}

// Read returns the number that a JPEG spells, and whether it has all the pixels that were drawn.
func Read(photo []byte) (number int, fullSize bool, err error) {
	img, err := jpeg.Decode(bytes.NewReader(photo))
	if err != nil {
		return 0, false, err
	}
	side := img.Bounds().Dx() / columns
	for i := range numberBits {
		if brightness, _, _, _ := img.At(i%columns*side+side/2, i/columns*side+side/2).RGBA(); brightness > 0x8000 {
			number |= 1 << i
		}
	}
	return number, img.Bounds().Size() == image.Pt(columns*tile, rows*tile), nil
}
