//go:build cgo || nodynamic

package photo

import "github.com/gen2brain/heic"

// hevcDecode decodes the primary image of a HEIC file, upright.
var hevcDecode = heic.Decode
