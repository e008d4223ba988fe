package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// A node that ranks while it is cut off gives provisional IDs, such as P-K3M9Q2AB-5. Each is above all
// that the hubs give, and has a series, which the node has drawn at random, and a number within that.
const (
	firstProvisional ID = 1 << (seriesBits + numberBits)
	seriesBits          = 40
	numberBits          = 20
)

// Series returns the ID before the first of a provisional series.
func Series(random uint64) ID { return firstProvisional + ID(random%(1<<seriesBits))<<numberBits }

// Provisional reports whether a node that was cut off has given the ID.
func (id ID) Provisional() bool { return id >= firstProvisional }

func (id ID) provisionalString() string {
	n := uint64(id - firstProvisional)
	return fmt.Sprintf("P-%08s-%d", strings.ToUpper(strconv.FormatUint(n>>numberBits, 32)), n%(1<<numberBits))
}

// parseID leaves it to its caller to check that the ID is written so.
func parseID(s string) (ID, error) {
	rest, provisional := strings.CutPrefix(s, "P-")
	if !provisional {
		n, err := strconv.ParseUint(strings.TrimPrefix(s, "E-"), 10, 64)
		return ID(n), err
	}
	seriesText, numberText, _ := strings.Cut(rest, "-")
	series, _ := strconv.ParseUint(seriesText, 32, seriesBits)
	number, err := strconv.ParseUint(numberText, 10, numberBits)
	return Series(series) + ID(number), err
}

// Catalog returns the events of a view, as far as matching knows them. A review of their reports fills in the rest.
func (v *View) Catalog(r *rules.Rules) *Catalog {
	c, kinds := &Catalog{Placeholders: v.Placeholders}, NewKinds(r)
	for _, whole := range v.Events {
		for _, part := range append([]ViewEvent{whole}, whole.Parts...) {
			e := Event{ID: part.ID, Kind: kinds.Of(part.Kind).Name, Shape: part.Shape, Names: part.Names, Reach: part.Reach, LogScore: part.LogScore, Published: true}
			for k := range feature.Kind(len(r.Lexicon.Kinds) + 1) {
				if (part.Kinds&^mainBit(part.Kind))&(1<<k) != 0 {
					e.Also = append(e.Also, kinds.Of(k).Name)
				}
			}
			c.Events, c.LastID = append(c.Events, e), max(c.LastID, e.ID)
		}
	}
	slices.SortFunc(c.Events, compareIDs)
	return c
}

// Rulings returns rulings that make the view of its Catalog again. Of those that a cloudlet
// holds, the mutes are kept, and the closings give their times. closings gives each of those by its new Seq.
func (v *View) Rulings(held []rules.Ruling) (rulings []rules.Ruling, closings map[uint64]Closing) {
	closings = map[uint64]Closing{}
	add := func(r rules.Ruling, events ...ID) {
		r.Seq, r.By, r.Events = uint64(len(rulings)+1), "the hubs", nil
		for _, id := range events {
			r.Events = append(r.Events, id.String())
		}
		rulings = append(rulings, r)
	}
	for _, b := range v.Borders {
		add(rules.Ruling{Action: rules.KeepApart}, b.Sides[0].Event, b.Sides[1].Event)
	}
	// A closing comes before the merges, so that it takes no part that was merged in later.
	for _, r := range held {
		if r.Action == rules.Mute {
			add(r)
		}
		for _, c := range v.Closings {
			if !r.Action.Closes() || c.Ruling != r.Seq {
				continue
			}
			if c.False {
				r.Action = rules.MarkFalse
			}
			add(r, c.Event)
			closings[uint64(len(rulings))] = c
		}
	}
	for _, e := range v.Events {
		for _, part := range e.Parts {
			add(rules.Ruling{Action: rules.Merge}, e.ID, part.ID)
		}
	}
	return rulings, closings
}

// SeriesAfter returns the ID before the first of the series that comes so many after a provisional ID's.
func (id ID) SeriesAfter(n uint64) ID { return Series(uint64(id-firstProvisional)>>numberBits + n) }
