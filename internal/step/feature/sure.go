package feature

import (
	"math/bits"
	"slices"
	"strings"

	trained "crest/internal/step/sense"
)

// "Back", "resumed" and "made it" are good news of the power, and bad news of a fire. The model leans to an all-clear wherever it sees
// such a word. So an all-clear needs the grammar too: a clause about a harm must say, in a listed way, that it has left, and one about an
// aid that it has come. Any other clause leaves that sort of trouble standing. journal/a-sure-all-clear.md has the rates of error.

// nature says what would be good news of a thing. "It" and "water" have several.
type nature uint8

const (
	harm      nature = 1 << iota // that it has left
	aid                          // that it has come
	structure                    // that it is sound
	unlisted                     // that it has left, but only if it was the trouble; or that it has come, but only if it was lacked
)

// A word's nature goes by its spelling, or else by its ~topic or symbol in the model's word groups.
var natures = byWord(map[nature]string{
	harm:                   "trouble smell ~cloud ~sewer ~slope ~chemical ~river ~hole ~wire ~tree pain pains dolor sparks chispas hissing slide glow seep seepage breach runoff overflow gang mob",
	aid:                    "~power ~signal ~food ~fuel ~life ~medicine ~tap ~generator corriente phones",
	structure:              "~bridge ~levee ~wall ~perch",
	harm | aid:             "~water ~gas",
	harm | aid | structure: "it",
})

// tone is a set of the parts that words play in what is said of a thing.
type tone uint16

const (
	toneCome   tone = 1 << iota // it is there
	toneLeft                    // it is not
	toneWay                     // it is not, unless a place or an object follows: "over the wall"
	toneTamed                   // it is a harm no more
	toneMended                  // it is as it should be, whatever it is
	toneHedge                   // it is not so yet, or no longer, or not here
	toneVerb                    // a verb that says no more
)

// tones goes by spelling, and else by =symbol.
var tones = byWord(map[tone]string{
	toneCome: `=back =came =open returned returns returning resumed reopened restored recovered restarted reconnected finally here come vino live steady reached made up on started
		restablecido restablecio restablecieron`,
	toneLeft:           "gone stopped ended done quit died dead =nothing paro acabo termino fue paso",
	toneLeft | toneWay: "=out off down over left finished passed away",
	toneTamed:          "=ended clearing retreated calmo dreno working flushing draining dry drying dropped dropping falling fell lower lifting eased faded dissipated settled arrested caught fled custody history bajo seco retiro controlo apago sofocado cerrado",
	toneMended:         "=fine =false =cancel normally properly usable service servicio reabierto buena fixed repaired patched sorted resolved reparado arreglado",
	toneHedge:          "=will =would =likely almost mostly nearly partly supposed soon tomorrow briefly elsewhere else casi",
	toneVerb:           "=is =was =has =been =did =got went goes going comes coming took broke gave let ran cut keeps kept se =still =already =now =again =not",
})

func toneOf(w *word) tone {
	if t, listed := tones[w.text]; listed {
		return t
	}
	return tones["="+w.symbol]
}

// statement is a clause whose subject has a nature.
type statement struct {
	nature nature
	// subject is a token, and from..to is what is said of it.
	subject, from, to int
}

// reservation is what the grammar holds against an all-clear.
type reservation struct {
	// kinds are not ended. Nor is any report, unless it speaks of some things.
	kinds  KindSet
	unless Terms
}

