package photo

import (
	"encoding/binary"
	"iter"
)

// A HEIC file is a tree of boxes: four bytes of size, four of kind, and a body.
// Some bodies start with four bytes of version and flags.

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

func findBox(data []byte, want string) []byte {
	for kind, body := range boxes(data) {
		if kind == want {
			return body
		}
	}
	return nil
}

func afterVersion(body []byte) []byte { return skip(body, 4) }

// uint16At reads a number, or 0 past the end.
func uint16At(data []byte, offset int) uint16 {
	if len(data) < offset+2 {
		return 0
	}
	return binary.BigEndian.Uint16(data[offset:])
}

// meta is the boxes that describe a HEIC file's items. Its methods know only
// two-byte item numbers, which is what phones write. Each searches all the boxes,
// so none may be called in a loop over an upload's own.
type meta []byte

func metaOf(file []byte) meta { return afterVersion(findBox(file, "meta")) }

func (m meta) primary() uint16 { return uint16At(findBox(m, "pitm"), 4) }

// makePrimary changes the file in place, so that a decoder takes item for its picture.
func (m meta) makePrimary(item uint16) {
	copy(afterVersion(findBox(m, "pitm")), binary.BigEndian.AppendUint16(nil, item))
	for _, entry := range boxes(skip(findBox(m, "iinf"), 6)) {
		if len(entry) >= 6 && uint16At(entry, 4) == item {
			entry[3] &^= 1 // the flag that hides a tile
		}
	}
}

// references yields each item that refers to others in that way, and those others.
func (m meta) references(want string) iter.Seq2[uint16, []uint16] {
	return func(yield func(uint16, []uint16) bool) {
		for kind, ref := range boxes(afterVersion(findBox(m, "iref"))) {
			var to []uint16
			for offset := 4; offset+2 <= len(ref); offset += 2 {
				to = append(to, uint16At(ref, offset))
			}
			if kind == want && !yield(uint16At(ref, 0), to) {
				return
			}
		}
	}
}

type property struct {
	kind string
	body []byte
}

// properties gives an item's properties, in the order that they apply.
func (m meta) properties(item uint16) (found []property) {
	const maxProperties = 1<<15 - 1
	iprp := findBox(m, "iprp")
	all := []property{{}} // they are numbered from 1
	for kind, body := range boxes(findBox(iprp, "ipco")) {
		if all = append(all, property{kind, body}); len(all) > maxProperties {
			break
		}
	}
	// An entry is an item, a count, and that many numbers of one byte or, by a
	// flag, two. A number's top bit is not part of it.
	ipma := findBox(iprp, "ipma")
	width := 1 + int(uint16At(ipma, 2)&1)
	entry := skip(ipma, 8)
	for len(entry) >= 3 && uint16At(entry, 0) != item {
		entry = skip(entry, int64(3+width*int(entry[2])))
	}
	for at := 3; at+width <= len(entry) && at < 3+width*int(entry[2]); at += width {
		number := int(entry[at] & 0x7F)
		if width == 2 {
			number = number<<8 | int(entry[at+1])
		}
		if number < len(all) {
			found = append(found, all[number])
		}
	}
	return found
}
