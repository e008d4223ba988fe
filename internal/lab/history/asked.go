package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Query asks for the top K of one kind, or any, in a box of west, south, east and north, or anywhere.
type Query struct {
	Kind string     `json:"kind,omitempty"`
	Box  [4]float64 `json:"bbox,omitzero"`
	K    int        `json:"k"`
}

// Answer is a ranking on demand. Query is what it says that it answers.
type Answer struct {
	Ranking
	Query Query `json:"query"`
	Asked Query `json:"asked"`
}

// checkAnswers holds each ranking on demand to the receipts, for the cuts of the ranking that it names.
func (j *judge) checkAnswers() {
	if j.Queries > 0 && len(j.Answers) == 0 {
		j.fail(OnDemand, "none of %d rankings on demand was answered", j.Queries)
	}
	for _, r := range j.Answers {
		i := slices.IndexFunc(j.ledger, func(e entry) bool { return e.Edition == r.Value.Edition })
		_, takenBack := j.takenBack(r.At)
		if i < 0 && takenBack {
			continue
		}
		found := []Violation{violation(Fixed, "%v is in no step", r.Value.Edition)}
		if i >= 0 {
			found = j.judgeAnswer(r.Value, j.ledger[i])
		}
		for _, v := range found {
			j.fail(OnDemand, "%s, asked at %s for %+v: %s", r.Hub, clock(r.At), r.Value.Asked, v.Detail)
		}
	}
}

// judgeAnswer makes the checks of a regular ranking, with the query's k and reports.
func (j *judge) judgeAnswer(a Answer, of entry) []Violation {
	// Without lookups, either of two events that tie may be the last: a faded one is new to a query.
	record := *j.Record
	record.Settings.K, record.Lookups = a.Asked.K, nil
	sub := &judge{Record: &record, whole: j.whole, logs: j.logs, named: j.named}

	// It counts the logs that its ranking did, and announces nothing, not even an event's return.
	e := entry{Ranking: &a.Ranking, step: of.step, past: true}
	e.PublishedAt, e.step.Index = of.PublishedAt, of.step.Index+1
	e.step.Producers = slices.DeleteFunc(slices.Clone(of.step.Producers), func(p Producer) bool { return !a.Counts(p.ID) })
	if a.Query != a.Asked || !a.EndsAt.Equal(of.EndsAt) || len(a.Changes) > 0 {
		sub.fail(Fixed, "%v answers %+v, ends at %s and announces %v", a.Edition, a.Query, clock(a.EndsAt), a.Changes)
	}
	if !slices.EqualFunc(a.Producers, e.step.Producers, func(a, b Producer) bool { return a.ID == b.ID && a.Cut == b.Cut }) {
		sub.fail(Moment, "%v counts %v, and its ranking %v", a.Edition, a.Producers, of.Producers)
	}
	if got, want := a.listed(), of.listed(); !slices.Equal(got, want) || a.Complete != (len(a.Missing) == 0 && of.InTransit == 0) {
		sub.fail(Partial, "%v lists %v as producers or missing, of %v, and says complete: %t", a.Edition, got, want, a.Complete)
	}
	sub.ledger = slices.DeleteFunc(slices.Clone(j.ledger), func(later entry) bool { return later.step.Index > of.step.Index })
	rules := sub.rulesOf(e)
	e.Events = slices.Clone(a.Events)
	for i, event := range e.Events {
		if problem := j.misnamed(event, of, rules); problem != "" {
			sub.fail(IDs, "%v gives %s the ID %s, %s", a.Edition, event.Title, event.ID, problem)
		}
		if strings.HasPrefix(event.ID, "Q-") {
			e.Events[i].ID = fmt.Sprint("Q-", afterAllIDs+serial(event.ID))
		}
	}

	var best comparison
	for i, logs := range sub.choices(e) {
		for n, outside := range j.partsOutside(a.Asked, rules) {
			if c := sub.compareAnswer(e, a.Asked, outside, logs, rules); i+n == 0 || c.fitsBetter(best) {
				best = c
			}
		}
	}
	if best.recomputed {
		j.verdict.Answers++
	}
	if len(a.Producers) < len(of.Producers) {
		j.verdict.Narrower++
	}
	return append(sub.verdict.Violations, best.violations...)
}

// afterAllIDs makes an event that only a query has found younger than any other.
const afterAllIDs = 1 << 30

