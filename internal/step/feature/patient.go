package feature

import "slices"

// namedSubject returns the first name that opens a clause, may be a person's, and is followed by a verb. With none, from is to.
func (r *reading) namedSubject(inText int) (from, to int) {
	for ; from < inText && r.model != nil; from = r.clauseEnd(from, inText) {
		for from+1 < inText && slices.Contains(interjections, r.tokens[from].own.text) {
			from++
		}
		to = from
		for to < inText && (to == from || r.before(to) != nobody) && r.inPersonsName(to, to == from) {
			to++
		}
		if next := r.after(max(to-1, 0)); to > from && to < inText && next.shape != title && opensPredicate(next) && r.befalls(to, r.clauseEnd(to, inText)) {
			return from, to
		}
	}
	return 0, 0
}

func (r *reading) inPersonsName(i int, first bool) bool {
	t := &r.tokens[i]
	switch {
	case t.listed, t.tag:
		return false
	case first && t.shape == title && (t.own.isTitle || slices.Contains(introductions, t.own.text)):
		return true
	case first && t.shape == title: // "Bill", "Dawn"
		symbol, topic := t.own.group()
		known := symbol != "" && symbol != "will" && topic != "paper" || t.as.sense != sense{} || t.class == facility || t.class == link || t.class == stop && symbol != "will"
		return !known && !looksLikeVerb(t.own.text) && t.pronoun() == 0
	case first:
		return t.class == unknown && !t.own.learnable() && !looksLikeVerb(t.own.text) && !t.own.learnt(r.model).Everyday
	}
	joins := t.own.text == "and" && r.after(i).shape == title
	return joins || t.shape == title && (t.class != facility || t.surname())
}

func opensPredicate(t *token) bool {
	symbol, _ := t.own.group()
	const verbs = cueVerb | cuePast | cueHave | cueNeed | cueBad | cueNot | cueNone | cueCannot | cueStill | cueIdle
	return t.own.cue&verbs != 0 && symbol != "of" && symbol != "to" || t.class == telling || t.class != facility && looksLikeVerb(t.own.text)
}

// befalls reports whether the tokens from..to have a word of some harm or need.
func (r *reading) befalls(from, to int) bool {
	return r.anyCue(from, to, cueBad|cueNeed|cueCannot|cueHeight|cueWorse) || r.anyWord(from, to, []string{"under", "underneath", "debajo"})
}

// namesVictim reports whether the text's trouble is that of somebody with a name.
func (r *reading) namesVictim(inText int) bool {
	from, to := r.namedSubject(inText)
	return r.nameTerm(0, inText) != 0 || to > from && !slices.ContainsFunc(r.mentions, func(m mention) bool { return m.words&^(r.sorts.lives|r.sorts.collapse) != 0 })
}
