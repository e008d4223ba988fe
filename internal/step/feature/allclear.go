package feature

import (
	"cmp"
	"slices"

	trained "crest/internal/step/sense"
)

// doubt is how far a statement tells against an all-clear in the same text.
type doubt uint8

const (
	noDoubt doubt = iota
	// unclear leaves only what other statements end by name, and frees nobody.
	unclear
	// worrying ends nothing.
	worrying
)

// readEnding returns what the text says is over or untrue, the kinds that it says are not over, and its worst doubt.
// guess holds the kinds that the model takes it to be about, and sure is false if they are only its guess.
func (r *reading) readEnding(inText int, guess KindSet, sure bool) (over Ending, goesOn KindSet, worst doubt) {
	cues := r.cues(inText)
	all, k := r.statements(cues), &r.sorts
	var whole statement
	var plain KindSet
	var stated Ending
	var terms Terms
	for i := range all {
		if s := &all[i]; explainsRetraction(all, i) && !s.has(cueBad|cueNot|cueNone|cueWorse|cueWant|cueStill|cueHeight) {
			s.explains, s.cues = true, s.cues&^cueHedge|cuePast
		}
	}
	for _, s := range all {
		whole.about.add(s.about)
		whole.cues, whole.nouns = whole.cues|s.cues, whole.nouns|s.nouns
		whole.subject, whole.object = whole.subject|s.subject, whole.object|s.object
		whole.detailed, whole.strange = whole.detailed || s.detailed, whole.strange || s.strange
	}
	r.strangeNews = whole.strange
	var left KindSet
	for i := range all {
		s := &all[i]
		if i > 0 && !s.specific() && s.subject|s.object == 0 && s.has(goodNews) && !s.has(cueAll) && (!s.has(cueBad) || s.about.signs == 0) {
			s.company = all[i-1].company && !s.has(cueIt)
			s.about, s.antecedent = all[i-1].about, &all[i-1] // "I crossed the bridge, it is fine"
			if last := &all[i-1]; s.has(cueSafe|cueSaved|cueOut) && !s.has(cueIt) && (last.partial || last.ofThing || last.people() != 0 && (last.has(goodNews) || last.people()&sender != 0)) {
				s.subject, s.object, s.scope = last.subject, last.object, last.scope // "he is out and safe"
			}
		}
		if i > 0 && s.subject&somebody != 0 && s.nouns|s.object == 0 && all[i-1].nouns != 0 && all[i-1].object == 0 {
			s.nouns, s.cues = all[i-1].nouns, s.cues|all[i-1].cues&cueTheirs // "his friend came, he is fine"
		}
		if i > 0 && r.isContent(s, &all[i-1]) {
			*s = statement{from: s.from, to: s.to, cues: cueMended, supplied: true}
		}
		ended, doubted := k.endingOf(s, &whole)
		if s.relapses() {
			ended, doubted = Ending{}, worrying
		}
		if len(all) <= maxStatement && outweighed(all, i) {
			ended, doubted = Ending{}, unclear
		}
		own := r.termsOfEnding(s, ended, cues)
		if own != 0 && len(all) > 1 && guess != 0 && ended.Perils == 0 && ended.Kinds&^k.structures == 0 && ended.Kinds&guess == 0 {
			ended, own = Ending{}, 0 // in "the pharmacy reopened and we got insulin", that only says how
		}
		if own != 0 {
			terms = terms.and(own)
		} else {
			plain |= ended.Kinds | ended.Perils
		}
		if (s.has(cueBut) || s.partial || s.perched || s.mayBeLeftBehind(&whole)) && ended == (Ending{}) {
			doubted = max(doubted, unclear)
		}
		if s.limits && ended == (Ending{}) && !s.explains && !explainsRetraction(all, i) { // "no need of food, just the boat"
			doubted, left = max(doubted, unclear), left|s.kinds()
		}
		if ended == (Ending{}) && over != (Ending{}) && s.undoes() {
			doubted = worrying
		}
		if s.has(cueNone|cueNot) && ended == (Ending{}) && !s.has(cueNeed|cuePast) && !s.placed { // "got water, no food"
			left |= s.about.supplies
		}
		if ended == (Ending{}) && doubted != worrying && len(all) > 1 && len(all) <= runOn {
			if heard, sure := r.troubleIn(s); sure {
				doubted, left = unclear, left|heard
			}
		}
		if doubted == worrying {
			goesOn |= k.goingOn(s) | reportedBeside(s, all)
		}
		if over.add(ended); !ended.Retracts() {
			stated.add(ended)
		}
		worst = max(worst, doubted)
	}
	if over.Kinds == k.all && whole.kinds() != 0 { // "false alarm, the boat was not for us"
		over = stated
		over.Kinds |= whole.kinds() &^ k.lives
		if slices.ContainsFunc(all, func(s statement) bool { return s.explains && !s.has(cueBad|cueNot|cueNone|cueWorse) }) && whole.has(cueOutright|cueRetract) {
			over.Kinds |= k.passing &^ k.flood // "false alarm, it was the drain"
		}
	}
	if len(all) == 1 && over == (Ending{}) && worst == noDoubt && all[0].deniesHarmToAName() {
		over.Kinds = guess &^ k.lives
	}
	// "They put it out" is of what the model takes it for, and not of whatever was reported.
	if k.sweeping(over.Kinds) && !over.Kinds.Has(0) && sure && guess != 0 && !whole.detailed {
		over.Kinds = guess &^ k.lives
	}
	switch {
	case whole.has(cueMisleading) && whole.has(cueBad) && !whole.has(goodNews|cueNot|cueNone|cueCannot|cueHarm) && !whole.strange:
		return Ending{}, guess, worrying // no word of it denies or ends anything
	case worst == worrying, r.tokens[inText-1].asks:
		return Ending{}, goesOn, worrying
	case whole.has(cueOutright) && !whole.has(cueBut):
	case worst == unclear && k.sweeping(over.Kinds):
		return Ending{}, 0, worst
	case worst == unclear:
		over = Ending{Kinds: over.Kinds}
	}
	over.Kinds &^= left
	over.Implied = k.closure(over.Kinds) &^ over.Kinds
	over.Kinds |= over.Implied
	if over.Kinds&^over.Implied&(k.road|k.bridge) != 0 && whole.has(cueMended|cueFine) && over.Kinds&k.fire == 0 {
		over.Implied |= (k.flood | k.collapse) &^ over.Kinds // a road that is open is not under water or rocks
	}
	if over.Escaped && over.Perils&k.rescue != 0 {
		over.Implied |= k.pinning &^ over.Kinds
	}
	if narrow := (over.Kinds | over.Perils) &^ k.closure(plain); narrow != 0 && terms != 0 {
		over.Narrow, over.Terms = narrow, terms
	}
	return over, 0, worst
}

