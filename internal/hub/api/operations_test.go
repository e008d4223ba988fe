package api_test

import (
	"context"
	"net/http"

	"crest/internal/hub/api"
	"crest/internal/hub/ledger"
	"crest/internal/model/operation"
)

// madeUpOperations has every field that a reply can have. test/outage tries the real ones.
type madeUpOperations struct{}

func (madeUpOperations) List() []operation.Listed {
	at := operation.ID(1).Time()
	return []operation.Listed{{Name: "spring", Drill: true, State: "purged", Started: at, StartedBy: "Ana", Ended: at, Purged: at, PurgedBy: "Ana", Unreached: []string{"hub h1"}}}
}

func (madeUpOperations) Start(_ context.Context, _ *ledger.Ledger, r operation.Request) (operation.Operation, error) {
	return operation.Operation{ID: 1, Name: r.Name, By: r.By}, nil
}

func (madeUpOperations) Purge(context.Context, *ledger.Ledger, operation.Operation, string) error {
	return nil
}

func (madeUpOperations) Read(operation.ID, api.Options, http.ResponseWriter, *http.Request) error {
	return ledger.ErrNoRecord
}
