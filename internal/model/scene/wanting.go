package scene

import (
	"slices"

	"crest/internal/model/geo"
)

// WantsTeam reports whether nobody has it, or has had it since a call was reopened that no commander has seen.
func (s *Scene) WantsTeam() bool {
	return len(s.Teams) == 0 || slices.ContainsFunc(s.Members, func(m *Member) bool { return m.Return.Reopened && m.Unread })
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
