package calls

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/model/scene"
	"crest/internal/step/address"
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

// Row is one household, or one crowd of bystanders. Its Message is the first call, or that call's correction, with the time of the first, the household's best place and its contact.
type Row struct {
	ID    string     `json:"id"`
	State call.State `json:"state"`
	Message
	// BeganAt is the cloudlet of its first message. A row without a position belongs to that one's district.
	BeganAt string `json:"-"`
	// Event is null for a row that matches none.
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
	// Real, in a drill, means that its sender has no part in the exercise.
	Real bool `json:"real,omitempty"`
	// Urgency orders the rows for triage, and Reasons say what makes it so high. Weigh sets them.
	Urgency int      `json:"urgency"`
	Reasons []string `json:"reasons"`
	// PleaChance, from 1 to call.MostPleaChance, says how likely a doubtful message is to be a plea.
	PleaChance uint8 `json:"plea_chance,omitempty"`
	// People and WaterCm are the most that any of its messages gives.
	People  int32 `json:"people,omitempty"`
	WaterCm int32 `json:"water_cm,omitempty"`
	// HasPhotos means that a message came with some. Others may have been added since.
	HasPhotos bool `json:"has_photos,omitempty"`
	// Owner has the call, or is "".
	Owner string `json:"owner"`
	// Ticket is its number in another system.
	Ticket string `json:"ticket,omitempty"`
	// Provisional means that a node shows it by itself. DecidedElsewhere means that someone has acted on it, and that this node has heard no more.
	Provisional      bool `json:"provisional,omitempty"`
	DecidedElsewhere bool `json:"decided_elsewhere,omitempty"`
	// Conflict means that decisions from the two sides of a cut are at odds, and that nobody has decided since.
	Conflict bool `json:"conflict,omitempty"`
	// Decisions has all that were made on it, the oldest first.
	Decisions []*Decision `json:"-"`
	// LatestText is the newest that anyone has said, unless that is Text.
	LatestText string `json:"latest_text"`
	// GravestText, in a row of a scene, is that of its gravest message, unless that is Text.
	GravestText string `json:"-"`
	// News, in a row of a scene, is nil unless it has a message that no commander has seen.
	News *News `json:"-"`
	// SameSender lists the other rows that the same device has last called about, which may be of the same household.
	SameSender []string `json:"same_sender,omitempty"`
	// Follows, in a row that began without a call, is the row of the call that its device had made.
	Follows string `json:"follows,omitempty"`
	// SenderCalls is only in a row that is asked for by itself.
	SenderCalls *SenderCalls `json:"sender_calls,omitempty"`
	// Contacts has those of all the messages that the row quotes, and of the call that they follow.
	Contacts []string `json:"-"`
	// Decision is the last that a commander made. A new call may have opened the row since.
	Decision *Decision `json:"decision,omitempty"`
	// Version counts the messages and decisions that the row has had, and Moved those that are in another row:
	// a late message has taken them there, or they may be about this household too.
	Version int `json:"version"`
	Moved   int `json:"moved,omitempty"`
	// VersionOf names the history that Version counts in. It is 0 at the hubs, unless the row has had news since a restore.
	VersionOf uint64 `json:"version_of,omitempty"`
	// History holds some of the rest, newest first. If it has any, it goes back to the oldest of a household's last 50 messages that no commander has seen.
	History []Past `json:"history"`

	listed string
	points int
	signs  plight.Signs
	ticked bool
	sender uint64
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

// SenderCalls says what a decision on all of a device's rows would cover.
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
	// CarriedFrom is the cloudlet that the sender reached, if that is not Producer.
	CarriedFrom string `json:"carried_from,omitempty"`
}

// Home returns the cloudlet that the sender reached.
func (m *Message) Home() string { return cmp.Or(m.CarriedFrom, m.Producer) }

// Place is where a call is.
type Place struct {
	Location   *ranking.Location `json:"location"`
	PrecisionM int64             `json:"precision_m,omitempty"`
	// AtCloudlet means that Location is only where the sender reported from.
	AtCloudlet bool   `json:"at_cloudlet,omitempty"`
	Name       string `json:"place,omitempty"`
	// SenderAt is where the sender's phone was, if a place in the text has put the call far from there.
	SenderAt *ranking.Location `json:"sender_at,omitempty"`
}

// Past is a message or a decision.
type Past struct {
	Says string `json:"says,omitempty"`
	*Message
	// Corrects means that a follow-up replaces an earlier message.
	Corrects bool `json:"corrects,omitempty"`
	// FiledElsewhere means that the message belongs to another row of its device, and may be about this household too.
	FiledElsewhere bool `json:"filed_elsewhere,omitempty"`
	// Replaced means that its sender has since corrected the message, or taken it back.
	Replaced bool `json:"replaced,omitempty"`
	// More counts the calls that travelled with the message only as a number.
	More     int       `json:"more,omitempty"`
	Decision *Decision `json:"decision,omitempty"`
}

// Decision says who set a state.
type Decision struct {
	State call.State `json:"state"`
	authored
	// Undo means that it took an earlier decision back.
	Undo bool `json:"undo,omitempty"`
}

// Row returns one row, with up to limit items of its history, from the version `through` back.
// The ID of a row that has become part of another leads to that one.
func (r *Register) Row(id string, through, limit int) (row Row, err error) {
	err = r.view(func(x index) error {
		found := x.rowByID(hashOf(id))
		if found == nil {
			return r.unknown()
		}
		row = x.present(found, through, limit)
		if limit > 0 && !found.Shared() {
			row.SenderCalls = x.senderCalls(found)
		}
		return nil
	})
	return row, err
}

