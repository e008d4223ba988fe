package step

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// Snapshot is what a ranking leaves for its own revisions, and for the trends of
// the next epoch. It is never changed, and survives a round trip through JSON.
type Snapshot struct {
	Epoch int64 `json:"epoch"`
	// Catalog and Divided are what it was counted under.
	Catalog *catalog.Catalog    `json:"catalog"`
	Divided map[guard.Key]int64 `json:"divided,omitempty"`
	// Closings are those of the state that it left.
	Closings map[uint64]Closing `json:"closings,omitempty"`
	// Scopes are those of the closings that were carried out since the ranking before.
	Scopes []Scopes `json:"scopes,omitempty"`
	// Rulings counts those of its rules.
	Rulings int `json:"rulings,omitempty"`
	// Plan has the exact scores.
	Plan Plan `json:"plan"`

	// Producers are by rising ID, and Events by rank. Those that only their districts rank come last.
	Producers []string `json:"producers,omitempty"`
	Events    []Shares `json:"events,omitempty"`
	// Reshaped are the events that were merged or split since the ranking before.
	Reshaped []string `json:"reshaped,omitempty"`
	// Silenced are the events that it lacks because cloudlets are missing.
	Silenced []Silenced `json:"silenced,omitempty"`
	// Shelved are the events that closings have taken out of the window's rankings, each with all its shares. An undo may need them.
	Shelved []Silenced `json:"shelved,omitempty"`
}

// Shares is a ranked event's score, by producer.
type Shares struct {
	ID        catalog.ID `json:"id"`
	ClosedBy  uint64     `json:"closed_by,omitempty"`
	Reporters uint64     `json:"reporters,omitempty"`
	Disputed  uint64     `json:"disputed,omitempty"`
	District  string     `json:"district,omitempty"`
	// Holders are positions in Snapshot.Producers, and Scores follows them.
	Holders []int    `json:"holders"`
	Scores  []uint64 `json:"scores"`
}

// Neighbours returns the snapshots around an epoch, given the ranked epochs in rising
// order, and a way to get the newest of each.
func Neighbours(ranked []int64, epoch int64, newest func(int64) (*Snapshot, error)) (around Around, err error) {
	at, _ := slices.BinarySearch(ranked, epoch)
	if at > 0 {
		around.Before, err = newest(ranked[at-1])
	}
	if at < len(ranked) && err == nil {
		around.From, err = newest(ranked[at])
	}
	return around, err
}

// Missed returns the recent epochs, from first on, that a state has passed over and
// that are not among the ranked ones, which rise. The state may be nil.
func Missed(state *State, s rules.Settings, first int64, ranked []int64) (epochs []int64) {
	if state == nil {
		return nil
	}
	next := max(state.Epoch+1, state.Learned)
	for epoch := max(first, s.OldestOwed(next)); epoch < next; epoch++ {
		if _, found := slices.BinarySearch(ranked, epoch); !found {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}

// Scheme returns the one that the ranking was counted under, given its rules.
func (s *Snapshot) Scheme(r *rules.Rules) (*tally.Scheme, error) {
	return schemeOf(r, s.Catalog, s.Divided)
}

// Scheme returns the one that the state's latest step ended with, given its rules.
func (s *State) Scheme(r *rules.Rules) (*tally.Scheme, error) {
	return schemeOf(r, s.Catalog, s.Divided)
}

func (r *run) snapshot(changes []ranking.Change) *Snapshot {
	s := &Snapshot{Epoch: r.Epoch, Divided: r.crowdedIn, Rulings: len(r.Rules.Rulings), Plan: r.planned, Scopes: r.scopesToKeep()}
	if !r.evidence.taken {
		var own bool
		if s.Plan, own = r.plan(); !own {
			s.Plan = Plan{Epoch: r.Epoch, Stride: r.Stride(), Guards: s.Plan.Guards}
		}
	}
	s.Plan.Scores, s.Plan.Mass, s.Plan.Unmatched = map[catalog.ID]uint64{}, r.top.All.Mass, r.top.Unmatched
	for _, p := range r.Producers {
		s.Producers = append(s.Producers, p.ID)
	}
	for _, scored := range r.shown {
		e := r.scheme.Events[scored.Index]
		shares := Shares{ID: e.ID, ClosedBy: e.ClosedBy, Reporters: scored.Reporters, Disputed: scored.Disputed, District: r.homeID(scored.Index)}
		shares.Holders, shares.Scores = scored.Holders, scored.Shares
		s.Events, s.Plan.Scores[e.ID] = append(s.Events, shares), scored.Score
	}
	s.Catalog = r.catalog.Publish(s.ranks).Shown()
	if r.From != nil {
		s.Reshaped = r.From.Reshaped
	}
	for _, change := range changes {
		if change.Type == ranking.Merge || change.Type == ranking.Split {
			s.Reshaped = slices.Concat(s.Reshaped, change.From, change.To)
		}
	}
	return s
}

// ranks reports whether the ranking has an event. A nil snapshot has none.
func (s *Snapshot) ranks(id catalog.ID) bool { return s != nil && s.Plan.Scores[id] > 0 }

func (e Shares) total() (score uint64) {
	for _, share := range e.Scores {
		score += share
	}
	return score
}
