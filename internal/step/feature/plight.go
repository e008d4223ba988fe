package feature

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"crest/internal/base/wire"
	"crest/internal/model/plight"
	"crest/internal/model/report"
	trained "crest/internal/step/sense"
)

// signsByTopic gives the signs that the words of a topic of the model's are.
var signsByTopic = map[string]plight.Signs{
	"drown": plight.Water, "smoke": plight.Fire, "trapped": plight.Trapped, "hurt": plight.Hurt, "sick": plight.Hurt, "life": plight.Hurt,
	"child": plight.Frail, "frail": plight.Frail,
}

// Stated says which parts of a Plight are in a report's own words. The rest are guesses, as two people are for "we".
type Stated struct{ Danger, People bool }

// StatedIn reads a report again.
func (e *Extractor) StatedIn(rep *report.Report) (found Stated) {
	e.readOrRaise(rep, Where{}, func(r *reading, f Features) {
		if f.Plight != (plight.Plight{}) {
			found = r.stated
		}
	})
	return found
}

// HasFireOrGas reports whether some kinds give the sign plight.Fire.
func (e *Extractor) HasFireOrGas(kinds KindSet) bool { return kinds&(e.sorts.fire|e.sorts.leaks) != 0 }

// readPlight returns how grave a report is in which lives are at stake.
func (r *reading) readPlight(f *Features, inText int) plight.Plight {
	people, isCounted := r.headCount(f, inText)
	p := plight.Plight{People: int32(min(people, plight.MostPeople))}
	r.stated = Stated{People: isCounted}
	k, wet := &r.sorts, false
	for sign, kinds := range map[plight.Signs]KindSet{plight.Fire: k.fire | k.leaks, plight.Water: k.flood, plight.Trapped: k.rescue, plight.Hurt: k.medical} {
		if f.Kinds&kinds&^r.denied() != 0 {
			p.Signs, r.stated.Danger = p.Signs|sign, r.stated.Danger || r.named&kinds != 0
		}
	}
	for i := range inText {
		_, topic := r.tokens[i].own.group()
		if r.isFrailAge(i) {
			p.Signs |= plight.Frail
		}
		denied := r.anyCue(max(i-2, r.clauseStart(i)), i, cueNot|cueNone)
		if !r.isName(i) && !denied {
			p.Signs, wet = p.Signs|signsByTopic[topic], wet || topic == "water" || topic == "flood"
			r.stated.Danger = r.stated.Danger || signsByTopic[topic]&^plight.Frail != 0
		}
	}
	if f.Danger && (r.dying || r.saysSomebodyIsDying(inText) || r.saysBreathOrPulseFails(inText)) {
		p.Signs, r.stated.Danger = p.Signs|plight.Dying, true
	}
	if wet {
		p.WaterCm = int32(min(r.waterCm(inText), plight.MostWaterCm))
	}
	return p
}

// saysSomebodyIsDying reports whether a person is the subject of that very word. The model can overlook it beside another danger.
func (r *reading) saysSomebodyIsDying(inText int) bool {
	for i := 1; i < inText; i++ {
		if !slices.Contains(dyingWords, r.tokens[i].own.text) {
			continue
		}
		subject := i - 1
		for subject > 0 && slices.Contains(beforeDying, r.tokens[subject].own.text) {
			subject--
		}
		if r.person(subject) != 0 && !r.anyCue(r.clauseStart(i), i, cueNot|cueNone) {
			return true
		}
	}
	return false
}

// saysBreathOrPulseFails finds those very words, which the model can overlook beside others, or in a text that has little else.
func (r *reading) saysBreathOrPulseFails(inText int) bool {
	for i := 1; i < inText; i++ {
		first := i - 1
		for first > 0 && among(beforeFailing)(r.tokens[first]) {
			first--
		}
		pair := r.tokens[first].spelling().text + " " + r.tokens[i].spelling().text
		if slices.Contains(failingSigns, pair) && r.clauseStart(i) <= first && r.before(first).own.cue != cueNot {
			return true
		}
	}
	return false
}

var (
	// failingSigns are pairs of words, between which there may be some of beforeFailing.
	failingSigns = strings.Split("cant breathe,cannot breathe,not breathing,isnt breathing,arent breathing,stopped breathing,quit breathing,longer breathing,"+
		"cant breath,no pulse,doesnt pulse,no heartbeat,heart stopped,no respira,no respiran,no respirar,dejo respirar,no pulso,sin pulso", ",")
	beforeFailing = strings.Fields("has have a just de tiene puede puedo podemos pueden")
	dyingWords    = strings.Fields("dying muriendo muriendose agonizando")
	beforeDying   = strings.Fields("is are se esta estan")
)

// isFrailAge reports whether token i is the age of a child or of somebody old: "85 year old", "de 5 años".
func (r *reading) isFrailAge(i int) bool {
	const child, old = 12, 70
	unit, _ := r.after(i).own.group()
	if unit != "years" {
		return false
	}
	age, of := r.countAt(i), r.before(i).own.text == "de" && r.before(i-1).own.person != 0
	return (of || r.after(i+1).own.text == "old") && age > 0 && (age <= child || age >= old)
}

// reaching are the words by which water has got as far as something.
var reaching = strings.Fields("at to over above past reached reaches reaching touching touches covers covered covering a al hasta en sobre tapa tapo cubre cubrio alcanza alcanzo")

