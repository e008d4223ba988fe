// Package ranking defines what crest publishes, as the API gives it.
package ranking

import "time"

// Ranking is one revision of one epoch's top events.
type Ranking struct {
	Epoch       int64      `json:"epoch"`
	Revision    int        `json:"revision"`
	EndsAt      time.Time  `json:"ends_at"`
	PublishedAt time.Time  `json:"published_at"`
	Complete    bool       `json:"complete"`
	Producers   []Producer `json:"producers"`
	Missing     []Missing  `json:"missing"`
	Events      []Event    `json:"events"`
	Changes     []Change   `json:"changes"`
	// InTransit counts the carried reports that it may lack, or whose senders it may count twice, while the hub passes them on.
	InTransit uint64 `json:"in_transit,omitempty"`
	// Provisional means that one node has worked it out from what it could reach, and that the hubs never publish it.
	Provisional bool `json:"provisional,omitempty"`
	// Moved gives the reports that it counts for another event than the last ranking that counted them did, the largest move first.
	Moved []Move `json:"moved,omitzero"`
	// MovedWithout are producers whose moves it lacks: it is counted from what they said before they went away.
	MovedWithout []string `json:"moved_without,omitempty"`
	// LastKnown lists the events that it lacks because cloudlets are missing, heaviest first.
	LastKnown []LastKnown `json:"last_known,omitempty"`
	// Totals weighs every report of trouble in the window, by the name of its kind.
	Totals map[string]Total `json:"totals,omitzero"`
	// Unresolved lists groups of reports that are as heavy as a ranked event,
	// but that the step could neither make an event of nor tell apart.
	Unresolved []Unresolved `json:"unresolved,omitempty"`
	// District is set in a district's own ranking, which has Reaching and no Totals.
	District string     `json:"district,omitempty"`
	Reaching []Reaching `json:"reaching,omitempty"`
	// Districts is set only as the ledger keeps a revision. Readers get each as a ranking of its own.
	Districts []District `json:"districts,omitempty"`
	// Query is set in a ranking on demand, which is about this epoch and revision but is never committed.
	Query *Query `json:"query,omitempty"`
}

// LacksNothing is what Complete must say in a ranking that the hubs publish.
func (r *Ranking) LacksNothing() bool { return len(r.Missing) == 0 && r.InTransit == 0 }

// Move is a number of reports that have changed events.
type Move struct {
	From    string `json:"from"`
	To      string `json:"to"`
	Reports uint64 `json:"reports"`
}

// Total counts the reports of one kind, and those of them that ranked events count.
type Total struct {
	Reports uint64 `json:"reports"`
	Ranked  uint64 `json:"ranked"`
	// Closed counts those that a resolve or mark-false closed, or that add nothing because their senders' own are closed.
	Closed uint64 `json:"closed,omitempty"`
}

// Producer is a cloudlet whose reports up to Cut the ranking counts.
type Producer struct {
	ID  string `json:"id"`
	Cut uint64 `json:"cut"`
}

// Reason says why a cloudlet is missing.
type Reason string

// The reasons for being missing.
const (
	Unreachable Reason = "unreachable"
	Late        Reason = "late"
	Budget      Reason = "budget"
	Clock       Reason = "clock"
	DataLost    Reason = "data-lost"
)

// Missing is a cloudlet none of whose reports the ranking counts.
type Missing struct {
	ID     string    `json:"id"`
	Reason Reason    `json:"reason"`
	Since  time.Time `json:"since"`
}

// Event is a ranked event.
type Event struct {
	Rank      int    `json:"rank"`
	ID        string `json:"id"`
	Score     uint64 `json:"score"`
	Reporters uint64 `json:"reporters"`
	// Disputed counts the reporters whose newest word denies the event or says that it is over.
	Disputed uint64 `json:"disputed"`
	// Cloudlets is how many of the producers hold a report of the event.
	Cloudlets int   `json:"cloudlets"`
	Trend     Trend `json:"trend"`
	Description
	Photos []Photo `json:"photos"`
}

