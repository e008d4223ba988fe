package tally

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
)

func TestAReportThatIsSparedStillCounts(t *testing.T) {
	scheme := twoEvents(t)
	texts := []string{fire, fire, "Fwd: " + fire, fireOut, "false alarm", "thank you all", "No injuries at Pier 1"}
	rapid.Check(t, func(t *rapid.T) {
		var messages []sent
		for range rapid.IntRange(2, 40).Draw(t, "messages") {
			m := sent{by: rapid.SampledFrom([]string{"a", "b", "c", "d"}).Draw(t, "by"), text: rapid.SampledFrom(texts).Draw(t, "text")}
			if rapid.IntRange(0, 3).Draw(t, "edits") == 3 {
				m.corrects = rapid.Uint64Range(0, uint64(len(messages))).Draw(t, "corrects")
			}
			messages = append(messages, m)
		}
		w := windowOf(messages)
		doubts, members := w.Doubts(), w.Members(scheme)
		for cut := range messages {
			for _, m := range windowOf(messages[:cut]).Members(scheme) {
				if doubts.Spare(m.Seq, uint64(cut)) && !slices.Contains(members, m) {
					t.Fatalf("%+v spare report %d of %v, which counted at %d and has ended", doubts, m.Seq, messages, cut)
				}
			}
		}
		if len(doubts.Seqs) > ranking.MaxDoubts {
			t.Fatalf("%+v name too many", doubts)
		}
	})
}

func TestOnlyItsSendersLaterWordPutsAReportInDoubt(t *testing.T) {
	w := windowOf([]sent{
		{"a", fire, 0}, {"a", fire, 0}, {"b", fire, 0}, {"c", fire, 0},
		{"d", fireOut, 0}, {"d", fire, 0}, {"a", "big " + fire, 2}, {"b", fireOut, 0}, {"c", "thank you all", 0},
	})
	if got := w.Doubts(); !slices.Equal(got.Seqs, []uint64{3, 2}) || got.Through != 0 {
		t.Errorf("got %+v", got)
	}
}

func TestAForwardIsInDoubtOnceAnOlderCopyMayBeBack(t *testing.T) {
	w := windowOf([]sent{{"a", "Fwd: " + fire, 0}, {"a", fireOut, 0}, {"b", "Fwd: " + fire, 0}, {"a", "thank you all", 2}})
	if got := w.Doubts(); got.Spare(3, 3) {
		t.Errorf("got %+v", got)
	}
}

func TestAWithdrawalTooOldToBeReadStillLeavesADoubt(t *testing.T) {
	w := windowOf(slices.Concat([]sent{{"a", fire, 0}, {"a", fireOut, 0}}, slices.Repeat([]sent{{"b", fire, 0}}, doubtsDepth)))
	if got := w.Doubts(); got.Spare(1, 1) || !got.Spare(3, 3) {
		t.Errorf("got %+v", got)
	}
}
