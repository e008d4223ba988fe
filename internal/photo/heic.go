package photo

import (
	"bytes"
	"encoding/binary"
	"image"
	"io"
	"iter"
	"slices"
)

// A HEIC file is a tree of boxes: four bytes of size, four of kind, and a body.
// Some bodies start with four bytes of version and flags. The headers are read
// here because starting the decoder is too costly for every upload.

func isHEIC(file []byte) bool {
	for brand := range slices.Chunk(findBox(file, "ftyp"), 4) {
		if s := string(brand); s == "heic" || s == "heix" {
			return true
		}
	}
	return false
}

// heicConfig gives the size of the largest image in the file.
func heicConfig(r io.Reader) (image.Config, error) {
	file, err := io.ReadAll(r)
	var largest image.Config
	for kind, body := range boxes(findBox(findBox(metaBoxes(file), "iprp"), "ipco")) {
		if kind != "ispe" || len(body) < 12 {
			continue
		}
		w, h := binary.BigEndian.Uint32(body[4:]), binary.BigEndian.Uint32(body[8:])
		if uint64(w)*uint64(h) > uint64(largest.Width)*uint64(largest.Height) {
			largest.Width, largest.Height = int(w), int(h)
		}
	}
	return largest, err
}

// heicDecode decodes the thumbnail that phones embed if it is large enough for
// a preview, since that takes a fraction of the time and memory.
func heicDecode(r io.Reader) (image.Image, error) {
	file, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	if patched := withThumbnailAsPrimary(file); patched != nil {
		img, err := hevcDecode(bytes.NewReader(patched))
		if err == nil && max(img.Bounds().Dx(), img.Bounds().Dy()) >= Side {
			return img, nil
		}
	}
	return hevcDecode(bytes.NewReader(file))
}

// withThumbnailAsPrimary returns a copy of the file whose primary item is the
// thumbnail, or nil if there is none. It knows only two-byte item numbers.
func withThumbnailAsPrimary(file []byte) []byte {
	file = bytes.Clone(file)
	meta := metaBoxes(file)
	primary := afterVersion(findBox(meta, "pitm"))
	for kind, ref := range boxes(afterVersion(findBox(meta, "iref"))) {
		// A reference is the thumbnail's item, a count, and the item it shows.
		if kind == "thmb" && len(ref) == 6 && bytes.Equal(ref[4:], primary) {
			copy(primary, ref[:2])
			return file
		}
	}
	return nil
}

func metaBoxes(file []byte) []byte { return afterVersion(findBox(file, "meta")) }

func afterVersion(body []byte) []byte { return body[min(4, len(body)):] }

func findBox(data []byte, want string) []byte {
	for kind, body := range boxes(data) {
		if kind == want {
			return body
		}
	}
	return nil
}

func boxes(data []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for len(data) >= 8 {
			size := int64(binary.BigEndian.Uint32(data))
			if size < 8 || size > int64(len(data)) || !yield(string(data[4:8]), data[8:size]) {
				return
			}
			data = data[size:]
		}
	}
}
