package feature

import (
	"slices"
	"strings"
)

// A phrase's text travels as symbols of five bits, the first in the high bits.
// The symbols 0 to 25 are the letters, in the case that the phrase's casing
// expects. Bits after the last whole symbol mean nothing.
const (
	spaceSymbol = 26 + iota
	flipSymbol  // the next letter has the other case
	byteSymbol  // two more symbols give any byte
	wordSymbol  // two more symbols give a word of the dictionary, after a space unless it is first
	padSymbol

	symbolBits  = 5
	symbolMask  = 1<<symbolBits - 1
	maxPackable = 1 << (2 * symbolBits)
	// maxPackedBytes is what the longest phrase takes as bytes alone.
	maxPackedBytes = 3 * maxPhraseBytes * symbolBits / 8
)

// casing is where a phrase is expected to have capitals.
type casing int

const (
	noCapitals casing = iota
	initialCapitals
	allCapitals
	casings
)

// write appends the lower case letters of word to text, with the expected capitals.
func (c casing) write(text []byte, word string) []byte {
	for _, b := range []byte(word) {
		if isLetter(b) {
			b = c.letter(text, b)
		}
		text = append(text, b)
	}
	return text
}

// letter gives a lower case letter the case that is expected after text.
func (c casing) letter(text []byte, b byte) byte {
	if c == allCapitals || c == initialCapitals && (len(text) == 0 || text[len(text)-1] == ' ') {
		return b &^ caseBit
	}
	return b
}

const caseBit = 'a' - 'A'

// dictionary holds, in order, the words that names are most often made of.
type dictionary []string

func newDictionary(v *vocabulary) dictionary {
	var d dictionary
	for text, w := range v.words {
		if w.translated() && len(text) >= minDistinctive {
			d = append(d, text)
		}
	}
	slices.Sort(d)
	return d[:min(len(d), maxPackable)]
}

// pack returns text in the casing that makes it shortest.
func (d dictionary) pack(text string) (packed []byte, best casing) {
	var symbols []byte
	for c := range casings {
		if s := d.symbols(text, c); c == 0 || len(s) < len(symbols) {
			symbols, best = s, c
		}
	}
	var pending, bits uint
	for _, s := range append(symbols, padSymbol, padSymbol) {
		pending, bits = pending<<symbolBits|uint(s), bits+symbolBits
		if bits >= 8 {
			bits -= 8
			packed = append(packed, byte(pending>>bits))
		}
	}
	return packed[:(len(symbols)*symbolBits+7)/8], best
}

func (d dictionary) symbols(text string, c casing) (symbols []byte) {
	for n, word := range strings.Split(text, " ") {
		folded := string(appendFolded(nil, word))
		if i, listed := slices.BinarySearch(d, folded); listed && (n == 0 || len(symbols) > 0) && string(c.write(nil, folded)) == word {
			symbols = append(symbols, wordSymbol, byte(i>>symbolBits), byte(i&symbolMask))
			continue
		}
		if n > 0 {
			symbols = append(symbols, spaceSymbol)
		}
		for i, b := range []byte(word) {
			if !isLetter(b) {
				symbols = append(symbols, byteSymbol, b>>symbolBits, b&symbolMask)
				continue
			}
			if expected := c == allCapitals || c == initialCapitals && i == 0; expected != (b < 'a') {
				symbols = append(symbols, flipSymbol)
			}
			symbols = append(symbols, (b|caseBit)-'a')
		}
	}
	return symbols
}

// unpack writes into an empty text. It returns nil for what pack could not have given.
func (d dictionary) unpack(text, packed []byte, c casing) []byte {
	symbols := make([]byte, 0, maxPhraseBytes)
	pending, bits := 0, 0
	for _, b := range packed {
		for pending, bits = pending&symbolMask<<8|int(b), bits+8; bits >= symbolBits; bits -= symbolBits {
			symbols = append(symbols, byte(pending>>(bits-symbolBits)&symbolMask))
		}
	}
	var flip byte
	for len(symbols) > 0 && symbols[0] != padSymbol {
		s, operand := symbols[0], maxPackable
		if symbols = symbols[1:]; (s == byteSymbol || s == wordSymbol) && len(symbols) >= 2 {
			operand, symbols = int(symbols[0])<<symbolBits|int(symbols[1]), symbols[2:]
		}
		switch {
		case s < spaceSymbol:
			text, flip = append(text, c.letter(text, 'a'+s)^flip), 0
		case s == spaceSymbol:
			text = append(text, ' ')
		case s == flipSymbol:
			flip = caseBit
		case s == byteSymbol && operand <= 0xff:
			text = append(text, byte(operand))
		case s == wordSymbol && operand < len(d):
			if len(text) > 0 {
				text = append(text, ' ')
			}
			text = c.write(text, d[operand])
		default:
			return nil
		}
	}
	return text
}