// checkAllClear holds a text that the model takes for an all-clear against the grammar. It returns what the text must not end.
// If its only news is that a harm has come or an aid has left, v becomes a trouble. If that news is only not surely good, it becomes an aside.
func (r *reading) checkAllClear(v *trained.Verdict, inText int) (spared reservation) {
	if r.onlySoundsOver(inText) {
		v.Trouble, v.Dispute = true, false
		return spared
	}
	spared.kinds = r.sparedByLastClause(inText)
	all := r.statements(inText)
	for n, s := range all {
		isSame := func(later statement) bool { return later.subject == s.subject }
		isReplaced := slices.ContainsFunc(all[n+1:], isSame) || r.anyCue(s.to, inText, cueDeed|cueUntrue|cueNone|cueNot)
		comesBack := r.comesBack(s)
		// A gloss has too few of the listed words. Beside a denial or "all is well", a clause tells what was really so.
		if isReplaced || !comesBack && (r.glossed.language != nil && r.lastTone(s) != toneCome || r.anyCue(s.to, inText, cueFine) || r.anyCue(0, s.subject, cueNone|cueNot|cueUntrue)) {
			continue
		}
		unsure := r.unsureOf(s)
		spared.kinds |= r.kindsOfNature(unsure, s)
		isAllNews := s.to == inText && r.isFirstClause(s.subject) && all[0].subject == s.subject
		switch {
		case s.nature == unlisted:
			if unsure != 0 && isAllNews {
				spared.unless = spared.unless.with(r.termOf(s.subject, r.named))
			}
			if isAllNews && r.hasOnlyCome(s) {
				spared.kinds |= r.sorts.comings | r.sorts.breaks | r.sorts.spreading
			}
		case unsure&harm != 0 && comesBack && isAllNews && r.isHighWater(s):
			v.Trouble, v.Dispute, v.Kinds, v.Guessed = true, false, trained.SetOf("flood"), false
		case unsure == harm && comesBack && r.isATrouble(s.subject):
			v.Trouble, v.Dispute = v.Kinds != 0, false
		case unsure == s.nature && isAllNews && bits.OnesCount8(uint8(s.nature)) == 1:
			v.Trouble, v.Dispute = s.nature != harm && v.Kinds != 0 && r.hasLeft(s), false
		}
	}
	return spared
}

// isFirstClause reports whether at most a word such as "update" comes before the clause of token i.
func (r *reading) isFirstClause(i int) bool {
	from := r.clauseStart(i)
	return from == 0 || from == 1 && r.onlyOpens(0)
}

func (r *reading) kindsOfNature(n nature, s statement) (kinds KindSet) {
	if n&harm != 0 {
		kinds |= r.sorts.comings
	}
	if n&aid != 0 {
		kinds |= r.sorts.lacks
	}
	if n&structure != 0 {
		kinds |= r.sorts.breaks
	}
	w := r.tokens[s.subject].spelling()
	if n == s.nature && canFall(r.tokens[s.subject]) {
		kinds |= r.tokens[s.subject].as.sense.kinds() | r.tokens[s.subject].as.sense.subjects
	}
	if isBodily := slices.Contains([]string{"hurt", "vital", "sick", "life", "medicine"}, w.topic) || strings.HasPrefix(w.text, "pain"); isBodily && n != 0 {
		kinds |= r.sorts.medical
	}
	return kinds
}

// unsureOf returns those of a subject's natures for which what is said is no sure good news. The model judges denials by itself.
func (r *reading) unsureOf(s statement) (unsure nature) {
	var said tone
	for i := s.from; i < s.to; i++ {
		said |= r.toneAt(i)
	}
	last := r.lastTone(s)
	switch {
	case r.anyCue(s.from, s.to, cueNot|cueUntrue) || r.anyWord(s.from, s.to, []string{"no"}) && !r.anyWord(s.from, s.to, []string{"more"}):
		return 0
	case said&toneHedge != 0:
		return s.nature
	case said&toneMended != 0, r.anyWord(s.from, s.to, []string{"under"}) && r.anyWord(s.from, s.to, []string{"control"}):
		return 0
	case r.isPassive(s), last == 0 && (r.tokens[s.from].own.cue == cuePast || r.anyWord(s.from, s.to, belittling)):
		return 0 // "The hole has been filled." "The smoke was a barbecue."
	}
	if last&(toneLeft|toneTamed) == 0 {
		unsure |= harm
	}
	if last&toneCome == 0 && !r.anyCue(s.from, s.to, cueOpen) || last&toneLeft != 0 {
		unsure |= aid
	}
	isWorkDone := among(works)(r.tokens[s.subject]) && r.anyWord(s.from, s.to, []string{"done", "finished"})
	if r.hasLeft(s) && !isWorkDone {
		unsure |= unlisted
	}
	isInUse := r.anyWord(s.from, s.to, []string{"open", "opened", "reopened", "abierto", "abrio"}) && r.tokens[s.subject].own.topic != "levee"
	if !isInUse && !r.anyWord(s.from, s.to, standing) || last&toneLeft != 0 {
		unsure |= structure
	}
	return unsure & s.nature
}

var (
	works      = strings.Fields("repair repairs work job fix cleanup")
	belittling = strings.Fields("just only solo")
	standing   = strings.Fields("back survived restored working operating there still sigue")
)

// isPassive reports whether something was done to the subject. People mostly do what helps.
func (r *reading) isPassive(s statement) bool {
	for i := s.from; i+1 < s.to; i++ {
		w, next := r.tokens[i].own, r.tokens[i+1].own
		isDone := strings.HasSuffix(next.text, "ed") && toneOf(next)&^toneTamed == 0 && next.text != "used" || next.text == "cut" || next.text == "put" ||
			next.text == "taken" && r.after(i+1).own.text == "care"
		if w.symbol == "been" && next.text != "back" || (w.cue&(cueVerb|cuePast) != 0 || w.text == "got") && isDone {
			return true
		}
	}
	return false
}

