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
	switch i := 1 + w.IntN(len(letters)-1); w.IntN(4) {
	case 0:
		letters[i-1], letters[i] = letters[i], letters[i-1]
	case 1:
		letters = slices.Insert(letters, i, letters[i])
	case 2:
		letters[i] = pick(w, []rune("aeiouscnrt"))
	default:
		letters = slices.Delete(letters, i, i+1)
	}
	words[n] = string(letters)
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
