package photo

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"image"
	"image/color"
	"io"
	"slices"

	"crest/internal/photo/libheif"
)

// maxPiecePixels is the most that fits in the HEIC decoder's memory at once,
// in the usual 8 bits with colour at half size. Phones cut a photo into tiles
// of 512 by 512, and add a thumbnail.
const maxPiecePixels = 12_600_000

var errTiles = errors.New("its tiles do not make up the picture")

func isHEIC(file []byte) bool {
	for brand := range slices.Chunk(findBox(file, "ftyp"), 4) {
		if s := string(brand); s == "heic" || s == "heix" {
			return true
		}
	}
	return false
}

// heicConfig reads the header itself, because starting the decoder is too costly for every upload.
func heicConfig(r io.Reader) (image.Config, error) {
	file, err := io.ReadAll(r)
	m := metaOf(file)
	size := m.size(m.primary())
	return image.Config{Width: size.X, Height: size.Y}, err
}

// heicLimit gives the most pixels that a file of this build may have.
func heicLimit(file []byte, _ image.Config, side int) (pixels int, build string) {
	m := metaOf(file)
	_, small := m.thumbnail(side)
	if tiles := m.tiles(); small || len(tiles) > 0 && m.fits(tiles[0]) {
		return MaxPixels, "a HEIC"
	}
	return m.pieceLimit(m.primary()), "a HEIC in one piece"
}

func (m meta) size(item uint16) image.Point {
	for _, p := range m.properties(item) {
		if p.kind == "ispe" && len(p.body) >= 12 {
			return image.Pt(int(binary.BigEndian.Uint32(p.body[4:])), int(binary.BigEndian.Uint32(p.body[8:])))
		}
	}
	return image.Point{}
}

func (m meta) fits(item uint16) bool {
	size := m.size(item)
	return size.X > 0 && size.Y > 0 && size.X <= m.pieceLimit(item)/size.Y
}

func (m meta) pieceLimit(item uint16) int {
	const chroma, extraBits = 16, 17 // offsets in the HEVC configuration
	for _, p := range m.properties(item) {
		if p.kind == "hvcC" && len(p.body) > extraBits && p.body[chroma]&3 <= 1 && p.body[extraBits]&7 == 0 {
			return maxPiecePixels
		}
	}
	return maxPiecePixels / 4
}

// thumbnail finds one whose long side is at least side.
func (m meta) thumbnail(side int) (item uint16, ok bool) {
	primary := m.primary()
	for item, shows := range m.references("thmb") {
		if slices.Contains(shows, primary) {
			size := m.size(item)
			return item, max(size.X, size.Y) >= side && m.fits(item)
		}
	}
	return 0, false
}

// tiles gives the primary image's tiles, row by row, if it has any.
func (m meta) tiles() []uint16 {
	primary := m.primary()
	for item, parts := range m.references("dimg") {
		if item == primary {
			return parts
		}
	}
	return nil
}

// heicDecode gives the picture upright. It takes the thumbnail if that is
// large enough, and otherwise a tile at a time.
func heicDecode(ctx context.Context, file []byte, side int) (image.Image, error) {
	decoder, err := libheif.New(ctx)
	if err != nil {
		return nil, err
	}
	defer decoder.Close(ctx)
	m, patched := metaOf(file), bytes.Clone(file)
	decode := func(item uint16) (image.Image, error) {
		metaOf(patched).makePrimary(item)
		return decoder.Decode(ctx, patched)
	}
	if item, ok := m.thumbnail(side); ok {
		if img, err := decode(item); err == nil {
			return img, nil
		}
	}
	if len(m.tiles()) < 2 {
		return decoder.Decode(ctx, file)
	}
	return m.assemble(decode)
}

func (m meta) assemble(decode func(item uint16) (image.Image, error)) (image.Image, error) {
	tiles := m.tiles()
	size, step := m.size(m.primary()), m.size(tiles[0])
	if !m.fits(tiles[0]) {
		return nil, errTiles
	}
	columns, rows := (size.X+step.X-1)/step.X, (size.Y+step.Y-1)/step.Y
	if columns*rows != len(tiles) {
		return nil, errTiles
	}
	whole := image.NewYCbCr(image.Rectangle{Max: size}, image.YCbCrSubsampleRatio420)
	for i, item := range tiles {
		tile, err := decode(item)
		if err != nil {
			return nil, err
		}
		paste(whole, tile, image.Pt(i%columns*step.X, i/columns*step.Y))
	}
	return m.upright(whole), nil
}

func paste(whole *image.YCbCr, tile image.Image, at image.Point) {
	read := func(x, y int) color.YCbCr { return color.YCbCrModel.Convert(tile.At(x, y)).(color.YCbCr) }
	if usual, ok := tile.(*image.YCbCr); ok {
		read = usual.YCbCrAt
	}
	area := tile.Bounds().Add(at).Intersect(whole.Rect)
	for y := area.Min.Y; y < area.Max.Y; y++ {
		for x := area.Min.X; x < area.Max.X; x++ {
			c, chroma := read(x-at.X, y-at.Y), whole.COffset(x, y)
			whole.Y[whole.YOffset(x, y)], whole.Cb[chroma], whole.Cr[chroma] = c.Y, c.Cb, c.Cr
		}
	}
}

// upright applies the primary image's quarter turns, which are anticlockwise, and its mirroring.
func (m meta) upright(img image.Image) image.Image {
	for _, p := range m.properties(m.primary()) {
		switch {
		case len(p.body) == 0:
		case p.kind == "irot":
			img = turn(img, []uint16{1, 8, 3, 6}[p.body[0]&3])
		case p.kind == "imir":
			img = turn(img, []uint16{4, 2}[p.body[0]&1])
		}
	}
	return img
}
