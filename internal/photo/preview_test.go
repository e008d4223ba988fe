package photo

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"image"
	"image/color"
	"image/draw"
	"image/gif"
	"image/jpeg"
	"image/png"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"crest/internal/photo/phototest"
)

func mustMake(t testing.TB, original []byte, target int) (*Preview, image.Image) {
	t.Helper()
	p, err := Make(t.Context(), original, target)
	if err != nil {
		t.Fatal(err)
	}
	return p, decoded(t, p.Data)
}

func mustMakeFull(t testing.TB, original []byte) []byte {
	t.Helper()
	data, err := MakeFull(t.Context(), original, 2<<20)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func decoded(t testing.TB, data []byte) image.Image {
	t.Helper()
	img, err := jpeg.Decode(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	return img
}

func encoded(t testing.TB, encode func(io.Writer, image.Image) error, img image.Image) []byte {
	t.Helper()
	var file bytes.Buffer
	if err := encode(&file, img); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func encodeJPEG(w io.Writer, img image.Image) error { return jpeg.Encode(w, img, nil) }
func encodeGIF(w io.Writer, img image.Image) error  { return gif.Encode(w, img, nil) }

// tiffBlock holds an orientation, and a secret that must not reach a preview.
func tiffBlock(order binary.AppendByteOrder, orientation uint16) []byte {
	b := []byte("MM")
	if order == binary.LittleEndian {
		b = []byte("II")
	}
	b = order.AppendUint32(order.AppendUint16(b, 42), 8)
	b = order.AppendUint16(b, 1)
	b = order.AppendUint32(order.AppendUint16(order.AppendUint16(b, 0x0112), 3), 1)
	b = order.AppendUint16(b, orientation)
	return append(b, "\x00\x00\x00\x00\x00\x00GPS 29.31N"...)
}

func withJPEGExif(file, tiff []byte) []byte {
	segment := binary.BigEndian.AppendUint16([]byte{0xFF, 0xE1}, uint16(2+len(exifPrefix)+len(tiff)))
	return slices.Concat(file[:2], segment, exifPrefix, tiff, file[2:])
}

func pngChunk(kind string, body []byte) []byte {
	chunk := append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), kind...)
	chunk = append(chunk, body...)
	return binary.BigEndian.AppendUint32(chunk, crc32.ChecksumIEEE(chunk[4:]))
}

// pngHeader is the start of a file that claims a size.
func pngHeader(w, h uint32) []byte {
	size := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, w), h)
	return append([]byte("\x89PNG\r\n\x1a\n"), pngChunk("IHDR", append(size, 8, 6, 0, 0, 0))...)
}

// jpegHeader is the start of a colour JPEG whose frame has that marker.
func jpegHeader(marker byte, w, h uint16) []byte {
	file := phototest.JPEG(1, 16, 16)
	frame := file[bytes.Index(file, []byte{0xFF, 0xC0}):]
	frame[1] = marker
	binary.BigEndian.PutUint32(frame[5:], uint32(h)<<16|uint32(w))
	return file
}

// manyScans is a grey progressive JPEG of 1,400 pixels a side. Each scan takes
// 12 bytes to say that no block has anything more, and a pass over them all to read.
func manyScans(scans int) []byte {
	segment := func(marker byte, body ...byte) []byte {
		return append([]byte{0xFF, marker, 0, byte(2 + len(body))}, body...)
	}
	oneCode := append(append([]byte{0x10, 1}, make([]byte, 15)...), 0xE0) // for a run of 2^14 blocks or more
	scan := append(segment(0xDA, 1, 1, 0, 1, 63, 0x10), 0x6F, 0x42)
	return slices.Concat([]byte{0xFF, 0xD8}, segment(0xDB, append([]byte{0}, bytes.Repeat([]byte{1}, 64)...)...),
		segment(0xC2, 8, 5, 120, 5, 120, 1, 1, 0x11, 0), segment(0xC4, oneCode...), bytes.Repeat(scan, scans), []byte{0xFF, 0xD9})
}

