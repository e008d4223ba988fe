package family

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/report"
)

// written is a version, and the number of the one that it corrects, or 0. Its own number is its counter.
type written struct {
	Version
	target uint64
}

// conversation draws versions in their order of arrival. Each names its target in both ways, or all by ID alone. Some are lost.
func conversation(t *rapid.T) []written {
	size, byOrigin := rapid.Uint64Range(1, 12).Draw(t, "size"), rapid.Bool().Draw(t, "by origin")
	var all []written
	for n := uint64(1); n <= size; n++ {
		w := written{target: rapid.Uint64Range(0, n-1).Draw(t, "target")}
		w.ID, w.Origin = fmt.Sprint(n), report.Origin{ID: report.OriginID{Counter: n}, Latest: time.Unix(rapid.Int64Range(1, 20).Draw(t, "time"), 0)}
		if w.target != 0 {
			w.CorrectsID = fmt.Sprint(w.target)
		}
		if byOrigin {
			w.CorrectsOrigin.Counter = w.target
		}
		all = append(all, w)
	}
	return rapid.Permutation(all).Draw(t, "order")[:rapid.IntRange(len(all)/2, len(all)).Draw(t, "arrived")]
}

// plainly returns the numbers of the versions that stand.
func plainly(arrived []written) []uint64 {
	target, corrected, stands := map[uint64]uint64{}, map[uint64]bool{}, map[uint64]uint64{}
	for _, w := range arrived {
		target[w.Origin.ID.Counter], corrected[w.target] = w.target, true
	}
	for _, w := range slices.SortedFunc(slices.Values(arrived), func(a, b written) int { return a.Origin.Compare(b.Origin) }) {
		first := w.Origin.ID.Counter
		for target[first] != 0 {
			first = target[first]
		}
		if !corrected[w.Origin.ID.Counter] {
			stands[first] = w.Origin.ID.Counter
		}
	}
	return slices.Sorted(maps.Values(stands))
}

func standingOf(arrived []written) (numbers []uint64) {
	var versions []Version
	for _, w := range arrived {
		versions = append(versions, w.Version)
	}
	for i, stands := range Standing(versions) {
		if i == stands {
			numbers = append(numbers, versions[i].Origin.ID.Counter)
		}
	}
	return slices.Sorted(slices.Values(numbers))
}

// tape is a log as a count reads it: by the links alone.
type tape struct {
	*Log
	origins []report.Origin
	links   []Link
}

func (p *tape) save(v Version, restates bool) {
	link, repeats := p.Add(v, Place{Seq: uint64(len(p.links) + 1), Precedes: 1}, func(uint64) bool { return restates })
	p.origins, p.links = append(p.origins, v.Origin), append(p.links, link)
	for _, repeat := range repeats {
		p.origins, p.links = append(p.origins, p.origins[repeat.Of-1]), append(p.links, repeat.Link)
	}
}

func (p *tape) counted() []uint64 {
	first, last := map[uint64]uint64{}, map[uint64]uint64{}
	for i, link := range p.links {
		seq := uint64(i + 1)
		first[seq] = cmp.Or(first[link.Corrects], seq)
		if last[first[seq]] = p.origins[i].ID.Counter; link.Replaced {
			delete(last, first[seq])
		}
	}
	return slices.Sorted(maps.Values(last))
}

func TestTheSameVersionsStandInAnyOrderOfArrival(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all, log := conversation(t), tape{Log: NewLog()}
		for i, w := range all {
			log.save(w.Version, rapid.Bool().Draw(t, "restates"))
			if want := plainly(all[:i+1]); !slices.Equal(standingOf(all[:i+1]), want) || !slices.Equal(log.counted(), want) {
				t.Fatalf("after %d, %v stand and %v count; want %v", i+1, standingOf(all[:i+1]), log.counted(), want)
			}
		}
	})
}

func TestALogCountsWhatStandsWhateverVersionsName(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all, log, ids := conversation(t), tape{Log: NewLog()}, rapid.SampledFrom([]string{"", "", "a", "b", "c", "d", "e", "f"})
		for i := range all {
			w := &all[i]
			w.ID, w.CorrectsID, w.CorrectsOrigin.Counter = ids.Draw(t, "id"), ids.Draw(t, "names"), rapid.Uint64Max(12).Draw(t, "origin")
			if log.save(w.Version, false); !slices.Equal(log.counted(), standingOf(all[:i+1])) {
				t.Fatalf("after %d, %v count and %v stand", i+1, log.counted(), standingOf(all[:i+1]))
			}
		}
		if other := standingOf(rapid.Permutation(all).Draw(t, "another order")); !slices.Equal(other, log.counted()) {
			t.Fatalf("%v stand in one order, and %v in another", log.counted(), other)
		}
	})
}

// A sender could otherwise hold up every save at a cloudlet. Quadratic work would take hours.
func TestALongFamilyIsLinkedOneStepAtATime(t *testing.T) {
	const size = 200_000
	for shape, version := range map[string]func(n int) (id, target int){
		"chain": func(n int) (int, int) { return n, n - 1 }, "star": func(n int) (int, int) { return n, 0 }, "backwards": func(n int) (int, int) { return -n, -n - 1 },
	} {
		log := tape{Log: NewLog()}
		for n := 1; n <= size; n++ {
			id, target := version(n)
			log.save(Version{Origin: report.Origin{ID: report.OriginID{Counter: uint64(n)}}, ID: fmt.Sprint(id), CorrectsID: fmt.Sprint(target)}, false)
		}
		if got := log.counted(); len(got) != 1 || len(log.links) != size {
			t.Errorf("of a %s, %d versions count in %d records", shape, len(got), len(log.links))
		}
	}
}