func (x index) senderCalls(r *row) *SenderCalls {
	var at head
	x.getJSON(key(headTable), &at)
	all := &SenderCalls{SeenAll: at.Counts.Version}
	for own := range x.ownRows(r) {
		if own.State() != call.Closed {
			all.NotClosed++
		}
	}
	return all
}

// quoter reads the messages that one answer quotes, and notes their contacts.
type quoter struct {
	index
	read     map[uint64]*message
	contacts []string
}

func (q *quoter) quote(key uint64) *scene.Message {
	if q.read[key] == nil {
		q.read[key] = q.storedMessage(key)
	}
	m := &q.read[key].Message
	if m.Contact != "" && !slices.Contains(q.contacts, m.Contact) {
		q.contacts = append(q.contacts, m.Contact)
	}
	return m
}

// present returns a row as the API gives it.
func (x index) present(r *row, through, limit int) Row {
	q := &quoter{index: x, read: map[uint64]*message{}}
	heading, made := r.Shown(q.quote), x.decisionsOn(r)
	if cutsShort := 0 < limit && limit < r.length() && through >= r.Version; cutsShort { // A decision on this version will count them all as shown.
		limit = max(limit, q.unshownDepth(r, made))
	}
	shown := Row{
		ID: r.ID, State: r.State(), Message: *messageOf(&heading), BeganAt: r.listing.Producer, Crowd: r.Crowds > 0, Reporters: r.Reporters, Calls: r.Calls,
		Updated: time.Unix(int64(r.Updated/1000), 0).UTC(), Cleared: r.Cleared, AllClear: r.allClear(), Flood: r.Flood(),
		Version: r.Version, VersionOf: r.Retold, Moved: r.Version - r.length(), History: q.history(r, r.Version-min(through, r.Version), limit), listed: heading.Listed,
		People: r.Plight.People, WaterCm: r.Plight.WaterCm, HasPhotos: r.HasPhotos, points: r.listing.Points, signs: r.Plight.Signs, ticked: r.Ticked, sender: r.Sender,
	}
	shown.Name = address.Of(&q.quote(r.Named).Call).Text
	if r.Calls == 0 {
		shown.PleaChance = r.PleaChance
	}
	for i, d := range made {
		shown.Decisions = append(shown.Decisions, d.shown(r.Decisions[i].State))
	}
	_, shown.Conflict = x.dispute(r)
	shown.Owner, shown.Ticket = chargeOf(made)
	if r.Latest != 0 && q.quote(r.Latest).Text != shown.Text {
		shown.LatestText = q.quote(r.Latest).Text
	}
	if !r.Shared() {
		shown.SameSender = x.sameSender(r)
	}
	if last := r.Decision(); last.State != "" {
		shown.Decision = x.decision(last)
	}
	if r.Event != 0 {
		shown.Event = new(catalog.ID(r.Event).String())
	}
	if followed := x.row(r.Follows); followed != nil {
		shown.Follows = followed.ID
		followed.Shown(q.quote) // this row's words may repeat the contact of that one
	}
	shown.Contacts = q.contacts
	return shown
}

// history returns up to limit of a row's messages and decisions, the newest first, after leaving out some. A decision follows the newest message that it names.
func (q *quoter) history(r *row, skip, limit int) []Past {
	history, decisions := []Past{}, slices.Clone(r.Decisions)
	wanted := func() bool {
		skip--
		return skip < 0 && len(history) < limit
	}
	for it := range q.items(r, true) {
		if len(history) == limit {
			break
		}
		var marks []scene.Mark
		if len(decisions) > 0 {
			marks = q.storedMessage(it.Key).Marks
		}
		for _, mark := range slices.Backward(marks) {
			i := slices.IndexFunc(decisions, func(d scene.Decided) bool { return d.Stamp == mark.Stamp && d.State == mark.State })
			if i < 0 {
				continue
			}
			if wanted() {
				history = append(history, Past{Decision: q.decision(decisions[i])})
			}
			decisions = slices.Delete(decisions, i, i+1)
		}
		if wanted() {
			m := *q.quote(it.Key)
			m.AtSite = it.AtSite
			history = append(history, Past{
				Says: it.Says.String(), Message: messageOf(&m), Corrects: it.Says == call.FollowUp && m.Corrects != 0,
				FiledElsewhere: it.As >= call.Mentioned, Replaced: it.Replaced, More: m.More,
			})
		}
	}
	return history
}

func (x index) decision(d scene.Decided) *Decision {
	return x.storedDecision(d.Key).shown(d.State)
}

func (d storedDecision) shown(state call.State) *Decision {
	return &Decision{State: state, authored: d.authored, Undo: d.Undoes != 0}
}

// sameSender returns the IDs of a device's other newest rows, and of those that follow this one.
func (x index) sameSender(r *row) []string {
	ids := slices.Clone(r.SameSender)
	for _, number := range r.Followers {
		if other := x.row(number); other != nil && other.ID != r.ID && !slices.Contains(ids, other.ID) {
			ids = append(ids, other.ID)
		}
	}
	return ids
}

func messageOf(m *scene.Message) *Message {
	shown := &Message{Producer: m.Producer, Seq: m.Seq, Received: m.Received, Text: m.Text, Kind: m.Kind, Reporter: m.Sender(), Contact: m.Contact}
	if m.Home() != m.Producer {
		shown.CarriedFrom = m.Home()
	}
	if shown.Name = m.Place; m.PrecisionM > 0 {
		shown.Location, shown.PrecisionM, shown.AtCloudlet = locationOf(m.At), int64(m.PrecisionM), m.AtSite
	}
	if m.SenderAt != (geo.Point{}) {
		shown.SenderAt = locationOf(m.SenderAt)
	}
	return shown
}

func locationOf(p geo.Point) *ranking.Location {
	lat, lon := p.Degrees()
	return &ranking.Location{Lat: lat, Lon: lon}
}
