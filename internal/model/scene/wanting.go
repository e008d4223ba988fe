package scene

import (
	"slices"

	"crest/internal/model/geo"
)

// teamHasLeft holds from a closed call's return until a commander has seen that it is open again.
func (m *Member) teamHasLeft() bool { return m.Return.Reopened && m.Open && m.Unread }

// PresentTeams are those of its Teams that own a call which they have not left.
func (s *Scene) PresentTeams() []string {
	return slices.DeleteFunc(slices.Clone(s.Teams), func(team string) bool {
		return !slices.ContainsFunc(s.Members, func(m *Member) bool { return SameTeam(m.Owner, team) && !m.teamHasLeft() })
	})
}

// Wanting returns the calls that want a team: all if none is present, and else those that have come back after a closing.
func (s *Scene) Wanting() (_ []*Member, hasTeam bool) {
	if !slices.ContainsFunc(s.Members, func(m *Member) bool { return m.Owner != "" && !m.teamHasLeft() }) {
		return s.Members, false
	}
	var reopened []*Member
	for _, m := range s.Members {
		if m.teamHasLeft() {
			reopened = append(reopened, m)
		}
	}
	return reopened, true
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
