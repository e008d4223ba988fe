package train

import (
	"cmp"
	"maps"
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
	grammars grammars
	lexicon  *rules.Lexicon
	bySort   map[sort][]Message
	talks    []Talk
	// part is the shard of each list that it writes.
	part int
}

// sort is what messages must share to stand in for one another.
type sort struct {
	stance   Stance
	language string
}

func newWriter(seed uint64, g grammars, corpus []Message) *writer {
	w := &writer{Rand: rand.New(rand.NewPCG(seed, 1)), grammars: g, lexicon: &rules.Default().Lexicon, bySort: map[sort][]Message{}}
	for _, m := range corpus {
		if s := (sort{m.Stance, m.language()}); !m.hasSlots() {
			w.bySort[s] = append(w.bySort[s], m)
		}
	}
	return w
}

// forPart returns a writer of one shard, with dice of its own.
func (w writer) forPart(seed uint64, part int) *writer {
	w.Rand, w.part = rand.New(rand.NewPCG(seed, uint64(part))), part
	return &w
}

// partOf returns w's part of a list.
func partOf[T any](w *writer, all []T) (some []T) {
	for i := w.part; i < len(all); i += shards {
		some = append(some, all[i])
	}
	return some
}

// How many times a round has each message of the corpus, each pattern and each tag, and how many troubles it has in made-up words.
const variants, expansions, tagRepeats, strangers = 2, 20, 3, 1000

// lessons returns w's part of a round.
func (w *writer) lessons(corpus, tags []Message) (all []lesson) {
	for _, m := range w.drafts(corpus) {
		all = append(all, lesson{Message: w.vary(m), earlier: w.unrelatedTo(m)})
	}
	for _, m := range slices.Repeat(partOf(w, tags), tagRepeats) { // These teach which tags say by themselves that a life is in danger.
		all = append(all, lesson{Message: Message{Tags: []string{m.Text}, Maybe: anyKind, Danger: m.Danger}})
	}
	for _, m := range partOf(w, corpus) { // Most words are no such tag.
		if words := strings.Fields(m.Text); m.Stance == Trouble && !m.Danger && m.Kinds&mayEndanger == 0 && m.Kinds != 0 && len(words) > 0 && !m.hasSlots() && w.chance(0.2) {
			all = append(all, lesson{Message: Message{Tags: []string{pick(w, words)}, Maybe: anyKind}})
		}
	}
	return append(all, w.replies(partOf(w, w.talks))...)
}

// drafts returns the corpus, the patterns and the lexicon's entries, some joined or doubted.
func (w *writer) drafts(corpus []Message) (drafts []Message) {
	for _, m := range partOf(w, corpus) {
		for range min(variants+2*strings.Count(m.Text, "/"), 2*expansions) {
			if m.hasSlots() {
				drafts = append(drafts, w.recast(w.expand(m)))
			} else {
				drafts = append(drafts, w.recast(m))
			}
		}
	}
	for _, language := range slices.Sorted(maps.Keys(w.grammars)) {
		for _, pattern := range slices.Repeat(partOf(w, w.grammars[language].patterns), expansions) {
			pattern.Language = language
			m := w.expand(pattern)
			if w.chance(0.25) {
				m = w.join(m)
			}
			drafts = append(drafts, m)
		}
	}
	return slices.Concat(drafts, w.fromAnyWords(), partOf(w, w.fromLexicon()))
}

func (m Message) hasSlots() bool { return strings.Contains(m.Text, "{") }

// recast sometimes joins m to other messages, or doubts it.
func (w *writer) recast(m Message) Message {
	switch draw := w.Float64(); {
	case draw < 0.35:
		return w.join(m)
	case draw < 0.39 && (m.Danger || m.Stance == Chatter):
		return w.bury(m)
	case draw > 0.9 && m.Stance == Trouble && m.Kinds != 0 && w.rumourLike(m):
		return w.doubt(m)
	case draw > 0.75 && m.Danger && w.rumourLike(m):
		return w.advise(m)
	}
	return m
}

