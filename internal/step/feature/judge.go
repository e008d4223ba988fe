package feature

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"crest/internal/step/screen"
	trained "crest/internal/step/sense"
)

// The sorts of clue that the model gets, after the strengths of evidence.
const (
	wordClue = labeled + 1 + iota
	thingClue
	supplyClue
	hintClue
	lackClue
	deniedClue
	// leadClue is the lexicon's own choice of the main kind.
	leadClue
)

// maxEmoji is how many different pictures of a text are read.
const maxEmoji = 4

// judge sets f's kinds, stance and danger. The lexicon reads first, and the
// model has the last word, except on tags and the operator's own words.
func (r *reading) judge(f *Features, text string, inText int) (told int) {
	found := r.readBoth(text, inText)
	r.dying, r.explained = false, found.explains()
	if f.Kinds, f.Kind = found.result(); f.Kind != 0 && found.first[f.Kind] < inText {
		told = found.first[f.Kind]
	}
	if r.model == nil || inText == 0 && len(r.text.Pictures) == 0 {
		return told
	}
	v := r.model.Read(&r.text)
	own, changed := r.hideChanged(inText)
	denied := own & r.denied()
	if own &= f.Kinds; changed {
		first := v
		if v = r.model.Read(&r.text); own == 0 || first.Danger {
			v.Trouble, v.Dispute, v.Danger = first.Trouble, first.Dispute, first.Danger
		} else {
			v.Trouble = v.Trouble || !v.Dispute && !strings.Contains(text, "?") && v.Scores[trained.Trouble]+ownDoubt > slices.Max(v.Scores[trained.Dispute:trained.Danger])
		}
	}
	if v.Danger && v.Scores[trained.Danger] < 0 && r.saysOnlyWhoAndWhere(inText) {
		v.Danger = false
	}
	if v.Danger && r.isOnlyAName(inText) {
		v.Trouble, v.Danger = false, false
	}
	if r.MissesCries {
		v.Danger = v.Danger && r.explained && v.Scores[trained.Danger] > sureDanger
	}
	if !v.Danger && (v.Casualty && !r.MissesCries || r.buriesAPlea(inText)) {
		v.Trouble, v.Danger = true, true
	}
	var spared reservation
	if v.Dispute {
		spared = r.checkAllClear(&v, inText)
	}
	switch {
	case denied != 0 && f.Kinds == 0 && !v.Danger: // The model knows nothing of what is denied.
		f.Stance, f.Over, own = Disputing, &Ending{Kinds: denied}, denied
	case v.Trouble:
		f.Danger = v.Danger
	case v.Dispute:
		f.Stance, own = Disputing, own|denied
	default:
		f.Stance = Aside
	}
	if len(r.mentions) == 1 && r.mentions[0].from == 0 && r.mentions[0].to == inText {
		own |= r.mentions[0].words // one entry of the lexicon has no context to turn it
	}
	if !v.Foreign {
		r.chooseKinds(f, &found, &v, own)
	}
	unexplained, ofAPeril := f.Kinds == 0 || f.Guessed, f.Kinds&r.sorts.perils != 0 && f.Stance == Happening
	if (unexplained || ofAPeril) && !f.Danger && !r.MissesCries && r.asksForHelp(inText, unexplained) {
		f.Stance, f.Danger, f.Over = Happening, true, nil
	}
	if f.Stance == Disputing && f.Over == nil {
		if f.Over = r.readEnding(f, &v, spared, inText); f.Over == nil {
			f.Stance = Aside
		}
	}
	r.dying = v.Scores[trained.Dying] > 0
	f.Unread = v.Unread && f.Stance == Happening
	f.PleaChance = r.pleaChance(&v)
	return told
}

// sureDanger is a score that leaves no doubt.
const sureDanger = 3 * trained.Unit

// buriesAPlea reports whether a long text has a clause that is by itself a sure danger.
// That stands, however many calm words are around it.
func (r *reading) buriesAPlea(inText int) bool {
	const long = 20
	for from, to := 0, 0; from < inText && inText > long; from = to {
		to = r.clauseEnd(from, min(from+long, inText))
		if r.model.Score(r.alone(from, r.text.Tokens[from:to]))[trained.Danger] > sureDanger {
			return true
		}
	}
	return false
}

// alone returns some tokens, of which the first is token from, as a text of their own. That holds until the next call.
func (r *reading) alone(from int, tokens []trained.Token) *trained.Text {
	part := &r.part
	part.Reset()
	part.Tokens = append(part.Tokens, tokens...)
	for _, clue := range r.text.Clues {
		if clue.Token -= from; 0 <= clue.Token && clue.Token < len(tokens) {
			part.Clues = append(part.Clues, clue)
		}
	}
	return part
}

// ownDoubt is how far the model may doubt a trouble in the operator's words, and still yield.
const ownDoubt = 3 * trained.Unit

// denied returns the kinds whose words come straight after a negation.
func (r *reading) denied() (kinds KindSet) {
	for i := range r.mentions {
		if r.negated(i) {
			kinds |= r.mentions[i].words
		}
	}
	return kinds
}

