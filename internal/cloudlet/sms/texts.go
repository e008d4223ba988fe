package sms

import (
	"slices"
	"strings"
	"unicode"

	"github.com/gosimple/unidecode"
)

// A model wrote the translations, and no native speaker has checked them. Each whole reply fits one message in GSM's alphabet.

// sortOfReply is one of the texts that a cloudlet sends by itself.
type sortOfReply int

const (
	receipt sortOfReply = iota
	noWords
	question
	calledReceipt
	sortsOfReply
	noReply = sortsOfReply
)

//nolint:misspell // Spanish
const (
	savedReply = "Saved, but help is not promised. If you have not said where, text the address. / Guardado, sin promesa de ayuda. Si falta, escriba la direccion."
	emptyReply = "No words came, and pictures are not taken. Text what is wrong and where. / No llego texto. Escriba que pasa y donde."
	// In a drill, drillReply replaces both, and drillNote begins each answer.
	drillReply = "EXERCISE: no help is sent. In a real emergency, call emergency services. / SIMULACRO: no se envia ayuda. En una emergencia real, llame a emergencias."
	drillNote  = "EXERCISE / SIMULACRO: "
)

// phrasebook has what the sender of a doubtful message is told. A reply begins with saved, or in a drill with drill.
type phrasebook struct{ saved, drill, question, called string }

// phrasebooks has under "" what serves for any other language.
//
//nolint:misspell // They are not English.
var phrasebooks = map[string]phrasebook{
	"": {"Saved, help not promised.", "EXERCISE / SIMULACRO.", "Is a life in danger now? Reply 1 for YES, 2 for NO. / Hay una vida en peligro? Responda 1 para SI, 2 para NO.",
		"It is now a call for help. Text the address. / Es una llamada de auxilio. Escriba la direccion."},
	"en": {"Saved, but help is not promised.", "EXERCISE: no help is sent.", "Is a life in danger now? Reply YES or NO.",
		"It is now a call for help. If you have not said where, text the address."},
	"es": {"Guardado, sin promesa de ayuda.", "SIMULACRO: no se envia ayuda.", "Hay una vida en peligro ahora? Responda SI o NO.",
		"Ahora es una llamada de auxilio. Si no ha dicho donde, escriba la direccion."},
	"fr": {"Enregistre, sans promesse de secours.", "EXERCICE : aucun secours n'est envoye.", "Une vie est-elle en danger maintenant ? Repondez OUI ou NON.",
		"C'est maintenant un appel au secours. Si ce n'est pas fait, envoyez l'adresse."},
	"ht": {"Nou anrejistre l, men nou pa pwomet sekou.", "EGZESIS: yo p ap voye sekou.", "Eske lavi yon moun an danje kounye a? Reponn WI oswa NON.",
		"Kounye a se yon apel sekou. Si ou poko di ki kote, voye adres la."},
	"vi": {"Da luu, nhung khong hua se co cuu ho.", "DIEN TAP: se khong co cuu ho.", "Co ai dang nguy hiem den tinh mang khong? Tra loi CO hoac KHONG.",
		"Day la loi keu cuu. Neu chua noi o dau, hay nhan dia chi."},
}

func textOf(sort sortOfReply, language string, drill bool) string {
	book, known := phrasebooks[language]
	if !known {
		book = phrasebooks[""]
	}
	lead := book.saved
	if drill {
		lead = book.drill
	}
	switch {
	case sort == question:
		return lead + " " + book.question
	case sort == calledReceipt:
		return lead + " " + book.called
	case drill:
		return drillReply
	case sort == noWords:
		return emptyReply
	}
	return savedReply
}

func plainWords(text string) []string {
	return strings.FieldsFunc(strings.ToLower(unidecode.Unidecode(text)), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// saysYes is true of any text that begins with a yes, since a needless call costs less than a missed one.
func saysYes(text string) bool {
	words := plainWords(text)
	return len(words) > 0 && (slices.Contains(strings.Fields("yes yeah yep yea si oui wi co vang"), words[0]) || isOnly(words, "y 1"))
}

// saysNo is true only of a bare no: "no power, no way out" is none.
func saysNo(text string) bool { return isOnly(plainWords(text), "no n nope non khong 2") }

func isOnly(words []string, oneOf string) bool {
	return len(words) == 1 && slices.Contains(strings.Fields(oneOf), words[0])
}
