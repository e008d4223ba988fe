package learn

import (
	"slices"

	"crest/internal/step/catalog"
)

const (
	// A rare name must bring an event one more report in worthOneIn, and no more than mostPerVoucher
	// for each that vouches for it. It must be rareLift times as common in that event as elsewhere.
	worthOneIn, mostPerVoucher, rareLift = 500, 30, 6
)

// addRareNames gives the next entries the names that the uniform sample s is too thin to show. taken has the items of s that each takes.
// A report that an event takes by its pin or by a known name vouches for its other phrases.
// That does not hold for a wide event, which has other people's troubles on its ground.
func (d *draft) addRareNames(s *sample, next []*prior, taken [][]*item, bars *bars) {
	dense, all, entries := s, massOf(s.items), d.entriesOf(next)
	if len(d.in.Naming) > 0 {
		dense = newFleetSample(Input{Rules: d.in.Rules, Evidence: d.in.Naming, ReadBy: d.in.ReadBy})
		taken = dense.match(entries, dense.items)
	}
	eventOf, place := owners(taken, next), map[*prior]int{}
	for i, p := range next {
		place[p] = i
	}
	d.inEachNeighbourhood(s, next, func(own *sample, p *prior) {
		e, i := *p.next, place[p]
		if p.heir == nil || p.fixed || bars.of(p.heir).light(p.heir) || s.wideShape(e.Shape) {
			return
		}
		vouchers := filter(taken[i], func(it *item) bool { return it.pinned || dense.calls(it, entries[i].Names) })
		for _, t := range tallyNames(vouchers) {
			if len(e.Names) >= maxNames || len(t.name.items) < t.count+2 || 2*t.whole <= t.count || hasKey(entries[i].Names, t.name.key) || hasKey(e.Names, t.name.key) {
				continue
			}
			seen := own.byText[t.name.key]
			if n, ok := dense.vouched(p, t, eventOf, all); ok && (seen == nil || !own.contradicted(p.heir, seen)) {
				e.Names = append(slices.Clip(e.Names), n)
			}
		}
		p.next = &e
	})
}

// owners returns the prior that takes each item.
func owners(taken [][]*item, next []*prior) map[*item]*prior {
	eventOf := map[*item]*prior{}
	for i, items := range taken {
		for _, it := range items {
			eventOf[it] = next[i]
		}
	}
	return eventOf
}

// vouched returns the name that t counts among p's vouchers, and whether it would bring p
// more of its own reports and few others. all is the mass of the window.
func (s *sample) vouched(p *prior, t *tally, eventOf map[*item]*prior, all int64) (catalog.Name, bool) {
	g, home, reachM := p.heir, p.next.Home(), 1000*p.next.Reach.Km
	// p would take the wanted items, and could take rival ones by mistake.
	var wanted []*item
	var rival, other int64
	for _, it := range t.name.items {
		inReach := home == nil || it.Site == nil || reachM == 0 || home.Distance(*it.Site) <= reachM
		fits := inReach && (it.Kind == 0 || s.akin(g.kind, it.Kind))
		switch of := eventOf[it]; {
		case of == p:
		case of == nil && !it.pinned && fits:
			wanted = append(wanted, it)
		case fits && (it.Kind != 0 || of == nil):
			rival += it.mass()
			fallthrough
		default:
			other += it.mass()
		}
	}
	reporters, inside := votes(t.users)
	gain := massOf(wanted)
	n := catalog.Name{Key: t.name.key, Recurs: other > 0 || reporters < solidPins, Rarity: rarityOf(g.mass, inside+gain)}
	return n, len(wanted) > 1 && worthOneIn*gain >= g.mass && gain <= mostPerVoucher*inside && inside >= 2*rival &&
		lnRatio(inside+gain, g.mass) >= ln(rareLift)+lnRatio(other, max(all-g.mass, 1))
}

// rarityOf returns the catalog.Name.Rarity of a name that so many of all reports use.
func rarityOf[T int | int64](all, users T) int64 {
	return min(max((lnRatio(all, users)+ln(2)/2)/ln(2), 0), catalog.MaxRarity)
}
