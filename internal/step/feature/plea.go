package feature

import (
	"slices"
	"strings"
)

// A need of help that does not say what for is as grave as a bare "help". Glossed languages come here in English.
var (
	needWords = strings.Fields("need needs needed needing require requires required necesito necesita necesitamos necesitan ocupo ocupamos")
	helpWords = strings.Fields("help assistance ayuda auxilio socorro asistencia")
	sendWords = strings.Fields("send manden mande envien envie")
	// A purposeWord after the help says what it is for. A waiverWord says that nobody has asked for any, if only fillerWords part it from the need.
	purposeWords     = strings.Fields("with con")
	waiverWords      = strings.Fields("no not t dont doesnt never nobody if who whoever anyone anybody you si quien nadie")
	fillerWords      = strings.Fields("longer really still urgently do does may might is are in ever se")
	beingWords       = strings.Fields("am are im estoy estamos")
	emergencyNumbers = strings.Fields("911 112 999")
	// A clause of helpWords and cryWords alone is a cry.
	cryWords = strings.Fields("please pls plz us me someone somebody por favor")
)

func among(words []string) func(token) bool {
	return func(t token) bool { return slices.Contains(words, t.spelling().text) }
}

// asksForHelp reports whether a clause cries for help, or says that some is needed and not what with.
// Bystanders say "send help" too, so that counts only where no trouble explains it, or its sender says that they are there.
func (r *reading) asksForHelp(inText int, unexplained bool) bool {
	for from, to := 0, 0; from < inText; from = to {
		to = r.clauseEnd(from, inText)
		clause := r.tokens[from:to]
		for help, t := range clause {
			triedToCall := among(emergencyNumbers)(t) && !r.inHouse(from+help) && r.anyCue(from, to, cueNot|cueCannot|cueNone)
			if triedToCall && r.senderIsThere(0, inText) && !waivesANeed(clause) {
				return true
			}
			if among(helpWords)(t) && !t.asks && (isCry(clause) || isNeeded(clause, help, unexplained || r.senderIsThere(0, inText))) {
				return true
			}
		}
	}
	return false
}

// waivesANeed reports whether a clause has "no need", "don't need" or the like.
func waivesANeed(clause []token) bool {
	need := slices.IndexFunc(clause, among(needWords))
	return need > 0 && among(waiverWords)(clause[need-1])
}

// senderIsThere reports whether some tokens have "we are", "I am" or the like.
func (r *reading) senderIsThere(from, to int) bool {
	for i := from; i < to; i++ {
		if t := &r.tokens[i]; t.pronoun().HasSender() && (t.contractsWe() || among(beingWords)(*t) || slices.Contains(beingWords, r.after(i).own.text)) {
			return true
		}
	}
	return false
}

func isCry(clause []token) bool {
	return !slices.ContainsFunc(clause, func(t token) bool { return !among(helpWords)(t) && !among(cryWords)(t) })
}

// isNeeded reports whether a clause asks for the help that one of its tokens names.
func isNeeded(clause []token, help int, orSent bool) bool {
	const furthest = 3 // "need some urgent help"
	for need := max(help-furthest, 0); need < min(help+furthest+1, len(clause)); need++ {
		if sendsFor := orSent && need < help && among(sendWords)(clause[need]); !sendsFor && !among(needWords)(clause[need]) {
			continue
		}
		if isWhomToHelp := need > help && clause[need-1].own.text == "in"; isWhomToHelp { // "help those in need"
			continue
		}
		first, last := min(need, help), max(need, help)
		for first > 0 && among(fillerWords)(clause[first-1]) {
			first--
		}
		saysWhatFor := last+1 < len(clause) && among(purposeWords)(clause[last+1])
		if !saysWhatFor && !slices.ContainsFunc(clause[max(first-1, 0):last], among(waiverWords)) {
			return true
		}
	}
	return false
}

// whoAndWhereWords join somebody to their address or their household.
var whoAndWhereWords = strings.Fields("member members his her their is are am s at on in the house home place address lives live su casa esta estan vive viven en la direccion es")

// saysOnlyWhoAndWhere reports whether a text says no more than who somebody is, or where. Many real pleas say little else, so the model
// leans to a danger. But most such texts follow a plea, and as calls of their own they would leave its row without the address.
func (r *reading) saysOnlyWhoAndWhere(inText int) bool {
	for i := range inText {
		if t := &r.tokens[i]; !r.inHouse(i) && t.own.class != number && t.pronoun()|r.person(i) == 0 && !among(whoAndWhereWords)(*t) {
			return false
		}
	}
	return len(r.tags) == 0
}

// isOnlyAName reports whether a text is one word that the lexicon has as a given name or the like, and that brings nothing else to mind.
// A word that it lacks may be a cry in another language.
func (r *reading) isOnlyAName(inText int) bool {
	if inText != 1 || len(r.tags)+len(r.text.Pictures) > 0 || r.glossed.language != nil {
		return false
	}
	w := r.tokens[0].own
	return w.noun && w.sense == sense{} && !w.learnt(r.model).Evokes()
}
