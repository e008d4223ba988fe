// Package incident keeps each event that was ever ranked or pinned, and each responder's report, in sight until a person closes it.
//
// An incident is a function of the hubs' record, so it follows merges and splits, and their undoing. In doubt, it is open.
package incident

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// Status is how far the work on an incident has come.
type Status string

// The statuses, in the order of the work.
const (
	Open     Status = "open"
	Assigned Status = "assigned"
	OnScene  Status = "on-scene"
	Closed   Status = "closed"
)

// Statuses lists them in that order.
var Statuses = []Status{Open, Assigned, OnScene, Closed}

// UnmarshalText refuses an unknown status.
func (s *Status) UnmarshalText(text []byte) error {
	if *s = Status(text); !slices.Contains(Statuses, *s) {
		return fmt.Errorf("there is no status %q; use open, assigned, on-scene or closed", text)
	}
	return nil
}

// Handling is a commander's word on an incident. What it leaves empty or nil stays as it was.
type Handling struct {
	// Events are the parts that the incident had.
	Events   []string `json:"events"`
	Status   Status   `json:"status,omitempty"`
	Owner    *string  `json:"owner,omitempty"`
	Ticket   *string  `json:"ticket,omitempty"`
	Pinned   *bool    `json:"pinned,omitempty"`
	Verified *bool    `json:"verified,omitempty"`
	// About makes an incident of what no ranking has listed.
	About *Subject  `json:"about,omitempty"`
	Note  string    `json:"note,omitempty"`
	By    string    `json:"by,omitempty"`
	At    time.Time `json:"at"`
}

// Subject is an event as it was when it was pinned, or a responder's report.
type Subject struct {
	ranking.Description
	// Text is the responder's.
	Text string `json:"text,omitempty"`
}

// ReportPrefix starts the ID of a responder's report, which is no event and is never merged or split.
const ReportPrefix = "R-"

// IsReport reports whether an ID is that of a responder's report.
func IsReport(id string) bool { return strings.HasPrefix(id, ReportPrefix) }

// What a step of a history is, unless it is a closing ruling's action.
const (
	Ranked   = "ranked"
	Returned = "returned"
	Handled  = "handled"
)

// Step is a part of an incident's history.
type Step struct {
	What string `json:"what"`
	Handling
}

// Sighting says when an event was in a ranking.
type Sighting struct {
	// These are in Unix nanoseconds. returned, unless zero, is when it last came back after a whole window, and so with only new reports.
	first, returned int64
	lastEpoch       int64
}

// And returns the sighting after a ranking of an epoch has listed the event.
func (s Sighting) And(epoch int64, published time.Time, window int) Sighting {
	return s.and(epoch, nanos(published), window)
}

func (s Sighting) and(epoch, published int64, window int) Sighting {
	if s.first == 0 {
		s.first = published
	} else if window != rules.WindowAll && epoch-s.lastEpoch > int64(window) {
		s.returned = published
	}
	s.lastEpoch = max(s.lastEpoch, epoch)
	return s
}

// Record is what incidents are made from.
type Record struct {
	Sightings map[string]Sighting
	Handlings []Handling
	// Closings are the rulings that resolve an event or mark it false, and still hold.
	Closings []rules.Ruling
	Changes  []ranking.Change
	Settings rules.Settings
	// PresentID follows an event's merges.
	PresentID func(event string) string
}

// Incident is one event, with any that have been merged into it.
type Incident struct {
	ID     string `json:"id"`
	Status Status `json:"status"`
	Owner  string `json:"owner"`
	Ticket string `json:"ticket"`
	// Pinned keeps it above the ranking, and Verified means that a commander vouches for it.
	Pinned   bool `json:"pinned"`
	Verified bool `json:"verified"`
	// If it was never ranked, LastEpoch is 0, FirstRanked is when it became an incident, and only About describes it.
	FirstRanked time.Time `json:"first_ranked"`
	LastEpoch   int64     `json:"last_epoch"`
	About       *Subject  `json:"-"`
	// District is its home when it was last ranked. Only a Book gives it.
	District string `json:"district,omitempty"`
	// Events are its parts, the last ranked first.
	Events []string `json:"events"`
	// Version is the length of its History, which has the oldest step first.
	Version int    `json:"version"`
	History []Step `json:"history,omitempty"`
}

// All returns the incidents, the pinned ones first, and then the last ranked.
func (r *Record) All() (all []Incident) {
	parts, steps, events := map[string][]string{}, r.steps(), slices.Collect(maps.Keys(r.Sightings))
	for _, h := range r.Handlings {
		if h.About != nil {
			events = append(events, h.Events...)
		}
	}
	newestFirst := func(a, b string) int {
		return cmp.Or(cmp.Compare(r.Sightings[b].lastEpoch, r.Sightings[a].lastEpoch), compareIDs(a, b))
	}
	slices.SortFunc(events, newestFirst)
	for _, event := range slices.Compact(events) {
		id := event
		if !IsReport(event) {
			id = r.PresentID(event)
		}
		if parts[id] = append(parts[id], event); len(parts[id]) == 1 {
			all = append(all, Incident{ID: id, LastEpoch: r.Sightings[event].lastEpoch})
		}
	}
	for i := range all {
		all[i].sumUp(parts[all[i].ID], steps)
	}
	slices.SortStableFunc(all, func(a, b Incident) int { return b.pinnedAt().Compare(a.pinnedAt()) })
	return all
}

