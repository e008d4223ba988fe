package catalog

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// lookup is what a matcher's indexes hold for one phrase. It depends on nothing else in a report.
type lookup struct {
	phrase  *feature.Phrase
	matcher uint64
	// names are those of the phrase's names that some event bears, or nearly.
	names []borneName
	// words lists the events whose landmarks have one of its words.
	words []bearer
}

type borneName struct {
	whole           bool
	exact, misspelt []bearer
}

// memo holds the latest lookup in each slot. Reports share their phrases, so most are found here.
// Each core has its own: in a shared one, every rare phrase took a line out of the others' caches.
// It serves all matchers, or each that is kept for a past epoch would hold on to some.
type memo [1 << 13]lookup

var (
	memos = sync.Pool{New: func() any { return new(memo) }}
	// matchers counts them, which gives each its number.
	matchers   atomic.Uint64
	lookupSeed = maphash.MakeSeed()
	nothing    lookup
)

// lookUp returns what holds until the memo is next used.
func (m *Matcher) lookUp(p *feature.Phrase, known *memo) *lookup {
	slot := &known[maphash.Comparable(lookupSeed, p)%uint64(len(known))]
	if slot.phrase == p && slot.matcher == m.number {
		return slot
	}
	l := lookup{phrase: p, matcher: m.number}
	for i, name := range m.facilities.Names(p) {
		n := borneName{whole: i == 0, exact: m.named[name]}
		var room [4]string
		for _, near := range m.spellings.Near(room[:0], name) {
			n.misspelt = append(n.misspelt, m.named[near]...)
		}
		if len(n.exact)+len(n.misspelt) > 0 {
			l.names = append(l.names, n)
		}
	}
	for _, word := range p.Names {
		if !strings.Contains(word, " ") {
			l.words = append(l.words, m.worded[word]...)
		}
	}
	if len(l.words) > 0 && m.facilities.NameClass(p) == Landmark {
		l.words = nil
	}
	// Few addresses come twice, and they would push out the phrases that do.
	if p.Address && len(l.names)+len(l.words) == 0 {
		return &nothing
	}
	*slot = l
	return slot
}

// Unexplained reports whether f has a phrase that its event, if it has one, does not go by.
func (m *Matcher) Unexplained(f *feature.Features, site *geo.Point) bool {
	if len(f.Phrases) == 0 {
		return false
	}
	index, known := m.Match(f, site), memos.Get().(*memo)
	defer memos.Put(known)
	borne := func(n borneName) bool {
		return slices.ContainsFunc(n.exact, func(b bearer) bool { return m.shown[b.event] == index })
	}
	return orElse(false, func() bool {
		return slices.ContainsFunc(f.Phrases, func(p *feature.Phrase) bool { return !slices.ContainsFunc(m.lookUp(p, known).names, borne) })
	})
}

// nameHits appends the events of a compatible kind that f names.
func (m *Matcher) nameHits(hits []hit, f *feature.Features, site *geo.Point) []hit {
	if len(f.Phrases) == 0 {
		return hits
	}
	known, worded := memos.Get().(*memo), false
	defer memos.Put(known)
	subject := len(f.Phrases) // the first phrase that is all of an event's name
	add := func(bearers []bearer, phrase int, how clue) (found bool) {
		for _, b := range bearers {
			if m.kindClue(b.event, f) == against || b.around && !m.givesOnlyTown(b.event, f, phrase) {
				continue
			}
			if recursFarOff := b.shared || isOneOfSeveralTowns(f.Phrases[phrase], site); recursFarOff && !isOfNeighbourhood(&m.events[b.event], f, site, phrase) {
				continue
			}
			found = true
			if how == wholeName {
				subject = min(subject, phrase)
			}
			i := slices.IndexFunc(hits, func(h hit) bool { return h.event == b.event })
			says := nameClue(b, how, phrase, phrase > subject && (i < 0 || hits[i].first > subject))
			switch {
			case i < 0 && len(hits) < maxAlike:
				hits = append(hits, hit{b.event, says, phrase, phrase})
			case i >= 0 && hits[i].last != phrase:
				h := &hits[i]
				h.grounds, h.odds, h.last = max(h.grounds, says.grounds)+anotherName, h.odds+says.odds, phrase
			}
		}
		return found
	}
	for i, p := range f.Phrases {
		l := m.lookUp(p, known)
		worded = worded || len(l.words) > 0
		part := partName
		for _, n := range l.names {
			how := part
			if n.whole {
				how = wholeName
			}
			if !add(n.exact, i, how) {
				add(n.misspelt, i, part)
			} else if n.whole {
				part.odds = 0 // Oak Nursing Home is not another event that goes by "nursing home"
			}
		}
	}
	// With nothing better to go by, "old Pelican" is Pelican Bridge.
	if len(hits) == 0 && worded {
		for i, p := range f.Phrases {
			add(m.lookUp(p, known).words, i, oneWord)
		}
	}
	return hits
}

// givesOnlyTown reports whether f tells of an event's trouble, and names no house or building beside one of its phrases.
func (m *Matcher) givesOnlyTown(event int32, f *feature.Features, phrase int) bool {
	ownPlace := func(p *feature.Phrase) bool {
		return p != f.Phrases[phrase] && (p.Address || m.facilities.IsLandmark(p))
	}
	return f.Kind != 0 && m.kinds[event].admits.Has(f.Kind) && (m.spreading.Has(f.Kind) || !slices.ContainsFunc(f.Phrases, ownPlace))
}
