package feature

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/rules"
	trained "crest/internal/step/sense"
)

// class is the part that a word can play in a name. A word in several of the
// lexicon's lists has the highest of their classes.
type class uint8

const (
	unknown  class = iota // not in the lexicon: a name even alone
	plain                 // part of a name
	telling               // says what happened; part of a name only if capitalised
	stop                  // ends a name
	link                  // skipped inside a name
	modifier              // plain, and translated
	facility              // what a name is built on, and translated
	number                // part of a name if bound to the word before
)

// role is a set of the lexicon's lists that say how to read other words.
type role uint16

const (
	damage role = 1 << iota
	lack
	negation
	neutral
	near
	counted
	filler
	storm
	slogan
)

// sense is what a word or phrase of the lexicon says about kinds.
type sense struct {
	words, hints, things, supplies KindSet
	subjects, signs, background    KindSet
	// named is the kind that has this as its name.
	named KindSet
	roles role
}

func (s *sense) add(o sense) {
	*s = sense{
		s.words | o.words, s.hints | o.hints, s.things | o.things, s.supplies | o.supplies,
		s.subjects | o.subjects, s.signs | o.signs, s.background | o.background, s.named | o.named, s.roles | o.roles,
	}
}

func (s *sense) kinds() KindSet { return s.words | s.hints | s.things | s.supplies | s.named }

// word is all that is known of one folded spelling.
type word struct {
	text  string
	class class
	sense sense
	// symbol and topic are those of its group in the model, and cue and person follow from them.
	symbol, topic string
	cue           cue
	person        People
	// pronoun is whom it stands for as one, and thing the number of the thing that it is a word for.
	pronoun People
	thing   int
	// key stands for the word in names, hash for the key in the gazetteer, and stem for it among terms.
	key        string
	hash, stem uint64
	// listed is true if some name in the gazetteer has the key.
	listed bool
	// noun is true for one of the lexicon's translations.
	noun bool
	// joinsAddress is true for a number, and for a word that may join two streets.
	joinsAddress bool
	extentM      int32
	// These say which of the lists for addresses and relatives have it.
	isUnit, isRelative, isTitle, leadsStreet, opensStreet bool
	otherSort                                             string
	// asModifier is the other reading of a facility such as "st".
	asModifier *word

	// root is the base form, by which phrases match. Only a root has terms.
	root  *word
	terms []term

	// A word outside the lexicon may be a form of a word in it, or a typo of
	// one, or a typo of the gazetteer's word with the hash listedAs.
	formOf, typoOf *word
	typo           edit
	listedAs       uint64
	// varies is filled in when the word is first looked up among the variants.
	varies atomic.Pointer[variation]
	// seam counts the letters before a missing space, if it is two words.
	seam int

	// seen is filled in when the model first reads the word.
	seen atomic.Pointer[trained.Word]
}

// term is a phrase of the lexicon, filed under its first word.
type term struct {
	rest  []*word
	sense sense
}

// The lengths from which a key loses a final s, so that "Miller's" is "Miller",
// and then a final o, so that cognates such as "atlántico" meet the English.
const (
	minPlural  = 5
	minCognate = 7
)

func keyOf(text string) string {
	text = romanised(text)
	if len(text) >= minPlural && !strings.HasSuffix(text, "ss") {
		text = strings.TrimSuffix(text, "s")
	}
	if len(text) >= minCognate {
		text = strings.TrimSuffix(text, "o")
	}
	return text
}

func newWord(text string, c class) *word {
	w := &word{text: text, class: c, joinsAddress: text != "" && isDigit(text[0]) || slices.Contains(cornerWords, text)}
	w.setKey(keyOf(text))
	w.symbol, w.topic = trained.Group(text)
	w.isTitle = slices.Contains(titles, text)
	w.isUnit, w.isRelative, w.otherSort = slices.Contains(unitWords, text), slices.Contains(relatives, trained.Respell(text)), otherSorts[text]
	w.leadsStreet = slices.Contains(leadingSorts, text)
	w.opensStreet = w.leadsStreet || slices.Contains(eitherSorts, text)
	w.cue, w.person, w.pronoun, w.thing = cueOf(text), personOf(text), pronouns[text], trained.ThingOf(text)
	return w
}

func (w *word) group() (symbol, topic string) { return w.symbol, w.topic }

// setKey keeps w's own spelling in place of an empty key, which a lexicon's entry may fold to.
func (w *word) setKey(key string) {
	w.key = cmp.Or(key, w.text)
	w.hash, w.stem = xxhash.Sum64String(w.key), xxhash.Sum64String(stemOf(w.key))
}

