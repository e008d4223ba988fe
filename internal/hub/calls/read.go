package calls

import (
	"errors"
	"slices"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// Errors that callers tell apart.
var (
	ErrNotFound  = errors.New("there is no such call; take an ID from /v1/calls")
	ErrBadPage   = errors.New(`"after" must be the "next" of an earlier page`)
	ErrStalePage = errors.New(`this "after" is too old; ask for the first page again`)
)

// Patience is how long a request waits for the index to catch up with the ledger.
const Patience = 3 * time.Second

// Row is one scene. Its Message is the first call, or that call's correction, with the household's best place and its contact.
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
	// LatestText is the newest that anyone has said, unless that is Text.
	LatestText string `json:"latest_text"`
	// SameSender lists the other rows that the same device has last called about, which may be of the same household.
	SameSender []string `json:"same_sender,omitempty"`
	// Follows, in a row that began without a call, is the row of the call that its device had made.
	Follows string `json:"follows,omitempty"`
	// SenderCalls is only in a row that is asked for by itself.
	SenderCalls *SenderCalls `json:"sender_calls,omitempty"`
	// Contacts has those of all the messages that the row quotes, and of the call that they follow.
	Contacts []string `json:"-"`
	// Decision is the last that a commander made. A new call may have opened the scene since.
	Decision *Decision `json:"decision,omitempty"`
	// Version is the length of the scene's history, and History holds a part of that, newest first.
	Version int    `json:"version"`
	History []Past `json:"history"`

	listed string
}

// Relocate moves a row whose position was looked up in an earlier gazetteer.
func (row *Row) Relocate(places *rules.Gazetteer) {
	if row.listed == "" || row.Location == nil {
		return
	}
	if at := relocate(places, row.listed, geo.FromDegrees(row.Location.Lat, row.Location.Lon)); at != nil {
		row.Location = locationOf(*at)
	} else {
		row.Location, row.PrecisionM = nil, 0
	}
}

// SenderCalls says what a decision on all of a device's scenes would cover.
type SenderCalls struct {
	// NotClosed counts them as they stood at the Counts.Version that is SeenAll.
	NotClosed int    `json:"not_closed"`
	SeenAll   uint64 `json:"seen_all"`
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
	// Corrects means that a follow-up replaces an earlier message.
	Corrects bool `json:"corrects,omitempty"`
	// Replaced means that its sender has since corrected the message, or taken it back.
	Replaced bool `json:"replaced,omitempty"`
	// More counts the calls that travelled with the message only as a number.
	More     int       `json:"more,omitempty"`
	Decision *Decision `json:"decision,omitempty"`
}

// Decision says who set a state.
type Decision struct {
	State call.State `json:"state"`
	access.Act
}

// Row returns one scene, with up to limit items of its history, from the version `through` back.
func (r *Register) Row(id string, through, limit int) (row Row, err error) {
	err = r.view(func(x index) error {
		sc := x.named(idName(id))
		if sc == nil {
			return r.unknown()
		}
		row = x.rowOf(sc, through, limit)
		if limit > 0 && !sc.shared() {
			row.SenderCalls = x.senderCalls(sc.Sender)
		}
		return nil
	})
	return row, err
}

func (x index) senderCalls(sender uint64) *SenderCalls {
	var at head
	x.getJSON(key(headTable), &at)
	all := &SenderCalls{SeenAll: at.Counts.Version}
	for sc := range x.scenesOf(sender) {
		if !sc.shared() && sc.State != call.Closed {
			all.NotClosed++
		}
	}
	return all
}

func (x index) rowOf(sc *scene, through, limit int) Row {
	var contacts []string
	read := map[int]Past{}
	past := func(n int) Past {
		p, known := read[n]
		if !known {
			p = x.past(sc, n)
			read[n] = p
		}
		if p.Message != nil && p.Contact != "" && !slices.Contains(contacts, p.Contact) {
			contacts = append(contacts, p.Contact)
		}
		return p
	}
	first := past(sc.First)
	row := Row{
		ID: sc.ID, State: sc.State, Message: *first.Message, Crowd: sc.Crowd, Reporters: sc.Reporters, Calls: sc.Calls,
		Updated: time.Unix(int64(sc.Last), 0).UTC(), Cleared: sc.Cleared, AllClear: sc.Cleared >= sc.Reporters, Flood: sc.Flood, Version: sc.History, History: []Past{},
	}
	row.Place, row.listed = past(sc.Placed).Place, sc.Listed
	if row.Name = past(sc.Named).Name; sc.Contact != 0 {
		row.Contact = past(sc.Contact).Contact
	}
	if sc.Latest != 0 && past(sc.Latest).Text != row.Text {
		row.LatestText = past(sc.Latest).Text
	}
	if !sc.shared() {
		row.SameSender = x.sameSender(sc, first.Reporter)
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
	if sc.Quotes != 0 { // its words may repeat the contact of that scene's call
		followed := x.rowOf(x.scene(sc.Quotes), 0, 0)
		row.Follows, contacts = followed.ID, append(contacts, followed.Contacts...)
	}
	row.Contacts = contacts
	return row
}

// sameSender returns the IDs of a device's other newest rows, and of those that follow this one.
func (x index) sameSender(sc *scene, reporter string) (ids []string) {
	numbers := slices.Concat(x.sender(sc.Sender).scenes, x.followers(sc.number))
	if doubt := x.named(doubtName(reporter)); doubt != nil {
		numbers = append(numbers, doubt.number)
	}
	for i, number := range numbers {
		if number != sc.number && !slices.Contains(numbers[:i], number) {
			ids = append(ids, x.scene(number).ID)
		}
	}
	return ids
}

func pastOf(producer string, c *call.Call) Past {
	m := &Message{Producer: producer, Seq: c.Seq, Received: c.Received, Text: c.Text, Kind: c.Kind, Reporter: c.Sender(), Contact: c.Contact}
	if m.Name = c.Place; c.PrecisionM > 0 {
		m.Location, m.PrecisionM, m.AtCloudlet = locationOf(c.At), int64(c.PrecisionM), c.AtSite
	}
	return Past{Says: c.Says.String(), Message: m, Corrects: c.Says == call.FollowUp && c.Corrects != 0, More: c.More}
}

func locationOf(p geo.Point) *ranking.Location {
	lat, lon := p.Degrees()
	return &ranking.Location{Lat: lat, Lon: lon}
}
