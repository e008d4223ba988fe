package scene

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
)

var town = geo.FromDegrees(29.3, -89.9)

// describe gives each scene's rows, and those of the scenes near it.
func describe(s *Set, scenes map[*Scene]bool) []string {
	var lines []string
	for one := range scenes {
		line := fmt.Sprint(one.ID(), one.Teams, one.News)
		for _, m := range one.Members {
			line += fmt.Sprint(" ", m.Row, s.IsGuest(m.Row), s.Of(m.Row) == one)
		}
		for _, near := range s.Nearby(one, false) {
			line += " near " + near.ID()
		}
		lines = append(lines, line)
	}
	return slices.Sorted(slices.Values(lines))
}

func regroup(s *Set, scenes map[*Scene]bool) {
	ended, made := s.Regroup()
	for _, one := range ended {
		delete(scenes, one)
	}
	for _, one := range made {
		scenes[one] = true
	}
}

func drawMember(t *rapid.T, row uint64) *Member {
	few := func(name string) uint64 { return rapid.Uint64Max(2).Draw(t, name) }
	m := &Member{Row: row, ID: fmt.Sprint("C-", row), Since: few("since"), Ties: rapid.SliceOfN(rapid.Uint64Range(1, 12), 0, 2).Draw(t, "ties")}
	m.Spot = Spot{House: few("house"), Building: 10 * few("building"), Qualifiers: [3]uint32{0, uint32(few("sort"))}, Beside: few("beside") == 2}
	m.At = town.Move(rapid.SampledFrom([]int64{0, 60, 300, 900, 1500, 4000, 30_000}).Draw(t, "east"), 0)
	m.ErrorM = rapid.SampledFrom([]int32{0, 10, 100, 800}).Draw(t, "error")
	m.Owner, m.District = []string{"", "Boat 3", "Boat 5"}[few("owner")], []string{"east", "east", "west"}[few("district")]
	return m
}

// After any changes, a set has the scenes of a new one with the same members. Each row is in just one, with no other address.
func TestScenesDependOnlyOnTheRowsThatAreThereNow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		kept, scenes, members := NewSet(), map[*Scene]bool{}, map[uint64]*Member{}
		for range rapid.IntRange(1, 40).Draw(t, "changes") {
			row := rapid.Uint64Range(1, 12).Draw(t, "row")
			if delete(members, row); rapid.IntRange(0, 3).Draw(t, "stays") > 0 {
				members[row] = drawMember(t, row)
			}
			if kept.Put(row, members[row]); rapid.Bool().Draw(t, "is read") {
				regroup(kept, scenes)
			}
		}
		regroup(kept, scenes)
		fresh, want := NewSet(), map[*Scene]bool{}
		for _, row := range rapid.Permutation(slices.Sorted(maps.Keys(members))).Draw(t, "order") {
			fresh.Put(row, members[row])
		}
		regroup(fresh, want)
		if got, want := describe(kept, scenes), describe(fresh, want); !slices.Equal(got, want) {
			t.Fatalf("the scenes are %q, and should be %q", got, want)
		}
		for one := range scenes {
			checkScene(t, kept, one, scenes)
			for _, m := range one.Members {
				if members[m.Row] != m {
					t.Fatalf("row %d is in two scenes, or is out of date", m.Row)
				}
				delete(members, m.Row)
			}
		}
		if len(members) > 0 {
			t.Fatalf("no scene has %v", members)
		}
	})
}

func checkScene(t *rapid.T, s *Set, one *Scene, all map[*Scene]bool) {
	placed := slices.DeleteFunc(slices.Clone(one.Members), func(m *Member) bool { return s.IsGuest(m.Row) })
	for i, a := range placed {
		for _, b := range placed[:i] {
			sameName := a.House != 0 && a.House == b.House || a.House+b.House == 0 && a.Building != 0 && a.Building == b.Building
			otherSort := a.Qualifiers[1]*b.Qualifiers[1] == 2
			if !sameName || otherSort || a.Beside || b.Beside || a.District != b.District || a.At.Distance(b.At) > 2*sameTownM {
				t.Fatalf("one scene has %+v and %+v", a, b)
			}
		}
	}
	for other := range all {
		if other != one && one.Anchor().mayBe(&other.Anchor().Spot) && !slices.Contains(s.Nearby(one, false), other) {
			t.Fatalf("%+v is not pointed out to %+v", other.Anchor(), one.Anchor())
		}
	}
}

func TestWhichRowsShareAScene(t *testing.T) {
	const elm12, elm14, school, street, avenue = 1, 2, 3, 1, 2
	at := func(house, building uint64, eastM int64, errorM int32) Spot {
		return Spot{House: house, Building: building, At: town.Move(eastM, 0), ErrorM: errorM}
	}
	sorted := func(sort uint32) Spot { return Spot{House: elm12, At: town, Qualifiers: [3]uint32{1: sort}} }
	for name, c := range map[string]struct {
		spots []Spot
		// want has each scene's rows, and after a ~ those of each that may be the same place.
		want string
	}{
		"pins, a mast and no position":    {[]Spot{at(elm12, 0, 0, 10), at(elm12, 0, 600, 30), at(elm12, 0, 1500, 900), at(elm12, 0, 3000, 0)}, "0123"},
		"neighbours with one pin":         {[]Spot{at(elm12, 0, 0, 10), at(elm14, 0, 0, 10)}, "0 1"},
		"pins alone":                      {[]Spot{at(0, 0, 0, 10), at(0, 0, 5, 10), at(0, 0, 200, 10)}, "0~1 1~0 2"},
		"one address in two towns":        {[]Spot{at(elm12, 0, 0, 10), at(elm12, 0, 25_000, 10)}, "0 1"},
		"and a caller between them":       {[]Spot{at(elm12, 0, 0, 10), at(elm12, 0, 8000, 10), at(elm12, 0, 4000, 0)}, "0~1~2 1~0~2 2~0~1"},
		"a relative at a shelter":         {[]Spot{at(elm12, 0, 0, 10), at(elm12, 0, 90_000, 0)}, "0~1 1~0"},
		"a street, an avenue and neither": {[]Spot{sorted(0), sorted(street), sorted(avenue)}, "0~1~2 1~0~2 2~0~1"},
		"a street, and its sort left out": {[]Spot{sorted(0), sorted(street)}, "10"},
		"a school, and a house named for": {[]Spot{at(0, school, 0, 10), at(0, school, 120, 10), at(0, school, 700, 10)}, "01~2 2~0"},
		"a school, with its address":      {[]Spot{at(0, school, 0, 10), at(elm12, school, 0, 10)}, "0~1 1~0"},
	} {
		s, scenes := NewSet(), map[*Scene]bool{}
		for i, spot := range c.spots {
			s.Put(uint64(i), &Member{Row: uint64(i), Spot: spot})
		}
		regroup(s, scenes)
		var got []string
		for one := range scenes {
			var line strings.Builder
			for _, m := range one.Members {
				fmt.Fprint(&line, m.Row)
			}
			for _, near := range s.Nearby(one, false) {
				fmt.Fprint(&line, "~", near.Oldest.Row)
			}
			got = append(got, line.String())
		}
		if slices.Sort(got); strings.Join(got, " ") != c.want {
			t.Errorf("%s: %q, and not %q", name, got, c.want)
		}
	}
}