func (w *word) translated() bool { return w.class == facility || w.class == modifier || w.noun }

// vocabulary is the lexicon by spelling. It is the same whatever the order of
// the lexicon's lists.
type vocabulary struct {
	words   map[string]*word
	speller speller
	// vague holds the kinds that no word states outright.
	vague KindSet
}

func newVocabulary(l *rules.Lexicon) *vocabulary {
	v := &vocabulary{words: make(map[string]*word, 8192), speller: speller{}}
	phrases := map[string]sense{}
	add := func(list []string, c class, s sense) {
		for _, entry := range list {
			if text := foldPhrase(entry); strings.Contains(text, " ") {
				sum := phrases[text]
				sum.add(s)
				phrases[text] = sum
			} else if text != "" {
				v.define(text, c).sense.add(s)
			}
		}
	}
	for i, k := range l.Kinds {
		kind := KindSet(1) << (i + 1)
		add([]string{k.Name}, plain, sense{named: kind})
		if slices.Contains(k.Words, strings.TrimSuffix(k.Name, "s")) { // else the name would hide the word's plural
			add([]string{k.Name}, telling, sense{words: kind})
		}
		add(k.Words, telling, sense{words: kind})
		if len(k.Words) == 0 {
			v.vague |= kind
		}
		add(k.Hints, plain, sense{hints: kind})
		add(k.Background, telling, sense{background: kind})
		add(k.Things, plain, sense{things: kind})
		add(k.Supplies, plain, sense{supplies: kind})
		add(k.Subjects, plain, sense{subjects: kind})
		add(k.Signs, plain, sense{signs: kind})
	}
	add(l.Damage, telling, sense{roles: damage})
	add(l.Lack, stop, sense{roles: lack})
	add(l.Negations, stop, sense{roles: negation})
	add(l.Neutral, plain, sense{roles: neutral})
	add(l.Near, stop, sense{roles: near})
	add(l.Counted, plain, sense{roles: counted})
	add(l.Fillers, stop, sense{roles: filler})
	add(l.Storms, stop, sense{roles: storm})
	add(l.Slogans, stop, sense{roles: slogan})
	add(l.Links, link, sense{})
	add(l.Stop, stop, sense{})
	add(l.Plain, plain, sense{})
	v.addSynonyms(l.Translations, unknown)
	v.addSynonyms(l.Modifiers, modifier)
	v.addSynonyms(l.Facilities, facility)
	v.addPhrases(phrases)
	for text := range v.words {
		v.speller.add(text)
	}
	return v
}

// foldPhrase returns the folded words of an entry, with a space between each.
func foldPhrase(entry string) string {
	if !strings.ContainsFunc(entry, func(r rune) bool { return r < 'a' || r > 'z' }) {
		return entry
	}
	var text []byte
	for piece := range pieces(entry) {
		if len(text) > 0 {
			text = append(text, ' ')
		}
		text = appendFolded(text, piece.raw)
	}
	return string(text)
}

func (v *vocabulary) define(text string, c class) *word {
	w := v.words[text]
	if w == nil {
		w = newWord(text, c)
		v.words[text] = w
	}
	w.class = max(w.class, c)
	return w
}

func (v *vocabulary) addSynonyms(list []rules.Synonyms, c class) {
	byName := func(a, b rules.Synonyms) int { return strings.Compare(a.Name, b.Name) }
	for _, s := range slices.SortedFunc(slices.Values(list), byName) {
		key := foldPhrase(s.Name)
		for _, entry := range append([]string{s.Name}, s.Words...) {
			text := foldPhrase(entry)
			if old := v.words[text]; old != nil && old.class == modifier && c == facility {
				old.asModifier = newWord(text, modifier)
				old.asModifier.setKey(old.key)
			}
			if text != "" && !isDigit(text[0]) {
				w := v.define(text, c)
				w.setKey(key)
				w.extentM, w.noun = s.ExtentM, c == unknown
			}
		}
	}
}

