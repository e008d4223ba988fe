package learn

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// piece is a group or a loose report, or two pieces that may be one event, with what clues.go needs of it.
type piece struct {
	account
	groups []*group
	// items stand for so many reports.
	items   []*item
	reports int
	// mass is that of all, and pinMass that of the pins which place it.
	mass, pinMass int64
	// sure counts the reports of each kind that is no guess, and kind is the commonest.
	sure [rules.MaxKinds + 1]int16
	kind feature.Kind
	// marks are its names, and words theirs. The proper ones have named uses in all.
	marks []mark
	words []*word
	named int
	// wideM is how widely its pins lie, if that is more than a scene.
	wideM int64
	rivalry

	// halves are the two pieces, if it is joined, and gain the odds that it is one event, against its likeliest division.
	halves []*piece
	gain   odds
	// into is the piece that it has become a half of, and near are those that it may be joined with.
	into *piece
	near []*piece
}

// rivalry tells of a kind of trouble in one town: the logarithm of how many events it has, and its reports.
type rivalry struct {
	events  odds
	reports int
}

// mostJudged is how many reports stand for a piece.
const mostJudged = 24

func (s *sample) newPiece(among rivalry, groups ...*group) *piece {
	p := &piece{groups: groups, rivalry: among}
	var members []*item
	for _, g := range groups {
		members, p.mass = append(append(members, g.pins...), g.others...), p.mass+g.mass
		if p.pinMass += massOf(g.pins); s.wide(g) {
			p.wideM = max(p.wideM, 4*s.sceneM)
			if len(g.pins) >= cutPins {
				p.wideM = max(p.wideM, g.extent().spreadM*5/6)
			}
		}
	}
	p.items, p.reports, p.marks = evenly(members, mostJudged), len(members), tallyMarks(thin(members))
	var merit [rules.MaxKinds + 1]int16
	for _, it := range thin(members) {
		if !it.Guessed {
			p.sure[it.Kind]++
			merit[it.Kind]++
		}
		merit[it.Kind]++
	}
	merit[0] = 0
	p.kind = feature.Kind(slices.Index(merit[:], slices.Max(merit[:])))
	for _, m := range p.marks {
		if m.isProper() {
			p.named += m.uses
		}
		p.words = append(p.words, filter(m.name.words, func(w *word) bool { return !p.hasWord(w) })...)
	}
	p.account = s.accountOf(p.items, p.kind, p.wideM)
	return p
}

// mark is a name, and how many reports use it.
type mark struct {
	name *name
	uses int
}

func (m mark) isProper() bool   { return m.name.class > plain }
func (m mark) isSettled() bool  { return m.uses >= solidPins }
func (m mark) isLandmark() bool { return m.name.class == landmark }

// tallyMarks returns those of some items, in the order of the sample's names.
func tallyMarks(items []*item) (marks []mark) {
	var names []*name
	for _, it := range items {
		names = append(names, it.marks...)
	}
	slices.SortFunc(names, func(a, b *name) int { return a.index - b.index })
	for i, n := range names {
		if i == 0 || n != names[i-1] {
			marks = append(marks, mark{name: n})
		}
		marks[len(marks)-1].uses++
	}
	return marks
}

func (p *piece) usesOf(n *name) int {
	if i, found := slices.BinarySearchFunc(p.marks, n, func(m mark, n *name) int { return m.name.index - n.index }); found {
		return p.marks[i].uses
	}
	return 0
}

func (p *piece) hasMark(m mark) bool  { return p.usesOf(m.name) > 0 }
func (p *piece) hasWord(w *word) bool { return slices.Contains(p.words, w) }
func (p *piece) certain() bool        { return count(p.items, (*item).certain) == len(p.items) }

// piecesOf returns a piece for each group. In a crowded town the mixture has pins enough, so there only would-be events get one.
func (s *sample) piecesOf(groups []*group) []*piece {
	const crowded, commonKinds = 64, 6
	towns := parallel.Map(groups, (*group).town)
	c := s.countPieces(groups, towns)
	pieces := make([]*piece, len(groups))
	parallel.Each(len(groups), func(i int) {
		g, town := groups[i], towns[i]
		if g.candidate || max(c.all.around(town, g.kind), c.all.around(town, anyKind)/commonKinds) <= crowded {
			pieces[i] = s.newPiece(s.rivalryOf(g, town, c), g)
		}
	})
	pieces = filter(pieces, func(p *piece) bool { return p != nil })
	for _, p := range pieces {
		for _, w := range p.words {
			w.pieces++
		}
	}
	return pieces
}

// pieceCensus counts some groups: all, those that are neither a lone house nor an echo of others, and their reports.
type pieceCensus struct {
	all, troubles, reports census
	troublesOfKind         map[feature.Kind]int
}

