package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// piece is a group or a loose report, or two pieces that may be one event.
type piece struct {
	account
	kind feature.Kind
	// items stand for so many reports.
	items   []*item
	reports int
	// rivals is the logarithm of how many troubles of its kind its town has: about one for three pieces.
	rivals odds
	// groups are those that it is made of, and halves the two pieces, if it is joined.
	groups []*group
	halves []*piece
	// gain is the odds that it is one event, against its likeliest division.
	gain odds
	// into is the piece that it has become a half of.
	into *piece
	// near are the pieces that it may be joined with, and links those of them that came before it.
	links, near []*piece
}

// mostJudged is how many reports stand for a piece.
const mostJudged = 24

// whole returns the odds of p as one event.
func (p *piece) whole() odds { return p.rivals + sizing(int64(len(p.items))) + p.odds }

func (p *piece) root() *piece {
	for p.into != nil {
		p = p.into
	}
	return p
}

// pieceTogether joins the small groups and loose reports that are likelier as one event (account.go). No two
// of a wide event's reports may show it, so it joins on past the point of doubt, and then keeps the best division.
func (s *sample) pieceTogether() {
	const mostDoubt = -3 * nat
	pieces := s.findPieces()
	offersTo := func(p *piece) (offers []*piece) {
		for _, other := range p.links {
			if joined := s.joinPieces(p, other); joined != nil && joined.gain > mostDoubt {
				offers = append(offers, joined)
			}
		}
		return offers
	}
	byGain := func(a, b *piece) int { return cmp.Compare(a.gain, b.gain) }
	offers := slices.Concat(parallel.Map(pieces, offersTo)...)
	slices.SortStableFunc(offers, byGain)
	for len(offers) > 0 {
		joined := offers[len(offers)-1]
		offers = offers[:len(offers)-1]
		a, b := joined.halves[0], joined.halves[1]
		if a.into != nil || b.into != nil {
			continue
		}
		a.into, b.into = joined, joined
		joined.gain += min(a.gain, 0) + min(b.gain, 0)
		joined.near = slices.Concat(a.near, b.near)
		for _, other := range joined.near {
			if other = other.root(); other != joined && !slices.Contains(joined.links, other) {
				joined.links = append(joined.links, other)
			}
		}
		joined.near, pieces = joined.links, append(pieces, joined)
		for _, o := range offersTo(joined) {
			at, _ := slices.BinarySearchFunc(offers, o, byGain)
			offers = slices.Insert(offers, at, o)
		}
	}
	var made []*group
	for _, p := range filter(pieces, func(p *piece) bool { return p.into == nil }) {
		made = append(made, s.settlePiece(p)...)
	}
	s.groups = remaining(s.groups)
	s.admit(remaining(made))
}

// findPieces returns the pieces, each linked to the earlier ones that it may be joined with.
func (s *sample) findPieces() (pieces []*piece) {
	const mostLinks, commonKinds = 8, 6
	// In a town with few troubles of a kind, nearness alone may join two. In a crowded one the mixture has pins enough.
	const quiet, crowded = 16, 64
	groups := filter(s.groups, func(g *group) bool { return g.kind != 0 && g.area == nil })
	for _, it := range s.items {
		if it.loose() && it.Kind != 0 && (showsPlace(it) || len(s.placeNames(it, it.Kind)) > 0) {
			groups = append(groups, gatherGroup([]*item{it}))
		}
	}
	counts := census{}
	for _, g := range groups {
		counts[censusKey{g.town(), g.kind}]++
		counts[censusKey{g.town(), anyKind}]++
		for _, t := range tallyNames(evenly(g.members(), mostJudged)) {
			t.name.pieces++
		}
	}
	named, placed := map[*name][]*piece{}, newGrid[*piece](2*areaScenes*s.sceneM)
	for _, g := range groups {
		rivals := max(counts.around(g.town(), g.kind), counts.around(g.town(), anyKind)/commonKinds)
		if rivals > crowded {
			if !g.candidate {
				g.dissolve()
			}
			continue
		}
		p := &piece{kind: g.kind, items: evenly(g.members(), mostJudged), reports: g.size(), groups: []*group{g}, rivals: lnRatio(3*(rivals+1), 10)}
		p.account = s.accountOf(p)
		link := func(other *piece) {
			if len(p.links) < 2*mostLinks && !slices.Contains(p.links, other) && s.mayShareKind(p, other) {
				p.links, p.near, other.near = append(p.links, other), append(p.near, other), append(other.near, p)
			}
		}
		for _, n := range s.namesOf(p) {
			for _, other := range named[n] {
				link(other)
			}
			if len(named[n]) < mostLinks {
				named[n] = append(named[n], p)
			}
		}
		if p.spreadM > 0 && (rivals <= quiet || g.candidate && len(g.pins) > 1) {
			placed.near(p.at, placed.sizeM, func(other *piece, _ int64) { link(other) })
			placed.add(p.at, p)
		}
		pieces = append(pieces, p)
	}
	return pieces
}

// town returns the cell of g's whereabouts.
func (g *group) town() cell {
	at := g.whereabouts()
	if at == nil {
		return cell{}
	}
	return townAt(*at)
}

func townAt(p geo.Point) cell { return cellOf(p, townRadiusM*2/3) }

func (s *sample) namesOf(p *piece) (names []*name) {
	for _, it := range p.items {
		for _, n := range s.placeNames(it, p.kind) {
			if !slices.Contains(names, n) {
				names = append(names, n)
			}
		}
	}
	return names
}

