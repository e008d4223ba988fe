package feature

import (
	"math"
	"slices"

	"crest/internal/model/report"
)

// Every phrase of a sampled report crosses a slow link, so there are few, and
// they are short.
const (
	// MaxPhrases is the most phrases that a report yields.
	MaxPhrases = 4
	// maxWeakPhrases is how many a report may have once one of them is weak.
	maxWeakPhrases = 3
	maxListed      = 2
	maxPhraseBytes = 64
	maxPhraseWords = 5
)

// candidate is a run of words that may be a phrase.
type candidate struct {
	from, to int // tokens
	promise  int
	// place is true if the run is surely the name of a place.
	place bool
}

// What makes a run likely to be a name. One with less than strongPromise is weak.
const (
	unknownPromise  = 2
	facilityPromise = 3
	numberPromise   = 2
	capitalPromise  = 3
	tagPromise      = 3
	locatedPromise  = 1
	strongPromise   = 4
)

// readPhrases returns the report's phrases: its subject, and then the best first. told is the token
// that tells of the trouble. The subject is the first name in that clause, or else in the nearest.
func (r *reading) readPhrases(rep *report.Report, told, inText int, stance Stance) []*Phrase {
	var best [MaxPhrases]*Phrase
	phrases := best[:0]
	subject, nearest := 0, math.MaxInt
	add := func(p *Phrase, from, to int, strong bool) {
		same := func(q *Phrase) bool { return q.Names[0] == p.Names[0] }
		if len(p.Names) > 0 && !slices.ContainsFunc(phrases, same) {
			if away := r.pausesBetween(told, from, to)*inText + from; strong && from < inText && away < nearest {
				subject, nearest = len(phrases), away
			}
			phrases = append(phrases, p)
		}
	}
	for _, a := range r.bestAddresses(told, inText) {
		if text := r.spellAddress(a); len(text) <= maxPhraseBytes {
			add(r.listedAddress(r.phrases.get(text, r.newPhrase), a), a.from, a.to, true)
		}
	}
	for _, h := range r.hits {
		// A street places its houses, but is not their name.
		if len(phrases) < maxListed+min(len(r.addresses), 1) && !r.inAddress(h) {
			p := r.listedPhrase(h.place)
			add(p, h.from, h.to, len(p.Names) > 1) // a town is no subject
		}
	}
	for _, a := range r.addresses {
		for i := a.from; i < a.to; i++ {
			r.tokens[i].class = stop
		}
	}
	r.findCandidates()
	r.dropContact(rep, told, len(phrases) > 0)
	if stance == Disputing {
		r.candidates = slices.DeleteFunc(r.candidates, r.onlyNews)
	}
	for _, c := range r.candidates {
		if len(phrases) == MaxPhrases || len(phrases) >= maxWeakPhrases && c.promise < strongPromise {
			break
		}
		add(r.phrases.get(r.spell(c), r.newPhrase), c.from, c.to, c.promise >= strongPromise && !r.tokens[c.from].tag)
	}
	for ; subject > 0 && !phrases[0].Address; subject-- {
		phrases[subject-1], phrases[subject] = phrases[subject], phrases[subject-1]
	}
	return append([]*Phrase(nil), phrases...)
}

// onlyNews reports whether a run is part of what an all-clear says, and no place: "road's clear", "rescued tysm".
// With a name, an all-clear is of that place, and not of its sender's last report.
func (r *reading) onlyNews(c candidate) bool {
	if c.to > r.inBox {
		return false
	}
	run, before := r.tokens[c.from:c.to], r.before(c.from)
	marked := slices.ContainsFunc(run, func(t token) bool { return t.proper || t.tag || t.class == facility || isDigit(t.raw[0]) })
	everyday := !slices.ContainsFunc(run, func(t token) bool { return !t.spelling().learnt(r.model).Everyday })
	placed := r.afterNear(c) || !everyday && (before.class == link || before.own.text == "to")
	trails := r.anyCue(0, c.from, goodNews) && !r.anyCue(c.to, r.clauseEnd(c.to-1, r.inBox), goodNews|cueVerb)
	return !marked && !placed && (everyday || trails) || r.didTheDeed(c)
}

