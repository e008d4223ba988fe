package learn

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// sample is the evidence of one call, or that of one neighbourhood, indexed.
type sample struct {
	// oneKind is as in Input.
	oneKind bool
	// form is true if the reports come with a category and often an address, as a call centre's do.
	form bool

	// ruled lays the rulings over the entries that have IDs, in matching.
	ruled catalog.Overlay

	rules *rules.Rules
	kinds *catalog.Kinds
	// sceneM is the setting, and noiseM the spread of the pins of a usual event.
	sceneM, noiseM int64
	// precisionM is the error that the usual pin states.
	precisionM int64
	// wrongPins is the odds that a pin is not at its scene.
	wrongPins odds
	// isNoisy is true if many events of its region have such pins.
	isNoisy    bool
	facilities catalog.Facilities

	items []*item
	// replaced holds the reports that their senders have corrected or withdrawn, in order of arrival.
	replaced map[family][]*Evidence
	// pins are the items with a precise pin that is not a placeholder.
	pins                    []*item
	pinsOfKind, itemsOfKind [rules.MaxKinds + 1]int
	placeholders            []geo.Point
	// relatives counts the pins that were far from the places that they name.
	relatives census
	// spots holds the pins in small heaps, for measuring density.
	spots       []*spot
	spotsOfKind [rules.MaxKinds + 1]*grid[*spot]
	// flat holds the spots that are in no peak, and shares how common each kind is there beside the others.
	flat   *grid[*spot]
	shares [rules.MaxKinds + 1]odds
	// sparse is true if those are few, or far between.
	sparse bool

	names  []*name
	byText map[string]*name
	// standIn gives the phrase that a name is taken for, where cloudlets read the same words differently.
	readings *readings
	standIn  map[string]*feature.Phrase

	// scenes holds those of the heaviest groups of each topic.
	scenes map[topic][]scene

	// toldOf is the same for all neighbourhoods.
	toldOf toldPlaces

	// groups are the would-be events, heaviest first.
	groups []*group
	// neighbourhoods, unless nil, are the samples that it is divided into. Only those have names, pins and spots then.
	neighbourhoods []*sample
	// at is a point in its neighbourhood, and regionItems the number of items in that one's region.
	at          geo.Point
	regionItems int
}

// item is one piece of evidence.
type item struct {
	*Evidence
	// in is the sample of its neighbourhood. asSent, unless nil, is the report before it was brought there.
	in     *sample
	asSent *Evidence
	pinned bool
	// witnessed is true if another sender pins the same trouble beside its pin.
	witnessed bool
	// atDesk is true if it came with the pin of a call centre's desk.
	atDesk bool
	// heardAt is its sender's pin, if that was taken for hearsay.
	heardAt *geo.Point
	uses    []use
	// localNames are those of its names that belong to the area of its pin.
	localNames []*name
	// named is true if it has a local name, or another name that is more than a town's.
	named bool
	// lead is the local name that best says what it is about, or nil.
	lead  *name
	spot  *spot
	group *group
	// drawn is true if it is among its group's others.
	drawn bool
	// isStray is true if it may well be of some larger event, although none is likely enough to take it.
	isStray bool
	// bySite is its crowd, if only its cloudlet and its kind put it in its group.
	bySite *siteCrowd
	// was is the catalog's event for it, if any.
	was *prior
	// lostBy is the event that had it by an alias that the rules have just dropped.
	lostBy *prior
}

func (it *item) mass() int64   { return int64(it.Weight) }
func (it *item) certain() bool { return it.Weight <= it.Value }

// labelled reports whether it has a tag that says something. A hashtag that is
// used all over town does not.
func (it *item) labelled() bool {
	return it.Tagged && slices.ContainsFunc(it.uses, func(u use) bool {
		return slices.Contains(it.localNames, u.name) || !strings.HasPrefix(u.phrase.Text, "#")
	})
}

func (it *item) hasAddress() bool {
	return slices.ContainsFunc(it.Phrases, func(p *feature.Phrase) bool { return p.Address })
}

func (it *item) has(n *name) bool {
	return slices.ContainsFunc(it.uses, func(u use) bool { return u.name == n })
}

// nameOf returns the name that a key stands for in its neighbourhood, or nil.
func (it *item) nameOf(key string) *name {
	if it.in == nil {
		return nil
	}
	return it.in.byText[key]
}

// use is an item's mention of a name.
type use struct {
	name   *name
	phrase *feature.Phrase
	// whole is true if the name stands for all of the phrase.
	whole bool
	// mention is true for a landmark that follows another, which is the subject.
	mention bool
	// class is the phrase's, if whole.
	class catalog.NameClass
}

const (
	plain    = catalog.Plain
	proper   = catalog.Proper
	landmark = catalog.Landmark
)

