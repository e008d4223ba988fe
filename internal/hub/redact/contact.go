package redact

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

var (
	// word takes what stands in place of hidden text as one.
	word = regexp.MustCompile(`\[(?:e-mail|handle|link|phone|position|name|no\.)\]|[\pL\pM\pN]+`)
	// denials are never taken out of a text, since that would reverse it.
	denials = strings.Fields(`no not none never sin nada ninguno ninguna`)
	// ordinary words of a contact lead to nobody: "my phone is dead".
	ordinary = slices.Concat(denials, openers, joiners, counted, strings.Fields(`a i me we you he she it they this that here there do don t can cannot any
		call text ask phone cell mobile number contact battery signal service un una el la en mi al que teléfono telefono celular llamar llame aquí`))
)

// Message is Text for the words of someone who gave contacts. It also takes out each run of words that
// those have, in any order, case or accents, unless all of the run is ordinary.
func Message(text string, contacts ...string) string {
	// Text comes first, since it knows a number or an e-mail address only whole.
	text = Text(text)
	given := word.FindAllString(plain(strings.Join(contacts, " ")), -1)
	var out strings.Builder
	done, from, to, telling := 0, -1, 0, false
	endRun := func() {
		if telling {
			out.WriteString(text[done:from] + hiddenContact)
			done = to
		}
		from, telling = -1, false
	}
	for _, at := range word.FindAllStringIndex(text, -1) {
		written := strings.ToLower(text[at[0]:at[1]])
		if written[0] == '[' && from >= 0 {
			to = at[1] // It may have been a part of the contact: "channel [no.]".
			continue
		}
		if written[0] == '[' || !repeats(plain(written), given) || slices.Contains(denials, written) {
			endRun()
			continue
		}
		if from < 0 {
			from = at[0]
		}
		to, telling = at[1], telling || !slices.Contains(ordinary, written) && strings.ContainsFunc(written, unicode.IsLetter)
	}
	endRun()
	return out.String() + text[done:]
}

// repeats reports whether a word is one of those given, or joins a long one to others, as handles and unspaced scripts do.
func repeats(written string, given []string) bool {
	const longBytes = 5
	return slices.ContainsFunc(given, func(g string) bool {
		return g == written || len(g) >= longBytes && !slices.Contains(ordinary, g) && strings.Contains(written, g)
	})
}

// plain returns a text in lower case and without accents.
func plain(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(text))
}
