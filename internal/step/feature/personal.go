package feature

import (
	"slices"
	"strings"
)

// Many towns are called as people are. So a listed name without a sort of place in it is held to four rules:
//
//   - It is no place where the words around it show a person.
//   - It places a plea for one person, away from its sender, only if the text gives it as a place.
//   - It outweighs a good pin only if the text gives it as a place.
//   - If it may be either, a pin at the cloudlet does not place the plea, since that shows only where the sender is.

//nolint:misspell // Spanish
var (
	// titles come before a person's name, with or without a full stop.
	titles      = append(strings.Fields("miss mister missus doctor pastor reverend senor senora senorita don dona madame monsieur"), shortTitles...)
	shortTitles = strings.Fields("mr mrs ms mx dr rev sr sra srta dra mme")
	// familyWords stand beside a last name: "the Ruiz family", "la familia Ruiz".
	familyWords = strings.Fields("family familia")
	// childWords follow a last name, as relatives do: "the Ruiz girl".
	childWords = strings.Fields("girl girls boy boys baby kid kids child children twins")
	// companyWords come before one who is to be helped, or is with somebody.
	companyWords = strings.Fields("for with and para con y")
)

// isTitle reports whether token i is one of titles, and no part of another name: "Oak Dr", "Biloxi MS", "Colegio Don Bosco".
func (r *reading) isTitle(i int) bool {
	t, before := &r.tokens[i], r.before(i)
	switch {
	case !t.own.isTitle || t.tag || before.own.class == facility:
		return false
	case before.class == stop || before.class == link || before.class == telling || before.own.person != 0:
		return true
	}
	return t.own.text != "dr" && t.own.text != "ms" && (before.shape != title || before.initial)
}

// endsInTitle reports whether the tokens so far end in a title that is cut short, or in a title and an initial. A full stop there ends no sentence.
func (r *reading) endsInTitle() bool {
	last := len(r.tokens) - 1
	t := &r.tokens[last]
	return slices.Contains(shortTitles, t.own.text) && r.isTitle(last) && (t.raw != "MS" || r.before(last).shape != lower) || len(t.raw) == 1 && r.followsTitle(last)
}

// dropTitles keeps each title out of the phrases, unless it is part of what a place is called: "Dr. King Boulevard".
func (r *reading) dropTitles() {
	for i := range r.tokens {
		if t := &r.tokens[i]; r.isTitle(i) && !t.listed {
			was := t.class
			if t.class = stop; r.after(i).class != stop && !r.mayBePerson(candidate{from: i, to: r.runEnd(i + 1)}) {
				t.class = was
			}
		}
	}
}

// followsTitle reports whether a name that starts at token i has a title, and perhaps an initial, before it.
func (r *reading) followsTitle(i int) bool {
	if len(r.before(i).raw) == 1 {
		i--
	}
	return r.before(i) != nobody && r.isTitle(i-1)
}

// fullName returns the run of capitalised or unknown words that a hit is part of.
func (r *reading) fullName(h hit) candidate {
	const mostWords = 4
	belongs := func(t *token) bool {
		return t != nobody && !t.own.isTitle && t.own.person == 0 && t.shape == r.tokens[h.from].shape && (t.class == unknown || t.proper && t.class == plain)
	}
	c := candidate{from: h.from, to: h.to}
	for c.to-c.from < mostWords && belongs(r.before(c.from)) {
		c.from--
	}
	for c.to-c.from < mostWords && belongs(r.after(c.to-1)) {
		c.to++
	}
	return c
}

// isPersonsName reports whether the words of a hit are what somebody is called.
func (r *reading) isPersonsName(h hit) bool {
	c := r.fullName(h)
	switch first := &r.tokens[c.from]; {
	case first.tag, first.own.isTitle, r.hasFacility(c.from, c.to):
		return false
	case c.to > r.inBox:
		return r.followsTitle(c.from)
	}
	return r.isCalledSo(c) || r.isReferredTo(c) || !r.isAfterPlaceWord(c) && (r.isIntroduced(c) || r.isVictim(c))
}

// isCalledSo reports whether a run is a person's name wherever it stands: "near Mrs. Ruiz", "the Ruiz family", "Luis's mother",
// "my son, Luis, is". "The Garza Family Clinic" is none, and "my son, Garza, 12 Oak St" may be none.
func (r *reading) isCalledSo(c candidate) bool {
	before, after := r.before(c.from).own.text, r.after(c.to-1)
	if slices.Contains(familyWords, after.own.text) && r.after(c.to).proper {
		return r.followsTitle(c.from)
	}
	isFamily := slices.Contains(familyWords, after.own.text) && before != "a" || before == "familia"
	hasKin := (before == "the" || owns(r.tokens[c.to-1])) && (after.own.isRelative || slices.Contains(childWords, after.own.text))
	return r.followsTitle(c.from) || isFamily || hasKin || r.isApposed(c) && !r.opensAddress(c.to)
}

// isApposed is true of "my son, Luis,".
func (r *reading) isApposed(c candidate) bool {
	return c.from > 1 && c.to < r.inBox && r.tokens[c.from].gap == comma && r.tokens[c.to].gap == comma && r.isSomebodys(c.from-1)
}

func (r *reading) opensAddress(i int) bool {
	_, ok := r.addressAt(i)
	return ok
}