// troubleIn returns the kinds of a statement that the model surely takes for a trouble when it reads it alone, in words that the rule may lack.
func (r *reading) troubleIn(s *statement) (kinds KindSet, sure bool) {
	if s.explains || s.has(cuePast|cueFine|cueCrew|cueDoer) || !s.specific() && !s.placed || s.to > len(r.text.Tokens) {
		return 0, false
	}
	v := r.readPart(s.from, s.to)
	return r.bridge.fromModel(v.Kinds), v.Trouble && !v.Foreign && v.Scores[trained.Trouble] > ownDoubt+trained.Unit
}

// mayBeLeftBehind reports whether a statement tells of somebody else, and nothing good: "dad stayed".
func (s *statement) mayBeLeftBehind(whole *statement) bool {
	another := s.nouns != 0 || s.subject == somebody && (whole.subject|whole.object)&sender != 0
	return another && s.subject&sender == 0 && s.object == 0 && !s.explains && !s.has(cueFine|cueSafe|cueHaven|cueBack|cueTaken)
}

// relapses is true of the ends of "it came back and stopped", "it went away and came back" and "the medics came and left".
func (s *statement) relapses() bool {
	last := s.antecedent
	if last == nil {
		return false
	}
	stopped := last.turnedBack && last.has(cueBack|cueWorking) && s.has(cueQuelled|cueGone|cueOut) && !s.has(cueIt)
	returned := last.has(cueQuelled|cueGone|cueOut|cueDown) && last.people() == 0 && last.about.supplies == 0 && s.turnedBack && s.has(cueBack)
	left := (last.medics || last.about.supplies != 0) && last.has(cueBack) && s.has(cueGone) && !s.has(cueIt)
	return stopped || returned || left
}

