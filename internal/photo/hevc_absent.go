//go:build !cgo && !nodynamic

package photo

import (
	"image"
	"io"
)

// Without its nodynamic tag the HEIC library links the C library even when cgo
// is off. Whoever turns cgo off wants a static binary, so it is left out.
var hevcDecode func(io.Reader) (image.Image, error)