// isSomebodys reports whether token i is the noun in "my son" or "our little boy".
func (r *reading) isSomebodys(i int) bool {
	const mostBetween = 2
	for j := i; r.person(i) != 0 && i-j <= mostBetween && r.before(j) != nobody; j-- {
		if slices.Contains(possessives, r.before(j).own.text) {
			return true
		}
	}
	return false
}

// isGivenAsPlace reports whether a hit is surely a place: by its sort, by where it is written, or as what has a trouble that no person has.
func (r *reading) isGivenAsPlace(h hit) bool {
	c := r.fullName(h)
	return r.hasFacility(h.from, h.to) || h.from >= r.inBox || r.tokens[h.from].tag || r.inAddress(h) || r.isAfterPlaceWord(c) ||
		r.before(c.from) == nobody && r.after(c.to-1) == nobody && !r.isApposed(c) || r.hasGroundsTrouble(c) || r.isInPlacePhrase(c) ||
		c.from == h.from && c.to == h.to && r.followsWay(c.from) && r.tellsOfAnother(c)
}

// followsWay is true of "to Garza", "from East Garza" and "manden un bote a Garza". It is not of "ayuden a Garza".
func (r *reading) followsWay(i int) bool {
	if r.before(i).class == modifier {
		i--
	}
	way, clause := r.before(i).own.text, r.clauseStart(i)
	if way == "a" {
		return r.callsForHelp(clause, i) || r.anyWord(clause, i, journeys)
	}
	return slices.Contains(ways, way) && !slices.Contains(companyWords, way)
}

// tellsOfAnother reports whether the text says whom it is for, apart from a run: "to Garza, my dad is trapped".
// It does not in "to Luis, my son," or "to Luis, he is my son".
func (r *reading) tellsOfAnother(c candidate) bool {
	const mostBetween = 2
	for i := range r.tokens[:r.inBox] {
		if i >= c.to && r.tokens[i].pronoun() == somebody {
			return false
		}
		endsPhrase := r.after(i) == nobody || slices.Contains(subordinators, r.after(i).own.text)
		explainsRun := i >= c.to && i-c.to <= mostBetween && r.tokens[c.to].gap == comma && endsPhrase
		if !explainsRun && (r.isSomebodys(i) || r.person(i)&several != 0) {
			return true
		}
	}
	return false
}

// mayAct reports whether a run stands where a person's name mostly does: "Luis is", "Luis's room".
func (r *reading) mayAct(c candidate) bool {
	return owns(r.tokens[c.to-1]) || r.after(c.to-1).own.cue&(cueVerb|cuePast|cueCannot) != 0
}

// isInPlacePhrase is true of "in downtown Garza", "Garza resident" and ", Garza LA".
func (r *reading) isInPlacePhrase(c candidate) bool {
	const stateLetters = 2
	before, after := r.before(c.from), r.after(c.to-1)
	hasState := before == nobody && len(after.raw) == stateLetters && after.shape == caseless && r.tokens[c.from].shape == title
	isIn := before != nobody && before.own.person == 0 && r.followsIn(c.from-1) && (!r.mayAct(c) || r.anyPerson(r.clauseStart(c.from), c.from))
	return !owns(r.tokens[c.to-1]) && (isIn || after.own.person != 0 && before.own.text != "the") || hasState
}

func (r *reading) isAfterPlaceWord(c candidate) bool {
	before := r.before(c.from)
	return r.afterNear(c) || before.own.cue&(cuePlace|cueBad) != 0 || before.own.text == "of" || before.own.text == "de" || before.own.class == facility ||
		slices.ContainsFunc(r.addresses, func(a address) bool { return a.to == c.from })
}

// hasGroundsTrouble is true of "Garza is flooded", and not of "Garza needs insulin".
func (r *reading) hasGroundsTrouble(c candidate) bool {
	next := c.to - 1
	for r.after(next).own.cue&(cueVerb|cuePast|cueStill|cueNow|cuePlace) != 0 {
		next++
	}
	return r.after(next).as.sense.words&^(r.sorts.lives|r.sorts.needs) != 0
}

// IsOfOnePerson reports whether one other than its sender is in danger, trapped, hurt or missing.
func (f *Features) IsOfOnePerson() bool { return f.People&others != 0 && f.People&several == 0 }

// dropDoubtfulTowns keeps a plea from being placed, away from its sender, by what may be the name of the one that it is for.
// It leaves the town of a crowd or of the sender: "Garza families are trapped", "we are trapped, come to Garza".
// It reports whether a name that it dropped may as well have been the town.
func (r *reading) dropDoubtfulTowns(f *Features, where Where, isRelayed bool) (mayBeAway bool) {
	r.hits = slices.DeleteFunc(r.hits, func(h hit) bool {
		c := r.fullName(h)
		before := r.before(c.from).own.text
		isCompany := slices.Contains(companyWords, before)
		tellsOfNobody := f.People == sender && !r.anyOwn(0, r.inBox)
		mayBeVictim := f.IsOfOnePerson() || isCompany || r.isApposed(c) || tellsOfNobody && (before == "to" || before != "" && r.mayAct(c))
		isSendersTown := where.Site != nil && !isRelayed && where.Site.Distance(r.gazetteer.At(h.place)) <= int64(coarser*r.gazetteer.extent(h.place))
		isDoubtful := mayBeVictim && !isSendersTown && !r.isGivenAsPlace(h)
		mayBeAway = mayBeAway || isDoubtful && !isCompany && !r.mayAct(c)
		return isDoubtful
	})
	return mayBeAway
}
