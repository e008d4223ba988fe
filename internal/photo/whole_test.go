package photo

import (
	"bytes"
	"errors"
	"image/gif"
	"image/png"
	"os"
	"slices"
	"testing"

	"crest/internal/photo/phototest"
)

func wholeFiles(t testing.TB) map[string][]byte {
	var asPNG, asGIF bytes.Buffer
	scene, plain := phototest.Scene(1, 200, 150), phototest.JPEG(1, 200, 150)
	heic, err := os.ReadFile("testdata/tiny.heic")
	if err := errors.Join(err, png.Encode(&asPNG, scene), gif.Encode(&asGIF, scene, nil)); err != nil {
		t.Fatal(err)
	}
	withThumbnail := slices.Concat(plain[:2], []byte("\xFF\xE1\x00\x06\xFF\xD8\xFF\xD9"), plain[2:])
	return map[string][]byte{"JPEG": plain, "JPEG with a thumbnail": withThumbnail, "PNG": asPNG.Bytes(), "GIF": asGIF.Bytes(), "HEIC": heic}
}

func TestAPhotoThatLacksItsEndIsNotWhole(t *testing.T) {
	for name, file := range wholeFiles(t) {
		if err := errors.Join(CheckWhole(file), CheckWhole(slices.Concat(file, make([]byte, 100)))); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		for _, size := range []int{len(file) - 3, len(file) * 9 / 10, len(file) / 2, 40} {
			if CheckWhole(file[:size]) == nil {
				t.Errorf("%s passes with %d of its %d bytes", name, size, len(file))
			}
		}
	}
}

func FuzzHasEnd(f *testing.F) {
	for _, file := range wholeFiles(f) {
		f.Add(file[:min(len(file), 800)])
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if before := slices.Clone(file); hasEnd(file) != hasEnd(before) || !bytes.Equal(file, before) {
			t.Error("the file was changed")
		}
	})
}
