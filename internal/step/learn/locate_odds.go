package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// A report without a sound pin goes to the neighbourhood that would be expected to send its cloudlet the most reports
// like it. That is how many there give its name and trouble, times the share of them that write to that cloudlet.

// earshotM is how far away people tell of a place without giving its town, unless its reports show that they do so from farther.
const earshotM = 150_000

func earshotCell(it *item) cell { return cellOf(*it.Site, earshotM) }

// survey is what some placings show of the neighbourhoods.
type survey struct {
	// named lists, for each name, the troubles that go by it.
	named map[string][]*mention
	// troubles holds the kinds that each neighbourhood's own people tell of.
	troubles []feature.KindSet
	// Of the surely placed reports, told has those of each neighbourhood, heard those at its cloudlets,
	// and sent those of the first of two at the cloudlets of the second.
	told, heard []traffic
	sent        map[[2]int]int64
}

// mention is the reports of one kind that give a name in one neighbourhood.
type mention struct {
	in   int
	kind feature.Kind
	// witnessed is the part of weight that is surely of that neighbourhood.
	weight, witnessed int64
	// surest is the best footing among them, and at that report's place.
	surest footing
	at     geo.Point
	// sheltered counts those with a pin at their cloudlet.
	sheltered int
}

// traffic is the weight of some reports, by whether they were sent in the town that they tell of.
type traffic struct{ near, afar, farthestM int64 }

func (t *traffic) add(p *placing, weight int64) {
	awayM := p.at.Distance(*p.Site)
	if t.farthestM = max(t.farthestM, awayM); awayM > catalog.AfarM {
		t.afar += weight
	} else {
		t.near += weight
	}
}

func (l *locator) surveyOf(all []*placing) survey {
	n := len(l.land.firsts)
	s := survey{map[string][]*mention{}, make([]feature.KindSet, n), make([]traffic, n), make([]traffic, n), map[[2]int]int64{}}
	for _, p := range filter(all, func(p *placing) bool { return p.in != nowhere }) {
		switch {
		case p.sentTo == nowhere:
		case p.by >= byItsTown:
			s.sent[[2]int{p.in, p.sentTo}] += p.weight()
			s.told[p.in].add(p, p.weight())
			s.heard[p.sentTo].add(p, p.weight())
		case p.by == byItsName:
			s.heard[p.sentTo].add(p, byWitnesses)
		}
		if p.in == p.sentTo || p.by == byWitnesses {
			s.troubles[p.in] |= 1 << p.Kind
		}
		if p.by != byItsName {
			s.noteNames(p)
		}
	}
	return s
}

func (s survey) noteNames(p *placing) {
	for _, key := range p.keys {
		i := slices.IndexFunc(s.named[key], func(m *mention) bool { return m.in == p.in && m.kind == p.Kind })
		if i < 0 {
			i, s.named[key] = len(s.named[key]), append(s.named[key], &mention{in: p.in, kind: p.Kind})
		}
		m := s.named[key][i]
		if m.weight += p.weight(); p.by > m.surest {
			m.surest, m.at = p.by, p.at
		}
		if p.by >= byItsTown {
			m.witnessed += p.weight()
		}
		if p.pinnedIn == nowhere && p.in == p.sentTo && (p.Source == feature.Site || showsTown(p.item)) {
			m.sheltered++
		}
	}
}

// hostsEvacuees reports whether most of the placed reports at a neighbourhood's cloudlets are of other towns.
func (s survey) hostsEvacuees(n int) bool {
	return s.heard[n].afar > s.heard[n].near && s.heard[n].afar >= solidPins*byWitnesses
}

// isInEarshot reports whether a point of a neighbourhood may be told of at p's cloudlet without its town being given.
func (s survey) isInEarshot(p *placing, in int, at geo.Point) bool {
	return p.Site.Distance(at) <= max(2*s.told[in].farthestM, earshotM)
}

// hasTrouble reports whether a neighbourhood's own people tell of p's kind of trouble.
func (l *locator) hasTrouble(in int, p *placing) bool {
	return p.Kind != 0 && l.troubles[in]&(1<<p.Kind|l.kinds.Related(p.Kind)) != 0
}

// option is a neighbourhood that a report may tell of.
type option struct {
	in int
	at geo.Point
	// named is the weight of the other reports there that give its names and trouble. hearsay is the same for a name
	// that only their cloudlets place there.
	named, hearsay int64
	// town is true if the report gives a listed town there, and listed if it gives any other listed place.
	town, listed bool
	// townIsNear is true if that town is its cloudlet's own.
	townIsNear bool
	odds       odds
}

// likeliest returns p in its likeliest neighbourhood.
func (l *locator) likeliest(p *placing) *placing {
	if p.fixed {
		return p
	}
	options := l.optionsOf(p)
	if len(options) == 0 {
		return p
	}
	l.weigh(p, options)
	best := slices.MaxFunc(options, func(a, b *option) int { return cmp.Compare(a.odds, b.odds) })
	inDoubt := slices.ContainsFunc(p.Phrases, func(town *feature.Phrase) bool { return town.Namesakes != nil && l.isTown(town) })
	next := *p
	switch next.in, next.at = best.in, best.at; {
	case best.town && (best.named > 0 || best.in != p.sentTo && !inDoubt):
		next.by = byItsTown
	case best.in == p.pinnedIn || best.town:
		next.by = byPin
	case best.in == p.sentTo:
		next.by = byCloudlet
	default:
		next.by = byItsName
	}
	return &next
}

