package feature

// readContext decides what each word is from its capitals and its neighbours.
func (r *reading) readContext() {
	capitalsMark := r.capitalsMarkNames()
	r.markHeadlines()
	for i := range r.tokens {
		t := &r.tokens[i]
		t.proper = capitalsMark && t.shape == title && !t.initial && !t.tag && !t.headline
	}
	r.resolveWords()
	for i := range r.tokens {
		if t := &r.tokens[i]; t.class == number && !r.bound(i) || r.counts(i) || r.acts(i) {
			t.class = stop
		}
	}
}

// acts reports whether token i is an unknown verb, and not a name that ends like
// one: "cows wandering", but not "at harding" or "sterling bridge".
func (r *reading) acts(i int) bool {
	t, before := &r.tokens[i], r.before(i)
	if t.class != unknown || t.tag || t.shape == title || t.own.listed || t.own.listedAs != 0 || !looksLikeVerb(t.own.text) {
		return false
	}
	return r.after(i).class != facility && before.class != link && before.class != modifier && !before.leads() && before.as.sense.roles&near == 0
}

// counts reports whether token i is a number in words, or an ordinal, that names
// nothing: "two houses", "2nd floor".
func (r *reading) counts(i int) bool {
	t, after := &r.tokens[i], r.after(i)
	return t.class == modifier && isDigit(t.as.key[0]) && after.as.sense.roles&counted != 0 && !after.proper && r.after(min(i+1, len(r.tokens)-1)).class != facility
}

// capitalsMarkNames is false for a text in capitals, or with a capital on every word but its particles.
func (r *reading) capitalsMarkNames() bool {
	const longestParticle = 3
	for i := range r.tokens {
		t := &r.tokens[i]
		if t.shape == lower && !t.tag && (len(t.raw) > longestParticle || t.class != stop && t.class != link) {
			return true
		}
	}
	return false
}

// markHeadlines finds the clauses in headline style: long, in lower case only for their
// grammar, and with capitals where no name would have them.
func (r *reading) markHeadlines() {
	const leastTitles, leastIdle = 5, 2
	for from, to := 0, 0; from < r.inBox; from = to {
		titles, idle, ordinary := 0, 0, false
		for ; to < r.inBox && (to == from || r.tokens[to].gap < comma); to++ {
			switch t := &r.tokens[to]; {
			case t.tag:
			case t.shape == lower:
				ordinary = ordinary || t.class != stop && t.class != link
			case t.shape == title:
				if titles++; to > from && (t.class == stop || t.class == telling || t.own.formOf != nil) {
					idle++
				}
			}
		}
		for i := from; i < to && !ordinary && titles >= leastTitles && idle >= leastIdle; i++ {
			r.tokens[i].headline = true
		}
	}
}

// resolveWords reads inflections, typos and words with two readings.
func (r *reading) resolveWords() {
	for i := range r.tokens {
		if t := &r.tokens[i]; t.class == unknown {
			t.as = r.meant(i)
			t.class = t.as.class
		}
	}
	for i := range r.tokens {
		t := &r.tokens[i]
		if t.as.asModifier == nil {
			continue
		}
		before, after := r.before(i), r.after(i)
		endsName := before.class == unknown || before.class == modifier || before.class == plain && before.shape != lower
		if !endsName && (after.class == unknown || after.class == plain && after.shape == title) {
			t.as, t.class = t.as.asModifier, modifier
		}
	}
}

