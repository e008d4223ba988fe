package train

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"

	"crest/internal/model/rules"
	"crest/internal/step/sense"
)

// writer varies messages as senders do, and joins them into longer ones.
type writer struct {
	*rand.Rand
	grammar
	lexicon  *rules.Lexicon
	byStance map[Stance][]Message
}

func newWriter(seed uint64, g grammar, l *rules.Lexicon, corpus []Message) *writer {
	w := &writer{Rand: rand.New(rand.NewPCG(seed, 1)), grammar: g, lexicon: l, byStance: map[Stance][]Message{}}
	for _, m := range corpus {
		w.byStance[m.Stance] = append(w.byStance[m.Stance], m)
	}
	return w
}

func pick[T any](w *writer, list []T) T { return list[w.IntN(len(list))] }

func (w *writer) oneOf(choices string) string { return pick(w, strings.Split(choices, "|")) }

func (w *writer) chance(p float64) bool { return w.Float64() < p }

func spanish(text string) bool {
	return strings.ContainsAny(text, "áéíóúñ¿") || slices.ContainsFunc(strings.Fields(text), func(word string) bool {
		return slices.Contains([]string{"el", "la", "de", "en", "se", "ya", "hay", "los", "las", "que", "y", "un", "una"}, word)
	})
}

// inLanguageOf picks from the English or the Spanish choices.
func (w *writer) inLanguageOf(text, english, castilian string) string {
	if spanish(text) {
		return w.oneOf(castilian)
	}
	return w.oneOf(english)
}

// name returns a name that says nothing.
func (w *writer) name() string {
	if w.chance(0.4) {
		return pick(w, w.lexicon.Translations).Name
	}
	var name string
	for range 2 + w.IntN(2) {
		name += w.oneOf("b|c|d|f|g|h|j|k|l|m|n|p|r|s|t|v|w|z|br|ch|st|tr") + w.oneOf("a|e|i|o|u|ar|en|il|on|ou|ea|es")
	}
	return name
}

func (w *writer) place(text string) string {
	if w.chance(0.35) {
		return w.expand(Message{Text: w.inLanguageOf(text, "{at/near/by} $named", "{en/por} $llamado")}).Text
	}
	return w.inLanguageOf(text,
		"at ~|at ~ Market|at the old ~|at ~ Church|around ~ Plaza|near ~ Clinic|at ~ Mall|by ~ Warehouse|on my street|in this area|on our block|here|on ~ St|near ~ Market|at ~ School|in ~|by the ~ church|at 41 ~ Ave|at ~ Apartments|in ~ Heights|near ~ Bridge|at ~ and ~|at ~ Park|on ~ Road|at ~ Hospital|at 1270 ~ Drive|at 86 ~ Street",
		"en ~|en mi barrio|aquí|en esta zona|en el parque ~|en la plaza ~|en la calle ~|cerca del Mercado ~|en la Escuela ~|en la colonia ~|frente a la iglesia ~|por el Puente ~|en el barrio ~|en calle ~ 1515|en avenida ~ 208|en ~ esquina ~")
}

// vary returns m with names filled in, and perhaps a time, a place, a tag, a typo or other capitals.
func (w *writer) vary(m Message) Message {
	text := m.Text
	if m.Stance != Warning && !strings.HasSuffix(text, "?") && w.chance(0.07) {
		text += " " + w.expand(Message{Text: w.inLanguageOf(text, "$since", "$desde")}).Text
	}
	if body, asks := strings.CutSuffix(text, "?"); w.chance(0.3) && (m.Stance != Chatter || w.chance(0.4)) {
		if place := w.place(text); w.chance(0.7) {
			text = body + " " + place
		} else {
			_, place, _ = strings.Cut(place, " ")
			text = place + w.oneOf(": |, | - | ") + body
		}
		if asks {
			text += "?"
		}
	}
	if m.Stance == Question && w.chance(0.4) {
		text = strings.TrimRight(text, "?") + "?"
	}
	text = w.pad(text, m.Stance)
	for strings.Contains(text, "~") {
		name := w.name()
		text = strings.Replace(text, "~", strings.ToUpper(name[:1])+name[1:], 1)
	}
	switch {
	case len(m.Tags) > 0:
	case m.Kinds != 0 && w.chance(0.1) && (m.Stance == Trouble || w.chance(0.4)):
		m.Tags = []string{sense.Kinds[bits.TrailingZeros64(uint64(m.Kinds))]}
	case w.chance(0.05):
		m.Tags = []string{w.name()}
	case w.chance(0.05):
		text += " #" + w.name() + w.oneOf("|Strong|Storm|Now")
	case m.Stance != Trouble && w.chance(0.05):
		// A disaster's hashtag is on every post about it, and reports nothing.
		topic := w.oneOf("flood|fire|quake|rescue|relief|sismo|incendio")
		text += " #" + w.oneOf(topic+"PH|"+topic+"MX|"+w.name()+topic+"|PrayFor"+w.name())
		m.Maybe = anyKind
	}
	m.Text = w.mistype(text)
	return m
}

