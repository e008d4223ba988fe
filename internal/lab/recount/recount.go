// Package recount checks a state's rankings by a count of its own. It imports nothing of crest, and knows only the files' formats.
//
// From the raw reports and the districts' polygons it works out which reports lie within the cuts, their ages, who
// sent them, every known event's score, reporters and cloudlets, each event's home, and so every row of every ranking.
//
// It takes on trust what is a judgement and no count, as `crest rank --matches` gives it: each event's kind and position,
// and which event each report stands for once all-clears, corrections and forwards are applied. It also
// trusts the home of an event that has no position or lies far from every district. It knows nothing of closed events.
package recount

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Input is the record of a run.
type Input struct {
	// Reports has a line for each, with the producer and seq of its receipt. Steps is /v1/steps, and Districts is GeoJSON.
	Reports, Steps, Matches, Districts io.Reader
	// K and DistrictK are the lengths of the rankings.
	K, DistrictK int
	// Rankings are those that hubs served. A district's needs no producers.
	Rankings []Ranking
}

// Edition is one revision of an epoch.
type Edition struct {
	Epoch    int64
	Revision int
}

// Ranking is the whole region's, or a district's.
type Ranking struct {
	Edition
	District  string
	Producers []Producer
	Events    []Row
}

// Producer is a cloudlet that a ranking counts, up to a seq.
type Producer struct {
	ID  string
	Cut uint64
}

// Row is an event in a ranking.
type Row struct {
	Rank                        int
	ID, Kind, District          string
	Location                    Point
	Score, Reporters, Cloudlets uint64
}

// Verdict is the outcome of Check.
type Verdict struct {
	Violations []string
	// Rankings and Rows count what was checked, and TrustedHomes the rows whose home was not.
	Rankings, Rows, TrustedHomes int
}

type checker struct {
	Input
	Verdict
	logs  logs
	steps *steps
	atlas atlas
}

// Check counts every ranking again. Its errors are those of reading.
func Check(in Input) (_ Verdict, err error) {
	c := &checker{Input: in}
	var errs [3]error
	c.logs, errs[0] = readLogs(in.Reports)
	c.steps, errs[1] = readSteps(in.Steps)
	c.atlas, errs[2] = readAtlas(in.Districts)
	if err := errors.Join(errs[:]...); err != nil {
		return c.Verdict, err
	}
	c.Violations = c.steps.movedCuts()
	served := map[Edition][]Ranking{}
	for _, r := range in.Rankings {
		served[r.Edition] = append(served[r.Edition], r)
	}
	err = eachValue(in.Matches, func(m matches) error {
		c.logs.follow(m)
		c.checkEdition(m, served[m.Edition])
		delete(served, m.Edition)
		return nil
	})
	for edition := range served {
		c.fail(Ranking{Edition: edition}, "no step gave it")
	}
	slices.Sort(c.Violations)
	return c.Verdict, err
}

func (c *checker) fail(r Ranking, format string, args ...any) {
	c.Violations = append(c.Violations, fmt.Sprintf("epoch %d revision %d, %s: %s", r.Epoch, r.Revision, cmp.Or(r.District, "the whole region"), fmt.Sprintf(format, args...)))
}

func (c *checker) checkEdition(m matches, served []Ranking) {
	step := c.steps.of(m.Edition)
	events, err := c.logs.count(m.Events, step, c.steps.weights(step))
	if err != nil {
		c.fail(Ranking{Edition: m.Edition}, "%v", err)
		return
	}
	for _, e := range events {
		if homes := c.atlas.homesAt(e.Location); homes != nil && !slices.Contains(homes, e.District) {
			c.fail(Ranking{Edition: m.Edition}, "%s is at %v in %v, and gives its home as %q", e.ID, e.Location, homes, e.District)
		}
	}
	for _, r := range served {
		if r.District == "" && !slices.EqualFunc(r.Producers, step.Producers, func(p Producer, w window) bool { return p == w.Producer }) {
			c.fail(r, "it names other producers or cuts than its step")
		}
		c.compare(r, c.leaders(events, r.District))
	}
}

// leaders returns the rows of a district's ranking, or else of the whole region's, given all events in order.
func (c *checker) leaders(events []Row, district string) (rows []Row) {
	k := c.DistrictK
	if district == "" {
		k = c.K
	}
	for _, e := range events {
		if len(rows) < k && (district == "" || e.District == district) {
			e.Rank = len(rows) + 1
			rows = append(rows, e)
		}
	}
	return rows
}

func (c *checker) compare(r Ranking, want []Row) {
	c.Verdict.Rankings++
	for i := range min(len(r.Events), len(want)) {
		if r.Events[i] != want[i] {
			c.fail(r, "it has %+v, and the reports give %+v", r.Events[i], want[i])
			return
		}
		if c.Rows++; c.atlas.homesAt(want[i].Location) == nil {
			c.TrustedHomes++
		}
	}
	if len(r.Events) != len(want) {
		c.fail(r, "it has %d rows, and the reports give %d", len(r.Events), len(want))
	}
}

// eachValue decodes a stream of JSON values.
func eachValue[T any](from io.Reader, each func(T) error) error {
	for values := json.NewDecoder(from); ; {
		var value T
		if err := values.Decode(&value); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := each(value); err != nil {
			return err
		}
	}
}
