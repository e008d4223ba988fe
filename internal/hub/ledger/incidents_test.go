package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/incident"
)

func TestAPartedHubsWordOnAnIncidentComesBackOnceAndInItsTime(t *testing.T) {
	f := newFork(t)
	handle := func(l *ledger.Ledger, h incident.Handling, known *int) error {
		h.Events, h.By, h.At = []string{"E-1"}, "ops", f.now()
		return f.on(l).Handle(h, known)
	}
	must(0, handle(f.lost, incident.Handling{Owner: new("Boat 3"), Ticket: new("CAD-7")}, nil))
	must(0, handle(f.kept, incident.Handling{Owner: new("Boat 5")}, new(0)))
	if err := handle(f.kept, incident.Handling{Status: incident.Closed}, new(0)); !errors.Is(err, ledger.ErrHandledSince) {
		t.Errorf("a closing by someone who had not seen that gave %v", err)
	}
	for range 2 {
		must(f.kept.Regain(f.lost))
	}
	must(0, f.kept.Close())
	in := lt.Open(t, f.keptDir).Incidents(incident.Query{Limit: 1}).Incidents[0]
	if got := fmt.Sprintln(in.ID, in.Status, in.Owner, in.Ticket, in.Version); got != "E-1 open Boat 5 CAD-7 3\n" {
		t.Error(got)
	}
}
