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

// Destination is what a call says of where a team would be sent.
type Destination struct {
	House, Building uint64
	Street, Rest    uint32
	Qualifiers      [3]uint32
}

// DestinationOf gives a member that does not say where it is the scene's own. It is zero if no member says.
func (s *Scene) DestinationOf(m *Member) Destination {
	if !m.saysWhere() {
		m = s.Anchor()
	}
	return Destination{House: m.House, Building: m.Building, Street: m.Street, Rest: m.Rest, Qualifiers: m.Qualifiers}
}

// Pin returns its position, and how far that may waver while a crew would still find the place. waverM is 0 if it has no position of its own.
func (s *Scene) Pin() (_ geo.Point, waverM int64) {
	const withAnAddressM, aloneM = 200, 100
	switch m := s.Anchor(); {
	case m.ErrorM == 0:
		return geo.Point{}, 0
	case m.Key() != 0:
		return m.At, max(int64(m.ErrorM), withAnAddressM)
	default:
		return m.At, max(int64(m.ErrorM), aloneM)
	}
}