// hasLeft reports whether s ends by saying so, as "is back off" does.
func (r *reading) hasLeft(s statement) bool {
	last := s.to - 1
	for last > s.from && r.tokens[last].own.cue == cueNow {
		last--
	}
	return r.toneAt(last)&toneLeft != 0 && r.tokens[last].own.text != "passed"
}

// lastTone returns that of the last word of s that tells of coming or leaving: "back off" is off.
func (r *reading) lastTone(s statement) (last tone) {
	for i := s.from; i < s.to; i++ {
		t := r.toneAt(i) & (toneCome | toneLeft | toneTamed)
		// In "dried up" and "gone here", the second word says nothing new.
		isIdle := last&(toneLeft|toneTamed) != 0 && t == toneCome && r.tokens[i].own.cue&(cueBack|cueDeed) == 0 || last&toneTamed != 0
		if t != 0 && !isIdle {
			last = t
		}
	}
	return last
}

// toneAt is toneOf, in context.
func (r *reading) toneAt(i int) tone {
	w, before, next := r.tokens[i].spelling(), r.before(i).own.text, r.after(i).own.text
	t := toneOf(w)
	leadsOn := slices.Contains(determiners, next) || slices.Contains([]string{"to", "into", "onto", "through", "toward", "towards", "back"}, next)
	switch {
	case t == toneMended && !r.isName(i):
		return t
	case w.text == "over" && next == "here" && r.before(i).own.cue != cueVerb, w.text == "fue" && before != "se", w.text == "out" && before == "checked":
		return 0
	case slices.Contains([]string{"pulled back", "took off", "gave up", "aired out"}, before+" "+w.text):
		return toneTamed
	case w.text == "up" && slices.ContainsFunc(r.tokens[r.clauseStart(i):i], func(t token) bool { return t.own.topic == "wire" }):
		return toneMended
	case w.text == "its" && next != "way" || w.text == "where" || w.text == "under" || w.text == "su": // "back in its banks"
		return toneTamed
	case r.isName(i), slices.Contains(determiners, before) && w.text != "back":
		return 0
	case w.text == "down" && slices.ContainsFunc(r.tokens[r.clauseStart(i):i], canFall):
		return 0
	case w.text == "on" && r.after(i) != nobody && r.after(i).own.cue&(cueNow|cuePlace) == 0 && next != "for" && next != "here":
		return 0
	case t&toneWay != 0 && slices.Contains(objectPronouns, before), w.text == "over" && before == "all" && !r.anyWord(max(i-3, 0), i, []string{"it", "its"}):
		return 0
	case w.text == "up" && strings.HasSuffix(before, "ed"), w.text == "off" && before == "finished":
		return 0
	case w.text == "off" && next == "the":
		return toneLeft
	case w.text == "cleared" && leadsOn, next == "its", t&toneWay != 0 && (leadsOn || slices.Contains([]string{"took", "taken", "came", "coming"}, before) && w.text != "down"):
		return 0
	case w.text == "out" && next == "of" && r.anyWord(i, i+3, []string{"control", "hand"}):
		return 0
	}
	return t
}

func canFall(t token) bool {
	return t.own.topic == "slope" || t.own.topic == "wire" || t.own.topic == "tree" || t.own.text == "slide"
}

func (r *reading) comesBack(s statement) bool {
	isReturn := func(t token) bool {
		return t.own.symbol == "back" || strings.HasPrefix(t.own.text, "re") && toneOf(t.own) == toneCome
	}
	return r.lastTone(s) == toneCome && slices.ContainsFunc(r.tokens[s.from:s.to], isReturn)
}

// hasOnlyCome reports whether s says that its subject is there, and nothing that is good news of whatever thing.
func (r *reading) hasOnlyCome(s statement) bool {
	isGood := func(t token) bool {
		return t.own.cue&(cueFine|cueOpen) != 0 || toneOf(t.own)&(toneMended|toneTamed) != 0 || among(mending)(t)
	}
	return r.lastTone(s) == toneCome && !slices.ContainsFunc(r.tokens[s.from:s.to], isGood) && !r.isPassive(s)
}

var mending = strings.Fields("reopened restored recovered reconnected")

