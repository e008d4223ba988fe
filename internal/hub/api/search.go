package api

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/language"
	"golang.org/x/text/search"

	"crest/internal/hub/redact"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

const (
	maxFound       = 50
	maxSearchBytes = 200
	// maxSearched is how many retired events are kept described, the latest first. A search describes up to as many older ones that may fit it.
	maxSearched = 4096
	// searchReachM is how far from a place that is searched for an event's edge may be.
	searchReachM = 2000
)

// found is a known event that fits a search.
type found struct {
	ID string `json:"id"`
	ranking.Description
	// Rank is in the latest ranking, or in that of the district RankIn.
	Rank   int    `json:"rank,omitempty"`
	RankIn string `json:"rank_in,omitempty"`
	// Live is false for an event that has left the catalog.
	Live bool `json:"live"`
	// Closed is the action of the ruling that keeps it out of the ranking, if any.
	Closed rules.Action `json:"closed,omitempty"`
	// By is "name" or "place".
	By string `json:"by"`

	logScore int64
}

// getSearch finds the catalog's events by words of their titles, names, places, kinds or
// IDs, and those near a place or position that the words give.
func (s *server) getSearch(r *http.Request) (any, error) {
	text := strings.TrimSpace(r.URL.Query().Get("q"))
	if text == "" || len(text) > maxSearchBytes {
		return nil, fail(http.StatusBadRequest, "give a name or a place of at most %d bytes, as in /v1/search?q=Pelican+Bridge", maxSearchBytes)
	}
	known, rules := s.Ledger.Catalog()
	wanted, latest := newSought(text, known, rules, redacted(r)), s.Ledger.Latest()
	events, homeOf := []found{}, s.Ledger.Homes()
	recent := s.searchableIn(known, rules, redacted(r))
	for _, e := range slices.Concat(recent, s.describe(known, rules, wanted.olderEvents(known, recent), redacted(r))) {
		f := e.found
		if f.By = wanted.fits(&f, e.names, e.former); f.By == "" {
			continue
		}
		if f.District = homeOf(f.ID); !holderOf(r).Districts.Cover(f.District) {
			continue
		}
		if latest != nil {
			if ranked, rankIn := latest.Find(f.ID); ranked != nil {
				f.Rank, f.RankIn = ranked.Rank, rankIn
			}
			f.Closed = s.closedBy(known, e.id, latest)
		}
		events = append(events, f)
	}
	slices.SortStableFunc(events, func(a, b found) int { return slices.Compare(a.order(), b.order()) })
	return map[string]any{"events": events[:min(len(events), maxFound)], "total": len(events)}, nil
}

// searchable is an event with all that it may be found by.
type searchable struct {
	found
	id     catalog.ID
	names  []catalog.Name
	former []ranking.Description
}

// keptSearchables has those of one catalog, by whether they are redacted. Describing them is nearly all the work of a search.
type keptSearchables struct {
	known  *catalog.Catalog
	rules  *rules.Rules
	events map[bool]func() []searchable
}

func (s *server) searchableIn(known *catalog.Catalog, inForce *rules.Rules, redacted bool) []searchable {
	kept := s.searchables.Load()
	if kept == nil || kept.known != known || kept.rules != inForce {
		kept = &keptSearchables{known, inForce, map[bool]func() []searchable{}}
		for _, redacted := range []bool{false, true} {
			kept.events[redacted] = sync.OnceValue(func() []searchable { return s.describe(known, inForce, known.Known(maxSearched), redacted) })
		}
		s.searchables.Store(kept)
	}
	return kept.events[redacted]()
}

// olderEvents returns the retired events that may fit, but for some that are at hand. A commander may have given any of them other words.
func (s *sought) olderEvents(known *catalog.Catalog, atHand []searchable) (events []catalog.Event) {
	if known.Register.Len() <= maxSearched {
		return nil
	}
	wanted := catalog.Wanted{At: s.at, ReachM: searchReachM}
	for _, word := range s.words {
		wanted.Words = append(wanted.Words, word.lower)
	}
	for _, p := range s.read.Phrases {
		wanted.Keys = append(wanted.Keys, p.Names[0])
	}
	ids, taken := slices.Concat(s.ids, known.Register.Candidates(wanted, 2*maxSearched)), map[catalog.ID]bool{}
	for _, o := range known.Orders {
		if o.Title != "" || len(o.Names) > 0 {
			ids = append(ids, o.Events[0])
		}
	}
	for _, e := range atHand {
		taken[e.id] = true
	}
	for _, id := range ids {
		if taken[id] {
			continue
		}
		taken[id] = true
		if e := known.Lookup(id); e != nil {
			events = append(events, *e)
		}
	}
	return events
}

