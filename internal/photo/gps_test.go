package photo

import (
	"encoding/binary"
	"image"
	"image/png"
	"math"
	"os"
	"slices"
	"testing"
)

// gpsBlock is a TIFF block for so many degrees and 30 minutes south, 89°39′ west, within 12 m.
func gpsBlock(degrees, per uint32) []byte {
	const gpsAt, valuesAt = 26, 26 + 2 + 5*12 + 4
	block := []byte("MM\x00\x2a\x00\x00\x00\x08")
	add := func(values ...any) {
		for _, v := range values {
			block, _ = binary.Append(block, binary.BigEndian, v)
		}
	}
	add([]uint16{1, 0x8825, 4}, []uint32{1, gpsAt, 0}, uint16(5))
	add([]uint16{1, 2}, []uint32{2, 'S' << 24}, []uint16{2, 5}, []uint32{3, valuesAt})
	add([]uint16{3, 2}, []uint32{2, 'W' << 24}, []uint16{4, 5}, []uint32{3, valuesAt + 24})
	add([]uint16{31, 5}, []uint32{1, valuesAt + 48, 0})
	add([]uint32{degrees, per, 30 * per, per, 0, per, 89, 1, 39, 1, 0, 1, 12, 1})
	return block
}

func geotagged(t testing.TB, block []byte) [][]byte {
	picture := image.NewGray(image.Rect(0, 0, 8, 8))
	plain := encoded(t, png.Encode, picture)
	const afterHeader = 33
	return [][]byte{
		withJPEGExif(encoded(t, encodeJPEG, picture), block),
		slices.Concat(plain[:afterHeader], pngChunk("eXIf", block), plain[afterHeader:]),
		blackWebP(block),
		heicWithExif([]byte{0, 0, 0, 0}, block),
		heicWithExif([]byte{0, 0, 0, 6}, exifPrefix, block),
		blackWebP(slices.Concat(exifPrefix, block)),
		slices.Insert(withJPEGExif(encoded(t, encodeJPEG, picture), block), 2, 0xFF), // a fill byte before a marker
	}
}

func heicWithExif(item ...[]byte) []byte {
	version := make([]byte, 4)
	items := box("iinf", version, []byte{0, 1}, box("infe", []byte("\x02\x00\x00\x00\x00\x02\x00\x00Exif\x00")))
	return slices.Concat(box("ftyp", []byte("mif1\x00\x00\x00\x00heic")), box("meta", version, items), box("mdat", item...))
}

func TestABoxThatPointsBackwardsGivesNoPosition(t *testing.T) {
	const longSize = "\x00\x00\x00\x01free"
	back := binary.BigEndian.AppendUint64([]byte(longSize), math.MaxUint64-7)
	file := append(box("ftyp", []byte("mif1\x00\x00\x00\x00heic")), box("meta", make([]byte, 4), box("free"), back)...)
	if lat, lon, _, ok := Position(file); ok {
		t.Errorf("it gives %v, %v", lat, lon)
	}
}

func TestAPhotoSaysWhereItWasTaken(t *testing.T) {
	for i, file := range geotagged(t, gpsBlock(29, 1)) {
		if lat, lon, accuracy, ok := Position(file); !ok || lat != -29.5 || math.Abs(lon+89.65) > 1e-9 || accuracy != 12 {
			t.Errorf("file %d gives %v, %v within %v, %v", i, lat, lon, accuracy, ok)
		}
	}
	heic, err := os.ReadFile("testdata/tiny.heic")
	if err != nil {
		t.Fatal(err)
	}
	for i, file := range slices.Concat(geotagged(t, gpsBlock(0, 0)), geotagged(t, gpsBlock(200, 1)), geotagged(t, gpsBlock(29, 1)[:50]), [][]byte{nil, heic}) {
		if lat, lon, _, ok := Position(file); ok {
			t.Errorf("file %d gives %v, %v", i, lat, lon)
		}
	}
}

func FuzzPosition(f *testing.F) {
	for _, file := range geotagged(f, gpsBlock(29, 1)) {
		f.Add(file)
	}
	f.Add(heicHeader(8, 8))
	f.Fuzz(func(t *testing.T, file []byte) {
		if lat, lon, accuracy, ok := Position(file); ok && !(math.Abs(lat) <= 90 && math.Abs(lon) <= 180 && accuracy >= 0) {
			t.Errorf("%v, %v within %v", lat, lon, accuracy)
		}
	})
}
