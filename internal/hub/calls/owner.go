package calls

import (
	"cmp"
	"iter"
	"slices"

	"crest/internal/hub/access"
	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// authored is what a decision's maker said.
type authored struct {
	access.Act
	// Owner, unless nil, is whom it gave the call to, or "" for nobody.
	Owner  *string `json:"owner,omitempty"`
	Ticket *string `json:"ticket,omitempty"`
	// Answer is what it said to the caller.
	Answer string `json:"answer,omitempty"`
	// Site is the cut-off node at which it was made, if any.
	Site   string      `json:"site,omitempty"`
	Report call.Report `json:"report,omitempty"`
	// OnlyNote means that it decided nothing.
	OnlyNote bool `json:"only_note,omitempty"`
}

// storedDecision is what the index keeps under a decision's key.
type storedDecision struct {
	authored
	Undoes   uint64 `json:"undoes,omitempty"`
	Restored uint64 `json:"restored,omitempty"`
	Lapsed   bool   `json:"lapsed,omitempty"`
	// Unlooked means that its maker need not have read the row.
	Unlooked bool `json:"unlooked,omitempty"`
	key      uint64
}

// bearsOnOthers reports whether nobody may decide on a row without having seen this. That holds too of any from across a cut or a restore,
// since a version that was read there counts it in another place.
func (d storedDecision) bearsOnOthers() bool {
	return d.saysMore() || d.Undoes != 0 || d.Site != "" || d.Lapsed
}

func (a authored) saysMore() bool {
	return cmp.Or(a.Owner, a.Ticket) != nil || a.Note+a.Answer != "" || a.Report != ""
}

func (x index) storedDecision(decisionKey uint64) (k storedDecision) {
	x.getJSON(key(decisionsTable, decisionKey), &k)
	k.key = decisionKey
	return k
}

// intentOf returns that of a decision which takes a row from one state to another.
func intentOf(d *call.Decision, was, state call.State) (intent call.Intent) {
	if d.Undo != 0 || d.State == "" && state == call.Closed {
		intent = call.Passive
	}
	if state == call.Closed {
		return intent
	}
	if reopens := was == call.Closed || d.State == call.Open; reopens || d.Answer != nil {
		intent |= call.Insists
	}
	switch {
	case d.Owner == nil:
		return intent
	case *d.Owner == "":
		return intent | call.Releases
	}
	return intent | call.Assigns
}

// goesBeyond reports whether a row has something that no version of another row vouches for:
// a message that arrived after all of that one's, or its own reopening, owner, ticket, answer or note.
func (x index) goesBeyond(r, other *row, othersArrival uint64) bool {
	last := r.Decision()
	reopened := last.State == call.Open && !other.has(last.Key)
	hasOwnWord := slices.ContainsFunc(x.decisionsOn(r), func(d storedDecision) bool { return d.saysMore() && !other.has(d.key) })
	return reopened || hasOwnWord || x.lastArrival(r) > othersArrival
}

func (x index) lastArrival(r *row) (last uint64) {
	for it := range x.items(r, false) {
		last = max(last, x.storedMessage(it.Key).Arrival)
	}
	return last
}

// dispute reports whether a row has decisions from both sides of a cut that someone must look at. Its rivals are the teams that those have sent.
func (x index) dispute(r *row) (rivals []string, isDisputed bool) {
	differ := func(a, b *string) bool { return a != nil && b != nil && *a != *b }
	isAReading := func(key uint64) bool { return x.storedDecision(key).isAReading() }
	isDisputed = scene.Disputed(x.marksOn(r), isAReading, func(one, other uint64) bool {
		a, b := x.storedDecision(one), x.storedDecision(other)
		if differ(a.Owner, b.Owner) && *a.Owner != "" && *b.Owner != "" {
			rivals = append(rivals, *a.Owner, *b.Owner)
		}
		return differ(a.Owner, b.Owner) || differ(a.Ticket, b.Ticket)
	})
	return rivals, isDisputed
}

// marksOn returns one mark of each decision on a row. Most rows have them all on their first message.
func (x index) marksOn(r *row) (marks []scene.Mark) {
	if len(r.Decisions) == 0 {
		return nil
	}
	sought := slices.Clone(r.Decisions)
	for it := range x.items(r, false) {
		for _, mark := range x.storedMessage(it.Key).Marks {
			if i := slices.IndexFunc(sought, func(d scene.Decided) bool { return d.Stamp == mark.Stamp && d.State == mark.State }); i >= 0 {
				marks, sought = append(marks, mark), slices.Delete(sought, i, i+1)
			}
		}
		if len(sought) == 0 {
			break
		}
	}
	return marks
}

// decisionsOn returns all of a row's, the oldest first.
func (x index) decisionsOn(r *row) (all []storedDecision) {
	for _, d := range r.Decisions {
		all = append(all, x.storedDecision(d.Key))
	}
	return all
}

// notUndone gives some of a row's decisions, the newest first.
func notUndone(decisions []storedDecision) iter.Seq[storedDecision] {
	return func(yield func(storedDecision) bool) {
		var undone []uint64
		for _, d := range slices.Backward(decisions) {
			if slices.Contains(undone, d.key) {
				continue
			} else if !yield(d) {
				return
			}
			undone = append(undone, d.Undoes)
		}
	}
}

// chargeOf goes by the last decision that named each, whether or not its state still stands, unless it was undone.
func chargeOf(decisions []storedDecision) (owner, ticket string) {
	var named, numbered *string
	for d := range notUndone(decisions) {
		named, numbered = cmp.Or(named, d.Owner), cmp.Or(numbered, d.Ticket)
	}
	return *cmp.Or(named, &owner), *cmp.Or(numbered, &ticket)
}

// isAllUndone reports whether a row has decisions, and all were undone on each of its messages. An answer cannot be.
func isAllUndone(r *row, decisions []storedDecision) bool {
	for i, d := range decisions {
		if d.Answer != "" || d.Lapsed || d.Undoes == 0 && r.Decisions[i].Holds > 0 {
			return false
		}
	}
	for d := range notUndone(decisions) {
		if d.Undoes == 0 {
			return false
		}
	}
	return len(decisions) > 0
}
