package feature

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"
)

// Naming stands for the places that a message names, with a few bits for each name. It is zero if there are none.
type Naming struct {
	// First is the most specific name of the first place, and All has every name.
	First, All uint64
}

func namingOf(phrases []*Phrase) (n Naming) {
	for _, p := range phrases {
		if !p.surelyNames() {
			continue
		}
		for _, name := range p.Names {
			sum := xxhash.Sum64String(name)
			n.All |= 1<<(sum&63) | 1<<(sum>>6&63) | 1<<(sum>>12&63)
			n.First = cmp.Or(n.First, n.All)
		}
	}
	return n
}

// surelyNames is false for a lone word in lower case, which may be any that the lexicon lacks: "it was steam".
func (p *Phrase) surelyNames() bool {
	return p.Listed || strings.ContainsFunc(p.Text, func(c rune) bool { return c == ' ' || unicode.IsUpper(c) })
}

// differs reports whether both name places, and neither goes by the other's first name.
func (n Naming) differs(other Naming) bool {
	return n.First&^other.All != 0 && other.First&^n.All != 0
}

// firstPlace returns the first of some phrases that surely names a place.
func firstPlace(phrases []*Phrase) Naming {
	if i := slices.IndexFunc(phrases, (*Phrase).surelyNames); i >= 0 {
		return namingOf(phrases[i : i+1])
	}
	return Naming{}
}

// placeEnding gives f's all-clear its place, once f has its phrases.
func (f *Features) placeEnding() {
	if f.Over != nil {
		f.Over.Place = firstPlace(f.Phrases)
	}
}
