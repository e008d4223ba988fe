package history

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// fewestReporters is the least that a scene needs before its absence is an
// error: a handful of reports may be taken for chance, and found no event.
const fewestReporters = 5

// checkScores recomputes every ranking, and checks the cuts that it rests on.
func (j *judge) checkScores() {
	type moment struct {
		log   *log
		epoch int64
	}
	cuts, labels := map[moment]uint64{}, newLabels()
	for _, e := range j.ledger {
		choices := j.choices(e)
		if len(choices) == 0 {
			continue
		}
		// A ranking does not say which of a cloudlet's logs it counts, so it passes
		// if it is right for any that it may count.
		var best comparison
		for i, logs := range choices {
			if c := j.compare(e, logs); i == 0 || c.fitsBetter(best) {
				best = c
			}
		}
		j.tally(e, best)
		j.checkMoves(labels, e, best)
		for i, p := range e.step.Producers {
			if len(j.sources(e, p.ID)) > 1 {
				continue
			}
			for age, cut := range p.cuts() {
				m := moment{choices[0][i], e.Epoch - int64(age)}
				if before, ok := cuts[m]; ok && before != cut {
					j.fail(Moment, "%v moves the cut of %s for epoch %d from %d to %d", e.Edition, p.ID, m.epoch, before, cut)
				}
				cuts[m] = cut
			}
		}
	}
}

// checkVerification checks that `crest verify` agrees. It may skip rankings only
// where a cloudlet's folder was replaced or cloned.
func (j *judge) checkVerification() {
	v := j.Verification
	if v != nil && !v.Passed && (len(j.Forks) == 0 || !strings.Contains(v.Said, "could not be checked")) {
		j.fail(Exact, "crest verify says: %s", v.Said)
	}
}

// cuts returns the producer's cuts by their age in epochs.
func (p Producer) cuts() []uint64 { return slices.Concat([]uint64{p.Cut}, p.Earlier) }

// choices returns every way to give each of a ranking's producers a log.
func (j *judge) choices(e entry) [][]*log {
	return combine(e.step.Producers, func(id string) []*log {
		logs := j.sources(e, id)
		if len(logs) == 0 {
			j.fail(Lost, "%v counts %s, whose log lacks reports that were counted before", e.Edition, id)
		}
		return logs
	})
}

func combine(producers []Producer, sources func(id string) []*log) [][]*log {
	choices := [][]*log{nil}
	for _, p := range producers {
		var longer [][]*log
		for _, l := range sources(p.ID) {
			for _, choice := range choices {
				longer = append(longer, append(slices.Clone(choice), l))
			}
		}
		choices = longer
	}
	return choices
}

// comparison is the outcome of recomputing one ranking.
type comparison struct {
	violations []Violation
	// misfits counts the violations that are about cuts, which show a log to be the wrong one.
	misfits         int
	recomputed, tie bool
	// members holds the reports that each ranked event counts.
	members map[string][]member
}

func (c *comparison) fitsBetter(other comparison) bool {
	return cmp.Or(c.misfits-other.misfits, len(c.violations)-len(other.violations)) < 0
}

func (c *comparison) fail(p Promise, format string, args ...any) {
	c.violations = append(c.violations, violation(p, format, args...))
}

func (j *judge) tally(e entry, c comparison) {
	j.verdict.Violations = append(j.verdict.Violations, c.violations...)
	j.verdict.Cuts += len(e.step.Producers)
	if c.recomputed {
		j.verdict.Recomputed++
	}
	if c.tie {
		j.verdict.Ties++
	}
	if len(e.Unresolved) > 0 {
		j.verdict.Unresolved++
	}
}

func (j *judge) compare(e entry, logs []*log) (c comparison) {
	rules, totals := j.rulesOf(e), map[int]*total{}
	c.recomputed, c.members = true, map[string][]member{}
	for i, p := range e.step.Producers {
		j.compareCuts(&c, e, p, logs[i])
		c.recomputed = j.count(rules, totals, p, logs[i], j.closingCuts(&c, e, p, logs[i], rules)) && c.recomputed
	}
	if c.misfits = len(c.violations); c.recomputed {
		j.compareTotals(&c, e, logs, rules, totals)
		j.compareDistricts(&c, e, totals, rules)
		j.compareRanked(&c, e, totals, rules)
		j.compareUnranked(&c, e, totals, rules)
	}
	return c
}

func (j *judge) compareCuts(c *comparison, e entry, p Producer, l *log) {
	if len(p.Earlier) != j.Settings.Window || p.Cut > l.head+uint64(l.doubtful) {
		c.fail(Moment, "%v has the cuts %v for %s, which holds %d reports", e.Edition, p.cuts(), p.ID, l.head)
	}
	for age, cut := range p.cuts() {
		end := e.EndsAt.Add(-time.Duration(age) * j.Settings.Epoch())
		if seq, by := l.misplaced(cut, end); by > j.epsilon() && !j.isLastPlaced(l, cut, end) {
			c.fail(Moment, "%v cuts %s at %d for %s, which puts seq %d on the wrong side by %v",
				e.Edition, p.ID, cut, clock(end), seq, by.Round(time.Millisecond))
		}
	}
}