// listed returns the producers and the missing, sorted.
func (r *Ranking) listed() (ids []string) {
	for _, p := range r.Producers {
		ids = append(ids, p.ID)
	}
	for _, m := range r.Missing {
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	return ids
}

// misnamed says what is wrong with the ID of an answer's event, if anything.
func (j *judge) misnamed(event Event, of entry, rules effects) string {
	scenes := j.scenesOf(event, rules)
	for _, ranked := range of.Shown() {
		if ranked.ID != event.ID && slices.Equal(j.scenesOf(ranked, rules), scenes) {
			return "and its ranking " + ranked.ID
		}
	}
	for _, r := range j.Lookups {
		l := r.Value
		// An ID that a restore lost describes nothing.
		if scene := sceneOf(j.Scenes, l.Location, l.Title); l.ID == event.ID && scene >= 0 && !slices.Contains(scenes, scene) && !j.reshaped(l.ID) {
			return "which stands for " + j.Scenes[scene].Name
		}
	}
	known := slices.ContainsFunc(j.Lookups, func(r Reading[Lookup]) bool { return r.Value.ID == event.ID })
	if !known && !strings.HasPrefix(event.ID, "Q-") && serial(event.ID) <= j.highestLookup() {
		return "which no hub knows"
	}
	return ""
}

func (j *judge) highestLookup() (highest int) {
	for _, r := range j.Lookups {
		highest = max(highest, serial(r.Value.ID))
	}
	return highest
}

// partsOutside returns each way that the scenes of merged events may lie outside a query's box.
// One with pins lies where they are. One without may lie with another of its event, or nowhere.
func (j *judge) partsOutside(q Query, rules effects) [][]int {
	ways := [][]int{nil}
	for _, scene := range slices.Sorted(maps.Keys(rules.merged)) {
		pinned := j.Natures[scene].Pinned
		if !q.hasBox() || pinned && q.holds(j.Scenes[scene]) {
			continue
		}
		inside := slices.Clone(ways)
		for i, way := range ways {
			ways[i] = append(slices.Clip(way), scene)
		}
		if !pinned {
			ways = append(ways, inside...)
		}
	}
	return ways
}

func (j *judge) compareAnswer(e entry, q Query, outside []int, logs []*log, rules effects) (c comparison) {
	totals, ofAnyKind := map[int]*total{}, map[int]*total{}
	c.recomputed = true
	for i, p := range e.step.Producers {
		j.compareCuts(&c, e, p, logs[i])
		closedAt := j.closingCuts(&c, e, p, logs[i], rules)
		c.recomputed = j.count(rules, totals, p, j.ofKind(q.Kind, outside, p, logs[i], rules), closedAt) && j.count(rules, ofAnyKind, p, logs[i], closedAt) && c.recomputed
	}
	c.misfits = len(c.violations)
	if !c.recomputed {
		return c
	}
	delete(totals, noScene)
	for scene, t := range totals {
		t.disputed = ofAnyKind[scene].disputed // a newer report of another kind also ends a denial
		group := rules.group(scene)
		listed := slices.ContainsFunc(e.Events, func(event Event) bool { return slices.Equal(j.scenesOf(event, rules), group) })
		inBox := q.holds(j.Scenes[scene]) && (!q.hasBox() || j.hasPlace(scene, e, listed))
		if len(group) == 1 && !inBox {
			delete(totals, scene)
		}
	}
	j.compareRanked(&c, e, totals, rules)
	j.compareUnranked(&c, e, totals, rules)
	return c
}

// hasPlace reports whether a scene lies anywhere in an answer. One without pins does if the answer's ranking
// places it, and does not unless a gazetteer has named it. Between those, listed gives the answer's word.
func (j *judge) hasPlace(scene int, answer entry, listed bool) bool {
	placed := func(event Event) bool { return event.Location != nil && j.SceneOf(event) == scene }
	ranked := slices.ContainsFunc(j.ledger, func(e entry) bool { return e.Edition == answer.Edition && slices.ContainsFunc(e.Events, placed) })
	named := slices.ContainsFunc(j.Gazetteers, func(g Gazetteer) bool { return g.Sent.Before(answer.PublishedAt) && slices.Contains(g.Scenes, scene) })
	return j.Natures[scene].Pinned || named && (ranked || listed)
}

// Gazetteer is a list of places that was sent to the hubs, with the scenes that it names.
type Gazetteer struct {
	Sent   time.Time
	Scenes []int
}

// Nature is what a scene's reports say of it.
type Nature struct {
	Kind   string
	Pinned bool
}

func (q Query) hasBox() bool { return q.Box != [4]float64{} }

func (q Query) holds(s Scene) bool {
	return !q.hasBox() || q.Box[0] <= s.Lon && q.Box[1] <= s.Lat && s.Lon <= q.Box[2] && s.Lat <= q.Box[3]
}

const noScene = -1

// ofKind returns a producer's window, in which reports of trouble of other kinds, and of some scenes, are of noScene.
// While an event is closed it has the rest of the log too, which says who had reported that before.
func (j *judge) ofKind(kind string, outside []int, p Producer, l *log, rules effects) *log {
	window := &log{saved: map[uint64]saved{}}
	if len(rules.closed) > 0 {
		maps.Copy(window.saved, l.saved)
	}
	for seq := p.Cut; p.value(seq) > 0; seq-- {
		s, known := l.saved[seq]
		if !known {
			break
		}
		if own := j.Natures[s.Scene].Kind; (cmp.Or(kind, own) != own || slices.Contains(outside, s.Scene)) && !s.Denies {
			report := *s.Report
			report.Scene, s.Report = noScene, &report
		}
		window.saved[seq] = s
	}
	return window
}