func compareIDs(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// pinnedAt is zero unless it is pinned.
func (in *Incident) pinnedAt() (at time.Time) {
	for _, step := range in.History {
		if in.Pinned && step.Pinned != nil {
			at = step.At
		}
	}
	return at
}

// sumUp gives an incident the status of its least advanced part, and the last owner and ticket of any. It is pinned or verified if any part is.
func (in *Incident) sumUp(events []string, steps map[string][]*Step) {
	var history []*Step
	in.Events, in.Status = events, Closed
	for _, event := range events {
		status, pinned, verified := Open, new(false), new(false)
		for _, step := range steps[event] {
			pinned, verified = cmp.Or(step.Pinned, pinned), cmp.Or(step.Verified, verified)
			if status = cmp.Or(step.Status, status); !slices.Contains(history, step) {
				history = append(history, step)
			}
		}
		in.Pinned, in.Verified = in.Pinned || *pinned, in.Verified || *verified
		in.Status = Statuses[min(slices.Index(Statuses, in.Status), slices.Index(Statuses, status))]
	}
	slices.SortStableFunc(history, byTime)
	for _, step := range history {
		in.Owner, in.Ticket, in.History = *cmp.Or(step.Owner, &in.Owner), *cmp.Or(step.Ticket, &in.Ticket), append(in.History, *step)
		in.About, in.History[len(in.History)-1].About = cmp.Or(in.About, step.About), nil
		if (step.What == Ranked || step.About != nil) && in.FirstRanked.IsZero() {
			in.FirstRanked = step.At
		}
	}
	in.Version = len(history)
}

func byTime(a, b *Step) int { return a.At.Compare(b.At) }

// steps returns each event's history.
func (r *Record) steps() map[string][]*Step {
	steps := map[string][]*Step{}
	add := func(what string, h Handling) {
		step := &Step{what, h}
		for _, event := range h.Events {
			steps[event] = append(steps[event], step)
		}
	}
	for event, seen := range r.Sightings {
		if add(Ranked, Handling{Events: []string{event}, At: timeOf(seen.first)}); seen.returned != 0 {
			add(Returned, Handling{Events: []string{event}, At: timeOf(seen.returned)})
		}
	}
	for _, h := range r.Handlings {
		add(Handled, h)
	}
	for _, c := range r.Closings {
		add(string(c.Action), Handling{Events: r.partsBefore(c.FromEpoch, c.Events), Status: Closed, Note: c.Note, By: c.By, At: c.At})
	}
	handed := map[*Step]*Step{}
	for _, change := range r.Changes {
		if change.Type == ranking.Split && len(r.Handlings) > 0 {
			r.handDown(change, steps, handed)
		}
	}
	for _, history := range steps {
		slices.SortStableFunc(history, byTime)
		reopenOnReturn(history)
	}
	return steps
}

func reopenOnReturn(history []*Step) {
	status := Open
	for _, step := range history {
		if step.What == Returned && status == Closed {
			step.Status = Open
		}
		status = cmp.Or(step.Status, status)
	}
}

// partsBefore adds to some events those that were merged into them before an epoch, and not split off again by then.
func (r *Record) partsBefore(epoch int64, events []string) []string {
	parts, splitOff := slices.Clone(events), map[string]bool{}
	isPart := func(event string) bool { return slices.Contains(parts, event) }
	for _, change := range slices.Backward(r.Changes) {
		switch {
		case change.Epoch >= epoch:
		case change.Type == ranking.Split && slices.ContainsFunc(change.From, isPart):
			for _, event := range change.To {
				splitOff[event] = true
			}
		case change.Type == ranking.Merge && slices.ContainsFunc(change.To, isPart):
			parts = append(parts, slices.DeleteFunc(slices.Clone(change.From), func(event string) bool { return isPart(event) || splitOff[event] })...)
		}
	}
	return parts
}

// handDown gives the new parts of a split what was said of the whole, but for its status and its verification. A part that an undo gives back has its own history.
// handed gives the one form in which each word is handed down, so that no history grows when events split from each other by turns.
func (r *Record) handDown(split ranking.Change, steps map[string][]*Step, handed map[*Step]*Step) {
	whole := r.partsBefore(split.Epoch, split.From)
	for _, event := range whole {
		for _, step := range steps[event] {
			if step.What != Handled || step.At.After(r.Settings.End(split.Epoch)) {
				continue
			}
			if handed[step] == nil {
				inherited := *step
				inherited.Status, inherited.Verified, inherited.About = "", nil, nil
				handed[step], handed[&inherited] = &inherited, &inherited
			}
			for _, part := range split.To {
				hasIt := slices.ContainsFunc(steps[part], func(own *Step) bool { return handed[own] == handed[step] })
				if !slices.Contains(whole, part) && !hasIt {
					steps[part] = append(steps[part], handed[step])
				}
			}
		}
	}
}
