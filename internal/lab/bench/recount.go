package bench

import (
	"encoding/json"
	"io"
	"os"

	"crest/internal/lab/recount"
	"crest/internal/model/ranking"
)

// recount holds every ranking that was read to the count of package recount, which shares no code with crest.
func (p *product) recount(rec *record) error {
	in := recount.Input{K: p.k, DistrictK: p.districtK}
	files := map[string]*io.Reader{p.path(reportsFile): &in.Reports, p.path(stepsFile): &in.Steps, p.path(matchesFile): &in.Matches, p.districtsFile: &in.Districts}
	for path, reader := range files {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		*reader = file
	}
	served, _ := json.Marshal(append(rec.revisions(), rec.districtRankings()...)) // They came from JSON.
	err := json.Unmarshal(served, &in.Rankings)
	if err == nil {
		rec.recounted, err = recount.Check(in)
	}
	for _, v := range rec.recounted.Violations {
		rec.failures = append(rec.failures, "by the independent count, "+v)
	}
	return err
}

func (r *record) districtRankings() (all []*ranking.Ranking) {
	for _, e := range r.epochs {
		for _, seen := range e.Districts {
			all = append(all, seen.Rankings...)
		}
	}
	return all
}
