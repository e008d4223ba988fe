package feature

import (
	"slices"
	"strings"
)

// minLoneName is the shortest word that is a name alone.
const minLoneName = 3

func (e *Extractor) newPhrase(text string) Phrase {
	r := e.newReading()
	defer e.readings.Put(r)
	r.readName(text)
	if a, ok := r.wholeAddress(); ok {
		return r.addressPhrase(text, a)
	}
	return Phrase{Text: text, Names: together(r.names(false))}
}

func (e *Extractor) listedPhrase(place int) *Phrase {
	return *e.listed.get([]byte(e.gazetteer.Name(place)), e.newListedPhrase)
}

func (e *Extractor) newListedPhrase(text string) *Phrase {
	r := e.newReading()
	defer e.readings.Put(r)
	r.readName(text)
	p := &Phrase{Text: text, Names: r.names(true), Listed: true}
	if a, ok := r.wholeAddress(); ok {
		p.Names, p.Address = r.addressNames(a), true
	}
	places := slices.Collect(e.gazetteer.Named(text))
	for _, place := range places {
		p.Aliases = append(p.Aliases, e.gazetteer.Place(place).Aliases...)
	}
	// A link carries only a listed name, which does not tell namesakes apart.
	if len(places) == 1 {
		p.At, p.ExtentM = e.gazetteer.At(places[0]), e.gazetteer.extent(places[0])
		return p
	}
	alone := *p
	for _, place := range places {
		alone.At, alone.ExtentM = e.gazetteer.At(place), e.gazetteer.extent(place)
		p.Namesakes = append(p.Namesakes, new(alone))
	}
	return p
}

// together returns a copy of names that lies in one piece of memory. A window
// holds very many phrases, and each count reads all their names.
func together(names []string) []string {
	all, names := strings.Join(names, ""), append([]string(nil), names...)
	for i, name := range names {
		names[i], all = all[:len(name)], all[len(name):]
	}
	return names
}

// readName reads text as one name.
func (r *reading) readName(text string) {
	r.tokens = r.tokens[:0]
	for p := range pieces(text) {
		p.gap = min(p.gap, space)
		first := len(r.tokens)
		r.addPiece(p, false)
		r.noteSigns(first, p)
	}
	r.inBox = len(r.tokens)
	for i := range r.tokens {
		r.tokens[i].proper = r.tokens[i].shape == title
	}
	r.resolveWords()
}

// names returns the names in the words that readName read, the most specific
// first: all of them, each adjacent pair, and each word that is not in the
// lexicon. A listed place has a name even if it is one everyday word.
func (r *reading) names(listed bool) []string {
	var words []*token
	for i := range r.tokens {
		t := &r.tokens[i]
		repeat := t.class == facility && len(words) > 0 && words[len(words)-1].keyWord().key == t.keyWord().key
		if !repeat && (t.class != link || r.after(i).class == number) {
			words = append(words, t)
		}
	}
	var names []string
	add := func(name string) {
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if len(words) > 1 || listed || len(words) == 1 && words[0].class == number {
		add(nameOf(words...))
	}
	for i := 1; i < len(words); i++ {
		// A number belongs to the word before it, and to no other.
		if words[i-1].class != number && (i+1 == len(words) || words[i+1].class != number || words[i].class != facility) {
			add(nameOf(words[i-1], words[i]))
		}
	}
	add(compound(words))
	for i, t := range words {
		numbered := i+1 < len(words) && words[i+1].class == number
		if (t.class == unknown || len(words) == 1 && t.nickname()) && !numbered && len(t.own.text) >= minLoneName {
			add(t.keyWord().key)
		}
	}
	return names
}

// nameOf joins the words' keys in alphabetical order.
func nameOf(words ...*token) string {
	keys := make([]string, len(words))
	for i, t := range words {
		keys[i] = t.keyWord().key
	}
	return joinKeys(keys)
}

func joinKeys(keys []string) string {
	slices.Sort(keys)
	return strings.Join(keys, " ")
}

// maxCompound is the most words that are also known by their joined form.
const maxCompound = 3

// compound returns a name with all its words but the facilities written as one,
// since no list can tell where a hashtag splits:
// "#rustyswing" is "Rusty Swing", and "#redwoodbridge" is "Redwood Bridge".
func compound(words []*token) string {
	var parts, facilities []string
	for _, t := range words {
		switch {
		case isDigit(t.raw[0]):
			return ""
		case t.class == facility:
			facilities = append(facilities, t.keyWord().key)
		default:
			parts = append(parts, t.own.text)
		}
	}
	if len(parts) < 2 || len(parts) > maxCompound {
		return ""
	}
	return joinKeys(append(facilities, keyOf(strings.Join(parts, ""))))
}
