package feature

import (
	"slices"
	"strings"
	"sync"

	trained "crest/internal/step/sense"
)

// Many all-clears are a set phrase that says of nothing in particular that it is over: "resolved, thanks".
// Such a phrase is believed only if it is a whole statement, and nothing else in the text may be news of trouble.

//nolint:misspell // Spanish
var (
	// closings are the set phrases, without their padding.
	closings = strings.Split("they resolved|they sorted|they handled|they took care of|problem fixed|issue fixed|resolved|solved|sorted|sorted out|handled|taken care of|took care of|dealt with|all set|good now|"+
		"mark as resolved|delete this|ya no hay emergencia|pueden cerrar|you can close|u can close|can closed|dont need it now|no help needed|not problem anymore|no longer problem|no longer issue|not issue anymore|ya no hay problema|no longer need help|no longer need assistance|dont need help anymore|ya no necesitamos ayuda|ya no necesito ayuda|ya no ocupamos ayuda|ya no necesitamos nada|ya no ocupamos nada|got help needed|covered now|no longer needed|not needed anymore|no need anymore|no need|no need to come|no need to send anyone|no need to send help|no hace falta que vengan|no necesario que vengan|no longer need|dont need anymore|close report|close request|close ticket|"+
		"delete report|remove report|withdraw report|withdraw request|please delete|can delete|emergency over|crisis over|crisis averted|no longer emergency|"+
		"resuelto|resolvio|resolvimos|solucionado|soluciono|solucionamos|solucionaron|resolvieron|no hace falta|no necesario|ya no vengan|borren", "|")
	// callingOff are no bad news, but alone may only warn helpers away.
	callingOff = strings.Split("dont send anyone|dont send anybody|dont send help|do not send anyone|no manden nadie|no manden ayuda|no vengan|no hay peligro|no danger|no emergency|nothing to worry about|no worries|dont worry|no se preocupen", "|")
	// supplied are the set phrases for a need that was met.
	supplied = strings.Split("plenty now|they delivered|delivered|it arrived|got it all|have what we need|got what we need|got help|help arrived|help came|were helped|someone helped|"+
		"conseguimos|consegui|nos trajeron|nos dieron|ya tenemos|tenemos necesario|llego ayuda|recibimos ayuda|nos ayudaron|nos apoyaron", "|")
	// padding are the words that a closing may have anywhere.
	padding = strings.Fields("it its this that thats one is was has have been got be the my our us we were im i you u r are am all everything everythings now already just " +
		"ok okay please pls plz thanks thank thx ty tysm so much again update issue problem situation matter case report request ticket a an " +
		"ya esta es fue quedo se lo todo el la mi gracias muchas por favor problema asunto caso reporte situacion")
	// gratitude begins thanks, and afterThanks may go on with them or close a span of someTime.
	gratitude   = strings.Fields("tysm tyvm thanx thnx thks tks phew")
	afterThanks = strings.Fields("all you u so very much god goodness guys yall everyone a dios lot ago")
	someTime    = strings.Fields("a an few about half like")
	// citing are the words by which a sender passes on what others claim.
	citing = strings.Fields("call calls marked marks shows showing listed thinks according mensaje aviso segun marcaron marco aparece")
)

// closingWords holds the words of all the set phrases, so that other texts cost nothing.
var closingWords = sync.OnceValue(func() map[string]bool {
	return byWord(map[bool]string{true: strings.Join(slices.Concat(closings, callingOff, supplied, padding), " ")})
})

// isOneOf reports whether the tokens from..to are one of some set phrases, and no question.
func (r *reading) isOneOf(phrases []string, from, to int) bool {
	if to-from > runOn || r.tokens[to-1].asks || slices.ContainsFunc(r.tokens[from:to], func(t token) bool { return !t.own.closes }) {
		return false
	}
	return slices.ContainsFunc(phrases, func(rest string) bool {
		for i := from; i < to; i++ {
			text := r.tokens[i].own.text
			if next, after, _ := strings.Cut(rest, " "); text == next {
				rest = after
			} else if !slices.Contains(padding, text) {
				return false
			}
		}
		return rest == ""
	})
}

// hasClosing reports whether a clause of the text is a closing.
func (r *reading) hasClosing(inText int) bool {
	for from, to := 0, 0; from < inText && inText <= runOn; from = to {
		if to = r.clauseEnd(from, inText); r.isOneOf(closings, from, to) || r.isOneOf(supplied, from, to) {
			return true
		}
	}
	return false
}

