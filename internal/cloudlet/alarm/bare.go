package alarm

import (
	"slices"
	"strings"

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
		allowed = append(allowed, wordsOf(strings.ToLower(p.Text))...)
	}
	isSubject := func(word string) bool { return !isNumber(word) && !slices.Contains(allowed, word) }
	return !slices.ContainsFunc(wordsOf(strings.ToLower(got.Report.Text)), isSubject) && !strings.ContainsAny(got.Report.Text, "?¿")
}

// changesSubject reports whether a message neither tells of trouble nor denies anything, as "there is no boat" does.
func (r reader) changesSubject(got *reading) bool {
	denies := func(word string) bool { return slices.Contains(r.Rules.Lexicon.Negations, word) }
	return got.Stance == feature.Aside && !slices.ContainsFunc(wordsOf(strings.ToLower(got.Report.Text)), denies)
}

func textBesideNames(got *reading) string {
	rest := got.Report.Text
	for _, p := range got.Phrases {
		rest = strings.Replace(rest, p.Text, "", 1)
	}
	return rest
}