// Trend compares an event's score with its score in the epoch before.
type Trend string

// The trends. New means that the event was not ranked in the epoch before, and
// Unknown that an outage, a merge or a split leaves nothing like it to compare with.
const (
	New     Trend = "new"
	Rising  Trend = "rising"
	Steady  Trend = "steady"
	Falling Trend = "falling"
	Unknown Trend = "unknown"
)

// Description says what and where an event is.
type Description struct {
	Kind string `json:"kind"`
	// Kinds lists all the event's main kinds, Kind first.
	Kinds    []string  `json:"kinds,omitempty"`
	Title    string    `json:"title"`
	Location *Location `json:"location"`
	// District is the ID of its home, if it has one.
	District string `json:"district,omitempty"`
	// Place is the nearest place in the gazetteer, if one is near.
	Place string `json:"place,omitempty"`
	// ExtentM is the radius around Location that holds the event, allowing for the error of a rough position.
	ExtentM int64 `json:"extent_m"`
	// Area is the ground that a wide event covers. A compact one has none.
	Area []Circle `json:"area,omitempty"`
	// Densest are the parts of a very wide event that have the most reports, the heaviest first.
	Densest []Core `json:"densest,omitempty"`
	// FirstSeen is the end of the epoch in which the event was founded. A cloudlet does not know that of the hubs' events.
	FirstSeen time.Time `json:"first_seen,omitzero"`
	// Names are the other names that the event goes by.
	Names []string `json:"names,omitempty"`
}

// Location is a position in degrees.
type Location struct {
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
}

// Circle is a part of an event's area.
type Circle struct {
	Location
	RadiusM int64 `json:"radius_m"`
}

// Core is a part of an event's area where its reports are dense.
type Core struct {
	Circle
	// Percent is its estimated share of the event's pinned reports.
	Percent int `json:"percent"`
	// Place is the nearest place in the gazetteer, if one is near.
	Place string `json:"place,omitempty"`
}

// Photo is a preview that the hub holds.
type Photo struct {
	URL string `json:"url"`
}

// ChangeType is a sort of announcement.
type ChangeType string

// The sorts of announcement.
const (
	Merge  ChangeType = "merge"  // From: every part; To: the survivor
	Split  ChangeType = "split"  // From: the whole; To: every part, the one that keeps the ID first
	Ruling ChangeType = "ruling" // a ruling took effect; From: the events that it names
	Rules  ChangeType = "rules"  // the rules file or the gazetteer changed
	// Belated is announced by a revision or a late epoch. To: the events that it
	// brought into the past ranking of Epoch.
	Belated ChangeType = "late"
	// Restore says that the hubs went back to an older ledger. Note: what was lost.
	Restore ChangeType = "restore"
)

// Change is an announcement. Seq counts them from 1, without a gap.
type Change struct {
	Seq   uint64     `json:"seq"`
	Epoch int64      `json:"epoch"`
	Type  ChangeType `json:"type"`
	From  []string   `json:"from,omitempty"`
	To    []string   `json:"to,omitempty"`
	// Ruling is the Seq of the ruling that caused the change, Action its
	// action and By its author.
	Ruling uint64 `json:"ruling,omitempty"`
	Action string `json:"action,omitempty"`
	By     string `json:"by,omitempty"`
	// Note says why a ruling could not be carried out, no longer holds or holds again. Outcome tells which.
	Note string `json:"note,omitempty"`
}

// Unresolved is a guard that was not proved lighter than the last ranked event.
type Unresolved struct {
	// Guard is the guard's key, "more" when there are too many to list, or
	// "unexamined" for all the unmatched reports that the links could not carry.
	Guard    string    `json:"guard"`
	Score    uint64    `json:"score"`
	Name     string    `json:"name,omitempty"`
	Location *Location `json:"location,omitempty"`
}
