package feature

import (
	"slices"
	"strings"

	trained "crest/internal/step/sense"
)

// narrowlyCalm is the score for danger above which a name may have tipped the verdict.
const narrowlyCalm = -5 * trained.Unit

// direWithoutPlaces reports whether the text is a call for help once the names that only say where are left out.
// The model sums a little doubt from every word, so an added town, or the listing of one, could tip a narrow verdict.
func (r *reading) direWithoutPlaces(inText int) bool {
	dropped := r.placeWords(inText)
	if !slices.Contains(dropped, true) {
		return false
	}
	bare := trained.Text{Tags: r.text.Tags, Emoji: r.text.Emoji}
	moved, pause := make([]int, inText), false
	for i, token := range r.text.Tokens {
		moved[i], pause = len(bare.Tokens), pause || token.Pause
		if !dropped[i] {
			token.Pause, pause = pause, false
			bare.Tokens = append(bare.Tokens, token)
		}
	}
	for _, clue := range r.text.Clues {
		switch {
		case clue.Token >= inText:
			clue.Token += len(bare.Tokens) - inText
		case dropped[clue.Token]:
			continue
		default:
			clue.Token = moved[clue.Token]
		}
		bare.Clues = append(bare.Clues, clue)
	}
	return len(bare.Tokens) > 0 && r.model.Read(&bare).Danger
}

// vehicleSinks reports whether a clause tells of a car or a boat that is going under or adrift now. Somebody may be in it.
func (r *reading) vehicleSinks(inText int) bool {
	const reach = 3
	for from, to := 0, 0; from < inText; from = to {
		to = r.clauseEnd(from, inText)
		if r.tokens[to-1].asks || r.anyCue(from, to, cueNot|cueNone|cuePast) || r.anyWord(from, to, []string{"if", "si", "empty", "vacio", "vacia", "parked", "abandoned"}) {
			continue
		}
		for i := from; i < to; i++ {
			_, topic := r.tokens[i].own.group()
			first, last := max(from, i-reach), min(to, i+1+reach)
			adrift := r.anyWord(i, last, []string{"floating"}) && r.anyWord(i, min(to, last+1), []string{"away"})
			van := r.tokens[i].own.text == "van" && slices.Contains(determiners, r.before(i).own.text) // else a Spanish verb
			if (topic == "car" || topic == "boat" || van) && !r.modifiesNoun(i) && (adrift || r.anyWord(first, last, []string{"sinking", "sinks", "hunde", "hundiendo"})) {
				return true
			}
		}
	}
	return false
}

// modifiesNoun reports whether the subject of a verb is the word after token i: "car prices are".
func (r *reading) modifiesNoun(i int) bool {
	next := r.after(i).own.text
	return next != "" && cueOf(next) == 0 && r.after(i+1).own.text == "are"
}

// saysTrapped reports whether a sender states that they are trapped now. No other clause outweighs that.
func (r *reading) saysTrapped(inText int) bool {
	for i := range inText {
		if r.opensWithTrapped(i, inText) {
			return true
		}
		if t := &r.tokens[i]; !isTrapped(t) || t.asks {
			continue
		}
		from := i
		for slices.Contains([]string{"are", "am", "r", "still", "all"}, r.before(from).own.text) {
			from--
		}
		if r.before(from).pronoun()&sender == 0 || r.before(from).own.text == "i" && from == i {
			continue
		}
		lead := r.before(from - 1).own.text
		supposed := cueOf(lead)&(cueHedge|cueNot|cueNone) != 0 || slices.Contains(unasserting, lead) || slices.Contains(subordinators, lead) && lead != "because" && lead != "porque"
		retold := slices.Contains([]string{"texted", "wrote", "reported", "posted", "messaged"}, lead) &&
			r.anyCue(i, inText, cueSaved|cueSafe) && !r.anyCue(i, inText, cueNot|cueNone|cueCannot|cueStill|cueWant|cueHedge)
		if !supposed && !retold && !r.anyWord(i, r.clauseEnd(i, inText), []string{"traffic", "trafico"}) {
			return true
		}
	}
	return false
}

func isTrapped(t *token) bool {
	return t.own.text == "trapped" || strings.HasPrefix(t.own.text, "atrapad")
}

// opensWithTrapped reports whether token i starts a plea that has no subject: "trapped at Walmart". The name of the place must not
// decide that. One who is only "stuck" there has called if the water is rising.
func (r *reading) opensWithTrapped(i, inText int) bool {
	t, next := &r.tokens[i], r.after(i).own.text
	if _, topic := t.own.group(); topic != "trapped" || cueOf(next) != cuePlace && next != "inside" && next != "under" {
		return false
	}
	to := r.clauseEnd(i, inText)
	pleads := func(t token) bool {
		return t.own.cue&(cueWant|cueStill) != 0 || slices.Contains([]string{"please", "pls", "sos"}, t.own.text)
	}
	if i > 2 || slices.ContainsFunc(r.tokens[:i], func(t token) bool { return !pleads(t) }) || r.tokens[to-1].asks {
		return false
	}
	for at, c := range r.cues(inText) {
		inPlace := r.inHouse(at) || r.after(at).class == facility
		if c&(cueFine|cueSafe|cueSaved|cuePast) != 0 && !inPlace || c&cueOut != 0 && r.before(at).own.cue&(cueHave|cueVerb|cueTaken) != 0 && !r.anyCue(0, at, cueCannot|cueNot|cueWant) {
			return false // the model must judge what came of it
		}
	}
	vague := slices.Contains([]string{"a", "an", "un", "una", "this"}, r.after(i+1).own.text) || r.anyWord(i, min(i+4, to), []string{"traffic", "trafico"})
	byHazard := slices.ContainsFunc(r.mentions, func(m mention) bool { return m.words&(r.sorts.flood|r.sorts.fire) != 0 })
	return isTrapped(t) && (!vague || byHazard) || r.waterRises(inText) // not "trapped in a meeting"
}

func (r *reading) waterRises(inText int) bool {
	for i := range inText {
		if _, topic := r.tokens[i].own.group(); topic == "water" && r.anyCue(i, min(i+4, r.clauseEnd(i, inText)), cueWorse) {
			return true
		}
	}
	return false
}

// placeWords marks the tokens of listed towns, and of the clauses that are only a name.
func (r *reading) placeWords(inText int) []bool {
	marked := make([]bool, inText)
	for _, h := range r.hits {
		if h.to > inText || slices.ContainsFunc(r.tokens[h.from:h.to], func(t token) bool { return t.class == facility }) {
			continue
		}
		if r.before(h.from).as.sense.roles&near != 0 {
			h.from--
		}
		for i := h.from; i < h.to; i++ {
			marked[i] = true
		}
	}
	says := func(t token) bool {
		return !t.listed && t.class != link && (t.shape != title || t.as.sense.words != 0 || t.class == stop || t.class == telling)
	}
	for from, to := 0, 0; from < inText; from = to {
		to = r.clauseEnd(from, inText)
		if slices.ContainsFunc(r.tokens[from:to], says) {
			continue
		}
		for i := from; i < to; i++ {
			marked[i] = true
		}
	}
	return marked
}

// clauseEnd returns the first token after from that follows a pause or is "but", or else limit.
func (r *reading) clauseEnd(from, limit int) int {
	to := from + 1
	for to < limit && r.tokens[to].gap < comma && r.tokens[to].own.cue != cueBut {
		to++
	}
	return to
}
