package photo

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/http"
)

// ErrCutShort means that a file begins as an image, and lacks its end.
var ErrCutShort = errors.New("the photo is cut short; send the whole file")

// CheckWhole is Check for a whole file, and also tells if its end is missing. It
// decodes no pixels, so damage among them goes unseen.
func CheckWhole(file []byte) error {
	if err := Check(file); err != nil {
		return err
	}
	if !hasEnd(file) {
		return ErrCutShort
	}
	return nil
}

// hasEnd allows for what phones put after the picture, such as a short film.
func hasEnd(file []byte) bool {
	switch http.DetectContentType(file) {
	case "image/jpeg":
		scan := file // The segments before it may hold a thumbnail, with an end of its own.
		for _, body := range jpegSegments(file) {
			size := binary.BigEndian.Uint16(file[len(file)-len(body)-2:])
			scan = skip(body, max(int64(size)-2, 0))
		}
		return bytes.LastIndex(scan, []byte{0xFF, 0xD9}) >= 0
	case "image/png":
		return bytes.Contains(file, []byte("IEND\xAE\x42\x60\x82"))
	case "image/gif":
		return bytes.HasSuffix(bytes.TrimRight(file, "\x00\r\n"), []byte("\x00;"))
	case "image/webp":
		return int64(binary.LittleEndian.Uint32(file[4:]))+8 <= int64(len(file))
	}
	return heicHasEnd(file)
}

// heicHasEnd looks for a box of picture data that runs past the file.
func heicHasEnd(file []byte) bool {
	const toTheEnd, long = 0, 1 // sizes that stand for another
	for len(file) >= 16 {
		size := uint64(binary.BigEndian.Uint32(file))
		if size == long {
			size = binary.BigEndian.Uint64(file[8:])
		}
		switch {
		case size == toTheEnd:
			return true
		case size > uint64(len(file)):
			return string(file[4:8]) != "mdat"
		}
		file = file[size:]
	}
	return true
}
