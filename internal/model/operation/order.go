package operation

import (
	"slices"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

// Order tells a cloudlet of the operations, as a dispatch. It answers with a Reply once it works in the last.
type Order struct {
	List List `json:"list"`
	// Handovers go by the operation that each begins. A restore replaces one by what its backup says, or loses it.
	Handovers map[ID]Handover `json:"handovers,omitempty"`
	// Fetches are those that it is not known to have carried out. LastFetch is the highest Number of all, which a restore may lower.
	Fetches   []Fetch `json:"fetches,omitempty"`
	LastFetch int64   `json:"last_fetch,omitempty"`
}

// Fetch takes one sender's reports from an ended operation into a later one, since they have said that it is no drill, or have followed up a closed call.
type Fetch struct {
	// Number rises, also across a restore.
	Number int64 `json:"number"`
	From   ID    `json:"from"`
	Into   ID    `json:"into"`
	// Sender is a call.SenderKey. Their pleas go along, and all that they have written from Since on.
	Sender uint64    `json:"sender"`
	Since  time.Time `json:"since"`
	// Had has the keys of the origins that the hubs have fetched from their own record, and Closed of those that stay in the drill.
	Had    []uint64 `json:"had,omitempty"`
	Closed []uint64 `json:"closed,omitempty"`
	// Holders, after a real operation, names the only cloudlets that it is for. They take just what the hubs Had.
	Holders []string `json:"holders,omitempty"`
}

// HadSent reports whether a call of the order's cloudlet had reached the hubs in an operation that has ended. It was then carried over, or closed.
func (o Order) HadSent(c *call.Call) bool {
	for id, h := range o.Handovers {
		if isEarlier := c.Seq != 0 && c.Received.Before(id.Time()); isEarlier && c.Says == call.Danger && (c.Seq <= h.Sent || slices.Contains(h.Done, c.Seq)) {
			return true
		}
	}
	return false
}

// MostCarried bounds the messages of one cloudlet that a switch takes along.
const MostCarried = 300_000

// Handover is what the hubs had from one cloudlet when an operation ended. A zero one says that they had nothing.
type Handover struct {
	// Drift is as in an Operation, for this cloudlet alone.
	Drift time.Duration `json:"drift_ns,omitempty"`
	// Rankings had counted all reports up to Counted, and the hubs had all calls up to Sent.
	Counted uint64 `json:"counted,omitempty"`
	Sent    uint64 `json:"sent,omitempty"`
	// Done are as in a call.Cursor. Earlier means that Sent was by an earlier release, which may have passed over pleas.
	Done    []uint64 `json:"done,omitempty"`
	Earlier bool     `json:"earlier,omitempty"`
	// Gaps, if there are any, give all that no ranking had counted up to Cut: the reports after one seq, through another.
	Gaps [][2]uint64 `json:"gaps,omitempty"`
	// Uncounted are reports that were carried by hand, and whose copies no ranking had counted, wherever they lie.
	Uncounted report.Runs `json:"uncounted,omitempty"`
	// CallsFrom is when the oldest call was made that may have been waiting at any cloudlet.
	CallsFrom time.Time `json:"calls_from,omitzero"`
	// NoneAway means that every cloudlet which may come back has answered at the switch, and had no call waiting.
	NoneAway bool `json:"none_away,omitempty"`
	// CountedUntil is the end of the last ranking's epoch, if that counted this cloudlet.
	CountedUntil time.Time `json:"counted_until,omitzero"`
	// Those seqs are of the log that has Hash at Cut. Marks are those of its call.Cursor, and show how much another log shares with it.
	Marks []call.Mark `json:"marks,omitempty"`
	Cut   uint64      `json:"cut,omitempty"`
	Hash  uint64      `json:"hash,omitempty"`
	// Carried are the messages of the calls that go on in the next operation.
	Carried []uint64 `json:"carried,omitempty"`
	// RealCallers has the keys, rising, of a drill's senders who are no actors, whether or not their calls go on. They are the same for all cloudlets.
	RealCallers []uint64 `json:"real_callers,omitempty"`
	// Unfetched gives the origins of those that go on too, and whose texts the hubs lack: possible pleas, and calls that travelled as a count.
	Unfetched call.Stubs `json:"unfetched,omitempty"`
	// Closed gives those of its messages that were closed, and that it has yet to send, or to have counted.
	Closed call.Stubs `json:"closed,omitempty"`
	// Answered gives closed ones too. It may lack their answers, which go on.
	Answered call.Stubs `json:"answered,omitempty"`
}

// Warning says which reports a cloudlet saved while its form did not say that a drill is one. Those are real.
type Warning struct {
	// Unwarned is the last report before the form said so.
	Unwarned uint64 `json:"unwarned,omitempty"`
	// Relapses give the first and last seq of later ones, which a new or older disk held until its mirror told it of the drill.
	Relapses [][2]uint64 `json:"relapses,omitempty"`
}

// Missed reports whether a seq is one of those.
func (w Warning) Missed(seq uint64) bool {
	return seq <= w.Unwarned || slices.ContainsFunc(w.Relapses, func(r [2]uint64) bool { return r[0] <= seq && seq <= r[1] })
}

// LastMissed returns the highest of them.
func (w Warning) LastMissed() uint64 {
	last := w.Unwarned
	for _, r := range w.Relapses {
		last = max(last, r[1])
	}
	return last
}

// Progress is how far one node has followed a List.
type Progress struct {
	Running ID `json:"running"`
	Warning
	// Recalled has the seqs, rising, of the closed calls that it sends again, since their senders have written since.
	Recalled []uint64 `json:"recalled,omitempty"`
	// Denials has the seqs of the reports that say that a drill was none, and that the hubs lacked at the switch.
	Denials []uint64 `json:"denials,omitempty"`
	// LastFetch is the Number of the last that it has carried out in the running operation.
	LastFetch int64 `json:"last_fetch,omitempty"`
	// Erased are the purged operations of which it holds nothing.
	Erased []ID `json:"erased,omitempty"`
}

// CloudletNode is the name under which the hubs keep a cloudlet's Progress.
func CloudletNode(id string) string { return "cloudlet " + id }

// Covers reports whether the node has done all that a list asks.
func (p Progress) Covers(l List) bool {
	return p.Running >= l.Running().ID && !slices.ContainsFunc(l.Purged(), func(id ID) bool { return !slices.Contains(p.Erased, id) })
}

// Lacks reports whether the node has yet to carry out a Fetch. It can do so only as it works in that operation, or passes through it.
func (p Progress) Lacks(f Fetch) bool {
	return p.Running < f.Into || p.Running == f.Into && p.LastFetch < f.Number
}

// Equal reports whether two say the same.
func (p Progress) Equal(other Progress) bool {
	return p.Running == other.Running && p.Unwarned == other.Unwarned && p.LastFetch == other.LastFetch && slices.Equal(p.Relapses, other.Relapses) &&
		slices.Equal(p.Recalled, other.Recalled) && slices.Equal(p.Denials, other.Denials) && slices.Equal(p.Erased, other.Erased)
}

// Reply is a cloudlet's answer to an Order.
type Reply struct {
	Progress
	// Mirror is nil for a cloudlet that has none.
	Mirror *Progress `json:"mirror,omitempty"`
}

// Request asks the hubs to start an operation. Carry takes a real one's open calls along.
type Request struct {
	Name  string `json:"name"`
	Drill bool   `json:"drill,omitempty"`
	Carry bool   `json:"carry,omitempty"`
	By    string `json:"by,omitempty"`
}

// Listed is an operation as the API shows it.
type Listed struct {
	Name  string `json:"name"`
	Drill bool   `json:"drill"`
	// State is "running", "ended" or "purged".
	State string `json:"state"`
	// Started is absent from a cluster's first operation.
	Started   time.Time `json:"started,omitzero"`
	StartedBy string    `json:"started_by,omitempty"`
	Ended     time.Time `json:"ended,omitzero"`
	Purged    time.Time `json:"purged,omitzero"`
	PurgedBy  string    `json:"purged_by,omitempty"`
	// Unreached names the nodes that have yet to follow the running operation, or to delete a purged one.
	Unreached []string `json:"unreached"`
}
