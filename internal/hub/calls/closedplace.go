package calls

import (
	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// One of a house's five households may give the only pin, and be rescued first. The crew still needs that for the others.

// mostClosedThere bounds the search among the closed rows of one address, which may have namesakes in other towns.
const mostClosedThere = 20

// noteClosedPlace lists a closed row that has an exact position under its house or building. It stays listed whatever becomes of it.
func (ed *editor) noteClosedPlace(r *row, heading *scene.Message) {
	if r.State() != call.Closed || !heading.Exact() {
		return
	}
	if spot, _ := namesOf(heading); spot.Key() != 0 {
		ed.unread().store(key(closedPlacesTable, spot.Key(), r.number()), func(c coder) { numbers(c, &r.Turn) })
	}
}

// placed sets a scene's PlacedBy.
func (g *grouping) placed(x index, s FoundScene) FoundScene {
	s.PlacedBy = g.closedRowAt(x, s.Scene)
	return s
}

// closedRowAt returns a closed row that gives a scene the position which its members lack, or nil. It is nil too if two such rows are different places.
func (g *grouping) closedRowAt(x index, s *scene.Scene) (found *scene.Member) {
	if !s.LacksPosition() {
		return nil
	}
	left := mostClosedThere
	for listed := range x.scan(key(closedPlacesTable, s.Anchor().Key()), nil, false) {
		if r := x.row(lastNumber(listed.Key())); r != nil && r.State() == call.Closed {
			switch m := placedMember(r, &quoter{index: x, read: map[uint64]*message{}}, g.homes); {
			case !s.WasPlacedBy(m):
			case found != nil && found.At.Distance(m.At) > 2*call.SceneM+int64(found.ErrorM+m.ErrorM):
				return nil
			case found == nil || m.ErrorM < found.ErrorM:
				found = m
			}
		}
		if left--; left == 0 {
			break
		}
	}
	return found
}
