// Package catalog holds the events that Step knows, and decides which of them
// a report belongs to.
package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strconv"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// ID names an event for ever. A lower ID is an older event.
type ID uint64

func (id ID) String() string {
	if id.Provisional() {
		return id.provisionalString()
	}
	return "E-" + strconv.FormatUint(uint64(id), 10)
}

// ParseID reads what ID.String wrote.
func ParseID(s string) (ID, error) {
	id, err := parseID(s)
	if err != nil || id == 0 || id.String() != s {
		return 0, fmt.Errorf("%q is not an event ID: write it as the ranking does, such as E-142", s)
	}
	return id, nil
}

// Catalog is the state that one step hands to the next. Its zero value is the
// empty catalog, and all but its Register survives a round trip through JSON.
type Catalog struct {
	// Events are the live events, by rising ID.
	Events []Event `json:"events,omitempty"`
	// Faded are the latest events to have left those, by rising ID. Each gets its ID back if it returns.
	Faded []Event `json:"faded,omitempty"`
	// Placeholders are exact points that many unrelated reports give, such as a
	// form's default. A pin on one says nothing.
	Placeholders []geo.Point `json:"placeholders,omitempty"`
	// LastID is the highest ID ever given.
	LastID ID `json:"last_id"`
	// Merged gives, for each event that was lately merged away, the one that took it in.
	Merged map[ID]ID `json:"merged,omitempty"`
	// Register holds the earlier faded and merged events, and Retired what the step has just added to it.
	Register *Register `json:"-"`
	Retired  []Record  `json:"retired,omitempty"`
	// Heard holds the Seq of every ruling that has been announced, rising.
	Heard []uint64 `json:"heard,omitempty"`
	// Waiting holds the Seq of each split that waits for a missing cloudlet's reports.
	Waiting []uint64 `json:"waiting,omitempty"`
	// Awaited gives each of those the outline that its event had when it began to wait.
	Awaited map[uint64]Disc `json:"awaited,omitempty"`
	// Orders are the rulings on events that are in force, by rising Seq, and Undone those that were.
	Orders []Order `json:"orders,omitempty"`
	Undone []Order `json:"undone,omitempty"`
	// Returned holds the Seq of each closing whose event has been ranked again, rising.
	Returned []uint64 `json:"returned,omitempty"`
	// AbsentSince gives each witness that is missing the epoch in which it was first missed.
	AbsentSince map[string]int64 `json:"absent_since,omitempty"`

	// kept is set by ForReading.
	kept *kept
}

