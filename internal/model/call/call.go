// Package call defines life-safety calls, as they travel from a cloudlet and as the ledger keeps them.
package call

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"time"
	"unicode"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

// Word is what a sender says.
type Word byte

// The words. All but Danger follow an earlier call of the same sender.
const (
	Danger Word = iota
	// AllClear says that the trouble of a call is over: of those in Ends, or of the one that it corrects.
	AllClear
	TakenBack
	// Corrected replaces a call with a report that tells of no danger.
	Corrected
	// FollowUp adds to a call without telling of danger itself, as an address does.
	FollowUp
)

func (w Word) String() string {
	return [...]string{"danger", "all-clear", "taken-back", "corrected", "follow-up"}[w]
}

// Call is one report, as its cloudlet read it.
type Call struct {
	Seq uint64 `json:"seq"`
	// Origin names the report for ever. The entries of formats 4 and 5 have none.
	Origin report.OriginID `json:"from,omitzero"`
	// Key stands for the Origin, as KeyOf or OldKey gives it.
	Key uint64 `json:"key"`
	// Received is the latest time at which the report can have come to its first cloudlet. It may have come up to Slack earlier.
	Received time.Time     `json:"received"`
	Slack    time.Duration `json:"slack,omitempty"`
	// Waited is how long a report without a time has been held. The hub turns it into one.
	Waited time.Duration `json:"-"`
	Says   Word          `json:"says,omitempty"`
	// Corrects is the Key of the message that this replaces, or 0.
	Corrects uint64 `json:"corrects,omitempty"`
	// ID stands for its sender's name for it, and CorrectsID for that of a report which it corrects and its cloudlet lacks. Either may be 0.
	ID         ShortID `json:"id,omitempty"`
	CorrectsID ShortID `json:"corrects_id,omitempty"`
	// Stray means that it travels only because the report that it corrects may be a call at another cloudlet.
	Stray bool `json:"stray,omitempty"`
	// WasLate is one of the OldJudgements.
	WasLate bool `json:"late,omitempty"`
	// Ends has the Key of each of its sender's calls whose trouble an all-clear says is over. Only the reader can tell that, from two texts side by side,
	// so a call that the cloudlet lacks is not among them. Package scene decides whether that ends any row. Without Ends, an all-clear is of any call.
	Ends []uint64 `json:"ends,omitempty"`
	Format5
	// Relayed means that the report was imported, and its sender was not at the cloudlet.
	Relayed  bool   `json:"relayed,omitempty"`
	Reporter string `json:"reporter,omitempty"`
	Text     string `json:"text,omitempty"`
	Contact  string `json:"contact,omitempty"`
	Kind     string `json:"kind,omitempty"`
	// Plight is how grave its words and its answers on the form are.
	Plight plight.Plight `json:"plight,omitzero"`
	// PleaChance, in a message that is no call, says how likely it is to be a plea.
	PleaChance uint8 `json:"plea_chance,omitempty"`
	// HasPhotos means that it came with some. They stay at its cloudlet until a commander asks.
	HasPhotos bool `json:"has_photos,omitempty"`
	Where
	// Indirect means that the position is that of a place which was named or chosen, and no device's own pin.
	Indirect bool `json:"indirect,omitempty"`
	// Listed names the place of the gazetteer that the position is that of, if any. Area is another name that goes with an address, such as its town.
	Listed string `json:"listed,omitempty"`
	Area   string `json:"area,omitempty"`
	Facts
	OldJudgements

	// Handled, only on a cloudlet's own page, means that somebody elsewhere has acted on a call of an earlier day.
	Handled bool `json:"handled,omitempty"`

	// MayBeStale means that a call, a later word with good news, or an imported one that may be from before its call, may be much older than Received.
	MayBeStale bool `json:"may_be_stale,omitempty"`

	// Event is the one that the report matched, or 0. Crowd means that it tells
	// of that event's own scene, and not of a household in or near it.
	Event uint64 `json:"event,omitempty"`
	Crowd bool   `json:"crowd,omitempty"`
	// Personal means that it is from a named building, and is no mere witness's. So a stranger's very same words are another household's.
	Personal bool `json:"personal,omitempty"`
	// Ticked is the sender's own word that a life is in danger.
	Ticked bool `json:"ticked,omitempty"`
	// Flood means that the sender is muted, or has called far more often than one person would.
	Flood bool `json:"flood,omitempty"`
	// More counts the repeats of this message that did not travel, and Others their other senders.
	More   int `json:"more,omitempty"`
	Others int `json:"others,omitempty"`
	// Senders has the SenderKey of each of those Others that names a device.
	Senders []uint64 `json:"senders,omitempty"`
	// Named and Nameless are the origins of its More, by whether they name a device, but for a flood's. Another message may stand for some of them too.
	Named    []report.OriginID `json:"named,omitempty"`
	Nameless []report.OriginID `json:"nameless,omitempty"`
}

