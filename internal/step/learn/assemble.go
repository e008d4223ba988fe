package learn

import (
	"cmp"
	"slices"

	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// A wrong join hides an event, and an ID that is given too soon must be merged away. So pieces are joined
// only on clear odds, and between those and clear odds against, a small one waits for more reports.
const (
	toJoin  = 7 * nat / 10
	toAdopt = nat
	toPart  = -3 * nat
	// toDoubt is for a lone report, and fewestShown reports are never doubted but on clear odds.
	toDoubt     = -27 * nat / 10
	fewestShown = 5
)

// partNeighbours divides each group of a few pins that is likelier several scenes.
func (s *sample) partNeighbours(groups []*group) []*group {
	if s.measureHabits(groups); s.isCareful() {
		return groups
	}
	towns := parallel.Map(groups, (*group).town)
	counts := s.countPieces(groups, towns)
	for i, g := range groups {
		if g.area != nil || len(g.pins) < 4 || len(g.pins) > 2*mostJudged || s.places(g.pins) == 1 {
			continue
		}
		among := s.rivalryOf(g, towns[i], counts)
		among.events -= nat // The mixture has found them to be one.
		var scenes []*group
		var pieces []*piece
		for _, pins := range areas(g.pins, s.sceneCell) {
			scenes = append(scenes, gatherGroup(pins))
		}
		for _, scene := range remaining(scenes) {
			p := s.newPiece(among, scene)
			p.near, pieces = slices.Clone(pieces), append(pieces, p)
		}
		parts := s.agglomerate(pieces)
		if count(parts, func(p *piece) bool { return p.reports > 1 && p.spreadM < s.sceneM }) < 2 {
			for _, it := range g.pins {
				it.group = g
			}
			continue
		}
		*g = group{}
		for _, p := range parts {
			part := new(group)
			for _, scene := range p.groups {
				part.take(scene)
			}
			part.countKinds()
			groups = append(groups, part)
		}
	}
	return remaining(groups)
}

// pieceTogether joins the small groups and loose reports that are likelier as one event.
func (s *sample) pieceTogether() {
	s.measureHabits(s.groups)
	groups := filter(s.groups, func(g *group) bool { return g.area == nil })
	for _, it := range s.items {
		if it.loose() && (it.Kind != 0 || it.certain()) && (showsPlace(it) || len(it.marks) > 0) {
			groups = append(groups, gatherGroup([]*item{it}))
		}
	}
	var made []*group
	for _, p := range s.agglomerate(s.link(s.piecesOf(groups), false)) {
		if p.halves != nil {
			made = append(made, s.groupOfPiece(p))
		}
	}
	for _, g := range groups {
		if !g.candidate {
			g.dissolve()
		}
	}
	s.groups = remaining(s.groups)
	s.admit(remaining(made))
}

// weighStrays gives each small group to the heavier one that it clearly tells of, and doubts it if it may well be some other's.
func (s *sample) weighStrays() {
	pieces := s.link(s.piecesOf(remaining(s.groups)), true)
	homes := parallel.Map(pieces, func(p *piece) []offer {
		offers := filter(s.offersTo(p), func(o offer) bool { return o.b == p })
		sortDown(offers, func(o offer) int64 { return o.gain })
		return append(offers, offer{gain: never}, offer{gain: never})
	})
	full := len(s.groups) > s.rules.Settings.K
	for i, p := range slices.Backward(pieces) {
		best, g := homes[i][0], p.groups[0]
		enough := best.enough(full)
		// A scene's entry takes a pin that lies elsewhere only by a name.
		unmatchable := len(p.marks) == 0 && len(g.pins) > 0 && g.certain() && best.a != nil && !most(g.pins, best.a.hasWitness)
		if best.gain-max(homes[i][1].gain, 0) > enough && g.size() == p.reports && (!unmatchable || best.a.wideM > 0) {
			s.adopt(best)
		} else if full {
			slight := best.gain > toDoubt+ln(p.reports)*3/2 && p.reports < fewestShown && 2*p.reports <= best.a.reports
			g.doubtful = slight || best.gain > enough
		}
	}
	s.groups = remaining(s.groups)
}

// enough returns the odds from which an offer's stray is adopted. A ranking that has room shows every group, so
// there the likelier choice is made. A lone report that may be misread needs better odds than that for a row of another kind.
func (o offer) enough(rankingIsFull bool) odds {
	switch {
	case rankingIsFull || o.b == nil:
		return toAdopt
	case o.b.reports == 1 && o.b.kind != o.a.kind && (o.b.items[0].Guessed || o.b.items[0].Kinds.Has(o.a.kind)):
		return -2 * toAdopt
	}
	return 0
}

// adopt moves the lighter group of an offer into the heavier. Only a wide one grows by that.
func (s *sample) adopt(o offer) {
	home, stray := o.a.groups[0], o.b.groups[0]
	for _, it := range stray.members() {
		home.add(it, o.a.wideM > 0 && s.akin(it.Kind, o.a.kind) && o.hasWitness(it))
	}
	*stray = group{}
}

func (s *sample) offersTo(p *piece) (offers []offer) {
	for _, other := range p.near {
		if o := s.offerOf(other, p); o.gain > toPart {
			offers = append(offers, o)
		}
	}
	return offers
}

// agglomerate returns the likeliest events that linked pieces make. No two of a wide event's reports
// may show it, so it joins on past the point of doubt, and then keeps the best division.
func (s *sample) agglomerate(pieces []*piece) (events []*piece) {
	offersTo := func(p *piece) []offer {
		return filter(s.offersTo(p), func(o offer) bool { return s.wouldMatch(o, o.a, o.b) && s.wouldMatch(o, o.b, o.a) })
	}
	byGain := func(a, b offer) int { return cmp.Compare(a.gain, b.gain) }
	offers := slices.Concat(parallel.Map(pieces, offersTo)...)
	slices.SortStableFunc(offers, byGain)
	for _, p := range pieces {
		for _, earlier := range p.near {
			earlier.near = append(earlier.near, p)
		}
	}
	for len(offers) > 0 {
		o := offers[len(offers)-1]
		if offers = offers[:len(offers)-1]; o.a.into != nil || o.b.into != nil {
			continue
		}
		pieces = append(pieces, s.accept(o))
		for _, o := range offersTo(o.a.into) {
			at, _ := slices.BinarySearchFunc(offers, o, byGain)
			offers = slices.Insert(offers, at, o)
		}
	}
	for _, p := range filter(pieces, func(p *piece) bool { return p.into == nil }) {
		events = s.appendDivision(events, p)
	}
	return events
}

// accept returns an offer's pieces as one.
func (s *sample) accept(o offer) *piece {
	p := s.newPiece(o.a.rivalry, slices.Concat(o.a.groups, o.b.groups)...)
	p.halves, p.gain = []*piece{o.a, o.b}, o.gain-toJoin+min(o.a.gain, 0)+min(o.b.gain, 0)
	o.a.into, o.b.into = p, p
	for _, other := range slices.Concat(o.a.near, o.b.near) {
		for other.into != nil {
			other = other.into
		}
		if other != p && !slices.Contains(p.near, other) {
			p.near = append(p.near, other)
		}
	}
	return p
}

// appendDivision appends the pieces of p's likeliest division.
func (s *sample) appendDivision(events []*piece, p *piece) []*piece {
	if p.halves != nil && (p.gain < 0 || s.mayBeChance(p)) {
		return s.appendDivision(s.appendDivision(events, p.halves[0]), p.halves[1])
	}
	return append(events, p)
}

// mayBeChance reports whether p is mostly chatter, or too thin a sample to found an event, or lies as some of many scattered households always do.
func (s *sample) mayBeChance(p *piece) bool {
	chatter := most(p.items, func(it *item) bool { return it.Kind == 0 }) && !slices.ContainsFunc(p.groups, func(g *group) bool { return g.candidate })
	thin := p.reports < fewestSampled && !p.certain() || p.reports < solidPins && p.spreadM > 2*s.sceneM
	households := p.spreadM > s.sceneM && p.wideM == 0 && p.named == 0
	return chatter || thin || households
}

// wouldMatch reports whether the entry of both would take the reports of a half: those that placed the
// half by their pins or names, and the rest by wording that the other half has too.
func (s *sample) wouldMatch(o offer, half, other *piece) bool {
	there := func(it *item) bool {
		onlyTown := it.Source == feature.Gazetteer && int64(it.PrecisionM) > max(2*o.spreadM, 2*s.sceneM)
		suits := it.Kind == o.a.kind || it.pinned && o.spreadM < s.sceneM*3/2
		return showsPlace(it) && suits && !onlyTown && o.hasWitness(it)
	}
	lost := func(it *item) bool {
		return it.pinned && it.Kind != 0 && len(it.marks) == 0 && half.hasWitness(it) && !there(it)
	}
	linked := slices.ContainsFunc(half.items, there) || slices.ContainsFunc(half.marks, other.hasMark) || slices.ContainsFunc(half.words, other.hasWord)
	return linked && 4*count(half.items, lost) <= len(half.items)
}

// groupOfPiece makes one group of all of p's.
func (s *sample) groupOfPiece(p *piece) *group {
	whole := &group{kind: p.kind, pieced: true}
	var top *name
	for _, g := range p.groups {
		for _, it := range g.members() {
			whole.add(it, p.hasWitness(it) || !it.drawn && len(g.pins) > mostJudged)
		}
		if top = cmp.Or(top, g.top, s.leadName(g.members()[0])); g.size() >= cutPins && 2*g.size() > p.reports {
			whole.kind = g.kind
		}
		*g = group{}
	}
	whole.top = cmp.Or(whole.top, top)
	return whole
}

// piecedTogether reports whether two groups are parts of one that was pieced together.
func (s *sample) piecedTogether(a, b *group) bool {
	if a.size() == 0 || b.size() == 0 {
		return false
	}
	whole := a.members()[0].group
	return whole != nil && whole.pieced && whole == b.members()[0].group && s.akin(a.kind, b.kind)
}

// cluesPart reports whether all that a few known reports say is clearly against their being a heavier group's.
func (s *sample) cluesPart(large, small *group) bool {
	few := small.size() > 0 && small.size() <= min(large.size(), mostJudged) && small.certain()
	return s.busy && few && s.offerOf(s.newPiece(rivalry{}, large), s.newPiece(rivalry{}, small)).gain < toPart
}