// value is the window less the age of the report at seq, or 1 if nothing fades.
func (p Producer) value(seq uint64) (value uint64) {
	if len(p.Earlier) == 0 {
		return min(seq, 1)
	}
	for _, cut := range p.Earlier {
		if seq > cut {
			value++
		}
	}
	return value
}

// compareRanked checks each ranked event, and takes it out of the totals.
func (j *judge) compareRanked(c *comparison, e entry, totals map[int]*total, rules effects) {
	for i, event := range e.Events {
		scenes := j.scenesOf(event, rules)
		if len(scenes) == 0 {
			c.fail(Exact, "%v ranks %s (%s) at %v, where nothing happened", e.Edition, event.ID, event.Title, event.Location)
			continue
		}
		want, name := cmp.Or(totals[scenes[0]], &total{}), j.Scenes[scenes[0]].Name
		delete(totals, scenes[0])
		if c.members != nil {
			c.members[event.ID] = want.members
		}
		got := sum{event.Score, event.Reporters, event.Cloudlets}
		switch closing, closed := rules.closed[scenes[0]]; {
		case closed && (want.open.score == 0 || closing.Action == MarkFalse && !j.returnedBy(closing.Ruling, e.step.Index-1) && want.open.reporters <= want.earlier):
			c.fail(Ruled, "%v ranks %s (%s), which ruling %d closed, with %d new reporters and %d earlier ones", e.Edition, event.ID, name, closing.Seq, want.open.reporters, want.earlier)
		case closed && !closing.returned && !e.past:
			c.fail(Ruled, "%v ranks %s (%s), which ruling %d closed, and its return is not announced", e.Edition, event.ID, name, closing.Seq)
		case got != want.open || got.score == 0 || !closed && event.Disputed != want.disputed:
			c.fail(Exact, "%v gives %s (%s) %+v and %d disputed, and the receipts give %+v and %d", e.Edition, event.ID, name, got, event.Disputed, want.open, want.disputed)
		}
		if event.Rank != i+1 || i >= j.Settings.K || i > 0 && ahead(event, e.Events[i-1]) {
			c.fail(Exact, "%v has %s out of order, at rank %d", e.Edition, event.ID, event.Rank)
		}
	}
}

func ahead(a, b Event) bool {
	return a.Score > b.Score || a.Score == b.Score && serial(a.ID) < serial(b.ID)
}

// compareUnranked checks that nothing that was left out belongs in the ranking,
// unless the ranking owns up to something as heavy that it could not resolve.
func (j *judge) compareUnranked(c *comparison, e entry, totals map[int]*total, rules effects) {
	var last Event
	if len(e.Events) >= j.Settings.K {
		last = e.Events[len(e.Events)-1]
	}
	for _, scene := range slices.Sorted(maps.Keys(totals)) {
		t, promise := totals[scene].open, Exact
		if closing, closed := rules.closed[scene]; closed && !j.backForGood(closing, e) {
			t = totals[scene].fresh // Only new people bring an event back.
		}
		if t.score < last.Score || j.ownsUpTo(e, scene, t.score, totals) || t.reporters < fewestReporters {
			continue
		}
		if closing, closed := rules.closed[scene]; closed {
			if promise = Ruled; closing.Action == MarkFalse && t.reporters <= j.everBefore(closing, rules.group(scene)) {
				continue
			}
		}
		c.tie = c.tie || t.score == last.Score
		if t.score > last.Score || j.olderThan(scene, last.ID) {
			c.fail(promise, "%v leaves out %s with %+v, and ends with %s at %d", e.Edition, j.Scenes[scene].Name, t, last.ID, last.Score)
		}
	}
}

// ownsUpTo reports whether a ranking says that it could not resolve something as heavy, which may be a scene.
// A guard can hold many scenes. One that is named after another, which is left out too, has only the rest to spare.
func (j *judge) ownsUpTo(e entry, scene int, score uint64, unranked map[int]*total) bool {
	return slices.ContainsFunc(e.Unresolved, func(u Unresolved) bool {
		if named := sceneIn(j.Scenes, u.Name); unranked[named] != nil && j.Scenes[named].Name != j.Scenes[scene].Name {
			return u.Score >= score+unranked[named].open.score
		}
		return u.Score >= score
	})
}

// olderThan reports whether the scene is known to have had an ID before id was given.
func (j *judge) olderThan(scene int, id string) bool {
	return slices.ContainsFunc(j.Lookups, func(r Reading[Lookup]) bool {
		l := r.Value
		return serial(l.ID) < serial(id) && sceneOf(j.Scenes, l.Location, l.Title) == scene && !j.reshaped(l.ID)
	})
}