// Witnesses returns the origins of the calls that travelled only as a count.
func (c *Call) Witnesses() []report.OriginID { return slices.Concat(c.Named, c.Nameless) }

// All that a sender writes goes to the commanders from LeadIn before a call until FollowFor after it,
// and for as long as its row is open.
// The parts of one text, and a phone's queued messages, can come in any order.
const (
	LeadIn    = 5 * time.Minute
	FollowFor = 3 * time.Hour
)

// TextPrefix begins the reporter of each text message.
const TextPrefix = "sms-"

// UnreadKind is the Kind of a FollowUp that travels only because its cloudlet cannot read its language. It may be a plea.
const UnreadKind = "unread"

// ShortID tells a report from the others of its sender.
type ShortID uint32

// ShortIDOf is 0 for a report without an ID.
func ShortIDOf(id string) ShortID {
	if id == "" {
		return 0
	}
	return max(ShortID(digest([]byte(id))), 1)
}

// KeyOf returns the Key of the message with an origin.
func KeyOf(origin report.OriginID) uint64 {
	const usualBytes = 64
	w := make(wire.Writer, 0, usualBytes)
	origin.Write(&w)
	return digest(w)
}

// OldKey returns the Key of a message that was saved before reports had origins. The hubs know it by its first receipt and its words.
func (c *Call) OldKey(producer string, seq uint64) uint64 {
	var w wire.Writer
	w.Uint(seq)
	for _, text := range []string{producer, c.Reporter, c.Text, c.Contact} {
		w.Text(text)
	}
	return digest(w)
}

func digest(w wire.Writer) uint64 {
	sum := sha256.Sum256(w)
	return max(binary.BigEndian.Uint64(sum[:]), 1)
}

