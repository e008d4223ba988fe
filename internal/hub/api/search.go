package api

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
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
	// maxSearched is how many retired events a search goes through, the latest first.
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
	wanted, describer, overlay, latest := newSought(text, known, rules, redacted(r)), known.Describer(rules), known.Overlay(), s.Ledger.Latest()
	events, homeOf := []found{}, s.Ledger.Homes()
	for i, e := range known.Known(maxSearched) {
		if overlay.Shown(e.ID) != e.ID {
			continue
		}
		f := found{ID: e.ID.String(), Live: i < len(known.Events), logScore: e.LogScore}
		f.Description, _ = describer.Describe(e.ID)
		if f.District = homeOf(f.ID); !holderOf(r).Districts.Cover(f.District) {
			continue
		}
		former := describer.Former(e.ID)
		// A viewer's search goes by what a viewer sees, or it would confirm what is withheld.
		if redacted(r) {
			f.Description, e.Names = s.redactDescription(f.Description), nil
			for i := range former {
				former[i] = s.redactDescription(former[i])
			}
		}
		if f.By = wanted.fits(&f, e.Names, former); f.By == "" {
			continue
		}
		if latest != nil {
			if ranked, rankIn := latest.Find(f.ID); ranked != nil {
				f.Rank, f.RankIn = ranked.Rank, rankIn
			}
			f.Closed = s.closedBy(known, e.ID, latest)
		}
		events = append(events, f)
	}
	slices.SortStableFunc(events, func(a, b found) int { return slices.Compare(a.order(), b.order()) })
	return map[string]any{"events": events[:min(len(events), maxFound)], "total": len(events)}, nil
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
	ids   []string
	words []*search.Pattern
	read  feature.Features
	// at is the position that the words give, or nil.
	at *geo.Point
}

func newSought(text string, known *catalog.Catalog, r *rules.Rules, forViewer bool) *sought {
	s := &sought{}
	text = strings.Join(slices.DeleteFunc(strings.Fields(text), func(word string) bool {
		id, err := catalog.ParseID(strings.ToUpper(strings.TrimFunc(word, unicode.IsPunct)))
		if err == nil {
			s.ids = append(s.ids, known.Overlay().Shown(id).String())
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
		s.words = append(s.words, matcher.CompileString(word))
	}
	return s
}

// fits returns by what an event fits, or nothing. former is how it would be described without rulings.
func (s *sought) fits(f *found, names []catalog.Name, former []ranking.Description) string {
	switch {
	case slices.ContainsFunc(s.ids, func(id string) bool { return id != f.ID }):
		return ""
	case len(s.ids) > 0 && len(s.words) == 0:
		return "name"
	}
	var texts []string
	for _, d := range append(former, f.Description) {
		texts = slices.Concat(texts, []string{d.Title, d.Place}, d.Names, d.Kinds)
	}
	shown := strings.Join(texts, " ")
	lacks := func(word *search.Pattern) bool { at, _ := word.IndexString(shown); return at < 0 }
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
