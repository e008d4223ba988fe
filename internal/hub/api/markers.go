package api

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/ranking"
)

// marker is what a map program shows of an event or a call, in KML or Cursor on Target.
type marker struct {
	id, name, remarks string
	// at is nil for one that has no position.
	at      *ranking.Location
	radiusM int64
	area    []ranking.Circle
}

// markersOf gives first a marker without a position for the ranking itself. Each of the others says how complete that is too, since a map may show one alone.
func markersOf(r *ranking.Ranking) []marker {
	name := strings.TrimSpace(fmt.Sprintf("crest %s%s", r.District, queryOf(r)))
	standing := fmt.Sprintf("As of %s, epoch %d, revision %d, %s", r.EndsAt.UTC().Format(time.RFC3339), r.Epoch, r.Revision, coverage(r))
	whole := marker{id: cmp.Or(r.District, "ranking"), name: name + ", " + coverage(r), remarks: standing + capMissing(r) + "."}
	if len(r.Unresolved) > 0 {
		whole.remarks += " Unresolved: " + unresolvedGroups(r) + "."
	}
	markers := []marker{whole}
	for _, e := range r.Events {
		remarks := fmt.Sprintf("%s, from %d reporters, disputed by %d. %s.", e.ID, e.Reporters, e.Disputed, standing)
		markers = append(markers, marker{e.ID, fmt.Sprintf("%d. %s", e.Rank, e.Title), remarks, e.Location, e.ExtentM, e.Area})
	}
	for _, e := range r.LastKnown {
		remarks := fmt.Sprintf("%s was number %d at %s, before its cloudlets went missing. %s.", e.ID, e.Rank, e.EndsAt.UTC().Format(time.RFC3339), standing)
		markers = append(markers, marker{e.ID, "Last known: " + e.Title, remarks, e.Location, e.ExtentM, e.Area})
	}
	return markers
}

func markerOfCall(row *calls.Row) marker {
	remarks := fmt.Sprintf("%s\nReceived %s.", row.Text, row.Received.UTC().Format(time.RFC3339))
	if row.AtCloudlet {
		remarks += " The position is only that of the cloudlet."
	}
	for _, part := range [][2]string{{"Latest", row.LatestText}, {"Place", row.Name}, {"Contact", row.Contact}, {"Owner", row.Owner}} {
		if part[1] != "" {
			remarks += "\n" + part[0] + ": " + part[1]
		}
	}
	return marker{id: row.ID, name: fmt.Sprintf("Call %s, %s", row.ID, row.State), remarks: remarks, at: row.Location, radiusM: row.PrecisionM}
}