// meant returns the word of the lexicon that token i stands for, or its own. A
// capitalised name is left alone: "Downing Street" is not down.
func (r *reading) meant(i int) *word {
	t, before, after := &r.tokens[i], r.before(i), r.after(i)
	w := t.own
	name := t.proper || t.shape == title && after.own.class == facility && after.shape == title
	switch {
	case r.standsAsName(i):
	case w.formOf != nil && (!name || w.formOf.translated()):
		return w.formOf
	case w.typoOf == nil:
		return w
	case w.typoOf.class == facility:
		// A name has one facility, so "Marker Street" is no market.
		alone := before.class != facility && after.class != facility
		if t.shape != title && (w.typo > changed || after.class != facility) || alone && (before.namesSomething() || after.namesSomething() || !name && w.typo > changed) {
			return w.typoOf
		}
	case w.typoOf.noun && w.listedAs == 0:
		if w.typo == slipped || len(w.text) >= minTypoLength[changed] {
			return w.typoOf
		}
	case w.listedAs != 0 && (t.shape == title || after.class == facility || before.class == facility && w.typo == changed):
	case w.typo == changed && before.as.sense.roles&near != 0: // "en aragón" is no "apagón"
	case t.shape != title && (w.typo > changed || after.class != facility), !name && w.typo > changed:
		return w.typoOf
	}
	return w
}

// standsAsName reports whether token i stands where a name does, and would
// otherwise be taken for an idle word that it only resembles: "soto mall".
func (r *reading) standsAsName(i int) bool {
	w, before, after := r.tokens[i].own, r.before(i), r.after(i)
	idle := func(as *word) bool {
		return as != nil && (as.class == stop || as.class == plain) && as.sense.kinds() == 0 && as.sense.roles == 0
	}
	onFacility := after.own.class == facility && !after.leads()
	if w.formOf != nil {
		return idle(w.formOf) && onFacility && !looksLikeVerb(w.text) && w.text != w.formOf.text+"s"
	}
	return idle(w.typoOf) && (onFacility || before.leads() || before.as.sense.roles&near != 0 && after == nobody)
}

func (t *token) namesSomething() bool {
	return t.class == unknown || t.shape == title && (t.class == plain || t.class == modifier)
}

// maxLooseDigits is the longest number that can name something after a space.
// A longer one is a phone number or a reference.
const maxLooseDigits = 4

// bound reports whether the number at i names something, as in "Route 9", and
// is not a count or part of a phone number.
func (r *reading) bound(i int) bool {
	t, before, after := &r.tokens[i], r.before(i), r.after(i)
	switch {
	case t.tag:
		if t.gap == joined && len(before.raw) == 1 && (before.class == stop || before.class == link) {
			before.class = plain // "cat-a1"
		}
		return before != nobody || t.gap == sentence && (i+1 == len(r.tokens) || r.tokens[i+1].gap == sentence)
	case t.gap == joined && before != nobody:
		if before.class == stop || before.class == link {
			before.class = plain // "I-10"
		}
		return true
	case len(t.raw) > maxLooseDigits || after.own.class == number:
		return false
	case len(t.raw) == maxLooseDigits && after.class == unknown: // "intersection 6800 Alabonson Rd"
		return false
	}
	count := after.as.sense.roles&counted != 0
	if before.class == facility {
		// "Pier 12 people trapped" names a pier; "the pier 12 people trapped" does not.
		first := r.before(i - 1)
		return !count || first.class == stop || first.class == telling
	}
	// "Delmas 33" is a name, but in "fire 12 Oak Lane" the number is a house's.
	return !count && !after.namesSomething() && (before.class == unknown || before.class == plain && (before.proper || after.class != plain))
}

// markNames finds the words of the lexicon that capitals put inside a name, as
// in "Flood Street" and "Good Hope Church".
func (r *reading) markNames() {
	for i := len(r.tokens) - 1; i >= 0; i-- {
		t := &r.tokens[i]
		if t.class == facility || t.class == link || t.class == number || t.listed {
			continue
		}
		if t.name = r.inName(i); t.name != unlikely && (t.class == telling || t.class == stop) {
			t.class = plain
		}
	}
}