func box(kind string, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(8+len(body))), []byte(kind), body)
}

func heicHeader(w, h uint32) []byte {
	version := make([]byte, 4)
	size := box("ispe", version, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, w), h))
	sizeOfItem1 := box("ipma", version, []byte{0, 0, 0, 1, 0, 1, 1, 1})
	return append(box("ftyp", []byte("mif1\x00\x00\x00\x00heic")),
		box("meta", version, box("pitm", version, []byte{0, 1}), box("iprp", box("ipco", size), sizeOfItem1))...)
}

// blackWebP is a lossless WebP of one colour, 40 by 20, which needs no pixel data.
func blackWebP(tiff []byte) []byte {
	chunk := func(kind string, body []byte) []byte {
		return slices.Concat([]byte(kind), binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body, make([]byte, len(body)%2))
	}
	pixels := binary.LittleEndian.AppendUint32([]byte{0x2F}, 39|19<<14)
	pixels = append(pixels, 0x88, 0x88, 0xFE, 0x07, 0x00)
	return chunk("RIFF", slices.Concat([]byte("WEBP"), chunk("VP8L", pixels), chunk("EXIF", tiff)))
}

func brightness(img image.Image, x, y int) uint8 {
	return color.GrayModel.Convert(img.At(x, y)).(color.Gray).Y
}

func TestEveryOrientationComesOutUprightWithoutMetadata(t *testing.T) {
	stored := image.NewGray(image.Rect(0, 0, 40, 20))
	draw.Draw(stored, image.Rect(0, 0, 8, 8), image.White, image.Point{}, draw.Src)
	asJPEG, asPNG := encoded(t, encodeJPEG, stored), encoded(t, png.Encode, stored)
	afterHeader := len(pngHeader(1, 1))
	// Where the EXIF standard shows the stored top left corner.
	corners := []image.Point{{2, 2}, {37, 2}, {37, 17}, {2, 17}, {2, 2}, {17, 2}, {17, 37}, {2, 37}}
	for i, corner := range corners {
		o := uint16(i + 1)
		for name, file := range map[string][]byte{
			"JPEG, big-endian":    withJPEGExif(asJPEG, tiffBlock(binary.BigEndian, o)),
			"JPEG, little-endian": withJPEGExif(asJPEG, tiffBlock(binary.LittleEndian, o)),
			"PNG":                 slices.Concat(asPNG[:afterHeader], pngChunk("eXIf", tiffBlock(binary.BigEndian, o)), asPNG[afterHeader:]),
		} {
			want := image.Pt(40, 20)
			if o >= 5 {
				want = image.Pt(20, 40)
			}
			p, _ := mustMake(t, file, usualBytes)
			for _, data := range [][]byte{p.Data, mustMakeFull(t, file)} {
				img := decoded(t, data)
				if got := img.Bounds().Size(); got != want || brightness(img, corner.X, corner.Y) < 200 {
					t.Errorf("%s, orientation %d: size %v, want %v with the mark at %v", name, o, got, want, corner)
				}
				if bytes.Contains(data, []byte("GPS")) || bytes.Contains(data, exifPrefix) {
					t.Errorf("%s, orientation %d: metadata survived", name, o)
				}
			}
		}
	}
}

