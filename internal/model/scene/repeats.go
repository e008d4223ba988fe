package scene

import (
	"cmp"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

// A long run of repeats travels as a count that names none of them. But repeats never overtake each other, so a
// cloudlet that has sent one has counted all before it, and a copy of those that comes by a carrier adds nothing.

func (m *Message) isBareCount() bool { return m.More > 0 && !m.hasWitnesses() && !m.Crowd }

func (m *Message) isFromHome() bool { return m.Producer == m.Home() && !m.Quoted }

// findCarriedRepeats sets countedThrough in each run of repeats that has a bare count.
func findCarriedRepeats(versions []*version) {
	isBareCount := func(v *version) bool { return v.isBareCount() }
	if !slices.ContainsFunc(versions, isBareCount) {
		return
	}
	type plea struct {
		home, text, place, contact string
		boot                       uint64
	}
	runs := map[plea][]*version{}
	for _, v := range versions {
		if same := (plea{v.Home(), v.Text, v.Place, v.Contact, v.Origin.Boot}); v.Says == call.Danger && !v.Crowd && !v.Origin.IsZero() {
			runs[same] = append(runs[same], v)
		}
	}
	for _, run := range runs {
		if slices.ContainsFunc(run, isBareCount) {
			matchWithHome(run)
		}
	}
}

func matchWithHome(run []*version) {
	slices.SortFunc(run, func(a, b *version) int {
		return cmp.Or(cmp.Compare(b.Origin.Counter, a.Origin.Counter), cmp.Compare(a.Key, b.Key))
	})
	last := slices.IndexFunc(run, func(v *version) bool { return v.isFromHome() })
	var next *version
	for _, v := range run {
		if v.isFromHome() {
			next = v
		} else if last >= 0 {
			if v.countedThrough = run[last].Origin.Counter; next != nil && next.isBareCount() && next.Where == v.Where {
				v.countedBy = append(slices.Clip(v.countedBy), next)
			}
		}
	}
}

func (v *version) isCountedAtHome(origin report.OriginID) bool {
	return v.countedThrough != 0 && origin.Counter <= v.countedThrough
}

// newCalls counts a call and those that it stands for, unless their own cloudlet has.
func (v *version) newCalls() int {
	if v.isCountedAtHome(v.Origin) {
		return 0
	}
	return 1 + v.More - len(v.Named) + len(slices.DeleteFunc(slices.Clone(v.Named), v.isCountedAtHome))
}
