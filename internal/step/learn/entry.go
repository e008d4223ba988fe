package learn

import (
	"cmp"
	"math/bits"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

const (
	// sureItems is the size of a group whose sample can overrule its entry.
	sureItems = 16
	maxDiscs  = 48
)

// latitude is how far an entry may be changed.
type latitude int

const (
	// extend only adds to the entry.
	extend latitude = iota
	// amend also replaces what the evidence clearly shows to be wrong.
	amend
	// refit replaces the kinds and shape, after a merge or a split.
	refit
)

// update returns e as g shows it. Every changed part goes down every link, so a
// part that still serves is kept as it is.
func (s *sample) update(e catalog.Event, g *group, may latitude) catalog.Event {
	fresh := s.outline(g)
	was := e.Kind
	if s.updateKinds(&e, &fresh, g, may); e.Kind != was {
		e.Topic = ""
	}
	if may > extend && s.misplaces(&e, &fresh, g) {
		e.Shape, e.Reach, e.Placers, e.Height.Ground = fresh.Shape, fresh.Reach, 0, nil
	}
	if e.Stale || !s.liesOffGround(&e, g) {
		e.Shape = s.updateShape(e.Shape, fresh.Shape, g, may)
	}
	if e.ErrorM = s.errorOf(&e, g); may > extend {
		e.Densest = s.densestOf(e.Shape, g.pins)
	}
	old := e.Reach
	e.Reach = updateReach(&e, g, may)
	e.Reach.Shelter = old.Shelter && may == extend || slices.ContainsFunc(g.bare, isAtPresumedShelter)
	e.Reach.NearKm = max(e.Reach.NearKm, siteKm(&e, g.bySite()))
	e.LogScore = s.updateLogScore(e.LogScore, g, may)
	own, had := s.ownNames(g), e.Names
	e.Names = s.updateNames(e.Names, g, own, may > extend)
	if may > extend {
		s.noteRecurring(&e)
	}
	for i, known := range e.Names {
		if n := s.byText[known.Key]; n != nil && (may > extend || !hasKey(had, known.Key)) {
			e.Names[i].Around = s.namesSurroundings(n, &e)
		}
	}
	if may > extend || e.Called == "" {
		e.Called = s.titleOf(&e, g, own)
		if e.Kind == catalog.Other && e.Topic == "" {
			e.Topic = s.topicOf(g)
		}
	}
	return e
}

// misplaces reports whether e's shape is known to be wrong, although g has no pins to correct it: it was drawn from pins
// that were hearsay or have been taken back, or at a cloudlet that proves to have evacuees, or it is a listed place that new rules or g's reports put elsewhere.
func (s *sample) misplaces(e, fresh *catalog.Event, g *group) bool {
	if len(g.pins) > 0 || len(e.Shape) == 0 || slices.Equal(e.Shape, fresh.Shape) {
		return false
	}
	listed := listedPlace(g)
	wasListed := len(e.Shape) == 1 && e.Shape[0].RadiusM == s.sceneM
	hearsay := g.heardOf() && (listed != nil || g.heardIn(e.Shape) && !s.witnessed(g, e.Shape))
	deserted := g.certain() && !g.heardIn(e.Shape) && !slices.ContainsFunc(g.others, func(it *item) bool { return it.liesIn(e.Shape) })
	// Reports that give only the town around a listed building do not move its event.
	relisted := wasListed && listed != nil && (e.Stale || deserted && !e.Shape[0].Holds(listed.Place, 3*int64(listed.PrecisionM)))
	fled := g.atSite() != nil && g.atSite().mayHaveFled && e.ErrorM == siteErrorM
	return hearsay || relisted || fled || deserted && s.placeTakenBack(e, g)
}

// updateLogScore goes by g's score alone, so that another event's missing cloudlets cannot change it. A rise to a
// crowd's is never put off, since its calls travel one by one until then.
func (s *sample) updateLogScore(old int64, g *group, may latitude) int64 {
	logScore, crowd := catalog.LogScoreOf(g.score), catalog.CrowdLogScore(s.rules)
	if may == refit || may == amend && max(logScore-old, old-logScore) > 1 || old < crowd && logScore >= crowd {
		return logScore
	}
	return old
}

// toldBy counts the members of a kind that stand, or all of that kind if no member does.
func toldBy(members []*item, kind feature.Kind) int {
	over := !slices.ContainsFunc(members, stands)
	return count(members, func(it *item) bool { return it.Kind == kind && (stands(it) || over) })
}

// displaces reports whether g, which shows one kind, shows it so clearly that its event is to give up another.
func (s *sample) displaces(shown, old feature.Kind, g *group) bool {
	members := g.members()
	return toldBy(members, shown) > 2*toldBy(members, old) || s.outranks(shown, old)
}

func (s *sample) updateKinds(e, fresh *catalog.Event, g *group, may latitude) {
	members := g.members()
	told := func(kind string) int { return toldBy(members, s.kinds.Number(kind)) }
	also := slices.Concat(e.Also, fresh.Also)
	mayChange := s.mayBecome(e, fresh.Kind, g)
	was, now := s.kinds.Number(e.Kind), s.kinds.Number(fresh.Kind)
	// Two kinds that are about as common would otherwise take turns.
	isClear := e.Stale || !s.isEstablished(e) || s.akin(was, now) || s.displaces(now, was, g)
	if may == refit && mayChange && isClear {
		also, e.Kind = fresh.Also, fresh.Kind
	}
	if fresh.Kind != e.Kind && fresh.Kind != catalog.Other {
		also = append(also, fresh.Kind)
		if may == amend && mayChange && (e.Kind == catalog.Other || s.displaces(now, was, g)) {
			if e.Kind != catalog.Other {
				also = append(also, e.Kind)
			}
			e.Kind = fresh.Kind
		}
	}
	slices.Sort(also)
	e.Also = filter(slices.Compact(also), func(kind string) bool {
		wouldShow := len(g.pins) >= 2*sureItems || g.certain() && !s.akin(g.kind, s.kinds.Number(kind))
		gone := may == amend && wouldShow && told(kind) == 0
		return !gone && (kind != e.Kind || kind == catalog.Other)
	})
	// A kind becomes a main one at a twelfth of the reports, and stays one down to half of that.
	wasMain := e.Main
	e.Main = filter(e.Also, func(kind string) bool {
		if slices.Contains(wasMain, kind) {
			return may == extend || 24*told(kind) >= len(members)
		}
		return kind != catalog.Other && told(kind) > 1 && 12*told(kind) >= len(members)
	})
}

func (s *sample) updateShape(old, fresh []catalog.Disc, g *group, may latitude) []catalog.Disc {
	switch {
	case len(old) == 0 || may == refit && len(fresh) > 0:
		return fresh
	case len(g.pins) == 0:
		return old
	}
	pins := thin(g.pins)
	before, after := held(old, pins), held(fresh, pins)
	// The old shape may miss a sampled pin by chance. In a full count, each pin that it misses is a lost report.
	tolerance := after / 100
	if !pins[0].certain() {
		tolerance = max(after/20, after/int64(len(pins))*3/2)
	}
	// An area that was drawn from far fewer pins has holes that few of them show.
	if len(old) > 1 && len(fresh) > len(old)*3/2 && len(pins) == mostThinned && may == amend {
		return fresh
	}
	misses := after-before > tolerance
	// A thin sample of a wide event shows only a part of it.
	thinned := s.wideShape(old) && areaOf(fresh) < areaOf(old) && (len(g.pins) < sureItems || len(g.pins) < 2*sureItems && areaOf(old) < 6*areaOf(fresh))
	switch {
	case misses && (may == extend || thinned):
		added := filter(fresh, func(d catalog.Disc) bool { return held(append(slices.Clip(old), d), pins) > before })
		return slices.Concat(old, added[:min(len(added), max(maxDiscs-len(old), 0))])
	case misses || may == amend && !thinned && len(g.pins) >= sureItems && 4*areaOf(old) > 7*areaOf(fresh):
		return fresh
	}
	return old
}

func updateReach(e *catalog.Event, g *group, may latitude) catalog.Reach {
	old, members := e.Reach, g.members()
	fresh := reachOf(members, e.Home())
	if home := cmp.Or(e.Home(), fresh.From); home != nil && fresh.Km > 0 {
		fresh.Km = reachOf(asSent(members), home).Km
	}
	if len(e.Shape) > 0 {
		old.From = nil
	} else if fresh.From == nil {
		fresh.From = old.From
	}
	switch {
	case old.Km == 0 && e.ID == 0:
		return fresh
	case may > extend && len(members) >= 2*sureItems && (old.Km == 0 || old.Km > 4*fresh.Km):
		return fresh
	case old.Km > 0 && 2*fresh.Km > 3*old.Km:
		return fresh
	}
	return old
}

const (
	// An event is the talk of the cloudlets at which it has talkPercent of the reports of its kind
	// that say where they are, and enough in all. It stays so down to stillTalkPercent.
	talkPercent, stillTalkPercent = 75, 65
	// Ring n holds the cloudlets within 2^n km that are in no earlier one.
	rings = 8
)

// talkItems returns the fewest reports that make an event the talk of a town. In a small scene
// a few will do, unless any household may have such a trouble.
func (s *sample) talkItems(kind feature.Kind) int {
	if s.small() && s.kinds.Of(kind).Public() {
		return solidPins
	}
	return 12
}

// talk counts some reports of one kind: those that say where they are, those of them that are one event's, and the rest.
type talk struct{ placed, own, vague int }

// siteTalk is that of one cloudlet's site.
type siteTalk struct {
	site geo.Point
	talk
}

// addNearby gives the next entries their NearKm, given the items that each takes.
func (d *draft) addNearby(s *sample, next []*prior, taken [][]*item) {
	vague := func(it *item) bool { return s.facilities.Vague(&it.Features, s.sceneM) }
	kinds := partition(filter(s.items, func(it *item) bool { return it.Site != nil && it.Kind != 0 }), kindOf)
	var told [rules.MaxKinds + 1][]siteTalk
	parallel.Each(len(kinds), func(i int) {
		for _, items := range partition(kinds[i], func(it *item) geo.Point { return *it.Site }) {
			n := count(items, vague)
			told[items[0].Kind] = append(told[items[0].Kind], siteTalk{*items[0].Site, talk{placed: len(items) - n, vague: n}})
		}
	})
	d.Overlay()
	parallel.Each(len(next), func(i int) {
		p := next[i]
		if p.fixed || p.live && !d.mayLose(p) || d.holdsClosed(p.ID) {
			return
		}
		e, kind := *p.next, s.kinds.Number(p.next.Kind)
		if e.Reach.NearKm = 0; e.Home() != nil && p.heir != nil && p.heir.size() >= s.around(p.heir).talkItems(p.heir.kind) {
			var within [rings + 1]talk // The last is of no ring.
			ring := func(site geo.Point) *talk {
				return &within[min(bits.Len64(uint64(e.Home().Distance(site)/1000)), rings)]
			}
			for _, at := range told[kind] {
				ring(at.site).placed += at.placed
				ring(at.site).vague += at.vague
			}
			for _, it := range taken[i] {
				if it.Site != nil && kind != 0 && it.Kind == kind && !vague(it) {
					ring(*it.Site).own++
				}
			}
			e.Reach.NearKm = s.around(p.heir).nearKm(&e, p.Reach.NearKm, within[:rings])
		}
		e.Reach.NearKm = max(e.Reach.NearKm, siteKm(&e, s.bareOf(p, &e)))
		p.next = &e
	})
}

// nearKm returns how far from e it is the talk of the cloudlets, given each ring's reports of its kind. Where the
// vague ones are many beside its own, each cloudlet's are judged by themselves.
func (s *sample) nearKm(e *catalog.Event, old int64, within []talk) (km int64) {
	own, vague, merit, best, holds, fewest := 0, 0, 0, 0, false, s.talkItems(s.kinds.Number(e.Kind))
	for i, ring := range within {
		percent := talkPercent
		if 1<<i <= old {
			percent = stillTalkPercent
		}
		own, vague, merit = own+ring.own, vague+ring.vague, merit+100*ring.own-percent*ring.placed
		if merit > best && ring.own > 0 && own >= fewest && 2*vague <= own && (vague > 0 || old > 0) {
			best, km = merit, 1<<i
		}
		holds = holds || 1<<i == old && merit > 0 && 2*own >= fewest && vague <= own
	}
	// A change goes down every link.
	if holds && km <= 2*old {
		return old
	}
	return km
}
