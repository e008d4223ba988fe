package redact

import (
	"regexp"
	"slices"
	"strings"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/sense"
)

const titled = `\p{Lu}['’]?\pL?\p{Ll}[\pL\pM-]*`

// nameForms are the ways to write a full name: with an initial, with the surname first, and in title case.
// Each is tried by itself, so that a place beside a name does not shield it.
var nameForms = []struct {
	*regexp.Regexp
	// leastUncommon is how many of its words must be no everyday ones.
	leastUncommon int
}{
	{regexp.MustCompile(`(?:` + capital + ` )+\p{Lu}\.? ` + capital + `(?: ` + titled + `)*`), 1},
	{regexp.MustCompile(`(?:` + titled + ` )*` + capital + `, ?` + capital + `(?: ` + titled + `)*`), 2},
	{regexp.MustCompile(titled + `(?: ` + titled + `)+`), 1},
}

// capital is a word in title case or in capitals.
const capital = `\p{Lu}['’]?[\pL\pM-]+`

const upper = `\p{Lu}['’]?[\p{Lu}\pM-]+`

var shouted = regexp.MustCompile(`(?:` + titled + ` )?` + upper + `(?: ` + capital + `)*`)

// Names hides the words of a text that may be a person's name.
func Names(text string, r *rules.Rules) string {
	return withoutUnknownWords(withoutFullNames(text, r), r)
}

// withoutFullNames hides each run of capitalized words in a text that may be a person's full name. A run stays if it is a listed place,
// names a sort of place, or has only everyday words, as a plea in title case does.
func withoutFullNames(text string, r *rules.Rules) string {
	text = withoutNamedRemarks(text, r)
	for _, form := range nameForms {
		text = form.ReplaceAllStringFunc(text, func(run string) string { return withoutName(run, form.leastUncommon, r) })
	}
	return shouted.ReplaceAllStringFunc(text, func(run string) string { // Capitals do not show where a name ends.
		var parts []string
		for words := strings.Fields(run); len(words) > 0; {
			end := slices.IndexFunc(words, playsAPart) + 1
			if end == 0 {
				end = len(words)
			}
			parts, words = append(parts, withoutName(strings.Join(words[:end], " "), 1, r)), words[end:]
		}
		return strings.Join(parts, " ")
	})
}

func wordsOf(run string) []string { return strings.Fields(strings.ReplaceAll(run, ",", " ")) }

func withoutName(run string, leastUncommon int, r *rules.Rules) string {
	words := wordsOf(run)
	from, to := 0, len(words)
	for from < to && playsAPart(words[from]) {
		from++
	}
	for from < to && playsAPart(words[to-1]) {
		to--
	}
	name := words[from:to]
	uncommon := slices.DeleteFunc(slices.Clone(name), func(word string) bool { return !isUncommon(word) })
	if len(name) < 2 || len(uncommon) < leastUncommon || mayBePlace(run, r) || isListed(strings.Join(name, " "), r) {
		return run
	}
	return strings.Join(slices.Replace(words, from, to, hiddenName), " ")
}

func mayBePlace(run string, r *rules.Rules) bool {
	town, _, _ := strings.Cut(run, ",")
	return isListed(town, r) || slices.ContainsFunc(wordsOf(run), func(word string) bool { return namesASort(strings.ToLower(word), r) })
}

// remarkOfWords is a cell of an unknown column that has only a few words.
var remarkOfWords = regexp.MustCompile(`^([^:]+: )((?:[\pL\pM'’-]+[., ]*){1,4})$`)

// withoutNamedRemarks hides each imported cell that may be just a name, however it is written.
func withoutNamedRemarks(text string, r *rules.Rules) string {
	message, rest, hasRemarks := strings.Cut(text, report.RemarksFollow)
	if !hasRemarks {
		return text
	}
	remarks := strings.Split(rest, "; ")
	for i, remark := range remarks {
		cell := remarkOfWords.FindStringSubmatch(remark)
		if cell == nil || mayBePlace(cell[2], r) {
			continue
		}
		if words := wordsOf(strings.ReplaceAll(cell[2], ".", " ")); slices.ContainsFunc(words, isUncommon) && !slices.ContainsFunc(words, playsAPart) {
			remarks[i] = cell[1] + hiddenName
		}
	}
	return message + report.RemarksFollow + strings.Join(remarks, "; ")
}

// playsAPart is true of a word that the reader knows from sentences, such as "Help" or "Is".
func playsAPart(word string) bool { return sense.Grouped(strings.ToLower(word)) }

func isUncommon(word string) bool { return !sense.Builtin().Word(plain(word)).Everyday }

func namesASort(word string, r *rules.Rules) bool {
	isOfSort := func(sort rules.Synonyms) bool { return slices.Contains(sort.Words, word) }
	return slices.Contains(ways, word) || slices.Contains(institutions, word) || slices.ContainsFunc(r.Lexicon.Facilities, isOfSort)
}
