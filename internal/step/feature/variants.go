package feature

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/unicode/norm"
)

// variants finds the gazetteer's word that a word stands for in another
// romanisation ("Kyiv" for "Київ"), or with a case ending ("Москве", "İzmir'de").
// It files each word by a hash of its sound, without the vowels that it ends in.
type variants []variant

type variant struct {
	sound, hash uint64
	// accented is true if the gazetteer does not write the word in plain Latin letters, and romanised if in another script.
	accented, romanised bool
	// shared is true if several words sound so.
	shared bool
}

// with returns what is known of a sound that two words have.
func (v variant) with(other variant) variant {
	if v.hash != other.hash {
		return variant{sound: v.sound, shared: true}
	}
	v.accented, v.romanised = v.accented || other.accented, v.romanised || other.romanised
	return v
}

// sorted leaves one variant of each sound, in order.
func (all variants) sorted() variants {
	slices.SortFunc(all, func(a, b variant) int { return cmp.Compare(a.sound, b.sound) })
	joined := all[:0]
	for _, v := range all {
		if last := len(joined) - 1; last >= 0 && joined[last].sound == v.sound {
			joined[last] = joined[last].with(v)
		} else {
			joined = append(joined, v)
		}
	}
	return joined
}

// variant returns the word that has a sound.
func (g *gazetteer) variant(sound uint64) (v variant, known bool) {
	for _, all := range []variants{g.file.variants, g.ruled.variants} {
		if i, ok := slices.BinarySearchFunc(all, sound, func(v variant, sound uint64) int { return cmp.Compare(v.sound, sound) }); ok {
			v, known = cmp.Or(v, all[i]).with(all[i]), true
		}
	}
	return v, known
}

// variation is the gazetteer's word that a word varies from. Its hash is zero if there is none.
type variation struct {
	hash      uint64
	inflected bool
	// short is true if so few sounds agree that the word is no name alone, unless a capital shows it.
	short bool
}

// The sizes of stems and endings, in Latin letters. Latin words have to agree
// in more, since every word of an English text is tried.
const (
	minSound      = 3
	minLatinSound = 5
	maxEnding     = 6
)

// alikeLetters are those that romanisations use for one sound.
var alikeLetters = strings.NewReplacer(
	"shch", "s", "sch", "s", "tch", "k", "sh", "s", "sz", "s", "zh", "z", "dzh", "i", "dj", "i", "kh", "k", "ch", "k", "cz", "k", "gh", "k",
	"ph", "f", "th", "t", "dh", "d", "ts", "k", "tz", "k", "x", "ks", "c", "k", "q", "k", "g", "k", "h", "k", "w", "v", "b", "v",
	"ou", "u", "oo", "u", "ue", "u", "oe", "o", "ae", "a", "aa", "a", "y", "i", "j", "i", "e", "i",
)

// sound returns what the romanisations of a key have in common.
func sound(key string) string {
	return strings.TrimRight(string(slices.Compact([]byte(alikeLetters.Replace(key)))), "aiou")
}

// consonants is sound for the scripts that leave vowels out. Its mark keeps it apart from those.
func consonants(key string) string {
	return "~" + strings.Map(func(r rune) rune {
		if strings.ContainsRune("aeiou", r) {
			return -1
		}
		return r
	}, sound(strings.NewReplacer("w", "u", "p", "f").Replace(strings.TrimSuffix(key, "h"))))
}

func omitsVowels(text string) bool {
	r, _ := utf8.DecodeRuneInString(text)
	return r >= utf8.RuneSelf && unicode.In(r, unicode.Arabic, unicode.Hebrew, unicode.Devanagari, unicode.Bengali, unicode.Tamil, unicode.Thai)
}