// didTheDeed reports whether a run is who saved somebody or mended something: "the Coast Guard got us", "Red Cross brought food".
func (r *reading) didTheDeed(c candidate) bool {
	verb := c.to
	if r.tokens[c.to-1].own.cue&cueDeed != 0 {
		verb--
	}
	if verb == 0 || r.after(verb-1) == nobody || r.afterNear(c) || c.place {
		return false
	}
	text, object := r.tokens[verb].own.text, r.after(verb).own.text
	if slices.Contains(objectPronouns, object) || object == "it" {
		return true
	}
	return text == "brought" || cueOf(text) == cueDeed && slices.Contains(articles, object)
}

// pausesBetween counts the commas and stops between a token and the run from..to.
func (r *reading) pausesBetween(token, from, to int) (pauses int) {
	for i := min(token+1, to); i <= max(token, from); i++ {
		if r.tokens[i].gap >= comma {
			pauses++
		}
	}
	return pauses
}

// spell writes a run's words with a space between each, or a hyphen where the
// text joins them.
func (r *reading) spell(c candidate) []byte {
	r.buffer = append(r.buffer[:0], r.tokens[c.from].raw...)
	for i := c.from + 1; i < c.to; i++ {
		t, separator := &r.tokens[i], byte(' ')
		if t.gap == joined && !t.tag && t.class != number {
			separator = '-'
		}
		r.buffer = append(append(r.buffer, separator), t.raw...)
	}
	return r.buffer
}

func (r *reading) findCandidates() {
	r.candidates = r.candidates[:0]
	r.dropTitles()
	for i := 0; i < len(r.tokens); {
		t := &r.tokens[i]
		if t.class == stop || t.class == telling || t.class == link || t.class == number && !t.tag || len(t.raw) > maxPhraseBytes {
			i++
			continue
		}
		c := candidate{from: i, to: r.runEnd(i)}
		if c.promise, c.place = r.promise(c); c.promise > 0 {
			r.candidates = append(r.candidates, c)
		}
		i = c.to
	}
	slices.SortStableFunc(r.candidates, func(a, b candidate) int { return b.promise - a.promise })
}

// runEnd returns the end of the run of words that starts at from. Where a text
// uses capitals, a run is either a capitalised name or lower case words, and
// facilities and numbers go with either.
func (r *reading) runEnd(from int) int {
	style := r.tokens[from].style()
	end, words, size := from+1, 1, len(r.tokens[from].raw)
	for i := end; i < len(r.tokens) && r.tokens[i].gap <= space; i++ {
		t := &r.tokens[i]
		size += 1 + len(t.raw)
		if t.class == stop || t.class == telling || size > maxPhraseBytes || words == maxPhraseWords {
			break
		}
		if t.class == link {
			continue
		}
		if i > end && !r.linked(from, end-1, i) || i == end && r.parted(from, i) {
			break
		}
		if own := t.style(); style == caseless {
			style = own
		} else if own != caseless && own != style {
			if last := &r.tokens[end-1]; own == title && last.class == facility && end-1 > from {
				return end - 1 // the facility starts the next name: "viejo puente Pelícano"
			}
			break
		}
		end, words = i+1, words+1
	}
	return end
}

// parted reports whether a name ends before token i although no capital says so.
// An English facility closes its name, and a Spanish one opens it.
func (r *reading) parted(from, i int) bool {
	t, last, next := &r.tokens[i], &r.tokens[i-1], r.after(i)
	if t.listed && last.listed || t.proper && last.shape == title && !next.proper || t.proper && last.proper {
		return false
	}
	// Not every facility that seems to lead does: "at cypress depot zork".
	if t.leads() && next.namesSomething() && r.before(from).as.sense.roles&near == 0 {
		return last.class == unknown || last.class == plain
	}
	closed := last.class == facility && !last.leads() && i-1 > from && r.tokens[i-2].class != modifier
	return closed && (t.class == unknown || t.class == plain) && next.class != facility
}

// style returns the case of the run that t can be in, or caseless for any.
func (t *token) style() letterCase {
	switch {
	case t.proper:
		return title
	case t.shape == lower && !t.tag && t.class != facility && t.class != modifier && t.name != surely:
		return lower
	}
	return caseless
}

