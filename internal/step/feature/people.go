package feature

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	trained "crest/internal/step/sense"
)

// People is a set of those whom a message speaks of. Beside the sender and their party,
// each noun for a person has a bit by its hash, so that a son is seldom taken for a daughter.
type People uint32

const (
	sender People = 1 << iota
	party
	// somebody is a third person who is given no noun, or a vague one.
	somebody
	// several is set beside third persons who are more than one, so that news of one does not speak for them.
	several
	firstNoun

	nounBits = 24
	// male and female are set beside a third person, if the words show which that is.
	male, female = firstNoun << nounBits, 2 * firstNoun << nounBits
	everyone     = 2*female - 1
	others       = (male - 1) &^ (sender | party)
)

// HasSender reports whether the message speaks of its own sender.
func (p People) HasSender() bool { return p&sender != 0 }

func (p People) nouns() People { return p & others &^ (firstNoun - 1) }

// surelySender reports whether the sender is among those at stake, and not just a witness of others.
func (p People) surelySender() bool { return p.HasSender() && p&others == 0 }

var (
	pronouns = byWord(map[People]string{
		sender:             "i im ive me myself yo estoy sali",
		sender | party:     "we weve us ourselves nos nosotros nosotras estamos somos salimos fuimos hemos podemos necesitamos tenemos logramos pudimos",
		somebody:           "he she hes shes him her ella",
		somebody | several: "they theyre theyve them ellos ellas",
	})
	sexes = byWord(map[People]string{
		male:   "he hes him man guy boy son husband brother uncle dad father daddy grandpa grandfather grandson nephew hombre senor nino hijo esposo marido hermano primo tio papa padre abuelo nieto sobrino",
		female: "she shes her ella woman lady girl daughter wife sister aunt mom mother mama momma grandma grandmother granny granddaughter niece mujer senora nina hija esposa hermana prima tia madre abuela nieta sobrina",
	})
	// vagueNouns may stand for anyone who was spoken of before.
	vagueNouns = strings.Fields("people ppl person folk family families occupant resident patient victim gente persona familia " +
		"elderly senior disabled wheelchair bedridden dementia pregnant adult anciano anciana embarazada")
	// groupNouns stand for several people, though they end like one.
	groupNouns = strings.Fields("people ppl family children men women gente familia")
	// witnessing are the verbs of a sender who only tells of a trouble.
	witnessing = strings.Fields("see saw hear heard think know veo vemos vi oigo oimos escucho escuchamos creo")
	// sameNoun gives the nouns that one sender uses for one person.
	sameNoun = byWord(map[string]string{
		"dad": "father daddy papa padre", "mom": "mother mama momma madre", "kid": "child children nino", "baby": "babies infant newborn bebe",
		"grandma": "grandmother granny abuela abuelita", "grandpa": "grandfather abuelo abuelito", "neighbor": "vecino", "woman": "women lady", "man": "men guy",
	})
)

// byWord turns lists of words into a table of each word's list.
func byWord[T comparable](lists map[T]string) map[string]T {
	table := map[string]T{}
	for value, words := range lists {
		for word := range strings.FieldsSeq(words) {
			if _, isListed := table[word]; isListed { // A map's order would choose, and two nodes would read a text differently.
				panic("two lists have the word " + word)
			}
			table[word] = value
		}
	}
	return table
}

// contractsWe is true of "we're", which folds to "were", and of a "were" that has no other subject.
func (t *token) contractsWe() bool {
	return t.own.text == "were" && (t.opens || strings.ContainsFunc(t.raw, isApostrophe))
}

// pronoun returns whom t stands for, if it is a pronoun or a Spanish verb that needs none.
func (t *token) pronoun() People {
	if t.contractsWe() {
		return pronouns["we"]
	}
	return t.own.pronoun
}

// person returns whom token i stands for, if it is a noun for a person. "Son" is otherwise a Spanish verb.
func (r *reading) person(i int) People {
	text := r.tokens[i].own.text
	if text == "son" && !r.spanishVerb(i) {
		return nounBit(text)
	}
	return r.tokens[i].own.person
}

func (r *reading) spanishVerb(i int) bool {
	return !slices.Contains([]string{"my", "our", "his", "her", "their", "the", "a", "old", "and", "little"}, r.before(i).own.text)
}

