package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// A group with few pins or none says too little of its place for the bells to judge it. It may
// be an event, or a heavier one's reports under another name, another kind or a wrong pin.

// adoptStrays gives each group to the heavier one that it most likely tells of, if that is clear.
func (s *sample) adoptStrays() {
	a := adoption{sample: s, lone: census{}}
	for _, it := range s.pins {
		if it.loose() || len(it.group.pins) == 1 {
			a.lone[censusKey{townAt(it.Place), anyKind}]++
			a.allLone++
		}
	}
	// An adopted stray brings its home names that may place another. So a small sample first gets a pass without guesses.
	if s.small() {
		a.pass()
	}
	a.guess = true
	a.pass()
}

// adoption is what the odds of a stray depend on, beside itself and its home.
type adoption struct {
	*sample
	// lone counts the pins of small troubles, and crowding is the odds that the stray in hand is one of those.
	lone     census
	allLone  int
	crowding odds
	// guess is true if a stray may go by its kind alone, and free if people name the events in many ways.
	guess, free bool
}

func (s *adoption) pass() {
	// mostRivals bounds the work when many groups have a word or a kind in common.
	const mostRivals = 32
	type clue struct {
		name *name
		word string
		kind feature.Kind
	}
	var all []*wording
	once, reports := 0, 0
	groups := remaining(s.groups)
	// A group that pins place is a home for others, however few reports it has yet.
	sortDown(groups, func(g *group) int64 { return int64(min(len(g.pins)/solidPins, 1)) })
	for _, g := range groups {
		w := s.wordingOf(g)
		if all = append(all, w); w.reports > 1 {
			once, reports = once+w.once, reports+w.reports
		}
	}
	s.free = s.small() && once > 0 && 12*once >= reports
	homes, placed := map[clue][]*wording{}, newGrid[*wording](areaScenes*s.sceneM)
	for _, w := range all {
		s.crowding = s.crowdingAt(w.group)
		var clues []clue
		for n := range w.uses {
			clues = append(clues, clue{name: n})
		}
		if s.crowding < sameWord { // among many small troubles, a shared kind or word says too little
			clues = append(clues, clue{kind: w.kind})
			for word := range w.words {
				clues = append(clues, clue{word: word})
			}
		}
		if s.small() {
			clues = append(clues, clue{})
		}
		rivals := map[*wording]bool{}
		for _, c := range clues {
			for _, home := range homes[c] {
				rivals[home] = true
			}
		}
		if w.at != nil && s.crowding < samePlace {
			placed.near(*w.at, 2*areaScenes*s.sceneM, func(home *wording, _ int64) { rivals[home] = true })
		}
		switch home, sure := s.likeliestHome(w, rivals); {
		case sure:
			s.adopt(home, w)
			w = home
		case s.guess && home != nil && w.at == nil && w.reports < solidPins && !s.isNeed(w.kind):
			w.dissolve() // it fits two events about equally, so it must not found a third
			continue
		case w.at != nil:
			placed.add(*w.at, w)
		}
		for _, c := range clues {
			if list := homes[c]; len(list) < mostRivals && !slices.Contains(list, w) {
				homes[c] = append(list, w)
			}
		}
	}
}

// crowdingAt grows with the small troubles in g's town. A sample shows too few of those, so there all count.
func (s *adoption) crowdingAt(g *group) odds {
	const quietTown = 8
	if g.certain() {
		return max(lnRatio(s.lone.around(g.town(), anyKind), quietTown), 0) * 3 / 2
	}
	return max(lnRatio(s.allLone, fewLone*4/3), 0) * 3 / 2
}

// likeliestHome returns the rival that w belongs to, or nil, and whether no other fits it nearly as well.
func (s *adoption) likeliestHome(w *wording, rivals map[*wording]bool) (best *wording, sure bool) {
	first, second := never, never
	for home := range rivals {
		if fit := s.belonging(home, w); fit >= 0 {
			if fit += ln(home.mass); fit > first {
				best, first, fit = home, fit, first
			}
			second = max(second, fit)
		}
	}
	return best, first-second > ln(3)
}

