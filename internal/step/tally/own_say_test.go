package tally

import (
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/step/catalog"
)

// sent is a message about the first spot.
type sent struct {
	by, text string
	corrects uint64
}

func windowOf(messages []sent) *Window {
	w := &Window{Cuts: ranking.Cuts{Cut: uint64(len(messages))}}
	families := Families{}
	for i, m := range messages {
		vote, _ := reader.Vote("p", nil, uint64(i+1), &report.Report{Reporter: m.by, Text: m.text, Corrects: m.corrects, Location: spot(0).Location})
		families.Join(&vote)
		w.Votes = append(w.Votes, vote)
	}
	return w
}

const (
	fire    = "fire at Pier 1"
	fireOut = "The fire at Pier 1 is out now"
	opening = "Fwd: This is an official alert from the Marisol County Office of Emergency Management. "
)

func TestOnlyItsSenderEndsAVote(t *testing.T) {
	scheme := twoEvents(t)
	for name, c := range map[string]struct {
		messages            []sent
		reporters, disputed uint64
	}{
		"an all-clear":                  {[]sent{{"a", fire, 0}, {"a", fireOut, 0}}, 0, 1},
		"other good news":               {[]sent{{"a", fire, 0}, {"a", "No injuries at Pier 1", 0}, {"b", "The power is back at Pier 1", 0}}, 1, 0},
		"other news after an all-clear": {[]sent{{"a", fire, 0}, {"a", fireOut, 0}, {"a", "No injuries at Pier 1", 0}}, 0, 1},
		"a forwarded all-clear":         {[]sent{{"a", fire, 0}, {"b", fire, 0}, {"a", "Fwd: " + fireOut, 0}, {"b", "Fwd: " + fireOut, 0}}, 0, 2},
		"a stranger's comment":          {[]sent{{"a", "Fwd: " + fire, 0}, {"b", "False alarm, there is no fire. Fwd: " + fire, 0}}, 1, 0},
		"a stranger's own retraction":   {[]sent{{"a", "Fwd: " + fire, 0}, {"b", "Fwd: " + fire, 0}, {"b", "false alarm", 0}}, 1, 1},
		"forwards with one opening":     {[]sent{{"a", opening + fire, 0}, {"b", opening + "big " + fire, 0}}, 2, 0},
		"two corrections of one":        {[]sent{{"a", fire, 0}, {"a", "big " + fire, 1}, {"a", "thank you all", 1}}, 0, 0},
		"a correction of an older one":  {[]sent{{"a", fire, 0}, {"a", fire, 1}, {"a", fire, 2}, {"a", "thank you all", 1}}, 0, 0},
	} {
		w := windowOf(c.messages)
		if got := w.Count(scheme).Events[scheme.Match(&w.Votes[0].Features, nil)]; got.Reporters != c.reporters || got.Disputed != c.disputed {
			t.Errorf("%s: got %+v, want %d reporters and %d disputed", name, got, c.reporters, c.disputed)
		}
	}
}

func TestAMessageNeitherLowersNorRevivesWhatOthersSaid(t *testing.T) {
	scheme := twoEvents(t)
	texts := []string{fire, "Fwd: " + fire, "Fwd: big " + fire, fireOut, "Fwd: " + fireOut, "false alarm", "This is false. Fwd: " + fire, "No injuries at Pier 1"}
	rapid.Check(t, func(t *rapid.T) {
		var messages []sent
		for range rapid.IntRange(1, 12).Draw(t, "messages") {
			messages = append(messages, sent{
				rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "by"), rapid.SampledFrom(texts).Draw(t, "text"),
				rapid.Uint64Range(0, uint64(len(messages))).Draw(t, "corrects"),
			})
		}
		last := len(messages) - 1
		messages[last].corrects = 0 // taking back an all-clear may make its sender's copy the oldest again
		w := windowOf(messages)
		before, after := windowOf(messages[:last]).Members(scheme), w.Members(scheme)
		counted := map[uint64]int{}
		for _, m := range before {
			counted[m.Seq]--
		}
		for _, m := range after {
			counted[m.Seq]++
		}
		for seq, change := range counted {
			vote := &w.Votes[seq-1]
			// A copy may take over from one that the sender has ended.
			if own := messages[seq-1].by == messages[last].by; !own && (change < 0 || change > 0 && vote.Forward == 0) {
				t.Fatalf("the last of %v changes the count of report %d by %d", messages, seq, change)
			}
		}
	})
}

func TestInAMergedEventADenialIsOfItsOwnPart(t *testing.T) {
	scheme := twoEvents(t)
	part := scheme.Events[1]
	part.Kind = catalog.NewKinds(reader.Rules).Number("gas")
	scheme.Events[0].Parts = []catalog.ViewEvent{part}
	const noLeak = "There is no gas leak at Pier 1"
	w := windowOf([]sent{{"a", fire, 0}, {"a", noLeak, 0}, {"b", noLeak, 0}})
	for i := range w.Votes {
		w.Votes[i].Kind = w.Votes[0].Kind // so that all match the first event
	}
	if got := w.Count(scheme).Events[0]; got.Reporters != 1 || got.Disputed != 1 {
		t.Errorf("got %+v", got)
	}
}
