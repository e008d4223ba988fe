package store

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"

	"crest/internal/model/report"
)

func TestEachReportKeepsTheSiteAtWhichItWasSaved(t *testing.T) {
	dice, dir := rand.New(rand.NewPCG(1, 1)), t.TempDir()
	var savedAt []report.Site
	stoodAt := map[report.Site]bool{}
	for range 20 {
		site := report.Site{Lat: 2_900_000 + dice.Int32N(3), Lon: -9_000_000}
		s, err := Open(dir, WithSite(&site, nil))
		must(t, err)
		stoodAt[site] = true
		for range dice.IntN(3) {
			savedAt = append(savedAt, site)
			saveText(t, s, fmt.Sprint(len(savedAt)), uint64(len(savedAt)))
		}
		all, err := scanAll(s)
		must(t, err)
		for i, saved := range all {
			former := saved.Report.FormerSite
			if moved := len(stoodAt) > 1; moved != (former != nil) || moved && *former != savedAt[i] {
				t.Fatalf("at %v, report %d from %v has the former site %v", site, saved.Seq, savedAt[i], former)
			}
			if _, repeated, err := s.Save(t.Context(), &saved.Report, nil); !repeated || err != nil {
				t.Fatalf("the retry of report %d is no repeat: %v", saved.Seq, err)
			}
		}
		must(t, s.Close())
	}
}

func TestALogWithoutASiteTakesAHubsOrTheEnrolments(t *testing.T) {
	old, now := report.Site{Lat: 1}, report.Site{Lat: 2}
	for _, before := range []*report.Site{nil, &old} {
		dir := t.TempDir()
		s, err := Open(dir)
		must(t, err)
		if saveText(t, s, "a", 1); before == nil {
			must(t, s.LearnSite(t.Context(), old))
		}
		must(t, s.Close())
		s, err = Open(dir, WithSite(&now, before))
		must(t, err)
		if saved, _ := s.Get(1); saved.Report.FormerSite == nil || *saved.Report.FormerSite != old || *s.Site() != now {
			t.Errorf("it is at %v, and the report from %v", s.Site(), saved.Report.FormerSite)
		}
		must(t, s.Close())
	}
}

func TestAReportThatIsHeldAtAMoveKeepsItsSite(t *testing.T) {
	dir, old, now := t.TempDir(), report.Site{Lat: 1}, report.Site{Lat: 2}
	s, err := OpenMirrored(dir, WithSite(&old, nil))
	must(t, err)
	must(t, s.Suspend(t.Context(), Holding))
	holdAll(t, s, &report.Report{ID: "a", Text: "fire", Here: true})
	must(t, s.Close())
	s, err = OpenMirrored(dir, WithSite(&now, &old))
	must(t, err)
	defer s.Close()
	must(t, s.Resume(t.Context()))
	saved, err := s.Get(1)
	must(t, err)
	if saved.Report.FormerSite == nil {
		t.Error("it is at the new site")
	}
}

func TestEachReportKeepsItsSiteThroughHoldsAndMerges(t *testing.T) {
	for seed := range uint64(5) {
		dice, dir, savedAt := rand.New(rand.NewPCG(seed, 1)), t.TempDir(), map[string]report.Site{}
		for range 12 {
			site := report.Site{Lat: 1 + dice.Int32N(3)}
			s, err := OpenMirrored(dir, WithSite(&site, nil))
			must(t, err)
			if s.Head() > 1 && dice.IntN(3) == 0 {
				must(t, s.Rewind(t.Context(), s.Head()/2, 0))
			}
			must(t, s.Suspend(t.Context(), Holding))
			for range 2 {
				for range dice.IntN(3) {
					r := &report.Report{ID: fmt.Sprint(len(savedAt)), Text: "fire"}
					must(t, s.SaveAll(t.Context(), []Submission{{Report: r}})[0].Err)
					savedAt[r.ID] = site
				}
				if dice.IntN(3) == 0 {
					must(t, s.Resume(t.Context()))
				}
			}
			all, err := scanAll(s)
			must(t, err)
			must(t, s.EachHeld(func(held Saved, _ []Digest) error { all = append(all, held); return nil }))
			for _, saved := range all {
				if at := *cmp.Or(saved.Report.FormerSite, &site); at != savedAt[saved.Report.ID] || len(all) != len(savedAt) {
					t.Fatalf("seed %d: report %d of %d is at %v, and was saved at %v", seed, saved.Seq, len(all), at, savedAt[saved.Report.ID])
				}
			}
			must(t, s.Close())
		}
	}
}

func TestATrucksReportsKeepTheirSitesAndItsStateDoesNotGrow(t *testing.T) {
	dice, dir := rand.New(rand.NewPCG(2, 2)), t.TempDir()
	site := report.Site{Lat: 2_900_000, Lon: -9_000_000}
	s, err := Open(dir, WithSite(new(site), nil))
	must(t, err)
	var savedAt []report.Site
	for move := range 30 {
		for range dice.IntN(3) {
			savedAt = append(savedAt, site)
			saveText(t, s, fmt.Sprint(len(savedAt)), uint64(len(savedAt)))
		}
		term := s.term.Load()
		site.Lat += 100
		must(t, s.MoveTo(t.Context(), site))
		if ended := term != s.term.Load(); ended != (move == 0) {
			t.Fatalf("move %d ends the term: %t", move, ended)
		}
		if dice.IntN(8) == 0 {
			must(t, s.Close())
			s, err = Open(dir, WithSite(new(site), nil))
			must(t, err)
		}
	}
	defer s.Close()
	all, err := scanAll(s)
	must(t, err)
	for i, saved := range all {
		if at := saved.Report.FormerSite; at == nil || *at != savedAt[i] {
			t.Errorf("report %d from %v is at %v", saved.Seq, savedAt[i], at)
		}
	}
	if former := s.current.Load().Sites.Former; len(former) != 1 {
		t.Errorf("the state lists %v", former)
	}
}
