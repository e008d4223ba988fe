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
	// Restores gives each part the owner and ticket that it had before they were last set. Owner and Ticket then only name them for the history.
	Restores bool `json:"restores,omitempty"`
	// Review is set if it closes the incident.
	Review *Review `json:"review,omitempty"`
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
	// EarlierSteps counts those of its history that an ended operation has kept.
	EarlierSteps int `json:"earlier_steps,omitempty"`
	// Charges, unless nil, are those that an ended operation has left it. The handling's Owner and Ticket then only name them for the history.
	Charges Charges `json:"charges,omitempty"`
}

// ReportPrefix starts the ID of a responder's report, which is no event and is never merged or split.
const ReportPrefix = "R-"

// IsReport reports whether an ID is that of a responder's report.
func IsReport(id string) bool { return strings.HasPrefix(id, ReportPrefix) }

// What a step of a history is, unless it is the action of a closing or of its undo.
const (
	Ranked   = "ranked"
	Returned = "returned"
	Handled  = "handled"
	Merged   = "merged"
	Parted   = "parted"
	Lapsed   = "lapsed"
)

// Step is a part of an incident's history.
type Step struct {
	// ID is the same in every history that has the step.
	ID   string `json:"id"`
	What string `json:"what"`
	Handling
	inherited bool
}

// Sighting says when an event was in a ranking.
type Sighting struct {
	span
	returns []comeback
}

// span is the part of a Sighting that has a fixed size. first is in Unix nanoseconds.
type span struct{ first, lastEpoch int64 }

// comeback is a ranking that listed an event after a whole window, and so with only new reports, or with too many for its Review. At is in Unix nanoseconds.
type comeback struct {
	Epoch, At int64
	// Unwatched means that no ranking lacked it, since the hubs published none. It reopens only what no Review can.
	Unwatched bool
}

// And returns the sighting after a ranking of an epoch has listed the event.
func (s Sighting) And(epoch int64, published time.Time, window int) Sighting {
	if s.first == 0 {
		s.first = nanos(published)
	} else if window != rules.WindowAll && epoch-s.lastEpoch > int64(window) {
		s.returns = append(slices.Clip(s.returns), comeback{Epoch: epoch, At: nanos(published)})
	}
	s.lastEpoch = max(s.lastEpoch, epoch)
	return s
}

// Closing is a ruling that resolves an event or marks it false, whether or not it still holds.
type Closing struct {
	rules.Ruling
	// Undos are those of it, and of each other.
	Undos []Turn
}

// Turn is a ruling, and whether it leaves a Closing in force.
type Turn struct {
	rules.Ruling
	InForce bool
}

// ClosingsOf returns all that were ever made.
func ClosingsOf(r *rules.Rules) (all []Closing) {
	places, chains := map[uint64]int{}, map[uint64][]rules.Ruling{}
	for _, ruling := range r.Rulings {
		first := r.Original(ruling)
		if !first.Action.Closes() {
			continue
		}
		if chains[first.Seq] = append(chains[first.Seq], ruling); first.Seq == ruling.Seq {
			places[first.Seq], all = len(all), append(all, Closing{Ruling: ruling})
			continue
		}
		chain, c := rules.Rules{Rulings: chains[first.Seq]}, &all[places[first.Seq]]
		c.Undos = append(c.Undos, Turn{ruling, chain.InForce()[0].Seq == first.Seq})
	}
	return all
}

// Announcement is a change, and when its ranking was published.
type Announcement struct {
	ranking.Change
	At time.Time
}

// Record is what incidents are made from.
type Record struct {
	Sightings map[string]Sighting
	Handlings []Handling
	Closings  []Closing
	Changes   []Announcement
	// PresentID follows an event's merges.
	PresentID func(event string) string
}

// Incident is one event, with any that have been merged into it.
type Incident struct {
	ID     string `json:"id"`
	Status Status `json:"status"`
	// If a merge has left it several owners, Owner and Ticket name them all, and Charges says which belong together.
	Owner   string  `json:"owner"`
	Ticket  string  `json:"ticket"`
	Charges Charges `json:"charges,omitempty"`
	// Pinned keeps it above the ranking, and Verified means that a commander vouches for it.
	Pinned   bool `json:"pinned"`
	Verified bool `json:"verified"`
	// If it was never ranked, LastEpoch is 0, FirstRanked is when it became an incident, and only About describes it.
	FirstRanked time.Time `json:"first_ranked"`
	LastEpoch   int64     `json:"last_epoch"`
	About       *Subject  `json:"-"`
	// District is its home among the districts in force. Only a Book gives it.
	District string `json:"district,omitempty"`
	// Height is the greatest of its parts'. Only a Book gives it, and only of what this release has ranked.
	Height Height `json:"-"`
	// LastStep is that of its last ranking, or 0. Only Story.HomeOf is given it.
	LastStep uint64 `json:"-"`
	// Events are its parts, the last ranked first.
	Events []string `json:"events"`
	// Version is the length of its History, which has the oldest step first, with any EarlierSteps.
	Version int    `json:"version"`
	History []Step `json:"history,omitempty"`
	// pinnedAt is zero unless it is pinned.
	pinnedAt time.Time
	// review is nil unless handlings keep it closed.
	review *Review
}

// HandledSince returns the last word of a person that someone who read an earlier Version may not have seen, or nil.
// A merge since then may have brought in any. So may a restore, which leaves the reader's version ahead of the incident's.
func (in *Incident) HandledSince(version int) *Step {
	version -= max(in.Version-len(in.History), 0)
	unseen := in.History[min(max(version, 0), len(in.History)):]
	if version > len(in.History) || slices.ContainsFunc(unseen, func(s Step) bool { return s.What == Merged }) {
		unseen = in.History
	}
	for i := range slices.Backward(unseen) {
		if unseen[i].What == Handled {
			return &unseen[i]
		}
	}
	return nil
}

// All returns the incidents, the pinned ones first, and then the last ranked.
func (r *Record) All() (all []Incident) {
	var events []string
	parts, replayed := map[string][]string{}, r.replay()
	for event, own := range replayed.parts {
		if own.first != nil {
			events = append(events, event)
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
		all[i].sumUp(parts[all[i].ID], replayed)
	}
	slices.SortStableFunc(all, func(a, b Incident) int { return b.pinnedAt.Compare(a.pinnedAt) })
	return all
}

func compareIDs(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

func (in *Incident) sumUp(events []string, p *replay) {
	sum, steps, wholes := p.sumOf(events), history{}, map[string]bool{}
	in.Events, in.Status, in.Verified, in.About, in.FirstRanked = events, sum.given, sum.verified, sum.about, sum.first.At
	in.SetCharges(sum.charges)
	if in.Status == Closed {
		in.review = p.reviewOf(events)
	}
	if sum.pin != nil {
		in.Pinned, in.pinnedAt = true, sum.pin.At
	}
	for _, event := range events {
		wholes[p.merges.whole(event)] = true
	}
	for whole := range wholes {
		steps.include(p.histories[whole])
	}
	for _, step := range slices.SortedFunc(maps.Values(steps), byTime) {
		shown := *step
		in.Version += cmp.Or(step.About, &Subject{}).EarlierSteps
		shown.About, shown.Review = nil, nil
		in.History = append(in.History, shown)
	}
	in.Version += len(in.History)
}
