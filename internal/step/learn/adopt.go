package learn

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// A group with few pins or none says too little of its place for the bells to judge it. It may
// be an event, or a heavier one's reports under another name, another kind or a wrong pin.

// wording is how a group's members name it.
type wording struct {
	*group
	// uses counts each name among so many reports, and words the different proper names with each word.
	uses    map[*name]int
	words   map[string]int
	reports int
	// once counts the names that only one of them uses. By Good and Turing's rule about as many more
	// will bring a new name, so an event that all call alike takes no strangers. taken counts those it has taken.
	once, taken int
	// at is its place, if it has one, and site the middle of its cloudlets.
	at, site *geo.Point
}

func (s *sample) wordingOf(g *group) *wording {
	members := thin(g.members())
	w := &wording{group: g, uses: map[*name]int{}, words: map[string]int{}, reports: len(members), site: middleSite(members)}
	for _, t := range tallyNames(members) {
		if t.name.district || t.name.kindWord || t.townLike && t.name != g.top {
			continue
		}
		if w.uses[t.name] = t.count; t.whole == 0 {
			continue
		}
		if t.count == 1 {
			w.once++
		}
		for word := range strings.SplitSeq(t.name.key, " ") {
			if !s.facilities.In(word) && len(word) > 3 {
				w.words[word] += min(int(t.name.standing), 1)
			}
		}
	}
	w.once = w.once * g.size() / len(members)
	if len(g.pins) > 0 {
		w.at = new(g.extent().centre)
	} else if listed := listedPlace(g); listed != nil {
		w.at = &listed.Place
	}
	return w
}

