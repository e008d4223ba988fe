package api

import (
	"cmp"
	"net/http"
	"slices"

	"crest/internal/hub/ledger"
	"crest/internal/model/district"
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
}

func (s *server) getDistricts(r *http.Request) (any, error) {
	newest, _ := s.Ledger.NewestRules()
	latest := cmp.Or(s.Ledger.Latest(), &ranking.Ranking{})
	all := []districtSummary{}
	for _, d := range newest.Districts.All() {
		own := cmp.Or(latest.OfDistrict(d.ID), &ranking.Ranking{})
		summary := districtSummary{ID: d.ID, Name: d.Name, Missing: []string{}, Events: len(own.Events), LastKnown: len(own.LastKnown)}
		for _, e := range own.Events {
			if summary.Reporters += e.Reporters; summary.Top == nil {
				if redacted(r) {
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
	all = slices.DeleteFunc(all, func(d districtSummary) bool { return !holderOf(r).Districts.Cover(d.ID) })
	return map[string]any{"epoch": latest.Epoch, "districts": all}, nil
}

// partAskedFor returns a revision's ranking of the district in a request's path, or of the whole region if that has none.
func (s *server) partAskedFor(r *http.Request, revision *ranking.Ranking) (*ranking.Ranking, error) {
	return s.partOf(revision, r.PathValue("district"), redacted(r))
}

func (s *server) partOf(revision *ranking.Ranking, id string, redacted bool) (*ranking.Ranking, error) {
	if id == "" {
		return revision, nil
	}
	if own := revision.OfDistrict(id); own != nil {
		if redacted {
			own.Reaching = slices.Clone(own.Reaching)
			for i, pointer := range own.Reaching {
				e, _ := revision.Find(pointer.ID)
				own.Reaching[i].Title = s.redactDescription(e.Description).Title
			}
		}
		return own, nil
	}
	newest, _ := s.Ledger.NewestRules()
	if _, known := newest.Districts.Find(id); known {
		return nil, fail(http.StatusNotFound, "district %s was loaded after epoch %d; its first ranking comes with a later one", id, revision.Epoch)
	}
	return nil, fail(http.StatusNotFound, "there is no district %.80q; /v1/districts lists them", id)
}

func (s *server) getDistrictsFile(w http.ResponseWriter, _ *http.Request) error {
	newest, _ := s.Ledger.NewestRules()
	data, err := newest.Districts.GeoJSON()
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
	return s.setRules(w, r, ledger.RulesChange{Districts: districts, DistrictK: int(k)})
}