func (s *adoption) adopt(home, w *wording) {
	if s.namingOf(home, w) == newName {
		home.taken += w.reports
	}
	for n, uses := range w.uses {
		home.uses[n] += uses
	}
	for word, names := range w.words {
		home.words[word] += names
	}
	for sort, is := range w.sorts {
		home.sorts[sort] = home.sorts[sort] || is
	}
	home.street, home.corner = home.street || w.street, home.corner || w.corner
	if len(w.pins) > 0 && len(home.pins) > 0 && (s.wide(w.group) || !s.beside(home, w)) {
		w.pins, w.others = nil, w.members()
	}
	home.take(w.group)
	home.reports, home.at = home.reports+w.reports, cmp.Or(home.at, w.at)
}

// What each clue says for a stray being a home's. It is as likely as not with just a new name.
const (
	sameName   = 7 * nat
	sameWord   = 9 * nat / 2
	sameSort   = 7 * nat / 2
	samePlace  = 9 * nat / 2
	newName    = 2 * nat
	wrongPlace = -2 * nat
	otherKind  = -2 * nat
)

// roughlyFarFrom reports whether w has no pins, and most of its reports were placed in another town than p.
func (w *wording) roughlyFarFrom(p geo.Point) bool {
	far := func(it *item) bool {
		return (it.Source == feature.Gazetteer || it.Source == feature.Pin) && it.Place.Distance(p) > townM+2*int64(it.PrecisionM)
	}
	return len(w.pins) == 0 && 2*count(thin(w.others), far) > len(thin(w.others))
}

// few reports whether w could be the odd reports of home.
func (w *wording) few(home *wording) bool { return w.reports <= max(solidPins, home.reports/16) }

// belonging returns the odds that w's reports tell of home, and not of an event of their own.
func (s *adoption) belonging(home, w *wording) odds {
	if s.inTwoTowns(home.group, w.group) || s.wouldHideCasualties(home.group, w.group) {
		return never
	}
	naming := s.namingOf(home, w)
	if s.free && home.at == nil && w.at != nil && home.few(w) {
		naming = max(naming, s.namingOf(w, home)) // the heavier group has no place, so it may be the one that goes by another name
	}
	if naming < sameName && len(w.pins) > 0 && !w.few(home) || naming == 0 && w.kind == 0 && len(home.pins) == 0 {
		return never
	}
	if naming < sameName && home.at != nil && w.roughlyFarFrom(*home.at) {
		return never
	}
	placing, akin := s.placingOf(home, w), s.akin(home.kind, w.kind) || w.kind == 0
	total := naming + placing - newName
	if naming < sameName || !akin {
		total -= s.crowding
	}
	if total < 0 {
		return never
	}
	// A good pin elsewhere may be wrong, and so may a kind, but hardly both. Nor is a hazard a part of a need.
	otherTrouble := !akin && !home.kinds.Has(w.kind) && s.surelyLacks(w.group, home.kind)
	if otherTrouble && (placing == wrongPlace || s.isNeed(home.kind) && !s.isNeed(w.kind) || s.isLoneLack(home, w)) {
		return never
	}
	if otherBuilding := naming == 0 && w.gives == aBuilding && home.gives == aBuilding; otherTrouble && otherBuilding && !s.isNeed(w.kind) {
		return never
	}
	mayBeMisread := !otherTrouble || sureItems*w.reports <= home.reports
	members, minor := thin(w.members()), 3*w.mass <= 2*home.mass || w.reports < solidPins && naming == sameName
	switch {
	case home.top != nil && !s.kinds.Of(home.kind).Spreads() && 2*count(members, func(it *item) bool { return it.otherHouse(home.top) }) > len(members):
		return never
	case akin || home.kinds.Has(w.kind) || 2*count(members, func(it *item) bool { return it.Kinds.Has(home.kind) }) > len(members):
		return total
	case naming == 0 && s.wide(home.group), home.onlyNear() || w.onlyNear():
		return never // much else happens on the ground of a wide event, or near a landmark
	case s.small() && placing == samePlace && len(w.pins)+len(home.pins) > 0 && w.few(home) && s.mayBringNeed(w.kind, home.kind) && (home.gives == aBuilding || w.gives == aBuilding):
		return total + otherKind
	case minor && s.mayBringNeed(w.kind, home.kind) && (w.few(home) || s.isBuilding(w.top)), minor && w.few(home) && s.varied(home) && mayBeMisread:
		return total + otherKind
	}
	return never
}

