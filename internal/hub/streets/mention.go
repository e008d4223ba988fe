package streets

import (
	"regexp"
	"slices"
	"strings"

	"crest/internal/model/call"
)

// mention is a call's address where its text has it.
type mention struct {
	// words are those of the street, as far as the reader took it. tail is the rest of the sentence.
	words []string
	tail  string
	// numberIsLast is true if the street comes first, and doubtful if the word before it may then be part of it.
	numberIsLast, doubtful bool
}

//nolint:misspell // Spanish and French
var (
	// sentenceEnd spares the stop of a short word such as "St." or "Apt.", and of a longer one before a number.
	sentenceEnd    = regexp.MustCompile(`(?s)([\pL\d]{5}|\b(?i:road|lane)|\d{4})\.(\s.*)?$|[!?;—].*`)
	startsFraction = regexp.MustCompile(`^(` + fraction + `|\.\d)`)
	// numberWords stand between a street and a house's number.
	numberWords = strings.Fields("no num numero nro n de del la el")
	// nameArticles are part of a street's name if they come straight after the number: "120 El Camino Real".
	nameArticles = strings.Fields("el la los las")
	// endsAName has words that cannot go on with a street's name.
	endsAName = strings.Fields("and with in at near please help we i my he she they is are apt apartment unit y con en por et avec")
	// counted words follow a number that is not a road's.
	counted = strings.Fields("people persons adults kids children of feet ft inches personas")
)

// mentionsOf finds the call's address in its text, with the number before the street or after it.
func mentionsOf(c *call.Call, number string) (found []mention) {
	const mostBetween = 3
	street, text := tokensOf(c.Place), withoutNumberSigns(c.Text)
	if before, _, numberIsLast := strings.Cut(c.Place, "#"); numberIsLast {
		street = tokensOf(before)
	} else if len(street) > 0 {
		street = street[len(tokensOf(strings.Fields(c.Place)[0])):]
	}
	spans, words, digits := token.FindAllStringIndex(text, -1), tokensOf(text), tokensOf(number)
	isHouse := func(word string) bool { return strings.TrimRight(word, "abcdefghijklmnopqrstuvwxyz") == digits[0] }
	for from, to := 0, len(street); len(street) > 0 && len(digits) > 0 && to <= len(words); from, to = from+1, to+1 {
		if !slices.Equal(words[from:to], street) {
			continue
		}
		m := mention{words: street}
		end, next := to, to
		if next < len(words) && slices.Contains(numberWords, words[next]) {
			next++
		}
		switch {
		case from > 1 && isHouse(words[from-2]) && slices.Contains(nameArticles, words[from-1]):
			m.words = words[from-1 : to]
		case slices.ContainsFunc(words[max(from-mostBetween-len(digits), 0):from], isHouse):
		case next < len(words) && isHouse(words[next]):
			end, m.numberIsLast, m.doubtful = min(next+len(digits), len(words)), true, from > 0 && isStreetWord(words[from-1])
		default:
			continue
		}
		m.tail = sentenceEnd.ReplaceAllString(text[spans[end-1][1]:], "$1")
		found = append(found, m)
	}
	return found
}

// isStreetWord reports whether a word may be a part of a street beside its name.
func isStreetWord(word string) bool {
	return directions[word] != "" || sorts[word] != "" || variants[word] != ""
}

// readStreet takes into a mention's street the words of its tail that may go on with it, and returns the rest of the tail.
// It fails if it cannot tell where the street's name begins or ends.
func (b *book) readStreet(m mention) (s street, tail string, ok bool) {
	const mostAdded = 4
	clause, rest, _ := strings.Cut(m.tail, ",")
	if next, more, _ := strings.Cut(rest, ","); strings.Trim(clause, " .") == "" && isLoneDirection(next) {
		clause, rest = next, more
	}
	if i := strings.IndexAny(clause, "#(\n"); i >= 0 {
		clause, rest = clause[:i], clause[i:]+","+rest
	}
	words, end := slices.Concat(m.words, tokensOf(clause)), len(m.words)
	startsTown := func(i int) bool {
		_, n := b.townAtStart(words[i:])
		return n > 0
	}
	if end > 2 && directions[words[end-1]] != "" && startsTown(end-1) { // "Main St West Monroe"
		return streetOf(words[:end-1]), words[end-1] + " " + m.tail, !m.doubtful && !startsTown(end)
	}
	for longer := min(end+mostAdded, len(words)); longer > end; longer-- {
		if name := streetOf(words[:longer]).name; name != streetOf(m.words).name && b.hasStreet(name) {
			end = longer
		}
	}
	for end < len(words) && goesOn(words[end-1], words[end:]) {
		if startsTown(end) {
			m.doubtful = m.doubtful || startsTown(end+1)
			break
		}
		end++
	}
	if end < len(words) && !m.numberIsLast && !isStreetEnd(words[end-1]) && !startsTown(end) { // "120 Oak hollow" is not on Oak St.
		m.doubtful = m.doubtful || !isNumber(words[end]) && !slices.Contains(endsAName, words[end])
	}
	if added := end - len(m.words); added > 0 {
		clause = clause[token.FindAllStringIndex(clause, added)[added-1][1]:]
	}
	m.doubtful = m.doubtful || !m.numberIsLast && isNumber(words[end-1]) && startsFraction.MatchString(clause) // "County Road 12 1/2"
	return streetOf(words[:end]), clause + "," + rest, !m.doubtful
}

func isLoneDirection(text string) bool {
	words := slices.DeleteFunc(tokensOf(text), postcode.MatchString)
	return len(words) > 0 && len(words) <= 2 && !slices.ContainsFunc(words, func(word string) bool { return directions[word] == "" })
}

// goesOn reports whether the first of some words may belong to the street whose last word stands before them.
func goesOn(last string, words []string) bool {
	const mostDigits = 4
	word, next := words[0], ""
	if len(words) > 1 {
		next = words[1]
	}
	switch {
	case isNumber(word):
		isPhone := isNumber(next) && len(next) <= mostDigits
		return isRoad(last) && len(word) <= mostDigits && !isPhone && !slices.Contains(counted, next)
	case directions[word] != "":
		isSpanish := (word == "se" || word == "este") && next != "" && !isNumber(next) && sorts[last] == ""
		return next != "of" && next != "de" && next != "side" && !isSpanish
	case len(word) == 1: // "County Road K"
		return isRoad(last) && word != "i" && word != "y" && (word != "a" || next == "")
	}
	// "Old" and the like lead a name, so here they begin other words.
	return isStreetWord(word) && affixes[word] == "" || isRoad(last) && isNumber(word[:1])
}
