package calls

import (
	"slices"

	"crest/internal/hub/access"
)

// authored is what the index keeps under a decision's key.
type authored struct {
	access.Act
	// Owner, unless nil, is whom it gave the call to, or "" for nobody.
	Owner *string `json:"owner,omitempty"`
}

// ownerOf goes by the last decision that named one, whether or not its state still stands.
func (x index) ownerOf(r *row) string {
	for _, d := range slices.Backward(r.Decisions) {
		if made := x.decision(d); made.Owner != nil {
			return *made.Owner
		}
	}
	return ""
}