// chooseKinds replaces the lexicon's kinds in f. Where the model accepts the kind
// that the lexicon found stated first, that stays the main one: it is the same in
// more of an event's reports than the highest score is.
func (r *reading) chooseKinds(f *Features, found *tally, v *trained.Verdict, own KindSet) {
	known := v.Kinds & r.bridge.known
	lead, best := f.Kind, Kind(0)
	kinds := own | found.by[labeled] | found.by[backdrop] | r.bridge.fromModel(known)
	if known != 0 {
		best = r.bridge.fromModel(v.Main(known)).lowest()
	}
	switch {
	case lead != 0 && found.first[lead] >= len(r.text.Tokens) && (kinds == 0 || v.Guessed): // a tag's hint
		return
	case own.Has(lead), kinds.Has(lead) && found.atLeast(stated).Has(lead):
		best = lead
	case own != 0:
		best = own.lowest()
	case best == 0 && kinds != 0:
		best = kinds.lowest()
	}
	f.Kinds, f.Kind, f.Guessed = kinds, best, best != 0 && !(own|found.atLeast(hinted)|f.Kinds&^found.by[faint]).Has(best)
}

// readBoth returns the lexicon's evidence, and fills r.text for the model.
func (r *reading) readBoth(text string, inText int) tally {
	if r.model == nil {
		return r.readKinds()
	}
	r.addTokens(inText) // before readKinds spends the words
	found := r.readKinds()
	r.addClues(&found)
	r.text.Screen = screen.Read(r.typed[:min(len(r.typed), maxTextBytes)])
	for at, c := range text[:min(len(text), maxTextBytes)] {
		if c > unicode.MaxLatin1 && c != utf8.RuneError && len(r.text.Pictures) < maxEmoji && unicode.Is(unicode.So, c) && !strings.ContainsRune(text[:at], c) {
			r.buffer = utf8.AppendRune(r.buffer[:0], c)
			r.text.Pictures = append(r.text.Pictures, *r.others.get(r.buffer, trained.Picture))
		}
	}
	return found
}

func (r *reading) addTokens(inText int) {
	if r.text.Reset(); r.glossed.language != nil {
		code := r.glossed.language.Code
		for _, word := range r.glossed.source.Words() {
			r.buffer = append(append(append(r.buffer[:0], code...), ' '), word...)
			r.text.Own = append(r.text.Own, *r.others.get(r.buffer, func(key string) *trained.Word { return trained.Foreign(code, key[len(code)+1:]) }))
		}
	}
	for i := range r.tokens {
		t := &r.tokens[i]
		token := trained.Token{Word: trained.Unspelt, Class: t.part(), Pause: t.gap >= comma, Asks: t.asks, InTag: t.tag}
		if slices.ContainsFunc(r.addresses, func(a address) bool { return a.from <= i && i < a.to && t.class == facility }) {
			token.Class = trained.Name // The avenue in an address says nothing of roads.
		}
		switch {
		case t.own.class == number && r.inHouse(i):
			token.Word = r.word("1").learnt(r.model) // which is no year
		case r.isStormAtWork(i):
			token.Word = r.word("storm").learnt(r.model)
		case token.Class != trained.Name:
			token.Word = t.spelling().learnt(r.model)
		}
		if i < inText {
			r.text.Tokens = append(r.text.Tokens, token)
		} else {
			r.text.Tags = append(r.text.Tags, token)
		}
	}
}

// spelling returns the word as typed, or the one that it is a typo of.
func (t *token) spelling() *word {
	if t.as == t.own.typoOf && !t.own.learnable() {
		return t.as
	}
	return t.own
}

func (t *token) part() trained.Class {
	switch s := &t.as.sense; {
	case t.class != facility && t.class != link && (t.listed || t.name == surely || t.proper && t.class == unknown):
		return trained.Name
	case s.words != 0:
		return trained.KindWord
	case s.roles&damage != 0:
		return trained.Damage
	case s.supplies != 0:
		return trained.Supply
	case s.things != 0 || t.class == facility:
		return trained.Thing
	case t.class == stop || t.class == link:
		return trained.Grammar
	}
	return trained.Other
}

// learnt returns w as the model sees it. A word belongs to one Extractor, and so to one model.
func (w *word) learnt(m *trained.Model) *trained.Word {
	seen := w.seen.Load()
	if seen == nil {
		seen = m.Word(w.text)
		w.seen.Store(seen)
	}
	return seen
}

// learnable reports whether w is a real word that only looks like a typo.
func (w *word) learnable() bool { return trained.Grouped(w.text) }

func (r *reading) addClues(found *tally) {
	r.named = 0
	add := func(at, sort int, kinds KindSet) {
		if at < len(r.text.Tokens) {
			r.named |= kinds
		}
		if kinds != 0 {
			r.text.Clues = append(r.text.Clues, trained.Clue{Token: at, Sort: uint8(sort), Kinds: r.bridge.outputs.of(kinds)})
		}
	}
	for i := range r.mentions {
		if m := &r.mentions[i]; !m.located {
			add(m.from, wordClue, m.words)
			add(m.from, thingClue, m.things)
			add(m.from, supplyClue, m.supplies)
			add(m.from, hintClue, m.hints)
			if m.roles&lack != 0 {
				add(m.from, lackClue, m.supplies)
			} else if r.negated(i) {
				add(m.from, deniedClue, m.words)
			}
		}
	}
	var stronger KindSet
	for strength := labeled; strength >= backdrop; strength-- {
		for rest := found.by[strength] &^ stronger; rest != 0; rest &= rest - 1 {
			add(found.first[rest.lowest()], min(strength, trained.Stated), 1<<rest.lowest())
		}
		stronger |= found.by[strength]
	}
	if _, lead := found.result(); lead != 0 {
		add(found.first[lead], leadClue, 1<<lead)
	}
}