// optionsOf returns the neighbourhoods of p's pin, its cloudlet, its listed places and its names.
func (l *locator) optionsOf(p *placing) (options []*option) {
	find := func(in int) int { return slices.IndexFunc(options, func(o *option) bool { return o.in == in }) }
	optionIn := func(in int, at geo.Point) *option {
		if find(in) < 0 {
			options = append(options, &option{in: in, at: at})
		}
		return options[find(in)]
	}
	if p.pinnedIn != nowhere {
		optionIn(p.pinnedIn, p.Place)
	}
	if p.sentTo != nowhere {
		optionIn(p.sentTo, *p.Site)
	}
	// A pin near its cloudlet that comes with only a town's name gives way if that town has such a trouble.
	mayBeQuarter := p.pinned && p.pinnedIn == p.sentTo && len(p.keys) == 0
	for _, phrase := range p.Phrases {
		for _, place := range catalog.Listed(phrase) {
			if in := l.listedIn[place]; !mayBeQuarter || l.hasTrouble(in, p) {
				o, isTown := optionIn(in, place.At), l.isTown(phrase)
				o.town, o.listed = o.town || isTown, o.listed || !isTown
				o.townIsNear = o.townIsNear || isTown && p.sentNear(place.At)
			}
		}
	}
	for _, key := range p.keys {
		for _, m := range l.named[key] {
			switch weight := l.support(m, p); {
			case weight == 0:
			case m.surest > byCloudlet:
				optionIn(m.in, m.at).named += weight
			case m.sheltered < solidPins && find(m.in) >= 0: // Several who name it from their shelter do not stand at it.
				optionIn(m.in, m.at).hearsay += weight
			}
		}
	}
	return options
}

// support returns the weight of a mention's other reports, as far as they may tell of p's trouble.
func (l *locator) support(m *mention, p *placing) int64 {
	switch {
	case m.kind == p.Kind && m.in == p.in:
		return m.weight - p.weight()
	case m.kind != p.Kind && (p.Kind == 0 || m.kind == 0 || p.Guessed):
		return m.weight/4 + 1
	case l.akin(p.Kind, m.kind) || p.Kinds.Has(m.kind):
		return m.weight
	}
	return 0
}

// weigh gives each option the logarithm of how many reports like p its cloudlet may expect from there.
func (l *locator) weigh(p *placing, options []*option) {
	const (
		// A sixteenth of a report is so many times likelier to be repeated than a new name is to come.
		overNewName = 6
		// Many without a pin say no more for a name being local than two do, since one of them would have pinned it.
		mostHearsay = 2 * byCloudlet
		// otherTown is the odds that a report gives a far town that is not its event's.
		otherTown = -7 * nat
	)
	givesFarTown, locals := false, int64(0)
	for _, o := range options {
		if givesFarTown = givesFarTown || o.town && o.in != p.sentTo; o.in == p.sentTo {
			locals = o.hearsay
		}
	}
	for _, o := range options {
		isLocal := o.in == p.sentTo
		if o.odds = ln(overNewName*(o.named+min(o.hearsay, mostHearsay)) + 1); o.town && l.hasTrouble(o.in, p) {
			o.odds += nat
		}
		if o.listed {
			o.odds = max(o.odds, ln(3))
		}
		// People give the town from afar, and mostly leave it out at home.
		switch {
		case givesFarTown && !o.town:
			o.odds += otherTown
		case o.town == isLocal:
			o.odds -= nat
		}
		if isLocal && o.town && !o.townIsNear && o.in != p.pinnedIn {
			o.odds -= 2 * nat // It is from afar even if that town is the one.
		}
		if o.in == p.pinnedIn {
			if o.odds += nat; !isLocal {
				o.odds += 2 * nat
			}
		}
		if !isLocal && p.sentTo != nowhere {
			o.odds += l.flow(p, o, locals)
		}
	}
}

// flow returns the odds that a report of another neighbourhood is sent to p's cloudlet, at which so many others give its name.
func (l *locator) flow(p *placing, o *option, locals int64) odds {
	// Until a neighbourhood's own reports show otherwise, one in usualFlow comes to any other within nearM, and fewer beyond.
	const usualFlow, nearM, priorWeight = 50, 50_000, 8 * byWitnesses
	awayM, told := p.Site.Distance(o.at), l.told[o.in]
	switch {
	case awayM <= townM:
		return -nat // It stands at the edge.
	case !l.isInEarshot(p, o.in, o.at) && o.in != p.pinnedIn && !o.town:
		return never
	}
	expected := lnRatio(priorWeight+told.afar, usualFlow) + min(lnRatio(nearM, awayM), 0)
	sent := l.sent[[2]int{o.in, p.sentTo}]
	if p.in == o.in && p.by >= byItsTown {
		sent -= p.weight()
	}
	if sent > 0 {
		expected = max(expected, ln(sent))
	} else if !o.town {
		expected -= ln(locals) // A crowd from a place that sends nobody else here is likelier a namesake's.
	}
	return expected - ln(told.near+told.afar+priorWeight)
}
