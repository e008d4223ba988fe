package feature

import (
	"math/bits"
	"slices"
	"strings"

	trained "crest/internal/step/sense"
)

// Trouble is what it takes to tell whether a later message ends a report of trouble.
type Trouble struct {
	Kinds  KindSet
	Kind   Kind
	People People
	Terms  Terms
	Place  Naming
	Danger bool
}

// Trouble returns what a report of trouble is about.
func (f *Features) Trouble() Trouble {
	return Trouble{f.Kinds, f.Kind, f.People, f.Terms, namingOf(f.Phrases), f.Danger}
}

// Ending is what a message plainly says is over or untrue.
type Ending struct {
	// Kinds are over for all, and Perils only for People. Bit zero stands for a trouble of no known kind.
	Kinds, Perils KindSet
	People        People
	// Escaped is true if People are out of harm's way, whatever put them in it.
	Escaped bool
	// Implied are the kinds that only go with another, as a fallen tree does with a blocked road or a trapped man.
	// Those that are not in Kinds end only in a report that has that other.
	Implied KindSet
	// Narrow are the kinds that it ends only for a report that its Terms answer.
	Narrow KindSet
	Terms  Terms
	// Retracted is set only by OnlyOf. No other call for help than that one is ended.
	Retracted *Trouble
	// Place is the first that it names. It says nothing of Kinds at another.
	Place Naming
	// Opinion is the network's, or nil. The other fields are what the rules make of the words.
	Opinion *Opinion
}

// Ends reports whether f says that a trouble is over or untrue. Votes and calls both go by it.
// In doubt it is false. The caller checks that both are of one sender and one scene.
func (f *Features) Ends(t Trouble) bool { return f.Over.Ends(t) }

// Ends is Features.Ends. A nil Ending ends nothing.
func (e *Ending) Ends(t Trouble) bool {
	if e == nil || e.Retracted != nil && t.Danger && t != *e.Retracted {
		return false
	}
	if e.endsByItsWords(t) {
		return !e.networkObjects(t)
	}
	ofOtherKinds := e.Retracted != nil && t.allKinds()&^e.Retracted.allKinds() != 0
	return !ofOtherKinds && e.endsByOpinion(t)
}

// allKinds has bit zero for a trouble of no known kind.
func (t *Trouble) allKinds() KindSet { return t.Kinds | 1<<t.Kind }

func (e *Ending) endsByItsWords(t Trouble) bool {
	over, perils := e.Kinds, e.Perils
	if !e.Terms.answer(t.Terms) {
		over, perils = over&^e.Narrow, perils&^e.Narrow
	}
	if e.Terms.has(denialOfRuin) && t.Terms.has(lesser) {
		return false // "it has not collapsed" of a cracked bridge
	}
	// A life in danger takes word of that very trouble, and of anyone else whom the report spoke of.
	unheardOf := t.Danger && (e.Implied.Has(t.Kind) || t.People&others&^somebody != 0)
	switch {
	case e.Place.differs(t.Place):
		over = 0
	case unheardOf && t.People&^e.People != 0 && e.People&party != 0 && e.Retracted == nil:
		over &= perils // "we are at the hospital" is word of the patient
	case unheardOf && t.People&^e.People != 0:
		over = 0
	}
	// People who are named may have moved, but "nobody is trapped" is of its own place.
	if theirs := t.People != 0 && t.People&^e.People == 0; theirs && (e.People != everyone || !e.Place.differs(t.Place)) {
		if e.Escaped && (perils.Has(t.Kind) || t.Kinds&perils != 0 && t.Kinds&^(perils|e.Implied) == 0) {
			return true
		}
		if e.Escaped || e.People != everyone || !t.Terms.supplies() || e.Terms.supplies() { // a doctor who came is no medicine
			over |= perils
		}
	}
	ofRoad := over != 0 && !e.Escaped && t.Terms.has(roadTerm) && !t.Terms.has(houseTerm)
	if !t.Danger && (t.Kinds&over&^e.Implied != 0 || ofRoad) {
		over |= e.Implied
	}
	return t.allKinds()&^over == 0
}

// Retracts reports whether e takes a message back without saying of what: "false alarm", "my mistake".
func (e *Ending) Retracts() bool { return e != nil && e.Kinds == ^KindSet(0) }

// After returns what e ends if it follows a message of its sender's. A retraction ends only that one's trouble.
func (e *Ending) After(last Stance, t Trouble) *Ending {
	switch {
	case e != nil && !e.Retracts() && e.Opinion.sweeps() && last != Happening:
		careful := *e
		careful.Opinion = e.Opinion.afterRemark()
		return &careful
	case !e.Retracts():
		return e
	case last != Happening && e.Perils == e.Kinds:
		return nil
	case last != Happening:
		return &Ending{Kinds: e.Kinds &^ e.Perils, Narrow: e.Narrow, Terms: e.Terms, Place: e.Place} // "resolved" takes back no remark
	}
	return e.OnlyOf(t)
}