// personOf returns whom a noun stands for, or zero if it is no person or a responder.
func personOf(text string) (who People) {
	if symbol, topic := trained.Group(text); (symbol != "person" || topic == "responder") && text != "tia" {
		return 0
	}
	text = trained.Respell(text)
	noun := strings.TrimSuffix(text, "s")
	if noun != text || slices.Contains(groupNouns, text) {
		who = several
	}
	if slices.Contains(vagueNouns, noun) || slices.Contains(vagueNouns, text) {
		return who | somebody
	}
	for _, form := range []string{text, noun} {
		if same, ok := sameNoun[form]; ok {
			noun = same
		}
	}
	return who | nounBit(noun)
}

// withSex adds to some people the sex that a text shows, if they have just one third person. Most glosses say "he" for anyone.
func (r *reading) withSex(p People, inText int) People {
	justOne := p&others != 0 && p&several == 0 && bits.OnesCount32(uint32(p.nouns())) <= 1
	if language := r.glossed.language; !justOne || language != nil && !language.Sexed {
		return p
	}
	var shown People
	for i := range inText {
		if shown |= sexes[trained.Respell(r.tokens[i].own.text)]; r.isSpanishHe(i) {
			shown |= male
		}
	}
	if shown == male|female {
		return p
	}
	return p | shown
}

// isSpanishHe tells "él" from "el" where the accent is left out, by a next word that no article has.
func (r *reading) isSpanishHe(i int) bool {
	t := &r.tokens[i]
	return t.own.text == "el" && (strings.EqualFold(t.raw, "él") || slices.Contains(afterASubject, r.after(i).own.text))
}

var afterASubject = strings.Fields("ya no se si me nos es esta fue sigue")

func nounBit(noun string) People { return firstNoun << (xxhash.Sum64String(noun) % nounBits) }

// LivesAtStake reports whether f is of a trouble that has People.
func (e *Extractor) LivesAtStake(f *Features) bool {
	return f.Stance == Happening && (f.Danger || f.Kinds&e.sorts.lives != 0)
}

// peopleAtStake returns whom a report is about. A sender who speaks of somebody hurt or
// missing is no victim, but one who is trapped with others is, and speaks for them all.
func (r *reading) peopleAtStake(f *Features, inText int) People {
	var spoken, nouns People
	accompanied := false
	for i := range inText {
		t := &r.tokens[i]
		if t.listed {
			continue
		}
		who := r.person(i)
		switch symbol, _ := t.own.group(); {
		case accompanied && spoken|nouns == 0 && who != 0:
			spoken = sender // "stuck on the roof with three kids"
		case symbol == "number" && spoken|nouns == 0 && t.own.text != "1" && t.own.text != "one" && r.after(i).own.cue&cueBad != 0:
			spoken = sender | party // "3 trapped"
		case t.own.text == "couple" || t.own.text == "pareja":
			spoken |= somebody | several
		case who == somebody:
			spoken, who = spoken|who, 0 // "a person" may be the man who is named later
		}
		spoken, nouns = spoken|t.pronoun(), nouns|who
		accompanied = accompanied || t.own.text == "with" || t.own.text == "w" || t.own.text == "con"
	}
	own, third := spoken&^others, cmp.Or(nouns, spoken&others)
	caught := f.Kinds&r.sorts.rescue != 0 || f.Kinds&r.sorts.lives == 0
	switch {
	case own != 0 && third != 0 && caught && r.onlyWitness(inText):
		return sender | party | third
	case own != 0 && third != 0 && caught:
		return sender | party
	case own|third != 0:
		return cmp.Or(third, own)
	case caught && !r.namesVictim(inText):
		return sender
	}
	return somebody
}

// onlyWitness reports whether a sender who speaks of themselves and of others may be out of the trouble: "I can hear them".
// Their own safety then frees nobody.
func (r *reading) onlyWitness(inText int) bool {
	for from, to := 0, 0; from < inText; from = to {
		to = r.clauseEnd(from, min(from+longestClause, inText))
		own := r.anyOwn(from, to) || r.anyWord(from, to, []string{"with", "w", "con"})
		involved := r.anyCue(from, to, cueBad|cueHeight|cueWorse) || r.anyWord(from, to, []string{"us", "nos", "somos"}) ||
			r.anyCue(from, to, cueCannot|cueNot|cueNone) && !r.anyWord(from, to, []string{"him", "her", "them"})
		if own && involved && !r.anyWord(from, to, witnessing) {
			return false
		}
	}
	return true
}