// countPieces also counts those that use each name. Past the second, those without a scene that give one name and kind in a town are echoes.
func (s *sample) countPieces(groups []*group, towns []cell) pieceCensus {
	type saying struct {
		name *name
		kind feature.Kind
		town cell
	}
	for _, n := range s.names {
		n.pieces = 0
		for _, w := range n.words {
			w.pieces = 0
		}
	}
	c, said := pieceCensus{census{}, census{}, census{}, map[feature.Kind]int{}}, map[saying]int{}
	for i, g := range groups {
		members, echoes := thin(g.members()), false
		for _, m := range tallyMarks(members) {
			if len(g.pins) < 2 && m.isProper() {
				key := saying{m.name, g.kind, cell{row: towns[i].row / 3, column: towns[i].column / 3}}
				if said[key]++; said[key] > 2 {
					echoes = true
					continue
				}
			}
			m.name.pieces++
		}
		c.reports[censusKey{towns[i], g.kind}] += g.size()
		for _, kind := range []feature.Kind{g.kind, anyKind} {
			if c.all[censusKey{towns[i], kind}]++; !echoes && (len(members) > 1 || !members[0].hasAddress()) {
				c.troubles[censusKey{towns[i], kind}]++
				c.troublesOfKind[kind]++
			}
		}
	}
	return c
}

// rivalryOf returns that of g's kind in its town, without g and the piece that it is weighed against. A town's own
// share of the kind is drawn toward the region's. Among few events, a lone report seldom tells of a second bridge or flood.
func (s *sample) rivalryOf(g *group, town cell, c pieceCensus) rivalry {
	const one, regional, fragments = 1024, 20, 2
	unseen := 3 * one
	switch kind := s.kinds.Of(g.kind); {
	case s.busy, g.size() >= solidPins:
	case kind.Public(), kind.Name == "flood":
		unseen = one / 4
	case !s.befallsHomes(g.kind) && !s.befallsMany(g.kind):
		unseen = one
	}
	usual := (one*max(c.troublesOfKind[g.kind]-2, 0) + unseen) / (c.troublesOfKind[anyKind] + 10)
	own, all := max(c.troubles.around(town, g.kind)-2, 0), c.troubles.around(town, anyKind)+3
	return rivalry{lnRatio(all*(one*own+regional*usual)/(all+regional), one*fragments), c.reports.around(town, g.kind)}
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

// link gives each piece the earlier ones that it may be joined with: by a name, a word or its place, and if need be by its kind and town.
func (s *sample) link(pieces []*piece, byTown bool) []*piece {
	// In a town with few troubles of a kind, nearness alone may join two lone reports.
	const mostLinks, quiet = 8, 17 * nat / 10
	sharing, placed, inTown := map[any][]*piece{}, newGrid[*piece](2*areaScenes*s.sceneM), newGrid[*piece](townM)
	for _, p := range pieces {
		link := func(other *piece, may bool) {
			if may && other != p && len(p.near) < 2*mostLinks && !slices.Contains(p.near, other) {
				p.near = append(p.near, other)
			}
		}
		share := func(nameOrWord any, isProper bool) {
			for _, other := range sharing[nameOrWord] {
				link(other, isProper || s.mayShareKind(p, other))
			}
			if len(sharing[nameOrWord]) < mostLinks {
				sharing[nameOrWord] = append(sharing[nameOrWord], p)
			}
		}
		for _, m := range slices.Backward(p.marks) {
			if m.name.pieces > 1 && (m.isProper() || m.name.pieces <= mostLinks) {
				share(m.name, m.isProper())
			}
		}
		for _, w := range filter(p.words, func(w *word) bool { return w.pieces > 1 && w.pieces <= mostLinks }) {
			share(w, false)
		}
		if p.spreadM > 0 && (p.events <= quiet || len(p.groups[0].pins) > 1) {
			placed.near(p.at, placed.sizeM, func(other *piece, squared int64) {
				link(other, s.akin(p.kind, other.kind) || squared <= square(2*s.sceneM))
			})
			placed.add(p.at, p)
		}
		if inTown.near(p.at, townM, func(other *piece, _ int64) { link(other, s.mayShareKind(p, other)) }); byTown && p.reports > 1 {
			inTown.add(p.at, p)
		}
	}
	return pieces
}

// mayShareKind reports whether the kinds of a piece and a heavier one go together, or one is only a guess.
func (s *sample) mayShareKind(p, heavier *piece) bool {
	unsure := func(p *piece) bool { return p.kind == 0 || p.sure[p.kind] == 0 }
	return s.akin(p.kind, heavier.kind) || unsure(p) || unsure(heavier) || heavier.sure[p.kind] > 0 || !s.busy && p.items[0].Kinds.Has(heavier.kind)
}