// surelyLacks reports whether most of g's reports have a sure kind, and do not mention another.
func (s *sample) surelyLacks(g *group, kind feature.Kind) bool {
	members := thin(g.members())
	return 2*count(members, func(it *item) bool { return it.Kind != 0 && !it.Guessed && !it.Kinds.Has(kind) }) > len(members)
}

// namingOf returns the odds that w's names give.
func (s *adoption) namingOf(home, w *wording) odds {
	person := s.kinds.Of(w.kind).Person()
	for n, uses := range w.uses {
		both := home.uses[n]
		if both > 0 && s.isSetting(w, n) {
			continue
		}
		if both > 0 && w.gives == aHouse && !s.akin(home.kind, w.kind) && s.isStreet(n) {
			continue // another trouble, at one house of that street
		}
		if both > 0 && n.class > plain && (!person || n.class == landmark || n.several()) && (n == w.top || often(uses, w.reports)) &&
			(n == home.top || home.localNames[n] > 0 && often(both, w.reports) || n == w.top && (often(both, min(w.reports, home.reports)) || 2*home.localNames[n] > len(n.pins))) {
			return sameName
		}
	}
	// A full name may add to the first name of someone who is sought at one place.
	if !s.varied(home) || person && (!s.small() || len(w.pins) > 0 || len(home.pins) == 0 || s.sharedWords(home, w) == 0) {
		return 0
	}
	// A household's need, or another corner, may be on the same street.
	switch shared := s.sharedWords(home, w); {
	case shared > 1:
		return sameWord + ln(4)
	case w.gives == aCorner && home.corner, w.gives == aHouse && (s.isNeed(w.kind) && w.reports == 1 || !s.akin(home.kind, w.kind)):
		return 0
	case shared > 0:
		return sameWord
	case !w.few(home) || w.at != nil || w.gives >= aBuilding:
		return 0
	}
	for sort, is := range w.sorts {
		if is && home.sorts[sort] && s.small() && s.akin(home.kind, w.kind) {
			return sameSort
		}
	}
	if s.guess && s.renames(home, w) {
		return newName
	}
	return 0
}

// renames reports whether w is likelier home under a new name than a second event of its kind.
// Households have needs, but a second fire or flood is rarer than a second name for the first.
func (s *adoption) renames(home, w *wording) bool {
	kind, room := s.kinds.Of(w.kind), 2*home.once
	if s.free {
		room += 2
	}
	// A street is a place of its own, unless the trouble is rare, covers ground or has yet to be given one.
	sameGround := s.wide(home.group) || s.free && (kind.Public() || kind.Spreads() || !kind.Household() && !home.street)
	switch {
	case kind.Need(), home.taken+w.reports > room, home.reports <= solidPins && (!s.free || kind.Household() && home.reports == 1):
		return false
	case w.gives != noPlace && !sameGround:
		return false
	case w.gives == noPlace && w.reports > 1 && !kind.Public() && !kind.Spreads():
		return false // a name that several agree on may well be a second fire's
	}
	return w.kind == home.kind || s.free && (kind.Public() || s.akin(home.kind, w.kind)) && 4*count(thin(home.members()), func(it *item) bool { return it.Kinds.Has(w.kind) }) >= home.reports
}

