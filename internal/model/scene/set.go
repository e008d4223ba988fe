package scene

import (
	"maps"
	"slices"
)

// Set groups rows into scenes, and keeps that up as they change. The scenes depend only on the members that it has now.
//
// Rows share a scene if they give the same address or building in the same district, and nothing else that they say of it differs.
// A row that gives no place goes with the one row of its device that does. In doubt they stay apart, and Nearby points each out to the other.
// Only the rows with one key are compared, so a change costs no work for the rest.
type Set struct {
	members map[uint64]*entry
	// tiedBy leads back along the members' Ties.
	tiedBy  map[uint64][]uint64
	buckets map[bucketKey]*bucket
	// changed has the buckets whose scenes must be made again.
	changed map[bucketKey]bool
	nearby  nearbyIndex
}

type entry struct {
	*Member
	in bucketKey
	// host is the member that it goes with, or nil.
	host  *Member
	scene *Scene
}

// bucketKey has a Spot's key, or else the number of a row that has none.
type bucketKey struct {
	key, row uint64
	district string
	anywhere bool
}

type bucket struct {
	entries []*entry
	scenes  []*Scene
}

// NewSet returns an empty Set.
func NewSet() *Set {
	return &Set{members: map[uint64]*entry{}, tiedBy: map[uint64][]uint64{}, buckets: map[bucketKey]*bucket{}, changed: map[bucketKey]bool{}, nearby: nearbyIndex{}}
}

// Len counts the members.
func (s *Set) Len() int { return len(s.members) }

// Put gives a row a new Member, or takes it out if that is nil. Regroup must follow before any scene is read.
func (s *Set) Put(row uint64, m *Member) {
	touched := slices.Clone(s.tiedBy[row])
	if old := s.members[row]; old != nil {
		for _, tie := range old.Ties {
			if s.tiedBy[tie] = slices.DeleteFunc(s.tiedBy[tie], func(n uint64) bool { return n == row }); len(s.tiedBy[tie]) == 0 {
				delete(s.tiedBy, tie)
			}
		}
		touched = append(touched, old.Ties...)
		s.leave(old)
		delete(s.members, row)
	}
	if m != nil {
		for _, tie := range m.Ties {
			s.tiedBy[tie] = append(s.tiedBy[tie], row)
		}
		s.members[row], touched = &entry{Member: m}, append(touched, m.Ties...)
		s.enter(s.members[row])
	}
	for _, other := range touched {
		if e := s.members[other]; e != nil && !e.saysWhere() {
			s.leave(e)
			s.enter(e)
		}
	}
}

func (s *Set) leave(e *entry) {
	b := s.buckets[e.in]
	b.entries, s.changed[e.in] = slices.DeleteFunc(b.entries, func(other *entry) bool { return other == e }), true
}

func (s *Set) enter(e *entry) {
	lead := e.Member
	if e.host = s.hostOf(e.Member); e.host != nil {
		lead = e.host
	}
	if e.in = (bucketKey{lead.Key(), 0, lead.District, lead.Anywhere}); e.in.key == 0 {
		e.in.row = lead.Row
	}
	if s.buckets[e.in] == nil {
		s.buckets[e.in] = &bucket{}
	}
	b := s.buckets[e.in]
	b.entries, s.changed[e.in] = append(b.entries, e), true
}

// tiesOf returns the members that one is tied to, either way.
func (s *Set) tiesOf(m *Member) (tied []*entry) {
	for _, row := range slices.Concat(m.Ties, s.tiedBy[m.Row]) {
		if e := s.members[row]; e != nil && row != m.Row && !slices.Contains(tied, e) {
			tied = append(tied, e)
		}
	}
	return tied
}

// hostOf returns nil unless a member gives no place, and just one of its ties does. It gives no other call its team.
func (s *Set) hostOf(m *Member) *Member {
	if m.saysWhere() {
		return nil
	}
	placed := slices.DeleteFunc(s.tiesOf(m), func(e *entry) bool { return !e.saysWhere() })
	if len(placed) != 1 || !m.Anywhere && placed[0].District != m.District {
		return nil
	}
	if lendsItsTeam := m.Owner != "" && placed[0].HasCall && placed[0].Owner == ""; lendsItsTeam { // Nobody has been sent for that call.
		return nil
	}
	return placed[0].Member
}

// Regroup returns the scenes that the changes since its last call have ended, and those that they have made.
func (s *Set) Regroup() (ended, made []*Scene) {
	for key := range s.changed {
		b := s.buckets[key]
		ended, b.scenes = append(ended, b.scenes...), s.group(b.entries)
		if made = append(made, b.scenes...); len(b.entries) == 0 {
			delete(s.buckets, key)
		}
	}
	s.changed = map[bucketKey]bool{}
	s.nearby.replace(ended, made)
	return ended, made
}

func (s *Set) group(entries []*entry) (scenes []*Scene) {
	var leads []*Member
	guests := map[*Member][]*Member{}
	for _, e := range entries {
		if e.host == nil {
			leads = append(leads, e.Member)
		} else {
			guests[e.host] = append(guests[e.host], e.Member)
		}
	}
	for _, members := range placesOf(leads) {
		for _, m := range members {
			members = append(members, slices.SortedFunc(slices.Values(guests[m]), (*Member).compareAge)...)
		}
		made := newScene(members)
		for _, m := range members {
			s.members[m.Row].scene = made
		}
		scenes = append(scenes, made)
	}
	return scenes
}

// Of returns the scene that has a row, or nil.
func (s *Set) Of(row uint64) *Scene {
	if e := s.members[row]; e != nil {
		return e.scene
	}
	return nil
}

// Member returns nil for a row that the set lacks.
func (s *Set) Member(row uint64) *Member {
	if e := s.members[row]; e != nil {
		return e.Member
	}
	return nil
}

// At returns the scene at the place of a row that is not in the set, or nil.
func (s *Set) At(m *Member) *Scene {
	b := s.buckets[bucketKey{m.Key(), 0, m.District, m.Anywhere}]
	if b == nil {
		return nil
	}
	fitting := slices.DeleteFunc(slices.Clone(b.scenes), func(there *Scene) bool { return !there.Anchor().takes(&m.Spot) })
	if len(fitting) != 1 {
		return nil
	}
	return fitting[0]
}

// IsGuest reports whether a row is in its scene only because its device has called about that place too.
func (s *Set) IsGuest(row uint64) bool { return s.members[row] != nil && s.members[row].host != nil }

// Members returns them all, in no order.
func (s *Set) Members() (all []*Member) {
	for e := range maps.Values(s.members) {
		all = append(all, e.Member)
	}
	return all
}
