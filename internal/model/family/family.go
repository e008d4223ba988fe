// Package family says which of a sender's reports stand, once they have corrected some.
//
// A report, its corrections and the corrections of those are a family. Two corrections of
// one report are of one family even while that report is missing. One version of each
// family stands: the newest, by origin, that no other version corrects. It may be a withdrawal.
// A cloudlet's own note ends only the version that it names, and stands only if nothing else does.
//
// The answer depends only on the set of versions, so any order of arrival gives the same one.
package family

import (
	"cmp"
	"slices"

	"crest/internal/model/report"
)

// Version is what matters here of one report. All versions in a call are one reporter's, and have different origins.
type Version struct {
	Origin report.Origin
	// ID is the sender's name for it, or empty. Two versions with one ID are of one family.
	ID string
	// A correction names its target by origin, by ID or by both.
	CorrectsOrigin report.OriginID
	CorrectsID     string
	// Note means that a cloudlet wrote it, because the target lost to a version at another cloudlet.
	Note bool
}

// VersionOf returns the version that a saved report is.
func VersionOf(r *report.Report) Version {
	v := Version{Origin: r.Origin, ID: r.ID, CorrectsOrigin: r.CorrectsOrigin, CorrectsID: r.CorrectsID, Note: !r.ReplacedBy.IsZero()}
	if v.Note {
		v.CorrectsID = "" // The winner has that ID too, if it is the same version sent again.
	}
	return v
}

// Standing returns, for each version, the index of the one that stands for its family.
// So version i stands if the result has i at i, and two versions with equal results are of one family.
func Standing(versions []Version) []int {
	all, members, index := set{}, make([]*member, len(versions)), map[*member]int{}
	for i, v := range versions {
		members[i] = all.add(v, 0)
		index[members[i]] = i
	}
	standing := make([]int, len(versions))
	for i, m := range members {
		standing[i] = index[m.family().standing()]
	}
	return standing
}

// Uncorrected returns the indexes of the versions that no other corrects.
func Uncorrected(versions []Version) (indexes []int) {
	all, members := set{}, make([]*member, len(versions))
	for i, v := range versions {
		members[i] = all.add(v, 0)
	}
	for i, m := range members {
		if !m.corrected() {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// name is an origin or an ID.
type name struct {
	origin report.OriginID
	id     string
}

func namesOf(origin report.OriginID, id string) []name {
	return slices.DeleteFunc([]name{{origin: origin}, {id: id}}, func(n name) bool { return n == name{} })
}

// set holds every name that a version bears or corrects.
type set map[name]*node

type node struct {
	group *group
	// bearer is nil while that version is missing.
	bearer    *member
	corrected bool
}

// member is a version in a set.
type member struct {
	origin report.Origin
	// place orders versions before their origins do.
	place uint64
	names []*node
	group *group
	inLog
}

func (m *member) compare(other *member) int {
	return cmp.Or(cmp.Compare(m.place, other.place), m.origin.Compare(other.origin))
}

func (m *member) corrected() bool {
	return slices.ContainsFunc(m.names, func(n *node) bool { return n.corrected })
}

func (m *member) family() *group { return m.group.root() }

func (s set) add(v Version, place uint64) *member {
	m := &member{origin: v.Origin, place: place + 1}
	if v.Note {
		m.place = 0 // It is newer than the winner, and may be carried to that.
	}
	m.group = &group{members: []*member{m}, candidates: []*member{m}, newest: m}
	join := func(n name) *node {
		if s[n] == nil {
			s[n] = &node{group: m.group}
		}
		s[n].group.root().unite(m.family())
		return s[n]
	}
	own := namesOf(v.Origin.ID, v.ID)
	for _, n := range own {
		m.names = append(m.names, join(n))
		s[n].bearer = m
	}
	for _, n := range namesOf(v.CorrectsOrigin, v.CorrectsID) {
		if !slices.Contains(own, n) {
			join(n).corrected = true
		}
	}
	return m
}

// bearer returns the version with an origin, or else the one with an ID, or nil.
func (s set) bearer(origin report.OriginID, id string) *member {
	for _, n := range namesOf(origin, id) {
		if s[n] != nil && s[n].bearer != nil {
			return s[n].bearer
		}
	}
	return nil
}

// group is a family, unless it has become part of another.
type group struct {
	partOf  *group
	members []*member
	newest  *member
	// candidates, the oldest first, include every member that no other corrects.
	candidates []*member
	// chains include every chain of a Log in which a member counts.
	chains []*chain
}

func (g *group) root() *group {
	for g.partOf != nil {
		g = g.partOf
	}
	return g
}

// unite moves the smaller family into the larger, so that no member moves often.
func (g *group) unite(other *group) {
	if g == other {
		return
	}
	if len(g.members) < len(other.members) {
		g, other = other, g
	}
	for _, m := range other.candidates {
		at, _ := slices.BinarySearchFunc(g.candidates, m, (*member).compare)
		g.candidates = slices.Insert(g.candidates, at, m)
	}
	if other.newest.compare(g.newest) > 0 {
		g.newest = other.newest
	}
	g.members, g.chains = append(g.members, other.members...), append(g.chains, other.chains...)
	*other = group{partOf: g}
}

func (g *group) standing() *member {
	for n := len(g.candidates); n > 0; n-- {
		if m := g.candidates[n-1]; !m.corrected() {
			return m
		}
		g.candidates = g.candidates[:n-1]
	}
	return g.newest // They correct each other in a ring.
}