// undoes reports whether a statement that ends nothing may take back the good news before it: "and went off", "they say", "we are upstairs".
func (s *statement) undoes() bool {
	vague := !s.strange && s.nouns == 0 && !s.has(cueFine|cueSafe|cueCrew|cueDoer)
	again := s.has(cueIt) && s.turnedBack && s.subject == 0 && !s.has(cueFine|cueNow)
	return again || s.hearsay && !s.specific() || s.has(cueTrue) || vague && s.has(cueGone) && s.has(cueOut|cueDown) || s.has(cueHeight) && !s.explains && !s.has(cueMended|cueFine|cueSafe)
}

// explainsRetraction reports whether statement i says what the thing was that another takes back: "false alarm, just steam".
func explainsRetraction(all []statement, i int) bool {
	if !all[i].explains && !all[i].limits || len(all) > maxStatement {
		return false
	}
	return i+1 < len(all) && all[i+1].has(cueOutright) || slices.ContainsFunc(all[:i], func(s statement) bool {
		return s.has(cueOutright) || s.has(cueRetract) && !s.specific() && (all[i].explains || !all[i].placed && all[i].kinds() == 0) || s.has(cueNot|cueNone) && (s.hazards() != 0 || s.wasNot) && !s.has(cueNeed)
	})
}

// sweeping reports whether some kinds are those of a statement with no subject: "it is fixed".
func (k *kindSorts) sweeping(kinds KindSet) bool { return kinds|k.needs|k.lives|1 == k.all }

// add joins the ending of another statement. The perils of two sets of people do not add up,
// or "nobody is hurt, the kids got out" would free everyone.
func (e *Ending) add(other Ending) {
	e.Kinds |= other.Kinds
	switch {
	case e.Perils == other.Perils:
		e.People |= other.People
	case e.People == other.People:
		e.Perils, e.Escaped = e.Perils|other.Perils, e.Escaped || other.Escaped
	case e.Escaped && e.People == everyone:
	case other.Escaped && (!e.Escaped || other.People > e.People || other.People&party != 0) || e.Perils == 0:
		e.Perils, e.People, e.Escaped = other.Perils, other.People, other.Escaped
	}
}

// goingOn returns the kinds that a worrying statement reports: "the water has not gone down", "the fire is back".
func (k *kindSorts) goingOn(s *statement) KindSet {
	negated := s.has(cueNot | cueNone)
	switch water := s.about.hints&k.flood != 0 && s.hazards()&^k.flood == 0; {
	case s.has(cuePast) || s.strange:
		return 0
	case water && (negated && s.has(cueDown) || !negated && s.has(cueHeight|cueWorse) && !s.has(cueDown|cueGone|cueQuelled)):
		return k.flood
	case negated && s.has(cueOut|cueQuelled|cueMended), !negated && s.has(cueBack) && !s.has(cueWorking|cueFine|cueCrew):
		return s.hazards() &^ k.lives
	}
	return 0
}

// reportedBeside returns the hazards that s plainly reports at a named place, if the text's good news is all of other things:
// "X Market is fine. Fire at Y School".
func reportedBeside(s *statement, all []statement) (kinds KindSet) {
	if !s.detailed || s.has(goodNews&^cueHave|cueNot|cueNone|cueHedge|cuePast) || len(all) > maxStatement {
		return 0
	}
	for i := range all {
		other := &all[i]
		if other == s || !other.has(goodNews|cueNot|cueNone) {
			continue
		}
		ofAnother := (other.named || other.about.things != 0) && other.kinds()&s.hazards() == 0
		if !ofAnother || !other.has(cueFine|cueSafe|cueOpen) || other.has(cueIt|cueRetract|cueOutright|cueUntrue|cueMistaken) {
			return 0
		}
		kinds = s.hazards()
	}
	return kinds
}

