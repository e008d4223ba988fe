// Package family says which of a sender's reports stand, once they have corrected some.
//
// A report, its corrections and the corrections of those are a family. Two corrections of
// one report are of one family even while that report is missing. One version of each
// family stands: the newest, by origin, that no other version corrects. It may be a withdrawal.
//
// The answer depends only on the set of versions, so any order of arrival gives the same one.
package family

import "crest/internal/model/report"

// Version is what matters here of one report. All versions in a call are one reporter's, and have different origins.
type Version struct {
	Origin report.Origin
	// ID is the sender's name for it, or empty.
	ID string
	// A correction names its target by origin, by ID or by both. The origin decides if that version is at hand.
	CorrectsOrigin report.OriginID
	CorrectsID     string
}

// VersionOf returns the version that a saved report is.
func VersionOf(r *report.Report) Version {
	return Version{Origin: r.Origin, ID: r.ID, CorrectsOrigin: r.CorrectsOrigin, CorrectsID: r.CorrectsID}
}

// Standing returns, for each version, the index of the one that stands for its family.
// So version i stands if the result has i at i, and two versions with equal results are of one family.
func Standing(versions []Version) []int {
	families, corrected := join(versions)
	// Only versions that correct each other in a ring are all corrected. The newest of those stands.
	prevails := func(a, b int) bool {
		if corrected[a] != corrected[b] {
			return corrected[b]
		}
		return versions[a].Origin.Compare(versions[b].Origin) > 0
	}
	best := map[int]int{}
	for i := range versions {
		if rival, found := best[families.find(i)]; !found || prevails(i, rival) {
			best[families.find(i)] = i
		}
	}
	standing := make([]int, len(versions))
	for i := range standing {
		standing[i] = best[families.find(i)]
	}
	return standing
}

// name is an origin or an ID.
type name struct {
	origin report.OriginID
	id     string
}

// join sorts versions into families, and marks those that another corrects.
func join(versions []Version) (families sets, corrected []bool) {
	families, corrected = make(sets, len(versions)), make([]bool, len(versions))
	// Two forks of a log can each have accepted an ID. It then means the newer report.
	bearer := map[name]int{}
	for i, v := range versions {
		families[i], bearer[name{origin: v.Origin.ID}] = i, i
		if rival, taken := bearer[name{id: v.ID}]; !taken || v.Origin.Compare(versions[rival].Origin) > 0 {
			bearer[name{id: v.ID}] = i
		}
	}
	delete(bearer, name{})
	// awaiting has a version that corrects each missing one.
	awaiting := map[name]int{}
	for i, v := range versions {
		byOrigin, byID := name{origin: v.CorrectsOrigin}, name{id: v.CorrectsID}
		target, found := bearer[byOrigin]
		if !found {
			target, found = bearer[byID]
		}
		if found {
			families.unite(i, target)
			corrected[target] = corrected[target] || target != i
			continue
		}
		for _, missing := range []name{byOrigin, byID} {
			if sibling, found := awaiting[missing]; found && missing != (name{}) {
				families.unite(i, sibling)
			}
			awaiting[missing] = i
		}
	}
	return families, corrected
}

// sets is a partition of indexes. Each leads, through others, to the one that represents its set.
type sets []int

func (s sets) find(i int) int {
	for s[i] != i {
		s[i] = s[s[i]]
		i = s[i]
	}
	return i
}

func (s sets) unite(a, b int) { s[s.find(a)] = s.find(b) }