// name is a normalised name, with its misspellings folded in.
type name struct {
	key   string
	index int
	// class is the usual one of the phrases that it stands for whole.
	class catalog.NameClass
	// items use it, and pins are the pinned ones that do more than mention it.
	items, pins []*item
	// rarity is the odds against it on a pin of the crowd, where it is a local name.
	rarity odds
	// district is true for the name of an area that holds unrelated events.
	district bool
	// town is true if all its region's reports show it to be a town's, however few of them are in its neighbourhood.
	town bool
	// namesakes is true if several places have it, so that a pin elsewhere is not likely to be wrong.
	namesakes bool
	// amongHouses is true for a building that several houses tell the way by.
	amongHouses bool
	// kindWord is true for a kind of trouble that the lexicon lacks.
	kindWord bool
	// pieces counts the groups and loose reports that use it, before they are pieced together.
	pieces int
	// agreed, unless nil, is where pins show the unlisted town of this name to be.
	agreed *catalog.Disc
	// misspells is the name that it was folded into, if any.
	misspells *name
}

// newSample indexes all the evidence as one neighbourhood's.
func newSample(in Input) *sample {
	s := judgePins(in)
	s.judgeNames()
	return s
}

// judgePins returns the evidence with the pins that can be trusted, and no names yet.
func judgePins(in Input) *sample {
	s := &sample{rules: in.Rules, oneKind: in.OneKind, kinds: catalog.NewKinds(in.Rules), sceneM: in.Rules.Settings.SceneM}
	s.noiseM, s.ruled = s.sceneM/2, new(catalog.Catalog).Overlay()
	s.facilities = catalog.NewFacilities(in.Rules)
	s.addItems(in.Evidence)
	s.regionItems = len(s.items)
	var said []*Evidence
	for _, it := range s.items {
		said = append(said, it.Evidence)
	}
	parallel.Do(func() {
		s.trustDistantPins()
		s.doubtShelterPins()
		s.trustPiles()
		s.dropPlaceholders(in.placeholders)
	}, func() {
		s.readings = newReadings(in, said)
		s.standIn = s.readings.standIns()
	})
	return s
}

// judgeNames indexes the names, finds what sort each is, and drops the pins that they show to be hearsay.
func (s *sample) judgeNames() {
	s.readNames()
	s.findCommonTalk()
	s.unpinAfar()
	s.unpinHearsay()
	s.findKindWords()
	s.pins = filter(s.items, isPinned)
	s.precisionM = quantile(thin(s.pins), 50, func(it *item) int64 { return int64(it.PrecisionM) })
	for _, it := range s.pins {
		s.pinsOfKind[it.Kind]++
	}
	for _, it := range s.items {
		s.itemsOfKind[it.Kind]++
	}
	s.form = 8*count(s.items, func(it *item) bool { return it.Tagged }) >= 7*len(s.items) && 3*count(s.items, (*item).hasAddress) >= len(s.items)
	s.findStamps()
	s.findSettings()
	s.findListedTowns()
	s.findLandmarksAmongHouses()
	// A desk's address says no more than its pin.
	for _, t := range tallyNames(filter(s.items, func(it *item) bool { return it.atDesk })) {
		t.name.district = t.name.district || 2*t.count > len(t.name.items) && t.count >= sureItems
	}
}

// addItems keeps one item of what a reporter says again and again.
func (s *sample) addItems(evidence []Evidence) {
	type saying struct {
		reporter uint64
		kind     feature.Kind
		where    cell
		name     string
	}
	said := make(map[saying]*item, len(evidence))
	items := make([]item, 0, len(evidence))
	// A thin sample may hold only corrected reports of an event that others still stand by.
	whole := !slices.ContainsFunc(evidence, func(e Evidence) bool { return e.Weight > e.Value })
	s.replaced = map[family][]*Evidence{}
	for i := range evidence {
		e := &evidence[i]
		if e.Corrected {
			s.replaced[e.family()] = append(s.replaced[e.family()], e)
		}
		if e.Corrected && whole {
			continue
		}
		key := saying{reporter: e.Reporter, kind: e.Kind, where: cellOf(e.Place, s.sceneM)}
		if len(e.Phrases) > 0 {
			key.name = e.Phrases[0].Text
		}
		it := said[key]
		if it == nil {
			items = append(items, item{})
			it = &items[len(items)-1]
			said[key], s.items = it, append(s.items, it)
		}
		it.Evidence, it.pinned = e, catalog.Precise(&e.Features, s.sceneM)
	}
}

// unrelatedKinds reports whether items are of more kinds than two scenes explain.
func (s *sample) unrelatedKinds(items []*item) bool {
	left := filter(items, func(it *item) bool { return it.Kind != 0 })
	total := len(left)
	for range 2 {
		main := mainKind(left)
		left = filter(left, func(it *item) bool { return !s.akin(main, it.Kind) })
	}
	return len(left) >= 2 && 8*len(left) >= total && len(partition(left, kindOf)) >= 2
}