// varied reports whether home may well go by a name that has not been heard yet.
func (s *adoption) varied(home *wording) bool {
	return home.once > 0 || s.free && home.reports < cutPins
}

// placingOf returns the odds that w's place and cloudlets give.
func (s *sample) placingOf(home, w *wording) odds {
	switch {
	case w.at == nil || home.at == nil:
		// A name that is pinned at only one place means it, from however far.
		elsewhere := w.top == nil || home.localNames[w.top] == 0 || home.localNames[w.top] < len(w.top.pins)
		if elsewhere && home.site != nil && w.site != nil && home.site.Distance(*w.site) > 2*townM {
			return never
		}
		return 0
	case s.wide(w.group) && !s.wide(home.group) && len(home.pins) >= 3*len(w.pins) && home.at.Distance(*w.at) <= 2*w.extent().spreadM:
		return wrongPlace // a heavy event is surrounded by coarse fixes that state no error
	case s.beside(home, w):
		if s.placedByTown(w) {
			return 0
		}
		if len(w.pins) >= solidPins {
			return never // it has pins enough for the mixture, which kept it apart
		}
		if w.top != nil && w.top.class == landmark && home.uses[w.top] == 0 && !s.wide(home.group) && home.at.Distance(*w.at) > s.sceneM*3/2 {
			return 0
		}
		if w.gives == aHouse && !s.wide(home.group) && home.at.Distance(*w.at) > s.sceneM*2/3 {
			return 0 // a neighbour
		}
		return samePlace
	case len(w.pins) == 0:
		if home.localNames[w.top] > 0 {
			return 0 // the gazetteer lists a namesake
		}
		return never
	}
	// Wrong pins scatter, fall on one point, or lie at the shelter of one cloudlet.
	points := len(piles(thin(w.pins)))
	gathered := points >= fewestSampled && !s.wide(w.group) && len(partition(w.pins, producerOf)) > 1
	namesake := s.mayBeNamesake(w.group) || w.top != nil && w.top.namesakes && w.certain() && !s.sheltered(w.group)
	outweighed := len(home.pins) >= 8*len(w.pins) || points < solidPins && (len(piles(thin(home.pins))) >= 2*points || len(home.pins) == 0 && home.mass > 2*w.mass)
	// A name that is pinned all over has no one home.
	widespread := w.top != nil && len(w.top.pins) > 8*len(home.pins)+cutPins
	if slices.ContainsFunc(w.pins, s.pleadsAtPin) {
		return never
	}
	// A town or a street has room for both.
	if s.onlyInTown(w.group) || s.inArea(home, w) && (!s.akin(home.kind, w.kind) || !s.oneInArea(w.top, w.kind)) {
		return never
	}
	if gathered || namesake || widespread || !outweighed || len(w.pins) >= solidPins && home.at.Distance(*w.at) > 2*townM || !s.confusable(home.group, w.pins[0]) {
		return never
	}
	return wrongPlace
}

// inArea reports whether w goes by a listed town or by a street, and home is only one scene there.
func (s *sample) inArea(home, w *wording) bool {
	return w.top != nil && len(home.pins) > 0 && !s.wide(home.group) && s.namesArea(w.top, home.extent().centre)
}

// beside reports whether w lies on home's ground, or just outside.
func (s *sample) beside(home, w *wording) bool {
	reachM := s.sceneM * 3 / 2
	if len(home.pins) > 0 && s.akin(home.kind, w.kind) || s.wide(home.group) {
		reachM = max(reachM, s.sceneM+3*home.extent().spreadM)
	}
	return home.at.Distance(*w.at) <= reachM
}

func producerOf(it *item) int { return it.Producer }

// often reports whether two names come together in enough of total reports to be one thing's.
func often(together, total int) bool {
	return 3*together >= total || together > 1 && 16*together >= total
}
