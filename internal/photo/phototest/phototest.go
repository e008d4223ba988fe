// Package phototest makes pictures and streams for tests.
package phototest

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"math/rand/v2"

	"github.com/kovidgoyal/imaging"
)

// Scene draws a picture with broad shapes and fine grain, which compresses
// about as a photo does. Each seed gives one that looks different.
func Scene(seed uint64, w, h int) image.Image {
	random := rand.New(rand.NewPCG(seed, 0))
	noise := func(w, h int) image.Image {
		img := image.NewNRGBA(image.Rect(0, 0, w, h))
		for i := range w * h {
			n := random.Uint32()
			img.SetNRGBA(i%w, i/w, color.NRGBA{byte(n), byte(n >> 8), byte(n >> 16), 255})
		}
		return img
	}
	shapes := imaging.Resize(noise(8, 6), w, h, imaging.Linear)
	grain := imaging.Resize(noise(160, 120), w, h, imaging.NearestNeighbor)
	return imaging.Overlay(shapes, grain, image.Point{}, 0.2)
}

// JPEG is a Scene as a file.
func JPEG(seed uint64, w, h int) []byte {
	var file bytes.Buffer
	if err := jpeg.Encode(&file, Scene(seed, w, h), nil); err != nil {
		panic(err) // only for a size that no test uses
	}
	return file.Bytes()
}
