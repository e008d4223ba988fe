// Package trail remembers sampled reports with the event that a ranking last counted each for.
// Any later catalog can then be judged by where it puts those very reports, whatever changed
// it, in however many steps, and whether or not their cloudlets can be reached.
package trail

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
)

// Report is one that a ranking has counted.
type Report struct {
	Key Key
	// Event is the one that it was last ranked for, and Led those that announcements since then lead to.
	Event catalog.ID
	Led   []catalog.ID
	// Shown is true if the latest ranking counted it for Event.
	Shown bool
	// From is its first epoch in the window, or the last that ranked it if nothing fades.
	From int64
	// Features are nil if it was last seen under another vocabulary.
	Features *feature.Features
	Reading

	// code is the encoded Features, once they have been encoded.
	code []byte
}

// Key tells a report from all others, but for a rare collision.
type Key uint32

// KeyOf returns that of a producer's report. The voice keeps a replaced log's reports apart.
func KeyOf(producer string, seq uint64, voice uint32) Key {
	return Key(guard.Mix(xxhash.Sum64String(producer), seq, uint64(voice)))
}

// Reading is what a report's features depend on, beside the report.
type Reading struct {
	Site *geo.Point
	// Vocabulary is from VersionOf.
	Vocabulary uint32
}

// VersionOf shortens the version of a vocabulary.
func VersionOf(vocabulary string) uint32 { return uint32(xxhash.Sum64String(vocabulary)) }

// Reaches reports whether the report may count for id without a further announcement.
func (r *Report) Reaches(id catalog.ID) bool { return r.Event == id || slices.Contains(r.Led, id) }

// Trail is a set of reports.
type Trail []Report

// Index returns the position of each report.
func (t Trail) Index() map[Key]int {
	index := make(map[Key]int, len(t))
	for i := range t {
		index[t[i].Key] = i
	}
	return index
}

// Told returns the trail after some announcements.
func (t Trail) Told(changes []ranking.Change) Trail {
	t = slices.Clone(t)
	for _, c := range changes {
		if c.Type != ranking.Merge && c.Type != ranking.Split {
			continue
		}
		from, to := parseIDs(c.From), parseIDs(c.To)
		for i := range t {
			if r := &t[i]; slices.ContainsFunc(from, r.Reaches) {
				r.Led = slices.Concat(r.Led, slices.DeleteFunc(slices.Clone(to), r.Reaches))
			}
		}
	}
	return t
}

func parseIDs(texts []string) (ids []catalog.ID) {
	for _, text := range texts {
		if id, err := catalog.ParseID(text); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// Thinned returns at most most reports. Light events keep all theirs, and the heavy ones equally many,
// drawn by hash. Newer ones are likelier to stay, since they will be the last in the window.
func (t Trail) Thinned(most int, epoch int64) Trail {
	if len(t) <= most {
		return t
	}
	byEvent := map[catalog.ID][]int{}
	for i := range t {
		byEvent[t[i].Event] = append(byEvent[t[i].Event], i)
	}
	each := sort.Search(most, func(n int) bool {
		total := 0
		for _, reports := range byEvent {
			total += min(len(reports), n+1)
		}
		return total > most
	})
	lot := func(i int) int64 { return int64(t[i].Key) * (2 + max(epoch-t[i].From, 0)) }
	var kept []int
	for _, reports := range byEvent {
		if len(reports) > each {
			slices.SortFunc(reports, func(a, b int) int { return cmp.Or(cmp.Compare(lot(a), lot(b)), a-b) })
		}
		kept = append(kept, reports[:min(len(reports), each)]...)
	}
	slices.Sort(kept)
	thinned := make(Trail, len(kept))
	for n, i := range kept {
		thinned[n] = t[i]
	}
	return thinned
}