func TestFormatsAndSizes(t *testing.T) {
	for name, c := range map[string]struct {
		file []byte
		want image.Point
	}{
		"JPEG":               {phototest.JPEG(1, 640, 480), image.Pt(320, 240)},
		"PNG":                {encoded(t, png.Encode, phototest.Scene(1, 300, 600)), image.Pt(160, 320)},
		"GIF":                {encoded(t, encodeGIF, phototest.Scene(1, 100, 50)), image.Pt(100, 50)},
		"WebP, turned":       {blackWebP(tiffBlock(binary.LittleEndian, 6)), image.Pt(20, 40)},
		"one pixel":          {phototest.JPEG(1, 1, 1), image.Pt(1, 1)},
		"a sliver":           {phototest.JPEG(1, 4000, 2), image.Pt(320, 1)},
		"damaged EXIF":       {withJPEGExif(phototest.JPEG(1, 40, 20), []byte("MM\x00*\xff\xff\xff\xff")), image.Pt(40, 20)},
		"in a child process": {encoded(t, encodeJPEG, image.NewGray(image.Rect(0, 0, 2000, 1500))), image.Pt(320, 240)},
	} {
		t.Run(name, func(t *testing.T) {
			p, img := mustMake(t, c.file, usualBytes)
			if got := img.Bounds().Size(); got != c.want {
				t.Errorf("size %v, want %v", got, c.want)
			}
			if again, _ := mustMake(t, c.file, usualBytes); again.Shot != p.Shot {
				t.Error("a second preview differs")
			}
		})
	}
}

func TestTransparencyTurnsWhite(t *testing.T) {
	for _, side := range []int{16, 400} {
		_, img := mustMake(t, encoded(t, png.Encode, image.NewNRGBA(image.Rect(0, 0, side, side))), usualBytes)
		if got := brightness(img, 8, 8); got < 250 {
			t.Errorf("side %d: brightness %d, want white", side, got)
		}
	}
}

func TestPreviewsFitTheirTarget(t *testing.T) {
	for _, budget := range []int64{12_000, 30_000, 2_000_000} {
		target := TargetBytes(budget)
		p, img := mustMake(t, phototest.JPEG(2, 640, 480), target)
		if len(p.Data) > target || len(p.Data) < target/2 || img.Bounds().Dx() != Side {
			t.Errorf("budget %d: %d bytes and %v for a target of %d", budget, len(p.Data), img.Bounds(), target)
		}
	}
	// The worst case for JPEG still gives a preview that a hub accepts.
	static := image.NewRGBA(image.Rect(0, 0, Side, Side))
	random := rand.New(rand.NewPCG(1, 1))
	for i := range Side * Side {
		static.Set(i%Side, i/Side, color.Gray{uint8(255 * random.IntN(2))})
	}
	mustMake(t, encoded(t, png.Encode, static), SmallBytes)
}

