package feature

import "math/bits"

// mention is a word or phrase of the lexicon in a report.
type mention struct {
	sense
	from, to int // tokens
	// clause and sentence count the pauses before the mention.
	clause, sentence int
	// located is true for a place that only says where: "near the bridge".
	located bool
	// doubtful is true for a word that may be part of a name.
	doubtful bool
}

// The strengths of evidence for a kind. A report has every kind with at least
// stated evidence, or failing those the kinds with the strongest.
const (
	faint   = iota + 1 // damage at a place: "closed at Oak Street"
	hinted             // a hint
	likely             // a kind's word in what may be a name, or damage at a hinted place
	stated             // a kind's word, a damaged thing or a lacking supply
	labeled            // any of those in a tag
)

// How many words apart two mentions may be and still belong together.
const (
	damageReach   = 6
	lackReach     = 3
	negationReach = 1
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

func (t *tally) atLeast(strength int) (kinds KindSet) {
	for _, set := range t.by[strength:] {
		kinds |= set
	}
	return kinds
}

func (s KindSet) lowest() Kind { return Kind(bits.TrailingZeros64(uint64(s))) }

// result returns the report's kinds and the best of them: the one with the
// strongest evidence, then one that text and tags agree on, then the earliest.
func (t *tally) result() (all KindSet, best Kind) {
	strength := labeled
	for strength > faint && t.by[strength] == 0 {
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
	return t.atLeast(min(strength, stated)), best
}

// readKinds returns what the report says happened, and turns the words that
// say so into stop words, so that no name includes them.
func (r *reading) readKinds() (KindSet, Kind) {
	r.findMentions()
	var t tally
	for i := range r.mentions {
		m := &r.mentions[i]
		lacking := m.supplies != 0 && r.lacking(i)
		switch {
		case lacking:
			r.state(&t, m, m.supplies|m.words)
			m.roles |= lack // "need water, food and tents"
		case r.negated(i):
		case m.doubtful:
			t.add(m.words, likely, m.from)
		case m.words != 0:
			r.state(&t, m, m.words)
		case r.wholeTag(m) && m.kinds() != 0 && !m.located:
			t.add(r.tagKinds(m, t.atLeast(stated)), labeled, m.from)
		default:
			if !m.located {
				t.add(m.hints, hinted, m.from)
			}
			if m.roles&damage != 0 {
				r.readDamage(&t, i)
			}
		}
	}
	return t.result()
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

func (r *reading) findMentions() {
	r.mentions = r.mentions[:0]
	var clause, sentences, next int
	nearUntil := -1 // the token after the last word such as "at" and its articles
	inPlace := false
	for i := range r.tokens {
		t := &r.tokens[i]
		if t.gap >= comma {
			clause++
			inPlace, nearUntil = false, -1
		}
		if t.gap >= period {
			sentences++
		}
		if i < next {
			continue
		}
		if t.class == link && i == nearUntil {
			nearUntil++
		}
		inPlace = inPlace && t.class != telling && (t.class != stop || i == nearUntil)
		m := mention{from: i, clause: clause, sentence: sentences}
		if !r.match(&m) {
			continue
		}
		m.located = i == nearUntil || inPlace && t.class == facility
		if next = m.to; m.roles&near != 0 {
			inPlace, nearUntil = true, m.to
		}
		r.mentions = append(r.mentions, m)
	}
}

// match fills in the longest word or phrase of the lexicon that starts at m.from.
func (r *reading) match(m *mention) bool {
	t := &r.tokens[m.from]
	if t.as.root == nil {
		return false
	}
	m.sense, m.to = t.as.sense, m.from+1
	if phrase := r.termAt(m.from); phrase != nil {
		m.sense, m.to = phrase.sense, m.to+len(phrase.rest)
		if m.roles&neutral != 0 {
			r.neutralise(m)
			return false
		}
		if t.name == surely || t.listed && t.class != facility {
			return false
		}
		r.spend(m)
		return true
	}
	m.doubtful = t.name == perhaps
	// In "Bridge Street" only the last facility says what the place is.
	modifies := t.class == facility && r.after(m.from).class == facility && t.as.text == t.as.key
	return t.name != surely && !modifies && m.sense != sense{}
}

func (r *reading) termAt(i int) *term {
	terms := r.tokens[i].as.root.terms
next:
	for n := range terms {
		for k, want := range terms[n].rest {
			if t := r.after(i + k); t.as.root != want {
				continue next
			}
		}
		return &terms[n]
	}
	return nil
}

// neutralise makes a phrase such as "gas station" a name like any other.
func (r *reading) neutralise(m *mention) {
	for i := m.from; i < m.to; i++ {
		t := &r.tokens[i]
		if t.class != facility {
			t.name = surely
		}
		if t.class == telling {
			t.class = plain
		}
	}
}

func (r *reading) negated(i int) bool {
	if i == 0 {
		return false
	}
	m, before := &r.mentions[i], &r.mentions[i-1]
	return before.roles&negation != 0 && before.clause == m.clause && m.from-before.to <= negationReach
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
	if i+1 == len(r.mentions) {
		return false
	}
	// "water needed", but not "water everywhere need a boat" or "water, no power"
	after := &r.mentions[i+1]
	if after.roles&(lack|negation) != lack || after.clause != m.clause || after.from-m.to > negationReach {
		return false
	}
	object := r.after(after.to - 1)
	return object == nobody || object.as.sense.roles&near != 0 || object.as.sense.kinds() == 0 && r.tokens[after.from].as.root != r.tokens[after.from].as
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
		if other.located {
			distance += locatedPenalty
		} else if j > 0 && r.mentions[j-1].things != 0 && r.before(other.from).class == link {
			distance += locatedPenalty / 2 // "puente de la calle Olmo caído"
		}
		if thing == nil || distance < nearest {
			thing, nearest = other, distance
		}
	}
	switch {
	case thing == nil:
	case !thing.located:
		r.state(t, thing, thing.things)
	case thing.things&thing.hints != 0 && m.roles&near == 0:
		t.add(thing.things, likely, thing.from)
	case m.roles&near == 0:
		t.add(thing.things, faint, thing.from)
	}
}

func (r *reading) wholeTag(m *mention) bool {
	return r.tokens[m.from].tag && r.before(m.from) == nobody && r.after(m.to-1) == nobody
}

// tagKinds reads a tag that could mean several kinds, such as "water": it
// agrees with the text if it can. A sort of place, such as "school", means none.
func (r *reading) tagKinds(m *mention, inText KindSet) KindSet {
	if r.tokens[m.from].class == facility {
		m.things, m.supplies = 0, 0
	}
	for _, kinds := range []KindSet{m.kinds() & inText, m.named, m.supplies, m.hints} {
		if kinds != 0 {
			return kinds
		}
	}
	return m.things
}
