// Package screen is a second, simpler reader. It weighs the words and runs of letters of a text as they were typed,
// with no lexicon and no glossary, so it still has an opinion of typos, mixed languages and languages that crest lacks.
//
// It is a table of integer weights. `crest-bench train screen` makes screen.bin from the data in ../sense/CREDITS.md.
package screen

import (
	_ "embed" // for the weights
	"encoding/binary"
	"math"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/gosimple/unidecode"
)

// The questions that the table answers.
const (
	// Plea is whether a life may be in danger.
	Plea = iota
	// Trouble is whether the text reports any trouble.
	Trouble
	// Foreign is whether a good part of it is in neither English nor Spanish.
	Foreign
	// Spanish tells that from English.
	Spanish
	Questions
)

const (
	// Rows is the table's length. Features that hash alike share a row.
	Rows = 1 << 16
	// Unit is the score that multiplies the odds of a yes by e.
	Unit = 256
	// WeightUnit is the same for a weight.
	WeightUnit = 8
)

// Scores has an answer to each question, in Units. Above zero is yes.
type Scores [Questions]int32

// Table has Rows rows of a signed byte for each question.
type Table []byte

// Builtin is the table that crest ships.
//
//go:embed screen.bin
var Builtin []byte

// Read returns the built-in table's answers for a text.
func Read(text string) Scores {
	var room [512]uint16
	return Table(Builtin).Score(AppendRows(room[:0], text))
}

// IsNative reports whether the text is surely in English or Spanish, however it is mistyped.
func (s Scores) IsNative() bool { return s[Foreign] < -5*Unit/4 }

// Score weighs the rows that AppendRows gave.
func (t Table) Score(rows []uint16) (s Scores) {
	// A row's weights are made positive, and added as two words of two lanes each.
	const signs, lanes = 0x80808080, 0xff_000000ff
	var even, odd uint64
	for _, row := range rows {
		weights := uint64(binary.LittleEndian.Uint32(t[int(row)*Questions:]) ^ signs)
		weights |= weights << 16 &^ math.MaxUint32
		even, odd = even+weights&lanes, odd+weights>>8&lanes
	}
	s = Scores{int32(even), int32(odd), int32(even >> 32), int32(odd >> 32)}
	divisor := Divisor(len(rows))
	for q := range s {
		s[q] = (s[q] + math.MinInt8*int32(len(rows))) * (Unit / WeightUnit) / divisor
	}
	return s
}

// Divisor is what the sum of some rows is divided by: the square root of their number, rounded up.
func Divisor(rows int) int32 {
	root := 1
	for root*root < rows {
		root++
	}
	return int32(root)
}

// The sorts of feature, which seed their hashes.
const (
	anyText uint32 = iota + 1
	anyWord
	anyName
	otherScript
	question
	wholeWord
	wordPair
	letterRun
)

func mix(hash, with uint32) uint32 {
	hash = (hash*0x9e3779b1 ^ with) * 0x85ebca6b
	return hash ^ hash>>15
}

func row(hash uint32) uint16 { return uint16(mix(hash, 0) >> 16) }

// AppendRows appends the table's row for each feature of a text. Handles and web addresses have none.
func AppendRows(rows []uint16, text string) []uint16 {
	rows = append(rows, row(anyText))
	if strings.Contains(text, "?") {
		rows = append(rows, row(question))
	}
	var last uint32
	for field := range strings.FieldsSeq(text) {
		if field[0] == '@' || strings.Contains(field, "://") {
			continue
		}
		for word := range strings.FieldsFuncSeq(field, partsWords) {
			rows, last = appendWord(rows, word, last)
		}
	}
	return rows
}

func partsWords(r rune) bool {
	return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !unicode.IsMark(r) && r != '\'' && r != '’'
}

// appendWord appends the rows of a word that follows the one whose hash is last, and returns its own hash.
// The letters of a name say nothing of a text's language or meaning, so they are left out.
func appendWord(rows []uint16, word string, last uint32) (_ []uint16, hash uint32) {
	var room [32]byte
	letters := append(appendPlain(append(room[:0], ' '), word), ' ')
	hash = wholeWord
	for _, letter := range letters {
		hash = mix(hash, uint32(letter))
	}
	rows = append(rows, row(hash), row(mix(mix(wordPair, last), hash)))
	first, size := utf8.DecodeRuneInString(word)
	if unicode.IsLetter(first) && !unicode.Is(unicode.Latin, first) {
		rows = append(rows, row(otherScript))
	} else if last != 0 && unicode.IsUpper(first) && strings.ContainsFunc(word[size:], unicode.IsLower) {
		return append(rows, row(anyName)), hash
	}
	const shortestRun, longestRun = 2, 4
	for from := range letters {
		run := letterRun
		for n, letter := range letters[from:min(from+longestRun, len(letters))] {
			if run = mix(run, uint32(letter)); n+1 >= shortestRun {
				rows = append(rows, row(run))
			}
		}
	}
	return append(rows, row(anyWord)), hash
}

// appendPlain appends a word in the small letters a to z. A run of digits becomes one zero.
func appendPlain(letters []byte, word string) []byte {
	if len(word) != utf8.RuneCountInString(word) {
		word = unidecode.Unidecode(word)
	}
	for _, c := range []byte(word) {
		switch lower := c | ('a' - 'A'); {
		case 'a' <= lower && lower <= 'z':
			letters = append(letters, lower)
		case '0' <= c && c <= '9' && letters[len(letters)-1] != '0':
			letters = append(letters, '0')
		}
	}
	return letters
}