func TestRefusals(t *testing.T) {
	cases := map[string]struct {
		file []byte
		want error
	}{
		"empty":                       {nil, ErrNotAnImage},
		"text":                        {[]byte("<svg/>"), ErrNotAnImage},
		"a cut header":                {phototest.JPEG(1, 64, 64)[:20], ErrNotAnImage},
		"a bomb":                      {pngHeader(20_000, 20_000), ErrTooLarge},
		"a thread":                    {pngHeader(1_000_000, 1), ErrTooLarge},
		"a large HEIC in one piece":   {heicHeader(4032, 3024), ErrTooLarge},
		"a large progressive JPEG":    {jpegHeader(0xC2, 5712, 4284), ErrTooLarge},
		"a usual progressive JPEG":    {jpegHeader(0xC2, 4096, 3072), nil},
		"a larger, plain JPEG":        {jpegHeader(0xC0, 8160, 6120), nil},
		"a PNG that hides its header": {slices.Insert(pngHeader(4000, 4000), 8, pngChunk("tEXt", nil)...), ErrTooLarge},
		"a JPEG of endless scans":     {manyScans(maxScans + 1), ErrNotAnImage},
		"a HEIC bomb":                 {heicHeader(1<<32-1, 1<<32-1), ErrTooLarge},
	}
	for name, c := range cases {
		if err := Check(c.file); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestDamageBehindAGoodHeaderGivesNoPreview(t *testing.T) {
	whole := phototest.JPEG(1, 640, 480)
	for name, file := range map[string][]byte{"small": whole[:len(whole)/2], "large": pngHeader(2000, 2000)} {
		if err := Check(file); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := Make(t.Context(), file, usualBytes); !errors.Is(err, ErrNotAnImage) {
			t.Errorf("%s: got %v, want ErrNotAnImage", name, err)
		}
	}
}

func TestCancellingIsNotThePhotosFault(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// A cloudlet dials again only once its decoder has stopped, so none of these may be decoded in place.
	for i, file := range [][]byte{pngHeader(2000, 2000), manyScans(maxScans), blackWebP(nil)} {
		if _, err := Make(ctx, file, usualBytes); !errors.Is(err, context.Canceled) || errors.Is(err, ErrNotAnImage) {
			t.Errorf("case %d: got %v", i, err)
		}
	}
}

func TestLikeness(t *testing.T) {
	shot := func(seed uint64, w, h int) Shot {
		p, _ := mustMake(t, phototest.JPEG(seed, w, h), usualBytes)
		return p.Shot
	}
	have := []Shot{shot(1, 640, 480), shot(2, 640, 480)}
	got := []Likeness{shot(3, 640, 480).Among(have), shot(2, 400, 300).Among(have), shot(2, 640, 480).Among(have)}
	if want := []Likeness{Different, Alike, Same}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestParseRefusesWhatIsNotAPreview(t *testing.T) {
	p, _ := mustMake(t, phototest.JPEG(1, 64, 64), usualBytes)
	for i, data := range [][]byte{nil, p.Data[:len(p.Data)-40], phototest.JPEG(1, Side+1, 8), pngHeader(8, 8)} {
		if _, err := Parse(data); !errors.Is(err, ErrBadPreview) {
			t.Errorf("case %d: got %v", i, err)
		}
	}
}

func FuzzHeaders(f *testing.F) {
	tiff := tiffBlock(binary.BigEndian, 6)
	f.Add(withJPEGExif(phototest.JPEG(1, 8, 8), tiff))
	f.Add(append(pngHeader(8, 8), pngChunk("eXIf", tiff)...))
	f.Add(blackWebP(tiff))
	f.Add(heicHeader(8, 8))
	f.Add(box("meta", tiff[:4], box("pitm", tiff[:6]), box("iref", tiff[:4], box("thmb", tiff[:6]))))
	f.Fuzz(func(t *testing.T, file []byte) {
		for _, find := range []func([]byte) []byte{jpegExif, pngExif, webpExif} {
			orientation(find(file))
		}
		m := metaOf(file)
		m.thumbnail(Side)
		m.upright(image.Black)
		metaOf(bytes.Clone(file)).makePrimary(2)
		if _, pixels, err := inspect(file, Side); err == nil && (pixels < 1 || pixels > MaxJPEGPixels) {
			t.Fatalf("accepted %d pixels", pixels)
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(phototest.JPEG(1, 16, 16))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := Parse(data); err == nil && len(p.Data) > MaxBytes {
			t.Fatalf("accepted %d bytes", len(p.Data))
		}
	})
}

// Whatever a decoder makes of a file, the result is an error or a whole preview.
func FuzzRender(f *testing.F) {
	scene := phototest.Scene(1, Side+9, 17)
	for _, encode := range []func(io.Writer, image.Image) error{encodeJPEG, encodeGIF, png.Encode} {
		f.Add(encoded(f, encode, scene))
	}
	f.Add(blackWebP(nil))
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, pixels, err := inspect(file, Side); err != nil || pixels > Side*Side || isHEIC(file) {
			return
		}
		if data, err := render(t.Context(), file, Side, usualBytes); err == nil {
			decoded(t, data)
		}
	})
}

func BenchmarkMake(b *testing.B) {
	for _, w := range []int{640, 1600, 4000} {
		file := phototest.JPEG(1, w, w*3/4)
		b.Run(fmt.Sprint(w, "px"), func(b *testing.B) {
			for b.Loop() {
				mustMake(b, file, usualBytes)
			}
		})
	}
}
