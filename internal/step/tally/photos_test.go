package tally

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestAVersionThatIsSparedIsStillShown(t *testing.T) {
	scheme := twoEvents(t)
	rapid.Check(t, func(t *rapid.T) {
		var messages []sent
		var versions []PhotoVersion
		isVersion := func(seq uint64) bool {
			return slices.ContainsFunc(versions, func(v PhotoVersion) bool { return v.Seq == seq })
		}
		for seq := range rapid.Uint64Range(2, 40).Draw(t, "messages") {
			m := sent{by: rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "by"), text: rapid.SampledFrom([]string{fire, fire, fireOut}).Draw(t, "text")}
			if target := rapid.Uint64Range(0, seq).Draw(t, "target"); target != 0 && !isVersion(target) {
				if rapid.Bool().Draw(t, "photos") {
					versions = append(versions, PhotoVersion{seq + 1, target})
				} else {
					m.corrects = target
				}
			}
			messages = append(messages, m)
		}
		shownAt := func(cut int) (w *Window, seqs []uint64) {
			w = windowOf(messages[:cut])
			w.PhotoVersions, w.Votes = versions, slices.DeleteFunc(w.Votes, func(v Vote) bool { return isVersion(v.Seq) })
			for _, m := range w.Members(scheme) {
				seqs = append(seqs, w.Shown(nil).For(m.Seq))
			}
			return w, seqs
		}
		w, last := shownAt(len(messages))
		doubts := w.Doubts()
		for cut := range messages {
			_, earlier := shownAt(cut)
			for _, seq := range earlier {
				if doubts.Spare(seq, uint64(cut)) && !slices.Contains(last, seq) {
					t.Fatalf("%+v spare report %d of %v with %v, which was shown at %d and is no longer", doubts, seq, messages, versions, cut)
				}
			}
		}
	})
}