// linked reports whether the links between tokens left and right are inside a
// name that starts at from: "Puente de la Cruz", "5th and Main".
func (r *reading) linked(from, left, right int) bool {
	a, b := &r.tokens[left], &r.tokens[right]
	if a.tag && a.class != plain && b.class != plain || b.gap == joined || a.listed && b.listed && r.tokens[left+1].listed {
		return true
	}
	if a.class == facility {
		return left == from && (b.class != facility && b.class != plain || b.proper)
	}
	marked := func(t *token) bool { return t.namesSomething() || isDigit(t.raw[0]) }
	return marked(a) && marked(b) && a.class != number
}

// namesStorm reports whether the words from..to are the name in "Hurricane Ida".
func (r *reading) namesStorm(from, to int) bool {
	return to-from == 1 && r.before(from).as.sense.roles&storm != 0
}

// everyday reports whether a run is only common words or a verb, with no capital that marks a name:
// "es mentira", "Toll Climbs Dramatically". Several such words may be a nickname, unless
// the text shows that its writer would have given that capitals, or gives them to all words.
// In a report of no known kind, a common word may be all that says what happened: "locusts".
func (r *reading) everyday(c candidate) bool {
	for i := c.from; i < c.to; i++ {
		t := &r.tokens[i]
		if t.proper || t.tag || t.class == number || t.class == unknown && !looksLikeVerb(t.own.text) && !r.common(t.own) {
			return false
		}
	}
	last := &r.tokens[c.to-1]
	return c.to-c.from == 1 || last.headline || last.shape == lower && slices.ContainsFunc(r.tokens[:r.inBox], func(t token) bool { return t.proper })
}

// nickname reports whether t, a word of the lexicon, is a name by itself: "el Barril".
func (t *token) nickname() bool {
	return t.shape == title && !t.initial && !t.headline && !t.tag && t.class == plain && t.as.sense.onlyHints()
}

func (r *reading) common(w *word) bool {
	return w.learnable() || r.explained && r.model != nil && w.learnt(r.model).Everyday
}

func (r *reading) afterNear(c candidate) bool {
	before := r.before(c.from)
	return before.as.sense.roles&near != 0 || before.class == link && r.before(c.from-1).as.sense.roles&near != 0
}

// promise scores a run, and says whether it surely names a place. It is 0 for one that has no name, or that only repeats
// a name from the gazetteer.
func (r *reading) promise(c candidate) (promise int, place bool) {
	var has [number + 1]bool
	var capital, listed, news bool
	for i := c.from; i < c.to; i++ {
		t := &r.tokens[i]
		has[t.class] = true
		capital = capital || t.proper || t.shape == title && t.class == unknown
		news = news || !t.listed && t.class != link && (t.class != plain || t.proper)
		listed = listed || t.listed
	}
	first, before := &r.tokens[c.from], r.before(c.from)
	afterNear := r.afterNear(c)
	noPlace := !has[facility] && c.from < r.inBox && (!afterNear && r.everyday(c) || r.namesSpeaker(c, afterNear) || r.isLabel(c, afterNear)) ||
		c.from < r.inBox && (!afterNear || r.isReferredTo(c)) && r.mayBePerson(c) && r.namesPerson(c)
	if r.namesStorm(c.from, c.to) || r.commonplace(c) || r.namesVehicle(c) || listed && !news || c.to-c.from == 1 && !has[unknown] && !has[number] && !first.nickname() || noPlace {
		return 0, false
	}
	promise = 1
	for _, sign := range [...]struct {
		present bool
		worth   int
	}{
		{has[unknown], unknownPromise},
		{has[facility], facilityPromise},
		{has[number], numberPromise},
		{capital, capitalPromise},
		{first.tag, tagPromise},
		{afterNear || before.class == link, locatedPromise},
	} {
		if sign.present {
			promise += sign.worth
		}
	}
	if promise == 1 && !has[modifier] {
		return 0, false // everyday words with nothing to mark them: "nice day"
	}
	return promise, has[facility] && (capital || has[unknown] || has[number] || has[modifier]) || afterNear && capital || c.from >= r.inBox && (capital || has[unknown])
}
