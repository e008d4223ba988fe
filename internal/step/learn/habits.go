package learn

import (
	"slices"
	"strings"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// Crowds differ in how often a pin is wrong, a report comes from afar or a place gets a new name. The clear events of a
// sample show that, and the doubtful ones are judged by it. Where nobody is seen to err, each report is taken at its word.

type habits struct {
	// wrongPins is the odds that a pin is not at its scene.
	wrongPins odds
	// renames is true if events go by several names.
	renames bool
	// busy is true if there are more would-be events than a ranking has rows.
	busy bool
}

// errs reports whether the crowd is large, and some of its reports are known to be wrong.
func (h habits) errs() bool { return h.busy && h.wrongPins != unheardOf }

// isCareful reports whether nobody is seen to err, or to call an event by another name.
func (h habits) isCareful() bool { return !h.renames && h.wrongPins == unheardOf }

// tendency counts a habit among the reports of several events. What only one event shows may be its own.
type tendency struct{ seen, of, events int }

func (t *tendency) add(seen, of int) {
	t.seen, t.of, t.events = t.seen+seen, t.of+of, t.events+min(seen, 1)
}

// measureHabits finds the crowd's habits, and what they make of each item.
func (s *sample) measureHabits(groups []*group) {
	s.busy = len(groups) > s.rules.Settings.K
	for _, it := range s.items {
		it.marks = s.marksOf(it)
		if i := slices.IndexFunc(it.uses, use.isListedTown); i >= 0 {
			it.town = &it.uses[i].phrase.At
		}
	}
	named := filter(groups, func(g *group) bool { return len(g.pins) > 1 && g.top != nil && !g.top.namesakes && g.area == nil })
	var renamed, afar tendency
	for _, g := range named {
		own := evenly(g.pins, mostJudged)
		renamed.add(count(tallyMarks(own), func(m mark) bool { return m.uses == 1 && m.name != g.top }), len(own))
		if 2*g.localNames[g.top] > len(g.top.pins) {
			own = slices.Concat(own, evenly(filter(thin(g.top.items), func(it *item) bool { return !it.pinned && it.Kind == g.kind }), mostJudged))
		}
		afar.add(count(own, func(it *item) bool { return it.Site != nil && !it.sentNear(g.extent().centre) }), len(own))
	}
	s.wrongPins, s.renames = s.wrongPinsOf(named), renamed.events > 1
	s.doubtPiles()
	cloudlets := s.oddsOfTowns(afar)
	for _, it := range s.items {
		const toldOfItsTown = -2 * nat
		if it.straying, it.afar = s.straying(it), cloudlets[townCell(it)]; it.town != nil && !it.sentNear(*it.town) {
			it.afar = max(it.afar, toldOfItsTown)
		}
	}
}

func (u use) isListedTown() bool {
	return u.whole && u.townLike() && catalog.IsTown(u.phrase) && !u.isHashtag()
}

// wrongPinsOf returns the odds that a pin lies away from the scene that its report names. One at a shelter counts a quarter.
func (s *sample) wrongPinsOf(named []*group) odds {
	var wrong tendency
	for _, g := range named {
		isStray := func(it *item) bool {
			elsewhere := it.group == nil || it.group != g && (len(it.group.pins) == 1 || s.wide(it.group))
			return s.akin(g.kind, it.Kind) && (it.drawn || elsewhere)
		}
		away, there, inTown := 0, 0, 0
		for n, uses := range g.localNames {
			if n != g.top && (uses < cutPins || n.class == plain || !g.goesBy(n)) {
				continue
			}
			strays := filter(thin(n.pins), isStray)
			away += 4*(len(strays)+count(thin(n.items), wasHeard)) + count(thin(n.items), func(it *item) bool { return it.Source == feature.Site })
			there += 4 * min(uses, mostThinned)
			inTown += count(strays, func(it *item) bool { return it.Place.Distance(g.extent().centre) <= townM })
		}
		if wrong.add(away, away+there); inTown >= solidPins { // One town has few namesakes.
			wrong.events++
		}
	}
	if wrong.events < 2 {
		return unheardOf
	}
	return lnRatio(wrong.seen, wrong.of)
}

// oddsOfTowns returns the odds that a report comes to a town's cloudlets if its event is elsewhere, against those if it is there.
func (s *sample) oddsOfTowns(afar tendency) map[cell]odds {
	sent, towns := census{}, map[cell]odds{}
	for _, it := range s.items {
		sent[censusKey{townCell(it), anyKind}]++
	}
	far, near := int64(2*afar.seen+1), int64(2*(afar.of-afar.seen)+50)
	for town := range sent {
		here := far * int64(sent.around(town.where, anyKind))
		towns[town.where] = lnRatio(here, here+near*int64(len(s.items)))
	}
	return towns
}

// marksOf returns those of an item's whole phrases that one event may have to itself. Among few events, a town's name may be.
func (s *sample) marksOf(it *item) (names []*name) {
	person, homely := s.kinds.Of(it.Kind).Person(), s.befallsHomes(it.Kind)
	for _, u := range it.uses {
		switch n := u.name; {
		case !u.whole, u.mention, n.district, n.amongHouses, n.kindWord:
		case n.class == plain && len(n.items) == 1, person && n.class < landmark && !n.several():
		case u.townLike() && catalog.IsTown(u.phrase), homely && !u.phrase.Address && (s.isStreet(n) || it.InTown):
		default:
			names = append(names, n)
		}
	}
	if s.busy || hasOtherName(it) {
		return names
	}
	if town := s.leadName(it); town != nil && !slices.Contains(names, town) && (!it.pinned || s.oneInArea(town, it.Kind)) {
		names = append(names, town)
	}
	return names
}

// word is a part of several names, with its misspellings. pieces is as in name.
type word struct{ pieces int }

// findWords gives each name its words, and marks the roads.
func (s *sample) findWords() {
	spellings, known := catalog.Spellings{}, map[string]*word{}
	for _, n := range s.names {
		shortest := 4
		if s.small() && n.class > plain {
			shortest = 3
		}
		for text := range strings.FieldsSeq(n.key) {
			if isNumber := text[0] <= '9'; isNumber || len(text) < shortest || s.facilities.In(text) || feature.IsStreetSort(text) {
				continue
			}
			if known[text] == nil {
				if near := spellings.Near(nil, text); len(near) > 0 {
					known[text] = known[near[0]]
				} else {
					known[text] = new(word)
					spellings.Add(text)
				}
			}
			n.words = append(n.words, known[text])
		}
		n.road = len(n.items) > 1 && s.isRoad(n) && n.items[0].addressFor(n) == nil
	}
}
