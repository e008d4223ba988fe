package history

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// List is a hub's whole answer at the end, which must depend only on the facts that the hub's ledger then had.
type List struct {
	Path, Body string
	Facts      int
}

// Handling is a note on an event's incident that a hub confirmed.
type Handling struct{ Event, Note string }

// Path is where the hubs give the incident.
func (h Handling) Path() string { return "/v1/incidents/" + h.Event }

// checkLists requires that the hubs agree, whichever way each came by its ledger, and have kept every handling.
func (j *judge) checkLists() {
	agreed(j, "the list", j.Lists, func(l List) string { return fmt.Sprint(l.Path, " after fact ", l.Facts) })
	for _, h := range j.Handlings {
		for _, hub := range j.Hubs {
			if !slices.ContainsFunc(j.Lists, func(r Reading[List]) bool { return r.Hub == hub && r.Value.Path == h.Path() }) {
				j.fail(Ruled, "%s did not give %s at the end", hub, h.Path())
			}
		}
	}
	for _, r := range j.Lists {
		for _, h := range j.Handlings {
			if h.Path() == r.Value.Path && !strings.Contains(r.Value.Body, strconv.Quote(h.Note)) {
				j.fail(Ruled, "%s lacks the confirmed note %q on %s", r.Hub, h.Note, h.Event)
			}
		}
	}
}