// endingOf returns what one statement of a text ends.
func (k *kindSorts) endingOf(s, whole *statement) (Ending, doubt) {
	switch {
	case s.has(cueStill) && s.has(cueBad|cueOut) && !s.has(cueFine|cueMended|cueWorking), s.has(cueCannot):
		return Ending{}, worrying
	case s.closes:
		return k.closed(s), noDoubt
	case s.supplied:
		return Ending{Kinds: k.needs}, noDoubt
	case s.has(cueNot | cueNone | cueCannot):
		return k.denied(s, whole)
	case s.has(cueWorse):
		return Ending{}, worrying
	case s.has(cueHedge) && (s.has(goodNews) && !s.specific() || s.has(cueHeight)):
		return Ending{}, worrying // "they say it is fixed"
	case s.has(cueHedge):
		return Ending{}, unclear
	case s.has(cueRetract | cueOutright | cueUntrue | cueMistaken):
		return k.retracted(s, whole), noDoubt
	case s.has(cueWant) && !s.has(cueBack|cueHave|cuePast):
		return Ending{}, worrying
	case s.belittles && s.kinds() == 0 && s.people() == 0 && !s.detailed && !s.placed && !s.has(cueHeight|cuePart|cueBad):
		return Ending{Kinds: k.imagined}, noDoubt
	}
	ended := Ending{Kinds: k.mended(s, whole) &^ k.lives}
	ended.add(k.saved(s, whole))
	switch troubled := s.has(cueBad) || s.hazards() != 0; {
	case ended != Ending{} || s.has(cuePast):
		return ended, noDoubt
	case troubled && !s.strange && !s.has(cueCrew|cueFound), s.has(cueHeight) && s.kinds()&k.flood != 0:
		return ended, worrying
	case troubled && (s.has(cueBack|cueStill) || !s.strange), s.has(cueStill | cueHeight):
		return ended, unclear
	}
	return ended, noDoubt
}

// named returns the ending of the kinds that s names, for the people whom it names or else for all.
func (k *kindSorts) named(s *statement, kinds KindSet) Ending {
	ended := Ending{Kinds: kinds &^ k.lives, Perils: kinds & k.lives}
	if ended.Perils != 0 {
		if ended.People = s.people(); ended.People == 0 && s.nouns == 0 && !s.partial {
			ended.People = everyone
		}
		// "We are not trapped" frees its sender from the flood too, and "nobody is trapped" does not end one.
		if ended.Escaped = kinds&k.rescue != 0; ended.Escaped && ended.People != everyone {
			ended.Perils |= k.fled &^ k.lives
		}
	}
	return ended
}

// calledOff is named, for a sender who calls help off. Those who need no rescue are safe from the flood.
func (k *kindSorts) calledOff(s *statement, kinds KindSet) Ending {
	ended := k.named(s, kinds)
	if ended.Escaped {
		ended.Perils |= k.fled &^ k.lives
	}
	return ended
}

