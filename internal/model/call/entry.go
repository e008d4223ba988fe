package call

import (
	"fmt"
	"slices"
	"time"
)

// State is how a row stands with the commanders.
type State string

// The states.
const (
	Open         State = "open"
	Acknowledged State = "acknowledged"
	Closed       State = "closed"
)

// UnmarshalText refuses any other state.
func (s *State) UnmarshalText(text []byte) error {
	if *s = State(text); !slices.Contains([]State{Open, Acknowledged, Closed}, *s) {
		return fmt.Errorf("there is no state %q; use open, acknowledged or closed", text)
	}
	return nil
}

// Format is that of new entries. It must rise with any rule that changes rows or versions: a decision names the version that its maker
// saw, and one of an earlier format is not held to that, since it could otherwise be refused when the journal is read again.
const Format = 9

// Entry is one addition to the ledger's journal of calls.
type Entry struct {
	At time.Time `json:"at"`
	// Format is 0 for format 4.
	Format int `json:"format,omitempty"`
	// Restored is when the ledger last went on from an earlier state, or zero.
	Restored time.Time `json:"restored,omitzero"`
	// Old is only in the first entry. It gives the cut up to which earlier releases had
	// ranked each cloudlet's reports. Those that came before OldBefore are no calls.
	Old       map[string]uint64 `json:"old,omitempty"`
	OldBefore time.Time         `json:"old_before,omitzero"`

	// Cursors is in an entry now and then. It has them all as they stood before it, so that a hub can begin there.
	Cursors map[string]Cursor `json:"cursors,omitempty"`

	Deliveries []Delivery `json:"deliveries,omitempty"`
	// Quotes are messages that a hub took while it was in a minority.
	Quotes []*Quote `json:"quotes,omitempty"`
	// Recalls has the keys of some messages that deny a drill which has ended, or follow a call that stayed behind. The Quotes are then what their senders had left there.
	Recalls []uint64 `json:"recalls,omitempty"`
	// Carried is only in the first entries of an operation.
	Carried *Carried `json:"carried,omitempty"`
	// Texted has the keys of some answers that a gateway has taken.
	Texted []uint64 `json:"texted,omitempty"`
	// Wanted has the keys of some doubtful messages whose texts a reader has asked for.
	Wanted []uint64 `json:"wanted,omitempty"`
	// Writers has names that cloudlets have given, as package hub/calls packs them.
	Writers []byte `json:"writers,omitempty"`
	// Waiting gives, where that has changed, how many calls wait at a cloudlet for its link.
	Waiting  map[string]int `json:"waiting,omitempty"`
	Decision *Decision      `json:"decision,omitempty"`
	// Basis counts the entries that the Decision was worked out from. Only a later one can have it refused.
	Basis uint64 `json:"basis,omitempty"`
	// Beside has the rows at or near the place of an assignment that had no team. It is refused if one has got another team meanwhile.
	Beside []string `json:"beside,omitempty"`
	// Again means that the Decision was made in another history, so the versions that it names are not checked.
	Again bool `json:"again,omitempty"`
	// Warrant is that of the Decision's request. The ledger checks it, and does not store it.
	Warrant string `json:"-"`
}

// Delivery is a cloudlet's batch.
type Delivery struct {
	Producer string `json:"producer"`
	Batch
}
