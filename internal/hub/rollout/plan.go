package rollout

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/base/sealed"
	"crest/internal/upgrade/release"
)

// Phase is how far an upgrade has come. It only ever moves down this list.
type Phase string

// The phases.
const (
	// Staging waits until every hub and cloudlet in reach has the release. Hurrying waits only for the hubs.
	Staging   Phase = "staging"
	Hurrying  Phase = "hurrying"
	Cancelled Phase = "cancelled"
	Switching Phase = "switching"
)

var phases = []Phase{Staging, Hurrying, Cancelled, Switching}

// mostBases bounds the earlier programs that a hub keeps to make patches from.
const mostBases = 6

// Plan is the newest upgrade that a hub has heard of. Hubs pass it on beside the ledger, since it must reach one that can no longer read that.
type Plan struct {
	Release release.Signed `json:"release"`
	Phase   Phase          `json:"phase"`
	// Pledged means that this hub has agreed to the switch before it heard of any cancellation. A switch needs a majority
	// that has, and a cancellation a majority that has not.
	Pledged bool `json:"pledged,omitempty"`
	// Bases are programs that cloudlets may be running.
	Bases []sealed.File `json:"bases,omitempty"`
	By    string        `json:"by"`
	At    time.Time     `json:"at"`

	// manifest is that of the Release, once it has been checked.
	manifest release.Manifest
}

func (p Plan) follows(other Plan) bool {
	return cmp.Or(cmp.Compare(p.manifest.Serial, other.manifest.Serial), p.rank()-other.rank()) > 0
}

func (p Plan) rank() int {
	rank := 2 * slices.Index(phases, p.Phase)
	if p.isPledged() {
		rank++
	}
	return rank
}

func (p Plan) isPledged() bool { return p.Pledged && p.isStaging() }

func (p Plan) isStaging() bool { return p.Phase == Staging || p.Phase == Hurrying }

// Order begins an upgrade to a Release, or takes the one that is staging to a Phase.
type Order struct {
	Release *release.Signed `json:"release,omitempty"`
	Bases   []sealed.File   `json:"bases,omitempty"`
	Phase   Phase           `json:"phase,omitempty"`
	By      string          `json:"by,omitempty"`
}

// word is what hubs tell each other. It is part of the base protocol.
type word struct {
	Hub     string `json:"hub"`
	Version string `json:"version"`
	Plan    Plan   `json:"plan"`
	// Standing is the hub's with the Plan's release.
	Standing release.Standing `json:"standing"`
	// Proven is the release that it runs, once that has proved itself.
	Proven release.Signed `json:"proven,omitzero"`
	// Displaced is as in the hub's stage.
	Displaced int64 `json:"displaced,omitempty"`

	// proven is the manifest of Proven, once it has been checked.
	proven release.Manifest
}
