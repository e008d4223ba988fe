package learn

import (
	"math/bits"
	"slices"

	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// The model: every pin comes from the crowd or from an event. An event has a size, a
// bell of places, a mix of kinds and a mix of names, all unknown and summed over. One
// likelihood then answers each question. Parts are joined if they are likelier as one
// event than as several (oneness), and a group is an event if it is likelier as one than
// as so many pins of the crowd (evidence). A pin goes to its likeliest source (fitness).

// model is what the likelihood needs of a group's pins.
type model struct {
	bell
	kinds [rules.MaxKinds + 1]int32
	// takes holds the kinds that it may take in.
	takes feature.KindSet
	// leads counts the pins by their lead mark. named counts those with any name, and
	// different the names, where each that is no local name is unlike all others.
	leads            map[*name]int
	named, different int
	// crowd is the mean, over its pins, of the crowd's pins for each square metre.
	crowd odds
}

// The model's priors.
const (
	// kindCost is the odds against each further kind at a scene, and longCost those against a long bell.
	kindCost = 3 * nat / 2
	longCost = 3 * nat
	// misfit is how much worse than the model says each pin may fit, in parts that use the same names.
	misfit = nat / 2
)

// habit is what a kind leads one to expect before any pin is seen.
type habit struct {
	// wideCost is the most that a bell pays, along each axis, for being wider than usual.
	wideCost odds
	// crowdPct is how much of a rise in the kind's density is put down to the crowd.
	crowdPct int64
	// An empty map is taken to hold one report of the kind in a square of so many scenes.
	emptyScenes int64
}

func (s *sample) habitOf(kind feature.Kind) habit {
	switch {
	case kind == 0: // chatter is as dense as it looks
		return habit{3 * nat, 100, 12}
	case !s.kinds.Of(kind).Spreads():
		return habit{3 * nat, 80, 36}
	case s.sparse:
		return habit{nat / 2, 20, 50}
	}
	// A crowd has light events in it, which easily pass for one wide one.
	return habit{3 * nat / 2, 60, 50}
}

// modelOf returns g's model, and fits it anew once g has grown by an eighth.
func (s *sample) modelOf(g *group) *model {
	if g.model != nil && 8*int64(len(g.pins)) <= 9*g.model.pins {
		return g.model
	}
	m := &model{bell: s.bellOf(s.scatterOf(g.pins, g.extent()), g.kind), takes: s.kinOf(g)}
	for _, it := range g.pins {
		m.kinds[it.Kind]++
		m.crowd += it.spot.crowd - ln(it.mass())
		if !it.named {
			continue
		}
		if m.named++; it.lead == nil || m.leads[it.lead] == 0 {
			m.different++
		}
		if it.lead != nil {
			if m.leads == nil {
				m.leads = map[*name]int{}
			}
			m.leads[it.lead]++
		}
	}
	m.crowd /= m.pins
	g.model = m
	return m
}

// kinOf returns the kinds that g has, and those that the lexicon relates to them. Other troubles on the ground of a flood or the like are not its own.
func (s *sample) kinOf(g *group) feature.KindSet {
	kin := 1<<g.kind | s.kinds.Related(g.kind)
	if g.kind != 0 && s.kinds.Of(g.kind).Spreads() && s.coversGround(g) {
		return kin
	}
	kin |= g.kinds
	for rest := g.kinds; rest != 0; rest &= rest - 1 {
		kin |= s.kinds.Related(feature.Kind(bits.TrailingZeros64(uint64(rest))))
	}
	return kin
}

// sizing returns the likelihood of a source with n pins, in any order. Sources get rarer by the square of their size.
func sizing(n int64) odds { return lnFactorial(int(n)) - 2*ln(n) }

// mixing returns the likelihood of a mix of kinds.
func mixing(kinds *[rules.MaxKinds + 1]int32) (total odds) {
	all := 0
	for _, n := range kinds {
		if n > 0 {
			all, total = all+int(n), total+lnFactorial(int(n))-kindCost
		}
	}
	return total - lnFactorial(all) + kindCost
}

// An event's names follow a Pitman-Yor process whose parameters are both a half: a report
// repeats a name about as often as it has been used, and is the likelier to bring a new one
// the more there are already. naming and repeating together give the odds against the crowd's.

func naming(named, different int) odds {
	if named == 0 {
		return 0
	}
	return lnFactorial(different) - int64(different)*ln(2) - lnGamma(2*named+1) + lnGamma(1)
}

func repeating(n *name, uses int) odds {
	if uses < 2 {
		return 0
	}
	return lnGamma(2*uses-1) - lnGamma(1) + int64(uses-1)*n.rarity
}

// evidence returns the odds that g's pins are an event's and not the crowd's.
func (s *sample) evidence(g *group) odds {
	m := s.modelOf(g)
	total := sizing(m.pins) + m.likelihood + mixing(&m.kinds) + naming(m.named, m.different) - (m.pins-1)*m.crowd
	for n, uses := range m.leads {
		total += repeating(n, uses)
	}
	return total
}

// oneness returns the odds that groups with pins, the first the heaviest, are one event and
// not several: those that their names give, and all the rest.
func (s *sample) oneness(parts ...*group) (names, total odds) {
	first := s.modelOf(parts[0])
	whole, kinds, named, different := first.scatter, first.kinds, first.named, first.different
	added := map[*name]int{}
	for i, g := range parts {
		m := s.modelOf(g)
		total -= sizing(m.pins) + m.likelihood + mixing(&m.kinds)
		names -= naming(m.named, m.different)
		if i == 0 {
			continue
		}
		at := m.scatter
		if at.centre.Distance(first.centre) <= s.sceneM {
			at.centre = first.centre // witnesses stand on different sides of one scene, so a small offset counts for nothing
		}
		whole, named, different = whole.join(at), named+m.named, different+m.different
		total -= m.crowd
		for kind, n := range m.kinds {
			kinds[kind] += n
		}
		for n, uses := range m.leads {
			if first.leads[n]+added[n] > 0 {
				different--
			}
			added[n], names = added[n]+uses, names-repeating(n, uses)
		}
	}
	// alike is the share of the others' names, in 256ths, that the first uses as readily.
	alike := 0
	for n, uses := range added {
		names += repeating(n, first.leads[n]+uses) - repeating(n, first.leads[n])
		alike += min(256*uses/(named-first.named), 256*first.leads[n]/max(first.named, 1))
	}
	names += naming(named, different)
	allowance := min(whole.pins-first.pins, int64(len(parts)-1)*first.pins) * misfit * int64(alike) / 256
	total += sizing(whole.pins) + s.bellOf(whole, parts[0].kind).likelihood + mixing(&kinds) + allowance
	return names, total
}

// fitness returns the odds that g rather than the crowd gave a pin. A member is
// judged by the other members, so that no group is its own evidence.
func (s *sample) fitness(g *group, it *item) odds {
	m, self := g.model, 0
	if it.group == g {
		self = 1
	}
	placing := m.density(it)
	if placing == never || it.Kind != 0 && !m.takes.Has(it.Kind) && !it.Kinds.Has(g.kind) || s.atOtherHouse(g, it) {
		return never
	}
	var names odds
	if it.named {
		others := 2*(m.named-self) + 1
		names = min(lnRatio(m.different-self+1, others), 0)
		for _, n := range it.localNames {
			if uses := g.localNames[n] - self; uses > 0 {
				names = max(names, min(lnRatio(2*uses-1, others), 0)+n.rarity)
			}
		}
	}
	return placing + lnRatio(4*max(int64(m.kinds[it.Kind])-int64(self), 0)+1, 4*m.pins) + names - it.spot.crowd
}

// atOtherHouse reports whether g is at one house, and it gives the address of another.
func (s *sample) atOtherHouse(g *group, it *item) bool {
	return g.top != nil && 2*g.localNames[g.top] >= len(g.pins) && !s.kinds.Of(g.kind).Spreads() && it.otherHouse(g.top)
}

func (it *item) otherHouse(n *name) bool {
	return !it.has(n) && slices.ContainsFunc(it.Phrases, func(p *feature.Phrase) bool { return p.OtherHouse(n.key) })
}

// twoHouses reports whether a is at one house, and most of b's reports at others.
func (s *sample) twoHouses(a, b *group) bool {
	members := thin(b.members())
	return 2*count(members, func(it *item) bool { return s.atOtherHouse(a, it) }) > len(members)
}

// goesBy reports whether a fair share of g's pins have the local name n.
func (g *group) goesBy(n *name) bool {
	return g.localNames[n] > 0 && 4*g.localNames[n] >= g.withLocalName
}

// leadLocalName returns the commonest of its proper names, or failing that of its local names.
func (it *item) leadLocalName() *name {
	if len(it.localNames) == 0 {
		return nil
	}
	return it.localNames[max(slices.IndexFunc(it.localNames, func(n *name) bool { return n.class > plain }), 0)]
}