// closed is what a closing ends. It is a retraction, except that after a remark it still ends a trouble with no life at stake.
// One that is of its sender, as "we are all set" is, ends only their own needs and perils.
func (k *kindSorts) closed(s *statement) Ending {
	if s.subject&sender != 0 {
		return Ending{Kinds: k.needs | k.evacuation | k.ofParty(s.subject) | 1, Perils: k.fled, People: s.people(), Escaped: true}
	}
	return Ending{Kinds: k.all, Perils: k.lives | 1, People: everyone, Escaped: true}
}

// ofParty returns the kinds that "we" can call off for any of the family. One who is ill is with the sender, as one who is trapped may not be.
func (k *kindSorts) ofParty(who People) KindSet {
	if who&party != 0 {
		return k.medical
	}
	return 0
}

// tellsMore reports whether s may be news of trouble, or a detail that replaces a wrong one: "it is the cafeteria".
func (s *statement) tellsMore() bool {
	return s.mistakes || (s.specific() || s.detailed || s.placed) && !s.has(goodNews|cuePast|cueNot|cueNone|cueCrew) && (!s.has(cueHaven) || !s.has(cueNow|cueTaken))
}

// outweighed reports whether the rest of a text leaves statement i unfit to end anything. A closing or "my mistake" may be of
// whatever else the text tells. And "not true" may be of good news that the text has passed on: "they say it is fixed. Not true".
func outweighed(all []statement, i int) bool {
	s := &all[i]
	if (s.closes || s.supplied || s.has(cueMistaken|cueRetract) && !s.specific()) && slices.ContainsFunc(all, func(other statement) bool { return other.tellsMore() }) {
		return true
	}
	replaces := func(other statement) bool {
		return other.explains && other.specific() && !other.belittles && !other.has(cueHarmless)
	}
	aboutAnother := func(other statement) bool { return other.has(cueRetract) && other.strange }
	if s.has(cueMistaken) && !s.specific() && !s.has(cueRetract|cueOutright) && (slices.ContainsFunc(all, replaces) || slices.ContainsFunc(all, aboutAnother)) {
		return true // "my mistake, it was the rectory"
	}
	if s.supplied && i > 0 && (all[i-1].has(cueRetract) && all[i-1].specific() || all[i-1].about.supplies != 0) {
		return true // "never mind the cots, we found some"
	}
	untrue := s.has(cueNot|cueNone) && s.has(cueTrue)
	return (untrue || s.has(cueUntrue|cueMistaken)) && slices.ContainsFunc(all[:i], func(earlier statement) bool {
		const claims = goodNews &^ (cueHave | cueMistaken | cueRetract)
		return earlier.has(claims) && earlier.has(cueHedge) || untrue && !s.specific() && earlier.has(claims&^(cueUntrue|cueOutright))
	})
}

// doubtsNews reports whether token i passes on the good news of its clause as another's claim, or calls it untrue:
// "the app shows restored", "mentira que ya bajó", "the all clear was a mistake".
func (r *reading) doubtsNews(i, inText int) bool {
	const news = goodNews &^ (cueHave | cueUntrue | cueMistaken)
	text, after, to := r.tokens[i].own.text, r.after(i).own.text, r.clauseEnd(i, min(i+runOn, inText))
	if slices.Contains(citing, text) {
		return after != "off" && r.anyCue(i, to, goodNews) && !r.anyCue(max(i-2, 0), i, cueRetract)
	}
	if cueOf(text)&(cueUntrue|cueMistaken) == 0 {
		return false
	}
	if after == "que" || after == "that" {
		under := r.anyWord(i, to, []string{"bajo"}) && r.anyWord(i, to, []string{"esta", "este"}) // "está bajo el agua"
		return r.anyCue(i, to, news&^(cueOut|cueGone)) && !r.anyCue(i, to, cueBad) && !under
	}
	verb := i - 1
	if r.before(i).own.text == "a" {
		verb--
	}
	return r.before(i) != nobody && verb > 0 && r.tokens[verb].own.cue&(cueVerb|cuePast) != 0 && r.before(verb).own.cue&news&^(cueOut|cueDown|cueGone) != 0
}

// tailOf returns where a clause has no more to say but thanks, or how long ago it was.
func (r *reading) tailOf(from, to int) int {
	end := to
	for i := to - 1; i > from && !r.tokens[i].asks; i-- {
		text := r.tokens[i].own.text
		symbol, _ := trained.Group(text)
		inSpan := r.anyWord(i+1, to, []string{"ago"}) && (symbol == "number" || isDigit(text[0]) || slices.Contains(spans, text) || slices.Contains(someTime, text))
		switch {
		case inSpan, symbol == "thanks", slices.Contains(gratitude, text):
			end = i
		case !slices.Contains(afterThanks, text) || end != to && !r.anyWord(from, i, []string{"thank", "thanks", "gracias"}):
			return end
		}
	}
	return end
}
