package learn

import (
	"cmp"
	"slices"
	"strings"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// An entry follows its reports, and each small change of it may be right. But the last reports that match a flood may
// be of a blocked road, and those that match a fire may be of its namesake. So an entry keeps its kinds and ground as
// they were at its height. It never follows a group to ground that does not connect with its own, and until it is as
// heavy again it follows none to another trouble.

// heightOf returns the Height of p's next entry e, which takes some items.
func (s *sample) heightOf(p *prior, e *catalog.Event, items []*item) catalog.Height {
	height := e.Height
	if p.heir == nil || p.fixed {
		return height
	}
	_, mass := votes(filter(items, stands))
	isHighest := mass >= height.Mass || p.Stale
	if isHighest {
		height.Mass, height.Kinds = mass, append([]string{e.Kind}, e.Main...)
		height.Guessed = !surelyTell(items, s.kinds.Number(e.Kind))
	}
	witnesses := filter(thin(p.heir.pins), func(it *item) bool { return it.witnessed && !isAtPresumedShelter(it) && it.liesIn(e.Shape) })
	if senders, _ := votes(witnesses); senders >= solidPins && (isHighest || height.Ground == nil) {
		height.Ground = new(catalog.Outline(e.Shape))
	}
	return height
}

// isStranger reports whether g, which holds reports that match p, is of other ground or another trouble than p's ID stands for.
func (s *sample) isStranger(p *prior, g *group) bool {
	// New words may read the same reports otherwise.
	return !p.Stale && (s.isOfOtherGround(&p.Event, g) || s.isOfOtherTrouble(&p.Event, g) || s.wouldChangeTrouble(p, g) || s.isUsurpedIn(&p.Event, g))
}

// wouldChangeTrouble reports whether most of the reports that p was ranked with, and that stand, surely tell of its kind, and g is of an
// unrelated one that they do not mention. However heavy g is, p's ID and owner are not for it. A need may still learn its cause.
func (s *sample) wouldChangeTrouble(p *prior, g *group) bool {
	kind := s.kinds.Number(p.Kind)
	if kind == 0 || g.kind == 0 || s.akin(kind, g.kind) || s.outranks(g.kind, kind) || s.shownKind(g) == kind || slices.Contains(p.Main, s.kinds.Of(g.kind).Name) {
		return false
	}
	members, standing := thin(g.members()), filter(p.counted, func(it *item) bool { return sampled(it) && !it.Corrected })
	return 2*tellingOnly(standing, kind, g.kind) > len(standing) && tellingOnly(members, g.kind, kind) > 2*tellingOnly(members, kind, g.kind)
}

// isOfOtherGround reports whether g has witnesses off e's ground, or is of another town.
func (s *sample) isOfOtherGround(e *catalog.Event, g *group) bool {
	at, ground := g.position(), e.Height.Ground
	switch {
	case len(e.Shape) == 0:
		return false
	case g.atSite() != nil:
		return g.atSite().isOffGround(e)
	case len(g.pins) == 0:
		return ground != nil && s.isOnlyFromAfar(*ground, g) && !s.isOfItsStructure(e, g)
	case e.Placers > 1 && !catalog.Outline(e.Shape).Holds(*at, widestNeighbourhoodM/2):
		return true
	case ground != nil && !ground.Holds(*at, catalog.AfarM):
		return true
	}
	return count(g.pins, isWitnessed) > 1 && s.liesOffGround(e, g)
}

// isOnlyFromAfar reports whether g's reports, which have no pins, are known to be all from other towns than some ground, and
// none places itself there. Evacuees may write so, but so do the witnesses of a namesake, unless the cloudlet is known to shelter that town.
func (s *sample) isOnlyFromAfar(ground catalog.Disc, g *group) bool {
	mayBeOfIt := func(it *item) bool {
		sent := cmp.Or(it.asSent, it.Evidence)
		isPlacedThere := sent.Source != feature.Nowhere && ground.Holds(sent.Place, catalog.AfarM)
		return sent.Site == nil || isPlacedThere || ground.Holds(*sent.Site, catalog.AfarM) || it.in.toldOf.shelters(*sent.Site, ground)
	}
	return g.size() >= fewestSampled && (g.certain() || g.size() >= sureItems) && !slices.ContainsFunc(g.others, mayBeOfIt)
}

// isOfItsStructure reports whether most of g's reports come from the next towns, and name the bridge, the dam or the like that has failed in e.
// Many towns have a church of one name, or a bridge on Mill Creek. But two bridges so near hardly share a name of their own, and fail within a window.
func (s *sample) isOfItsStructure(e *catalog.Event, g *group) bool {
	kind := s.kinds.Of(s.kinds.Number(e.Kind))
	names := filter(e.Names, func(n catalog.Name) bool {
		words := strings.Fields(n.Key)
		own := filter(words, func(word string) bool { return !slices.Contains(kind.Things, word) })
		return !n.Recurs && len(own) > 0 && len(own) < len(words) && !slices.ContainsFunc(own, s.facilities.In)
	})
	isOfIt := func(it *item) bool {
		site := cmp.Or(it.asSent, it.Evidence).Site
		return s.calls(it, names) && site != nil && e.Height.Ground.Holds(*site, catalog.NearbyM)
	}
	members := thin(g.members())
	return kind.Public() && 2*count(members, isOfIt) > len(members)
}

// isOfOtherTrouble reports whether e is past its height, and few of g's reports tell of any kind that it had then.
func (s *sample) isOfOtherTrouble(e *catalog.Event, g *group) bool {
	members := thin(g.members())
	ofItsKinds := count(members, func(it *item) bool {
		return it.Kind == 0 || slices.ContainsFunc(e.Height.Kinds, func(kind string) bool { return it.Kinds.Has(s.kinds.Number(kind)) })
	})
	return fairPart*ofItsKinds < len(members) && s.isWaning(e, g)
}

func isWitnessed(it *item) bool { return it.witnessed }

// liesOffGround reports whether witnesses have placed e, and g has pins that do not connect with that ground. A stray or two among many do not.
func (s *sample) liesOffGround(e *catalog.Event, g *group) bool {
	if e.Height.Ground == nil || len(g.pins) == 0 {
		return false
	}
	ground := append([]catalog.Disc{*e.Height.Ground}, e.Shape...)
	connecting := count(g.pins, func(it *item) bool {
		return slices.ContainsFunc(ground, func(d catalog.Disc) bool { return d.Holds(it.Place, areaScenes*s.sceneM) })
	})
	return connecting == 0 || connecting < solidPins && len(g.pins) >= sureItems
}

// isWaning reports whether g is lighter than e was at its height, and that was enough to show what e is.
func (s *sample) isWaning(e *catalog.Event, g *group) bool {
	_, mass := votes(g.members())
	return mass < e.Height.Mass && s.isEstablished(e)
}

// isEstablished reports whether e has had reports enough to show what it is.
func (s *sample) isEstablished(e *catalog.Event) bool {
	usualVote := int64(max(s.rules.Settings.Window/2, 1))
	return e.Height.Mass >= fewestSampled*usualVote && e.Height.Kinds[0] != catalog.Other
}

// mayBecome reports whether e, whose reports are now g's, may be called by a kind. Casualties may always learn their cause.
func (s *sample) mayBecome(e *catalog.Event, kind string, g *group) bool {
	if s.isUnrelatedTo(e, s.kinds.Number(kind), g) {
		return false
	}
	return e.Stale || !s.isWaning(e, g) || slices.Contains(e.Height.Kinds, kind) || s.outranks(s.kinds.Number(kind), s.kinds.Number(e.Kind))
}
