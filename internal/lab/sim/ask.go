package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	gocmp "github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"crest/internal/model/ranking"
	"crest/internal/rounds"
	"crest/internal/step"
)

// Ask is a ranking on demand. One that meets with no hub or no ranking gets no answer.
type Ask struct {
	At    time.Time
	Query ranking.Query
}

// Answer is a ranking on demand that equals the centralized computation.
type Answer struct {
	*ranking.Ranking
	Took time.Duration
}

// AskAtRandom adds some rankings on demand, at any moment after the first epoch.
func (s *Scenario) AskAtRandom(count int) {
	d := dice{rand.New(rand.NewPCG(s.Seed, 4))}
	first, last := s.span()
	settings := s.Rules.Settings
	for range count {
		q := ranking.Query{K: settings.K + d.IntN(20)*pick(d, 0, 1, 5)}
		if at := pick(d, s.Reports...).Location; at != nil && d.IntN(2) == 0 {
			reach := pick(d, 0.005, 0.05, 0.3)
			q.Box = ranking.Box{at.Lon - reach, at.Lat - reach, at.Lon + reach, at.Lat + reach}
		}
		if q.K == settings.K && !q.Narrows() || d.IntN(3) == 0 {
			q.Kind = pick(d, s.Rules.Lexicon.Kinds...).Name
		}
		s.Asks = append(s.Asks, Ask{settings.End(first).Add(time.Duration(d.Int64N((last - first + 1) * int64(settings.Epoch())))), q})
	}
}

// AskAtOnce has so many commanders ask at one moment. Each eighth wants a kind, and the others the ground around a cloudlet.
func (s *Scenario) AskAtOnce(count int, at time.Time) {
	sites, kinds := s.Fleet.Producers, s.Rules.Lexicon.Kinds
	for n := range count {
		site, reach := sites[n*len(sites)/count], 0.02+0.08*float64(n)/float64(count)
		q := ranking.Query{Box: ranking.Box{site.Lon - reach, site.Lat - reach, site.Lon + reach, site.Lat + reach}}
		if n%8 == 7 {
			q = ranking.Query{Kind: kinds[n/8%len(kinds)].Name}
		}
		s.Asks = append(s.Asks, Ask{at, q})
	}
}

func (h *hub) background(work func()) {
	if w := h.world; w.Background > 0 {
		w.after(w.upTo(w.Background), func() { work(); h.turnSoon() })
	} else {
		work()
	}
}

func (h *hub) ask(a Ask) {
	w := h.world
	q, err := step.CheckQuery(a.Query, w.Rules)
	if w.fail(err); h.coordinator == nil || err != nil {
		return
	}
	h.awaited++
	h.coordinator.Ask(q, func(answer *ranking.Ranking, err error) {
		h.awaited--
		if err == nil {
			w.result.Answers = append(w.result.Answers, Answer{answer, w.now.Sub(a.At)})
			err = h.judge.checkAnswer(answer)
		}
		if err != nil && !errors.Is(err, rounds.ErrNoRanking) {
			w.fail(fmt.Errorf("the %v: %w", q, err))
		}
	})
	h.turnSoon()
}

func (j *judge) checkAnswer(got *ranking.Ranking) error {
	of := j.outcomes[revisionOf{got.Epoch, got.Revision}]
	var without []string
	for _, p := range of.Ranking.Producers {
		if !slices.Contains(got.Producers, p) {
			without = append(without, p.ID)
		}
	}
	want, err := of.Ask(*got.Query, without)
	if err != nil {
		return err
	}
	unknowable := gocmp.Options{cmpopts.IgnoreFields(ranking.Missing{}, "Reason", "Since"), cmpopts.IgnoreFields(ranking.Ranking{}, "PublishedAt")}
	if diff := gocmp.Diff(&want.Ranking, got, unknowable); diff != "" {
		return fmt.Errorf("at epoch %d it differs from the centralized computation (-central +rounds):\n%s", got.Epoch, diff)
	}
	return nil
}

type revisionOf struct {
	epoch    int64
	revision int
}
