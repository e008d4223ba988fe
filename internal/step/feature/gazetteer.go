package feature

import (
	"cmp"
	"slices"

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

// gazetteer finds places by name, in an index of the file's, which outlasts the
// rulings, and a small one of those that rulings have added or given an alias.
type gazetteer struct {
	*rules.Gazetteer
	file, ruled *placeIndex
	// unspaced holds the lexicon's words.
	unspaced unspacedWords
}

// hit is a name from the gazetteer in a report.
type hit struct {
	from, to int // tokens
	place    int
	words    int
	// ambiguous is true if nothing tells which of several places is meant.
	ambiguous bool
	// respelt is true if the report has the name only by translation, or in another form.
	respelt bool
}

var fileIndexOf = rules.Derive(func(r *rules.Rules) *placeIndex {
	places := r.Gazetteer()
	return newPlaceIndex(places, places.Len(), func(i int) int { return i }, newVocabulary(&r.Lexicon))
})

// newGazetteer also marks the words of v that are listed.
func newGazetteer(r *rules.Rules, v *vocabulary) *gazetteer {
	g := &gazetteer{Gazetteer: r.Gazetteer(), file: fileIndexOf(r.Vocabulary().Unruled()), unspaced: unspacedWords{}}
	g.ruled = newPlaceIndex(g.Gazetteer, len(g.Ruled()), func(i int) int { return g.Ruled()[i] }, v)
	for _, w := range v.words {
		w.listed = g.lists(w.key)
		g.unspaced.add(w.text)
		if w.asModifier != nil {
			w.asModifier.listed = g.lists(w.asModifier.key)
		}
	}
	return g
}

// lists reports whether some name has a word with the key.
func (g *gazetteer) lists(key string) bool {
	hash := xxhash.Sum64String(key)
	return g.file.lists(hash) || g.ruled.lists(hash)
}

// correct is speller.correct for the words of all names.
func (g *gazetteer) correct(typed string) (string, edit) {
	best, how := g.file.speller.correct(typed)
	if other, e := g.ruled.speller.correct(typed); e > how || e == how && other < best {
		return other, e
	}
	return best, how
}

// extent returns how large a place is, in metres.
func (g *gazetteer) extent(place int) int32 {
	if i, ruled := slices.BinarySearchFunc(g.Ruled(), place, g.Compare); ruled {
		return g.ruled.extents[i]
	}
	return g.file.extents[place]
}

// listedAddress returns the listed place that is the house or corner of p, and makes it the best hit. If there is none it returns p.
func (r *reading) listedAddress(p *Phrase, a address) *Phrase {
	for _, name := range p.Names {
		if names := r.gazetteer.named(xxhash.Sum64String(name)); len(names) > 0 {
			place, ambiguous := r.gazetteer.nearest(names, nil, nil)
			if listed := r.listedPhrase(place); !ambiguous && len(listed.Names) > 0 && !p.OtherHouse(listed.Names[0]) {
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

// named returns the names with a sum.
func (g *gazetteer) named(sum uint64) []listedName {
	return append(g.file.named(sum), g.ruled.named(sum)...)
}

// indexOf returns the first place that has a name.
func (g *gazetteer) indexOf(name string) (int, bool) {
	for place := range g.Named(name) {
		return place, true
	}
	return 0, false
}

// spellingOf tells apart names that translate alike, such as "Oak Chapel" and "Oak Church".
func spellingOf(tokens []token) (sum uint32) {
	for i := range tokens {
		if tokens[i].class != link {
			sum += uint32(xxhash.Sum64String(tokens[i].own.text))
		}
	}
	return sum
}

// respeltPenalty is how many times further off a namesake seems if the report
// does not spell it as the gazetteer does.
const respeltPenalty = 4

// nearest returns the place with one of names that is nearest to from.
func (g *gazetteer) nearest(names []listedName, written []token, from *geo.Point) (place int, ambiguous bool) {
	if ambiguous = slices.ContainsFunc(names, func(n listedName) bool { return n.place != names[0].place }); !ambiguous || from == nil {
		return int(names[0].place), ambiguous
	}
	spelling := spellingOf(written)
	distance := func(name listedName) int64 {
		metres := from.Distance(g.At(int(name.place)))
		if name.spelling != spelling {
			metres *= respeltPenalty
		}
		return metres
	}
	return int(slices.MinFunc(names, func(a, b listedName) int { return cmp.Compare(distance(a), distance(b)) }).place), false
}

// findPlaces fills r.hits with the gazetteer's names in the report, longest
// first from the left, and then sorts them with the most specific first.
func (r *reading) findPlaces(pin spot, site *geo.Point) {
	r.hits, r.addresses, r.foreign = r.hits[:0], r.addresses[:0], isForeign(r.tokens[:r.inBox])
	from, pinned := site, pin.usable() && !r.atSite(pin, site)
	if pinned && (site == nil || pin.precisionM <= townM) {
		from = &pin.at
	}
	var room [MaxPhrases]listing
	found := room[:0]
	for i := 0; i < len(r.tokens); i++ {
		h, names, misspelt := r.longestName(i)
		if h.words == 0 {
			continue
		}
		if r.isPersonsName(h) {
			i = h.to - 1
			continue
		}
		h.place, h.ambiguous = r.gazetteer.nearest(names, r.tokens[h.from:h.to], from)
		reach := int64(typoReachM + r.gazetteer.extent(h.place) + pin.precisionM)
		if misspelt && pinned && pin.at.Distance(r.gazetteer.At(h.place)) > reach {
			continue
		}
		spelling := spellingOf(r.tokens[h.from:h.to])
		h.respelt = !slices.ContainsFunc(names, func(n listedName) bool { return n.spelling == spelling })
		found, i = append(found, listing{h, names}), h.to-1
	}
	for _, h := range r.keepToTown(found, Where{site, r.fleet}) {
		for k := h.from; k < h.to; k++ {
			t := &r.tokens[k]
			if t.listed = true; t.class != facility {
				t.name = surely
			}
			if t.class == telling || t.class == stop {
				t.class = plain
			}
		}
		r.hits = append(r.hits, h.hit)
	}
	// The place box says where. The text may also say where the sender is, or has been.
	if i := slices.IndexFunc(r.hits, func(h hit) bool { return h.from >= r.inBox && !h.ambiguous }); i >= 0 {
		at, reach := r.gazetteer.At(r.hits[i].place), coarser*int64(r.gazetteer.extent(r.hits[i].place))
		r.hits = slices.DeleteFunc(r.hits, func(h hit) bool { return h.from < r.inBox && at.Distance(r.gazetteer.At(h.place)) > reach })
	}
	slices.SortStableFunc(r.hits, func(a, b hit) int {
		return cmp.Or(cmp.Compare(r.gazetteer.extent(a.place), r.gazetteer.extent(b.place)), b.words-a.words)
	})
}

// longestName returns the longest name that starts at token from, and the listed names that it may be.
func (r *reading) longestName(from int) (h hit, names []listedName, misspelt bool) {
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
			return h, names, misspelt
		}
		if found := r.gazetteer.named(sum.sum); len(found) > 0 && r.meansPlace(from, i+1, typos > 0, varied) {
			h, names, misspelt = hit{from: from, to: i + 1, words: sum.words}, found, typos > 0 || varied
		}
	}
	return h, names, misspelt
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