func (x *placeIndex) addVariant(t *token) {
	w := t.own
	x.foreign = x.foreign || !isASCII(t.raw)
	if len(w.key) < minSound || w.translated() || strings.ContainsAny(w.key, digits) {
		return
	}
	file := func(stem string) {
		if len(x.variants) == cap(x.variants) { // many words sound alike, so this often makes room
			x.variants = x.variants.sorted()
			x.variants = slices.Grow(x.variants, len(x.variants)/2)
		}
		x.variants = append(x.variants, variant{xxhash.Sum64String(stem), w.hash, !isASCII(t.raw), !isASCII(w.text), false})
	}
	if spelt := digraphs.Replace(strings.ToLower(norm.NFC.String(t.raw))); isASCII(spelt) && !isASCII(t.raw) {
		file(spelledOut + keyOf(spelt))
	}
	if file(sound(w.key)); omitsVowels(w.text) {
		file(consonants(romanised(strings.TrimPrefix(w.text, article))))
	}
}

// digraphs are the usual spellings of some letters on a keyboard that lacks them. A word that is
// spelledOut so is filed under that mark, and is found however short it is.
var digraphs = strings.NewReplacer("ä", "ae", "ö", "oe", "ü", "ue", "ø", "oe", "å", "aa", "ß", "ss")

const spelledOut = "="

// article is the Arabic "al", and prefixes the words that Arabic and Hebrew join to a name: "in", "to", "and".
const article = "ال"

var prefixes = strings.Fields("و ب ل ف وب ול וב ב ל מ ו ה")

// variationOf looks up a word that the gazetteer does not have as it stands.
func (g *gazetteer) variationOf(w *word) variation {
	found := func(stem string, least int) (variant, bool) {
		v, ok := g.variant(xxhash.Sum64String(stem))
		return v, ok && !v.shared && len(stem) >= least
	}
	if v, ok := found(spelledOut+w.key, 0); ok {
		return variation{hash: v.hash}
	}
	roman, latin := romanised(w.text), isASCII(w.text)
	for _, prefix := range prefixes {
		if rest, ok := strings.CutPrefix(w.text, prefix); ok && utf8.RuneCountInString(rest) >= minSound {
			for _, text := range []string{rest, "ا" + rest} { // "لل" is "ل" and the article
				if listed := newWord(text, unknown); g.lists(listed.key) {
					return variation{hash: listed.hash}
				}
			}
		}
	}
	stem := sound(w.key)
	v, ok := found(stem, minSound)
	if !ok && latin {
		stem = consonants(roman)
		v, ok = found(stem, len("~")+minSound)
	}
	if ok && (!latin || v.romanised || v.accented && len(stem) >= minLatinSound) {
		return variation{hash: v.hash, short: len(stem) < minLatinSound}
	}
	least, longest := minSound+1, len(roman)
	if latin {
		least, longest = minLatinSound, len(roman)-1
	}
	// In a script without spaces, what follows a name is another word.
	for end := longest; end >= max(len(roman)-maxEnding, least) && !startsUnspaced(w.text); end-- {
		if v, ok := found(sound(roman[:end]), least); ok {
			return variation{hash: v.hash, inflected: true}
		}
	}
	return variation{}
}

// variantOf returns the hash of the gazetteer's word that t may be taken for, or 0. English
// and Spanish put no endings on names, so those are believed only where something shows another language.
func (r *reading) variantOf(t *token) uint64 {
	w := t.own
	if w.class != unknown || t.class != unknown && t.shape == lower || r.gazetteer.Len() == 0 {
		return 0
	}
	inflects := r.foreign || !isASCII(w.text) || t.shape == title && strings.ContainsFunc(t.raw, isApostrophe)
	if !inflects && !r.gazetteer.file.foreign && !r.gazetteer.ruled.foreign {
		return 0
	}
	v := w.varies.Load()
	if v == nil {
		v = new(r.gazetteer.variationOf(w))
		w.varies.Store(v)
	}
	if v.inflected && !inflects {
		return 0
	}
	return v.hash
}

// isForeign reports whether the lexicon knows few of the words of a text and its tags.
func isForeign(tokens []token) bool {
	known, strange := 0, false
	for i := range tokens {
		if t := &tokens[i]; t.class != unknown && len(t.raw) > 1 {
			known++
		} else if t.shape == lower && !t.tag {
			strange = true
		}
	}
	return strange && len(tokens) > 1 && 3*known <= len(tokens)
}
