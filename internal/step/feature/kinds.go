package feature

import (
	"cmp"
	"math/bits"
	"slices"
)

// The strengths of evidence for a kind. A report has every kind with at least
// stated evidence, or failing those the kinds with the strongest, and its backdrop.
const (
	backdrop = iota + 1 // the disaster as a whole
	faint               // damage at a place, as in "closed at Oak Street", or a hint in a name
	hinted              // a hint
	likely              // a kind's word in what may be a name, or damage at a hinted place
	stated              // a kind's word, a damaged thing, a lacking supply or a subject with its sign
	labeled             // any of those in a tag
)

// How many words apart two mentions may be and still belong together.
const (
	damageReach = 6
	signReach   = 5
	lackReach   = 3
	// maxSupplies is the longest list that a word of lack can follow.
	maxSupplies = 6
	// locatedPenalty makes the house the thing in "house near the bridge fell".
	locatedPenalty = damageReach
)

// tally weighs the evidence for each kind.
type tally struct {
	by [labeled + 1]KindSet
	// first is the earliest token that gave a kind its evidence.
	first [64]int
}

func (t *tally) add(kinds KindSet, strength, at int) {
	for rest := kinds; rest != 0; rest &= rest - 1 {
		k := rest.lowest()
		if !t.atLeast(strength).Has(k) || at < t.first[k] && t.by[strength].Has(k) {
			t.first[k] = at
		}
	}
	t.by[strength] |= kinds
}

// addHints lets any other hint outweigh a name's: "Pelican Bridge, smoke everywhere".
func (t *tally) addHints(m *mention) {
	t.add(m.background, backdrop, m.from)
	switch {
	case m.located:
	case m.landmark:
		t.add(m.hints, faint, m.from)
	default:
		t.add(m.hints, hinted, m.from)
	}
}

func (t *tally) atLeast(strength int) (kinds KindSet) {
	for _, set := range t.by[strength:] {
		kinds |= set
	}
	return kinds
}

// explains reports whether the lexicon knows what happened.
func (t *tally) explains() bool { return t.atLeast(hinted)|t.by[backdrop] != 0 }

func (s KindSet) lowest() Kind { return Kind(bits.TrailingZeros64(uint64(s))) }

// result returns the report's kinds and the best of them: the one with the
// strongest evidence, then one that text and tags agree on, then the earliest.
func (t *tally) result() (all KindSet, best Kind) {
	strength := labeled
	for strength > backdrop && t.by[strength] == 0 {
		strength--
	}
	leaders := t.by[strength]
	if agreed := leaders & t.by[stated]; agreed != 0 {
		leaders = agreed
	}
	for ; leaders != 0; leaders &= leaders - 1 {
		if k := leaders.lowest(); best == 0 || t.first[k] < t.first[best] {
			best = k
		}
	}
	return t.atLeast(min(strength, stated)) | t.by[backdrop], best
}

// readKinds returns the evidence for what happened, and turns the words that
// say so into stop words, so that no name includes them.
func (r *reading) readKinds() tally {
	r.findMentions()
	var t tally
	for i := range r.mentions {
		m := &r.mentions[i]
		switch {
		case m.supplies != 0 && r.lacking(i):
			r.state(&t, m, m.supplies|m.words)
			m.roles |= lack // "need water, food and tents"
		case r.negated(i):
		case m.supplies != 0 && r.amongSupplies(i):
			r.state(&t, m, m.supplies|m.words)
		case m.doubtful:
			t.add(m.words, likely, m.from)
			if m.roles&damage != 0 {
				t.add(r.after(m.from).as.sense.things, likely, m.from) // "Collapsed Bridge"
			}
		case m.words != 0:
			r.state(&t, m, m.words)
		case m.signs != 0 && r.readSign(&t, i):
		case r.wholeTag(m) && m.kinds() != 0 && !m.located && m.background == 0:
			r.readTag(&t, m)
		default:
			t.addHints(m)
			if m.roles&damage != 0 {
				r.readDamage(&t, i)
			}
		}
	}
	_, best := t.result()
	r.spendHints(best)
	return t
}

// spendHints keeps the words that hint at the report's kind out of its names, so
// that "#pelicanoutage" is Pelican.
func (r *reading) spendHints(kind Kind) {
	for i := range r.mentions {
		if m := &r.mentions[i]; m.hints.Has(kind) && !m.located && !m.doubtful && !r.tokens[m.from].proper {
			r.spend(m)
		}
	}
}

func (r *reading) state(t *tally, m *mention, kinds KindSet) {
	strength := stated
	if r.tokens[m.from].tag {
		strength = labeled
	}
	t.add(kinds, strength, m.from)
	r.spend(m)
}

// spend keeps a mention's words out of names, except for its facilities.
func (r *reading) spend(m *mention) {
	for i := m.from; i < m.to; i++ {
		if t := &r.tokens[i]; t.class != facility && t.class != link && !t.listed {
			t.class = stop
		}
	}
}

// negated is true only straight after a negation: "no help trapped in attic"
// must keep its kind.
func (r *reading) negated(i int) bool {
	if i == 0 {
		return false
	}
	m, before := &r.mentions[i], &r.mentions[i-1]
	return before.roles&negation != 0 && before.clause == m.clause && m.from == before.to
}

// lacking reports whether mention i is a supply that is said to be wanted.
func (r *reading) lacking(i int) bool {
	m := &r.mentions[i]
	if m.located || m.doubtful {
		return false
	}
	for j := i - 1; j >= 0 && m.from-r.mentions[j].to <= lackReach; j-- {
		before := &r.mentions[j]
		inList := before.supplies != 0 && before.sentence == m.sentence
		if before.roles&lack != 0 && (inList || before.clause == m.clause || before.to == m.from && before.roles&negation == 0) {
			return true
		}
	}
	return r.wantedAfter(i)
}

