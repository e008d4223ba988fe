package sms

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/gosimple/unidecode"
)

// These only spare a sender the second question. Whatever they miss is asked about again, or makes a call.

// plainYes is a yes wherever a short text has it, or a long one begins with it.
var plainYes = regexp.MustCompile(`^(y+e+s+(please|pls)?|y+e+a+h*|y+[eu]+p+|y+a+h+|o+u+i+|o+u+a+i+s+)$`)

// shortYes has each yes that may begin another sentence too, with the language in which it is a yes all the same.
var shortYes = map[string]string{"si": "es", "sii": "es", "wi": "ht", "co": "vi", "vang": "vi", "y": "", "ya": "", "ja": "", "sim": "", "1": ""}

func plainOf(text string) string { return strings.ToLower(unidecode.Unidecode(text)) }

func wordsOf(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// saysYes is generous, since a needless call costs less than a missed one. The question was in some language.
func saysYes(text, language string) bool {
	const mostInAShortText = 4
	words := wordsOf(plainOf(text))
	if len(words) == 0 {
		return false
	}
	if plainYes.MatchString(words[0]) || len(words) <= mostInAShortText && slices.ContainsFunc(words, plainYes.MatchString) {
		return true
	}
	opening := strings.TrimSpace(plainOf(text))
	if end := strings.IndexAny(strings.TrimLeft(opening, "!?"), ",.!\n"); end > 0 {
		opening = strings.TrimLeft(opening, "!?")[:end]
	}
	standsAlone := !slices.ContainsFunc(wordsOf(opening), func(word string) bool { _, isYes := shortYes[word]; return !isYes })
	its, isYes := shortYes[words[0]]
	return isYes && (standsAlone || its != "" && its == language)
}

//nolint:misspell // They are not all English.
const (
	bareNo = `(no+|n|nope|nah|non|khong|2)`
	thanks = `(thanks?( you)?|thx|gracias|merci|mesi|cam on)`
	// A no before the English phrases cannot turn them round. Before the others it does, unless a stop parts them: "no estoy bien".
	wellInEnglish = `(((i ?a?m|we ?a?re|(every(one|body)|everything|it|he|she) ?i?s|they ?a?re)( all| both)?|all( is)?) (safe|fine|ok|okay|good|alright|all right|well)` +
		`|(no ?body|no one) (is )?(in danger|hurt)|(i ?a?m|we ?a?re) not in danger|no danger)( now| here)?`
	wellInOthers = `((estoy|estamos|todo|todos)( todos| esta| estan)? (bien|a salvo)|(ca|tout) va( bien)?|je vais bien|nous allons bien|(mwen|nou) (byen|anfom)|(chung )?toi (on|an toan))`
	stop, gap    = `\s*[,.!;\n][\s,.!;]*`, `[\s,.!;]+`
)

var clearNo = regexp.MustCompile(`^[\s!]*(` + bareNo + `(` + gap + bareNo + `)*(` + gap + wellInEnglish + `|` + stop + wellInOthers + `)?|` + wellInEnglish + `|` + wellInOthers + `)` +
	`(` + gap + `(` + wellInEnglish + `|` + thanks + `))*[\s,.!;]*$`)

// saysNo is true only of a no that says nothing else, but that all are well: "no power, no way out" is none.
func saysNo(text string) bool {
	hasASign := strings.ContainsFunc(text, unicode.IsSymbol) // An emoji may turn the words round, and has no plain form.
	return !hasASign && clearNo.MatchString(strings.ReplaceAll(plainOf(text), "'", ""))
}

var beginsWithWell = regexp.MustCompile(`^[\s!]*(` + wellInEnglish + `|` + wellInOthers + `)`)

// onlySaysWell reports whether a clear no lacks the word itself, and so need not answer any question.
func onlySaysWell(text string) bool {
	return beginsWithWell.MatchString(strings.ReplaceAll(plainOf(text), "'", ""))
}
