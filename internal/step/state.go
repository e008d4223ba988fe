package step

import (
	"cmp"
	"fmt"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
)

// Version rises with each release in which the same reports and rules may give
// another step, whether by reading, matching or learning.
const Version = 8

// State is what one step hands to the next. A step never changes the State
// that it is given, and a State survives a round trip through JSON.
type State struct {
	// Version is that of the latest Learn, and has made every step from the
	// first of epoch VersionFrom. The first release recorded neither.
	Version     int   `json:"version,omitempty"`
	VersionFrom int64 `json:"version_from,omitempty"`

	// Epoch is the highest epoch that has a ranking, and Learned that has had a Learn.
	Epoch   int64            `json:"epoch"`
	Learned int64            `json:"learned,omitempty"`
	Catalog *catalog.Catalog `json:"catalog"`
	// Divided gives each guard that holds only unrelated reports the last epoch
	// in which evidence showed that.
	Divided map[guard.Key]int64 `json:"divided,omitempty"`

	// Mass is the value of all votes when last weighed, and Stride that of the next sample.
	Mass   uint64 `json:"mass"`
	Stride uint64 `json:"stride"`
	// Plan is that of the latest epoch, and Ranked holds the latest ranking's scores.
	Plan   Plan                  `json:"plan,omitzero"`
	Ranked map[catalog.ID]uint64 `json:"ranked,omitempty"`
	// RankedUntil gives each event that lost rankings showed the highest epoch in which one did. LastLost is the highest of them all.
	RankedUntil map[catalog.ID]int64 `json:"ranked_until,omitempty"`
	LastLost    int64                `json:"last_lost,omitempty"`

	Counted Counted `json:"counted,omitzero"`
	// Leads are those of the announcements of the window, in order.
	Leads []Lead `json:"leads,omitempty"`

	// Reporters gives each live event's reporters when it was last ranked, and ReportersAsOf the epoch of each count that the latest ranking did not make.
	Reporters     map[catalog.ID]uint64 `json:"reporters,omitempty"`
	ReportersAsOf map[catalog.ID]int64  `json:"reporters_as_of,omitempty"`
	// Closings is by the Seq of each resolve and mark-false that was carried out.
	Closings map[uint64]Closing `json:"closings,omitempty"`
	// Scopes are those that no ranking's snapshot holds yet.
	Scopes []Scopes `json:"scopes,omitempty"`

	// LastChange is the Seq of the last announcement. Pending have none yet: they
	// wait for the first ranking that they are true of.
	LastChange uint64           `json:"last_change"`
	Pending    []ranking.Change `json:"pending,omitempty"`
	// Joining say where provisional IDs lead, and wait for some of those.
	Joining []ranking.Change `json:"joining,omitempty"`

	Reshaped Reshaped `json:"reshaped,omitzero"`

	// Rules identifies those of the latest Learn, apart from the rulings, and
	// Rulings counts the rulings that it has carried out.
	Rules   string `json:"vocabulary"`
	Rulings int    `json:"rulings"`
	// ReadBy is the vocabulary that producers last taught by, but for those in Behind.
	ReadBy string            `json:"read_by,omitempty"`
	Behind map[string]string `json:"behind,omitempty"`
	// Absent are the cloudlets that the latest Learn lacked.
	Absent []string `json:"absent,omitempty"`
}

// Start returns the state before the first step.
func Start() *State { return &State{Version: Version, Catalog: &catalog.Catalog{}} }

// Reincarnate returns the state that a new incarnation starts from: what was
// left, with every counter past what the lost steps may have used.
func Reincarnate(left *State, past ranking.Incarnation) *State {
	state, known := *left, *left.Catalog
	state.Catalog, known.LastID = &known, max(known.LastID, catalog.ID(past.LastID))
	state.Epoch, state.LastChange = max(state.Epoch, past.Epoch), max(state.LastChange, past.LastChange)

	note := "The hubs lost their records, and began again. Earlier rankings, announcements and rulings are void."
	if past.KeptEpoch > 0 {
		note = fmt.Sprintf("The hubs were restored to how they stood at epoch %d, announcement %d. "+
			"Later merges, splits and rulings no longer hold, and must be made again.", past.KeptEpoch, past.KeptChange)
	}
	others := slices.DeleteFunc(slices.Clone(left.Pending), func(c ranking.Change) bool { return c.Type == ranking.Restore })
	state.Pending = append([]ranking.Change{{Type: ranking.Restore, Note: note}}, others...)
	return &state
}

// learned returns the state after a Learn.
func (r *run) learned(changes []ranking.Change, closings map[uint64]Closing, scopes []Scopes) *State {
	next := *r.State
	next.Learned, next.Catalog, next.Divided = r.Epoch, r.catalog, r.crowdedIn
	next.Mass, next.Stride, next.Plan = r.evidence.mass, r.evidence.stride, r.planned
	if next.Version != Version {
		next.Version, next.VersionFrom = Version, r.Epoch
	}
	next.Closings, next.Scopes, next.Counted = closings, scopes, r.packCounted()

	next.Rules, next.Rulings = versionWithoutRulings(r.Rules), len(r.Rules.Rulings)
	if r.State.Rules != "" && r.State.Rules != next.Rules {
		changes = append([]ranking.Change{{Type: ranking.Rules}}, changes...)
	}
	next.Pending, next.Reshaped = slices.Concat(r.State.Pending, changes), r.reshaped(changes, r.State.Catalog)

	next.ReadBy, next.Behind, next.Absent = r.vocabulary, map[string]string{}, r.Absent
	note := func(id, vocabulary string) {
		if vocabulary != next.ReadBy {
			next.Behind[id] = vocabulary
		}
	}
	for _, id := range r.Absent {
		note(id, r.State.TaughtBy(id, r.vocabulary))
	}
	for _, p := range r.Producers {
		note(p.ID, cmp.Or(p.Vocabulary, r.vocabulary))
	}
	return &next
}

// TaughtBy returns the vocabulary that a producer last taught by, or first before any step.
func (s *State) TaughtBy(id, first string) string {
	if vocabulary, ok := s.Behind[id]; ok {
		return vocabulary
	}
	if s.Rules == "" {
		return first
	}
	return s.ReadBy
}

// rereads reports whether the same reports may have other features than when they last taught.
// A new vocabulary counts before any producer has it, since it may arrive for a Rank that has no Learn.
func (r *run) rereads() bool {
	return r.State.Version != Version || r.State.Rules != "" && r.State.ReadBy != r.vocabulary || slices.ContainsFunc(r.Producers, func(p Producer) bool {
		return cmp.Or(p.Vocabulary, r.vocabulary) != r.State.TaughtBy(p.ID, r.vocabulary)
	})
}

// readsMixed reports whether a cloudlet, present or not, may read by other words than the rules' own.
func (r *run) readsMixed() bool {
	return len(r.State.Behind) > 0 || slices.ContainsFunc(r.Producers, func(p Producer) bool { return p.Vocabulary != "" })
}

// versionWithoutRulings leaves the rulings out, since they are announced one by one.
func versionWithoutRulings(r *rules.Rules) string {
	base := *r
	base.Rulings, base.Carried, base.Moving = nil, nil, nil
	return base.Version()
}
