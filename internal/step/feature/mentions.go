package feature

import "slices"

// mention is a word or phrase of the lexicon in a report.
type mention struct {
	sense
	from, to int // tokens
	// clause and sentence count the pauses before the mention.
	clause, sentence int
	// located is true for a place that only says where: "near the bridge".
	located bool
	// landmark is true for the facility in a name: "Pelican Bridge".
	landmark bool
	// doubtful is true for a word that may be part of a name, or no typo.
	doubtful bool
}

// findMentions fills r.mentions, in order.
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
		// "at the mall and bridge is down" has left the place behind.
		m.located = i == nearUntil || inPlace && t.class == facility && (r.before(i).class != link || r.after(i).inName())
		// The avenue in an address says nothing of roads.
		m.located = m.located || t.class == facility && r.inHouse(i)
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
	if phrase, end := r.termAt(m.from); phrase != nil {
		m.sense, m.to = phrase.sense, end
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
	m.doubtful = t.name == perhaps || t.as == t.own.typoOf && t.own.typo == changed && m.words != 0
	m.landmark = t.class == facility && (t.listed || r.before(m.from).inName() || t.leads() && r.after(m.from).inName())
	// In "Bridge Street" only the last facility says what the place is.
	modifies := t.class == facility && r.after(m.from).class == facility && !t.leads()
	return t.name != surely && !modifies && m.sense != sense{}
}

func (t *token) inName() bool { return t.namesSomething() || t.class == modifier || t.name != unlikely }

// termAt returns the longest phrase that starts at token i, and its end.
func (r *reading) termAt(i int) (*term, int) {
	terms := r.tokens[i].as.root.terms
	for n := range terms {
		if end := r.follows(i, terms[n].rest); end > 0 && !r.startsLack(end-1) {
			return &terms[n], end
		}
	}
	return nil, 0
}

// startsLack reports whether a phrase of lack starts at token i. It has the first
// claim on the word: "Oak Road is out of water" is no road out.
func (r *reading) startsLack(i int) bool {
	root := r.tokens[i].as.root
	return root != nil && slices.ContainsFunc(root.terms, func(t term) bool {
		return t.sense.roles == lack && r.follows(i, t.rest) > 0
	})
}

// maxFillers is how many fillers a phrase may have among its words.
const maxFillers = 3

// follows returns the end of the words rest if they come after token i, or 0.
func (r *reading) follows(i int, rest []*word) int {
	for spare := maxFillers; len(rest) > 0; i++ {
		switch t := r.after(i); {
		case t.as.root == rest[0] && t.name != surely, t.class == link && len(t.raw) == 1 && rest[0].class == link: // "corte d luz"
			rest = rest[1:]
		case t.as.strange() && !t.proper && len(rest[0].text) >= minDistinctive && editBetween(t.own.text, rest[0].text) != unrelated: // "no hay pasp"
			rest = rest[1:]
		case t.as.sense.roles&filler != 0 && spare > 0:
			spare--
		default:
			return 0
		}
	}
	return i + 1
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
