package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Settings are the part of the rules that scoring depends on.
type Settings struct {
	EpochMs int64 `json:"epoch_ms"`
	// Window is 0 if reports never fade.
	Window int `json:"window"`
	K      int `json:"k"`
}

// Epoch returns the length of an epoch.
func (s Settings) Epoch() time.Duration { return time.Duration(s.EpochMs) * time.Millisecond }

// Edition names one revision of one epoch.
type Edition struct {
	Epoch    int64 `json:"epoch"`
	Revision int   `json:"revision"`
}

func (e Edition) String() string { return fmt.Sprintf("epoch %d revision %d", e.Epoch, e.Revision) }

func (e Edition) compare(other Edition) int {
	return cmp.Or(cmp.Compare(e.Epoch, other.Epoch), cmp.Compare(e.Revision, other.Revision))
}

// Ranking is an answer of /v1/rankings, without the photos, which may change.
type Ranking struct {
	Edition
	EndsAt      time.Time   `json:"ends_at"`
	PublishedAt time.Time   `json:"published_at"`
	Complete    bool        `json:"complete"`
	Producers   []Producer  `json:"producers"`
	Missing     []Missing   `json:"missing"`
	Events      []Event     `json:"events"`
	LastKnown   []LastKnown `json:"last_known,omitempty"`
	Changes     []Change    `json:"changes"`
	InTransit   uint64      `json:"in_transit,omitempty"`
	// Moved is nil in a release that gave none.
	Moved        []Move           `json:"moved,omitzero"`
	MovedWithout []string         `json:"moved_without,omitempty"`
	Totals       map[string]Total `json:"totals,omitempty"`
	Unresolved   []Unresolved     `json:"unresolved,omitempty"`
	// District is that of a district's ranking. The recorder puts those of the same revision in Districts.
	District  string    `json:"district,omitempty"`
	Districts []Ranking `json:"recorded_districts,omitempty"`
}

// Unresolved is a guard that a ranking could not prove lighter than its last event.
type Unresolved struct {
	Guard string `json:"guard"`
	Score uint64 `json:"score"`
	Name  string `json:"name,omitempty"`
}

// Counts reports whether the ranking lists the cloudlet among its producers.
func (r *Ranking) Counts(id string) bool {
	return slices.ContainsFunc(r.Producers, func(p Producer) bool { return p.ID == id })
}

// Reason returns why the cloudlet is missing, or "" if it is not.
func (r *Ranking) Reason(id string) string {
	for _, m := range r.Missing {
		if m.ID == id {
			return m.Reason
		}
	}
	return ""
}

// Revisable reports whether a cloudlet is missing only because it did not answer.
func (r *Ranking) Revisable() bool {
	return slices.ContainsFunc(r.Missing, func(m Missing) bool { return m.Reason == "unreachable" || m.Reason == "late" })
}

// Producer is a counted cloudlet. Only a Step gives Earlier, newest first, and
// Closed, which is its cut at the time of each ruling that closed an event.
type Producer struct {
	ID      string            `json:"id"`
	Cut     uint64            `json:"cut"`
	Earlier []uint64          `json:"earlier_cuts,omitempty"`
	Closed  map[uint64]uint64 `json:"closed_cuts,omitempty"`
	// RemembersFrom is the first step that its moves go by, unless that is as before.
	RemembersFrom int `json:"remembers_from,omitempty"`
}

// Missing is a cloudlet that is not counted.
type Missing struct {
	ID     string    `json:"id"`
	Reason string    `json:"reason"`
	Since  time.Time `json:"since"`
}

// DataLost is the reason given for a cloudlet that lost saved reports.
const DataLost = "data-lost"

// Event is a ranked event.
type Event struct {
	Rank      int       `json:"rank"`
	ID        string    `json:"id"`
	Score     uint64    `json:"score"`
	Reporters int       `json:"reporters"`
	Disputed  int       `json:"disputed"`
	Cloudlets int       `json:"cloudlets"`
	Kind      string    `json:"kind"`
	Title     string    `json:"title"`
	Trend     string    `json:"trend"`
	Location  *Location `json:"location"`
	District  string    `json:"district,omitempty"`
}

// Location is a position in degrees.
type Location struct {
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
}

// sceneAt returns the index of the scene within about 500 m of at, or -1.
func sceneAt(scenes []Scene, at *Location) int {
	const nearDegrees = 0.005
	return slices.IndexFunc(scenes, func(s Scene) bool { return math.Hypot(s.Lat-at.Lat, s.Lon-at.Lon) < nearDegrees })
}

// sceneIn returns the index of the scene that a text names, or -1.
func sceneIn(scenes []Scene, text string) int {
	return slices.IndexFunc(scenes, func(s Scene) bool { return strings.Contains(strings.ToLower(text), strings.ToLower(s.Name)) })
}

// sceneOf finds an event by its place, or by its title if it has none.
func sceneOf(scenes []Scene, at *Location, title string) int {
	if at == nil {
		return sceneIn(scenes, title)
	}
	return sceneAt(scenes, at)
}

// SceneOf returns the index of the scene that an event describes, or -1.
func (r *Record) SceneOf(e Event) int { return sceneOf(r.Scenes, e.Location, e.Title) }

// Change is an announcement.
type Change struct {
	Seq    uint64   `json:"seq"`
	Epoch  int64    `json:"epoch"`
	Type   string   `json:"type"`
	From   []string `json:"from,omitempty"`
	To     []string `json:"to,omitempty"`
	Ruling uint64   `json:"ruling,omitempty"`
	Note   string   `json:"note,omitempty"`
}

// Step is an entry of /v1/steps.
type Step struct {
	Index int    `json:"index"`
	Type  string `json:"type,omitempty"`
	Edition
	Rules     string     `json:"rules"`
	Producers []Producer `json:"producers"`
	// Rulings, Carried and Moving are those of its version of the rules.
	Rulings []Ruling  `json:"rulings,omitempty"`
	Carried []Carried `json:"carried,omitempty"`
	Moving  []Carried `json:"moving,omitempty"`
}

// Ranks reports whether the step gives a ranking.
func (s Step) Ranks() bool { return s.Type != "learn" }

// Ruling is a commander's decision. The hub gives Seq, At and FromEpoch.
type Ruling struct {
	Seq       uint64    `json:"seq,omitempty"`
	At        time.Time `json:"at,omitzero"`
	FromEpoch int64     `json:"from_epoch,omitempty"`
	Action    string    `json:"action"`
	By        string    `json:"by"`
	Note      string    `json:"note,omitempty"`
	Events    []string  `json:"events,omitempty"`
	Reporter  string    `json:"reporter,omitempty"`
	Lat       float64   `json:"lat,omitempty"`
	Lon       float64   `json:"lon,omitempty"`
	Undoes    uint64    `json:"undoes,omitempty"`
}

// The actions that the judge understands.
const (
	Merge     = "merge"
	Split     = "split"
	Mute      = "mute"
	Resolve   = "resolve"
	MarkFalse = "mark-false"
	Undo      = "undo"
)

// Lookup is an answer of /v1/events.
type Lookup struct {
	ID         string    `json:"id"`
	MergedInto string    `json:"merged_into,omitempty"`
	Title      string    `json:"title"`
	Location   *Location `json:"location"`
}

// Format is what a reader of a ranking's CSV, GeoJSON or CAP learns.
type Format struct {
	Name string
	Edition
	Complete bool
	Missing  []string
	// Events holds each event's ID and score, with a space between them.
	Events []string
}