// denied reads a statement with a negation. It ends a trouble that it negates, and no other.
func (k *kindSorts) denied(s, whole *statement) (Ending, doubt) {
	// "The bridge is not out" and "we are not out of food" are good news, unlike "the fire is not out".
	whenLost := s.about.things | s.about.supplies
	news := s.cues & goodNews &^ cueHave
	switch {
	case s.has(cueCannot | cueStill):
		return Ending{}, worrying
	case s.has(cueNeed) && (s.hearsay || s.has(cueHedge) && s.kinds() == 0):
		return Ending{}, unclear // "they say we need no help", "we need nothing else"
	case s.has(cueNeed) && !s.has(cueHave) || s.has(cueWant) && s.has(cueNow) && s.subject != 0:
		kinds := s.about.supplies | s.about.words
		if s.kinds() == 0 && !s.strange && !s.has(cueCrew) {
			ended := k.calledOff(s, k.rescue|k.medical) // "we need no help"
			if ended.Kinds |= k.evacuation | 1; s.has(cueNow) {
				ended.Kinds |= k.needs
			}
			return ended, noDoubt
		}
		return k.calledOff(s, kinds), noDoubt
	case news != 0 && news&^(cueOut|cueDown|cueGone) == 0 && s.kinds()&k.passing == 0 && whenLost != 0 && (!s.has(cueNow) || s.about.supplies&k.services != 0):
		return k.named(s, whenLost), noDoubt
	case s.has(cueHarm) && s.nouns|s.subject|s.object == 0 && s.about.words|s.about.supplies == 0:
		return Ending{Kinds: k.unharmed(s, whole)}, noDoubt
	case news&^cueBack != 0 && (!s.has(cueFound) || !s.has(cueBad)), news != 0 && !s.has(cueBad):
		return Ending{}, worrying // "not fixed", "no es mentira"
	case s.has(cueHedge):
		return Ending{}, unclear
	case s.has(cueTrue):
		return k.retracted(s, whole), noDoubt
	case s.has(cueSymptom | cueCrew):
		return Ending{}, unclear // "he is not bleeding", "no fire crew"
	case s.hazards() != 0 && s.negatesVerb:
		return Ending{}, worrying // "el incendio no para"
	case s.wasNot && !s.placed && s.about.things == 0 && s.kinds()&k.leaks != 0:
		return Ending{Kinds: k.leaks}, noDoubt // "it was not gas"
	case s.hazards() != 0 && s.about.things == 0:
		return k.named(s, s.hazards()), noDoubt
	case s.leak && s.kinds() == 0 && !s.strange && !s.named:
		return Ending{Kinds: s.about.signs &^ k.lives}, noDoubt // "there is no leak"
	case s.has(cueBad) && s.has(cueNow) && s.kinds() == 0 && !s.strange && !s.named && s.people() == 0:
		return Ending{Kinds: s.about.signs & k.leaks}, noDoubt // "it does not smell any more"
	case s.has(cueBad):
		return k.named(s, s.kinds()&^s.about.supplies), noDoubt
	case s.has(cueNow) && s.placed && s.about.supplies != 0 && s.about.hints&k.flood != 0 && s.onRoad:
		return Ending{Kinds: k.flood}, noDoubt // "no more water on the street"
	case s.has(cueNot) && !s.specific(), s.has(cueWorse | cueWant):
		return Ending{}, worrying // "not us"
	case s.kinds() != 0 || s.has(cueNot|cueNow):
		return Ending{}, unclear // "there is no boat"
	}
	return Ending{}, noDoubt
}

// unharmed returns the kinds that "no damage" or "nothing happened" denies.
func (k *kindSorts) unharmed(s, whole *statement) KindSet {
	if s.about.things != 0 || s.strange || whole.kinds() != 0 {
		return s.about.things
	}
	return k.structures
}

// retracted reads "false alarm" and "the fire is a rumor".
func (k *kindSorts) retracted(s, whole *statement) Ending {
	switch {
	case (s.mistakes || s.has(cueMistaken) && (s.has(cueBack) || s.placed && s.kinds() == 0)) && !s.has(cueOutright|cueRetract):
		return Ending{}
	case s.kinds() != 0 && (!s.named || s.about.words|s.about.supplies != 0 || !s.has(cueRetract)):
		return k.calledOff(s, s.kinds())
	case s.has(cueOutright) && !s.strange:
	case s.placed && s.has(cueWant): // "all clear on the highway if you need a way in"
		return Ending{}
	case s.strange || s.has(cueHeight|cuePart) || s.nouns != 0 && s.has(cueMistaken):
		return Ending{}
	case s.has(cueRetract):
	case s.has(cueMistaken) && whole.detailed:
		return Ending{}
	case whole.kinds() != 0:
		return k.named(s, whole.kinds())
	}
	return Ending{Kinds: k.all, Perils: k.all, People: everyone, Escaped: true}
}

