package train

import (
	"fmt"
	"os"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/step/sense"
)

func mustParse[T any](t *testing.T, parse func(string) ([]T, error), files ...string) (all []T) {
	t.Helper()
	for _, file := range files {
		text, readErr := os.ReadFile("testdata/" + file)
		some, err := parse(string(text))
		if readErr != nil || err != nil {
			t.Fatal(file, readErr, err)
		}
		all = append(all, some...)
	}
	return all
}

// Each sort of misreading is a known bug while one is left, and a failure once it is commoner than its limit.
func TestIndirectWordsThatTrainingNeverSaw(t *testing.T) {
	messages, pairs := []string{"indirect/messages.txt", "typed/hard.txt"}, []string{"indirect/pairs.txt", "typed/pairs.txt"}
	t.Run("the first sets", func(t *testing.T) { checkMisreadings(t, messages, pairs) })
	t.Run("with the later ones", func(t *testing.T) {
		checkMisreadings(t, append(messages, "later/messages.txt"), append(pairs, "later/pairs.txt"))
	})
}

func checkMisreadings(t *testing.T, messageFiles, pairFiles []string) {
	judge := NewJudge(sense.Builtin())
	messages := judge.Score(mustParse(t, Parse, messageFiles...))
	talks := judge.ScoreTalks(mustParse(t, ParsePairs, pairFiles...))
	if talks.Ended.Had > 0 {
		t.Errorf("remarks end %v standing troubles", talks.Ended)
	}
	rest := func(s Share) Share { return Share{s.Of, s.Of - s.Had} }
	for bug, c := range map[string]struct {
		wrong Share
		limit float64
	}{
		"indirect-plea-is-no-call":   {rest(messages.DangerRecall), 0.05},
		"indirect-all-clear-unheard": {rest(talks.Heard), 0.2},
		"harmless-remark-votes":      {messages.FalseCounts, 0.1},
	} {
		var wrong error
		if c.wrong.Had > 0 {
			wrong = fmt.Errorf("%v are misread", c.wrong)
		}
		if knownbug.Always(t, bug, wrong); c.wrong.Value() > c.limit {
			t.Errorf("%s: %v, and the limit is %v", bug, wrong, c.limit)
		}
	}
}

// These were written to avoid every word of danger.
func TestPleasThatOnlyDescribeTheirDanger(t *testing.T) {
	const worstKnown = 29
	pleas := mustParse(t, Parse, "unseen/tuned.txt", "unseen/judged.txt", "unseen/more.txt", "unseen/last.txt")
	calls := NewJudge(sense.Builtin()).Score(pleas).DangerRecall
	var wrong error
	if calls.Had < calls.Of {
		wrong = fmt.Errorf("%d of %d pleas are no call", calls.Of-calls.Had, calls.Of)
	}
	if knownbug.Always(t, "indirect-plea-is-no-call", wrong); calls.Of-calls.Had > worstKnown {
		t.Error(wrong)
	}
}

func TestNewsOfMoreTroubleEndsFewStandingOnes(t *testing.T) {
	const mostEnded, leastHeard = 1, 153
	talks := NewJudge(sense.Builtin()).ScoreTalks(mustParse(t, ParsePairs, "sure/first.txt", "sure/blind.txt", "sure/last.txt", "sure/unlisted.txt"))
	var wrong error
	if talks.Ended.Had > 0 {
		wrong = fmt.Errorf("they end %v standing troubles", talks.Ended)
	}
	if knownbug.Always(t, "unlisted-subject-ends-a-trouble", wrong); talks.Ended.Had > mostEnded || talks.Heard.Had < leastHeard {
		t.Error(talks)
	}
}

func TestOutAndBackEndFewStandingTroubles(t *testing.T) {
	const mostEnded, leastHeard = 0, 50
	talks := NewJudge(sense.Builtin()).ScoreTalks(mustParse(t, ParsePairs, "particles.txt", "particles-later.txt"))
	if talks.Ended.Had > mostEnded || talks.Heard.Had < leastHeard {
		t.Errorf("they end %v standing troubles, and %v all-clears are heard", talks.Ended, talks.Heard)
	}
}