// adoptStrays gives each group to the heavier one that it most likely tells of, if that is clear.
func (s *sample) adoptStrays() {
	// mostRivals bounds the work when many groups have a word or a kind in common.
	const mostRivals = 32
	type clue struct {
		name *name
		word string
		kind feature.Kind
	}
	// The more small troubles there are, the likelier a few reports are to be one of them.
	lone := count(s.pins, func(it *item) bool { return it.loose() || len(it.group.pins) == 1 })
	crowding := max(lnRatio(lone, fewLone*4/3), 0) * 3 / 2
	homes, placed := map[clue][]*wording{}, newGrid[*wording](areaScenes*s.sceneM)
	for _, g := range remaining(s.groups) {
		var clues []clue
		w, rivals := s.wordingOf(g), map[*wording]bool{}
		for n := range w.uses {
			clues = append(clues, clue{name: n})
		}
		if crowding < sameWord { // or else only names can tell
			clues = append(clues, clue{kind: g.kind})
			for word := range w.words {
				clues = append(clues, clue{word: word})
			}
		}
		for _, c := range clues {
			for _, home := range homes[c] {
				rivals[home] = true
			}
		}
		if w.at != nil && crowding < samePlace {
			placed.near(*w.at, 2*areaScenes*s.sceneM, func(home *wording, _ int64) { rivals[home] = true })
		}
		switch home, sure := s.likeliestHome(w, rivals, crowding); {
		case sure:
			s.adopt(home, w)
			w = home
		case home != nil && w.at == nil && w.reports < solidPins && !s.isNeed(w.kind):
			g.dissolve() // it tells of one of two events, and not of a third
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

// likeliestHome returns the rival that w belongs to, or nil, and whether no other fits it nearly as well.
func (s *sample) likeliestHome(w *wording, rivals map[*wording]bool, crowding odds) (best *wording, sure bool) {
	first, second := never, never
	for home := range rivals {
		if fit := s.belonging(home, w, crowding); fit >= 0 {
			if fit += ln(home.mass); fit > first {
				best, first, fit = home, fit, first
			}
			second = max(second, fit)
		}
	}
	return best, first-second > ln(3)
}

func (s *sample) adopt(home, w *wording) {
	if s.namingOf(home, w) == newName {
		home.taken += w.reports
	}
	for n, uses := range w.uses {
		home.uses[n] += uses
	}
	for word, names := range w.words {
		home.words[word] += names
	}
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
	samePlace  = 9 * nat / 2
	newName    = 2 * nat
	wrongPlace = -2 * nat
	otherKind  = -2 * nat
)

// few reports whether w could be the odd reports of home.
func (w *wording) few(home *wording) bool { return w.reports <= max(solidPins, home.reports/16) }

// belonging returns the odds that w's reports tell of home, and not of an event of their own.
func (s *sample) belonging(home, w *wording, crowding odds) odds {
	naming := s.namingOf(home, w)
	if naming < sameName && len(w.pins) > 0 && !w.few(home) || naming == 0 && w.kind == 0 && len(home.pins) == 0 {
		return never
	}
	placing, akin := s.placingOf(home, w), s.akin(home.kind, w.kind) || w.kind == 0
	total := naming + placing - newName
	if naming < sameName || !akin {
		total -= crowding
	}
	if total < 0 {
		return never
	}
	members, minor := thin(w.members()), 3*w.mass <= 2*home.mass || w.reports < solidPins && naming == sameName
	switch {
	case home.top != nil && !s.kinds.Of(home.kind).Spreads() && 2*count(members, func(it *item) bool { return it.otherHouse(home.top) }) > len(members):
		return never
	case akin || home.kinds.Has(w.kind) || 2*count(members, func(it *item) bool { return it.Kinds.Has(home.kind) }) > len(members):
		return total
	case naming == 0 && s.wide(home.group):
		return never // much else happens on the ground of a wide event
	case minor && (s.isNeed(w.kind) || s.isNeed(home.kind)) && (w.few(home) || s.isBuilding(w.top)), minor && w.few(home) && home.once > 0:
		return total + otherKind
	}
	return never
}

// namingOf returns the odds that w's names give.
func (s *sample) namingOf(home, w *wording) odds {
	person := s.kinds.Of(w.kind).Person()
	for n, uses := range w.uses {
		both := home.uses[n]
		if both > 0 && n.standing > plain && (!person || n.standing == landmark || n.several()) && (n == w.top || often(uses, w.reports)) &&
			(n == home.top || home.marks[n] > 0 && often(both, w.reports) || n == w.top && often(both, min(w.reports, home.reports))) {
			return sameName
		}
	}
	if home.once == 0 || person || s.spellsOut(w) {
		return 0
	}
	for word := range w.words {
		if home.words[word] > 1 || home.words[word] > 0 && w.few(home) {
			return sameWord
		}
	}
	// Households have needs, but a second fire or flood is rarer than a second name for the first.
	if w.few(home) && w.at == nil && home.reports > solidPins && home.taken+w.reports <= 2*home.once && w.kind == home.kind && !s.isNeed(w.kind) {
		return newName
	}
	return 0
}

// spellsOut reports whether w goes by a building that is listed, or written as a name in full.
func (s *sample) spellsOut(w *wording) bool {
	inFull := func(u use) bool {
		return u.name == w.top && (u.phrase.Listed || !slices.ContainsFunc(strings.Fields(u.phrase.Text), startsLower))
	}
	return s.isBuilding(w.top) && w.top.standing == landmark &&
		2*count(thin(w.members()), func(it *item) bool { return slices.ContainsFunc(it.uses, inFull) }) > w.reports
}

func startsLower(word string) bool { return strings.IndexFunc(word, unicode.IsLower) == 0 }

// placingOf returns the odds that w's place and cloudlets give.
func (s *sample) placingOf(home, w *wording) odds {
	switch {
	case w.at == nil || home.at == nil:
		// A name that is pinned at only one place means it, from however far.
		elsewhere := w.top == nil || home.marks[w.top] == 0 || home.marks[w.top] < len(w.top.pins)
		if elsewhere && home.site != nil && w.site != nil && home.site.Distance(*w.site) > 2*townM {
			return never
		}
		return 0
	case s.wide(w.group) && !s.wide(home.group) && len(home.pins) >= 3*len(w.pins) && home.at.Distance(*w.at) <= 2*w.extent().spreadM:
		return wrongPlace // coarse fixes that state no error ring a heavy event
	case s.beside(home, w):
		if len(w.pins) >= solidPins {
			return never // the bells have judged it
		}
		if w.top != nil && w.top.standing == landmark && home.uses[w.top] == 0 && !s.wide(home.group) && home.at.Distance(*w.at) > s.sceneM*3/2 {
			return 0
		}
		return samePlace
	case len(w.pins) == 0:
		if home.marks[w.top] > 0 {
			return 0 // the gazetteer lists a namesake
		}
		return never
	}
	// Wrong pins scatter, fall on one point, or lie at the shelter of one cloudlet.
	points := len(piles(thin(w.pins)))
	gathered := points >= fewestSampled && !s.wide(w.group) && len(partition(w.pins, producerOf)) > 1
	outweighed := len(home.pins) >= 8*len(w.pins) || points < solidPins && (len(piles(thin(home.pins))) >= 2*points || len(home.pins) == 0 && home.mass > 2*w.mass)
	// A name that is pinned all over has no one home.
	widespread := w.top != nil && len(w.top.pins) > 8*len(home.pins)+cutPins
	if gathered || widespread || !outweighed || len(w.pins) >= solidPins && home.at.Distance(*w.at) > 2*townM || !s.confusable(home.group, w.pins[0]) {
		return never
	}
	return wrongPlace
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
