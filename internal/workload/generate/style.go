package generate

import (
	"slices"
	"strings"
	"unicode"
)

// habits are the way that one person types.
type habits struct{ shorthand, noAccents, lower, upper bool }

func (n *noise) habits(d dice) habits {
	return habits{d.chance(n.Shorthand), d.chance(n.NoAccents), d.chance(n.Lower), d.chance(n.Upper)}
}

// stylist turns a clean sentence into what somebody typed.
type stylist struct {
	shorthand *strings.Replacer
	typos     float64
}

func newStylist(w *world) *stylist {
	words := make([]string, len(w.Shorthand))
	for i, word := range w.Shorthand {
		words[i] = " " + word + " "
	}
	return &stylist{strings.NewReplacer(words...), w.Noise.Typo}
}

func (s *stylist) write(d dice, p *person, text string) string {
	if p.shorthand {
		text = s.shorthand.Replace(" " + text + " ")
	}
	letters := []rune(strings.TrimSpace(text))
	letters[0] = unicode.ToUpper(letters[0])
	for d.chance(s.typos) {
		letters = mistype(d, letters)
	}
	text = string(letters)
	if p.noAccents {
		text = strings.Map(unaccent, text)
	}
	switch {
	case p.upper:
		return strings.ToUpper(text)
	case p.lower:
		return strings.ToLower(text)
	}
	return text
}

// mistype swaps, drops, doubles or misses one letter.
func mistype(d dice, letters []rune) []rune {
	const keys = "qwertyuiopasdfghjklzxcvbnm"
	i := d.IntN(len(letters))
	if i == 0 || !unicode.IsLetter(letters[i]) {
		return letters
	}
	switch d.IntN(4) {
	case 0:
		letters[i-1], letters[i] = letters[i], letters[i-1]
	case 1:
		return slices.Delete(letters, i, i+1)
	case 2:
		return slices.Insert(letters, i, letters[i])
	default:
		letters[i] = rune(keys[(strings.IndexRune(keys, letters[i])+1)%len(keys)])
	}
	return letters
}

var accented, plainLetters = []rune("áéíóúüñÁÉÍÓÚÑ"), []rune("aeiouunAEIOUN")

func unaccent(r rune) rune {
	if r > unicode.MaxASCII {
		if i := slices.Index(accented, r); i >= 0 {
			return plainLetters[i]
		}
	}
	return r
}

// squash writes a name as in a hashtag: "puente Pelícano" becomes "PuentePelicano".
func squash(name string) string {
	var b strings.Builder
	for word := range strings.FieldsFuncSeq(name, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
		for i, r := range word {
			if i == 0 {
				r = unicode.ToUpper(r)
			}
			b.WriteRune(unaccent(r))
		}
	}
	return b.String()
}