func (s *server) describe(known *catalog.Catalog, inForce *rules.Rules, events []catalog.Event, redacted bool) (all []searchable) {
	describer, overlay := known.Describer(inForce), known.Overlay()
	for _, e := range events {
		if overlay.Shown(e.ID) != e.ID {
			continue
		}
		_, isLive := slices.BinarySearchFunc(known.Events, e.ID, func(live catalog.Event, id catalog.ID) int { return cmp.Compare(live.ID, id) })
		one := searchable{found{ID: e.ID.String(), Live: isLive, logScore: e.LogScore}, e.ID, e.Names, describer.Former(e.ID)}
		// A viewer's search goes by what a viewer sees, or it would confirm what is withheld.
		if one.Description, _ = describer.Describe(e.ID); redacted {
			one.Description, one.names = s.redactDescription(one.Description), nil
			for i, d := range one.former {
				one.former[i] = s.redactDescription(d)
			}
		}
		all = append(all, one)
	}
	return all
}

func (s *server) closedBy(known *catalog.Catalog, id catalog.ID, latest *ranking.Ranking) rules.Action {
	if _, ruled := known.Closing(id); !ruled {
		return ""
	}
	if why := s.absenceOf(id, latest); why.Reason == closedByRuling {
		return why.Action
	}
	return ""
}

// order puts names before places, then ranked events, then live ones by weight.
func (f *found) order() []int64 {
	const last = 2*rules.MaxK + 1
	order := []int64{0, int64(cmp.Or(f.Rank, last)), 0, -f.logScore}
	if f.RankIn != "" {
		order[1] += rules.MaxK
	}
	if f.By != "name" {
		order[0] = 1
	}
	if !f.Live {
		order[2] = 1
	}
	return order
}

// sought is a search, as typed and as a report of those words would be read.
type sought struct {
	// ids are those among its words, as they go by after every merge.
	ids   []catalog.ID
	words []soughtWord
	read  feature.Features
	// at is the position that the words give, or nil.
	at *geo.Point
}

type soughtWord struct {
	lower   string
	pattern *search.Pattern
}

// isIn ignores capitals and accents. Its pattern is many times slower than a comparison of bytes, which will do for most texts.
func (w soughtWord) isIn(text string) bool {
	isSpecial := func(r rune) bool { return r < ' ' || r > '~' }
	if !strings.ContainsFunc(w.lower, isSpecial) && !strings.ContainsFunc(text, isSpecial) {
		return strings.Contains(strings.ToLower(text), w.lower)
	}
	at, _ := w.pattern.IndexString(text)
	return at >= 0
}

func newSought(text string, known *catalog.Catalog, r *rules.Rules, forViewer bool) *sought {
	s := &sought{}
	text = strings.Join(slices.DeleteFunc(strings.Fields(text), func(word string) bool {
		id, err := catalog.ParseID(strings.ToUpper(strings.TrimFunc(word, unicode.IsPunct)))
		if err == nil {
			s.ids = append(s.ids, known.Overlay().Shown(id))
		}
		return err == nil
	}), " ")
	s.read = feature.ExtractorOf(r.Vocabulary()).Extract(&report.Report{Text: text}, nil)
	// A report's position needs more decimals than a viewer is shown.
	var lat, lon float64
	_, err := fmt.Sscan(strings.NewReplacer("about", "", ",", " ").Replace(text), &lat, &lon)
	// Looking up a listed house would confirm its number.
	withheld := forViewer && s.read.Source != feature.Pin && redact.Text(text) != text
	if err == nil && math.Abs(lat) <= 90 && math.Abs(lon) <= 180 {
		s.at = new(geo.FromDegrees(lat, lon))
	} else if s.read.Source != feature.Nowhere && !withheld {
		s.at = &s.read.Place
	}
	matcher := search.New(language.Und, search.Loose)
	for _, word := range strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) }) {
		s.words = append(s.words, soughtWord{strings.ToLower(word), matcher.CompileString(word)})
	}
	return s
}

// fits returns by what an event fits, or nothing. former is how it would be described without rulings.
func (s *sought) fits(f *found, names []catalog.Name, former []ranking.Description) string {
	switch {
	case slices.ContainsFunc(s.ids, func(id catalog.ID) bool { return id.String() != f.ID }):
		return ""
	case len(s.ids) > 0 && len(s.words) == 0:
		return "name"
	}
	var texts []string
	for _, d := range append(slices.Clip(former), f.Description) {
		texts = slices.Concat(texts, []string{d.Title, d.Place}, d.Names, d.Kinds)
	}
	lacks := func(word soughtWord) bool { return !slices.ContainsFunc(texts, word.isIn) }
	named := func(p *feature.Phrase) bool {
		return slices.ContainsFunc(names, func(n catalog.Name) bool { return len(p.Names) > 0 && n.Key == p.Names[0] })
	}
	if len(s.words) > 0 && !slices.ContainsFunc(s.words, lacks) || slices.ContainsFunc(s.read.Phrases, named) {
		return "name"
	}
	if s.at != nil && f.Location != nil &&
		geo.FromDegrees(f.Location.Lat, f.Location.Lon).Distance(*s.at) <= searchReachM+f.ExtentM {
		return "place"
	}
	return ""
}
