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
	judge := NewJudge(sense.Builtin())
	messages := judge.Score(mustParse(t, Parse, "indirect/messages.txt", "typed/hard.txt", "later/messages.txt"))
	talks := judge.ScoreTalks(mustParse(t, ParsePairs, "indirect/pairs.txt", "typed/pairs.txt", "later/pairs.txt"))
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
