package calls

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"math"
	"slices"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// Errors that callers tell apart.
var (
	ErrNotFound = errors.New("there is no such call; take an ID from /v1/calls")
	ErrBadPage  = errors.New(`"after" must be the "next" of an earlier page`)
	ErrMissed   = errors.New("someone new has called about this scene, so nothing was changed; read it again")
)

// Patience is how long a request waits for the index to catch up with the ledger.
const Patience = 3 * time.Second

// mostScanned ends a page early, so that an area with few calls costs the hub no more than a tenth of a second.
const mostScanned = 300_000

// Row is one scene. Its Message is the first call, or that call's correction, with the scene's best place and newest contact.
type Row struct {
	ID    string     `json:"id"`
	State call.State `json:"state"`
	Message
	// Event is null for a scene that matches none.
	Event *string `json:"event"`
	// Crowd means that these are the calls about the event's own scene.
	Crowd     bool      `json:"crowd"`
	Reporters int       `json:"reporters"`
	Calls     int       `json:"calls"`
	Updated   time.Time `json:"updated"`
	// Cleared counts the reporters who have since given the all-clear or taken their call back, and AllClear means that all have.
	Cleared  int  `json:"cleared"`
	AllClear bool `json:"all_clear"`
	Flood    bool `json:"flood"`
	// Decision is the last that a commander made. A new call may have opened the scene since.
	Decision *Decision `json:"decision,omitempty"`
	// Version is the length of the scene's history, and History holds a part of that, newest first.
	Version int    `json:"version"`
	History []Past `json:"history"`
}

// Message is one report.
type Message struct {
	Producer string    `json:"producer"`
	Seq      uint64    `json:"seq"`
	Received time.Time `json:"received"`
	Text     string    `json:"text"`
	Kind     string    `json:"kind,omitempty"`
	Place
	Reporter string `json:"reporter,omitempty"`
	Contact  string `json:"contact,omitempty"`
}

// Place is where a call is.
type Place struct {
	Location   *ranking.Location `json:"location"`
	PrecisionM int64             `json:"precision_m,omitempty"`
	// AtCloudlet means that Location is only where the sender reported from.
	AtCloudlet bool   `json:"at_cloudlet,omitempty"`
	Name       string `json:"place,omitempty"`
}

// Past is a message or a decision.
type Past struct {
	Says string `json:"says,omitempty"`
	*Message
	// More counts the calls that travelled with the message only as a number.
	More     int       `json:"more,omitempty"`
	Decision *Decision `json:"decision,omitempty"`
}

// Decision says who set a state.
type Decision struct {
	State call.State `json:"state"`
	access.Act
}

// Query chooses a page of rows.
type Query struct {
	States []call.State
	// Box, unless zero, keeps the scenes in an area. One without a position lies at its cloudlet's Site, or failing that everywhere.
	Box  ranking.Box
	Site func(producer string) *geo.Point
	// Oldest puts those first that have waited longest.
	Oldest bool
	// After is the last page's next.
	After string
	Limit int
	// History is how much of each row's history to give.
	History int
}

// Page returns some rows, and what to ask for next, or "". Open scenes come first, those of floods last, and by default the newest first within each.
func (r *Register) Page(q Query) (rows []Row, next string, _ error) {
	after, err := hex.DecodeString(q.After)
	if err != nil || len(after) != 0 && (len(after) != len(key(linesTable, 0, 0)) || after[0] != linesTable) {
		return nil, "", ErrBadPage
	}
	rows, seen := []Row{}, 0
	err = r.view(func(x index) error {
		for line, state := range []call.State{call.Open, call.Acknowledged, call.Open, call.Closed} {
			prefix, start := key(linesTable, uint64(line)), after
			if !slices.Contains(q.States, state) || bytes.Compare(prefix, after[:min(len(after), len(prefix))]) < 0 {
				continue
			} else if !bytes.HasPrefix(after, prefix) {
				start = nil
			}
			for lines := range x.scan(prefix, start, q.Oldest) {
				if seen++; len(rows) == q.Limit || seen > mostScanned {
					next = hex.EncodeToString(lines.Key())
					return nil
				}
				if q.Box == (ranking.Box{}) || inBox(q.Box, listedAt(lines.Value(), q.Site)) {
					rows = append(rows, x.rowOf(x.sceneAt(lines.Value()), math.MaxInt, q.History))
				}
			}
		}
		return nil
	})
	return rows, next, err
}

