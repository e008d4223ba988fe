package learn

import (
	"slices"
	"strings"
	"unicode"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// Whether a piece b is of a heavier piece a's event is a weighted sum of clues. Most clues are the logarithm of a
// likelihood ratio. Reports are not independent, as those take them to be, so the weights are fitted: TestTheOddsOfAJoinAreFair
// holds the sum to how often it is right, and logs new weights.

// clues holds the odds of each, or a nat for one that is only true or false.
type clues [clueCount]odds

const (
	always = iota
	// size is that of a, and ownSize that of b. fringeSize is what b's further reports make of their ratio.
	size
	ownSize
	fringeSize
	// rivals are the events of b's kind in its town, and dominance is the pieces' share of that kind's reports there.
	rivals
	dominance
	// kindsFit is b's kinds as a's reports, against as its own. bothSure grows with the sure reports of each of two unrelated kinds.
	kindsFit
	related
	unrelated
	bothSure
	kindless
	guesses
	// Places speak for or against one scene. That may widen a, and b may have a pin there, or either piece none at all.
	placesFor
	placesAgainst
	widens
	pinnedThere
	lighterUnpinned
	heavierUnpinned
	// Both may have a proper name, another phrase, a word or a sender. Otherwise newName is how readily a gets names.
	sameName
	samePhrase
	sameWord
	sameSender
	newName
	// firstLandmark is true if only b names one.
	firstLandmark
	clueCount
)

// weights are in hundredths: for pieces with no wording in common, and for those with some.
var weights = [clueCount][2]int64{
	always:          {-155, -255},
	size:            {20, 50},
	ownSize:         {-45, -35},
	fringeSize:      {25, 15},
	rivals:          {-85, 5},
	dominance:       {-30, -10},
	kindsFit:        {60, 20},
	related:         {-40, -10},
	unrelated:       {-100, -125},
	bothSure:        {95, -95},
	kindless:        {-170, -155},
	guesses:         {-30, -20},
	placesFor:       {65, 10},
	placesAgainst:   {25, 40},
	widens:          {65, 120},
	pinnedThere:     {100, 65},
	lighterUnpinned: {-10, 100},
	heavierUnpinned: {-55, 130},
	sameName:        {0, 65},
	samePhrase:      {0, 45},
	sameWord:        {0, 30},
	sameSender:      {320, 190},
	newName:         {0, 0},
	firstLandmark:   {60, 105},
}

// worded is 1 if the pieces have wording in common, and else 0.
func (c *clues) worded() int64 { return min(c[sameName]+c[samePhrase]+c[sameWord], 1) }

// offer is two pieces that may be one event, the heavier first, with the odds of that and their account if so.
type offer struct {
	a, b *piece
	gain odds
	account
}

// offerOf weighs two pieces as one. Its gain is never if they must stay apart.
func (s *sample) offerOf(a, b *piece) offer {
	if b.reports > a.reports {
		a, b = b, a
	}
	// Some of any event's reports are misread or have a wrong pin. The heavier it is, the more of them look alike.
	const fringe = 16
	mayBeFringe := fringe*b.mass <= a.mass || b.pinMass > 0 && fringe*b.pinMass <= a.pinMass
	mixtureKnows := b.reports > mostJudged && b.pinMass > 0 && a.pinMass > 0 && !mayBeFringe
	standsOut := a.wideM > 0 && b.wideM == 0 && count(b.items, isPinned) >= cutPins
	if mixtureKnows || standsOut || s.heldApart(a, b) {
		return offer{a: a, b: b, gain: never}
	}
	o := s.weigh(a, b)
	if o.gain > never && b.reports >= solidPins && mayBeFringe {
		var each odds
		for _, it := range evenly(b.items, solidPins) {
			each += s.weigh(a, s.newPiece(b.rivalry, &group{others: []*item{it}, mass: it.mass()})).gain / solidPins
		}
		o.gain = max(o.gain, each-ln(b.reports)/2)
	}
	return o
}

func (s *sample) weigh(a, b *piece) offer {
	var room [2 * mostJudged]*item
	o := offer{a, b, never, s.accountOf(append(append(room[:0], a.items...), b.items...), a.kind, max(a.wideM, b.wideM))}
	if s.leavesAScene(o) || o.leavesAName() {
		return o
	}
	c := s.cluesOf(o)
	o.gain = 0
	for i, w := range weights {
		o.gain += c[i] * w[c.worded()] / 100
	}
	return o
}

func (s *sample) cluesOf(o offer) (c clues) {
	a, b, reports := o.a, o.b, int64(o.a.reports)
	if !a.items[0].certain() || !b.items[0].certain() {
		reports = max(reports, a.mass*int64(b.reports)/max(b.mass, 1))
	}
	is := func(clue int, holds bool) {
		if holds {
			c[clue] = nat
		}
	}
	c[always], c[size], c[ownSize], c[rivals] = nat, ln(reports), ln(b.reports), b.events
	ratio := c[size] - c[ownSize]
	c[fringeSize] = alike(int64(len(b.items))*ratio, len(b.items)) - ratio
	c[dominance] = min(lnRatio(a.reports+b.reports, max(a.rivalry.reports, b.rivalry.reports)), 0)

	for _, it := range b.items {
		c[kindsFit] += s.reading(it, a) - s.reading(it, b)
	}
	c[kindsFit], c[guesses] = alike(c[kindsFit], len(b.items)), nat*int64(count(b.items, isGuessed))/int64(len(b.items))
	is(related, a.kind != b.kind && s.goTogether(a.kind, b.kind))
	if is(kindless, a.kind == 0 || b.kind == 0); c[kindless] == 0 && !s.goTogether(a.kind, b.kind) {
		c[unrelated], c[bothSure] = nat, ln(int(min(a.sure[b.kind]+b.sure[b.kind], a.sure[a.kind]))+1)
	}

	places := o.odds - a.odds - b.odds
	c[placesFor], c[placesAgainst] = max(places, 0), alike(min(places, 0), len(b.items))
	is(widens, o.spreadM > s.sceneM && a.spreadM <= s.sceneM)
	is(pinnedThere, slices.ContainsFunc(b.items, func(it *item) bool { return it.pinned && o.hasWitness(it) }))
	is(lighterUnpinned, !slices.ContainsFunc(b.items, isPinned))
	is(heavierUnpinned, !slices.ContainsFunc(a.items, isPinned))

	is(sameSender, slices.ContainsFunc(b.items, func(it *item) bool {
		return slices.ContainsFunc(a.items, func(other *item) bool { return other.Reporter == it.Reporter })
	}))
	is(firstLandmark, slices.ContainsFunc(b.marks, mark.isLandmark) && !slices.ContainsFunc(a.marks, mark.isLandmark))
	c.addWording(a, b)
	return c
}

// alike discounts the odds that n reports of one piece give together, since they err alike.
func alike(total odds, n int) odds { return total * 16 / geo.Sqrt(256*int64(n)) }

// reading returns the odds of an item's kind in a report of p's event.
func (s *sample) reading(it *item, p *piece) odds {
	const asRelated, eitherGuessed, guessedWrong, readWrong = -2 * nat, -3 * nat, -9 * nat / 2, -15 * nat / 2
	switch unsure := 2*int(p.sure[p.kind]) < min(p.reports, mostThinned); {
	case it.Kind == p.kind:
		return 0
	case it.Kind == 0, s.goTogether(p.kind, it.Kind), it.Kinds.Has(p.kind):
		return asRelated
	case it.Guessed && unsure, p.kind == 0:
		return eitherGuessed
	case it.Guessed, unsure:
		return guessedWrong
	}
	return readWrong
}

// goTogether reports whether two kinds are related. Among few events, so are a hazard and what it does to people.
func (s *sample) goTogether(a, b feature.Kind) bool {
	return s.akin(a, b) || !s.busy && (s.ofPeople(a) && s.outranks(b, a) || s.ofPeople(b) && s.outranks(a, b))
}

func (c *clues) addWording(a, b *piece) {
	// ownness is the odds against two events having a name or word that so many pieces have.
	ownness := func(pieces int) odds { return max(7*nat-2*ln(pieces-1), 0) }
	shared, novel := false, 0
	for _, m := range b.marks {
		switch uses := a.usesOf(m.name); {
		case m.name.road && a.at.Distance(b.at) > catalog.AfarM:
		case uses > 0 && m.isProper():
			own := ownness(m.name.pieces)
			if nearlyAll := uses >= mostJudged && 8*uses*a.reports >= 7*len(m.name.items)*min(a.reports, mostThinned); nearlyAll {
				own = ownness(2) // The other pieces are its fringes.
			}
			shared, c[sameName] = true, max(c[sameName], own+min(lnRatio(4*uses, a.named), 0)+min(lnRatio(2*m.uses, b.named), 0))
		case uses > 0:
			c[samePhrase] = max(c[samePhrase], ownness(m.name.pieces))
		case m.isProper():
			novel = max(novel, m.uses)
		}
	}
	if shared {
		return
	}
	if novel > 0 { // Beside a name, another phrase is likelier to say what the trouble is.
		c[samePhrase] = 0
	}
	for _, w := range b.words {
		if c[samePhrase] == 0 && w.pieces > 0 && a.hasWord(w) {
			c[sameWord] = max(c[sameWord], ownness(w.pieces))
		}
	}
	if novel > 0 { // By Good and Turing's rule, new names come about as often as names have come just once.
		once := count(a.marks, func(m mark) bool { return m.uses == 1 && m.isProper() })
		c[newName] = alike(int64(novel)*lnRatio(once+1, a.named+1), novel)
	}
}

// leavesAScene reports whether an offer takes for wrong a pin that must be believed, or most of b's where several senders
// stand together. Wrong pins scatter, so only a much heavier event has three in one place, and none has two in another town.
func (s *sample) leavesAScene(o offer) bool {
	believed := func(it *item) bool { return showsPlace(it) && it.straying < unheardOf/2 && !o.hasWitness(it) }
	if o.odds-o.a.odds-o.b.odds < unheardOf*2/3 && (slices.ContainsFunc(o.b.items, believed) || slices.ContainsFunc(o.a.items, believed)) {
		return true
	}
	left := filter(o.b.items, func(it *item) bool {
		return it.pinned && o.b.hasWitness(it) && !o.hasWitness(it) && !catalog.AtShelter(&it.Features, it.Site, s.sceneM)
	})
	if len(left) < 2 || o.b.spreadM >= s.sceneM || 2*len(left) <= count(o.b.items, isPinned) {
		return false
	}
	senders, _ := votes(left)
	return senders >= solidPins && 8*o.b.mass > o.a.mass || senders > 1 && o.at.Distance(o.b.at) > townM
}

// leavesAName reports whether many of b's reports agree on a name that a's hardly use, and nothing places them at a's scene.
func (o offer) leavesAName() bool {
	there := func(it *item) bool { return showsPlace(it) && !givesOnlyTown(it) && o.a.hasWitness(it) }
	own := 0
	for _, m := range o.b.marks {
		if m.isProper() && m.uses >= fewestShown && 4*o.a.usesOf(m.name) < m.uses && (len(m.name.pins) < 2 || !most(thin(m.name.pins), there)) {
			own += m.uses
		}
	}
	return 4*own >= min(o.b.reports, mostThinned) && 2*count(o.b.items, there) <= count(o.b.items, showsPlace)
}

// heldApart reports whether two pieces give different houses or buildings, or one name at what are known to be two places.
func (s *sample) heldApart(a, b *piece) bool {
	for _, g := range a.groups {
		for _, h := range b.groups {
			if s.inTwoTowns(g, h) || s.areNamesakes(h, g) || !s.akin(a.kind, b.kind) && (h.onlyNear() || g.onlyNear()) {
				return true
			}
		}
	}
	shared := filter(b.marks, func(m mark) bool { return m.isProper() && a.hasMark(m) })
	atBuilding := func(p *piece) bool {
		return 3*count(p.items, func(it *item) bool { return slices.ContainsFunc(it.uses, s.isOwnPlace) }) > 2*len(p.items)
	}
	switch {
	case s.isCareful() && s.surelyOtherTrouble(a, b):
		return true
	case most(b.items, (*item).hasAddress) || most(a.items, (*item).hasAddress) && (s.busy || a.reports < solidPins || most(a.items, (*item).givesHouse)):
		return !slices.ContainsFunc(shared, func(m mark) bool { return m.name.items[0].addressFor(m.name) != nil })
	case len(shared) > 0:
		return false
	case !s.renames && len(b.marks) > 0 && !slices.ContainsFunc(b.marks, a.hasMark) && slices.ContainsFunc(a.marks, mark.isSettled) && !slices.ContainsFunc(b.items, showsPlace):
		// Where all call a place alike, another name is another place, unless it is a rare variant.
		return b.reports >= solidPins || !slices.ContainsFunc(b.words, a.hasWord) || atBuilding(a) && atBuilding(b)
	case !s.renames && atBuilding(a) && atBuilding(b):
		listedThere := b.pinMass == 0 && a.pinMass > 0 && b.spreadM > 0 && a.at.Distance(b.at) <= s.sceneM/2
		return !listedThere
	}
	// While a ranking has room, a building that is named in full keeps a row until a pin or its name shows otherwise.
	return !s.busy && slices.ContainsFunc(a.marks, mark.isLandmark) && most(b.items, s.namesBuildingInFull) && count(b.words, a.hasWord) < 2
}

func (s *sample) namesBuildingInFull(it *item) bool {
	startsLower := func(word string) bool { return strings.IndexFunc(word, unicode.IsLower) == 0 }
	return !it.pinned && slices.ContainsFunc(it.uses, func(u use) bool {
		return s.isOwnPlace(u) && u.name.several() && !slices.ContainsFunc(strings.Fields(u.phrase.Text), startsLower)
	})
}

// surelyOtherTrouble reports whether all of b's reports are known, and plainly tell of a trouble that does not go with a's.
func (s *sample) surelyOtherTrouble(a, b *piece) bool {
	together := a.kind == 0 || b.kind == 0 || s.goTogether(a.kind, b.kind) || s.isNeed(a.kind) && s.isNeed(b.kind)
	return !together && b.certain() && most(b.items, func(it *item) bool { return !it.Guessed && !it.Kinds.Has(a.kind) })
}
