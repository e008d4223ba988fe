package feature

import "slices"

// readEnding returns what the text says is over or untrue. One statement that leaves a doubt
// makes that nothing. goesOn holds the kinds that the text says are not over.
func (r *reading) readEnding(inText int) (over Ending, goesOn KindSet) {
	all, doubt := r.statements(inText), false
	var whole statement
	for _, s := range all {
		whole.about.add(s.about)
		whole.nouns |= s.nouns
		whole.detailed = whole.detailed || s.detailed
	}
	for i := range all {
		s := &all[i]
		ended, worrying := r.sorts.endingOf(s, &whole)
		if worrying || s.has(cueBut) && ended == (Ending{}) {
			doubt, goesOn = true, goesOn|r.sorts.goingOn(s)
		}
		over.add(ended)
	}
	if doubt || slices.ContainsFunc(r.tokens[:inText], func(t token) bool { return t.asks }) {
		return Ending{}, goesOn
	}
	over.Kinds = r.sorts.closure(over.Kinds)
	return over, 0
}

// add joins the ending of another statement. The perils of two sets of people do not add up,
// or "nobody is hurt, the kids got out" would free everyone.
func (e *Ending) add(other Ending) {
	e.Kinds |= other.Kinds
	switch {
	case e.Perils == other.Perils:
		e.People |= other.People
	case e.People == other.People:
		e.Perils, e.Escaped = e.Perils|other.Perils, e.Escaped || other.Escaped
	case other.Escaped || e.Perils == 0:
		e.Perils, e.People, e.Escaped = other.Perils, other.People, other.Escaped
	}
}

// goingOn returns the kinds that a worrying statement reports: "the water has not gone down", "the fire is back".
func (k *kindSorts) goingOn(s *statement) KindSet {
	negated := s.has(cueNot | cueNone)
	switch water := s.about.supplies != 0 && s.about.hints&k.flood != 0; {
	case s.has(cuePast):
		return 0
	case water && (negated && s.has(cueDown) || !negated && s.has(cueHeight|cueWorse) && !s.has(cueDown|cueGone|cueQuelled)):
		return k.flood
	case negated && s.has(cueOut|cueQuelled|cueMended), !negated && s.has(cueBack) && !s.has(cueWorking):
		return s.hazards() &^ k.lives
	}
	return 0
}

// endingOf returns what a statement ends, and whether it gives cause to think that a trouble goes on.
func (k *kindSorts) endingOf(s, whole *statement) (ended Ending, worrying bool) {
	news := s.cues & goodNews &^ cueHave
	if s.about.things&^k.road != 0 {
		news &^= cueDown // "the bridge is not down"
	}
	switch {
	case s.has(cueWorse):
		return ended, true
	case s.has(cueNot | cueNone):
		return k.denied(s, whole, news)
	case s.has(cueHedge):
		return ended, news != 0 && !s.specific() || s.has(cueHeight)
	case s.has(cueRetract | cueUntrue | cueMistaken):
		return k.retracted(s, whole), false
	case s.has(cueWant) && !s.has(cueBack|cueHave):
		return ended, !s.has(cuePast)
	}
	ended = Ending{Kinds: k.mended(s, whole) &^ k.lives}
	ended.add(k.saved(s, whole))
	troubled := s.has(cueBad|cueStill|cueHeight) || s.hazards() != 0
	return ended, ended == Ending{} && troubled && !s.has(cuePast)
}

// named returns the ending of the kinds that s names, for the people whom it names or else for all.
func (k *kindSorts) named(s *statement, kinds KindSet) Ending {
	ended := Ending{Kinds: kinds &^ k.lives, Perils: kinds & k.lives}
	if ended.Perils != 0 {
		if ended.People = s.people(); ended.People == 0 && s.nouns == 0 {
			ended.People = everyone
		}
		if kinds&k.rescue != 0 {
			ended.Perils, ended.Escaped = k.fled, true
		}
	}
	return ended
}

