package feature

import (
	"slices"
	"strings"

	trained "crest/internal/step/sense"
)

// The model knows a danger by the words of other dangers, and sums calm from every other word. So it is
// least sure of a plea that is put in a way of its own, or among other talk. This file gives those the benefit of the doubt.

const (
	// doubtfulDanger is the score above which a person's trouble is a call, unless it is known to be of a harmless kind.
	doubtfulDanger = -15 * trained.Unit / 4
	// partWords is the most words that are read as one part of a text, and runOn the length past which
	// a clause is taken for several without their stops.
	partWords, runOn = 16, 12
)

// hearPlea makes a call of a text that the model takes for none, if it may well be one.
func (r *reading) hearPlea(f *Features, v *trained.Verdict, inText int) {
	if v.Foreign {
		return
	}
	unexplained := f.Guessed || f.Kinds&^r.sorts.deadly == 0
	hazard := r.hazardIndoors(inText)
	switch {
	case hazard != 0:
		if f.Kinds&hazard == 0 {
			f.Kinds, f.Kind, f.Guessed = hazard, hazard.lowest(), false
		}
	case !v.Dispute && r.vehicleSinks(inText):
	case r.saysLastWords(r.afterGoodNews(v.Dispute, inText), inText):
	case !v.Dispute && unexplained && inText <= 2*runOn && r.doubtsALife(v, inText):
	case r.partIsPlea(r.afterGoodNews(v.Dispute, inText), inText, unexplained && !v.Dispute):
	default:
		return
	}
	f.Stance, f.Danger, f.Over = Happening, true, nil
}

// afterGoodNews returns the first token that no later clause of a dispute can have ended.
func (r *reading) afterGoodNews(dispute bool, inText int) int {
	for i := inText - 1; dispute && i >= 0; i-- {
		if r.tokens[i].own.cue&(goodNews&^cueHave|cuePast) != 0 && !r.anyCue(r.clauseStart(i), i, cueCannot) {
			return r.clauseEnd(i, inText)
		}
	}
	return 0
}

// doubtsALife reports whether the text tells of somebody, and the model is not sure that they are out of danger.
func (r *reading) doubtsALife(v *trained.Verdict, inText int) bool {
	someone, says := false, false
	for i := range inText {
		someone = someone || r.isSomeone(i)
		says = says || !r.onlyWhoOrWhere(i)
	}
	return someone && says && (v.Trouble && v.Scores[trained.Danger] > doubtfulDanger || v.Dire() && v.Scores[trained.Trouble] > -2*trained.Unit)
}

// isSomeone reports whether token i stands for a person, or for what is the sender's. One who is only quoted is nobody.
func (r *reading) isSomeone(i int) bool {
	t, noun := &r.tokens[i], i
	if slices.Contains(possessives, t.own.text) && r.after(i) != nobody {
		noun++
	}
	quoted := r.after(noun).own.text == "says" || r.before(max(noun-1, 0)).own.text == "dice"
	return !quoted && !r.isName(i) && (t.pronoun()|r.person(i) != 0 || slices.Contains(possessives, t.own.text))
}

//nolint:misspell // Spanish
var contacting = strings.Fields("call text ring reach contact phone cell number address name live llame llamen llamenos llamenme marquen telefono numero direccion vivo vivimos")

// onlyWhoOrWhere reports whether token i could be in a message that only says where somebody is, or how to reach them.
func (r *reading) onlyWhoOrWhere(i int) bool {
	t := &r.tokens[i]
	return r.isSomeone(i) || slices.Contains(contacting, t.own.text) || r.partOfName(i) || t.class == facility || t.class == number || t.own.cue&(cuePlace|cueVerb|cueIdle|cueAnd|cueNow) != 0
}

// reaching are the words by which a hazard has got as far as something.
var reaching = strings.Fields("at to over above past reached reaches reaching touching touches covers covered covering a al hasta en sobre tapa tapo cubre cubrio alcanza alcanzo")

// advancing are the other words that may stand between a hazard and what it has reached.
var advancing = strings.Fields("took all right nearly already level levels line comes gets goes went made keeps rises seeped crept rushed poured moved jumped llega va viene pasa paso")

// hazardIndoors returns the flood or fire that has reached something that may be where people live. The things in
// a home are too many to list, so that is whatever the reader does not know as something else.
func (r *reading) hazardIndoors(inText int) KindSet {
	const reach = 5
	for i := range inText {
		var hazard KindSet
		switch _, topic := r.tokens[i].own.group(); topic {
		case "water", "flood":
			hazard = r.sorts.flood
		case "fire":
			hazard = r.sorts.fire
		}
		if hazard == 0 || !r.isSubject(i) || r.onlyModifies(i) {
			continue
		}
		to := r.clauseEnd(i, min(i+2*reach, inText))
		const otherNews = cueNot | cueNone | cueHedge | cuePast | cueDown | cueQuelled | cueOut | cueFine | cueSafe | cueMended | cueWorking
		if r.tokens[to-1].asks || r.anyCue(i, to, otherNews) || r.anyWord(i+1, min(i+3, to), []string{"back", "gone", "volvio", "regreso"}) {
			continue
		}
		if r.after(i).own.text == "took" && (r.anyPerson(i+2, min(i+4, to))) {
			return hazard
		}
		for at := i + 2; at < min(i+reach+1, to); at++ {
			if slices.Contains(reaching, r.tokens[at].own.text) && r.isHousehold(at+1, to) {
				return hazard
			}
		}
	}
	return 0
}