// isATrouble reports whether token i is one by itself, as a fire is. A river, a sewer or a wire is only at times, so its return is no report.
func (r *reading) isATrouble(i int) bool {
	t := &r.tokens[i]
	return r.natureOf(i) == harm && (t.spelling().symbol == "trouble" || t.spelling().symbol == "smell" || t.as.sense.words != 0)
}

// isHighWater reports whether water is back where no tap is.
func (r *reading) isHighWater(s statement) bool {
	isOfTaps := func(t token) bool {
		return t.own.symbol == "supply" && t.own.topic != "water" || t.own.symbol == "thanks"
	}
	if r.tokens[s.subject].spelling().topic != "water" || r.anyCue(s.from, s.to, cueFine|cueOpen) || slices.ContainsFunc(r.tokens[:s.to], isOfTaps) {
		return false
	}
	rises := r.anyWord(s.from, s.to, []string{"up"}) && r.anyWord(s.from, s.to, []string{"came", "come", "coming"})
	return rises || r.anyCue(s.from, s.to, cueHeight) || r.anyWord(s.from, s.to, []string{"higher", "inside", "adentro", "arriba"})
}

// statements returns those of a text, in order. A clause that opens with its verb, or with "it", goes on about the last subject.
func (r *reading) statements(inText int) (all []statement) {
	if inText > longestClause || slices.ContainsFunc(r.tokens[:inText], func(t token) bool { return t.asks }) {
		return nil
	}
	follows := false
	for from, to := 0, 0; from < inText; from = to {
		for to = from + 1; to < r.clauseEnd(from, inText) && r.tokens[to].own.cue != cueAnd; {
			to++
		}
		s, found := r.statementIn(from, to)
		if story := slices.IndexFunc(r.tokens[min(s.from, to):to], among([]string{"after", "since"})); found && story > 0 {
			s.to = s.from + story // "Power is back after three days off."
		}
		if goesOn := r.tokens[from].own.cue&(cueAnd|cueBut) != 0 || r.tokens[from].own.text == "then" || r.anyCue(from, to, cueNow); s.subject < 0 && !goesOn {
			found = false // "Power is back, out for three days."
		}
		if isAnaphor := s.subject < 0 || found && r.tokens[s.subject].own.symbol == "it"; found && isAnaphor && follows {
			s.subject, s.nature = all[len(all)-1].subject, all[len(all)-1].nature
		}
		if follows = found && s.subject >= 0; follows {
			all = append(all, s)
		}
	}
	return all
}

// statementIn reads the tokens from..to. The subject is -1 if they open with their verb.
func (r *reading) statementIn(from, to int) (s statement, found bool) {
	for from < to && r.onlyOpens(from) {
		from++
	}
	if from == to {
		return s, false
	}
	from = r.pastAttributes(from, to)
	s = statement{subject: -1, from: from, to: to}
	if r.tokens[from].own.symbol == "back" && from+1 < to { // "Volvió el fuego."
		if s.subject = r.headOf(from+1, to); s.subject >= 0 {
			s.nature = r.natureOf(s.subject)
		}
		return s, s.nature != 0
	}
	if w := r.tokens[from].own; r.natureOf(from) == 0 && r.isVerb(from) && !slices.Contains([]string{"were", "ive", "weve", "theyve", "acabo"}, w.text) {
		return s, true
	}
	if s.subject = r.headOf(from, to); s.subject < 0 {
		isAThing := r.hasArticle(from) && r.person(from) == 0 && !r.isName(from)
		return statement{unlisted, from, from + 1, to}, isAThing && from+1 < to && r.isVerb(from+1)
	}
	s.nature, s.from = r.natureOf(s.subject), s.subject+1
	if s.from < to && slices.Contains(prepositions, r.tokens[s.from].own.text) { // "the smoke from the kitchen"
		for s.from++; s.from < to && r.tokens[s.from].own.cue&(cueVerb|cuePast|cueBack|cueHave) == 0; s.from++ {
			if s.nature == harm|aid && r.natureOf(s.from) == harm {
				s.subject, s.nature = s.from, harm // "the water from the flood"
			}
		}
	}
	isBare := s.from >= to || s.from == to-1 && r.tokens[s.from].own.cue == cueNow // "just mud now"
	hasVerb := !isBare && (r.isVerb(s.from) || r.tokens[s.subject].own.text == "its")
	return s, hasVerb && s.nature != 0
}

