package calls

import (
	"slices"

	"crest/internal/model/scene"
)

// With too many rows, some are in no scene. A scene that has a team is whole all the same, since its crew goes by nothing else.

// leftOut has the numbers of those rows, under each house, building and row that could bring them into a scene.
type leftOut map[uint64][]uint64

func linksOf(m *scene.Member) []uint64 {
	return slices.DeleteFunc(append([]uint64{m.House, m.Building}, m.Ties...), func(link uint64) bool { return link == 0 })
}

func (l leftOut) add(m *scene.Member) {
	for _, link := range linksOf(m) {
		l[link] = append(l[link], m.Row)
	}
}

// addUndecided returns the others, which may have an owner.
func (l leftOut) addUndecided(x index, rows []uint64) (decided []uint64) {
	type job struct {
		scene.Member
		isDecided bool
	}
	jobs := make([]*job, len(rows))
	for i, row := range rows {
		jobs[i] = &job{Member: scene.Member{Row: row}}
	}
	inParallel(jobs, func(_ int, j *job) {
		first := x.storedMessage(j.Row)
		r := decodeRow(first.storedRow)
		heading := r.Shown((&quoter{index: x, read: map[uint64]*message{j.Row: first}}).quote)
		j.Spot, _ = namesOf(&heading)
		j.Ties, j.isDecided = append(r.Kin, r.Follows), len(r.Decisions) > 0
	})
	for _, j := range jobs {
		if j.isDecided {
			decided = append(decided, j.Row)
		} else {
			l.add(&j.Member)
		}
	}
	return decided
}

// take returns the rows that may belong in a member's scene, and forgets them.
func (l leftOut) take(m *scene.Member) []uint64 {
	rows := slices.Clone(m.Ties)
	for _, link := range append(linksOf(m), m.Row) {
		rows = append(rows, l[link]...)
		delete(l, link)
	}
	return rows
}

func (g *grouping) dropLeastUrgent() {
	unowned := slices.DeleteFunc(g.set.Members(), func(m *scene.Member) bool { return len(g.set.Of(m.Row).Teams) > 0 })
	slices.SortFunc(unowned, func(a, b *scene.Member) int { return b.RankAt(g.orderedAt).Compare(a.RankAt(g.orderedAt)) })
	for _, m := range unowned[:min(len(unowned), g.set.Len()-mostGrouped)] {
		g.set.Put(m.Row, nil)
		g.left.add(m)
	}
	g.isPartial = true
}

// regroupWithTeamsWhole reads back the rows that each changed scene with a team may lack.
func (g *grouping) regroupWithTeamsWhole(x index, h *homes) {
	for made := g.regroup(); g.isPartial && len(made) > 0; made = g.regroup() {
		var lacking []uint64
		for _, s := range made {
			for i := 0; i < len(s.Members) && len(s.Teams) > 0; i++ {
				lacking = append(lacking, g.left.take(s.Members[i])...)
			}
		}
		slices.Sort(lacking)
		g.read(x, slices.DeleteFunc(slices.Compact(lacking), func(row uint64) bool { return g.set.Member(row) != nil }), h)
	}
}