func kindOf(it *item) feature.Kind { return it.Kind }

// akin reports whether a and b may be told of one scene.
func (s *sample) akin(a, b feature.Kind) bool { return a == b || s.kinds.Related(a).Has(b) }

// mainKind returns the commonest known kind among items, or zero.
func mainKind(items []*item) (main feature.Kind) {
	var counts [rules.MaxKinds + 1]int
	for _, it := range items {
		if it.Kind != 0 {
			counts[it.Kind]++
		}
	}
	for k, n := range counts {
		if n > counts[main] {
			main = feature.Kind(k)
		}
	}
	return main
}

// wordedUse is a use before its name is known.
type wordedUse struct {
	use
	key string
	// says is how much it counts towards the name's class.
	says int
}

func (s *sample) wordedUses(it *item) []wordedUse {
	uses := make([]wordedUse, 0, 2*len(it.Phrases))
	for j, p := range it.Phrases {
		p = cmp.Or(s.standIn[p.Names[0]], p)
		mention := j > 0 && s.facilities.IsLandmark(it.Phrases[0]) && s.facilities.IsLandmark(p)
		for i, key := range s.facilities.Names(p) {
			u := wordedUse{use: use{phrase: p, whole: i == 0, mention: mention}, key: key}
			if u.whole {
				// Capitals say little in a text that has nothing else.
				if u.class, u.says = s.facilities.NameClass(p), 1; u.class != proper || strings.ContainsFunc(p.Text, unicode.IsLower) {
					u.says = 8
				}
			}
			uses = append(uses, u)
		}
	}
	it.uses = make([]use, 0, len(uses))
	return uses
}

func (s *sample) readNames() {
	worded := parallel.Map(s.items, s.wordedUses)
	s.byText = map[string]*name{}
	for i, it := range s.items {
		it.in = s
		for j := range worded[i] {
			u := &worded[i][j]
			if u.name = s.byText[u.key]; u.name == nil {
				u.name = &name{key: u.key}
				s.byText[u.key], s.names = u.name, append(s.names, u.name)
			}
			u.name.add(it, u.mention)
		}
	}
	s.foldTypos()
	classes := make([][landmark + 1]int, len(s.names))
	for i, n := range s.names {
		n.index, n.items, n.pins = i, n.items[:0], n.pins[:0]
	}
	for i, it := range s.items {
		for _, u := range worded[i] {
			u.name = cmp.Or(u.name.misspells, u.name)
			if classes[u.name.index][u.class] += u.says; u.name.add(it, u.mention) {
				it.uses = append(it.uses, u.use)
			}
		}
	}
	for i, n := range s.names {
		switch of := classes[i]; {
		case 2*of[landmark] > of[proper]+of[plain]:
			n.class = landmark
		case 3*(of[landmark]+of[proper]) > 2*of[plain]:
			n.class = proper
		}
	}
}

// several reports whether n has several words, and so is seldom said by chance.
func (n *name) several() bool { return strings.Contains(n.key, " ") }

// add lists it as a user of n, and reports whether that is news.
func (n *name) add(it *item, mention bool) bool {
	if len(n.items) > 0 && n.items[len(n.items)-1] == it {
		return false
	}
	n.items = append(n.items, it)
	if it.pinned && !mention {
		n.pins = append(n.pins, it)
	}
	return true
}

// foldTypos replaces each name by a commoner one that it misspells, and leaves
// the rest in order of falling use.
func (s *sample) foldTypos() {
	sortDown(s.names, func(n *name) int64 { return int64(len(n.items)) })
	spellings := catalog.Spellings{}
	var near []string
	s.names = filter(s.names, func(n *name) bool {
		if near = spellings.Near(near[:0], n.key); len(near) > 0 {
			n.misspells = s.byText[near[0]]
			s.byText[n.key] = n.misspells
			return false
		}
		if len(n.items) > 1 || s.small() {
			spellings.Add(n.key)
		}
		return true
	})
}

// fewItems is a number so low that each item, and each use of a name, deserves attention.
const fewItems = 300

// small reports whether s and the neighbourhoods around it have few items.
func (s *sample) small() bool { return s.regionItems < fewItems }

const mostThinned = 256

// thin returns enough of items, evenly spaced, to estimate a share.
func thin(items []*item) []*item { return evenly(items, mostThinned) }

func evenly[T any](items []T, most int) []T {
	if len(items) <= most {
		return items
	}
	few := make([]T, most)
	for i := range few {
		few[i] = items[i*len(items)/most]
	}
	return few
}