// isSubject reports whether token i opens its clause, but for an article or a word that joins two statements.
func (r *reading) isSubject(i int) bool {
	if slices.Contains(articles, r.before(i).own.text) {
		i--
	}
	return !r.isName(i) && (r.before(i) == nobody || r.before(i).own.cue&(cueAnd|cueBut|cueNow) != 0)
}

// onlyModifies reports whether token i may only say what sort of thing the next word is: "water pickup", "fire crews".
func (r *reading) onlyModifies(i int) bool {
	next := r.after(i)
	text := next.own.text
	verb := cueOf(text)&(cueVerb|cueNow|cueStill|cueWorse|cueHave|cueBack|cueBad|cueHeight) != 0 || slices.Contains(reaching, text) || slices.Contains(advancing, text)
	_, topic := trained.Group(text)
	return !verb && (!strings.HasSuffix(text, "ing") || topic == "offer") && cueOf(text)&(cueIdle|cuePlace) == 0 && topic != "water" && topic != "flood"
}

// isHousehold reports whether the words from..to start with "the" or "my" and a thing that may be in a home.
func (r *reading) isHousehold(from, to int) bool {
	if from >= to || !slices.Contains(determiners, r.tokens[from].own.text) {
		return false
	}
	household := false
	for i := from + 1; i < to && r.tokens[i].class != link && r.tokens[i].class != stop; i++ {
		t := &r.tokens[i]
		symbol, topic := t.own.group()
		switch {
		case r.isName(i), t.class == facility, t.class == number:
			return false
		case topic == "furniture", topic == "body", r.person(i) != 0, trained.Evokes(t.own.text, "goods"):
			return true
		}
		household = symbol == "" && t.as.sense.kinds() == 0 && !trained.Evokes(t.own.text)
	}
	return household
}

// partIsPlea reports whether some words that tell of a person are a call when they are read without the rest.
// If the rest says what the trouble is, a bare "please help" is none, and the model must be sure.
func (r *reading) partIsPlea(first, inText int, unexplained bool) bool {
	for from, to := first, 0; from < inText; from = to {
		to = r.clauseEnd(from, inText)
		for start := from; start < to; start++ {
			opensPart := start == from && (r.tokens[from].gap >= period || inText > runOn) || to-from > runOn && r.opensStatement(start)
			if !opensPart {
				continue
			}
			end := r.sentenceEnd(start, min(start+partWords, inText))
			if end-start == inText || !r.tellsOfSomeone(start, end, unexplained) {
				continue
			}
			v := r.readPart(start, end)
			if v.Danger && !v.Foreign && (v.Scores[trained.Danger] > trained.Unit || unexplained && r.isOwn(start, end)) {
				return true
			}
		}
	}
	return false
}

// opensStatement reports whether token i may be the first of a sentence that lacks its stop.
func (r *reading) opensStatement(i int) bool {
	_, topic := r.tokens[i].own.group()
	before := r.before(i).own.text
	supposed := cueOf(before)&(cueHedge|cueNot|cueNone) != 0 || slices.Contains(unasserting, before)
	return !supposed && (topic == "we" || topic == "plea")
}

// sentenceEnd returns the first token after from that starts a sentence, or else limit.
func (r *reading) sentenceEnd(from, limit int) int {
	to := from + 1
	for to < limit && r.tokens[to].gap < period {
		to++
	}
	return to
}

func (r *reading) tellsOfSomeone(from, to int, bareWillDo bool) bool {
	someone, says := false, false
	for i := from; i < to; i++ {
		asks := r.tokens[i].own.cue&(cueWant|cueWorse) != 0
		someone = someone || r.isSomeone(i)
		says = says || !r.onlyWhoOrWhere(i) && (bareWillDo || !asks)
	}
	return someone && says
}

// isOwn reports whether the tokens from..to speak of the sender, or of somebody of theirs.
func (r *reading) isOwn(from, to int) bool {
	return r.anyOwn(from, to) || r.anyWord(from, to, possessives)
}

// readPart returns what the model makes of the tokens from..to alone.
func (r *reading) readPart(from, to int) trained.Verdict {
	return r.model.Read(r.alone(from, r.text.Tokens[from:to]))
}

// alone returns some tokens, of which the first is token from, as a text of their own. That holds until the next call.
func (r *reading) alone(from int, tokens []trained.Token) *trained.Text {
	part, to := &r.part, from+len(tokens)
	part.Reset()
	part.Tokens = append(part.Tokens, tokens...)
	for _, clue := range r.text.Clues {
		if from <= clue.Token && clue.Token < to {
			clue.Token -= from
			part.Clues = append(part.Clues, clue)
		}
	}
	return part
}