// Sweeps reports whether e does not say what it is about, as in a retraction or "it is fixed". No text names so many kinds.
func (e *Ending) Sweeps() bool {
	if e == nil {
		return false
	}
	if onlyAnOpinion := e.Kinds|e.Perils == 0 && e.Retracted == nil; onlyAnOpinion {
		return e.Opinion.sweeps()
	}
	return bits.OnesCount64(uint64(e.Kinds)) > 32
}

// OnlyOf returns e as said of one report.
func (e *Ending) OnlyOf(t Trouble) *Ending {
	narrow, kinds := *e, t.allKinds()
	narrow.Kinds, narrow.Perils, narrow.Retracted = e.Kinds&kinds, (e.Kinds|e.Perils)&kinds, &t
	return &narrow
}

// Elsewhere reports whether f and other both name places, and share no name.
func (f *Features) Elsewhere(other *Features) bool {
	shared := func(p *Phrase) bool {
		return slices.ContainsFunc(other.Phrases, func(q *Phrase) bool {
			return !p.OtherHouse(q.Names[0]) && (slices.Contains(p.Names, q.Names[0]) || slices.Contains(q.Names, p.Names[0]))
		})
	}
	return len(f.Phrases) > 0 && len(other.Phrases) > 0 && !slices.ContainsFunc(f.Phrases, shared)
}

// kindSorts groups the rules' kinds by how a trouble of each ends.
type kindSorts struct {
	// all has every kind and bit zero. lives are about people, and end only with word of them.
	all, lives               KindSet
	rescue, medical, missing KindSet
	// fled are over for those who have got away.
	fled KindSet
	// deadly are those in which a life may be in danger without a word that says so.
	deadly KindSet
	// passing are over when they are gone, unlike a bridge or a supply.
	passing KindSet
	// needs are not over when they are gone, and structures can be damaged.
	needs, structures KindSet
	// solid are of structures that nothing is in.
	solid KindSet
	// imagined are those that a harmless smell, noise or smoke is taken for.
	imagined KindSet
	// leaks are over when they are shut off, and pinning when those whom they trapped are out.
	leaks, pinning, crimes KindSet
	// services are over when they are back.
	services                                                KindSet
	fire, flood, road, bridge, sewage, collapse, evacuation KindSet
	// with pairs some kinds with those that end when they do.
	with [][2]KindSet
	// plain gives the kinds whose troubles the words of a topic only name.
	plain map[string]KindSet
}

func newKindSorts(b *bridge) kindSorts {
	of := func(names ...string) KindSet { return b.fromModel(trained.SetOf(names...)) }
	s := kindSorts{
		all: ^KindSet(0), rescue: of("rescue"), medical: of("medical"), missing: of("missing"),
		fire: of("fire"), flood: of("flood"), road: of("road"), bridge: of("bridge"), solid: of("bridge", "levee"), sewage: of("sewage"),
		leaks: of("gas", "chemical"), crimes: of("security"), pinning: of("tree", "building", "collapse", "debris", "crash"),
		imagined: of("fire", "gas", "chemical", "explosion", "security"),
		collapse: of("collapse"), evacuation: of("evacuation"),
		services: of("power", "communications"), structures: of("bridge", "building", "levee"), needs: of("water", "food", "shelter", "supplies", "fuel"),
		passing: of("flood", "fire", "gas", "chemical", "security", "tree", "debris", "animal", "tornado", "sewage", "crash", "disease"),
		with: [][2]KindSet{
			{of("bridge", "flood", "tree", "debris", "crash", "landslide", "sinkhole"), of("road")},
			{of("road"), of("tree", "debris", "crash", "landslide", "sinkhole")},
			{of("bridge", "building", "levee", "landslide"), of("collapse")},
			{of("collapse"), of("bridge", "building", "levee")},
			{of("levee", "tsunami"), of("flood")},
			{of("gas", "chemical"), of("gas", "chemical")},
			{of("fire"), of("explosion")},
		},
	}
	s.plain = map[string]KindSet{"water": s.flood, "bridge": of("bridge"), "tree": of("tree"), "gas": of("gas"), "rubble": of("debris"), "chemical": of("chemical")}
	s.lives = s.rescue | s.medical | s.missing
	s.fled = s.lives | of("flood", "boat", "evacuation") | 1
	s.deadly = s.fled | s.fire
	return s
}

// closure adds to some kinds those that end with them.
func (s *kindSorts) closure(kinds KindSet) (all KindSet) {
	for _, pair := range s.with {
		if kinds&pair[0] != 0 {
			all |= pair[1]
		}
	}
	return all | kinds
}