// waterCm returns the greatest depth that is given in a clause about water.
func (r *reading) waterCm(inText int) (deepest int) {
	for from, to := 0, 0; from < inText; from = to {
		to = r.clauseEnd(from, inText)
		depth, wet := 0, false
		for i := from; i < to; i++ {
			text := r.tokens[i].own.text
			topic := r.tokens[i].own.topic
			wet = wet || topic == "water" || topic == "flood" || text == "deep"
			unit := strings.TrimLeft(text, digits) // "4ft"
			times := 0
			if unit != text {
				times, _ = strconv.Atoi(strings.TrimSuffix(text, unit))
			} else if i > from && trained.Length.Of(unit) > 0 {
				times = r.countAt(i - 1)
			}
			depth = max(depth, min(times, plight.MostWaterCm)*trained.Length.Of(unit))
			if reached := wet && r.anyWord(max(i-2, from), i, reaching); reached || r.after(i).own.text == "deep" {
				depth = max(depth, trained.Depth.Of(text))
			}
		}
		if wet {
			deepest = max(deepest, depth)
		}
	}
	return deepest
}

// countAt returns the number that ends at token i, unless that is a house's, a flat's or one to call for help.
func (r *reading) countAt(i int) int {
	t, before := &r.tokens[i], r.before(i)
	if r.inHouse(i) || t.numbered || t.listed || before.own.isUnit {
		return 0
	}
	if next := r.after(i); slices.Contains(emergencyNumbers, t.own.text) && (next.own.person == 0 || next.gap >= comma) { // but "112 residents"
		return 0
	}
	if text := t.own.text; text != "" && isDigit(text[0]) && len(text) <= maxLooseDigits {
		if n, err := strconv.Atoi(text); err == nil {
			return n
		}
	}
	const tens = 20
	switch n, lead := trained.Count.Of(t.own.text), trained.Count.Of(before.own.text); {
	case n == 0 || lead == 0:
		return n
	case lead >= tens:
		return lead + n // "twenty five"
	default:
		return lead * n // "two hundred"
	}
}

// headCount returns the fewest people that a report's trouble is of, or zero if it tells of nobody, and whether it gives a number for any.
// Those who have a noun of their own add up, and may be among a total: "five people, two of them children".
func (r *reading) headCount(f *Features, inText int) (people int, isCounted bool) {
	total, parts := 0, map[string]int{}
	number, since := 0, 0
	spend := func() (spent int) {
		spent, number, isCounted = number, 0, isCounted || number > 0
		return spent
	}
	for i := range inText {
		const reach = 3
		t, who := &r.tokens[i], r.person(i)
		symbol, topic := t.own.group()
		if since++; since > reach || t.gap >= comma {
			number = 0
		}
		switch n := r.countAt(i); {
		case t.listed, symbol == "of", n > 0 && r.before(i).own.text == "at": // which is a house, even if its street is not read
		case n > 0 && r.countsAll(i):
			total, isCounted = max(total, n), true
		case n > 0:
			number, since = n, 0
		case who != 0 && (r.after(i) != nobody && r.person(i+1) != 0 || r.onlyTells(i)):
		case who != 0 && trained.Anyone.Of(t.own.text) > 0:
			total = max(total, cmp.Or(spend()*trained.Anyone.Of(t.own.text), fewest(who)))
		case who != 0 && (number > 0 || who&somebody == 0 || len(parts) == 0): // not "my mom is disabled"
			parts[t.own.text] = max(parts[t.own.text], cmp.Or(spend(), fewest(who)))
		case t.pronoun()&(party|several) != 0, topic == "trapped", topic == "hurt", topic == "missing":
			total = max(total, spend()) // "four of us", "3 trapped"
		case t.as.sense.roles&(counted|near) != 0 || t.as.sense.kinds() != 0 || topic != "" || t.own.cue == cueAnd:
			number = 0 // "two days", "80 year old"
		}
	}
	sum := 0
	for _, n := range parts {
		sum += n
	}
	if f.People.surelySender() && slices.ContainsFunc(r.tokens[:inText], func(t token) bool { return t.pronoun().HasSender() }) {
		sum = max(sum+1, fewest(f.People))
	}
	return max(total, sum), isCounted
}

func fewest(who People) int {
	if who&(several|party) != 0 {
		return 2
	}
	return 1
}

// countsAll reports whether the number at token i is that of a whole party: "a family of five", "we are 5".
func (r *reading) countsAll(i int) bool {
	before, after := r.before(i), r.after(i)
	if before == nobody || after.as.sense.roles&counted != 0 {
		return false
	}
	symbol, _ := before.own.group()
	subject := r.before(i - 1)
	return before.pronoun()&party != 0 && symbol == "we" || symbol == "is" && subject.pronoun()&party != 0 || symbol == "of" && subject.own.person&several != 0
}

// onlyTells reports whether the person at token i is only the source of the news: "my sister says".
func (r *reading) onlyTells(i int) bool {
	symbol, _ := r.after(i).own.group()
	return symbol == "heard"
}

// A plight travels as a byte of its signs, with a bit for each number that follows.
const (
	peopleBit = byte(plight.AllSigns+1) << iota
	waterBit
)

func encodePlight(w *wire.Writer, p plight.Plight) {
	at := len(*w)
	if w.Byte(byte(p.Signs)); p.People > 0 {
		(*w)[at] |= peopleBit
		w.Uint(uint64(p.People))
	}
	if p.WaterCm > 0 {
		(*w)[at] |= waterBit
		w.Uint(uint64(p.WaterCm))
	}
}

func decodePlight(r *wire.Reader) plight.Plight {
	head := r.Byte()
	p := plight.Plight{Signs: plight.Signs(head) & plight.AllSigns}
	if head&peopleBit != 0 {
		p.People = int32(r.UintUpTo(plight.MostPeople))
	}
	if head&waterBit != 0 {
		p.WaterCm = int32(r.UintUpTo(plight.MostWaterCm))
	}
	return p
}
