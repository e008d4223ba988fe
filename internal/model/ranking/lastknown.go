package ranking

import (
	"slices"
	"time"
)

// LastKnown is an event that is out of a ranking because cloudlets are missing, as it was last ranked.
// It is in no score and has no photos, since no ranking counts its reports now.
type LastKnown struct {
	Event
	// Epoch and EndsAt are those of the last ranking that had it.
	Epoch  int64     `json:"epoch"`
	EndsAt time.Time `json:"ends_at"`
	// Missing are the cloudlets that held its reports then, and have been missing ever since.
	Missing []string `json:"missing"`
}

// LastKnownFor returns those of r's last known events that have q's kind, and are not known to lie outside its area.
func (r *Ranking) LastKnownFor(q Query) []LastKnown {
	return slices.DeleteFunc(slices.Clone(r.LastKnown), func(e LastKnown) bool {
		inArea := q.Box == Box{} || e.Location == nil || q.Box.holds(*e.Location) ||
			slices.ContainsFunc(e.Area, func(c Circle) bool { return q.Box.holds(c.Location) })
		return !inArea || q.Kind != "" && !slices.Contains(e.Kinds, q.Kind)
	})
}

func (b Box) holds(at Location) bool {
	west, south, east, north := b[0], b[1], b[2], b[3]
	inWidth := west <= at.Lon && at.Lon <= east || west > east && (west <= at.Lon || at.Lon <= east)
	return inWidth && south <= at.Lat && at.Lat <= north
}
