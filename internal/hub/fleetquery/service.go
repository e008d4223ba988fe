// Package fleetquery puts a reader's or an operator's questions to the cloudlets, from any hub, over the leader's links.
// Each method of Service answers the other hubs from then on, and returns what the API calls.
package fleetquery

import (
	"time"

	"crest/internal/hub/calls"
	"crest/internal/hub/edge"
	"crest/internal/hub/ledger"
)

// Service is what the questions need.
type Service struct {
	Ledger *ledger.Ledger
	Calls  *calls.Register
	Router *edge.Router
	Now    func() time.Time
}