// plainlyEnds reports whether a short text that the model does not take for good news is that, by its words.
// The model must be near to thinking so, or else the text is a set phrase, or one statement of a rescue or a repair.
func (r *reading) plainlyEnds(v *trained.Verdict, inText int) bool {
	const short = 9
	if inText == 0 || inText > runOn {
		return false
	}
	// Most texts are sure troubles, which only a deed or a set phrase overrules. They are spared the parsing.
	leansToDispute := v.Scores[trained.Dispute] >= 0 && !v.Danger
	if lead := v.Scores[trained.Trouble]; v.Trouble && !v.Foreign && (lead > sureTrouble || lead > ownDoubt+trained.Unit && !leansToDispute) {
		mayTellOfDeed := inText <= short && (r.anyWord(0, inText, deeds) || r.anyWord(0, inText, []string{"out"}))
		if !mayTellOfDeed && (v.Danger || !r.hasClosing(inText)) {
			return false
		}
	}
	cues := r.cues(inText)
	all := r.statements(cues)
	nearly := v.Scores[trained.Trouble] < ownDoubt && v.Scores[trained.Dispute] > 4*trained.Unit && hasSureNews(all)
	likely := !v.Trouble && v.Scores[trained.Dispute] > -2*trained.Unit || nearly
	if v.Foreign { // The model lacks some words that the rule has.
		likely = !slices.Contains(cues, 0) && r.anyCue(0, inText, cueNow) || nearly && v.Scores[trained.Trouble] < -ownDoubt
	}
	plain := likely || inText <= short && r.tellsOfDeed(all) || !v.Danger && r.hasClosing(inText)
	if !plain && (v.Foreign || !r.onlyGoodNews(v, all)) {
		return false
	}
	over, _, _ := r.readEnding(inText, 0, false)
	return over != Ending{} && (!v.Trouble || v.Foreign && !v.Danger && inText <= short/2 || !r.mayTellOfTrouble(all, cues, v.Danger))
}

// sureTrouble is the score past which words of good news alone do not end a trouble.
const sureTrouble = 2*ownDoubt + trained.Unit

// sureNews are the words of good news that have no other sense, as "out", "over" and "got" have.
const sureNews = goodNews&^(cueHave|cueOut|cueDown|cueGone) | cueDry

// hasSureNews reports whether the text has such a word, denies a trouble, or says that some people are out.
func hasSureNews(all []statement) bool {
	return slices.ContainsFunc(all, func(s statement) bool {
		return s.has(sureNews) || s.quenched || s.has(cueOut) && s.subject != 0 || s.has(cueNone) && s.has(cueBad) && s.about.supplies == 0
	})
}

// mayTellOfTrouble reports whether some words of a text are not accounted for by its good news. They may be
// the trouble that the model hears: "nobody is hurt, my son is turning blue".
func (r *reading) mayTellOfTrouble(all []statement, cues []cue, danger bool) bool {
	for i, c := range cues { // A call yields only if each word plays a part in the news.
		known := c != 0 || r.person(i) != 0 || r.tokens[i].as.sense.supplies != 0
		rescuer := c&cueCrew != 0 || i+1 < len(cues) && cues[i+1]&cueSaved != 0
		if danger && (!known || c&cueDoer != 0 && !rescuer || c&cueWant != 0 && i > 0 && !r.anyCue(0, i, cueNot|cueNone)) {
			return true
		}
	}
	return slices.ContainsFunc(all, func(s statement) bool {
		if ended, _ := r.sorts.endingOf(&s, &s); ended == (Ending{}) {
			aside := s.has(cueFine|cueMended|cueBack) && !s.has(cueNot|cueNone)
			return s.strange || s.has(cueBad|cueCannot) || !aside && (s.specific() || s.placed || s.has(cueWant|cueHeight|cueNot|cueNone))
		}
		denied := s.has(cueNot|cueNone) || r.sorts.saysPlainly(&s) || s.about.signs != 0 && s.kinds() == 0
		mixed := s.has(cueBad) && (!denied && s.kinds()&^r.sorts.closure(s.hazards()) != 0 || danger && !denied)
		return s.strange || mixed || danger && (s.placed || s.has(cueHeight) && !s.has(cueMended) || s.nouns != 0 && !s.has(cueSaved|cueOut|cueSafe|cueFound))
	})
}