// Event is what the evidence says of one event. Its slices and maps are shared between
// catalogs, so they are replaced and never changed.
type Event struct {
	ID ID `json:"id"`
	// Kind is the main kind's name, or Other. Kinds are kept by name so that
	// they outlast a change of lexicon.
	Kind string `json:"kind"`
	// Also holds the other kinds that people report at the scene. Other among
	// them admits pinned reports that have neither a kind nor a name.
	Also []string `json:"also,omitempty"`
	// Main holds those of Also that a fair share of the reports have.
	Main []string `json:"main,omitempty"`
	// Shape is where the event's pins fall. It is empty for an event that is
	// known only by name.
	Shape []Disc `json:"shape,omitempty"`
	// ErrorM is how far from the middle of its shape the event may be, if precise pins have not placed it.
	ErrorM int64 `json:"error_m,omitempty"`
	// Densest are the parts of a very wide event that have the most reports, the heaviest first.
	Densest []Core `json:"densest,omitempty"`
	Names   []Name `json:"names,omitempty"`
	Reach   Reach  `json:"reach,omitzero"`
	// LogScore is roughly the logarithm to base 2 of its score, from 0 to MaxLogScore. Of
	// two events that fit a report, the heavier is the likelier.
	LogScore int64 `json:"heft,omitempty"`

	// Aliases are those that the gazetteer gave its names at the last review. Reports
	// that use one are read as using the name, until the gazetteer drops it.
	Aliases []string `json:"aliases,omitempty"`
	// Stale is true if the rules' words have changed since its reports were last seen.
	Stale bool `json:"stale,omitempty"`
	// Anchors identify a few of its reports, so that it can be found again however those are read.
	Anchors []byte `json:"anchors,omitempty"`
	// Borrowed are the names that the gazetteer has made one with its title since it got that.
	Borrowed []string `json:"borrowed,omitempty"`
	// Took holds the latest ranked events that new words merged into it. Each gets its ID back if it parts again.
	Took []Former `json:"took,omitempty"`
	// Joined holds, as they were before, itself and then the events that an alias makes one with it.
	// An event that an alias has only renamed holds itself alone.
	Joined []Event `json:"joined,omitempty"`
	// Witnesses gives the cloudlets that report it most, each with its estimated score. Witness makes the keys.
	Witnesses map[string]int64 `json:"witnesses,omitempty"`
	// LastHeard takes their place while it is faded, and only gives it a home.
	LastHeard map[string]int64 `json:"last_heard,omitempty"`
	// Unreported is true if the last review found none of its reports, and it is live only for a ruling's sake.
	Unreported bool `json:"unreported,omitempty"`
	// Placers is the most senders whose reports a review has seen in its shape, up to a few.
	Placers int `json:"placers,omitempty"`
	// Parting is true if the last review saw a part of it stand apart, and left the split to the next.
	Parting bool `json:"parting,omitempty"`

	// Called is the name that the title uses, as people write it.
	Called string `json:"called,omitempty"`
	// Topic is a word for its trouble: one of its kind's, or what people call an event of no known kind.
	// It tells the event's kind in a lexicon that lacks the old one.
	Topic string `json:"topic,omitempty"`
	// Height is what it was when it had the most reports.
	Height Height `json:"height,omitzero"`
	// Founded is the epoch that gave the ID.
	Founded int64 `json:"founded"`
	// FadedAt is the epoch in which a faded event left the live ones.
	FadedAt int64 `json:"faded_at,omitempty"`
	// LingersUntil, unless zero, is the epoch by which the reports that a faded event is known to have will have left the window.
	LingersUntil int64 `json:"lingers_until,omitempty"`
	// Published is true once the event has been in a ranking, or has been announced to hold the reports of one that has.
	Published bool `json:"published,omitempty"`
}

// Height is an event as it was at its heaviest. That is what its ID means.
type Height struct {
	// Mass is the value of its votes then, or zero if no step has noted it.
	Mass int64 `json:"mass"`
	// Kinds holds its Kind and then its Main ones.
	Kinds []string `json:"kinds"`
	// Guessed is true if few of its reports surely told of its Kind.
	Guessed bool `json:"guessed,omitempty"`
	// Ground is its outline, or nil if witnesses have not placed it.
	Ground *Disc `json:"ground,omitempty"`
}

// Former is an event that was merged away, with the key of the name in its title.
type Former struct {
	ID   ID     `json:"id"`
	Name string `json:"name"`
}

// LogScoreOf returns the LogScore of an event with a score.
func LogScoreOf(score int64) int64 { return min((lg(max(score, 1))+bit/2)/bit, MaxLogScore) }

// CrowdLogScore returns the least LogScore of an event with a crowd of witnesses. When few report, one household makes an event.
func CrowdLogScore(r *rules.Rules) int64 {
	const leastCrowd = 10
	return LogScoreOf(leastCrowd * int64(max(r.Settings.Window, 1)))
}

// Disc is a part of an event's shape.
type Disc struct {
	Centre  geo.Point `json:"centre"`
	RadiusM int64     `json:"radius_m"`
}

// Holds reports whether p is in d, or at most marginM outside.
func (d Disc) Holds(p geo.Point, marginM int64) bool {
	r := d.RadiusM + marginM
	return d.Centre.DistanceSquared(p) <= r*r
}