// denied reads a statement with a negation. It ends a trouble that it negates, and no other.
func (k *kindSorts) denied(s, whole *statement, news cue) (ended Ending, worrying bool) {
	switch {
	case news != 0 || s.has(cueStill):
		return ended, true // "not fixed", "no es mentira"
	case s.has(cueHedge):
		return ended, false
	case s.has(cueTrue):
		return k.retracted(s, whole), false
	case s.has(cueWant) && s.kinds() != 0:
		return k.named(s, s.about.supplies|s.about.words), false
	case s.has(cueWant):
		// "We need no help" is not "no help".
		if needless := s.has(cueNow) || s.subject != 0 || s.has(cueNot); needless && !s.strange && !s.has(cueHave) {
			return k.named(s, k.rescue), false
		}
		return ended, false
	case s.hazards() != 0 && s.about.things == 0:
		return k.named(s, s.hazards()), false
	case s.has(cueBad) && s.kinds()&^s.about.supplies != 0:
		return k.named(s, s.kinds()&^s.about.supplies), false
	case s.has(cueBad):
		return ended, false
	}
	return ended, s.has(cueNot) || s.kinds() != 0 // "not us", "there is no boat"
}

// retracted reads "false alarm" and "the fire is a rumor".
func (k *kindSorts) retracted(s, whole *statement) Ending {
	switch {
	case s.kinds() != 0 && (!s.named || s.hazards() != 0 || !s.has(cueRetract)):
		return k.named(s, s.kinds())
	case s.strange || s.nouns != 0 && s.has(cueMistaken):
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
	if s.has(cueHeight) && supplies != 0 || s.has(cuePart|cueHeight) && s.has(cueFine|cueSafe) || s.has(cuePart) && supplies != 0 {
		return 0 // "ya llegó el agua al techo"
	}
	for _, news := range [...]struct {
		cues cue
		ends KindSet
	}{
		{cueFine | cueSafe, things | supplies&^s.about.hints},
		{cueMended, s.kinds()},
		{cueWorking, things | supplies},
		{cueQuelled, s.kinds() &^ supplies},
		{cueBack | cueHave, supplies &^ k.fire},
		{cueOut, s.kinds() & k.fire},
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
	if s.has(cueDown) && things&k.road != 0 && !s.has(cueBad) {
		kinds |= k.flood // "the street is dry"
	}
	if s.strange && !s.named && kinds&^things == 0 && s.has(cueFine) {
		return 0
	}
	// A statement with no subject, or only a place's name, is of whatever was reported.
	place := s.named && things&k.road == 0 && s.about.words|supplies == 0
	if !s.strange && s.nouns == 0 && (place || !s.specific() && whole.kinds() == 0 && whole.nouns == 0) {
		personal := s.subject|s.object != 0
		switch {
		case s.has(cueMended|cueWorking) && s.object == 0:
			kinds = k.all &^ 1
		case s.has(cueQuelled) && s.object == 0, s.has(cueFine|cueSafe|cueGone) && !personal && (place || s.has(cueNow|cueGone)):
			kinds = k.all &^ 1 &^ k.needs
		case s.has(cueOut) && !personal:
			kinds |= k.fire
		}
	}
	return kinds
}

// saved returns the perils that a statement says are over for some people.
func (k *kindSorts) saved(s, whole *statement) Ending {
	who := s.people()
	unsaid := who == 0 && !s.specific() && whole.nouns == 0
	otherThing := s.strange || s.kinds()&^k.fled&^s.about.things != 0 || s.has(cueHeight) && !s.has(cueSaved|cueOut)
	switch {
	case s.has(cueBack|cueHave) && s.about.supplies&k.medical != 0:
		return Ending{Perils: k.medical, People: everyone} // "the ambulance came"
	case otherThing && s.object == 0, who == 0 && !unsaid:
		return Ending{}
	case who != 0 && s.has(cueOut) && !s.has(cueSafe):
		return Ending{Perils: k.fled &^ k.medical, People: who, Escaped: true}
	case s.has(cueSaved), s.has(cueSafe) && !s.has(cueHeight), who != 0 && s.has(cueFine) && s.has(cueNow):
		if unsaid {
			who = everyone
		}
		return Ending{Perils: k.fled, People: who, Escaped: true}
	case unsaid:
		who = others
	}
	switch {
	case s.has(cueFound), s.has(cueBack) && !unsaid:
		return Ending{Perils: k.missing, People: who}
	case s.has(cueTreated), s.has(cueFine) && !unsaid:
		return Ending{Perils: k.medical | k.missing, People: who}
	}
	return Ending{}
}
