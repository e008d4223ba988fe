package rules

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"crest/internal/model/geo"
)

// Action is what a ruling does.
type Action string

// The actions, each with the fields of Ruling that it reads.
const (
	Merge     Action = "merge"      // Events: two or more
	Split     Action = "split"      // Events: one; Lat and Lon, or Name: the part to split off
	KeepApart Action = "keep-apart" // Events: two
	Rename    Action = "rename"     // Events: one; Name
	AddPlace  Action = "add-place"  // Name, Lat, Lon and any Aliases
	AddAlias  Action = "add-alias"  // Aliases; Name of a place, or Events: one
	Resolve   Action = "resolve"    // Events: one
	MarkFalse Action = "mark-false" // Events: one
	Dismiss   Action = "dismiss"    // Events: one or more that were announced as late
	Mute      Action = "mute"       // Reporter
	Undo      Action = "undo"       // Undoes
)

// Ruling is a commander's decision. It wins over evidence.
type Ruling struct {
	// Seq counts rulings from 1. The ledger sets it, At and FromEpoch.
	Seq       uint64    `json:"seq"`
	At        time.Time `json:"at"`
	FromEpoch int64     `json:"from_epoch"`

	By     string `json:"by"`
	Note   string `json:"note,omitempty"`
	Action Action `json:"action"`

	Events   []string `json:"events,omitempty"`
	Name     string   `json:"name,omitempty"`
	Aliases  []string `json:"aliases,omitempty"`
	Lat      *float64 `json:"lat,omitempty"`
	Lon      *float64 `json:"lon,omitempty"`
	Reporter string   `json:"reporter,omitempty"`
	Undoes   uint64   `json:"undoes,omitempty"`

	// LastChange is the Seq of the newest announcement that the author knew of,
	// for an action that ClearsLate. What is announced after it shows again.
	LastChange uint64 `json:"last_change,omitempty"`
}

// Closes reports whether the action closes an event's reports.
func (a Action) Closes() bool { return a == Resolve || a == MarkFalse }

// ClearsLate reports whether the action takes an event off the list of late ones.
func (a Action) ClearsLate() bool { return a == Dismiss || a.Closes() }

// The limits of a ruling.
const (
	maxNoteBytes     = 2000
	maxReporterBytes = 1024
	maxRulingEvents  = 100
)

// field is a set of the optional fields of a Ruling.
type field uint8

const (
	hasName field = 1 << iota
	hasAliases
	hasPosition
	hasReporter
	hasUndoes
	hasOneEvent
	hasTwoEvents
	hasManyEvents
)

// shapes gives, for each action, the sets of fields that it accepts.
var shapes = map[Action]struct {
	accepts []field
	needs   string
}{
	Merge:     {[]field{hasTwoEvents, hasManyEvents}, "two or more events"},
	Split:     {[]field{hasOneEvent | hasPosition, hasOneEvent | hasName, hasOneEvent | hasPosition | hasName}, "one event, and the lat and lon or the name of the part to split off"},
	KeepApart: {[]field{hasTwoEvents}, "two events"},
	Rename:    {[]field{hasOneEvent | hasName}, "one event and a name"},
	AddPlace:  {[]field{hasName | hasPosition, hasName | hasPosition | hasAliases}, "a name, lat, lon and any aliases"},
	AddAlias:  {[]field{hasAliases | hasName, hasAliases | hasOneEvent}, "aliases, and either the name of a place or one event"},
	Resolve:   {[]field{hasOneEvent}, "one event"},
	MarkFalse: {[]field{hasOneEvent}, "one event"},
	Dismiss:   {[]field{hasOneEvent, hasTwoEvents, hasManyEvents}, "one or more events"},
	Mute:      {[]field{hasReporter}, "a reporter"},
	Undo:      {[]field{hasUndoes}, "undoes, the seq of an earlier ruling"},
}

// Validate checks that r has an author and just the fields that its action
// reads. It does not check that the events or the place exist.
func (r Ruling) Validate() error {
	shape, known := shapes[r.Action]
	switch {
	case !known:
		return fmt.Errorf("unknown action %q: use merge, split, keep-apart, rename, add-place, add-alias, resolve, mark-false, dismiss, mute or undo", r.Action)
	case (r.Lat == nil) != (r.Lon == nil):
		return errors.New("give both lat and lon, or neither")
	case !slices.Contains(shape.accepts, r.fields()) || r.LastChange != 0 && !r.Action.ClearsLate():
		return fmt.Errorf("%s takes %s, and nothing else", r.Action, shape.needs)
	case r.Lat != nil && !geo.OnEarth(*r.Lat, *r.Lon):
		return offMap(*r.Lat, *r.Lon)
	case r.Seq != 0 && r.Undoes >= r.Seq:
		return fmt.Errorf("there is no earlier ruling %d to undo", r.Undoes)
	case len(r.Events) > maxRulingEvents:
		return fmt.Errorf("%d events are named: name at most %d at a time", len(r.Events), maxRulingEvents)
	case len(set(r.Events)) < len(r.Events):
		return errors.New("an event is named twice: name each once")
	case len(r.Note) > maxNoteBytes:
		return fmt.Errorf("the note has %d bytes: shorten it to %d", len(r.Note), maxNoteBytes)
	case len(r.Reporter) > maxReporterBytes:
		return fmt.Errorf("the reporter has %d bytes, and the limit is %d", len(r.Reporter), maxReporterBytes)
	case strings.TrimSpace(r.By) == "":
		return errors.New("a ruling needs its author: set by")
	}
	names := slices.Concat([]string{r.By}, r.Events, r.Aliases)
	if r.Name != "" {
		names = append(names, r.Name)
	}
	return validateNames(names...)
}

func (r Ruling) fields() field {
	var fields field
	for f, present := range map[field]bool{
		hasName:       r.Name != "",
		hasAliases:    len(r.Aliases) > 0,
		hasPosition:   r.Lat != nil,
		hasReporter:   r.Reporter != "",
		hasUndoes:     r.Undoes != 0,
		hasOneEvent:   len(r.Events) == 1,
		hasTwoEvents:  len(r.Events) == 2,
		hasManyEvents: len(r.Events) > 2,
	} {
		if present {
			fields |= f
		}
	}
	return fields
}

// InForce returns, in order, the rulings that are not undone. An undo is
// listed like any other ruling, and undoing it restores what it undid.
func (r *Rules) InForce() []Ruling {
	var inForce []Ruling
	undone := map[uint64]bool{}
	for _, ruling := range slices.Backward(r.Rulings) {
		if undone[ruling.Seq] {
			continue
		}
		if ruling.Action == Undo {
			undone[ruling.Undoes] = true
		}
		inForce = append(inForce, ruling)
	}
	slices.Reverse(inForce)
	return inForce
}

// Original returns the ruling that a chain of undos began with, which for any
// other action is the ruling itself.
func (r *Rules) Original(ruling Ruling) Ruling {
	for ruling.Action == Undo && ruling.Undoes <= uint64(len(r.Rulings)) {
		ruling = r.Rulings[ruling.Undoes-1]
	}
	return ruling
}

// Muted returns the reporters whose reports do not count, sorted.
func (r *Rules) Muted() []string {
	var muted []string
	for _, ruling := range r.InForce() {
		if ruling.Action == Mute {
			muted = append(muted, ruling.Reporter)
		}
	}
	return set(muted)
}

// set returns the distinct strings of a list, sorted.
func set(list []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(list)))
}