// Core is a part of an event's ground, with its share of the event's pins.
type Core struct {
	Disc
	Percent int `json:"percent"`
}

// Name is a name that an event goes by.
type Name struct {
	// Key is the normalised name, as in feature.Phrase.Names.
	Key string `json:"key"`
	// Text is how people write it, or empty if it is not worth showing.
	Text string `json:"text,omitempty"`
	// Recurs is true if other places go by the name too, so that a precise pin
	// elsewhere is likelier to be one of those than to be wrong.
	Recurs bool `json:"recurs,omitempty"`
	// Around is true if it names only the town or district that the event is in. It then
	// brings just those reports of the event's own trouble that give no other place.
	Around bool `json:"around,omitempty"`
	// Shared is true if other neighbourhoods use the name too. It then brings no report from afar, unless that gives the event's town.
	Shared bool `json:"shared,omitempty"`
	// Rarity is roughly the logarithm to base 2 of the event's reports for each that uses
	// the name, from 0 to MaxRarity. It tells the event that has a name from one that mentions it.
	Rarity int64 `json:"rarity,omitempty"`
}

// Reach says which cloudlets mean this event by its names, so that one name can
// serve in two towns.
type Reach struct {
	// Km is how far away they stand. Zero is any distance.
	Km int64 `json:"km,omitempty"`
	// NearKm, unless zero, is how far away those stand that tell of little else of its kind.
	NearKm int64 `json:"near_km,omitempty"`
	// Local is true of an event that is too light to be what other towns mean by a part of its name, or by one that recurs.
	Local bool `json:"local,omitempty"`
	// Shelter is true if it is what those within NearKm mean by "the shelter", although it is not at their cloudlet.
	Shelter bool `json:"shelter,omitempty"`
	// From is where they stand, for an event without a shape.
	From *geo.Point `json:"from,omitempty"`
}

// Find returns the live or faded entry of id, or nil.
func (c *Catalog) Find(id ID) *Event {
	for _, events := range [][]Event{c.Events, c.Faded} {
		if i, found := sort.Find(len(events), func(i int) int { return cmp.Compare(id, events[i].ID) }); found {
			return &events[i]
		}
	}
	return nil
}

// Absorb adds to e the kinds, shape, names and reach of other.
func (e *Event) Absorb(other *Event) {
	e.Also, e.Main = union(e.Also, other.Also), union(e.Main, other.Main)
	if other.Kind != e.Kind && other.Kind != Other {
		e.Also, e.Main = union(e.Also, []string{other.Kind}), union(e.Main, []string{other.Kind})
	}
	e.Shape, e.Names = union(e.Shape, other.Shape), withNames(e.Names, other.Names)
	if e.LogScore = max(e.LogScore, other.LogScore); other.Height.Mass > e.Height.Mass {
		e.Height = other.Height
	}
	home, otherHome := e.Home(), other.Home()
	if e.Reach.Km == 0 || other.Reach.Km == 0 || home == nil || otherHome == nil {
		e.Reach = Reach{}
		return
	}
	e.Reach.Km = max(e.Reach.Km, other.Reach.Km+home.Distance(*otherHome)/1000)
}

// Home returns the point that e's reach is measured from, or nil.
func (e *Event) Home() *geo.Point {
	if len(e.Shape) > 0 {
		return &e.Shape[0].Centre
	}
	return e.Reach.From
}

// withNames returns names followed by those of more that have new keys.
func withNames(names, more []Name) []Name {
	names = slices.Clip(names)
	for _, n := range more {
		if !slices.ContainsFunc(names, func(have Name) bool { return have.Key == n.Key }) {
			names = append(names, n)
		}
	}
	return names
}

// union returns a followed by what is new in b, without changing either.
func union[T comparable](a, b []T) []T {
	a = slices.Clip(a)
	for _, x := range b {
		if !slices.Contains(a, x) {
			a = append(a, x)
		}
	}
	return a
}
