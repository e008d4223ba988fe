package api

import (
	"cmp"
	"net/http"
	"slices"
	"sync"

	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	"crest/internal/model/district"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// districtSummary is a district, and how it stands in the latest ranking.
type districtSummary struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Cloudlets counts those that stand in it, and Missing names those of them that the ranking lacks.
	Cloudlets int      `json:"cloudlets"`
	Missing   []string `json:"missing"`
	// Events, Reporters and LastKnown count those of its ranking.
	Events    int               `json:"events"`
	Reporters uint64            `json:"reporters"`
	LastKnown int               `json:"last_known"`
	Top       *ranking.Reaching `json:"top,omitempty"`
	// Kinds has the reporters of its ranked events, by their kind.
	Kinds map[string]uint64 `json:"kinds,omitempty"`
	// OpenCalls is nil until they have been counted.
	OpenCalls *int `json:"open_calls,omitempty"`
	// PossiblePleas counts its doubtful and unread messages.
	PossiblePleas int `json:"possible_pleas,omitempty"`
	// Border has rings of latitude and longitude, if it is asked for.
	Border [][][2]float64 `json:"border,omitempty"`
}

func (s *server) getDistricts(r *http.Request) (any, error) {
	asked, err := s.districtsAskedFor(r)
	if err != nil {
		return nil, err
	}
	var called map[string]calls.Counts
	var unfetched map[string]int
	kept, all := s.standingsNow(), []districtSummary{}
	if counts, _ := s.countCalls(); s.Calls != nil && !counts.Partial && len(kept.rules.Districts.All()) > 0 {
		called, unfetched = s.callsByDistrict(), s.unfetchedByDistrict()
	}
	for i, summary := range kept.summaries[redacted(r)]() {
		if !asked.Cover(summary.ID) {
			continue
		}
		if r.URL.Query().Has("borders") {
			summary.Border = borderOf(kept.rules.Districts.All()[i])
		}
		if called != nil {
			summary.OpenCalls = new(called[summary.ID].Open)
			summary.PossiblePleas = called[summary.ID].Unread + called[summary.ID].Doubtful + unfetched[summary.ID]
		}
		all = append(all, summary)
	}
	return map[string]any{"epoch": cmp.Or(kept.latest, &ranking.Ranking{}).Epoch, "districts": all}, nil
}

// keptStandings has how the districts stand in one ranking, without their calls, by whether that is redacted.
type keptStandings struct {
	latest    *ranking.Ranking
	rules     *rules.Rules
	summaries map[bool]func() []districtSummary
}

func (s *server) standingsNow() *keptStandings {
	latest, newest := s.Ledger.Latest(), s.newestRules()
	kept := s.standings.Load()
	if kept == nil || kept.latest != latest || kept.rules != newest {
		kept = &keptStandings{latest, newest, map[bool]func() []districtSummary{}}
		for _, redacted := range []bool{false, true} {
			kept.summaries[redacted] = sync.OnceValue(func() []districtSummary { return s.summarise(cmp.Or(latest, &ranking.Ranking{}), newest, redacted) })
		}
		s.standings.Store(kept)
	}
	return kept
}

func (s *server) summarise(latest *ranking.Ranking, newest *rules.Rules, redacted bool) (all []districtSummary) {
	ranked := map[string]ranking.District{}
	for _, own := range latest.Districts {
		ranked[own.ID] = own
	}
	for _, d := range newest.Districts.All() {
		own := ranked[d.ID]
		summary := districtSummary{ID: d.ID, Name: d.Name, Missing: []string{}, Events: len(own.Events), LastKnown: len(own.LastKnown), Kinds: map[string]uint64{}}
		for _, e := range own.Events {
			summary.Kinds[e.Kind] += e.Reporters
			if summary.Reporters += e.Reporters; summary.Top == nil {
				if redacted {
					e.Description = s.redactDescription(e.Description)
				}
				summary.Top = &ranking.Reaching{ID: e.ID, Title: e.Title, Score: e.Score}
			}
		}
		all = append(all, summary)
	}
	place := func(cloudlet string, missing ...string) {
		if site := newest.Site(cloudlet); site != nil {
			if at, ok := newest.Districts.At(*site); ok {
				all[at].Cloudlets, all[at].Missing = all[at].Cloudlets+1, append(all[at].Missing, missing...)
			}
		}
	}
	for _, p := range latest.Producers {
		place(p.ID)
	}
	for _, m := range latest.Missing {
		place(m.ID, m.ID)
	}
	return all
}

// borderOf leaves out each bend and island of under a hundredth of the district's width.
func borderOf(d district.District) (border [][][2]float64) {
	rings := slices.Concat(d.Polygons...)
	var widthM int64
	for _, p := range slices.Concat(rings...) {
		widthM = max(widthM, p.Distance(rings[0][0]))
	}
	for _, ring := range rings {
		var kept [][2]float64
		var last geo.Point
		for i, p := range ring {
			if i == 0 || p.Distance(last) >= widthM/100 {
				lat, lon := p.Degrees()
				kept, last = append(kept, [2]float64{lat, lon}), p
			}
		}
		if len(kept) >= 3 {
			border = append(border, kept)
		}
	}
	return border
}

// partOf returns a revision's ranking of a district, or of the whole region for "".
func (s *server) partOf(revision *ranking.Ranking, id string) (*ranking.Ranking, error) {
	if id == "" {
		return revision, nil
	}
	if own := revision.OfDistrict(id); own != nil {
		return own, nil
	}
	newest, _ := s.Ledger.NewestRules()
	if _, known := newest.Districts.Find(id); known {
		return nil, fail(http.StatusNotFound, "district %s was loaded after epoch %d; its first ranking comes with a later one", id, revision.Epoch)
	}
	return nil, fail(http.StatusNotFound, "there is no district %.80q; /v1/districts lists them", id)
}

func (s *server) getDistrictsFile(w http.ResponseWriter, r *http.Request) error {
	newest, _ := s.Ledger.NewestRules()
	data, err := newest.Districts.GeoJSON()
	if err == nil && asksForPoints(r) {
		data, err = withPointsInside(data)
	}
	if err == nil {
		write(w, http.StatusOK, formats["geojson"].contentType, data)
	}
	return err
}

func (s *server) putDistricts(w http.ResponseWriter, r *http.Request) error {
	k, err := queryNumber(r, "k")
	if err != nil {
		return err
	}
	if k > rules.MaxK {
		return fail(http.StatusBadRequest, "k is over %d", rules.MaxK)
	}
	text, err := readBody(w, r, district.MaxFileBytes)
	if err != nil {
		return err
	}
	districts, err := district.Parse("the districts", text)
	if err != nil {
		return fail(http.StatusBadRequest, "%v", err)
	}
	newest, _ := s.Ledger.NewestRules()
	if err := rules.CheckDistricts(districts, newest.Sites); err != nil {
		return fail(http.StatusBadRequest, "the districts: %v", err)
	}
	if err := s.checkNoneIsBlinded(r.Context(), districts); err != nil {
		return err
	}
	return s.setRules(w, r, ledger.RulesChange{Districts: districts, DistrictK: int(k)})
}
