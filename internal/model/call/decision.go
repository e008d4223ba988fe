package call

import (
	"encoding/base64"
	"slices"
	"time"

	"crest/internal/base/wire"
)

// Decision is a commander's word on some messages.
type Decision struct {
	// ID is the row that it was made on.
	ID    string `json:"id"`
	State State  `json:"state,omitempty"`
	By    string `json:"by"`
	Note  string `json:"note,omitempty"`
	// Seen, unless 0, is the version that the commander saw. A decision that would pass over a later message or decision is refused.
	Seen int `json:"seen,omitempty"`
	// Blind means that no colleague's owner or note stops it, as when its maker gave no version and Seen is the one that the hub found.
	Blind bool `json:"blind,omitempty"`
	// Sender extends it to every row that only the same device has called about.
	Sender bool `json:"sender,omitempty"`
	// SeenAll, unless 0, is the version of all the calls that the commander saw. Sender leaves out the rows with later news.
	SeenAll uint64 `json:"seen_all,omitempty"`
	// Undo, in place of a State, names the entry of an earlier decision on ID. Each row that it changed gets its state, owner and ticket back.
	Undo uint64 `json:"undo,omitempty"`
	// Owner, unless nil, gets the rows, or nobody does if it is "". It needs no State.
	Owner *string `json:"owner,omitempty"`
	// Ticket, unless nil, is their number in another system.
	Ticket *string `json:"ticket,omitempty"`
	// Answer, unless nil, goes to the row's sender.
	Answer *Answer `json:"answer,omitempty"`
	// Report, unless "", means that a crew has made it, and no commander.
	Report Report `json:"report,omitempty"`
	// Notice, unless nil, is all that the decision is, and it is on no row.
	Notice *Notice `json:"notice,omitempty"`
	// Also extends it to other rows, each unless it has news.
	Also []Sight `json:"-"`
	// Through, in a decision on several rows, is the last entry that its Effect was worked out from. It is refused if a colleague's comes in between.
	Through uint64 `json:"through,omitempty"`

	// Resent means that the hubs had it before a restore. No entry has that.
	Resent bool `json:"resent,omitempty"`
	// Attempt, unless "", is the same in each retry of one request.
	Attempt string `json:"-"`
	// Beside is for its Entry.
	Beside []string `json:"-"`
	// SeenOf, unless nil, names the journal that Seen counts in.
	SeenOf *uint64 `json:"-"`
	// OpensUnseen is set as an entry of format 8 or before is read. Those formats let a reopening pass over later messages.
	OpensUnseen bool `json:"-"`
	Effect
}

// MindsNews reports whether a message that its maker has not seen stops it.
func (d *Decision) MindsNews() bool { return d.State != Open || !d.OpensUnseen }

// Sight is a row, and the version of it that a commander saw.
type Sight struct {
	ID   string `json:"id"`
	Seen int    `json:"seen"`
	// SeenOf is that of a Decision.
	SeenOf *uint64 `json:"seen_of,omitempty"`
}

// On returns the same decision on another row.
func (d Decision) On(row Sight) *Decision {
	d.ID, d.Seen, d.SeenOf = row.ID, row.Seen, row.SeenOf
	return &d
}

// Effect is what a decision does. The node that takes the decision works it out. It names no row, version or entry,
// so it means the same in any history, and two sets of decisions merge by their union.
type Effect struct {
	// Key is the decision's own ID, drawn at random. It is 0 in the entries of formats 4 and 5, which have no Effect.
	Key uint64    `json:"key,omitempty"`
	At  time.Time `json:"at,omitzero"`
	// Order is the Unix millisecond of At, raised past every decision that its maker saw.
	Order uint64 `json:"order,omitempty"`
	// After is the Order up to which its maker saw the decisions on those messages.
	After uint64 `json:"after,omitempty"`
	// Restored, unless 0, is the Unix millisecond of the hubs' last restore before it.
	Restored uint64 `json:"restored,omitempty"`
	// Site is the cut-off node at which it was made, or "" for the hubs. No Order tells what was seen across a cut or a restore,
	// so Saw has the Key of each decision on those rows that its maker had, where either has a Site or the two differ in Restored.
	Site   string   `json:"site,omitempty"`
	Saw    []uint64 `json:"saw,omitempty"`
	Covers []Cover  `json:"covers,omitempty"`
	// OutlastsDrill, if it has a Site, means that one of its messages is known to be no part of a drill, whatever its Head seems to be.
	OutlastsDrill bool `json:"outlasts_drill,omitempty"`
	// Undoes, unless 0, is the Key of the decision that it takes back.
	Undoes uint64 `json:"undoes,omitempty"`
	// Head, if it has a Site, is the message that headed its row. The hubs may never get that by itself: its
	// cloudlet may lose its disk, or send it only as a count. The decision would then be in no row.
	Head *Quote `json:"quote,omitempty"`
}

