package api

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/ranking"
)

// unknownM is what Cursor on Target gives for a distance that nobody knows.
const unknownM = 9_999_999

// marker is what a map program shows of an event or a call, in KML or Cursor on Target.
type marker struct {
	id, name, remarks string
	// at is nil for one that has no position.
	at      *ranking.Location
	radiusM int64
	area    []ranking.Circle
	// real is that of a call.
	real bool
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
		markers = append(markers, marker{e.ID, fmt.Sprintf("%d. %s", e.Rank, e.Title), remarks, e.Location, e.ExtentM, e.Area, false})
	}
	for _, e := range r.LastKnown {
		remarks := fmt.Sprintf("%s was number %d at %s, before its cloudlets went missing. %s.", e.ID, e.Rank, e.EndsAt.UTC().Format(time.RFC3339), standing)
		markers = append(markers, marker{e.ID, "Last known: " + e.Title, remarks, e.Location, e.ExtentM, e.Area, false})
	}
	return markers
}

// markerOfCall puts a call without a position near its cloudlet, as the board does, since a map would otherwise not show it.
func (s *server) markerOfCall(row *calls.Row) marker {
	name, at, radiusM := fmt.Sprintf("Call %s, %s", row.ID, row.State), row.Location, row.PrecisionM
	remarks := fmt.Sprintf("%s\nReceived %s.", row.Text, row.Received.UTC().Format(time.RFC3339))
	if row.AllClear {
		name, remarks = name+", sender says it is over", remarks+" The sender has since said that the danger is over, or has taken the call back."
	} else if row.Cleared > 0 {
		remarks += fmt.Sprintf(" %d of %d senders say that it is over.", row.Cleared, row.Reporters)
	}
	if at == nil || row.AtCloudlet {
		name, remarks = name+", POSITION UNKNOWN", remarks+" Any mark is only at the cloudlet that took it."
	}
	if from := row.SenderAt; from != nil {
		remarks += fmt.Sprintf(" Its words put it here, but its sender was at %s, %s.", degrees(from.Lat), degrees(from.Lon))
	}
	if site := s.newestRules().Site(row.Home()); at == nil && site != nil {
		lat, lon := site.Degrees()
		at, radiusM = coarse(&ranking.Location{Lat: lat, Lon: lon}), unknownM
	}
	for _, part := range [][2]string{{"Latest", row.LatestText}, {"Place", row.Name}, {"Contact", row.Contact}, {"Owner", row.Owner}} {
		if part[1] != "" {
			remarks += "\n" + part[0] + ": " + part[1]
		}
	}
	if row.Provisional {
		name += ", provisional"
	}
	if row.Real {
		name += ", " + calls.NoExercise
	}
	return marker{id: row.ID, name: name, remarks: remarks, at: at, radiusM: radiusM, real: row.Real}
}