func (r *reading) inName(i int) certainty {
	t, before, after := &r.tokens[i], r.before(i), r.after(i)
	onFacility := after.class == facility && after.shape == title
	led := before.leads() && !r.before(i-1).namesSomething()
	switch {
	case t.shape != title:
		// "water street" and "tree lane"
		if t.class == plain && after.class == facility {
			return perhaps
		}
		// "at rusty Marlin"
		if t.as.noun && after.proper && after.class != stop && (before == nobody || before.class == stop || before.class == link) {
			return surely
		}
		// "muelle gator"
		if t.as.noun && led {
			return perhaps
		}
		// "at broken arrow"
		if s := t.as.sense; s.roles == damage && s.kinds() == 0 && (before.class == link || before.as.sense.roles&near != 0) && after.meaningless() {
			return perhaps
		}
		// "on flood street", but not "on flooded street"
		if t.class == telling && t.as.sense.roles == 0 && !looksLikeVerb(t.own.text) && before.as.sense.roles&near != 0 && r.endsName(i+1) {
			return perhaps
		}
	case r.inSiteName(i) && t.class != telling && t.as.sense.roles == 0:
		return surely // "Fire at Safe Harbor School"
	case t.headline && before.as.sense.roles&near == 0:
	case t.class == plain && t.as.sense.onlyHints() && (t.nickname() && before.class == link || after.proper && after.class != stop && t.initial):
		return surely // "en la Culebra", "Gator Row"
	case t.class == stop:
		opens := after.proper && after.class != stop && before.class != facility
		if t.proper && t.as.sense.roles&^filler == 0 && (opens || led) {
			return surely // "Our Lady Church", "rue Menos"
		}
		if t.as.sense.roles == 0 && after.proper && r.endsName(i+1) {
			return perhaps // "Pass Road" at the start of a sentence
		}
	case t.proper && (onFacility || after.proper && after.name == surely):
		return surely // "Flood Street", "Burning Tree Lane"
	case t.proper && after.proper && after.class == unknown && t.as.sense.roles == 0:
		return perhaps // "Medicine Hat"
	case onFacility, t.proper && (led || before.shape == title && (before.class == unknown || before.class == modifier)):
		return perhaps // "Flooded Street", "calle Fuego", "Sarah Flood"
	}
	return unlikely
}

// inSiteName reports whether token i stands between a word such as "at" and a facility, in a short run of one case.
func (r *reading) inSiteName(i int) bool {
	const maxWords = 3
	shape := r.tokens[i].shape
	inRun := func(t *token) bool {
		return t != nobody && t.shape == shape && t.class != link && t.as.sense.roles&(near|filler|negation) == 0
	}
	from, to := i, i+1
	for i-from < maxWords && inRun(r.before(from)) {
		from--
	}
	for to-from < maxWords && inRun(r.after(to-1)) && r.tokens[to].class != facility {
		to++
	}
	closing := r.after(to - 1)
	return inRun(&r.tokens[i]) && inRun(closing) && closing.class == facility && !closing.leads() && r.before(from).as.sense.roles&near != 0
}

// onlyHints reports whether a word at most suggests a kind, and so is as likely to be a nickname.
func (s *sense) onlyHints() bool {
	return s.hints|s.subjects != 0 && s.words|s.things|s.supplies|s.signs|s.named == 0 && s.roles == 0
}

// meaningless reports whether t is a word that says nothing of kinds or grammar.
func (t *token) meaningless() bool {
	return (t.class == unknown || t.class == plain) && t.as.sense == sense{}
}

// endsName reports whether token i is a facility that follows its name, with no
// more of a name after it.
func (r *reading) endsName(i int) bool {
	if i == len(r.tokens) || r.tokens[i].gap > space || r.tokens[i].class != facility || r.tokens[i].leads() {
		return false
	}
	after := r.after(i)
	return !after.proper && after.class != facility && after.class != number && after.class != modifier
}

// leads reports whether t is a facility in another language than the names'
// own. Those stand before the name ("puente Pelícano"), and English ones after.
func (t *token) leads() bool {
	return t.class == facility && t.as.text != t.as.key && len(t.as.text) > maxAbbreviation
}
