package learn

import (
	"slices"

	"crest/internal/step/parallel"
)

// noteShared marks the names of the next entries that other neighbourhoods use about as much. Such a name brings an event
// no report from afar, unless that also gives the event's town. A mark changes only on clear evidence.
func (d *draft) noteShared(s *sample, next []*prior) {
	byKey := map[string][]*name{}
	for _, own := range s.neighbourhoods {
		for key, n := range own.byText {
			byKey[key] = append(byKey[key], n)
		}
	}
	parallel.Map(filter(next, func(p *prior) bool { return p.heir != nil && !p.fixed }), func(p *prior) bool {
		e := *p.next
		e.Names = slices.Clone(e.Names)
		// A neighbourhood beyond that sends no report to the cloudlets that e reaches.
		inReach := func(n *name) bool {
			return e.Home() == nil || e.Reach.Km == 0 || e.Home().Distance(n.items[0].in.at) <= 1000*e.Reach.Km+distantM
		}
		for i, known := range e.Names {
			own, others := s.usesOf(filter(byKey[known.Key], inReach), p.heir)
			e.Names[i].Shared = 2*others > own || known.Shared && (4*others >= own || !d.mayLose(p))
		}
		p.next = &e
		return true
	})
}

// usesOf returns the mass of g's reports that give some names, and that of other neighbourhoods' which it could take by them.
func (s *sample) usesOf(names []*name, g *group) (own, others int64) {
	for _, n := range names {
		isLocal := n.items[0].in == s.around(g)
		for _, it := range n.items {
			if it.group == g {
				own += it.mass()
			} else if !isLocal && (n.class < landmark || it.Kind == 0 || it.Guessed || s.akin(g.kind, it.Kind)) {
				others += it.mass()
			}
		}
	}
	return own, others
}