// pad adds words that change no label, so that the model learns to pass over them.
func (w *writer) pad(text string, stance Stance) string {
	lists := [...]string{"$opener", "$tail", "$alarm", "$plea"}
	if spanish(text) {
		lists = [...]string{"$entrada", "$cola", "$alarma", "$ruego"}
	}
	for i, list := range lists {
		if !w.chance(0.22) || i >= 2 && stance != Trouble {
			continue
		}
		switch words := w.expand(Message{Text: list}).Text; {
		case i%2 == 0:
			text = words + w.oneOf(" |, |: | ") + text
		case !strings.HasSuffix(text, "?"):
			text += w.oneOf(" |, |. ") + words
		}
	}
	return text
}

func (w *writer) mistype(text string) string {
	if w.chance(0.15) {
		text = strings.NewReplacer(",", "", ".", "", ":", "").Replace(text)
	}
	if letters := []rune(text); w.chance(0.25) && len(letters) > 12 {
		switch i := 1 + w.IntN(len(letters)-1); w.IntN(3) {
		case 0:
			letters[i-1], letters[i] = letters[i], letters[i-1]
		case 1:
			letters = slices.Delete(letters, i, i+1)
		default:
			letters = slices.Insert(letters, i, letters[i])
		}
		// A slip in a short word, such as "no", would change the sense.
		if typed := string(letters); !slices.ContainsFunc(strings.Fields(text), func(word string) bool { return len(word) < 5 && !strings.Contains(typed, word) }) {
			text = typed
		}
	}
	if w.chance(0.5) {
		return strings.ToLower(text)
	}
	return text
}

// like returns a message of the given stance, in the language of text.
func (w *writer) like(text string, stance Stance) Message {
	m := pick(w, w.byStance[stance])
	for tries := 0; tries < 20 && spanish(m.Text) != spanish(text); tries++ {
		m = pick(w, w.byStance[stance])
	}
	return m
}

// join returns m with another message before or after it, if the two have a certain label together.
func (w *writer) join(m Message) Message {
	other, glue := w.like(m.Text, Chatter), w.oneOf(". |, |. |! ")
	switch draw := w.Float64(); {
	case m.Stance == Trouble && draw < 0.25:
		other = w.like(m.Text, Trouble)
		m.Kinds, m.Maybe, m.Not = m.Kinds|other.Kinds, m.Maybe|other.Maybe, 0
		m.Danger, m.MaybeDanger = m.Danger || other.Danger, m.MaybeDanger || other.MaybeDanger
	case m.Stance == Trouble && draw < 0.55 && m.Kinds != 0:
		if other = w.like(m.Text, Dispute); other.Kinds == 0 || other.Kinds&(m.Kinds|m.Maybe) != 0 {
			return m
		}
		m.Maybe |= other.Kinds
		if w.chance(0.6) {
			m.Text = other.Text + w.inLanguageOf(m.Text, " but |, but |. however ", " pero |, pero ") + m.Text
			return m
		}
	case m.Stance == Trouble && draw < 0.7:
		other = w.like(m.Text, Question)
	case m.Stance == Trouble && draw < 0.8 && m.Kinds != 0:
		other = w.like(m.Text, Warning)
	case m.Stance == Trouble && m.Kinds == 0:
		return m
	case m.Stance != Trouble && draw < 0.3:
		other = w.like(m.Text, m.Stance)
		m.Kinds |= other.Kinds
	}
	if m.Maybe |= other.Maybe | other.Kinds; w.chance(0.5) {
		m.Text, other.Text = other.Text, m.Text
	}
	if strings.HasSuffix(m.Text, "?") {
		glue = " "
	}
	m.Text += glue + other.Text
	return m
}

