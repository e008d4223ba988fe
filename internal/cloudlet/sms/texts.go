package sms

// A model wrote the translations, and no native speaker has checked them. Each whole reply fits one message in GSM's alphabet.

// sortOfReply is one of the texts that a cloudlet sends by itself.
type sortOfReply int

const (
	receipt sortOfReply = iota
	noWords
	question
	// questionAgain follows a text that does not answer the question.
	questionAgain
	calledReceipt
	// realReceipt is for a sender who says, in a drill, that the emergency is real.
	realReceipt
	sortsOfReply
	noReply = sortsOfReply
)

func (s sortOfReply) asks() bool { return s == question || s == questionAgain }

//nolint:misspell // Spanish
const (
	savedReply = "Saved, but help is not promised. If you have not said where, text the address. / Guardado, sin promesa de ayuda. Si falta, escriba la direccion."
	emptyReply = "No words came, and pictures are not taken. Text what is wrong and where. / No llego texto. Escriba que pasa y donde."
	// In a drill, drillReply replaces both, and drillNote begins each answer.
	drillReply = "EXERCISE: no help is sent. If it is real, reply REAL and call emergency services. / SIMULACRO: no se envia ayuda. Si es real, responda REAL."
	realReply  = "Sent as a REAL call, but help is not promised. Text the address, and call emergency services. / Enviado como llamada REAL. Escriba la direccion."
	drillNote  = "EXERCISE / SIMULACRO: "
)

// phrasebook has what the sender of a doubtful message is told. A reply begins with saved, or in a drill with drill. There, ifReal replaces called.
type phrasebook struct{ saved, drill, question, called, ifReal string }

// phrasebooks has under "" what serves for any other language.
//
//nolint:misspell // They are not English.
var phrasebooks = map[string]phrasebook{
	"": {"Saved, help not promised.", "EXERCISE / SIMULACRO.", "Is a life in danger now? Reply 1 for YES, 2 for NO. / Hay una vida en peligro? Responda 1 para SI, 2 para NO.",
		"It is now a call for help. Text the address. / Es una llamada de auxilio. Escriba la direccion.", "If it is real, reply REAL. / Si es real, responda REAL."},
	"en": {"Saved, but help is not promised.", "EXERCISE: no help is sent.", "Is a life in danger now? Reply YES or NO.",
		"It is now a call for help. If you have not said where, text the address.", "If it is real, reply REAL and call emergency services."},
	"es": {"Guardado, sin promesa de ayuda.", "SIMULACRO: no se envia ayuda.", "Hay una vida en peligro ahora? Responda SI o NO.",
		"Ahora es una llamada de auxilio. Si no ha dicho donde, escriba la direccion.", "Si es real, responda REAL y llame a emergencias."},
	"fr": {"Enregistre, sans promesse de secours.", "EXERCICE : aucun secours n'est envoye.", "Une vie est-elle en danger maintenant ? Repondez OUI ou NON.",
		"C'est maintenant un appel au secours. Si ce n'est pas fait, envoyez l'adresse.", "Si c'est reel, repondez REAL et appelez les secours."},
	"ht": {"Nou anrejistre l, men nou pa pwomet sekou.", "EGZESIS: yo p ap voye sekou.", "Eske lavi yon moun an danje kounye a? Reponn WI oswa NON.",
		"Kounye a se yon apel sekou. Si ou poko di ki kote, voye adres la.", "Si se vre, reponn REAL epi rele sekou."},
	"vi": {"Da luu, nhung khong hua se co cuu ho.", "DIEN TAP: se khong co cuu ho.", "Co ai dang nguy hiem den tinh mang khong? Tra loi CO hoac KHONG.",
		"Day la loi keu cuu. Neu chua noi o dau, hay nhan dia chi.", "Neu la that, tra loi REAL va goi cap cuu."},
}

func textOf(sort sortOfReply, language string, drill bool) string {
	book, known := phrasebooks[language]
	if !known {
		book = phrasebooks[""]
	}
	lead, called := book.saved, book.called
	if drill {
		lead, called = book.drill, book.ifReal
	}
	switch {
	case sort == realReceipt && drill:
		return realReply
	case sort.asks():
		return lead + " " + book.question
	case sort == calledReceipt:
		return lead + " " + called
	case drill:
		return drillReply
	case sort == noWords:
		return emptyReply
	}
	return savedReply
}
