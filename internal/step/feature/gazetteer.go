package feature

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

const (
	// maxListedWords is the longest name that is found, links included.
	maxListedWords = 12
	// compactM is the precision of a landmark. A name with no facility in it
	// may be a landmark or a town, and gets unknownExtentM.
	compactM       = 100
	unknownExtentM = 1000
	// typoReachM is how far from the pin a misspelt name may lie. Further off,
	// it is more likely a similar name that the gazetteer lacks.
	typoReachM = 3000
)

// gazetteer finds places by name. A name is known by the sum of its words'
// hashes, so word order does not matter.
type gazetteer struct {
	places  []rules.Place // sorted by name
	extents []int32
	names   []listedName // sorted by sum, then place
	// words holds the key of every word of every name.
	words    map[string]bool
	speller  speller
	variants variants
	unspaced unspacedWords
	// foreign is true if some name is not in plain Latin letters.
	foreign bool
}

type listedName struct {
	sum, spelling uint64
	place         int32
}

// hit is a name from the gazetteer in a report.
type hit struct {
	from, to int // tokens
	place    int32
	words    int
	// ambiguous is true if nothing tells which of several places is meant.
	ambiguous bool
}

func newGazetteer(places []rules.Place, v *vocabulary) *gazetteer {
	g := &gazetteer{
		places: places, extents: make([]int32, len(places)), words: map[string]bool{}, speller: speller{},
		variants: variants{}, unspaced: unspacedWords{},
	}
	strangers := map[string]*word{}
	r := reading{lookup: func(folded []byte) *word {
		w := cmp.Or(v.words[string(folded)], strangers[string(folded)])
		if w == nil {
			w = v.stranger(string(folded))
			strangers[w.text] = w
		}
		return w
	}}
	for i, p := range places {
		for _, name := range append([]string{p.Name}, p.Aliases...) {
			r.readName(name)
			g.add(int32(i), r.tokens)
			if a, ok := r.wholeAddress(); ok {
				g.addAddress(int32(i), r.addressNames(a))
			}
		}
		g.extents[i] = quantise(cmp.Or(g.extents[i], unknownExtentM))
	}
	slices.SortFunc(g.names, func(a, b listedName) int {
		return cmp.Or(cmp.Compare(a.sum, b.sum), cmp.Compare(a.place, b.place), cmp.Compare(a.spelling, b.spelling))
	})
	g.names = slices.Clone(slices.Compact(g.names))
	for _, w := range v.words {
		w.listed = g.words[w.key]
		g.unspaced.add(w.text)
		if w.asModifier != nil {
			w.asModifier.listed = g.words[w.asModifier.key]
		}
	}
	return g
}

// add files one name of a place. The first name with a facility sets the
// place's extent, by the smallest of them: "Oak Street Bridge" is a bridge.
func (g *gazetteer) add(place int32, tokens []token) {
	var sum nameSum
	var extent int32
	for i := range tokens {
		w := tokens[i].keyWord()
		if w.class == link {
			continue
		}
		sum.add(w.hash, w.class)
		if g.unspaced.add(w.text); !g.words[w.key] || !isASCII(tokens[i].raw) {
			g.addVariant(&tokens[i])
		}
		if !g.words[w.key] {
			g.words[w.key] = true
			g.speller.add(w.key)
		}
		if own := cmp.Or(w.extentM, compactM); w.class == facility && (extent == 0 || own < extent) {
			extent = own
		}
	}
	if sum.words > 0 {
		g.names = append(g.names, listedName{sum.sum, spellingOf(tokens), place})
		g.extents[place] = cmp.Or(g.extents[place], extent)
	}
}

// addAddress files a house or a corner under its names, which no sum of words gives.
func (g *gazetteer) addAddress(place int32, names []string) {
	for _, name := range names {
		g.names = append(g.names, listedName{xxhash.Sum64String(name), 0, place})
	}
	g.extents[place] = compactM
}

// listedAddress returns the listed place that is the house or corner of p, and makes it the best hit. If there is none it returns p.
func (r *reading) listedAddress(p *Phrase, a address) *Phrase {
	for _, name := range p.Names {
		if first, ok := r.gazetteer.first(xxhash.Sum64String(name)); ok {
			place, ambiguous := r.gazetteer.nearest(first, nil, nil)
			if listed := r.listedPhrase(int(place)); !ambiguous && !p.OtherHouse(listed.Names[0]) {
				r.hits = slices.Insert(r.hits, 0, hit{from: a.from, to: a.to, place: place})
				return listed
			}
		}
	}
	return p
}

// nameSum adds up the words of a name. A facility said twice counts once, so
// that "Lincoln Elementary" is "Lincoln Elementary School".
type nameSum struct {
	sum, last uint64
	words     int
}

func (s *nameSum) add(hash uint64, c class) {
	if hash != s.last || c != facility {
		s.sum, s.last = s.sum+hash, hash
		s.words++
	}
}

// first returns the index in names of the first with a sum.
func (g *gazetteer) first(sum uint64) (int32, bool) {
	i, found := slices.BinarySearchFunc(g.names, sum, func(n listedName, sum uint64) int { return cmp.Compare(n.sum, sum) })
	return int32(i), found
}

// indexOf returns the first place that has a name.
func (g *gazetteer) indexOf(name string) (int, bool) {
	return slices.BinarySearchFunc(g.places, name, func(p rules.Place, name string) int { return strings.Compare(p.Name, name) })
}

