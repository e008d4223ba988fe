package feature

import (
	"regexp"
	"slices"
	"strings"
)

// Someone who expects to die often names no danger, and the model takes their words of love for small talk.
// Those come in a few forms, which are matched on one clause's words.

// mortal has a word of each form, so that other texts cost nothing.
var mortal = byWord(map[bool]string{true: `die survive alive live make last final love loved goodbye
	morir morimos muero sobrevivir sobrevivo sobrevivimos sobrevivamos salir salgo salimos salgamos pasemos pasamos ultimo ultimas amo amamos quiero queremos`})

//nolint:misspell // Spanish
const (
	oneself = `\b(i|im|ill|we)`
	// helping is what may stand between a subject and its verb, such as "am not going to".
	helping = `( (am|are|r|will|ll|may|might|could|can|all|both|do|going|gonna|about|to|think|i|we|im|probably|really|ever|just))*`
	doubted = `(\b(not sure|dont know|dont think|doubt)( if| that| whether)? (i|im|ill|we)` + helping + `|` + oneself + helping + ` (not|arent|wont|dont|never)` + helping + `)`
	loved   = `((my|our) \w+( and \w+)?|mom|mum|mama|dad|her|him|them|everyone|everybody)`
)

//nolint:misspell // Spanish
var lastWords = regexp.MustCompile(strings.Join([]string{
	// Their own death, which no "of" or "for" makes a figure of speech.
	oneself + helping + ` die( (in |out |up |down )?(here|tonight|today|soon|if|unless|please)\b|$)`,
	`\b(me|nos) (voy a|vamos a|puedo|podemos) morir( (aqui|si)\b|$)`, `\bsi (me muero|muero|(nos )?morimos)\b`,
	// Doubt that they will live.
	doubted + ` (survive|be alive|live (through|to see)|make it( (out|through|tell|please)\b|$))`,
	`\bno (creo que |se si )?(voy a |vamos a )?(sobreviv(ir|o|imos|amos)|(sal(ir|go|imos|gamos)|pas[ae]mos) de esta( noche\b|$))`,
	// A message that says it is the last, and not only for today.
	`\b(is|are|be) (\w+ )?(my|our) (last|final) (words|message|text|goodbye)$`, `\b(es|son|ser|sea|sean) (mis?|nuestr[oa]s?) ultim(o|as) (palabras|mensaje|adios)$`,
}, "|"))

// farewell is love or a goodbye that others are to pass on. One who is safe sends those too.
//
//nolint:misspell // Spanish
var farewell = regexp.MustCompile(strings.Join([]string{
	`\b(tell|let) ` + loved + `( know)?( that)? (i|we) (\w+ )?loved? (her|him|them)\b`, `\bsay goodbye to ` + loved + ` for (me|us)\b`,
	`\b(diga|digan|digale|diganles?|diles?) a (mis?|nuestr[oa]s?) \w+ que l[oa]s? (amo|amamos|quiero|queremos)\b`,
}, "|"))

// saysLastWords reports whether a clause from the token first on is of someone who expects to die.
func (r *reading) saysLastWords(first, inText int) bool {
	if !slices.ContainsFunc(r.tokens[first:inText], func(t token) bool { return mortal[t.own.text] }) {
		return false
	}
	for from, to := first, 0; from < inText; from = to {
		to = r.clauseEnd(from, inText)
		var words []string
		for _, t := range r.tokens[from:to] {
			if t.contractsWe() || t.own.text == "well" && strings.ContainsFunc(t.raw, isApostrophe) {
				words = append(words, "we")
			} else {
				words = append(words, t.own.text)
			}
		}
		clause, retold := strings.Join(words, " "), r.anyWord(from, to, []string{"thought", "didnt", "pense", "pensamos", "crei"})
		if !retold && !r.onlyDelayed(from, to) && (lastWords.MatchString(clause) || farewell.MatchString(clause) && !r.saysSenderIsSafe(inText)) {
			return true
		}
	}
	return false
}

// onlyDelayed is true of "the road is closed so I won't make it", in a text that tells of no other trouble.
func (r *reading) onlyDelayed(from, to int) bool {
	var kinds KindSet
	for i := range r.mentions {
		kinds |= r.mentions[i].words | r.mentions[i].things | r.mentions[i].supplies
	}
	return kinds == r.sorts.road && r.anyWord(from, to, []string{"so"}) && r.tokens[to-1].own.text == "it"
}

// saysSenderIsSafe reports whether a statement says so outright, and none puts it in doubt.
func (r *reading) saysSenderIsSafe(inText int) bool {
	all := r.statements(r.cues(inText))
	safe := func(s statement) bool { return s.has(cueFine|cueSafe|cueSaved) && s.people()&sender != 0 }
	doubts := func(s statement) bool {
		return s.has(cueNot|cueNone|cueCannot|cueBut|cueBad|cueWorse|cueHeight) || s.has(cueHedge) && s.has(goodNews)
	}
	return slices.ContainsFunc(all, safe) && !slices.ContainsFunc(all, doubts)
}
