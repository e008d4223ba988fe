package redact

import (
	"regexp"
	"slices"
	"strings"

	"crest/internal/model/rules"
	"crest/internal/step/sense"
)

var capitalized = regexp.MustCompile(`\p{Lu}['’]?\pL?\p{Ll}[\pL\pM-]*(?: \p{Lu}['’]?\pL?\p{Ll}[\pL\pM-]*)+`)

// FullNames hides each run of capitalized words in a text that may be a person's full name. A run stays if it is a listed place,
// names a sort of place, or has only everyday words, as a plea in title case does.
func FullNames(text string, r *rules.Rules) string {
	return capitalized.ReplaceAllStringFunc(text, func(run string) string {
		words := strings.Fields(run)
		from, to := 0, len(words)
		for from < to && playsAPart(words[from]) {
			from++
		}
		for from < to && playsAPart(words[to-1]) {
			to--
		}
		name, isSortOfPlace := words[from:to], func(word string) bool { return namesASort(strings.ToLower(word), r) }
		isPlace := slices.ContainsFunc(words, isSortOfPlace) || isListed(run, r) || isListed(strings.Join(name, " "), r)
		if len(name) < 2 || isPlace || !slices.ContainsFunc(name, isUncommon) {
			return run
		}
		return strings.Join(slices.Replace(words, from, to, hiddenName), " ")
	})
}

// playsAPart is true of a word that the reader knows from sentences, such as "Help" or "Is".
func playsAPart(word string) bool { return sense.Grouped(strings.ToLower(word)) }

func isUncommon(word string) bool { return !sense.Builtin().Word(plain(word)).Everyday }

func namesASort(word string, r *rules.Rules) bool {
	isOfSort := func(sort rules.Synonyms) bool { return slices.Contains(sort.Words, word) }
	return slices.Contains(ways, word) || slices.Contains(institutions, word) || slices.ContainsFunc(r.Lexicon.Facilities, isOfSort)
}