// onlyGoodNews reports whether every word of a text is known, and none tells of trouble. Unless the model
// leans to it, only a retraction or a rescue will do.
func (r *reading) onlyGoodNews(v *trained.Verdict, all []statement) bool {
	if v.Trouble && v.Scores[trained.Trouble] > sureTrouble {
		return false
	}
	leans := v.Scores[trained.Dispute] >= 0 && !v.Danger
	tells := func(s statement) bool {
		switch {
		case v.Trouble && v.Scores[trained.Trouble] > ownDoubt+trained.Unit:
			return leans && r.sorts.saysPlainly(&s)
		case s.has(cueOutright | cueRetract | cueUntrue), s.has(cueSaved) && (s.object != 0 || v.Scores[trained.Dispute] > -ownDoubt), s.quenched, s.belittles, s.supplied && !v.Danger:
			return true
		}
		ownSafety := s.subject&sender != 0 && (s.has(cueSafe) && !s.placed || s.has(cueTaken) && s.has(cueHaven))
		return leans && (s.has(sureNews) || r.sorts.saysPlainly(&s) || s.hospital) || !v.Trouble && ownSafety
	}
	return slices.ContainsFunc(all, tells) && !slices.ContainsFunc(all, func(s statement) bool {
		troubled := s.has(cueBad) && !r.sorts.saysPlainly(&s) || s.has(cueHeight|cueStill|cueBut|cueNot|cueNone)
		return troubled || s.strange && !s.explains || s.specific() && !s.has(goodNews&^cueHave|cuePast) && !s.hospital
	})
}

// saysPlainly reports whether a statement's news has one sense with its subject: "the fire is out", unlike "the power is out".
func (k *kindSorts) saysPlainly(s *statement) bool {
	switch hazards := s.hazards(); {
	case s.placed || s.strange:
		return false
	case hazards == 0:
		return s.turnedBack && s.has(cueBack) && s.about.supplies&k.services != 0 || s.has(cueGone) && s.has(cueVerb) && s.about.things&k.passing != 0
	case hazards == k.fire && s.has(cueOut):
		return s.has(cueVerb)
	default:
		return hazards&^(k.flood|k.imagined) == 0 && s.about.things == 0 && (s.has(cueQuelled) || s.has(cueGone) && s.has(cueVerb))
	}
}

// tellsOfDeed reports whether the text is one statement that somebody was saved or supplied, or that a fire is out.
func (r *reading) tellsOfDeed(all []statement) bool {
	all = slices.DeleteFunc(slices.Clone(all), func(s statement) bool { return !s.specific() && s.cues&^cueIdle == 0 })
	if len(all) != 1 || all[0].has(cueNot|cueNone|cueWant|cueHeight|cueAnd|cueBut|cueStill|cuePast) {
		return false
	}
	s, last := &all[0], r.tokens[all[0].to-1].own.text
	return s.object != 0 && r.anyWord(s.from, s.to, deeds) && (!s.has(cueTaken) || s.medics || s.about.supplies&r.sorts.medical != 0) ||
		s.hazards() == r.sorts.fire && r.isSubjectOf(r.sorts.fire, s) && last == "out" && r.before(s.to-1).own.cue&cueVerb != 0
}

var deeds = strings.Fields("rescued rescato rescataron took brought trajeron dieron")

// isSubjectOf reports whether a word of some kinds opens a statement, but for an article.
func (r *reading) isSubjectOf(kinds KindSet, s *statement) bool {
	return r.tokens[s.from].as.sense.words&kinds != 0 || slices.Contains(articles, r.tokens[s.from].own.text) && r.after(s.from).as.sense.words&kinds != 0
}

// ending returns what the rules and the model make of the text as good news, and the kinds that it says are not over.
func (r *reading) ending(f *Features, inText int) (_ *Ending, goesOn KindSet) {
	over, goesOn, doubted := r.readEnding(inText, f.Kinds, !f.Guessed)
	if n := r.model.Network; n != nil {
		gist, recants := n.Gist(&r.text)
		over.Opinion = &Opinion{News: r.readNews(inText), Gist: gist, Recants: recants, Doubt: doubted, arbiter: r.arbiter}
		r.weigh(&over)
	}
	return &over, goesOn
}

// checkDispute has the last word on a text that the model takes for a denial or an all-clear. It stays
// one only if its words or the model's opinion may end something. One that says that a trouble goes on is a report of that.
func (r *reading) checkDispute(f *Features, v *trained.Verdict, inText int) {
	if inText == 0 {
		f.Stance = Aside
		return
	}
	over, goesOn := r.ending(f, inText)
	switch {
	case goesOn != 0 && (over.Opinion.kinds() == 0 || !over.Opinion.isStory()):
		f.Stance, f.Danger, f.Kinds, f.Guessed = Happening, v.Dire(), goesOn, false
		if !goesOn.Has(f.Kind) {
			f.Kind = goesOn.lowest()
		}
	case over.Kinds|over.Perils|over.Opinion.kinds() == 0:
		f.Stance = Aside
	default:
		f.Over = over
	}
}
