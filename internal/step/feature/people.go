package feature

import (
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
	firstNoun

	nounBits = 18
	everyone = firstNoun<<nounBits - 1
	others   = everyone &^ (sender | party)
)

var (
	pronouns = byWord(map[People]string{
		sender:         "i im ive me myself yo estoy sali",
		sender | party: "we weve us ourselves nos nosotros nosotras estamos somos salimos fuimos hemos podemos necesitamos tenemos logramos pudimos",
		somebody:       "he she they hes shes theyre theyve him her them ella ellos ellas",
	})
	// vagueNouns may stand for anyone who was spoken of before.
	vagueNouns = strings.Fields("people ppl person folk family families driver occupant passenger resident patient victim gente persona familia chofer conductor " +
		"elderly senior disabled wheelchair bedridden pregnant adult anciano anciana embarazada")
	// sameNoun gives the nouns that one sender uses for one person.
	sameNoun = byWord(map[string]string{
		"dad": "father daddy papa padre", "mom": "mother mama momma madre", "kid": "child children nino", "baby": "babies infant newborn bebe",
		"grandma": "grandmother granny abuela abuelita", "grandpa": "grandfather abuelo abuelito", "neighbor": "neighbour vecino", "woman": "women lady", "man": "men guy",
	})
)

// byWord turns lists of words into a table of each word's list.
func byWord[T comparable](lists map[T]string) map[string]T {
	table := map[string]T{}
	for value, words := range lists {
		for word := range strings.FieldsSeq(words) {
			table[word] = value
		}
	}
	return table
}

// contractsWe is true of "we're", which folds to "were".
func (t *token) contractsWe() bool {
	return t.own.text == "were" && strings.ContainsFunc(t.raw, isApostrophe)
}

// pronoun returns whom t stands for, if it is a pronoun or a Spanish verb that needs none.
func (t *token) pronoun() People {
	if t.contractsWe() {
		return pronouns["we"]
	}
	return pronouns[t.own.text]
}

// personOf returns whom a noun stands for, or zero if it is no person or a responder.
func personOf(text string) People {
	if symbol, topic := trained.Group(text); symbol != "person" || topic == "responder" {
		return 0
	}
	noun := strings.TrimSuffix(text, "s")
	if slices.Contains(vagueNouns, noun) || slices.Contains(vagueNouns, text) {
		return somebody
	}
	for _, form := range []string{text, noun} {
		if same, ok := sameNoun[form]; ok {
			noun = same
		}
	}
	return firstNoun << (xxhash.Sum64String(noun) % nounBits)
}

// LivesAtStake reports whether f is of a trouble that has People.
func (e *Extractor) LivesAtStake(f *Features) bool {
	return f.Stance == Happening && (f.Danger || f.Kinds&e.sorts.lives != 0)
}

// peopleAtStake returns whom a report is about. A sender who speaks of somebody hurt or
// missing is no victim, but one who is trapped with others is, and speaks for them all.
func (r *reading) peopleAtStake(f *Features, inText int) People {
	var all People
	accompanied := false
	for i := range inText {
		if t := &r.tokens[i]; !t.listed {
			// "stuck on the roof with three kids"
			if accompanied && all == 0 && personOf(t.own.text) != 0 {
				all = sender
			}
			all |= t.pronoun() | personOf(t.own.text)
			accompanied = accompanied || t.own.text == "with" || t.own.text == "con"
		}
	}
	own, third := all&^others, all&others
	caught := f.Kinds&r.sorts.rescue != 0 || f.Kinds&r.sorts.lives == 0
	switch {
	case own != 0 && third != 0 && caught:
		return sender | party
	case third&^somebody != 0:
		return third &^ somebody
	case all != 0:
		return max(own, third)
	case caught:
		return sender
	}
	return somebody
}
