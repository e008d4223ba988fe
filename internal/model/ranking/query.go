package ranking

import (
	"fmt"
	"strconv"
	"strings"

	"crest/internal/model/geo"
)

// Query asks for the top K among the reports of one kind and one area.
type Query struct {
	// Kind is empty for any, and Box is zero for anywhere.
	Kind string `json:"kind,omitempty"`
	Box  Box    `json:"bbox,omitzero"`
	K    int    `json:"k"`
}

// Box is west, south, east and north, in degrees. West is the higher across the 180th meridian.
type Box [4]float64

// ParseQuery reads the three parts as people type them. Each may be empty, and K is then zero.
func ParseQuery(kind, box, k string) (q Query, err error) {
	q.Kind = strings.TrimSpace(kind)
	if k = strings.TrimSpace(k); k != "" {
		if q.K, err = strconv.Atoi(k); err != nil || q.K < 1 {
			return q, fmt.Errorf("%q is no length for a ranking: give a whole number from 1, such as 100", k)
		}
	}
	if box = strings.Trim(box, " []"); box != "" {
		q.Box, err = parseBox(box)
	}
	return q, err
}

func parseBox(text string) (box Box, err error) {
	const form = "give west,south,east,north in degrees, such as -90.1,29.2,-89.8,29.4"
	parts := strings.Split(text, ",")
	if len(parts) != len(box) {
		return Box{}, fmt.Errorf("the bbox %q is not four numbers: %s", text, form)
	}
	for i, part := range parts {
		if box[i], err = strconv.ParseFloat(strings.TrimSpace(part), 64); err != nil {
			return Box{}, fmt.Errorf("%q in the bbox is not a number: %s", part, form)
		}
	}
	switch west, south, east, north := box[0], box[1], box[2], box[3]; {
	case !geo.OnEarth(south, west) || !geo.OnEarth(north, east):
		return Box{}, fmt.Errorf("the bbox %q is off the map: %s, longitudes first", text, form)
	case south >= north || west >= east && west-east <= 180:
		return Box{}, fmt.Errorf("the bbox %q has no area, or its corners are swapped: %s", text, form)
	}
	return box, nil
}

// Narrows reports whether the query leaves any report out.
func (q Query) Narrows() bool { return q.Kind != "" || q.Box != Box{} }

// String gives the query in words: "top 25 of kind flood in -90.1,29.2,-89.8,29.4".
func (q Query) String() string {
	words := fmt.Sprint("top ", q.K)
	if q.Kind != "" {
		words += " of kind " + q.Kind
	}
	if q.Box != (Box{}) {
		words += fmt.Sprintf(" in %v,%v,%v,%v", q.Box[0], q.Box[1], q.Box[2], q.Box[3])
	}
	return words
}

// Answer returns the answer to a query that the ranking holds already, or else nil.
// It has no totals, since those say how much the whole ranking counts.
func (r *Ranking) Answer(q Query, length int) *Ranking {
	if q.Narrows() || q.K > length {
		return nil
	}
	answer := *r
	answer.Query, answer.Changes, answer.Moved, answer.MovedWithout = &q, []Change{}, nil, nil
	if q.K < len(r.Events) {
		answer.Events, answer.Totals = r.Events[:q.K], nil
	}
	return &answer
}