// Quote is a copy of a message that one cloudlet has read. It is stored as base64.
type Quote struct {
	Producer string
	Call
}

// QuoteOf leaves out the calls that a message stands for, and its event, which may be a provisional one.
func QuoteOf(producer string, c Call) *Quote {
	c.Event, c.Crowd, c.More, c.Others, c.Senders, c.Named, c.Nameless = 0, false, 0, 0, nil, nil, nil
	return &Quote{producer, c}
}

// MarshalText implements encoding.TextMarshaler.
func (q *Quote) MarshalText() ([]byte, error) {
	var w wire.Writer
	w.Text(q.Producer)
	q.Write(&w)
	return base64.StdEncoding.AppendEncode(nil, w), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (q *Quote) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	r := wire.NewReader(data)
	if *q = *QuoteOf(r.Text(), Read(r)); q.Producer == "" {
		r.Fail()
	}
	return r.End()
}

// Cover gives some messages a state.
type Cover struct {
	State State `json:"state"`
	Seen  Refs  `json:"seen"`
	// Intent is 0 before format 7.
	Intent Intent `json:"intent,omitempty"`
	// Lapsed means that the hubs lost the decision in a restore, and have it back from a node. They may have lost a later one that took it back.
	Lapsed bool `json:"lapsed,omitempty"`
	// Incidental means that they neither began their row nor gave its address, and so may turn out to be another household's.
	Incidental bool `json:"incidental,omitempty"`
	// OnlyFiled is set for a node that may lack their call. It means that the hubs show them in no row without a call.
	OnlyFiled bool `json:"only_filed,omitempty"`
}

// Intent is what a decision means beside its state. It matters only against decisions that its maker could not see.
type Intent uint8

const (
	// Insists means that it reopens the row, or answers the caller and leaves the row listed.
	Insists Intent = 1 << iota
	// Assigns means that it gives the row an owner, and leaves it listed.
	Assigns
	// Releases means that it takes the owner away.
	Releases
	// Passive means that its state only follows from other decisions. It is an undo, or leaves a closed row so.
	Passive
)

// Add puts a message in the Cover that is like one, but for its Seen.
func (e *Effect) Add(like Cover, seen Ref) {
	i := slices.IndexFunc(e.Covers, func(c Cover) bool {
		return c.State == like.State && c.Intent == like.Intent && c.Lapsed == like.Lapsed && c.Incidental == like.Incidental && c.OnlyFiled == like.OnlyFiled
	})
	if i < 0 {
		i, e.Covers = len(e.Covers), append(e.Covers, like)
	}
	e.Covers[i].Seen = append(e.Covers[i].Seen, seen)
}

// Role tells apart the rows that show one message, since each is closed by itself.
type Role byte

const (
	// Filed is the row of the call that a message belongs to.
	Filed Role = iota
	// Apart is a row without a call, which shows a word that no call's row can take.
	Apart
	// Mentioned is a row that shows a correction because it has the word that was corrected. So is each higher Role.
	Mentioned
)

// Ref names a message in one row.
type Ref struct {
	Key uint64
	As  Role
}

// Refs are stored as base64, with 9 bytes for each.
type Refs []Ref

// MarshalText implements encoding.TextMarshaler.
func (refs Refs) MarshalText() ([]byte, error) {
	var w wire.Writer
	for _, ref := range refs {
		w.Fixed64(ref.Key)
		w.Byte(byte(ref.As))
	}
	return base64.StdEncoding.AppendEncode(nil, w), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (refs *Refs) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	r := wire.NewReader(data)
	for *refs = nil; r.More(); {
		*refs = append(*refs, Ref{r.Fixed64(), Role(r.Byte())})
	}
	return r.End()
}