// spellingOf tells apart names that translate alike, such as "Oak Chapel" and "Oak Church".
func spellingOf(tokens []token) (sum uint64) {
	for i := range tokens {
		if tokens[i].class != link {
			sum += xxhash.Sum64String(tokens[i].own.text)
		}
	}
	return sum
}

// respeltPenalty is how many times further off a namesake seems if the report
// does not spell it as the gazetteer does.
const respeltPenalty = 4

// nearest returns the place with the name at index first that is nearest to from.
func (g *gazetteer) nearest(first int32, written []token, from *geo.Point) (place int32, ambiguous bool) {
	names := g.names[first:]
	end := 1
	for end < len(names) && names[end].sum == names[0].sum {
		end++
	}
	if ambiguous = names[end-1].place != names[0].place; !ambiguous || from == nil {
		return names[0].place, ambiguous
	}
	spelling := spellingOf(written)
	distance := func(name listedName) int64 {
		metres := from.Distance(g.places[name.place].At)
		if name.spelling != spelling {
			metres *= respeltPenalty
		}
		return metres
	}
	return slices.MinFunc(names[:end], func(a, b listedName) int { return cmp.Compare(distance(a), distance(b)) }).place, false
}

// findPlaces fills r.hits with the gazetteer's names in the report, longest
// first from the left, and then sorts them with the most specific first.
func (r *reading) findPlaces(pin spot, site *geo.Point) {
	r.hits, r.foreign = r.hits[:0], isForeign(r.tokens[:r.inBox])
	from, pinned := site, pin.usable() && !r.atSite(pin, site)
	if pinned {
		from = &pin.at
	}
	for i := 0; i < len(r.tokens); i++ {
		h, first, misspelt := r.longestName(i)
		if h.words == 0 {
			continue
		}
		h.place, h.ambiguous = r.gazetteer.nearest(first, r.tokens[h.from:h.to], from)
		reach := int64(typoReachM + r.gazetteer.extents[h.place] + pin.precisionM)
		if misspelt && pinned && pin.at.Distance(r.gazetteer.places[h.place].At) > reach {
			continue
		}
		for k := h.from; k < h.to; k++ {
			t := &r.tokens[k]
			if t.listed = true; t.class != facility {
				t.name = surely
			}
			if t.class == telling || t.class == stop {
				t.class = plain
			}
		}
		r.hits, i = append(r.hits, h), h.to-1
	}
	// The place box says where. The text may also say where the sender is, or has been.
	if i := slices.IndexFunc(r.hits, func(h hit) bool { return h.from >= r.inBox && !h.ambiguous }); i >= 0 {
		at, reach := r.gazetteer.places[r.hits[i].place].At, coarser*int64(r.gazetteer.extents[r.hits[i].place])
		r.hits = slices.DeleteFunc(r.hits, func(h hit) bool { return h.from < r.inBox && at.Distance(r.gazetteer.places[h.place].At) > reach })
	}
	slices.SortStableFunc(r.hits, func(a, b hit) int {
		return cmp.Or(cmp.Compare(r.gazetteer.extents[a.place], r.gazetteer.extents[b.place]), b.words-a.words)
	})
}

// longestName returns the longest name that starts at token from, and its
// index in the gazetteer's names.
func (r *reading) longestName(from int) (h hit, first int32, misspelt bool) {
	var sum nameSum
	typos, varied := 0, false
	for i := from; i < min(from+maxListedWords, len(r.tokens)) && (i == from || r.tokens[i].gap <= space); i++ {
		t := &r.tokens[i]
		w := t.keyWord()
		switch {
		case t.class == link && i > from:
			continue
		case w.listed && (w.class != number || t.class == number || i == from):
			sum.add(w.hash, w.class)
		case r.variantOf(t) != 0:
			sum.add(r.variantOf(t), unknown)
			varied = true
		case w.listedAs != 0 && t.class == unknown && typos == 0:
			sum.add(w.listedAs, unknown)
			typos++
		default:
			return h, first, misspelt
		}
		if index, ok := r.gazetteer.first(sum.sum); ok && r.meansPlace(from, i+1, typos > 0, varied) {
			h, first, misspelt = hit{from: from, to: i + 1, words: sum.words}, index, typos > 0 || varied
		}
	}
	return h, first, misspelt
}

// meansPlace reports whether words that spell a listed name are used as one.
func (r *reading) meansPlace(from, to int, misspelt, varied bool) bool {
	var has [number + 1]bool
	for i := from; i < to; i++ {
		has[r.tokens[i].class] = true
	}
	t, single := &r.tokens[from], to-from == 1
	// "Houston Street" is not Houston, nor is "calle Houston".
	before := r.before(from)
	if !has[facility] && (r.after(to-1).class == facility || before.leads()) {
		return false
	}
	switch {
	case r.namesStorm(from, to):
		return false
	case single && varied:
		return t.shape == title || !t.own.varies.Load().short && (t.shape != lower || !isASCII(t.own.text) || before.as.sense.roles&near != 0 || t.tag)
	case varied:
		return true
	case single && misspelt:
		return len(t.own.text) >= minTypoLength[changed] && (t.shape != lower || before.as.sense.roles&near != 0 || t.tag)
	case has[unknown]:
		return true
	case single:
		// An everyday word names a place only if it is marked as a name.
		marked := t.proper || t.shape == title && before.as.sense.roles&near != 0 || t.tag && t.class == plain && t.as.sense.kinds() == 0
		return marked && t.class != number && !before.namesSomething()
	case has[telling] || has[stop]:
		return t.shape == title && r.tokens[to-1].shape != lower || has[facility] && r.tokens[to-1].class == facility && !has[stop]
	}
	return true
}