// mayShareKind reports whether the kinds of two pieces go together, or one is only a guess.
func (s *sample) mayShareKind(a, b *piece) bool {
	doubtful := func(p, other *piece) bool {
		return !slices.ContainsFunc(p.items, func(it *item) bool { return it.Kind != 0 && !it.Guessed && !it.Kinds.Has(other.kind) })
	}
	return s.akin(a.kind, b.kind) || doubtful(a, b) || doubtful(b, a)
}

// joinPieces returns two pieces as one. It returns nil if they must stay apart.
func (s *sample) joinPieces(a, b *piece) *piece {
	if b.reports > a.reports {
		a, b = b, a
	}
	if b.reports > mostJudged || !s.mayShareKind(a, b) || s.heldApart(a, b) {
		return nil
	}
	// A large piece is judged by the same few reports, with and without the other.
	large := *a
	if len(a.items) > mostJudged {
		large.items = evenly(a.items, mostJudged)
		large.account = s.accountOf(&large)
	}
	p := &piece{items: slices.Concat(large.items, b.items), reports: a.reports + b.reports, groups: slices.Concat(a.groups, b.groups), halves: []*piece{a, b}, rivals: a.rivals}
	p.kind = cmp.Or(mainKind(filter(p.items, func(it *item) bool { return !it.Guessed })), a.kind)
	p.account = s.accountOf(p)
	if !s.wouldMatch(p, b, &large) || !s.wouldMatch(p, &large, b) {
		return nil
	}
	p.gain = p.whole() - large.whole() - b.whole()
	return p
}

// wouldMatch reports whether the entry of p would take the reports of a half: those that placed the
// half by their pins or names, and the rest by a name that the other half has too.
func (s *sample) wouldMatch(p, half, other *piece) bool {
	names := s.namesOf(other)
	there := func(it *item) bool {
		onlyTown := it.Source == feature.Gazetteer && int64(it.PrecisionM) > max(2*p.spreadM, 2*s.sceneM)
		suits := it.Kind == p.kind || s.akin(p.kind, it.Kind) && it.pinned && p.spreadM < s.sceneM
		return showsPlace(it) && suits && !onlyTown && s.witnesses(p.account, it)
	}
	shares := func(it *item) bool {
		return slices.ContainsFunc(s.placeNames(it, p.kind), func(n *name) bool { return slices.Contains(names, n) })
	}
	lost := func(it *item) bool {
		return it.pinned && it.Kind != 0 && s.witnesses(half.account, it) && !there(it) && len(s.placeNames(it, p.kind)) == 0
	}
	return !slices.ContainsFunc(half.items, lost) && (slices.ContainsFunc(half.items, there) || slices.ContainsFunc(half.items, shares))
}

// heldApart reports whether two pieces give different houses or buildings, or one name at what are known to be two places.
func (s *sample) heldApart(a, b *piece) bool {
	for _, g := range a.groups {
		for _, h := range b.groups {
			if s.inTwoTowns(g, h) || s.areNamesakes(g, h) {
				return true
			}
		}
	}
	housed := func(p *piece) bool { return 2*count(p.items, (*item).hasAddress) > len(p.items) }
	atBuilding := func(p *piece) bool {
		return 3*count(p.items, func(it *item) bool { return slices.ContainsFunc(it.uses, s.isOwnPlace) }) > 2*len(p.items)
	}
	names := s.namesOf(a)
	shared := filter(s.namesOf(b), func(n *name) bool { return slices.Contains(names, n) })
	if housed(a) || housed(b) {
		return !slices.ContainsFunc(shared, func(n *name) bool { return n.items[0].addressFor(n) != nil })
	}
	return len(shared) == 0 && atBuilding(a) && atBuilding(b)
}

// settlePiece makes groups of p's likeliest division, and returns those that are new.
func (s *sample) settlePiece(p *piece) (made []*group) {
	switch {
	case p.halves == nil:
		if !p.groups[0].candidate {
			p.groups[0].dissolve()
		}
		return nil
	case p.gain < 0, s.isTooSlight(p), s.mayBeHouseholds(p):
		return append(s.settlePiece(p.halves[0]), s.settlePiece(p.halves[1])...)
	}
	whole := &group{kind: p.kind, pieced: true}
	var top *name
	for _, g := range p.groups {
		for _, it := range g.members() {
			if it.pinned && (s.witnesses(p.account, it) || !it.drawn && len(g.pins) > mostJudged) {
				it.drawn = false
				whole.addPin(it)
			} else {
				whole.addOther(it)
			}
		}
		top = cmp.Or(top, g.top, s.leadName(g.members()[0]))
		*g = group{}
	}
	whole.top = cmp.Or(whole.top, top)
	return []*group{whole}
}

// isTooSlight reports whether p is only two reports that lie apart, or too thin a sample to found an event.
func (s *sample) isTooSlight(p *piece) bool {
	sampled := slices.ContainsFunc(p.items, func(it *item) bool { return !it.certain() })
	return sampled && p.reports < fewestSampled || p.reports < solidPins && p.spreadM > 2*s.sceneM
}

// mayBeHouseholds reports whether p's reports lie apart, name no place and join no wide group. Among many
// scattered households, some always lie so by chance.
func (s *sample) mayBeHouseholds(p *piece) bool {
	return p.spreadM > s.sceneM && len(s.namesOf(p)) == 0 && !slices.ContainsFunc(p.groups, s.wide)
}

// piecedTogether reports whether two groups are parts of one that was pieced together.
func (s *sample) piecedTogether(a, b *group) bool {
	if a.size() == 0 || b.size() == 0 {
		return false
	}
	whole := a.members()[0].group
	return whole != nil && whole.pieced && whole == b.members()[0].group && s.akin(a.kind, b.kind)
}
