package alarm

import (
	"slices"
	"strings"

	"crest/internal/model/call"
	"crest/internal/step/feature"
)

// A message that says only where someone is, or how to reach them, means nothing by itself. So it goes on from
// its device's last one, unlike a message with a subject of its own, with which another person may begin.

// pointingWords lead up to a place or a contact, and say nothing else. Any other word counts as a subject.
var pointingWords = strings.Fields(`
	a address am an and apartment apt are at behind by call cell corner flat floor here i im in is it its location lot m me my near next number of on our
	phone please re room s text the this to unit us we
	al apartamento aquí avenida calle casa celular cerca de del departamento detrás dirección el en es esquina estamos estoy favor junto la llamen mi nuestra nuestro número piso por
	teléfono ubicación y`)

// isBare reports whether a message has nothing but a place or a contact.
func isBare(got *reading) bool {
	if got.Tagged || got.PhotoOnly {
		return false
	}
	allowed := slices.Clone(pointingWords)
	for _, p := range got.Phrases { // a phrase's text may be spelt otherwise than it was written
		allowed = append(allowed, call.WordsOf(strings.ToLower(p.Text))...)
	}
	isSubject := func(word string) bool { return !isNumber(word) && !slices.Contains(allowed, word) }
	return !slices.ContainsFunc(call.WordsOf(strings.ToLower(got.Report.Text)), isSubject) && !strings.ContainsAny(got.Report.Text, "?¿")
}

// changesSubject reports whether a message neither tells of trouble nor denies anything, as "there is no boat" does.
func (r reader) changesSubject(got *reading) bool {
	denies := func(word string) bool { return slices.Contains(r.Rules.Lexicon.Negations, word) }
	return got.Stance == feature.Aside && !slices.ContainsFunc(call.WordsOf(strings.ToLower(got.Report.Text)), denies)
}

func textBesideNames(got *reading) string {
	rest := got.Report.Text
	for _, p := range got.Phrases {
		rest = strings.Replace(rest, p.Text, "", 1)
	}
	return rest
}

// locatingWords come before a place, but for an article.
var locatingWords = strings.Fields("across at behind beside by from in inside near off on opposite to a al cerca de del en junto")

// isStrayNoun reports whether the reader has only guessed a name from words in lower case that nothing points to, as in "the gate code is 4412".
func isStrayNoun(got *reading, place string) bool {
	i := slices.IndexFunc(got.Phrases, func(p *feature.Phrase) bool { return p.Text == place })
	if i < 0 || got.Phrases[i].Address || got.Phrases[i].Listed || namesASort(got.Phrases[i]) || slices.ContainsFunc(call.WordsOf(place), feature.IsStreetSort) {
		return false
	}
	before, after, inText := strings.Cut(got.Report.Text, place)
	leading := call.WordsOf(strings.ToLower(before))
	isPointedTo := slices.ContainsFunc(leading[max(len(leading)-2, 0):], func(word string) bool { return slices.Contains(locatingWords, word) })
	standsAlone := len(leading) <= 1 && len(call.WordsOf(after)) == 0
	return inText && place == strings.ToLower(place) && !isPointedTo && !standsAlone
}

// namesASort reports whether a phrase ends with a sort of place, as "lincoln school" does, or begins with a foreign one, as "iglesia san jose".
// Its last name leaves the sort out, and its first has that in English.
func namesASort(p *feature.Phrase) bool {
	words := call.WordsOf(strings.ToLower(p.Text))
	lacks := func(name, word string) bool {
		return !slices.ContainsFunc(strings.Fields(name), func(stem string) bool { return strings.HasPrefix(word, stem) })
	}
	return len(words) > 1 && (lacks(p.Names[len(p.Names)-1], words[len(words)-1]) || lacks(p.Names[0], words[0]))
}