// amongSupplies reports whether supply i is listed beside one that is always a
// want, as in "food, water, medicine".
func (r *reading) amongSupplies(i int) bool {
	m := &r.mentions[i]
	wanted := func(other *mention, apart int) bool {
		return other.supplies&other.words != 0 && other.sentence == m.sentence && apart <= 1 && other.supplies&m.supplies == 0
	}
	return !m.located && !m.doubtful && !m.landmark && !r.tokens[m.from].tag && r.after(m.to-1).class != telling &&
		(i > 0 && wanted(&r.mentions[i-1], m.from-r.mentions[i-1].to) || i+1 < len(r.mentions) && wanted(&r.mentions[i+1], r.mentions[i+1].from-m.to))
}

// wantedAfter reports whether supply i is in a list such as "water and food
// needed". The word of lack must have no object of its own, as it has in "water
// everywhere need a boat".
func (r *reading) wantedAfter(i int) bool {
	for end := min(i+1+maxSupplies, len(r.mentions)); i+1 < end; i++ {
		m, next := &r.mentions[i], &r.mentions[i+1]
		switch {
		case next.sentence != m.sentence || next.from-m.to > 1:
			return false
		case next.supplies != 0:
			continue
		case next.roles&(lack|negation) != lack || next.clause != m.clause:
			return false
		}
		verb, object := r.tokens[next.from].as, r.after(next.to-1)
		return object == nobody || object.as.sense.roles&near != 0 || verb.root != verb && object.as.sense.kinds() == 0
	}
	return false
}

// readSign credits the kinds that the sign at mention i shares with a subject in
// its clause, and reports whether there are any. A subject that only says
// where, as in "no room at the shelter", is weaker.
func (r *reading) readSign(t *tally, i int) (found bool) {
	m := &r.mentions[i]
	if i+1 < len(r.mentions) {
		// "kids looking for food" are not missing.
		if next := &r.mentions[i+1]; next.from == m.to && next.supplies != 0 && next.subjects&m.signs == 0 {
			return false
		}
	}
	for j := max(i-signReach, 0); j < min(i+signReach+1, len(r.mentions)); j++ {
		other := &r.mentions[j]
		kinds := m.signs & other.subjects
		if kinds == 0 || j == i || other.doubtful || other.clause != m.clause || max(m.from-other.to, other.from-m.to) > signReach {
			continue
		}
		if other.supplies != 0 && r.lacking(j) || r.negated(j) {
			continue
		}
		if other.located || other.landmark {
			t.add(kinds, likely, other.from)
			continue
		}
		r.state(t, other, kinds)
		found = true
	}
	if found {
		r.spend(m)
	}
	return found
}

// readDamage credits the thing that the word of damage at mention i is about:
// the nearest in its clause, with places that only say where coming last.
func (r *reading) readDamage(t *tally, i int) {
	m := &r.mentions[i]
	var thing *mention
	nearest := 0
	for j := max(i-damageReach, 0); j < min(i+damageReach, len(r.mentions)); j++ {
		other := &r.mentions[j]
		distance := max(m.from-other.to, other.from-m.to)
		if other.things == 0 || other.doubtful || other.clause != m.clause || distance > damageReach {
			continue
		}
		switch {
		case other.located, thing != nil && r.leadsTo(thing, other):
			distance += locatedPenalty
		case j > 0 && r.mentions[j-1].things != 0 && r.before(other.from).class == link:
			distance += locatedPenalty / 2 // "puente de la calle Olmo caído"
		case other.landmark:
			distance++ // "Oak Street collapsed house"
		}
		if thing == nil || distance < nearest {
			thing, nearest = other, distance
		}
	}
	switch {
	case thing == nil:
	case !thing.located:
		r.state(t, thing, thing.things)
	case m.hints&^r.vocabulary.vague != 0: // "breach near Pelican Bridge"
	case thing.things&thing.hints != 0 && m.roles&near == 0:
		t.add(thing.things, likely, thing.from)
	case m.roles&near == 0:
		t.add(thing.things, faint, thing.from)
	}
}

// leadsTo reports whether one thing is the way to a later one: "the road to Oak School".
func (r *reading) leadsTo(way, end *mention) bool {
	return slices.Contains(ways, r.after(way.to-1).own.text) && !r.anyCue(way.to, end.from, cueVerb|cueAnd|cueBut)
}

func (r *reading) wholeTag(m *mention) bool {
	return r.tokens[m.from].tag && r.before(m.from) == nobody && r.after(m.to-1) == nobody
}

// readTag reads a tag that is one word of the lexicon. If it could mean several
// kinds, like "water", it agrees with the text where it can. One that does not
// name a kind outright, like "police" or "collapse", yields to the text.
func (r *reading) readTag(t *tally, m *mention) {
	named := m.named &^ r.vocabulary.vague
	if m.hints&^m.named != 0 {
		named = 0
	}
	if kinds := cmp.Or(m.kinds()&t.atLeast(stated), named, m.things&m.hints); kinds != 0 {
		t.add(kinds, labeled, m.from)
	} else if r.tokens[m.from].class == facility {
		t.add(cmp.Or(m.hints, m.things), hinted, m.from)
	} else {
		t.add(cmp.Or(m.named, m.supplies, m.hints, m.things), likely, m.from)
	}
}
