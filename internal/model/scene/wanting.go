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
	Qualifiers      [3]uint32
	// Block is a square of about 100 m, for a call with only a pin.
	Block geo.Point
}

// DestinationOf gives a member that does not say where it is the scene's own. It is zero if no member says.
func (s *Scene) DestinationOf(m *Member) Destination {
	const blockUnits = cellUnits / 10
	if !m.saysWhere() {
		m = s.Anchor()
	}
	if m.House == 0 && m.Building == 0 && m.isExact() {
		return Destination{Block: geo.Point{Lat: m.At.Lat / blockUnits, Lon: m.At.Lon / blockUnits}}
	}
	return Destination{House: m.House, Building: m.Building, Qualifiers: m.Qualifiers}
}