// pastAttributes returns the last word of "the high water" or "the fire hose", of which token from is the second, or else from.
func (r *reading) pastAttributes(from, to int) int {
	const mostWords = 3
	for head := from; head < min(from+mostWords, to-1) && r.hasArticle(from); head++ {
		if r.tokens[head].own.cue&^(cueBad|cueHeight|cueWorse) != 0 || r.isVerb(head) && head > from {
			break
		}
		if r.isVerb(head + 1) {
			return head
		}
	}
	return from
}

// hasArticle reports whether token i follows one, or a word such as "our", at most past two others.
func (r *reading) hasArticle(i int) bool {
	return r.anyWord(max(r.clauseStart(i), i-3), i, []string{"the", "our", "my", "his", "her", "their"})
}

// failures are bad news of whatever thing, and conditions make a wish of any news.
var (
	failures   = []string{"gave out", "gave way", "let go", "came loose", "broke free", "stopped working", "only held", "washed away", "came off"}
	conditions = strings.Fields("when once until if hope")
	losing     = strings.Fields("lost cut took")
)

// sparedByLastClause returns the kinds that a text cannot end by its last word, whatever the subject: "we had power earlier", "we got smoke again".
func (r *reading) sparedByLastClause(inText int) (spared KindSet) {
	if inText == 0 || inText > longestClause {
		return 0
	}
	from := r.clauseStart(inText - 1)
	for i := from; i < inText; i++ {
		if r.tokens[i].own.cue&(cueBut|cueAnd) != 0 {
			from = i
		}
	}
	if r.anyCue(0, inText, cueNot|cueNone|cueUntrue) || r.anyCue(0, from, cueDeed|cueFine) {
		return 0
	}
	all := r.sorts.comings | r.sorts.lacks | r.sorts.breaks
	for i := from; i < inText; i++ {
		word, object := r.tokens[i].own.text, r.headOf(i+1, inText)
		switch isLast := r.endsClause(i+2, inText); {
		case slices.Contains(failures, word+" "+r.after(i).own.text) && r.natureOf(max(i-1, 0))&harm == 0 && (isLast || word == "only"):
			return all
		case slices.Contains(conditions, word) && r.anyCue(i, inText, cueVerb) && r.anyCue(i, inText, cueBack|cueDeed):
			return all
		case object < 0 || r.anyCue(from, inText, cueDeed|cueFine):
		case word == "had" && r.natureOf(object)&aid != 0 && !r.anyCue(object, inText, cueBack|cueNow), slices.Contains(losing, word) && r.natureOf(object)&aid != 0 && r.tokens[object].own.symbol != "it":
			spared |= r.sorts.lacks
		case r.tokens[i].own.cue == cueHave && r.natureOf(object) == harm && r.endsClause(object+1, inText):
			spared |= r.sorts.comings
		}
	}
	return spared
}

// endsClause reports whether at most a word such as "again" is left from token i on.
func (r *reading) endsClause(i, inText int) bool {
	return i >= inText || i == inText-1 && r.tokens[i].own.cue == cueNow
}

var prepositions = strings.Fields("from of in at near after de del en")

// onlyOpens reports whether token i may stand before a subject, and says nothing.
func (r *reading) onlyOpens(i int) bool {
	w := r.tokens[i].own
	return w.cue&(cueAnd|cueBut|cueNow) != 0 || w.symbol == "skip" || w.text == "then" || slices.Contains(determiners, w.text) || slices.Contains(interjections, w.text)
}

// headOf returns the last of the words with a nature that open the tokens from..to, as in "the gas leak", or -1.
func (r *reading) headOf(from, to int) int {
	for from < to && r.onlyOpens(from) {
		from++
	}
	head := -1
	for i := from; i < to && r.natureOf(i) != 0 && (head < 0 || r.tokens[head].own.symbol != "it" && !looksLikeVerb(r.tokens[i].own.text)); i++ {
		head = i
	}
	return head
}

func (r *reading) natureOf(i int) nature {
	w := r.tokens[i].spelling()
	if r.isName(i) || w.symbol == "it" && w.text != "it" && w.text != "its" || slices.Contains([]string{"trapped", "missing", "dead", "dying", "drown"}, w.topic) {
		return 0
	}
	for _, key := range [...]string{w.text, "~" + w.topic, w.symbol} {
		if n := natures[key]; n != 0 {
			return n
		}
	}
	if r.tokens[i].as.sense.words&r.sorts.comings != 0 {
		return harm
	}
	return 0
}

func (r *reading) isVerb(i int) bool {
	w := r.tokens[i].spelling()
	return toneOf(w) != 0 && w.text != "on" || strings.HasSuffix(w.text, "ed") && looksLikeVerb(w.text)
}
