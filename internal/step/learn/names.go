package learn

import (
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// tally is how a group's members use one name.
type tally struct {
	name *name
	// count is the members that use it, pinned those with a precise pin, and
	// whole those for which it is all of a phrase.
	count, pinned, whole int
	townLike             bool
	users                []*item
}

// tallyNames counts the names of items, commonest first.
func tallyNames(items []*item) []*tally {
	var tallies []*tally
	byName := map[*name]*tally{}
	for _, it := range items {
		for _, u := range it.uses {
			t := byName[u.name]
			if t == nil {
				t = &tally{name: u.name}
				byName[u.name], tallies = t, append(tallies, t)
			}
			t.count, t.users = t.count+1, append(t.users, it)
			if it.pinned {
				t.pinned++
			}
			if u.whole {
				t.whole, t.townLike = t.whole+1, t.townLike || u.townLike()
			}
		}
	}
	sortDown(tallies, func(t *tally) int64 { return int64(t.count) })
	return tallies
}

// text returns the commonest way to write t's name as a proper name, if any.
func (t *tally) text() string { return t.commonest(proper) }

// commonest returns the commonest whole phrase for t's name of at least a class.
func (t *tally) commonest(least catalog.NameClass) string {
	var texts []string
	for _, it := range thin(t.users) {
		for _, u := range it.uses {
			if u.name == t.name && u.whole && u.class >= least {
				texts = append(texts, u.phrase.Text)
			}
		}
	}
	best, most := "", 0
	for _, same := range partition(texts, func(text string) string { return text }) {
		if n := len(same) * readability(same[0]); n > most {
			best, most = same[0], n
		}
	}
	return best
}

// ownNames returns the names that mean g, commonest first.
func (s *sample) ownNames(g *group) []*tally {
	return filter(tallyNames(g.members()), func(t *tally) bool {
		return t.name == g.district || s.isListedAt(g, t) || s.attested(g, t) && s.specific(g, t)
	})
}

// isListedAt reports whether a pin of g names a building that the gazetteer has at g's scene.
func (s *sample) isListedAt(g *group, t *tally) bool {
	if t.pinned == 0 || len(g.pins) < solidPins || s.wide(g) || !s.isBuilding(t.name) {
		return false
	}
	return slices.ContainsFunc(t.users[0].uses, func(u use) bool {
		return u.name == t.name && u.whole && !u.mention && u.phrase.ExtentM > 0 && !catalog.IsTown(u.phrase) && u.phrase.At.Distance(g.extent().centre) <= s.sceneM
	})
}

// attested reports whether g's members use a name too often for it to be a stray word.
func (s *sample) attested(g *group, t *tally) bool {
	switch {
	case t.name.district || t.name.kindWord:
		return false
	case t.count >= solidPins:
		return true
	case t.whole == 0 && !s.small():
		return false
	case t.name.class > plain || t.name.several() || t.whole < t.count:
		// Denials are no evidence, so nothing else may teach a lone report's event the name that they use.
		return t.count > 1 || len(t.name.items) > 1 || s.small() || g.size() > 1 && g.certain() || t.name.class > plain && s.ranksAlone(g, t)
	}
	return t.count > 1 && 10*t.count >= g.size()
}

// ranksAlone reports whether g is a single report that is likely to be ranked, for its pin or for the address that t is.
// Any other name would make an event of every capitalized phrase.
func (s *sample) ranksAlone(g *group, t *tally) bool {
	if k := s.rules.Settings.K; g.size() != 1 || !g.certain() || len(s.groups) > k && g.score < s.groups[k-1].score {
		return false
	}
	isAddress := func(u use) bool { return u.name == t.name && u.phrase.Address }
	return len(g.pins) == 1 || g.kind != 0 && slices.ContainsFunc(t.users[0].uses, isAddress)
}

// usage counts the uses of a name that say where it belongs: its pins, unless g
// has none of them.
type usage struct {
	// inside uses are g's, and outside ones all others, but for those of other
	// events that go by the name. outsideKin are those of g's kind.
	inside, outside, outsideKin int
	// strays and shared are outside uses that g would take by mistake, from no
	// event and from another event.
	strays, shared int
	// namesakes are the uses by other events that go by the name, wherever they are.
	namesakes int
	// uses counts all uses, pinned or not, and foreign those outside g's pins that
	// also name a landmark that g does not know. A word for a kind of trouble is
	// said of many landmarks, and a name is not.
	uses, foreign int
	// groupSize, all and kin are the numbers of items that these are out of.
	groupSize, all, kin int
	// common is true if most of its pins are of no event that goes by it, as for "the main road".
	common bool
}

func (s *sample) usageOf(g *group, n *name) usage {
	users, u := n.pins, usage{groupSize: len(g.pins), all: len(s.pins), kin: s.pinsOfKind[g.kind]}
	if !slices.ContainsFunc(n.pins, func(it *item) bool { return it.group == g }) {
		users, u = n.items, usage{groupSize: g.size(), all: len(s.items), kin: s.itemsOfKind[g.kind]}
	}
	few := thin(users)
	step := (len(users) + len(few)/2) / max(len(few), 1)
	for _, it := range few {
		namesake := it.ofEventNamed(n)
		switch {
		case it.group == g:
			u.inside += step
			continue
		case !it.isAbout(n):
			continue
		case namesake:
			u.namesakes += step
		case it.Kind == g.kind:
			u.outside, u.outsideKin = u.outside+step, u.outsideKin+step
		default:
			u.outside += step
		}
		switch {
		case it.Kind != 0 && !s.akin(g.kind, it.Kind) || !s.confusable(g, it):
		case namesake:
			u.shared += step
		default:
			u.strays += step
		}
	}
	u.common = s.isCommon(g, n)
	all := thin(n.items)
	// People also tell of a landmark's neighbours and namesakes, so it stays the name of a scene whose pins often have it.
	if len(g.pins) > 0 && n.class == landmark && u.groupSize == len(g.pins) && 4*u.inside >= len(g.pins) && !s.wide(g) {
		u.shared = 0
	} else if len(g.pins) > 0 {
		u.uses, u.foreign = len(all), count(all, func(it *item) bool { return s.foreign(g, it, n) })
	}
	if g.kind != 0 && u.inside > 0 {
		// Chatter is mostly sent without a pin, or from a shelter.
		if kindless := count(all, func(it *item) bool { return it.Kind == 0 && !it.pinned }); 2*kindless > len(all) {
			u.strays += kindless * len(n.items) / len(all) / 4
		}
	}
	return u
}

// isCommon reports whether most of n's pins are of no event that goes by it. Where few report, each
// pin is an event, but one or two pins do not show that a place goes by a single word, such as a first name.
func (s *sample) isCommon(g *group, n *name) bool {
	pins, word := thin(n.pins), n.class < landmark && !n.several()
	if len(pins) < sureItems && (!word || !s.kinds.Of(g.kind).Person()) {
		return false
	}
	return 4*count(pins, func(it *item) bool {
		return it.group == g || it.ofEventNamed(n) && (!word || len(it.group.pins) >= solidPins)
	}) < len(pins)
}

// ofEventNamed reports whether it is in a would-be event that goes by n.
func (it *item) ofEventNamed(n *name) bool {
	return !it.loose() && (12*it.group.localNames[n] >= max(len(it.group.pins), 1) || it.group.top == n)
}

// foreign reports whether an item that uses n is not pinned at g,
// and names another place in a phrase that has nothing in common with g's names.
func (s *sample) foreign(g *group, it *item, n *name) bool {
	if !it.isAbout(n) || it.pinned && (it.group == g || g.extent().centre.Distance(it.Place) <= s.sceneM) {
		return false
	}
	other := false
	for _, u := range it.uses {
		if u.name == n || u.name.district {
			continue
		}
		if u.whole && u.name.class > plain && g.localNames[u.name] > 0 {
			return false
		}
		inPhrase := func(v use) bool { return v.name == n && v.phrase == u.phrase }
		other = other || u.whole && !u.mention && u.class == landmark && !u.townLike() && !slices.ContainsFunc(it.uses, inPhrase)
	}
	return other
}

// describes reports whether more than one use in so many is foreign.
func (u usage) describes(oneIn int) bool { return u.foreign > 1 && oneIn*u.foreign > u.uses }

// borrowed reports whether the name is another event's, that fewer than one in
// so many of the group's own reports use.
func (u usage) borrowed(oneIn int) bool {
	return 3*u.inside < u.namesakes && oneIn*u.inside < u.groupSize
}

// specific reports whether n is much commoner in g than elsewhere, and whether
// most reports that it would bring to g belong there.
func (s *sample) specific(g *group, t *tally) bool {
	n := t.name
	if len(n.items) == 1 {
		return true
	}
	if s.mentioned(g, n) {
		return false
	}
	if s.restsOn(g, n) {
		return true
	}
	u := s.usageOf(g, n)
	commoner := func(outside, of int) bool { return u.inside*max(of-u.groupSize, 0) >= lift*outside*u.groupSize }
	// An event of no kind has only its names to keep chatter out, so it needs better ones.
	belongs := u.inside >= 2*u.outside || g.kind != 0 && commoner(u.outside, u.all) && commoner(u.outsideKin, u.kin)
	if n.class == plain || 3*t.whole < t.count {
		// Such a word may describe the kind, whose largest event has most of its
		// uses, or be a part of other names.
		belongs = u.inside >= 6*(u.outside+u.shared)
	}
	return u.inside > 0 && belongs && !u.common && !u.describes(20) && !u.borrowed(10) && u.inside >= 2*u.strays && 3*u.inside >= u.shared
}

// restsOn reports whether g, in a small scene, has only the proper name n to hold its reports. A few others
// that speak of the place must not take the name away, and with it the event. So it is for the group of an unlisted town.
func (s *sample) restsOn(g *group, n *name) bool {
	if n.agreed != nil && n == g.top && len(g.others) > len(g.pins) {
		return true
	}
	return s.small() && len(g.pins) == 0 && g.kind != 0 && n == g.top && n.class > plain && (n.class == landmark || !s.kinds.Of(g.kind).Person())
}

// contradicted reports whether the evidence is clearly against n meaning g. It
// asks more than specific does, so that a name does not come and go.
func (s *sample) contradicted(g *group, n *name) bool {
	u := s.usageOf(g, n)
	wrong := u.strays + u.shared/4
	chatter := g.kind == 0 && u.outside >= cutPins && u.outside > 2*u.inside
	return n.district || n.kindWord || s.mentioned(g, n) || u.common || chatter || u.foreign >= solidPins && u.describes(12) || wrong >= 2 && wrong > u.inside && !s.restsOn(g, n) || u.namesakes >= solidPins && u.groupSize >= cutPins && u.borrowed(40)
}

// confusable reports whether g is about as near to an item's cloudlet as the
// item's own place is, so that the cloudlet's site could not tell them apart.
func (s *sample) confusable(g *group, it *item) bool {
	const slackM = 3000
	if len(g.pins) == 0 {
		first := g.others[0]
		return it.Site == nil || first.Site == nil || it.Site.Distance(*first.Site) <= 2*townM
	}
	centre := g.extent().centre
	placed := it.Source == feature.Pin || it.Source == feature.Gazetteer
	switch {
	case it.Site == nil:
		return !placed || centre.Distance(it.Place) <= blindReachKm*1000
	case placed:
		return it.Site.Distance(centre) <= it.Site.Distance(it.Place)+slackM
	}
	return it.Site.Distance(centre) <= townM
}

// maxNames bounds an event's names. Many are needed where each cloudlet has its
// own nickname for a large event.
const maxNames = 96

// updateNames returns old, less what is contradicted if mayDrop, and with those of
// own that would bring in reports that the others do not.
func (s *sample) updateNames(old []catalog.Name, g *group, own []*tally, mayDrop bool) []catalog.Name {
	have := map[*name]bool{}
	names := filter(old, func(kept catalog.Name) bool {
		n := s.byText[kept.Key]
		if n != nil && mayDrop && n != g.district && s.contradicted(g, n) {
			return false
		}
		have[n] = n != nil
		return true
	})
	kept := len(names)
	// Whole phrases come first, since a word of one may be shared with other places.
	own = slices.Clone(own)
	sortDown(own, func(t *tally) int64 { return int64(t.whole) })
	for _, t := range own {
		if have[t.name] || !s.worthSending(t, g, have) {
			continue
		}
		if len(names) >= maxNames {
			unused := slices.IndexFunc(names, func(kept catalog.Name) bool { return s.byText[kept.Key] == nil })
			if unused < 0 || !mayDrop || t.count < solidPins {
				continue
			}
			names, kept = slices.Delete(names, unused, unused+1), kept-1
		}
		have[t.name], names = true, append(names, catalog.Name{Key: t.name.key, Recurs: t.name == g.district})
	}
	for i, n := range names {
		names[i].Rarity = s.rarity(g, n, i >= kept || mayDrop && len(g.pins) >= sureItems, i >= kept)
	}
	// What one person said matches reports, but is shown only for want of anything else.
	for _, t := range own {
		i := slices.IndexFunc(names, func(n catalog.Name) bool { return n.Key == t.name.key && n.Text == "" })
		if i >= 0 && (t.count > 1 || g.size() < cutPins || len(names) == 1) && s.isPlace(t) {
			names[i].Text = t.text()
		}
	}
	return names
}

// worthSending reports whether enough of t's users have none of the names in have. Plain
// words, such as "nursing home", do not stand in for a proper name that several use: they neither title an event nor tell it from its like.
func (s *sample) worthSending(t *tally, g *group, have map[*name]bool) bool {
	standsIn := func(u use) bool {
		return have[u.name] && (u.name.class > plain || t.name.class == plain || t.count == 1)
	}
	unnamed := filter(t.users, func(it *item) bool { return !slices.ContainsFunc(it.uses, standsIn) })
	switch {
	case len(unnamed) == 0:
		return t.whole > 0 && t.name.class == landmark && 4*t.count >= g.size()
	case s.small() || g.certain():
		return true
	case t.name.class == plain && !t.name.several():
		return len(unnamed) >= solidPins && 50*len(unnamed) >= g.size()
	}
	return len(unnamed) >= solidPins || len(have) == 0
}

// rarity returns how rare n is among g's reports. Pins tell it best, since the others are there because of their names.
func (s *sample) rarity(g *group, n catalog.Name, may, fresh bool) int64 {
	if !may {
		return n.Rarity
	}
	users := g.pins
	if len(users) < cutPins {
		users = g.members()
	}
	own := s.byText[n.Key]
	uses := count(users, func(it *item) bool { return it.isAbout(own) })
	now := rarityOf(2*len(users)+1, 2*uses+1)
	if fresh || uses >= solidPins && now < n.Rarity-1 || now > n.Rarity+1 {
		return now
	}
	return n.Rarity
}

// mentioned reports whether n is the name of another group, which g's own reports only tell the way by.
func (s *sample) mentioned(g *group, n *name) bool {
	if len(g.pins) == 0 || n == g.top {
		return false
	}
	about := func(g *group) int {
		return 256 * count(thin(g.pins), func(it *item) bool { return it.isAbout(n) }) / len(thin(g.pins))
	}
	return slices.ContainsFunc(partition(filter(thin(n.pins), func(it *item) bool { return !it.loose() }), groupOf), func(pins []*item) bool {
		h := pins[0].group
		if h == g || h.top != n || len(h.pins) < 2 || !s.akin(g.kind, h.kind) || s.wide(g) {
			return false
		}
		return h.extent().centre.Distance(g.extent().centre) > s.sceneM && about(h) > 3*about(g)
	})
}

// isAbout reports whether it uses n as more than a mention.
func (it *item) isAbout(n *name) bool {
	return slices.ContainsFunc(it.uses, func(u use) bool { return u.name == n && !u.mention })
}
