package jsondelta

import (
	"bytes"
	"sort"
)

// worthNoting is the length from which an outline knows where a container ends.
const worthNoting = 64

// outline is a text, with the ends of its longer containers. Without those, each level of nesting would read all of the text again.
type outline struct {
	text []byte
	// spans are by rising start.
	spans []span
}

type span struct{ start, end int32 }

func outlineOf(text []byte) outline {
	o := outline{text, make([]span, 0, len(text)/worthNoting/2)}
	// open has the positions in spans of the containers that have not ended.
	var open []int
	for at := 0; at < len(text); at++ {
		switch marks[text[at]] {
		case quote:
			at = stringEnd(text, at) - 1
		case opening:
			open, o.spans = append(open, len(o.spans)), append(o.spans, span{int32(at), int32(len(text))})
		case closing:
			if len(open) == 0 {
				continue
			}
			last := open[len(open)-1]
			open, o.spans[last].end = open[:len(open)-1], int32(at+1)
			if at+1-int(o.spans[last].start) < worthNoting {
				o.spans = o.spans[:last]
			}
		}
	}
	return o
}

// lengthOf returns that of the container at the start of a piece of the text. It is 0 for a short one, and for a piece of another text.
func (o outline) lengthOf(piece []byte) int {
	start := cap(o.text) - cap(piece)
	if len(piece) < worthNoting || marks[piece[0]] != opening || start < 0 || start >= len(o.text) || &o.text[start] != &piece[0] {
		return 0
	}
	at := sort.Search(len(o.spans), func(i int) bool { return int(o.spans[i].start) >= start })
	if at == len(o.spans) || int(o.spans[at].start) != start {
		return 0
	}
	return min(int(o.spans[at].end)-start, len(piece))
}

// The bytes that give a text its structure.
const (
	quote = iota + 1
	opening
	closing
	comma
)

var marks = [256]byte{'"': quote, '{': opening, '[': opening, '}': closing, ']': closing, ',': comma}

// valueEnd returns the length of the value at the start of a piece, of this text or any other.
func (o outline) valueEnd(piece []byte) int {
	for at, depth := o.lengthOf(piece), 0; at < len(piece); at++ {
		switch marks[piece[at]] {
		case quote:
			at = stringEnd(piece, at) - 1
		case opening:
			depth++
		case comma:
			if depth == 0 {
				return at
			}
		case closing:
			if depth--; depth < 0 {
				return at
			}
		}
	}
	return len(piece)
}

// stringEnd returns the offset after the string that begins at an offset.
func stringEnd(text []byte, start int) int {
	for at := start + 1; at < len(text); at++ {
		length := bytes.IndexByte(text[at:], '"')
		if length < 0 {
			break
		}
		at += length
		escapes := 0
		for at-escapes-1 > start && text[at-escapes-1] == '\\' {
			escapes++
		}
		if escapes%2 == 0 {
			return at + 1
		}
	}
	return len(text)
}

// item is a member of an object, whose name lacks its quotes, or an element of an array.
type item struct{ name, value []byte }

func startsWith(value []byte, b byte) bool { return len(value) > 0 && value[0] == b }

// appendItems adds those of a value, if it begins with the given bracket.
func (o outline) appendItems(items []item, value []byte, bracket byte) []item {
	if !startsWith(value, bracket) {
		return items
	}
	for rest := value[1:]; len(rest) > 1; {
		var next item
		next, rest = o.cutItem(rest, bracket)
		items = append(items, next)
	}
	return items
}

// cutItem returns the first item, and what follows the comma or bracket after it.
func (o outline) cutItem(text []byte, bracket byte) (first item, rest []byte) {
	if bracket == '{' {
		end := stringEnd(text, 0)
		first.name, text = text[min(1, end):max(end-1, min(1, end))], text[min(end+1, len(text)):]
	}
	end := o.valueEnd(text)
	first.value = text[:end]
	return first, text[min(end+1, len(text)):]
}