// bury puts m among much other talk, which changes no label.
func (w *writer) bury(m Message) Message {
	m.Language = m.language()
	for range 2 + w.IntN(7) {
		other := w.like(m, pick(w, []Stance{Chatter, Chatter, Question, Offer}))
		if m.Maybe |= other.Maybe | other.Kinds; m.Stance == Chatter && other.Stance != Chatter {
			continue
		}
		if w.chance(0.3) {
			m.Text, other.Text = other.Text, m.Text
		}
		m.Text = other.Text + w.oneOf(". |, ") + m.Text
	}
	return m
}

func pick[T any](w *writer, list []T) T { return list[w.IntN(len(list))] }

func (w *writer) oneOf(choices string) string { return pick(w, strings.Split(choices, "|")) }

func (w *writer) chance(p float64) bool { return w.Float64() < p }

func spanish(text string) bool {
	return strings.ContainsAny(text, "áéíóúñ¿") || slices.ContainsFunc(strings.Fields(text), func(word string) bool {
		return slices.Contains([]string{"el", "la", "de", "en", "se", "ya", "hay", "los", "las", "que", "y", "un", "una"}, word)
	})
}

// language tells English from Spanish, which share the corpus's files.
func (m *Message) language() string {
	if m.Language == "" && spanish(m.Text) {
		return "es"
	}
	return cmp.Or(m.Language, "en")
}

