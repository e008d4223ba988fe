package train

import (
	"slices"
	"strings"
	"unicode"

	"github.com/gosimple/unidecode"
)

var unpunctuated = strings.NewReplacer(",", "", ".", "", ":", "")

// mistype returns a text as somebody in a hurry may type it.
func (w *writer) mistype(text, language string) string {
	if w.chance(0.3) {
		text = w.reword(text, language, "$alike", 0.5)
	}
	if w.chance(0.25) {
		text = w.reword(text, language, "$texting", 0.6)
	}
	if w.chance(0.25) {
		text = unpunctuated.Replace(text)
	}
	for w.chance(0.25) {
		text = w.slip(text)
	}
	if w.chance(0.04) {
		text = w.shorten(text)
	}
	switch draw := w.Float64(); {
	case draw < 0.5:
		return strings.ToLower(text)
	case draw < 0.53:
		return strings.ToUpper(text)
	case draw < 0.75 && text != "" && text[0] <= unicode.MaxASCII:
		return strings.ToUpper(text[:1]) + text[1:]
	}
	return text
}

// reword makes some of the changes in a list of the frames, whose choices are "these words > those".
func (w *writer) reword(text, language, list string, chance float64) string {
	text = " " + text + " "
	for _, change := range w.grammars[language].lists[list] {
		from, to, _ := strings.Cut(change, ">")
		if from = " " + strings.TrimSpace(from) + " "; strings.Contains(text, from) && w.chance(chance) {
			text = strings.ReplaceAll(text, from, " "+strings.TrimSpace(pick(w, strings.Split(to, "/")))+" ")
		}
	}
	return strings.TrimSpace(text)
}

// slip makes a typo in one word. In a short one, such as "no", that would change the sense.
func (w *writer) slip(text string) string {
	const shortest = 5
	words := strings.Split(text, " ")
	n := w.IntN(len(words))
	letters := []rune(words[n])
	if len(letters) < shortest {
		return text
	}
	words[n] = string(w.slipAt(letters, 1+w.IntN(len(letters)-1), "aeiouscnrt"))
	return strings.Join(words, " ")
}

// slipAt swaps, doubles or drops letter i, or replaces it by one of some keys.
func (w *writer) slipAt(letters []rune, i int, keys string) []rune {
	switch w.IntN(4) {
	case 0:
		letters[i-1], letters[i] = letters[i], letters[i-1]
	case 1:
		letters = slices.Insert(letters, i, letters[i])
	case 2:
		letters[i] = pick(w, []rune(keys))
	default:
		letters = slices.Delete(letters, i, i+1)
	}
	return letters
}

// garble types a text far worse than mistype does: a slip in any short word or space, or many words without their vowels.
func (w *writer) garble(text string) string {
	if w.chance(0.3) {
		return w.shorten(text)
	}
	letters := []rune(text)
	for slips := 1 + w.IntN(2+len(letters)/30); slips > 0 && len(letters) > 3; slips-- {
		letters = w.slipAt(letters, 1+w.IntN(len(letters)-1), "abcdefghiklmnopqrstuvwz")
	}
	return string(letters)
}

// shorten drops the inner vowels of about half of a text's words, as in "bldg" and "hsptl".
func (w *writer) shorten(text string) string {
	const shortest = 4
	words := strings.Fields(text)
	for i, word := range words {
		if letters := []rune(word); len(letters) >= shortest && !unicode.IsUpper(letters[0]) && w.chance(0.5) {
			words[i] = string(letters[0]) + string(slices.DeleteFunc(letters[1:], func(r rune) bool { return strings.ContainsRune("aeiou", r) }))
		}
	}
	return strings.Join(words, " ")
}

// WithoutAccents returns a text as it is typed on a keyboard that has none.
func WithoutAccents(text string) string {
	var plain strings.Builder
	for _, r := range text {
		if unicode.Is(unicode.Latin, r) && r > unicode.MaxASCII {
			plain.WriteString(unidecode.Unidecode(string(r)))
		} else {
			plain.WriteRune(r)
		}
	}
	return plain.String()
}
