package scene

import (
	"slices"

	"crest/internal/model/geo"
)

// Unattended returns what wants a team, or nil. That is the whole scene if nobody has it.
// A team is taken to see to all who are there, unless one whose call was closed has written again. Then it is those callers.
func (s *Scene) Unattended() *Scene {
	if !slices.ContainsFunc(s.Members, (*Member).hasTeam) {
		return s
	} else if !slices.ContainsFunc(s.Members, (*Member).isBackUnseen) {
		return nil
	}
	return newScene(slices.DeleteFunc(slices.Clone(s.Members), func(m *Member) bool { return !m.isBackUnseen() }))
}

// A team that had a call before its closing has left, unless a commander has since seen that it is open again.
func (m *Member) hasTeam() bool { return m.Owner != "" && !m.isBackUnseen() }

func (m *Member) isBackUnseen() bool { return m.Return.Reopened && m.Open && m.Unread }

// Attended returns the calls that a team has now, which may be none.
func (s *Scene) Attended() *Scene {
	return newScene(slices.DeleteFunc(slices.Clone(s.Members), func(m *Member) bool { return !m.hasTeam() }))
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
