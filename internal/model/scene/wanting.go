package scene

import (
	"slices"

	"crest/internal/model/geo"
)

// WantsTeam reports whether nobody has it. A team that had a call before its closing has left, unless a commander has since seen that it is open again.
func (s *Scene) WantsTeam() bool {
	return !slices.ContainsFunc(s.Members, func(m *Member) bool {
		teamHasLeft := m.Return.Reopened && m.Open && m.Unread
		return m.Owner != "" && !teamHasLeft
	})
}

// Destination is where a team would be sent for a call. It stays the same while a position wavers.
type Destination struct {
	House, Building uint64
	Street, Rest    uint32
	Qualifiers      [3]uint32
	// Block is the square that has its own position. That is about 100 m high if a crew has only an exact pin to go by, and else 1 km.
	Block geo.Point
}

// DestinationOf gives a member that does not say where it is the scene's own. It is zero if no member says.
func (s *Scene) DestinationOf(m *Member) Destination {
	if !m.saysWhere() {
		m = s.Anchor()
	}
	to := Destination{House: m.House, Building: m.Building, Street: m.Street, Rest: m.Rest, Qualifiers: m.Qualifiers}
	const blockUnits = cellUnits / 10
	switch {
	case m.House == 0 && m.Building == 0 && m.isExact():
		to.Block = geo.Point{Lat: m.At.Lat / blockUnits, Lon: m.At.Lon / blockUnits}
	case m.ErrorM > 0:
		to.Block = geo.Point{Lat: m.At.Lat / cellUnits, Lon: m.At.Lon / cellUnits}
	}
	return to
}