// addPhrases files each phrase under its first root. A word that only phrases
// use becomes plain, unless it is a form of another.
func (v *vocabulary) addPhrases(phrases map[string]sense) {
	texts := slices.Sorted(maps.Keys(phrases))
	words := slices.DeleteFunc(strings.Fields(strings.Join(texts, " ")), func(text string) bool { return v.words[text] != nil })
	slices.SortStableFunc(words, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
	for _, text := range words {
		if v.find(text) == nil {
			v.define(text, plain)
		}
	}
	for _, w := range v.words {
		w.root = w
		for base := v.baseOf(w.text); base != nil; base = v.baseOf(base.text) {
			w.root = base
		}
	}
	for _, text := range texts {
		var roots []*word
		for part := range strings.FieldsSeq(text) {
			roots = append(roots, v.find(part).root)
		}
		roots[0].addTerm(roots[1:], phrases[text])
	}
}

// addTerm keeps the terms longest first.
func (w *word) addTerm(rest []*word, s sense) {
	i := slices.IndexFunc(w.terms, func(t term) bool { return slices.Equal(t.rest, rest) })
	if i >= 0 {
		w.terms[i].sense.add(s)
		return
	}
	shorter := slices.IndexFunc(w.terms, func(t term) bool { return len(t.rest) < len(rest) })
	if shorter < 0 {
		shorter = len(w.terms)
	}
	w.terms = slices.Insert(w.terms, shorter, term{rest, s})
}

// find returns the word of the lexicon that text is, or is a form of, or nil.
func (v *vocabulary) find(text string) *word {
	if w := v.words[text]; w != nil {
		return w
	}
	return v.baseOf(text)
}

// baseOf returns the word of the lexicon that text is a form of, or nil.
// Words that are translated are no verbs: "parking" is not a park.
func (v *vocabulary) baseOf(text string) *word {
	for _, e := range endings[text[len(text)-1]] {
		stem, ok := strings.CutSuffix(text, e.inflected)
		if !ok || len(stem) < minStem {
			continue
		}
		w := v.words[stem+e.base]
		if last := len(stem) - 1; w == nil && e.verb && e.base == "" && last >= minStem && stem[last] == stem[last-1] {
			w = v.words[stem[:last]] // "hitting"
		}
		if w != nil && (!e.verb || !w.translated()) {
			return w
		}
	}
	return nil
}

// stranger describes a spelling that is not in the lexicon, typos aside.
func (v *vocabulary) stranger(text string) *word {
	if c, key := numeral(text); c != unknown {
		w := newWord(text, c)
		w.setKey(key)
		return w
	}
	if utf8.RuneCountInString(text) > maxWordBytes || text == "" {
		return newWord(text, stop)
	}
	w := newWord(text, unknown)
	w.formOf = v.baseOf(text)
	return w
}

// findTypo notes which word of the lexicon w may be a typo of. A changed letter
// is believed only where much is at stake, since it also turns names into
// everyday words.
func (v *vocabulary) findTypo(w *word) {
	for _, text := range unstretched(w.text) {
		if right := v.find(text); right != nil {
			w.typoOf, w.typo = right, slipped
			return
		}
	}
	text, how := v.speller.correct(w.text)
	for _, e := range endings[w.text[len(w.text)-1]] {
		if stem, ok := strings.CutSuffix(w.text, e.inflected); ok && !e.verb && how <= changed {
			// "lnies" and "atrapda" are typos of forms that are not listed.
			if base, baseHow := v.speller.correct(stem + e.base); baseHow > changed && v.words[base].sense.kinds() != 0 {
				text, how = base, baseHow
			}
		}
	}
	if right := v.words[text]; how > changed || how == changed && (right.class == facility || right.class == telling || right.sense.kinds() != 0 && len(text) >= minLongWord) {
		w.typoOf, w.typo = right, how
	}
}

const (
	digits       = "0123456789"
	numberMarks  = "-:.,/"
	maxWordBytes = 40
	// maxSuffixBytes is the longest unit or ordinal ending after a number.
	maxSuffixBytes = 4
)

var ordinalSuffixes = []string{"st", "nd", "rd", "th", "ro", "ra", "do", "da", "to", "ta", "vo", "va", "no", "na", "er", "eme", "º", "ª"}

func isDigit(b byte) bool { return '0' <= b && b <= '9' }

// numeral classes a word that starts with a digit: "12" and "12b" are numbers,
// "5th" is a modifier like "fifth", "4f2a" is a code, and "3ft" and "555-0100"
// name nothing.
func numeral(text string) (c class, key string) {
	suffix := strings.TrimLeft(text, digits)
	switch {
	case suffix != text && strings.ContainsAny(suffix, numberMarks):
		return stop, text
	case suffix == text, len(suffix) > maxSuffixBytes, strings.ContainsAny(suffix, digits):
		return unknown, ""
	case suffix == "", len(suffix) == 1 && suffix < "g":
		return number, text
	case slices.Contains(ordinalSuffixes, suffix):
		return modifier, strings.TrimSuffix(text, suffix)
	}
	return stop, text
}
