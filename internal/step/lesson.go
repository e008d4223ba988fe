package step

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
	"crest/internal/step/tally"
)

// A Rank that learns after the cut has the fleet count again, under a scheme that depends on every producer's reports.
// If one left then, and the step began again without it, the scheme would change and all would count a third time.
// So the others keep the lesson. The one that left has helped to name the events, and is in no score.

// Lesson is what a Rank had learnt when it began to count again.
type Lesson struct {
	// Number is 1 for a step's first.
	Number int
	// Scheme is the one that it counts under.
	Scheme *tally.Scheme

	teachers  []Producer
	catalog   *catalog.Catalog
	crowdedIn map[guard.Key]int64
	evidence  evidence
	ahead     ahead
}

// recount is weigh under a scheme that the step has just learnt.
func (r *run) recount() ([]guard.Sum, error) {
	if r.lessons++; r.Learnt != nil {
		kept := r.evidence
		kept.drawn = slices.Clone(kept.drawn)
		if err := r.Learnt(&Lesson{r.lessons, r.scheme, r.Producers, r.catalog, maps.Clone(r.crowdedIn), kept, r.ahead}); err != nil {
			return nil, err
		}
	}
	return r.weigh()
}

// Teach runs a Rank as far as the lesson with a number.
func Teach(in Input, source Source, number int) (lesson *Lesson, err error) {
	in.Learnt = func(l *Lesson) error {
		if l.Number < number {
			return nil
		}
		lesson = l
		return errors.ErrUnsupported // Any error ends the step.
	}
	if _, err = Rank(in, source); lesson == nil {
		return nil, cmp.Or(err, errors.New("the step's teachers give no such lesson"))
	}
	return lesson, nil
}

// settleAsTaught is settle for a step that keeps a lesson. Its producers are some of the teachers.
func (r *run) settleAsTaught() error {
	l := r.Taught
	var kept []int
	for i, teacher := range l.teachers {
		if len(kept) < len(r.Producers) && r.Producers[len(kept)].ID == teacher.ID {
			kept = append(kept, i)
		}
	}
	if len(kept) < len(r.Producers) {
		return errors.New("a producer is not among the step's teachers")
	}
	own := func(samples [][]tally.Drawn) (some [][]tally.Drawn) {
		for _, i := range kept {
			some = append(some, samples[i])
		}
		return some
	}
	r.catalog, r.ahead, r.evidence = l.catalog, l.ahead, l.evidence.matchesOf(kept)
	r.scheme, r.schemeOf = l.Scheme, schemeParts{l.catalog, len(l.crowdedIn)}
	r.latest, r.gained, r.counts = own(l.ahead.latest), gained{}, nil
	r.early = slices.DeleteFunc(slices.Clone(l.ahead.early), func(item *learn.Evidence) bool {
		_, stays := slices.BinarySearch(kept, item.Producer)
		return !stays
	})
	r.addEvidence(own(l.evidence.drawn))
	if err := cmp.Or(r.noteRankingBefore(), r.keepDivided(l.crowdedIn, 0)); err != nil {
		return err
	}
	heavy, err := r.weigh()
	if err == nil {
		r.listUnresolved(heavy)
	}
	return err
}

// matchesOf returns evidence with no samples yet, which knows where those of some producers were matched.
func (e *evidence) matchesOf(producers []int) evidence {
	some := evidence{mass: e.mass, stride: e.stride, districts: e.districts, sparse: e.sparse, matchedTo: e.matchedTo}
	for i, item := range e.matched {
		if at, stays := slices.BinarySearch(producers, item.Producer); stays {
			some.matched, some.events = append(some.matched, learn.Evidence{Producer: at, Seq: item.Seq}), append(some.events, e.events[i])
		}
	}
	return some
}