// mended returns the kinds of which a statement has good news.
func (k *kindSorts) mended(s, whole *statement) (kinds KindSet) {
	supplies, things := s.about.supplies, s.about.things
	if s.has(cueHeight|cuePart) && (supplies != 0 && !s.has(cueDown) || s.has(cueFine|cueSafe) || s.has(cueWorking) && !s.has(cueNow)) {
		return 0 // "ya llegó el agua al techo", "the walls are standing"
	}
	if s.has(cueOpen) && !s.named && s.kinds() == things && things&s.about.hints == 0 && things&k.structures != 0 {
		return 0 // "the shops are open"
	}
	if s.has(cueBad) && s.has(cueFound) {
		return 0 // "we found the shelter closed"
	}
	if s.company && s.has(cueBack|cueGone|cueOut) && !s.has(cueDoer) {
		return 0 // "the gas company came and left"
	}
	if (s.nouns != 0 || s.ofAnother) && s.has(cueHave) && !s.has(cueOut|cueMended|cueQuelled) {
		return 0 // "the neighbours have power"
	}
	quenchable := s.kinds() & k.fire
	if s.nouns|s.object != 0 && !s.has(cueVerb) {
		quenchable = 0 // it is they who are out
	}
	for _, news := range [...]struct {
		cues cue
		ends KindSet
	}{
		{cueFine | cueSafe, things | supplies&^s.about.hints},
		{cueMended, s.kinds()},
		{cueWorking, things | supplies | s.kinds()&k.sewage},
		{cueQuelled, s.kinds() &^ supplies &^ s.halted},
		{cueBack | cueHave, supplies &^ k.fire},
		{cueFound, supplies & k.needs},
		{cueOut, quenchable},
		{cueDown, s.kinds() & k.flood},
		{cueGone, s.hazards() | s.kinds()&k.passing},
	} {
		if s.has(news.cues) {
			kinds |= news.ends
		}
	}
	if s.has(cueBad) && s.has(cueGone) && things == 0 {
		kinds |= s.about.hints // "the outage is over"
	}
	if s.has(cueMended|cueQuelled|cueGone) && s.kinds() == 0 {
		kinds |= s.about.signs // "the leak is fixed"
	}
	if s.has(cueDown) && (things&k.road != 0 && !s.has(cueBad) || s.only == k.flood && s.kinds()&^k.road == 0 && (s.people() == 0 || s.has(cueIt)) && !s.has(cueHeight)) {
		kinds |= k.flood // "the street is dry"
	}
	// A statement with no subject, or only a place's name, is of whatever was reported.
	place := s.named && things&s.about.hints == 0 && things&k.road == 0 && s.about.words|supplies == 0
	if !s.strange && s.nouns == 0 && !s.has(cueBad) && (place || !s.specific() && (whole.kinds() == 0 && whole.nouns == 0 || s.only != 0 || s.has(cueOut) && s.has(cueIt))) {
		ofSender := s.antecedent != nil && s.antecedent.subject&sender != 0 && s.has(cueFine) && !s.has(cueIt) // "we drove off, ok now"
		personal := ofSender || s.people() != 0 || s.partial || s.has(cueCrew) && (s.has(cueGone) || !s.has(cueHave|cueTaken))
		switch {
		case s.only == k.flood, s.has(cueGone) && personal, s.only != 0 && s.subject&sender != 0 && !s.has(cueIt):
		case s.has(cueGone) && !s.has(cueIt) && s.antecedent != nil && s.antecedent.has(cueBack|cueCrew): // "they came and left"
		case s.only != 0:
			kinds |= s.only
		case s.has(cueMended|cueQuelled) && s.object == somebody|several && !s.has(cueFound|cueSaved|cueOut|cueTaken):
			kinds = k.closure(k.road) | k.services // "we cleared them"
		case s.has(cueMended|cueWorking) && s.object == 0 && !s.partial && !s.has(cueFound|cueSaved):
			kinds = k.all &^ 1
		case s.has(cueQuelled) && s.object == 0 && (!s.has(cueCrew) || s.has(cueDoer|cueIt)), s.has(cueFine|cueSafe|cueGone) && !personal && (place || s.has(cueNow|cueGone)):
			kinds = k.all &^ 1 &^ k.needs
		case s.has(cueOut) && s.people() == 0 && !s.partial && !s.has(cueTaken|cueSafe) && (s.has(cueIt) || !s.has(cueHave)):
			kinds |= k.fire
		case s.has(cueBack) && s.turnedBack && !s.home && (!s.has(cueHave) || s.has(cueIt)) && !personal && (!s.placed || s.detailed):
			kinds |= k.services // "it is back"
		}
	}
	if kinds == 0 && s.strange && !s.partial && s.nouns|s.subject|s.object == 0 && s.has(cueMended|cueWorking) && s.has(cueVerb) && !s.has(cueOpen|cueBad) && s.kinds() == 0 {
		kinds = k.all &^ 1 &^ k.fire &^ k.flood // "the main is repaired", if the report is of a main
	}
	if s.ofWeather {
		kinds &= s.hazards() &^ k.flood // "the storm has passed"
	}
	return kinds
}