// WordsOf returns the runs of letters and digits in a text.
func WordsOf(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// SenderKey stands for a reporter in 48 bits, at every cloudlet. It is 0 unless the reporter names one device.
func SenderKey(reporter string) uint64 {
	if reporter == "" || reporter == report.Crowd {
		return 0
	}
	sum := sha256.Sum256([]byte(reporter))
	return max(binary.BigEndian.Uint64(sum[:])>>16, 1)
}

// ContactKey stands for a phone number or a handle as a SenderKey does for a device, however the number is punctuated,
// and with or without its country's code. It is 0 for words alone, such as "no phone", which can be any household's.
func ContactKey(contact string) uint64 {
	const localDigits, nationalDigits = 7, 9
	digits := strings.Map(func(r rune) rune {
		if r < '0' || r > '9' {
			return -1
		}
		return r
	}, contact)
	switch {
	case strings.Contains(contact, "@"):
		return SenderKey("contact " + strings.ToLower(strings.TrimSpace(contact)))
	case len(digits) >= localDigits:
		return SenderKey("contact " + digits[max(len(digits)-nationalDigits, 0):])
	}
	return 0
}

// Sender returns the reporter, or "" unless that names one device.
func (c *Call) Sender() string {
	if c.Reporter == report.Crowd {
		return ""
	}
	return c.Reporter
}

// Where is the place of a call.
type Where struct {
	// At means nothing if PrecisionM is 0.
	At         geo.Point `json:"at,omitzero"`
	PrecisionM int32     `json:"precision_m,omitempty"`
	// AtSite means that the pin is the cloudlet's own site, where the sender may only have fled to.
	AtSite bool `json:"at_site,omitempty"`
	// SenderAt, unless zero, is where its sender's phone was, if a listed place in the text has put the call far from there. That reading may be wrong.
	SenderAt geo.Point `json:"sender_at,omitzero"`
	// Place is an address or a name, as written. House is the address, normalised,
	// and Name that of one building or site. A street or a district holds many scenes, and is no Name.
	Place string `json:"place,omitempty"`
	House string `json:"house,omitempty"`
	Name  string `json:"name,omitempty"`
	// Unit is the number of a flat, room or lot.
	Unit string `json:"unit,omitempty"`
	// Detail has whatever else may tell two households at one House apart. Without a Place, it has the words that a call gave for one.
	Detail string `json:"detail,omitempty"`
}

// SceneM is how far apart two good pins of one scene may be, and SpotM how far they are still on one building.
const (
	SceneM = 75
	SpotM  = 25
)

// Within reports whether w is the scene's own position, to so many metres.
func (w *Where) Within(metres int32) bool {
	return w.PrecisionM > 0 && w.PrecisionM <= metres && !w.AtSite
}

// Exact reports whether w tells one scene from the next.
func (w *Where) Exact() bool { return w.Within(2 * SceneM) }

// Sharp reports whether w may tell one house from the next.
func (w *Where) Sharp() bool { return w.Within(SceneM) }

// OnSpot reports whether w is a good pin that may be on the building at p.
func (w *Where) OnSpot(p geo.Point) bool {
	return w.Sharp() && w.At.Distance(p) <= w.SpotReachM()
}

// SpotReachM is how far a good pin may be from the building that it is on.
func (w *Where) SpotReachM() int64 { return min(SpotM+int64(w.PrecisionM), SceneM) }

// Mark is a position in a log, with the log's hash there. Only the low 32 bits of that count.
type Mark struct {
	Seq  uint64 `json:"seq"`
	Hash uint64 `json:"hash"`
}

// Batch is some calls, and what they do to their cloudlet's Cursor.
type Batch struct {
	Calls []Call `json:"calls,omitempty"`
	Stubs Stubs  `json:"stubs,omitempty"`
	// Through is where no call waits any longer, once this batch is committed.
	Through Mark `json:"through"`
	// Done lists, rising, the batch's reports after Through. They belong to the log that has Top.
	Done []uint64 `json:"done,omitempty"`
	Top  Mark     `json:"top,omitzero"`
	// Parted means that the Cursor's Done were of another log.
	Parted bool `json:"parted,omitempty"`
	// Plain is set by the hub if the cloudlet runs another release.
	Plain bool `json:"plain,omitempty"`
}

// Stamp gives a time to each call that was saved before its cloudlet knew the time. The batch has arrived now.
func (b *Batch) Stamp(now time.Time) {
	for i := range b.Calls {
		c := &b.Calls[i]
		if c.Received.IsZero() {
			c.Received = now.Add(-c.Waited).UTC()
		}
		c.Waited = 0
	}
}

// Cursor tells a cloudlet which of its calls the hubs have, so it need remember none.
type Cursor struct {
	// Marks begins with the last Through. Ever earlier ones follow, for a log that has been rolled back.
	Marks [markLevels]Mark `json:"marks"`
	Done  []uint64         `json:"done,omitempty"`
	Top   Mark             `json:"top,omitzero"`
	// Reports up to OldThrough that came before OldBefore predate calls, and are none.
	OldThrough uint64    `json:"old_through,omitempty"`
	OldBefore  time.Time `json:"old_before,omitzero"`
	// Reread, unless zero, is how far format 4 had read the log. It stays until the last calls and words before it have come again.
	Reread Mark `json:"reread,omitzero"`
	// Earlier, unless 0, is the seq up to which an earlier release has read the log.
	Earlier uint64 `json:"earlier,omitempty"`
}

const (
	markLevels = 7
	// maxDone keeps a Cursor small enough for the least budget. A call that it leaves out is only sent again.
	maxDone = 1000
)

// Has reports whether the cursor has passed a seq, or names it.
func (c *Cursor) Has(seq uint64) bool { return seq <= c.Marks[0].Seq || slices.Contains(c.Done, seq) }

// Advance takes in a committed batch.
func (c *Cursor) Advance(b *Batch) {
	for level := 1; level < markLevels; level++ {
		if was := c.Marks[0]; was.Seq>>(3*level) != b.Through.Seq>>(3*level) {
			c.Marks[level] = was
		}
	}
	// The hubs forget a stub that is lost. If another folder of that cloudlet has the message, it must not go on from beyond it.
	if slices.ContainsFunc(b.Stubs, func(s Stub) bool { return s.Lost }) {
		clear(c.Marks[1:])
	}
	if b.Through.Seq > c.Reread.Seq {
		c.Reread = Mark{}
	}
	if b.Parted {
		c.Done = nil
	}
	done := slices.DeleteFunc(slices.Concat(c.Done, b.Done), func(seq uint64) bool { return seq <= b.Through.Seq })
	slices.Sort(done)
	done = slices.Compact(done)
	c.Marks[0], c.Top, c.Done = b.Through, b.Top, done[max(len(done)-maxDone, 0):]
}
