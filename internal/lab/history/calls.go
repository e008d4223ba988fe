package history

import (
	"maps"
	"slices"
)

// CallList is what a hub held of the calls at the end, closed ones too.
type CallList struct {
	// Contacts has an entry for each message with a contact, which is its report's id, but for the Mentions.
	Contacts []string
	// Mentions has one for each that a row marks as filed elsewhere.
	Mentions []CallMention `json:",omitempty"`
	// Notes are those of all decisions.
	Notes []string
	// Repeated are the notes that one row has more than once.
	Repeated []string `json:",omitempty"`
	// States gives each scene's state, by its ID.
	States map[string]string
	// Histories gives each scene's messages and decisions, the newest first.
	Histories map[string][]CallPast
	// Doubtful is Histories for the list of possible pleas.
	Doubtful map[string][]CallPast `json:",omitempty"`
	// Version is that of the list, or 0 if it changed while it was read.
	Version int
	// Views has the rows of one moment by their IDs, as each way of asking gave them.
	Views map[string]map[string]CallStanding
	// Scenes are those of the same moment as the Views, or nil if the rows have changed since.
	Scenes []CallScene
	// Failure says why there are no Views, unless the rows only kept changing.
	Failure string `json:",omitempty"`
}

// WholeList names the view that the others must equal.
const WholeList = "whole"

// CallStanding is how a row stands.
type CallStanding struct {
	State, Owner string
	Version      int
}

// CallPast is a message's receipt, or else the state that a decision set.
type CallPast struct {
	Producer string
	Seq      uint64
	State    string
	// Contact is set in the plea of a household. Each has its own.
	Contact string
	// More counts the repeats that travelled with a message only as a number.
	More int `json:",omitempty"`
	// Note is a decision's.
	Note string `json:",omitempty"`
	// Decided is a decision's time, in Unix seconds.
	Decided int64 `json:",omitempty"`
}

// owedCalls returns the calls in the logs that still exist. The rest may have arrived before their log was lost.
func (j *judge) owedCalls() map[string]bool {
	owed := map[string]bool{}
	for cloudlet, logs := range j.logs {
		for _, l := range logs {
			for _, s := range l.saved {
				if s.Call && l.replaced.IsZero() && !l.Clone && !slices.Contains(j.ShutOut, cloudlet) {
					owed[s.ID] = true
				}
			}
		}
	}
	return owed
}

func (j *judge) checkCalls() {
	owed, sent := j.owedCalls(), map[string]bool{}
	for _, r := range j.Reports {
		sent[r.ID] = r.Call
	}
	j.verdict.Calls = len(owed)
	if len(owed) > 0 && len(j.whole.CallLists) < len(j.Hubs) {
		j.fail(Called, "only %d hubs listed their calls", len(j.whole.CallLists))
	}
	for _, r := range j.whole.CallLists {
		shown := map[string]int{}
		for _, id := range r.Value.Contacts {
			if shown[id]++; shown[id] == 2 || !sent[id] {
				j.fail(Called, "%s shows the call %s more often than it was made", r.Hub, id)
			}
		}
		for id := range owed {
			if shown[id] == 0 {
				j.fail(Called, "%s lacks the call %s", r.Hub, id)
			}
		}
		for _, note := range j.CallDecisions {
			if !slices.Contains(r.Value.Notes, note) {
				j.fail(Called, "%s lacks the confirmed decision %q", r.Hub, note)
			}
		}
		for _, note := range r.Value.Repeated {
			j.fail(Called, "%s has the decision %q twice in one row", r.Hub, note)
		}
		if r.Value.Failure != "" {
			j.fail(Called, "%s cannot list its calls: %s", r.Hub, r.Value.Failure)
		}
		j.verdict.Views += len(r.Value.Views)
		for way, rows := range r.Value.Views {
			if whole := r.Value.Views[WholeList]; !maps.Equal(rows, whole) {
				j.fail(Called, "%s gives %d rows of calls %s, which differ from the %d of its whole list", r.Hub, len(rows), way, len(whole))
			}
		}
		first := j.whole.CallLists[0]
		j.checkHistories(r, first)
		j.checkScenes(r, first)
		j.checkMentions(r)
		j.checkLaterWords(r, owed)
		j.checkPossiblePleas(r)
		for id, state := range r.Value.States {
			if other, both := first.Value.States[id]; both && other != state {
				j.fail(Called, "%s is %s at %s, and %s at %s", id, state, r.Hub, other, first.Hub)
			}
		}
	}
}

// checkHistories wants a scene closed only if no message has come since a closing, with one household, and with the same history at each hub.
func (j *judge) checkHistories(r, first Reading[CallList]) {
	sameMoment := r.Value.Version != 0 && r.Value.Version == first.Value.Version
	if sameMoment && len(r.Value.Histories) != len(first.Value.Histories) {
		j.fail(Called, "%s has %d rows of calls, and %s has %d", r.Hub, len(r.Value.Histories), first.Hub, len(first.Value.Histories))
	}
	for id, history := range r.Value.Histories {
		newestMessage := slices.IndexFunc(history, func(p CallPast) bool { return p.State == "" })
		setsItsState := func(p CallPast) bool { return p.State == r.Value.States[id] }
		if r.Value.States[id] == "acknowledged" && !slices.ContainsFunc(history, setsItsState) {
			j.fail(Called, "%s is acknowledged at %s, though nobody has decided so", id, r.Hub)
		}
		if r.Value.States[id] == "closed" && !slices.ContainsFunc(history[:max(newestMessage, 0)], setsItsState) {
			j.fail(Called, "%s is closed at %s, though no closing covers its newest message", id, r.Hub)
		}
		if pleas := slices.DeleteFunc(slices.Clone(history), func(p CallPast) bool { return p.Contact == "" }); len(pleas) > 1 {
			j.fail(Called, "%s mixes the households %s and %s at %s", id, pleas[0].Contact, pleas[1].Contact, r.Hub)
		}
		if other := first.Value.Histories[id]; (sameMoment || len(other) == len(history)) && !slices.Equal(other, history) {
			j.fail(Called, "%s has one history at %s, and another at %s", id, r.Hub, first.Hub)
		}
	}
}