// doubt turns a short trouble into hearsay that is passed on, asked about or denied.
func (w *writer) doubt(m Message) Message {
	if w.chance(0.4) {
		m.Text = w.inLanguageOf(m.Text,
			"heard |they say |they saying |heard on the radio |scanner says |my cousin says |someone said |people are saying |news says |word is |apparently ",
			"dicen que |me dijeron que |oí en el radio que |dice mi vecina que |andan diciendo que |al parecer ") + m.Text
		return m
	}
	m.Danger, m.MaybeDanger = false, false
	if w.chance(0.5) {
		m.Stance = Question
		m.Text = strings.Replace(w.inLanguageOf(m.Text,
			"is it true that *?|is it true *|can anyone confirm *?|heard *, is that true?|someone said *. anyone know if thats real?|does anyone know if *|what if *|people are saying *, true or false?",
			"es cierto que *?|es verdad que *|alguien sabe si *?|dicen que *, será verdad?|me dijeron que *, alguien confirma?|qué pasa si *"), "*", m.Text, 1)
		return m
	}
	m.Stance = Dispute
	m.Text = strings.Replace(w.inLanguageOf(m.Text,
		"it is not true that *|they say *. thats false|the post saying * is fake|rumor that * is a lie|heard *, not true, i am here|stop saying *|i said * but i was wrong|false report: *",
		"no es cierto que *|dicen que *, es mentira|es falso que *|andan diciendo que * pero no es verdad|el audio de que * es falso"), "*", m.Text, 1)
	return m
}

// fromLexicon returns a trouble for each entry that states a kind.
func (w *writer) fromLexicon() (messages []Message) {
	for _, k := range w.lexicon.Kinds {
		texts := slices.Concat(k.Words, k.Background)
		for _, thing := range k.Things {
			texts = append(texts, thing+" "+w.oneOf("destroyed|damaged|is broken|destruido|dañado"))
		}
		for _, supply := range k.Supplies {
			texts = append(texts, w.oneOf("we need |need |out of |necesitamos |falta ")+supply)
		}
		for _, subject := range k.Subjects {
			texts = append(texts, subject+" "+k.Signs[0], subject+" "+pick(w, k.Signs))
		}
		for _, text := range texts {
			messages = append(messages, Message{Text: text, Stance: Trouble, Kinds: sense.SetOf(k.Name), MaybeDanger: mayEndanger&sense.SetOf(k.Name) != 0})
		}
	}
	return messages
}

var mayEndanger = sense.SetOf("rescue", "medical", "security", "boat", "missing", "gas")

// rumourLike reports whether text is one short clause that would still read well after "is it true that".
func rumourLike(text string) bool {
	words := strings.Fields(text)
	return len(words) <= 9 && !strings.ContainsAny(text, ",.?") && !slices.ContainsFunc(words, func(word string) bool {
		return slices.Contains(strings.Fields("i im we we're us my our me need please no not dont still mi nos estamos necesitamos tenemos"), word)
	})
}

// blend returns the start of one word of the troubles and the end of another.
func (w *writer) blend() string {
	const letters = 4
	for {
		word := func() []rune { return []rune(pick(w, strings.Fields(pick(w, w.byStance[Trouble]).Text))) }
		if a, b := word(), word(); len(a) > letters+1 && len(b) > letters+1 {
			return strings.ToLower(string(a[:letters]) + string(b[len(b)-letters:]))
		}
	}
}

// fromAnyWords returns troubles of no known kind, in made-up words. They make
// counting the default for words that the model has no view of.
func (w *writer) fromAnyWords() (messages []Message) {
	for range strangers {
		text := w.name()
		for w.chance(0.4) {
			text += " " + w.name()
		}
		if w.chance(0.5) {
			text = w.blend()
		}
		messages = append(messages, Message{Text: text + " " + w.place(w.oneOf("the|el")), Stance: Trouble})
	}
	return messages
}