// saved returns the perils that a statement says are over for some people.
func (k *kindSorts) saved(s, whole *statement) Ending {
	if s.partial || s.perched || s.object&sender != 0 && s.nouns != 0 && !s.has(cueAnd) { // "they rescued us dad stayed"
		return Ending{}
	}
	who := s.people()
	unsaid := who == 0 && s.bare && !s.specific() && whole.nouns == 0 && !s.has(cueCrew|cueIt|cueBad) && (!s.home || !s.has(cueVerb))
	// Beside "we" or "they", an unknown word may be what was saved: "we found his bike".
	surelyOfPeople := s.object != 0 || s.has(cueSafe) && s.nouns|s.subject != 0 || s.nouns != 0 && s.has(cueSaved|cueFound|cueTreated)
	otherThing := s.strange || s.kinds()&^k.fled&^s.about.things != 0
	exposed := s.has(cueHeight) && !s.has(cuePast)
	switch {
	case s.about.supplies&k.medical != 0 && (s.has(cueBack|cueTaken) || s.has(cueHave) && !s.has(cueVerb)):
		if s.has(cueMistaken) || s.strange || s.turnedBack {
			return Ending{}
		}
		return Ending{Perils: k.medical, People: cmp.Or(s.nouns, everyone)} // "the ambulance came"
	case s.medics && s.has(cueBack) && !s.turnedBack && !s.specific() && !s.placed && !s.has(cueMistaken):
		return Ending{Perils: k.medical, People: everyone}
	case s.hospital && who&others != 0 && !s.strange && !s.has(cueNow|cueTaken|cueSaved|cueSafe|cueOut) && s.has(cueVerb|cuePlace) && s.kinds() == 0:
		return Ending{Perils: k.medical, People: who}
	case s.ofThing, otherThing && !surelyOfPeople, who == 0 && !unsaid && !s.has(cueTaken):
		return Ending{}
	case s.has(cueOut) && s.object == 0 && (s.has(cueQuelled) || s.has(cueIt) && s.has(cueHave) && !s.has(cueTaken) && s.nouns == 0):
		return Ending{} // "we shut the power off", "we got it out"
	case who != 0 && (s.has(cueOut) || s.onlyFreed && s.has(cueSaved) && !s.medics && s.about.supplies&k.medical == 0) && !s.has(cueSafe):
		return Ending{Perils: k.fled &^ k.medical, People: who, Escaped: true}
	case s.has(cueOut) && s.has(cueTaken) && who == 0 && s.bare && !s.specific() && !exposed, unsaid && s.has(cueOut) && !s.has(cueAll|cuePast) && s.has(cueNow|cueHave|cueTaken) && !exposed: // "got out", "out now"
		return Ending{Perils: k.fled &^ k.medical, People: sender | party, Escaped: true}
	case unsaid && s.has(cueSaved|cueSafe) && !exposed:
		return Ending{Perils: k.fled, People: everyone, Escaped: true}
	case who == 0 && !unsaid:
		return Ending{}
	case s.has(cueSaved), s.medics && s.has(cueTaken|cueHave) && s.object != 0, s.has(cueSafe) && !exposed, who != 0 && s.has(cueFine|cueHaven) && s.has(cueNow|cueTaken) && !exposed:
		if s.hospital {
			return Ending{Kinds: k.ofParty(who), Perils: k.fled, People: who, Escaped: true}
		}
		return Ending{Perils: k.fled, People: who, Escaped: true}
	case unsaid:
		who = others
	}
	switch {
	case s.about.supplies != 0, s.object&sender != 0:
	case s.has(cueFound), s.has(cueBack) && !unsaid:
		return Ending{Perils: k.missing, People: who}
	case s.has(cueTreated), s.has(cueFine) && !unsaid:
		return Ending{Perils: k.medical | k.missing, People: who}
	}
	return Ending{}
}