// frame returns a choice from a list of the frames of m's language.
func (w *writer) frame(m Message, list string) string {
	return w.expand(Message{Text: list, Language: m.language()}).Text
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

// vary returns m with names filled in, and perhaps a time, a place, a tag, a typo or other capitals.
func (w *writer) vary(m Message) Message {
	text := m.Text
	if m.Language = m.language(); m.Stance != Warning && !strings.HasSuffix(text, "?") && w.chance(0.07) {
		text += " " + w.frame(m, "$since")
	}
	if body, asks := strings.CutSuffix(text, "?"); w.chance(0.3) && (m.Stance != Chatter || w.chance(0.4)) {
		if place := w.frame(m, "$place"); w.chance(0.7) {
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
	if w.chance(0.15) { // What befalls "my mom" may befall Billy.
		text = w.reword(text, m.Language, "$byName", 1)
	}
	text = w.withNames(w.pad(text, m))
	switch {
	case len(m.Tags) > 0:
	case m.Kinds != 0 && w.chance(0.1) && (m.Stance == Trouble || w.chance(0.4)):
		m.Tags = []string{sense.Kinds[bits.TrailingZeros64(uint64(m.Kinds))]}
	case (m.Stance == Chatter || m.Stance == Offer) && w.chance(0.05): // People put these on anything.
		m.Tags = []string{w.oneOf("#SOS|#help|help|urgent|#emergency|ayuda|urgente")}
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
	if m.Text = w.mistype(text, m.Language); w.chance(0.4) {
		m.Text = WithoutAccents(m.Text)
	}
	return m
}

func (w *writer) withNames(text string) string {
	for strings.Contains(text, "~") {
		name := w.name()
		text = strings.Replace(text, "~", strings.ToUpper(name[:1])+name[1:], 1)
	}
	return text
}

// pad adds words that change no label, so that the model learns to pass over them.
func (w *writer) pad(text string, m Message) string {
	for i, list := range [...]string{"$opener", "$tail", "$alarm", "$plea"} {
		if !w.chance(0.22) || i >= 2 && m.Stance != Trouble {
			continue
		}
		switch words := w.frame(m, list); {
		case i%2 == 0:
			text = words + w.oneOf(" |, |: | ") + text
		case !strings.HasSuffix(text, "?"):
			text += w.oneOf(" |, |. ") + words
		}
	}
	for w.chance(0.1) { // words that say nothing to the model
		if word := w.name(); w.chance(0.5) {
			text = word + " " + text
		} else if !strings.HasSuffix(text, "?") {
			text += " " + word
		}
	}
	for rambles := w.chance(0.15); rambles; rambles = w.chance(0.55) {
		if glue := w.oneOf(". |, | "); w.chance(0.5) {
			text = w.frame(m, "$preamble") + glue + text
		} else {
			text += glue + w.frame(m, "$signOff")
		}
	}
	return text
}

// like returns a message of the given stance in m's language, or else an empty one.
func (w *writer) like(m Message, stance Stance) Message {
	if some := w.bySort[sort{stance, m.language()}]; len(some) > 0 {
		return pick(w, some)
	}
	return Message{}
}

// join returns m with another message before or after it, if the two have a certain label together.
func (w *writer) join(m Message) Message {
	m.Language = m.language()
	other, glue := w.like(m, Chatter), w.oneOf(". |, |. |! | ")
	switch draw := w.Float64(); {
	case m.Stance == Trouble && draw < 0.25:
		other = w.like(m, Trouble)
		m.Kinds, m.Maybe, m.Not = m.Kinds|other.Kinds, m.Maybe|other.Maybe, 0
		m.Danger, m.MaybeDanger = m.Danger || other.Danger, m.MaybeDanger || other.MaybeDanger
		m.Dying, m.Steady = m.Dying || other.Dying, m.Steady && (other.Steady || !other.Danger)
	case m.Danger && draw < 0.4:
		other = Message{Text: w.frame(m, "$comfort")}
	case m.Stance == Trouble && draw < 0.55 && m.Kinds != 0:
		if other = w.like(m, Dispute); other.Kinds == 0 || other.Kinds&(m.Kinds|m.Maybe) != 0 {
			return m
		}
		m.Not |= other.Kinds &^ akin(m.Kinds)
		if w.chance(0.6) {
			m.Text = other.Text + w.oneOf(" |, ") + w.frame(m, "$but") + " " + m.Text
			return m
		}
	case m.Stance == Trouble && draw < 0.7:
		other = w.like(m, Question)
	case m.Stance == Trouble && draw < 0.8 && m.Kinds != 0:
		other = w.like(m, Warning)
	case m.Stance == Trouble && m.Kinds == 0:
		return m
	case m.Stance != Trouble && draw < 0.3:
		other = w.like(m, m.Stance)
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
	list := "$passedOn"
	if m.Language = m.language(); w.chance(0.6) {
		m.Danger, m.MaybeDanger, m.Dying, m.Steady = false, false, false, false
		if m.Stance, list = Dispute, "$denied"; w.chance(0.5) {
			m.Stance, list = Question, "$askedAbout"
		}
	}
	m.Text = strings.Replace(w.frame(m, list), "*", m.Text, 1)
	return m
}

// advise turns a short danger into a public warning of what to do if it comes about.
func (w *writer) advise(m Message) Message {
	advice := Message{Stance: Warning, Maybe: anyKind, Language: m.language()}
	advice.Text = strings.Replace(w.frame(m, "$advised"), "*", m.Text, 1)
	return advice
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

// rumourLike reports whether m is one short clause that would still read well after "is it true that".
func (w *writer) rumourLike(m Message) bool {
	words := strings.Fields(strings.ToLower(m.Text))
	return len(words) <= 9 && !strings.ContainsAny(m.Text, ",.?") && !slices.ContainsFunc(w.grammars[m.language()].lists["$personal"], func(word string) bool {
		return slices.Contains(words, strings.TrimSpace(word))
	})
}

// blend returns the start of one word of the troubles and the end of another.
func (w *writer) blend() string {
	const letters = 4
	for {
		word := func() []rune {
			return []rune(pick(w, strings.Fields(w.like(Message{Language: w.oneOf("en|en|es")}, Trouble).Text)))
		}
		if a, b := word(), word(); len(a) > letters+1 && len(b) > letters+1 {
			return strings.ToLower(string(a[:letters]) + string(b[len(b)-letters:]))
		}
	}
}

// fromAnyWords returns troubles of no known kind, in made-up words. They make
// counting the default for words that the model has no view of.
func (w *writer) fromAnyWords() (messages []Message) {
	for range strangers / shards {
		text := w.name()
		for w.chance(0.4) {
			text += " " + w.name()
		}
		if w.chance(0.5) {
			text = w.blend()
		}
		messages = append(messages, Message{Text: text + " " + w.frame(Message{Language: w.oneOf("en|es")}, "$place"), Stance: Trouble})
	}
	return messages
}