func inBox(box ranking.Box, at *geo.Point) bool {
	if at == nil {
		return true
	}
	lat, lon := at.Degrees()
	west, east := box[0], box[2]
	return box[1] <= lat && lat <= box[3] && (west <= lon && lon <= east || west > east && (west <= lon || lon <= east))
}

// Row returns one scene, with up to limit items of its history, from the version `through` back.
func (r *Register) Row(id string, through, limit int) (row Row, err error) {
	err = r.view(func(x index) error {
		sc := x.named(idName(id))
		if sc == nil {
			return r.unknown()
		}
		row = x.rowOf(sc, through, limit)
		return nil
	})
	return row, err
}

// Decide sets a scene's state at every hub. The error may be ErrMissed.
func (r *Register) Decide(ctx context.Context, d call.Decision, at time.Time) error {
	check := func() error {
		if err := r.CatchUp(ctx, Patience); err != nil {
			return err
		}
		return r.view(func(x index) error {
			if r.recent.Load() != nil { // the whole index may put these calls in other scenes
				return ErrBehind
			}
			sc := x.named(idName(d.ID))
			if sc == nil {
				return ErrNotFound
			}
			if sc.State != d.State && d.Seen != 0 && d.Seen < sc.Alarmed {
				return ErrMissed
			}
			return nil
		})
	}
	// It is recorded even if it seems to change nothing, since this hub may be behind the others.
	if err := check(); err != nil {
		return err
	}
	if _, err := r.journal.AddCalls(&call.Entry{At: at.UTC(), Decision: &d}); err != nil {
		return err
	}
	return check()
}

func (x index) rowOf(sc *scene, through, limit int) Row {
	first := x.past(sc, sc.First)
	past := func(n int) Past {
		if n == sc.First {
			return first
		}
		return x.past(sc, n)
	}
	row := Row{
		ID: sc.ID, State: sc.State, Message: *first.Message, Crowd: sc.Crowd, Reporters: sc.Reporters, Calls: sc.Calls,
		Updated: time.Unix(int64(sc.Last), 0).UTC(), Cleared: sc.Cleared, AllClear: sc.Cleared >= sc.Reporters, Flood: sc.Flood, Version: sc.History, History: []Past{},
	}
	row.Place = past(sc.Placed).Place
	if row.Name = past(sc.Named).Name; sc.Contact != 0 {
		row.Contact = past(sc.Contact).Contact
	}
	if sc.Decision != 0 {
		row.Decision = past(sc.Decision).Decision
	}
	if sc.Event != 0 {
		row.Event = new(catalog.ID(sc.Event).String())
	}
	for n := min(through, sc.History); n > 0 && len(row.History) < limit; n-- {
		row.History = append(row.History, past(n))
	}
	return row
}

func pastOf(producer string, c *call.Call) Past {
	m := &Message{Producer: producer, Seq: c.Seq, Received: c.Received, Text: c.Text, Kind: c.Kind, Reporter: c.Sender(), Contact: c.Contact}
	if m.Name = c.Place; c.PrecisionM > 0 {
		m.Location, m.PrecisionM, m.AtCloudlet = locationOf(c.At), int64(c.PrecisionM), c.AtSite
	}
	return Past{Says: c.Says.String(), Message: m, More: c.More}
}

func locationOf(p geo.Point) *ranking.Location {
	lat, lon := p.Degrees()
	return &ranking.Location{Lat: lat, Lon: lon}
}
