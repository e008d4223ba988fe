package api

import (
	"cmp"
	"sync"

	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// heights describes incidents whose events have dwindled. It holds the present titles of
// those that a commander has renamed, even if that was undone, since a ruling counts for more than a height.
type heights map[string]string

func (s *server) heights() heights {
	known, inForce := s.Ledger.Catalog()
	titles, overlay, describer := heights{}, known.Overlay(), sync.OnceValue(func() catalog.Describer { return known.Describer(inForce) })
	for _, ruling := range inForce.Rulings {
		if ruling.Action == rules.Rename {
			id, _ := catalog.ParseID(ruling.Events[0]) // The ledger has checked it.
			d, _ := describer().Describe(overlay.Shown(id))
			titles[overlay.Shown(id).String()] = d.Title
		}
	}
	return titles
}

// describe returns an incident as it was at its height, if its event's row is past that or nil.
func (renamed heights) describe(in *incident.Incident, row *ranking.Event) (_ ranking.Description, isPast bool) {
	then := in.Height.Brief
	if then == nil || row != nil && in.Height.ReachedBy(row.Reporters) {
		return ranking.Description{}, false
	}
	return ranking.Description{Title: cmp.Or(renamed[in.ID], then.Title), Kind: then.Kind, Place: then.Place, Location: then.Location}, true
}
